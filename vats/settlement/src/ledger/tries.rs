//! A ledger's tries: the batches that name them, their rows, and their money. [`life`](super::life) decides what becomes of each.

use std::cell::LazyCell;

use vatkeep_sdk::prelude::*;

use super::{
    Change, Connection, Ledger, Terms,
    account::overflow,
    keys::Key,
    mandate::Sums,
    records::{Ended, Held, TryName},
    room::Fit,
};
use crate::{
    Accounts, Cause, Decision, MAX_NAME_BYTES,
    cause::Reason,
    id::{Id, check_id},
    resync::Dated,
    wire::{self, End, Item, MAX_LEGS, MAX_REFERENCE_BYTES, Move, Objection, Objections, Owner, Share},
};

const MAX_SEALED_BYTES: usize = 256 << 10;

/// What all the items of a batch share, so that each is read and written once.
pub(super) struct Session {
    pub connection: Connection,
    /// Of its mandate, once a reserve has needed them, or why it has none.
    terms: Option<Result<Terms, Reason>>,
    pub sums: Sums,
    /// A row that is on the disk looks absent, in a run that is then dropped. Going on has them all fetched together.
    lacks_an_account: bool,
    /// When the try that a book is putting back first committed.
    pub dated: Option<Dated>,
}

impl Session {
    pub fn mandate(&self) -> Option<&str> {
        self.connection.mandate.as_ref().map(|(name, _)| name.as_str())
    }

    /// `None` for the ledger's root, which may do anything.
    pub fn scope(&self) -> Result<Option<(&str, &Terms)>, Reason> {
        let terms = self.terms.as_ref().map(|terms| terms.as_ref().map_err(Reason::clone)).transpose()?;
        Ok(self.mandate().zip(terms))
    }
}

/// No honest escrow sends more, and a page of lines must fit in a message.
pub(super) fn check_size(share: &Share) -> Result<()> {
    if let Id::Text(text) = &share.id {
        check_id(text)?;
    }
    let fits = (1..=MAX_LEGS).contains(&share.moves.len())
        && share.sealed.len() <= MAX_SEALED_BYTES
        && share.reference.as_ref().is_none_or(|text| text.len() <= MAX_REFERENCE_BYTES)
        && share.named.as_ref().is_none_or(|name| name.len() <= MAX_NAME_BYTES)
        && share.payer.iter().chain(&share.payee).all(|side| side.ledger.len() <= MAX_NAME_BYTES);
    ensure!(fits, "a try of the batch is past a limit");
    Ok(())
}

impl Ledger {
    pub(super) fn begin_session(&self, connection: Connection) -> Session {
        let sums = connection.mandate.as_ref().map(|(name, _)| self.mandates.sums(name)).unwrap_or_default();
        Session { connection, terms: None, sums, lacks_an_account: false, dated: None }
    }

    pub(super) fn end_session(&mut self, session: &Session) {
        assert!(!session.lacks_an_account, "accounts are never closed");
        self.read_clocks();
        if let Some(name) = session.mandate() {
            self.mandates.positions.insert(name, &session.sums);
        }
    }

    pub(super) fn do_batch(
        &mut self,
        connection: Connection,
        batch: &[u8],
    ) -> Result<(Objections, Option<wire::Times>)> {
        let mut times = None;
        let (mut session, mut objections) = (self.begin_session(connection), Objections::new());
        for (place, item) in (0..).zip(wire::items(batch)) {
            let done = match item? {
                Item::Reserve { number, share, timeout_ms, is_firm, may_wait, .. } => {
                    check_size(&share)?;
                    self.reserve_try(&mut session, number, share, timeout_ms, is_firm, may_wait)
                }
                Item::End { number, end, tag, share, .. } => {
                    share.as_ref().map_or(Ok(()), check_size)?;
                    let ended = self.counts.ended;
                    let done = self.end_try(&mut session, number, end, tag, share);
                    if end == End::Committed {
                        let tell = |dated| self.time_to_tell(session.connection.number, dated);
                        let times = times.get_or_insert_with(|| wire::Times {
                            now: tell(self.date()),
                            earlier: Vec::new(),
                        });
                        let earlier = (self.counts.ended == ended)
                            .then(|| self.tries.ended((session.connection.number, number)));
                        times.earlier.extend(earlier.flatten().map(|it| (place, tell(it.first_ended()))));
                    }
                    done
                }
                Item::Recall { owner, id, leg_count, terms } => {
                    self.recall_try(&mut session, &owner, &id, leg_count, terms).map_err(Objection::Refused)
                }
            };
            if let Err(objection) = done {
                objections.push((place, objection));
            }
        }
        self.end_session(&session);
        Ok((objections, times))
    }

    pub(super) fn read_terms(&self, session: &mut Session) {
        if let (None, Some((name, generation))) = (&session.terms, &session.connection.mandate) {
            session.terms = Some(self.mandates.terms_in_force(name, Some(*generation)));
        }
    }

    /// Returns the mandate's sums with these holds. It changes nothing if it fails.
    pub(super) fn set_aside(
        &mut self,
        moves: &[Move],
        scope: Option<(&str, &Terms)>,
        mut sums: Sums,
        is_firm: bool,
    ) -> Result<Sums, Objection> {
        if moves.len() > 1 {
            self.accounts.prefetch(moves.iter().map(|it| it.account));
        }
        let (mut fit, mut own, mut done) = (Fit::default(), [0; 2], 0);
        let mut reserve = |&Move { leg, account, amount }: &Move| {
            let own = &mut own[usize::from(amount < 0)];
            *own += i128::from(amount).abs();
            if let Some((name, terms @ Terms { limit, .. })) = scope {
                if amount >= 0 {
                    terms.check_credit(name, account)?;
                }
                sums.add(amount);
                let (room, all) = sums.room(*limit, amount);
                fit.weigh(room, all, *own, || {
                    Reason::new(
                        Cause::OverLimit,
                        format!("the mandate `{name}` would pass its limit of {limit}"),
                    )
                    .at(leg)
                });
            }
            let reserved = self.accounts.update(&account, |funds| {
                funds.check_controls(account, amount, moves, &self.days.counted_at)?;
                let Some((room, others)) = funds.room(amount) else {
                    return funds.reserve(account, amount).map(|()| true);
                };
                let all = others + i128::from(amount).abs();
                let alike =
                    moves.iter().filter(|it| it.account == account && (it.amount < 0) == (amount < 0));
                let own = if all > room { alike.map(|it| i128::from(it.amount).abs()).sum() } else { 0 };
                fit.weigh(room, all, own, || overflow(account).at(leg));
                if all > room { Ok(false) } else { funds.reserve(account, amount).map(|()| true) }
            });
            reserved.unwrap_or_else(|| Err(no_account(account)))
        };
        let mut verdict = Ok(());
        for it in moves {
            match reserve(it) {
                Ok(true) => done += 1,
                stop => {
                    verdict = stop.map(drop).map_err(|reason| Objection::Declined(reason.at(it.leg)));
                    break;
                }
            }
        }
        verdict.and_then(|()| fit.verdict(is_firm)).map(|()| sums).inspect_err(|_| {
            moves[..done].iter().for_each(|it| _ = self.end_funds(it.account, it.amount, Decision::Release));
        })
    }

    /// Returns the balance.
    pub(super) fn end_funds(&mut self, account: u64, amount: i64, decision: Decision) -> i64 {
        self.accounts
            .update(&account, |funds| {
                funds.end_and_count(account, amount, decision, true, &mut self.days.counted_at)
            })
            .expect("accounts are never closed")
    }

    /// For a share whose money has been set aside.
    pub(super) fn keep_hold(
        &mut self,
        session: &Session,
        number: u64,
        share: Share,
        timeout_ms: Option<u64>,
    ) {
        let name = (session.connection.number, number);
        share
            .debits()
            .for_each(|it| self.take_key(&share.id, it.account, Key::Try(name), timeout_ms.is_none()));
        if timeout_ms.is_none() {
            self.watch_escrow(name.0);
        }
        let first = self.counts.reserved + 1;
        self.counts.reserved += share.moves.len() as u64;
        let group = timeout_ms.map(|ms| self.alarms.expect_end(first, ms));
        let mandate = session.mandate().map(str::to_owned);
        self.tries.keep_hold(name, Held { share, since: now(), first, group, mandate });
    }

    /// For a share that holds no money, and whose keys no other try has.
    pub(super) fn keep_refund(&mut self, name: TryName, share: Share, tag: Option<[u8; 8]>) {
        share.debits().for_each(|it| self.take_key(&share.id, it.account, Key::Refunded, false));
        self.tries.keep_end(name, Ended { share, end: End::Refunded, tag, at: now(), dated: None });
    }

    /// Without a `tag`, the ledger declines a hold on which it has yet to vote.
    pub(super) fn end_hold_of(
        &mut self,
        session: &mut Session,
        number: u64,
        held: Held,
        end: End,
        tag: Option<[u8; 8]>,
    ) {
        self.end_held(session, number, &held, end);
        let dated =
            session.dated.or_else(|| self.feed.is_set_back().then(|| self.date())).filter(|_| tag.is_some());
        let ended = Ended { share: held.share, end, tag, at: now(), dated };
        self.tries.end_hold((session.connection.number, number), ended);
    }

    pub(super) fn end_held(
        &mut self,
        session: &mut Session,
        number: u64,
        Held { share, group, mandate, .. }: &Held,
        end: End,
    ) {
        let decision = if end == End::Committed { Decision::Commit } else { Decision::Release };
        self.forget_offer((session.connection.number, number), share);
        if self.has_rare_rows {
            self.tries.unscreened.remove(&(session.connection.number, number));
        }
        for &Move { leg, account, amount } in &share.moves {
            let booked = session.dated.filter(|_| end == End::Committed && amount < 0);
            let counts = booked.is_none_or(|dated| self.recount(account, amount.unsigned_abs(), dated));
            let Some(balance) = self.accounts.update(&account, |funds| {
                funds.end_and_count(account, amount, decision, counts, &mut self.days.counted_at)
            }) else {
                session.lacks_an_account = true;
                continue;
            };
            match mandate.as_deref() {
                None => {}
                own if own == session.mandate() => session.sums.end(amount, decision),
                Some(former) => _ = self.mandates.positions.update(former, |sums| sums.end(amount, decision)),
            }
            match (end, amount) {
                (End::Committed, _) => {
                    self.enter(Change {
                        account,
                        amount,
                        balance,
                        id: Some(share.id.clone()),
                        leg: Some(leg),
                        escrow: session.connection.escrow,
                        legs: Some(share.leg_count),
                        connection: session.connection.number,
                        other: if amount < 0 { share.payee.clone() } else { share.payer.clone() },
                        reference: share.reference.clone(),
                        named: share.named.clone(),
                        ..Change::default()
                    });
                }
                // A book may have given the key to the try that had it next.
                (_, ..0)
                    if self.key_of(&share.id, account)
                        != Some(Key::Try((session.connection.number, number))) => {}
                (End::Refunded, ..0) => self.take_key(&share.id, account, Key::Refunded, false),
                (End::Dropped, ..0) => self.free_key(&share.id, account),
                _ => {}
            }
        }
        self.counts.ended += share.moves.len() as u64;
        self.alarms.leave_group(*group);
    }

    /// Fails unless the owner has applied just these `terms` here, as part of so many legs. It shows nothing else, and
    /// only to an escrow that could have made those legs itself.
    fn recall_try(
        &self,
        session: &mut Session,
        owner: &Owner,
        id: &Id,
        leg_count: u32,
        mut terms: Vec<(u64, i64)>,
    ) -> Result<(), Reason> {
        self.read_terms(session);
        if let Some((name, scope)) = session.scope()? {
            let others = LazyCell::new(|| self.scopes_of_escrow(&session.connection));
            for &(account, amount) in &terms {
                let check = |scope: &Terms| scope.check_leg(name, account, amount);
                check(scope).or_else(|why| others.iter().find_map(|it| check(it).ok()).ok_or(why))?;
            }
        }
        let mut paid = match &owner.attempt {
            Some((address, number)) => self.paid_by_try(address, *number, id, leg_count)?,
            None => self.paid_by_marks(&owner.escrow, id, leg_count, &terms)?,
        };
        paid.sort_unstable();
        terms.sort_unstable();
        match paid == terms && !terms.is_empty() {
            true => Ok(()),
            false if self.is_whole() => Err(other_legs()),
            false => Err(Reason::new(Cause::UnderWay, "which a restored ledger may have yet to get back")),
        }
    }

    /// The terms under each name that a connection's escrow has for this ledger.
    fn scopes_of_escrow(&self, own: &Connection) -> Vec<Terms> {
        let all = self.connections.of(&self.connections.tie_of(own.number).0).into_iter().map(|(_, it)| it);
        let scope = |it: Connection| match it.mandate {
            Some((name, generation)) => self.mandates.terms_in_force(&name, Some(generation)).ok(),
            None => Some(Terms { debit: Accounts::all(), credit: None, limit: u64::MAX }),
        };
        all.filter(|it| it.number > 0 && it.identity == own.identity).filter_map(scope).collect()
    }

    fn paid_by_try(
        &self,
        address: &str,
        number: u64,
        id: &Id,
        leg_count: u32,
    ) -> Result<Vec<(u64, i64)>, Reason> {
        let mut paid = Vec::new();
        for (_, connection) in self.connections.of(address) {
            let name = (connection.number, number);
            match self.tries.ended(name) {
                Some(Ended { share, end: End::Committed, .. })
                    if share.id == *id && share.leg_count == leg_count =>
                {
                    paid.extend(share.moves.iter().map(|it| (it.account, it.amount)));
                }
                Some(Ended { share, .. }) if share.id == *id => return Err(other_legs()),
                Some(_) => {}
                None if self.tries.hold(name).is_some_and(|held| held.share.id == *id) => {
                    return Err(still_held());
                }
                None if self.tries.is_forgotten(name) => return Err(pruned()),
                None => {}
            }
        }
        Ok(paid)
    }
}

pub(super) fn no_account(account: u64) -> Reason {
    Reason::new(Cause::NoAccount, format!("there is no account {account}"))
}

pub(super) fn other_legs() -> Reason {
    Reason::new(Cause::IdUsed, "whose legs, as the ledgers have them, are not these")
}

pub(super) fn still_held() -> Reason {
    Reason::new(Cause::UnderWay, "which is still on hold until its escrow ends it")
}

pub(super) fn pruned() -> Reason {
    Reason::new(Cause::IdUsed, "which was committed, and is pruned")
}
