//! A leg is applied once, whether by a hold, `resolve` or `adjust`, and whatever has been pruned or restored.
//!
//! A leg is known by its escrow's name, its settlement's ID and its place. Its mark is made when it is reserved, so
//! a reserve costs one look-up by a random key, and goes only if it is released. A settlement's marks are kept together,
//! so a repeat is known even if it has its legs in another order.
//!
//! An escrow of version 0.3 gives no name, and an operator need not. Such a leg could be any escrow's, so it matches
//! any leg with its ID, place, account and amount. An escrow repeats a leg only after a restore, so reserves are
//! compared with these only once the ledger is `wary`. There may be any number under one key, so only a reserve that
//! finds none has its mark among the named ones.

use vatkeep_sdk::prelude::*;

use super::{Ledger, Reserved};
use crate::{
    check_name,
    id::{Id, IdKey},
};

/// What rows have in place of an escrow's name. Names are numbered from 1 as they come, and never forgotten.
pub(super) type EscrowNo = u32;
pub(super) const UNNAMED: EscrowNo = 0;

/// An ID, its escrow, and the leg's place if it is unnamed.
pub(super) type MarkKey = (IdKey, EscrowNo, u32);

/// A statement entry's number, or an open hold's negated.
pub(super) type Mark = i64;

/// The places and marks of one settlement's legs at this ledger.
pub(super) type Marks = Vec<(u32, Mark)>;

/// The data of the error that declines a leg: what the ledger has of its settlement. There is none if it cannot tell.
#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
#[serde(rename_all = "snake_case")]
pub enum Earlier {
    /// It is this statement entry.
    Applied(u64),
    /// It was this entry, whose account and amount can no longer be compared.
    Pruned(u64),
    /// It is this open hold.
    Held(u64),
    /// It has that settlement, with another account or amount.
    Other,
    /// It has no trace of it, and declines it for another reason.
    Never,
}

/// A leg, as far as it decides whether two are the same.
#[derive(Clone, Copy)]
pub(super) struct LegName<'a> {
    pub escrow: EscrowNo,
    pub id: &'a Id,
    pub leg: u32,
}

/// An earlier leg of the same name.
struct Match {
    earlier: Earlier,
    same_terms: bool,
}

impl Match {
    fn into_error(self, LegName { id, leg, .. }: LegName<'_>) -> Error {
        let what = match self.earlier {
            Earlier::Applied(entry) | Earlier::Pruned(entry) => format!("has been applied, as entry {entry}"),
            Earlier::Held(hold) => format!("is on hold, as hold {hold}"),
            Earlier::Other | Earlier::Never => unreachable!("a match is an entry or a hold"),
        };
        if !self.same_terms {
            let message = format!("leg {leg} of `{id}` {what}, with another account or amount");
            return Error::new(message).with_data(&Earlier::Other);
        }
        Error::new(format!("leg {leg} of `{id}` {what}")).with_data(&self.earlier)
    }
}

impl Ledger {
    fn key(&self, LegName { escrow, id, leg }: LegName<'_>) -> MarkKey {
        (id.key(self.counts.salt), escrow, if escrow == UNNAMED { leg } else { 0 })
    }

    fn compare(&self, mark: Mark, terms: (u64, i64)) -> Match {
        let number = mark.unsigned_abs();
        let (earlier, its_terms) = if mark < 0 {
            let hold = self.holds.get(&number).expect("a hold's mark goes with it");
            (Earlier::Held(number), (hold.account, hold.amount))
        } else if let Some(change) = self.statement.get(&number) {
            (Earlier::Applied(number), (change.account, change.amount))
        } else {
            (Earlier::Pruned(number), terms)
        };
        Match { earlier, same_terms: its_terms == terms }
    }

    fn unnamed(&self, name: LegName<'_>, terms: (u64, i64)) -> Vec<Match> {
        let from = (self.key(LegName { escrow: UNNAMED, ..name }), Mark::MIN);
        let marks = self.unnamed_marks.iter_from(&from).take_while(|((key, _), ())| *key == from.0);
        let first = self.marks.get(&from.0).into_iter().flatten().map(|(_, mark)| mark);
        first.chain(marks.map(|((_, mark), ())| mark)).map(|mark| self.compare(mark, terms)).collect()
    }

    /// Sets, replaces or removes a leg's mark.
    pub(super) fn mark(&mut self, name: LegName<'_>, old: Option<Mark>, new: Option<Mark>) {
        let key = self.key(name);
        if name.escrow != UNNAMED {
            let mut marks = self.marks.get(&key).unwrap_or_default();
            if let [(_, sole @ ..0)] = marks[..] {
                self.holds.update(&sole.unsigned_abs(), |hold| hold.has_sole_mark = false);
            }
            marks.retain(|(place, _)| *place != name.leg);
            marks.extend(new.map(|mark| (name.leg, mark)));
            return if marks.is_empty() {
                _ = self.marks.remove(&key)
            } else {
                self.marks.insert(&key, &marks)
            };
        }
        if let Some(old) = old {
            self.unnamed_marks.remove(&(key, old));
        }
        if let Some(new) = new {
            self.unnamed_marks.insert(&(key, new), &());
            self.has_unnamed = true;
        }
    }

    pub(super) fn meet_escrow(&mut self, name: &str) -> Result<EscrowNo> {
        if let Some(number) = self.escrow_numbers.get(name) {
            return Ok(number);
        }
        check_name(name, "an escrow's")?;
        self.counts.named_escrows += 1;
        let number = self.counts.named_escrows;
        self.escrow_numbers.insert(name, &number);
        self.escrow_names.insert(&number, &name.to_owned());
        Ok(number)
    }

    pub(super) fn escrow_name(&self, escrow: EscrowNo) -> Option<String> {
        (escrow != UNNAMED).then(|| self.escrow_names.get(&escrow).expect("a name is never forgotten"))
    }

    /// The leg among `marks` that a reserve repeats. A settlement reserves all its legs through one witness before any
    /// is applied, so a mark at another place is a sibling's only if it is a hold of the same `witness`.
    fn repeated(&self, marks: &Marks, leg: u32, terms: (u64, i64), witness: Option<u64>) -> Option<Match> {
        let is_sibling = |&(place, mark): &(u32, Mark)| {
            place != leg
                && mark < 0
                && self.holds.get(&mark.unsigned_abs()).map(|hold| hold.witness) == witness
        };
        // No new mark joins those of an earlier try, so the first tells for all.
        if marks.first().is_none_or(is_sibling) && marks.iter().all(|(place, _)| *place != leg) {
            return None;
        }
        let earlier = marks.iter().filter(|mark| !is_sibling(mark));
        let matches = earlier.map(|&(place, mark)| (place, self.compare(mark, terms)));
        matches.min_by_key(|(place, found)| (!found.same_terms, *place != leg)).map(|(_, found)| found)
    }

    /// Marks a leg as this hold's, unless it is already on hold or has been applied. Returns whether the mark has
    /// its row to itself.
    pub(super) fn mark_new(
        &mut self,
        name: LegName<'_>,
        terms: (u64, i64),
        hold: u64,
        witness: Option<u64>,
    ) -> Result<bool> {
        let (key, mark) = (self.key(name), -hold.cast_signed());
        let marks = self.marks.get(&key);
        let named = marks.as_ref().filter(|_| name.escrow != UNNAMED);
        let mut found = named.and_then(|marks| self.repeated(marks, name.leg, terms, witness));
        if found.is_none() && self.wary && self.has_unnamed {
            found = self.unnamed(name, terms).into_iter().find(|other| other.same_terms);
        }
        if let Some(earlier) = found {
            return Err(earlier.into_error(name));
        }
        if marks.is_some() {
            self.mark(name, None, Some(mark));
            return Ok(false);
        }
        self.has_unnamed |= name.escrow == UNNAMED;
        self.marks.insert(&key, &vec![(name.leg, mark)]);
        Ok(true)
    }

    /// Makes a hold's mark that of its entry, or removes it.
    pub(super) fn end_mark(&mut self, number: u64, hold: &Reserved, entry: Option<u64>) {
        match (hold.has_sole_mark.then(|| self.key(hold.name())), entry.map(u64::cast_signed)) {
            (Some(key), Some(entry)) => self.marks.insert(&key, &vec![(hold.leg, entry)]),
            (Some(key), None) => _ = self.marks.remove(&key),
            (None, entry) => self.mark(hold.name(), Some(-number.cast_signed()), entry),
        }
    }

    /// Adds to the refusal of a leg that has no mark that the ledger never met it, if it has all its marks.
    pub(super) fn decline_new(&self, refusal: Error) -> Error {
        let is_whole = self.counts.open_in == incarnation() && self.unmarked == 0;
        if is_whole { refusal.with_data(&Earlier::Never) } else { refusal }
    }

    /// The statement entry that has already applied a leg which an operator wants applied, if there is one.
    pub(super) fn applied(
        &self,
        escrow: Option<&str>,
        id: &Id,
        leg: u32,
        terms: (u64, i64),
    ) -> Result<Option<u64>> {
        self.check_marked()?;
        let name = LegName { escrow: UNNAMED, id, leg };
        let mut found = self.unnamed(name, terms);
        let of = |escrow: EscrowNo| {
            let marks = self.marks.get(&self.key(LegName { escrow, ..name }))?;
            let (_, mark) = marks.into_iter().find(|(place, _)| *place == leg)?;
            Some(self.compare(mark, terms))
        };
        let mut known = self.escrow_numbers.iter();
        if let Some(escrow) = escrow {
            let number = self.escrow_numbers.get(escrow);
            found.retain(|other| other.same_terms);
            found.extend(number.and_then(of));
            if found.is_empty()
                && number.is_none()
                && let Some((other, _)) = known.find(|(_, other)| of(*other).is_some_and(|it| it.same_terms))
            {
                bail!(
                    "no escrow `{escrow}` has used this ledger, and `{other}` has this very leg; check the name"
                );
            }
        } else if let Some((_, only)) = known.next() {
            ensure!(known.next().is_none(), "several escrows use this ledger; give the `name` of this leg's");
            found.extend(of(only));
        }
        found.sort_by_key(|other| !other.same_terms);
        match found.into_iter().next() {
            None => Ok(None),
            Some(Match { earlier: Earlier::Applied(entry) | Earlier::Pruned(entry), same_terms: true }) => {
                Ok(Some(entry))
            }
            Some(other) => Err(other.into_error(name)),
        }
    }

    /// Refuses to commit a hold by hand if a repeat of its leg has been applied. Only an unnamed hold can have one.
    pub(super) fn check_not_repeated(&self, name: LegName<'_>, terms: (u64, i64)) -> Result<()> {
        if name.escrow != UNNAMED || !self.wary {
            return Ok(());
        }
        self.check_marked()?;
        let applied = |other: &Match| other.same_terms && !matches!(other.earlier, Earlier::Held(_));
        self.unnamed(name, terms)
            .into_iter()
            .find(applied)
            .map_or(Ok(()), |other| Err(other.into_error(name)))
    }

    pub(super) fn check_marked(&self) -> Result<()> {
        let caught_up = self.unmarked == 0 && self.unreviewed.is_none();
        ensure!(caught_up, "the ledger is still reading its statement and holds; try again shortly");
        Ok(())
    }
}
