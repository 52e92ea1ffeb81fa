//! Running the [rules of a try](vatkeep_settlement_core::ledger) on this ledger: answering what they ask, and doing what they say.

use std::collections::BTreeSet;

use vatkeep_sdk::prelude::*;
use vatkeep_settlement_core::ledger::{self as rules, Books, Effect, Record, Step};

use super::{
    Connection, IS_CLOSED, Ledger, TryName,
    keys::Key,
    migrate::STILL_READING,
    records::{Ended, Held},
    share::PackedShare,
    tries::{Session, no_account},
};
use crate::{
    Cause,
    cause::Reason,
    wire::{End, Grounds, Move, Objection, Owner, Seal},
};

const UNVOTED: &str = "the ledger's hook has not accepted it";

/// How a hub has an ID refunded: by a payment under this reference, to an account that no ledger can open.
fn is_void(share: &PackedShare) -> bool {
    share.moves.last().is_some_and(|it| it.account == u64::MAX) && share.shown_bytes().ends_with(b"voided")
}

pub(super) fn declined_for(answer: &Result<(), Objection>) -> Option<Cause> {
    if let Err(Objection::Declined(reason)) = answer { Some(reason.code) } else { None }
}

/// A share for which the ledger has no hold.
struct Unheld<'a> {
    ledger: &'a mut Ledger,
    session: &'a mut Session,
    number: u64,
    share: &'a PackedShare,
    is_deal: bool,
    is_firm: bool,
    may_wait: bool,
    /// Its try holds one of its keys already, under another of the escrow's names for this ledger.
    has_twin: bool,
    /// The two together pass an account's limit.
    is_over_with_twin: bool,
}

impl Unheld<'_> {
    fn check_key(&mut self, &Move { leg, account, .. }: &Move) -> Result<(), Objection> {
        let Self { ledger, session, number, share, is_deal, has_twin, .. } = self;
        let refused = |reason: Reason| Objection::Refused(reason.at(leg));
        if ledger.only_debtor.is_some_and(|escrow| escrow != session.connection.escrow) {
            let why = "the ledger takes no payment through this escrow until an absent ledger has reported";
            return Err(refused(Reason::new(Cause::LedgerUnavailable, why)));
        }
        if let Some((name, terms)) = session.scope().map_err(refused)? {
            terms.check_debit(name, account).map_err(refused)?;
        }
        let is_own = || {
            matches!(ledger.key_of(&share.id, account), Some(Key::Try(holder))
                if ledger.connections.are_one_try(holder, (session.connection.number, *number)))
        };
        match ledger.check_key(&share.id, account, None, *is_deal) {
            Err(Objection::Declined(reason)) => Err(Objection::Declined(reason.at(leg))),
            Err(Objection::Refused(_)) if is_own() => {
                *has_twin = true;
                Ok(())
            }
            Err(Objection::Refused(reason)) => Err(refused(reason)),
            other => other,
        }
    }
}

impl Books for Unheld<'_> {
    type Reason = Reason;
    type Owner = Owner;

    fn is_open(&self) -> bool {
        self.ledger.is_open()
    }

    fn check_keys(&mut self) -> Result<(), Objection> {
        if !self.is_open() || self.ledger.unmarked > 0 {
            let why = if self.is_open() { STILL_READING } else { IS_CLOSED };
            return Err(Objection::Refused(
                Reason::new(Cause::LedgerUnavailable, why).at(self.share.moves[0].leg),
            ));
        }
        self.ledger.read_terms(self.session);
        let share = self.share;
        rules::weigh_keys(share.debits().map(|debit| self.check_key(debit)))
    }

    fn check_mandate(&self) -> Result<(), Reason> {
        self.session.scope().map(drop)
    }

    fn check_payers(&self) -> Result<(), Reason> {
        let lacking =
            Vec::from_iter(self.share.debits().filter(|it| !self.ledger.accounts.contains(&it.account)));
        lacking.first().map_or(Ok(()), |it| Err(no_account(it.account).at(it.leg)))
    }

    fn set_aside(&mut self) -> Result<(), Objection> {
        let Self { ledger, session, number, share, is_firm, may_wait, has_twin, is_over_with_twin, .. } =
            self;
        let scope = session.scope().map_err(|reason| Objection::Declined(reason.at(share.moves[0].leg)))?;
        if is_void(share) {
            return Err(Objection::Declined(Reason::new(Cause::Declined, "its payer has voided the ID")));
        }
        ledger.check_deadline(share)?;
        ledger.check_doubtful(share)?;
        ledger.check_one_name(&session.connection, *number, share)?;
        if *has_twin {
            ledger
                .check_with_twins(&session.connection, *number, share)
                .inspect_err(|_| *is_over_with_twin = true)?;
        }
        if *may_wait {
            ledger.check_turn(share)?;
            session.stalled.check(share)?;
        }
        let sums = ledger.set_aside(&share.moves, scope, session.sums, *is_firm);
        if let (Err(objection), true) = (&sums, *may_wait) {
            session.stalled.note(share, objection);
        }
        session.sums = sums?;
        Ok(())
    }

    fn is_screened(&self) -> bool {
        self.ledger.screens(&self.share.moves)
    }

    fn is_behind_offers(&self) -> bool {
        !self.is_over_with_twin && self.ledger.is_behind_offers(self.share)
    }
}

impl Ledger {
    pub(super) fn reserve_try(
        &mut self,
        session: &mut Session,
        number: u64,
        share: PackedShare,
        timeout_ms: Option<u64>,
        is_firm: bool,
        may_wait: bool,
    ) -> Result<(), Objection> {
        let (name, is_deal) = ((session.connection.number, number), timeout_ms.is_none());
        if self.counts.reserved != self.counts.ended && self.tries.is_held(name) {
            return self.confirm_hold(session, number, is_deal);
        }
        if self.has_late_currency() && !self.connections.knows_currency_at(name) {
            let why = "the ledger has been given a currency; upgrade the escrow, and `connect` it again";
            return Err(Objection::Refused(Reason::new(Cause::LedgerUnavailable, why)));
        }
        let mut unheld = Unheld {
            ledger: self,
            session,
            number,
            share: &share,
            is_deal,
            is_firm,
            may_wait,
            has_twin: false,
            is_over_with_twin: false,
        };
        let Step { effect, answer } = rules::reserve(may_wait, &mut unheld);
        match effect {
            Some(Effect::Hold { is_screened }) => {
                if may_wait && !is_deal {
                    self.note_offer(name, &share);
                }
                self.keep_hold(session, number, share, timeout_ms);
                if is_screened {
                    self.put_off_vote(name, timeout_ms);
                }
            }
            Some(Effect::Decline) => {
                self.keep_refund(session, number, share, None);
                declined_for(&answer).inspect(|code| self.tries.keep_grounds(name, &Grounds::Own(*code)));
            }
            None if !is_deal => self.note_if_paid(name, share, &answer),
            other => assert!(other.is_none(), "a reserve only holds or declines"),
        }
        answer
    }

    /// A bank tells a settlement's lines apart for its core by their order. Shares under different names are applied, and put back
    /// after a restore, in any order. So at such a bank's ledger an account pays under one name, and receives under one.
    fn check_one_name(&self, own: &Connection, number: u64, share: &PackedShare) -> Result<(), Objection> {
        if self.connections.count() < 2 || share.leg_count() <= 2 || !self.deadlines.are_used() {
            return Ok(());
        }
        let way = |it: &Move| (it.account, it.amount < 0);
        let taken = BTreeSet::from_iter(self.legs_on_hold(own, number).map(|it| way(&it)));
        share.moves.iter().find(|it| taken.contains(&way(it))).map_or(Ok(()), |it| {
            let why = format!(
                "account {} has such a leg under another name of its ledger; use one name",
                it.account
            );
            Err(Objection::Declined(Reason::new(Cause::NotAllowed, why).at(it.leg)))
        })
    }

    /// An escrow sends a share of one try under each of its names for this ledger.
    pub(super) fn legs_on_hold(&self, own: &Connection, number: u64) -> impl Iterator<Item = Move> {
        let holds =
            self.connections.of_same_escrow(own).filter_map(move |it| self.tries.hold((it.number, number)));
        holds.flat_map(|held| held.share.moves)
    }

    #[cold]
    fn confirm_hold(&mut self, session: &mut Session, number: u64, is_deal: bool) -> Result<(), Objection> {
        let name = (session.connection.number, number);
        if is_deal && self.has_yet_to_vote(name) {
            return Err(Objection::Screening);
        }
        let Step { effect, answer } = rules::confirm(is_deal, || self.standing(name));
        match effect {
            Some(Effect::Agree) => _ = self.tries.unscreened.remove(&name),
            Some(Effect::DeclineHold) => {
                let held = self.tries.take_hold(name, None).expect("the ledger holds it");
                let moves = held.share.moves.clone();
                self.end_hold_of(session, number, held, End::Refunded, None);
                self.review_funds(&moves);
                declined_for(&answer).inspect(|code| self.tries.keep_grounds(name, &Grounds::Own(*code)));
            }
            other => assert!(other.is_none(), "a hold is only agreed to or declined"),
        }
        answer
    }

    /// For an escrow's word. The try's hold may have been `found` in a batch earlier in the message.
    #[inline]
    pub(super) fn take_hold_to_end(
        &mut self,
        session: &Session,
        number: u64,
        end: End,
        found: Option<Held>,
    ) -> Result<Option<Held>, Objection> {
        let name = (session.connection.number, number);
        if session.has_hook && end == End::Committed && self.has_yet_to_vote(name) {
            return Err(Objection::Refused(Reason::new(Cause::Screened, UNVOTED)));
        }
        Ok(self.tries.take_hold(name, found))
    }

    /// It is given the try's hold, if one could be taken.
    pub(super) fn end_try(
        &mut self,
        session: &mut Session,
        number: u64,
        held: Option<Held>,
        end: End,
        tag: [u8; 8],
        unheld: Option<(PackedShare, Option<Seal>)>,
    ) -> Result<(), Objection> {
        let (share, seal) = unheld.unzip();
        let name = (session.connection.number, number);
        let record = if held.is_some() { Record::Held } else { self.tries.ended_record(name) };
        let is_pruned = record == Record::Nothing && self.tries.is_forgotten(name);
        let mut unheld = share.as_ref().map(|share| Unheld {
            ledger: self,
            session,
            number,
            share,
            is_deal: false,
            is_firm: false,
            may_wait: false,
            has_twin: false,
            is_over_with_twin: false,
        });
        let Step { effect, answer } = rules::end(record, end, unheld.as_mut(), is_pruned);
        match (effect, held, share) {
            (Some(Effect::End(end)), Some(held), _) => {
                self.end_hold_of(session, number, held, end, Some(tag))
            }
            (Some(Effect::Refund), None, Some(share)) => {
                // This very try may have used up the key, if its record is pruned, or its escrow has lost the code.
                let is_new = !is_pruned && seal.flatten().is_some();
                if self.was_refunded_before(&session.connection, number, &share) && is_new {
                    self.tries.keep_grounds(name, &Grounds::Own(Cause::RefundedBefore));
                }
                self.keep_refund(session, number, share, Some(tag))
            }
            (None, None, Some(share)) => self.note_if_paid(name, share, &answer),
            (effect, held, _) => assert!(effect.is_none() && held.is_none(), "an end leaves no hold"),
        }
        answer
    }

    /// Its escrow may call the try committed, as a repeat, and must be able to do so again after a restore.
    #[cold]
    fn note_if_paid(&mut self, name: TryName, share: PackedShare, answer: &Result<(), Objection>) {
        if let Err(Objection::Paid(owner)) = answer {
            self.tries.keep_end(name, &Ended::repeat(share), None);
            self.tries.keep_grounds(name, &Grounds::Paid(owner.clone()));
        }
    }

    /// For a refund to which it has agreed. The escrow's first code takes the place of the ledger's own, unless that is of a repeat.
    /// Returns what it has if it does not take the seal.
    #[cold]
    pub(super) fn take_seal(&mut self, name: TryName, was_held: bool, seal: Option<Seal>) -> Option<Grounds> {
        let own = if was_held { None } else { self.tries.grounds(name) };
        let is_final = own
            .as_ref()
            .is_some_and(|it| !matches!(it, Grounds::Own(code) if *code != Cause::RefundedBefore));
        let Some(seal) = seal.filter(|_| !is_final) else {
            return own;
        };
        if was_held || own.is_some() || self.tries.ended_record(name) != Record::Nothing {
            self.tries.keep_grounds(name, &Grounds::Escrows(seal));
        }
        None
    }
}
