//! Doing one message from an escrow. If it has several items, the accounts, keys and batches that they need are read first,
//! and each is written once, at the end.
//!
//! Each end may take another whole batch. So once the crank is spent, those whose holds are not in hand are put off, and sent again.

use vatkeep_sdk::prelude::*;

use super::{
    Connection, ConnectionNo, Ledger,
    records::Held,
    share::{PackedShare, items},
    tries::Session,
};
use crate::wire::{Answer, End, ItemOf, NO_SEAL, Objection, Times};

/// With fewer reserves in a message, rows apart are cheaper.
pub(super) const FEWEST_BATCHED: usize = 3;
const MANY_RESERVES: usize = 16;

impl Ledger {
    pub(super) fn do_batch(&mut self, connection: Connection, batch: &[u8]) -> Result<Answer> {
        let (items, mut session) = (items(batch)?, self.begin_session(connection));
        let number_reserved =
            |it: &ItemOf<_>| if let ItemOf::Reserve { number, .. } = it { Some(*number) } else { None };
        session.reserves = Some(items.iter().filter_map(number_reserved).count());
        self.tries.begin_message();
        if let Some(first) = items.iter().find_map(number_reserved) {
            self.tries.take_tip(session.connection.number);
            if session.reserves >= Some(MANY_RESERVES) {
                self.tries.expect_many((session.connection.number, first));
            }
        }
        let holds = if items.len() > 1 { self.stage(session.connection.number, &items) } else { Vec::new() };
        let (mut holds, mut answer) = (holds.into_iter(), Answer::default());
        let mut has_ended_one = false;
        for (place, item) in (0..).zip(items) {
            let done = match item {
                ItemOf::Reserve { number, share, timeout_ms, is_firm, may_wait, .. } => {
                    self.reserve_try(&mut session, number, share, timeout_ms, is_firm, may_wait)
                }
                ItemOf::End { number, end, tag, share, note } => {
                    let found = holds.next().flatten();
                    if std::mem::replace(&mut has_ended_one, true) && found.is_none() && is_spent() {
                        answer.put_off(place);
                        continue;
                    }
                    self.take_hold_to_end(&session, number, end, found).and_then(|held| {
                        let (was_held, seal) =
                            (held.is_some(), note.last_chunk().copied().filter(|it| *it != NO_SEAL));
                        if end == End::Committed {
                            self.note_time(
                                &session,
                                &mut answer.times,
                                (!was_held).then_some((place, number)),
                            );
                        }
                        self.end_try(&mut session, number, held, end, tag, share.map(|it| (it, seal)))?;
                        if end == End::Refunded {
                            let own = self.take_seal((session.connection.number, number), was_held, seal);
                            answer.grounds.extend(own.map(|it| (place, it)));
                        }
                        Ok(())
                    })
                }
                ItemOf::Recall { owner, id, leg_count, terms } => {
                    self.recall_try(&mut session, &owner, &id, leg_count, terms).map_err(Objection::Refused)
                }
            };
            if let Err(objection) = done {
                answer.objections.push((place, objection));
            }
        }
        self.accounts.write_staged();
        self.keys.write_staged();
        self.tries.end_message();
        self.lines.close_run();
        self.end_session(&session);
        Ok(answer)
    }

    /// Returns each end's hold, if that is in a batch.
    fn stage(&mut self, connection: ConnectionNo, items: &[ItemOf<'_, PackedShare>]) -> Vec<Option<Held>> {
        let (mut accounts, mut keys) = (Vec::with_capacity(items.len()), Vec::new());
        let mut holds = Vec::new();
        vatkeep_sdk::declare_items(items.len());
        self.tries.take_tip(connection);
        for item in items {
            let (share, needs_keys) = match item {
                ItemOf::Reserve { share, .. } => (Some(share), true),
                ItemOf::End { number, end, .. } => {
                    let name = (connection, *number);
                    let may_read = holds.is_empty() || self.tries.has_in_hand(name) || !is_spent();
                    let held = holds.push_mut(may_read.then(|| self.tries.batched_hold(name)).flatten());
                    (held.as_ref().map(|it| &it.share), *end != End::Committed)
                }
                ItemOf::Recall { .. } => (None, false),
            };
            let Some(share) = share else { continue };
            accounts.extend(share.moves.iter().map(|it| it.account));
            if needs_keys {
                keys.extend(share.debits().map(|it| self.key_name(&share.id, it.account)));
            }
        }
        if accounts.len() > items.len() {
            vatkeep_sdk::declare_items(accounts.len() - items.len());
        }
        self.accounts.stage(accounts);
        self.keys.stage(keys);
        holds
    }

    /// For a commit, with its place and its number if it may be a repeat.
    #[inline]
    fn note_time(&self, session: &Session, times: &mut Option<Times>, repeat: Option<(u32, u64)>) {
        let tell = |dated| self.time_to_tell(session.connection.number, dated);
        let times = times.get_or_insert_with(|| Times { now: tell(self.date()), earlier: Vec::new() });
        if let Some((place, number)) = repeat {
            let ended = self.tries.ended((session.connection.number, number));
            times.earlier.extend(ended.map(|it| (place, tell(it.first_ended()))));
        }
    }
}
