//! *Striking* acts out of the log, once they have been spent for as long as tries are kept. The others keep their numbers.
//!
//! Acts that have one *subject* go in their order, here and then [at the directory](super::rewrite), so that none is ever
//! replayed without the later one that undid it.

use vatkeep_sdk::prelude::*;

use super::{Party, Role, log::decode, tentative::Tentative};
use crate::SLICE_ROWS;

/// So much of an act counts as a row of a slice.
pub(super) const ROW_BYTES: usize = 1024;
const ROOM: usize = 2 * SLICE_ROWS;
/// An act that is still in use is looked at again this much later, at the earliest.
const RESPITE: Duration = Duration::from_secs(1);

/// How long the log needs an act.
pub(crate) enum Life {
    Lasting,
    /// Until a later one `Ends` this subject.
    Of(String),
    Ends(String),
    /// It takes the place of its subject's earlier ones.
    Replaces(String),
    /// Until the party has pruned its subject.
    While {
        subject: String,
        is_kept: bool,
        needed_by: Needs,
    },
}

/// Who cannot recover without an act, and must be given a newer backup.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Needs {
    Nobody,
    /// A store from before it, which may have earlier acts of its subject.
    OlderStores,
    /// Also a vat that takes a lost one's place with no store.
    All,
}

/// Each is the number after the last struck act that they need.
#[record(packed)]
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Struck {
    of_stores: u64,
    of_heirs: u64,
}

impl Struck {
    pub fn max(self, other: Self) -> Self {
        Self { of_stores: self.of_stores.max(other.of_stores), of_heirs: self.of_heirs.max(other.of_heirs) }
    }

    /// For a store that has done so many acts.
    pub fn are_missed_after(self, done: u64) -> bool {
        done < if done == 0 { self.of_heirs } else { self.of_stores }
    }
}

#[record(compact)]
#[derive(Default, PartialEq)]
pub(super) struct Striking {
    /// The acts before this one are filed under their subjects.
    filed: u64,
    pub struck: Struck,
    /// The log that it has fetched lacks some that this store needs.
    pub lacks_some: bool,
}

/// A subject, and once that is known to be spent, the last of its acts that are.
pub(super) type Ripening = (String, Option<u64>);

/// Strikes a slice of what was spent by the `horizon`. Returns whether no more is due.
pub(crate) fn strike_slice<R: Role>(role: &R, horizon: Time) -> Result<bool> {
    let party = role.party();
    if !party.read(|it| it.is_whole() && it.tentative == Tentative::No) {
        return Ok(true);
    }
    let life = |act: &Bytes| decode(act).map(|act| role.life(act));
    let (unfiled, mut room) = party.read(|it| {
        let (acts, mut room) = (it.acts.iter_from(&it.striking.filed), ROOM);
        (Vec::from_iter(acts.sliced().take_while(|(_, act)| take_room(&mut room, act))), room)
    });
    for (number, act) in &unfiled {
        let life = life(act)?;
        party.update(|it| it.file(*number, &life));
    }
    let horizon = party.read(|it| it.pass_horizon.get(&0)).map_or(horizon, |it| it.min(horizon));
    while has_room(room)
        && let Some((key, (subject, last))) =
            party.read(|it| it.ripening.iter().next()).filter(|it| it.0.0 <= horizon)
    {
        room -= 1;
        let first = party.read(|it| it.acts_of(&subject).next().map(|number| (number, it.acts.get(&number))));
        let Some((number, act)) = first.filter(|it| last.is_none_or(|last| it.0 <= last)) else {
            party.update(|it| it.ripening.remove(&key));
            continue;
        };
        let act = act.expect("a filed act is in the log");
        take_room(&mut room, &act);
        let (is_kept, needed_by) = match life(&act)? {
            Life::While { is_kept, needed_by, .. } => (is_kept && last.is_none(), needed_by),
            _ => (false, Needs::Nobody),
        };
        party.update(|it| {
            if is_kept {
                it.ripening.remove(&key);
                it.pass_horizon.insert(&0, &horizon);
                return it.ripening.insert(&(now() + RESPITE, key.1), &(subject.clone(), None));
            }
            if last.is_none() {
                it.ripening.insert(&key, &(subject.clone(), Some(it.striking.filed - 1)));
            }
            it.strike(&subject, number, needed_by);
        });
    }
    if party.update(Party::resume_rewriting) {
        role.wake();
    }
    let is_done = has_room(room);
    if is_done {
        party.update(|it| it.pass_horizon.remove(&0));
    }
    Ok(is_done)
}

/// A slice that has done nothing yet always has some.
fn has_room(room: usize) -> bool {
    room == ROOM || room > 0 && !is_spent()
}

/// Returns whether there was any.
fn take_room(room: &mut usize, act: &Bytes) -> bool {
    std::mem::replace(room, room.saturating_sub(1 + act.len() / ROW_BYTES)) > 0
}

impl Party {
    fn acts_of(&self, subject: &String) -> impl Iterator<Item = u64> {
        let acts = self.subjects.iter_from(&(subject.clone(), 0));
        acts.map_while(move |((its, number), ())| (its == *subject).then_some(number))
    }

    fn file(&mut self, number: u64, life: &Life) {
        self.striking.filed = number + 1;
        let subject = match life {
            Life::Lasting => return,
            Life::Of(subject) => subject,
            Life::Ends(subject) => {
                self.ripening.insert(&(now(), number), &(subject.clone(), Some(number)));
                subject
            }
            Life::Replaces(subject) => {
                if let Some(last) = number.checked_sub(1) {
                    self.ripening.insert(&(now(), number), &(subject.clone(), Some(last)));
                }
                subject
            }
            Life::While { subject, .. } => {
                self.ripening.insert(&(now(), number), &(subject.clone(), None));
                subject
            }
        };
        self.subjects.insert(&(subject.clone(), number), &());
    }

    fn strike(&mut self, subject: &str, number: u64, needed_by: Needs) {
        self.subjects.remove(&(subject.to_owned(), number));
        self.acts.remove(&number);
        let end = |needs| if needed_by >= needs { number + 1 } else { 0 };
        let struck = Struck { of_stores: end(Needs::OlderStores), of_heirs: end(Needs::All) };
        self.striking.struck = self.striking.struck.max(struck);
        self.mark_stale(number);
    }
}
