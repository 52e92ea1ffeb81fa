//! What clients' rows from earlier releases need.
//!
//! | Until row format | | Now |
//! |---|---|---|
//! | 3 | An outcome was in its key's row, in `outcomes` | It is served until it expires |
//! | 4 | A URL's open calls were not counted | A job counts them, and until that is done any URL may have one |
//! | 5 | A key kept its quotes | It is found under them until it expires |
//! | 5, in version 0.6 | The key `k, k` was stored as `k` | It is refused for the call that `k` has, which it may repeat |

use vatkeep_requests::{folded_key, plain_key};
use vatkeep_wire::{Tag, Token};

use super::{Key, hash};
use crate::{
    MAX_IDEMPOTENCY_KEY_BYTES,
    clients::{ClientStep, outcome_key},
    mail::ToKernel,
    state::{OutcomeKey, PromiseId, PromiseState, Recorded, Report, Tail, Work},
};

/// Where a key in quotes is, if it was stored before row format 5.
pub(super) fn with_quotes(target: Token, spelling: &str) -> Option<OutcomeKey> {
    let could_be_stored = spelling.starts_with('"')
        && spelling.len() <= MAX_IDEMPOTENCY_KEY_BYTES
        && plain_key(spelling) != spelling;
    could_be_stored.then(|| (target, Tail::from_slice(spelling.as_bytes())))
}

impl ClientStep<'_> {
    /// The digest of the call that may have been stored for this key by version 0.6.
    pub(in crate::clients) fn folded_call(&mut self, target: Token, spelling: &str) -> Option<Tag> {
        let key = Key::new(outcome_key(target, folded_key(&plain_key(spelling))?)?);
        self.recorded_under(&key).filter(|it| !it.was_turned_back()).map(|it| it.call)
    }

    pub(super) fn old_outcome(&mut self, key: &OutcomeKey) -> Option<&Recorded> {
        self.db.outcomes.get(key)
    }

    pub(super) fn take_old_outcome(&mut self, key: &OutcomeKey) -> Option<Recorded> {
        self.db.outcomes.remove(key)
    }

    pub(crate) fn forget_old_outcome(&mut self, key: &OutcomeKey) {
        self.clients.pins.expire(&hash(key), || self.db.outcomes.get(key).cloned());
        self.db.outcomes.remove_unread(key);
    }

    pub(crate) fn load(&mut self, stored_format: u32) {
        self.db.uncounted.keep_resident(&0);
        if stored_format >= 4 {
            return;
        }
        let ids = PromiseId(0)..PromiseId(self.ids.draw());
        self.db.uncounted.create(0, ids);
        self.mail.kernel.push_back(ToKernel::Job(Work::CountCalls));
    }

    /// The URLs of the open calls among the next promises to be counted, and where the rest begin.
    fn uncounted_calls(&mut self, limit: usize) -> (Vec<Token>, Option<PromiseId>) {
        let ids = self.db.uncounted.get(&0).expect("it lasts as long as its job").clone();
        let mut tokens = Vec::new();
        let next = self.graph.promises().slice(&ids.start, limit, |id, promise| {
            if let PromiseState::Pending(pending) = &promise.state
                && let Some(Report::Client((token, _))) = pending.report.as_deref()
                && ids.contains(id)
            {
                tokens.push(*token);
            }
        });
        (tokens, next.filter(|next| ids.contains(next)))
    }

    pub(crate) fn need_to_count_calls(&mut self, limit: usize) {
        for token in self.uncounted_calls(limit).0 {
            self.db.urls.get(&token);
            self.db.url_keys.get(&token);
            self.db.open_calls.get(&token);
        }
    }

    /// Returns whether there are more.
    pub(crate) fn count_calls(&mut self, limit: usize) -> bool {
        let (tokens, next) = self.uncounted_calls(limit);
        for token in tokens {
            self.call_began_at(token);
            // Its lease may have ended already, and then it needs a timer.
            self.keys_at(token);
        }
        match next {
            Some(next) => self.db.uncounted.get_mut(&0).expect("it was just read").start = next,
            None => _ = self.db.uncounted.remove(&0),
        }
        next.is_some()
    }
}
