//! A leg of an escrow before version 0.6 is applied once, whatever has been pruned or restored.
//!
//! A leg is known by its escrow's name, its settlement's ID and its place. Its mark is made when it is reserved, so
//! a reserve costs one look-up by a random key, and goes only if it is released. A settlement's marks are kept together,
//! so a repeat is known even if it has its legs in another order.
//!
//! An escrow of version 0.3 gave no name, and an operator need not. Such a leg could be any escrow's, so it matches
//! any leg with its ID, account and amount. There may be any number under one key, so they have a map of their own, though
//! earlier versions put the first among the named ones.

use std::collections::{BTreeMap, BTreeSet};

use vatkeep_sdk::prelude::*;

use super::Reserved;
use crate::{
    Cause, Decision,
    cause::Reason,
    id::{Id, IdKey},
    ledger::{
        Change, EscrowNo, Ledger,
        keys::Key,
        share::PackedShare,
        tries::{Session, other_legs, pruned, still_held},
    },
    wire::{End, Move, Objection, Share},
};

pub(in crate::ledger) const STILL_READING: &str =
    "the ledger is still reading its statement and holds; try again shortly";

pub(in crate::ledger) const UNNAMED: EscrowNo = 0;

/// An ID, its escrow, and the leg's place if it is unnamed.
pub(in crate::ledger) type MarkKey = (IdKey, EscrowNo, u32);

/// A statement entry's number, or an open hold's negated.
pub(in crate::ledger) type Mark = i64;

/// The places and marks of one settlement's legs at this ledger.
pub(in crate::ledger) type Marks = Vec<(u32, Mark)>;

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
    /// It has that settlement with another place, account or amount, or another try has the paying account's key.
    Other,
    /// It has not applied it, and declines it.
    Never,
}

/// What a ledger has of one settlement.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Recalled {
    /// Tells one ledger from another, whichever mandates they answer through.
    pub ledger: u64,
    pub legs: Vec<Trace>,
    /// It was restored, and may lack legs that it had.
    pub is_closed: bool,
}

#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Trace {
    pub leg: u32,
    pub earlier: Earlier,
    /// Its account and amount, if they are among those that were asked about.
    pub terms: Option<(u64, i64)>,
    /// How many legs its settlement has, if that is known.
    pub legs: Option<u32>,
    /// Always false. An escrow of version 0.5 cannot read a trace without it.
    is_as_sent: bool,
    /// Otherwise it could be any escrow's.
    pub named: bool,
}

/// A leg, as far as it decides whether two are the same.
#[derive(Clone, Copy)]
pub(in crate::ledger) struct LegName<'a> {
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
            _ => unreachable!("a match is an entry or a hold"),
        };
        if !self.same_terms {
            let message = format!("leg {leg} of `{id}` {what}, with another place, account or amount");
            return Error::new(message).with_data(&Earlier::Other);
        }
        Error::new(format!("leg {leg} of `{id}` {what}")).with_data(&self.earlier)
    }
}

impl Ledger {
    fn key(&self, LegName { escrow, id, leg }: LegName<'_>) -> MarkKey {
        (id.key(self.counts.salt), escrow, if escrow == UNNAMED { leg } else { 0 })
    }

    /// What a mark stands for. It has an account and amount unless they were pruned.
    fn follow(&self, leg: u32, mark: Mark) -> Trace {
        let number = mark.unsigned_abs();
        let (earlier, terms, legs) = if mark < 0 {
            let hold = self.earlier.holds.get(&number).expect("a hold's mark goes with it");
            (Earlier::Held(number), Some((hold.account, hold.amount)), hold.legs)
        } else if let Some(change) = self.lines.apart.get(&number) {
            (Earlier::Applied(number), Some((change.account, change.amount)), change.legs)
        } else {
            let terms = self.earlier.unnamed_terms.get(&number);
            (if terms.is_some() { Earlier::Applied(number) } else { Earlier::Pruned(number) }, terms, None)
        };
        Trace { leg, earlier, terms, legs, is_as_sent: false, named: false }
    }

    fn compare(&self, mark: Mark, terms: (u64, i64)) -> Match {
        let Trace { earlier, terms: its_terms, .. } = self.follow(0, mark);
        Match { earlier, same_terms: its_terms.is_none_or(|its| its == terms) }
    }

    /// The places and marks of an ID's unnamed legs.
    fn unnamed_marks(&self, id: &Id) -> Marks {
        if !self.earlier.has_unnamed {
            return Marks::new();
        }
        let from = self.key(LegName { escrow: UNNAMED, id, leg: 0 });
        let is_its = |key: &MarkKey| (key.0, key.1) == (from.0, UNNAMED);
        let firsts = self.earlier.marks.iter_from(&from).take_while(|(key, _)| is_its(key));
        let others =
            self.earlier.unnamed_marks.iter_from(&(from, Mark::MIN)).take_while(|((key, _), ())| is_its(key));
        firsts.flat_map(|(_, marks)| marks).chain(others.map(|((key, mark), ())| (key.2, mark))).collect()
    }

    fn unnamed(&self, name: LegName<'_>, terms: (u64, i64)) -> Vec<Match> {
        let marks = self.unnamed_marks(name.id).into_iter().filter(|(place, _)| *place == name.leg);
        marks.map(|(_, mark)| self.compare(mark, terms)).collect()
    }

    /// Every leg of an ID, with its escrow.
    fn all_traces(&self, id: &Id, except: Option<EscrowNo>) -> impl Iterator<Item = (EscrowNo, Trace)> {
        let from = self.key(LegName { escrow: UNNAMED + 1, id, leg: 0 });
        let named = self.earlier.marks.iter_from(&from).take_while(move |(key, _)| key.0 == from.0);
        let rows = named.map(|(key, marks)| (key.1, marks)).chain([(UNNAMED, self.unnamed_marks(id))]);
        rows.filter(move |(escrow, _)| Some(*escrow) != except).flat_map(move |(escrow, marks)| {
            marks.into_iter().map(move |(leg, mark)| (escrow, self.follow(leg, mark)))
        })
    }

    /// Keeps what a mark needs of an entry that is pruned. An unnamed leg is told from other escrows' by its account and
    /// amount. A mark has no account, so a debit that has no key gets one.
    pub(in crate::ledger) fn keep_terms(&mut self, number: u64, change: &Change) {
        let (Some(id), 0) = (&change.id, change.connection) else { return };
        if change.escrow == UNNAMED {
            self.earlier.unnamed_terms.insert(&number, &(change.account, change.amount));
        }
        if change.amount < 0 && self.key_of(id, change.account).is_none() {
            self.take_key(id, change.account, Key::Hold(change.escrow, 0), false);
        }
    }

    /// Objects if a mark shows that the account has paid the ID, or may have. Versions before 0.6 kept no keys.
    pub(in crate::ledger) fn check_marks(
        &self,
        id: &Id,
        account: u64,
        except: Option<EscrowNo>,
    ) -> Result<(), Objection> {
        let refused = |cause, text: String| Err(Objection::Refused(Reason::new(cause, text)));
        self.all_traces(id, except).try_for_each(|(escrow, trace)| match (trace.terms, trace.earlier) {
            (Some((its, ..0)), Earlier::Held(_)) if its == account => {
                refused(Cause::UnderWay, format!("account {account} has `{id}` on hold"))
            }
            (Some((its, ..0)), _) if its == account => Err(self.paid_earlier(escrow)),
            (None, Earlier::Pruned(entry)) if Some(entry) <= self.unkeyed => refused(
                Cause::IdUsed,
                format!("account {account} may have paid `{id}`, whose entry an earlier version pruned"),
            ),
            _ => Ok(()),
        })
    }

    /// The accounts and amounts that the escrow has applied under an ID, if each is among those `asked` and states that count.
    pub(in crate::ledger) fn paid_by_marks(
        &self,
        escrow: &str,
        id: &Id,
        leg_count: u32,
        asked: &[(u64, i64)],
    ) -> Result<Vec<(u64, i64)>, Reason> {
        let traces =
            self.traces(escrow, id, asked).map_err(|_| Reason::new(Cause::UnderWay, STILL_READING))?;
        let terms = |trace: Trace| match (trace.earlier, trace.legs) {
            (Earlier::Held(_), _) => Err(still_held()),
            (Earlier::Pruned(_), _) => Err(pruned()),
            (_, None) => {
                Err(Reason::new(Cause::IdUsed, "which was committed with these legs and perhaps more"))
            }
            (_, Some(count)) => {
                trace.terms.filter(|_| count == leg_count && trace.named).ok_or_else(other_legs)
            }
        };
        traces.into_iter().map(terms).collect()
    }

    pub(in crate::ledger) fn traces(
        &self,
        escrow: &str,
        id: &Id,
        asked: &[(u64, i64)],
    ) -> Result<Vec<Trace>> {
        self.check_marked()?;
        let asked: BTreeSet<_> = asked.iter().collect();
        let trace = |(leg, mark)| {
            let trace = self.follow(leg, mark);
            let terms = trace.terms.filter(|terms| asked.contains(terms));
            (leg, Trace { terms, ..trace })
        };
        let may_be_its = |(_, trace): &(u32, Trace)| {
            trace.terms.is_some() || matches!(trace.earlier, Earlier::Pruned(_)) && !asked.is_empty()
        };
        let mut traces: BTreeMap<_, _> =
            self.unnamed_marks(id).into_iter().map(trace).filter(may_be_its).collect();
        let key = self.escrow_names.number(escrow).map(|escrow| self.key(LegName { escrow, id, leg: 0 }));
        let named = key.and_then(|key| self.earlier.marks.get(&key)).into_iter().flatten().map(trace);
        traces.extend(named.map(|(leg, trace)| (leg, Trace { named: true, ..trace })));
        Ok(traces.into_values().collect())
    }

    /// What it has of a leg that an escrow's book offers.
    pub(in crate::ledger) fn earlier_leg(&self, escrow: EscrowNo, id: &Id, leg: &Move) -> Option<Earlier> {
        let is_it = |(its, trace): &(EscrowNo, Trace)| {
            [escrow, UNNAMED].contains(its)
                && trace.leg == leg.leg
                && trace.terms.is_none_or(|terms| terms == (leg.account, leg.amount))
        };
        self.all_traces(id, None).find(is_it).map(|(_, trace)| trace.earlier)
    }

    /// Ends those of the share's legs that it holds, and applies the committed ones that it lacks. Returns whether there were any.
    pub(in crate::ledger) fn put_back_earlier(
        &mut self,
        session: &mut Session,
        share: &Share,
        end: End,
    ) -> Result<bool> {
        self.check_marked().and_then(|()| PackedShare::of(share))?;
        let (escrow, id, mut is_new) = (session.connection.escrow, &share.id, false);
        let decision = if end == End::Committed { Decision::Commit } else { Decision::Release };
        for it @ &Move { leg, account, amount } in &share.moves {
            match (self.earlier_leg(escrow, id, it), decision) {
                (Some(Earlier::Held(hold)), _) => {
                    self.end_session(session);
                    self.end_hold(hold, decision);
                    session.sums = session.mandate().map(|name| self.mandates.sums(name)).unwrap_or_default();
                }
                (None, Decision::Commit) => {
                    self.force_aside(session, &[*it])?;
                    session.sums.end(amount, decision);
                    let balance = self.end_funds(account, amount, decision);
                    self.mark(LegName { escrow, id, leg }, None, Some(self.feed.last().cast_signed() + 1));
                    self.unkeyed.get_or_insert(0);
                    let (id, leg, legs) = (Some(id.clone()), Some(leg), Some(share.leg_count));
                    self.enter(Change {
                        account,
                        amount,
                        balance,
                        id,
                        leg,
                        escrow,
                        legs,
                        ..Change::default()
                    });
                }
                _ => continue,
            }
            is_new = true;
            self.review_funds(&[*it]);
        }
        Ok(is_new)
    }

    /// Sets, replaces or removes a leg's mark.
    pub(in crate::ledger) fn mark(&mut self, name: LegName<'_>, old: Option<Mark>, new: Option<Mark>) {
        let key = self.key(name);
        if name.escrow != UNNAMED {
            let mut marks = self.earlier.marks.get(&key).unwrap_or_default();
            if let [(_, sole @ ..0)] = marks[..] {
                self.earlier.holds.update(&sole.unsigned_abs(), |hold| hold.has_sole_mark = false);
            }
            marks.retain(|(place, _)| *place != name.leg);
            marks.extend(new.map(|mark| (name.leg, mark)));
            return if marks.is_empty() {
                _ = self.earlier.marks.remove(&key)
            } else {
                self.earlier.marks.insert(&key, &marks)
            };
        }
        if let Some(old) = old {
            self.earlier.unnamed_marks.remove(&(key, old));
        }
        if let Some(new) = new {
            self.earlier.unnamed_marks.insert(&(key, new), &());
            self.earlier.has_unnamed = true;
        }
    }

    /// Makes a hold's mark that of its entry, or removes it.
    pub(in crate::ledger) fn end_mark(&mut self, number: u64, hold: &Reserved, entry: Option<u64>) {
        match (hold.has_sole_mark.then(|| self.key(hold.name())), entry.map(u64::cast_signed)) {
            (Some(key), Some(entry)) => self.earlier.marks.insert(&key, &vec![(hold.leg, entry)]),
            (Some(key), None) => _ = self.earlier.marks.remove(&key),
            (None, entry) => self.mark(hold.name(), Some(-number.cast_signed()), entry),
        }
    }

    /// Refuses to commit a hold by hand if a repeat of its leg has been applied. Only an unnamed hold can have one.
    pub(in crate::ledger) fn check_not_repeated(&self, name: LegName<'_>, terms: (u64, i64)) -> Result<()> {
        if name.escrow != UNNAMED {
            return Ok(());
        }
        self.check_marked()?;
        let applied = |other: &Match| other.same_terms && !matches!(other.earlier, Earlier::Held(_));
        self.unnamed(name, terms)
            .into_iter()
            .find(applied)
            .map_or(Ok(()), |other| Err(other.into_error(name)))
    }

    pub(in crate::ledger) fn check_marked(&self) -> Result<()> {
        ensure!(self.unmarked == 0 && self.unreviewed.is_none(), "{STILL_READING}");
        Ok(())
    }
}
