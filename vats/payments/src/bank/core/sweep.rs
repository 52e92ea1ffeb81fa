//! Looking after payments that have not ended in good time, or that lack their details. Usually it finds that all have ended.

use vatkeep_sdk::prelude::*;

use super::{
    Clearing, ClearingCalls, Direction, Name, State, barring::MOST_BARRED, direction, letters::Post,
    paying::overdue,
};
use crate::{PATIENCE, companion::Companion, parts::MOST_LISTED};

/// How long a payment has before it is first tried again. Each pause is twice the last, up to a point.
pub(super) const FIRST_PAUSE: Duration = Duration::from_secs(1);
const MOST_DOUBLINGS: u32 = 2;
/// No list waits longer. So one that seems to was filed by a clock that has since gone back, and is due.
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
const BETWEEN_ROUNDS: Duration = Duration::from_millis(250);
/// With no round for so long, the last has failed.
const LEASE: Duration = Duration::from_secs(10);
const MOST_IN_A_ROUND: usize = 1000;

#[record(compact)]
pub(super) struct Watched {
    pub names: Vec<Name>,
    /// How often they have been tried again.
    pub tries: u32,
    /// The letters that first offered them. Unless one has failed, the payee's core has a while longer.
    pub letters: Vec<Promise<Bytes>>,
}

impl From<Vec<Name>> for Watched {
    fn from(names: Vec<Name>) -> Self {
        Self { names, tries: 0, letters: Vec::new() }
    }
}

impl Clearing {
    pub(super) fn watch(&mut self, this: Ref<Self>, at: Time, watched: Watched) {
        if watched.names.is_empty() {
            return;
        }
        let serial = self.next_serial();
        self.due.insert(&(at.min(now() + LONGEST_PAUSE), serial), &watched);
        if self.sweeps_by <= Moment::now() {
            self.sweeps_by = Moment::now() + LEASE;
            this.wake_at_group_end();
        }
    }

    /// Returns whether more is due.
    fn sweep_some(&mut self, this: Ref<Self>) -> bool {
        let (mut unanswered, mut lacking) = (Post::new(), Post::new());
        let (mut unsettled, mut late) = (Vec::new(), Vec::new());
        let (newest, mut count, mut has_more) = (self.serial, 0, false);
        while !has_more && let Some((key, Watched { names, tries, letters })) = self.next_due(newest) {
            let is_fresh =
                !letters.is_empty() && letters.iter().all(|it| !matches!(it.settled(), Some(Err(_))));
            self.due.remove(&key);
            let (mut left, mut next, mut has_tried) = (Vec::new(), Time::NEVER, false);
            self.revise(&names, |_, name, entry, ends| {
                let (deadline, mut is_changed) = (entry.terms.deadline, false);
                let is_waiting =
                    direction(name) == Direction::In && !entry.state.is_end() && now() <= deadline;
                match (entry.state, direction(name)) {
                    _ if entry.awaits_details() => lacking.add(&entry.bank, name.clone()),
                    (state, _) if state.is_end() => return false,
                    _ if is_waiting => {}
                    (_, Direction::In) => late.push(name.clone()),
                    (State::Offered, _) if now() <= deadline && is_fresh => {}
                    (State::Offered, _) if now() <= deadline => unanswered.add(&entry.bank, name.clone()),
                    _ => {
                        unsettled.push(name.clone());
                        is_changed = now() > deadline + PATIENCE && entry.seat.is_some();
                    }
                }
                if is_changed {
                    ends.answer(name, entry, |_| Err(overdue(name)));
                }
                left.push(name.clone());
                has_tried |= !is_waiting;
                next = if now() <= deadline { next.min(deadline) } else { next };
                is_changed
            });
            if has_tried {
                next = next.min(now() + FIRST_PAUSE * (2 << tries.min(MOST_DOUBLINGS)));
            }
            self.watch(this, next, Watched { tries: tries + u32::from(has_tried), ..left.into() });
            count += names.len();
            has_more = count >= page_of(MOST_IN_A_ROUND) || is_spent();
        }
        let may_have_ended = self.may_have_lost(now());
        for (bank, names) in unanswered.0 {
            match may_have_ended {
                true => _ = this.vet(bank, names),
                false => _ = this.remind(bank, names),
            }
        }
        lacking.0.into_iter().for_each(|(bank, names)| _ = this.fetch(bank, names));
        for names in [&mut unsettled, &mut late] {
            names.sort_unstable();
            names.dedup();
        }
        unsettled.retain(|name| self.entries.get(name).is_some_and(|it| !self.is_in_flight(&it)));
        unsettled.chunks(MOST_LISTED).for_each(|names| _ = self.dispatch(this, names, |_, _| true));
        late.chunks(MOST_BARRED).for_each(|names| _ = this.expire(names.to_vec()));
        has_more
    }

    /// Of those that were filed up to that serial.
    fn next_due(&self, newest: u64) -> Option<((Time, u64), Watched)> {
        let misfiled = || self.due.iter_after(Some(&(now() + LONGEST_PAUSE, u64::MAX))).next();
        self.due.iter().next().filter(|(key, _)| key.0 < now() && key.1 <= newest).or_else(misfiled)
    }
}

pub(super) async fn round(this: Ref<Clearing>) {
    let (round, has_more) = this.update(|it| {
        (it.round, it.sweeps_by) = (it.round + 1, Moment::now() + LEASE);
        // After a restore, its hub may be another.
        (it.round, it.bank.read(|bank| bank.place().is_informed()) && it.sweep_some(this))
    });
    sleep(if has_more { Duration::ZERO } else { BETWEEN_ROUNDS }).await;
    this.update(|it| match it.due.iter().next() {
        _ if it.round != round => {}
        Some(_) => this.wake_at_group_end(),
        None => it.sweeps_by = Moment(0),
    });
}
