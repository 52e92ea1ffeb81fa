//! A ledger's tries: their records and their money. [`life`](super::life) decides what becomes of each.

use std::cell::LazyCell;

use vatkeep_sdk::prelude::*;

use super::{
    Connection, Ledger, Terms,
    account::overflow,
    exchange::FEWEST_BATCHED,
    keys::Key,
    lines::changes_of,
    mandate::Sums,
    records::{Ended, Held},
    room::Fit,
    share::{PackedShare, Unread},
};
use crate::{
    Accounts, Cause, Decision,
    cause::Reason,
    id::Id,
    layout::is_apart,
    resync::Dated,
    wire::{End, Move, Objection, Owner},
};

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
    /// If it is for a message from the escrow, how many that has. Only a message makes batches and runs.
    pub reserves: Option<usize>,
    pub stalled: super::offers::Stalled,
    /// With none, every vote would be for the try.
    pub has_hook: bool,
}

impl Session {
    pub fn mandate(&self) -> Option<&str> {
        self.connection.mandate.as_ref().map(|(name, _)| name.as_str())
    }

    fn batches(&self, number: u64) -> bool {
        self.reserves.is_some_and(|count| !is_apart(count < FEWEST_BATCHED, number))
    }

    /// `None` for the ledger's root, which may do anything.
    pub fn scope(&self) -> Result<Option<(&str, &Terms)>, Reason> {
        let terms = self.terms.as_ref().map(|terms| terms.as_ref().map_err(Reason::clone)).transpose()?;
        Ok(self.mandate().zip(terms))
    }
}

impl Ledger {
    pub(super) fn begin_session(&self, connection: Connection) -> Session {
        let sums = connection.mandate.as_ref().map(|(name, _)| self.mandates.sums(name)).unwrap_or_default();
        Session {
            connection,
            terms: None,
            sums,
            lacks_an_account: false,
            dated: None,
            reserves: None,
            stalled: Default::default(),
            has_hook: self.has_rare_rows && self.hook.screening.contains(&0),
        }
    }

    pub(super) fn end_session(&mut self, session: &Session) {
        assert!(!session.lacks_an_account, "accounts are never closed");
        self.read_clocks();
        if let Some(name) = session.mandate() {
            self.mandates.positions.insert(name, &session.sums);
        }
    }

    pub(super) fn read_terms(&self, session: &mut Session) {
        if session.terms.is_none() {
            // Like a revoked one, an empty one stores nothing here: no refund, and no fact for which the ledger would be a witness.
            let unless_empty = |terms: Terms| match terms == Terms::nothing() {
                true => {
                    Err(Reason::new(Cause::NotAllowed, "its mandate may not debit or credit any account"))
                }
                false => Ok(terms),
            };
            session.terms = self.terms_of(&session.connection).map(|it| it.and_then(unless_empty));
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
        share: PackedShare,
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
        // A deal may stay open for long, and its batch could not be pruned meanwhile.
        let may_batch = timeout_ms.is_some() && session.batches(number);
        if !may_batch || self.tries.add_to_batch(name, &share, (first, group), session.mandate()).is_none() {
            let mandate = session.mandate().map(str::to_owned);
            self.tries.keep_hold(name, &Held { share, since: now(), first, group, mandate, place: None });
        }
    }

    /// For a share that holds no money, and whose keys no other try has. Without a `tag`, the ledger has declined its reserve.
    pub(super) fn keep_refund(
        &mut self,
        session: &Session,
        number: u64,
        share: PackedShare,
        tag: Option<[u8; 8]>,
    ) {
        let (name, next_hold) = ((session.connection.number, number), (self.counts.reserved + 1, None));
        share.debits().for_each(|it| self.take_key(&share.id, it.account, Key::Refunded, false));
        let may_batch = tag.is_none() && session.batches(number);
        let place =
            may_batch.then(|| self.tries.add_to_batch(name, &share, next_hold, session.mandate())).flatten();
        self.tries.keep_end(name, &Ended { share, end: End::Refunded, tag, at: now(), dated: None }, place);
    }

    /// For a hold that has been taken. Without a `tag`, the ledger declines one on which it has yet to vote.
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
        self.tries.keep_end((session.connection.number, number), &ended, held.place);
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
        let is_in_run = self.is_open() && session.reserves.is_some() && !is_apart(false, !number);
        let Connection { escrow, number: connection, .. } = session.connection;
        let mut apart = None;
        match (end, is_in_run) {
            (End::Committed, true) => self.enter_in_run(session, share),
            (End::Committed, false) => {
                apart = Some(changes_of(
                    Unread(share.shown_bytes()).shown().expect("it has been read"),
                    escrow,
                    connection,
                ))
            }
            _ => {}
        }
        for &Move { account, amount, .. } in &share.moves {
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
                (End::Committed, _) => match apart.as_mut().and_then(Iterator::next) {
                    Some(line) => _ = self.enter(super::Change { balance, ..line }),
                    None => self.lines.add_balance(balance),
                },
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
    pub(super) fn recall_try(
        &self,
        session: &mut Session,
        owner: &Owner,
        id: &Id,
        leg_count: u32,
        mut terms: Vec<(u64, i64)>,
    ) -> Result<(), Reason> {
        self.read_terms(session);
        if terms.is_empty() {
            return Err(other_legs());
        }
        terms.sort_unstable();
        if let Some((name, scope)) = session.scope()? {
            let others = LazyCell::new(|| self.scopes_of_escrow(&session.connection));
            for &(account, amount) in &terms {
                let check = |scope: &Terms| scope.check_leg(name, account, amount);
                check(scope).or_else(|why| others.iter().find_map(|it| check(it).ok()).ok_or(why))?;
            }
        }
        // Each may take a whole batch, and a message cannot stop halfway.
        if is_spent() {
            return Err(Reason::new(Cause::UnderWay, "which the ledger was too busy to look up"));
        }
        let mut paid = match &owner.attempt {
            Some((address, number)) => self.paid_by_try(address, *number, id, leg_count, &terms)?,
            None => self.paid_by_marks(&owner.escrow, id, leg_count, &terms)?,
        };
        paid.sort_unstable();
        match paid == terms {
            true => Ok(()),
            false if self.is_whole() => Err(other_legs()),
            false => Err(Reason::new(Cause::UnderWay, "which a restored ledger may have yet to get back")),
        }
    }

    /// The terms under each name that a connection's escrow has for this ledger.
    fn scopes_of_escrow(&self, own: &Connection) -> Vec<Terms> {
        let scope = |it: Connection| match self.terms_of(&it) {
            Some(terms) => terms.ok(),
            None => Some(Terms { debit: Accounts::all(), credit: None, limit: u64::MAX }),
        };
        self.connections.of_same_escrow(own).filter_map(scope).collect()
    }

    fn paid_by_try(
        &self,
        address: &str,
        number: u64,
        id: &Id,
        leg_count: u32,
        sorted_terms: &[(u64, i64)],
    ) -> Result<Vec<(u64, i64)>, Reason> {
        let is_asked_about = |share: &PackedShare| {
            share.id == *id
                && share.moves.iter().all(|it| sorted_terms.binary_search(&(it.account, it.amount)).is_ok())
        };
        let mut paid = Vec::new();
        for (_, connection) in self.connections.of(address) {
            let name = (connection.number, number);
            match self.tries.ended(name) {
                Some(Ended { share, end: End::Committed, .. })
                    if share.id == *id && share.whole().leg_count == leg_count =>
                {
                    paid.extend(share.moves.iter().map(|it| (it.account, it.amount)));
                }
                Some(Ended { share, .. }) if share.id == *id => return Err(other_legs()),
                Some(_) => {}
                None if self.tries.hold(name).is_some_and(|held| is_asked_about(&held.share)) => {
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
