//! Putting back the tries that a ledger has lost.
//!
//! Each was checked when it was first held, and books come in any order, so none is refused for its funds or its key. What
//! is left overdrawn or paid twice is listed. That takes an escrow that lies, or a ledger that was opened without one.

use std::collections::BTreeMap;

use vatkeep_sdk::prelude::*;
use vatkeep_settlement_core::ledger::{Entry, Record};

use super::{Lack, Restoration};
use crate::{
    ledger::{
        Connection, Ledger, Terms, TryName,
        keys::Key,
        mandate::Sums,
        records::{Ended, Held},
        share::PackedShare,
        tries::Session,
    },
    party::{Role, Tie},
    resync::{Booked, Dates, Paged, Reasons, read_book},
    wire::{End, Move, Share},
};

const OVER_LIMIT: &str = "a book has passed the limit";

const CONFLICT: Alarm = Alarm::new(
    "conflict",
    "What the ledger was given back does not fit what it has. `conflicts` lists each case. Settle it with the account's \
     owner, and then `dismiss` it.",
);

/// `None` is the scope of the ledger's root.
fn allows(scope: Option<&[Terms]>, &Move { account, amount, .. }: &Move) -> bool {
    scope.is_none_or(|all| all.iter().any(|terms| terms.check_leg("", account, amount).is_ok()))
}

impl Restoration {
    /// Such money may have been made up, so the ledger does not open on it.
    pub fn is_over_a_limit(&self) -> bool {
        self.conflicts
            .iter_from(&OVER_LIMIT.to_owned())
            .next()
            .is_some_and(|(it, ())| it.starts_with(OVER_LIMIT))
    }

    pub fn list_conflict(&mut self, conflict: &str) {
        self.conflicts.insert(conflict, &());
        CONFLICT.raise(conflict);
    }

    pub fn dismiss_conflict(&mut self, conflict: &str) {
        if self.conflicts.remove(conflict).is_some() {
            CONFLICT.clear(conflict);
        }
    }
}

impl Ledger {
    pub(super) fn take_page(
        &mut self,
        tie: &Tie,
        connection: Connection,
        page: &[u8],
    ) -> Result<Option<String>> {
        let gap = connection.gap.ok_or("it has asked for no book")?;
        self.check_takes_books()?;
        let mut runs = Vec::<(_, Vec<Booked>)>::new();
        let has_switched = self.connections.mandate_of(&connection, 0).is_some();
        let Paged { entries, dates, reasons } = read_book(page)?;
        for entry in entries {
            let number = match entry {
                Booked::End { number, .. } | Booked::Try { number, .. } | Booked::Keys(number, _) => number,
                Booked::Earlier { .. } | Booked::Listed(..) => 0,
            };
            let former = has_switched.then(|| self.connections.mandate_of(&connection, number)).flatten();
            match runs.last_mut().filter(|(its, _)| *its == former) {
                Some((_, run)) => run.push(entry),
                None => runs.push((former, vec![entry])),
            }
        }
        for (former, run) in runs {
            let mandate = former.unwrap_or_else(|| connection.mandate.clone());
            if let Some(lack) =
                self.take_run(tie, Connection { mandate, ..connection }, gap, run, (&dates, &reasons))?
            {
                return Ok(Some(lack));
            }
        }
        Ok(None)
    }

    /// For entries that were made under one mandate.
    fn take_run(
        &mut self,
        tie: &Tie,
        connection: Connection,
        gap: u64,
        run: Vec<Booked>,
        (dates, reasons): (&Dates, &Reasons),
    ) -> Result<Option<String>> {
        let scope =
            connection.mandate.as_ref().zip(self.terms_of(&connection)).map(|((name, _), present)| {
                Vec::from_iter(present.into_iter().chain(self.mandates.former_terms(name)))
            });
        let (mut session, mut fetched, mut lack) = (self.begin_session(connection), 0, None);
        let before = session.sums;
        for entry in &run {
            if let Booked::Try { share, .. } | Booked::Earlier { share, .. } = entry {
                self.accounts.prefetch(share.moves.iter().map(|it| it.account));
            }
        }
        for entry in run {
            let reason = match entry {
                Booked::End { number, .. } | Booked::Try { number, .. } => {
                    reasons.get(&number).map(|it| ((session.connection.number, number), it))
                }
                _ => None,
            };
            if !self.lacks(&session.connection, gap, &entry) {
                // Its backup may have only its own code.
                reason
                    .filter(|it| self.tries.ended(it.0).is_some())
                    .inspect(|it| self.tries.keep_grounds(it.0, it.1));
                continue;
            }
            if let Booked::Try { share, end: None | Some((End::Committed, _)), .. }
            | Booked::Earlier { share, end: End::Committed } = &entry
            {
                lack = self.objection(share, scope.as_deref(), &entry, &session);
            } else if let Booked::Listed(share, listing) = &entry {
                lack = self.lack_of_listed(&session.connection, share, *listing);
            }
            if lack.is_some() {
                break;
            }
            if let Some(account) = self.overflowing(&session.connection, &entry) {
                self.recovery.passed_over.insert(tie, &account);
                continue;
            }
            let booked = match entry {
                Booked::End { number, .. } | Booked::Try { number, .. } => dates.get(&number).copied(),
                _ => None,
            };
            let (dated, last_line) = (self.date_booked(booked), self.feed.last());
            session.dated = Some(dated);
            fetched += u64::from(self.put_back(&mut session, entry, scope.as_deref())?);
            reason.inspect(|it| self.tries.keep_grounds(it.0, it.1));
            self.mark_recovered(last_line, dated);
        }
        self.end_session(&session);
        session.mandate().zip(scope).inspect(|(mandate, scope)| self.review_limit(mandate, scope, before));
        self.party().update(|party| {
            party.count_fetched(fetched);
            party.explain(tie, lack.as_deref().unwrap_or("its book is coming"));
        });
        Ok(lack)
    }

    fn lacks(&self, connection: &Connection, gap: u64, entry: &Booked) -> bool {
        let (number, entry) = match *entry {
            Booked::End { number, end, .. } => (number, Entry::End(end)),
            Booked::Try { number, end, .. } => {
                let in_gap = number > gap;
                let is_pruned = !in_gap && number <= self.tries.last_forgotten(connection.number);
                (number, Entry::Try { end: end.map(|(end, _)| end), in_gap, is_pruned })
            }
            Booked::Keys(..) | Booked::Earlier { .. } | Booked::Listed(..) => return true,
        };
        let name = (connection.number, number);
        let record = if self.tries.is_held(name) { Record::Held } else { self.tries.ended_record(name) };
        record.take_entry(entry).is_some()
    }

    fn objection(
        &self,
        share: &Share,
        scope: Option<&[Terms]>,
        entry: &Booked,
        session: &Session,
    ) -> Option<String> {
        let is_new = |it: &&Move| {
            !matches!(entry, Booked::Earlier { .. })
                || self.earlier_leg(session.connection.escrow, &share.id, it).is_none()
        };
        share.moves.iter().filter(is_new).find_map(|it| {
            match (self.accounts.contains(&it.account), allows(scope, it)) {
                (false, _) => {
                    Some(format!("its book needs account {}; open it again as it was opened", it.account))
                }
                (_, false) => Some(format!(
                    "its book has `{}` at account {}, outside its mandate",
                    share.id, it.account
                )),
                _ => None,
            }
        })
    }

    /// An account that has no room for an entry's legs. It had, so another book or a later entry will make some.
    fn overflowing(&self, connection: &Connection, entry: &Booked) -> Option<u64> {
        let Booked::Try { number, share, end: None | Some((End::Committed, _)), .. } = entry else {
            return None;
        };
        let mut accounts = BTreeMap::new();
        let overflows = |&&Move { account, amount, .. }: &&Move| {
            let funds = accounts.entry(account).or_insert_with(|| self.accounts.get(&account));
            funds.as_mut().is_some_and(|funds| funds.force(account, amount).is_err())
        };
        let account = share.moves.iter().find(overflows)?.account;
        (!self.tries.is_held((connection.number, *number))).then_some(account)
    }

    /// For an entry that the ledger `lacks`. Returns whether it was new.
    fn put_back(&mut self, session: &mut Session, entry: Booked, scope: Option<&[Terms]>) -> Result<bool> {
        let name = |number: u64| (session.connection.number, number);
        let (number, share, timeout_ms, end) = match entry {
            Booked::End { number, end, tag } | Booked::Try { number, end: Some((end, tag)), .. }
                if let Some(Held { share, .. }) = self.tries.hold(name(number)) =>
            {
                let held = self.take_hold_to_end(session, number, end, None);
                let held = held.map_err(|_| {
                    format!("its book commits `{}`, on which the ledger has not voted", share.id)
                })?;
                if end == End::Committed {
                    self.claim_keys(name(number), &share, false);
                }
                _ = self.end_try(session, number, held, end, tag, None);
                self.review_funds(&share.moves);
                return Ok(true);
            }
            Booked::Try { number, share, timeout_ms, end } => (number, share, timeout_ms, end),
            Booked::Earlier { share, end } => return self.put_back_earlier(session, &share, end),
            Booked::Listed(share, listing) => return self.take_listed(session, share, listing),
            Booked::Keys(number, share) if share.debits().all(|it| allows(scope, it)) => {
                PackedShare::of(&share)?;
                share.debits().for_each(|it| self.refund_ahead(&share.id, it.account, name(number)));
                return Ok(false);
            }
            _ => return Ok(false),
        };
        let share = PackedShare::of(&share)?;
        let (name, moves) = (name(number), share.moves.clone());
        let Some((end, tag)) = end else {
            self.force_aside(session, &moves)?;
            let before =
                Vec::from_iter(share.debits().map(|it| (it.account, self.key_of(&share.id, it.account))));
            let (id, used) = (share.id.clone(), self.claim_keys(name, &share, false));
            self.keep_hold(session, number, share, timeout_ms);
            for (account, key) in before.into_iter().filter(|_| timeout_ms.is_none()) {
                match key {
                    Some(Key::Refunded) => self.refund_once_free(&id, account),
                    Some(Key::Try(other)) if !self.connections.are_one_try(other, name) => {
                        self.tries.rivals.insert(&name, &other)
                    }
                    _ => {}
                }
            }
            used.into_iter().for_each(|(account, key)| self.take_key(&id, account, key, false));
            self.review_funds(&moves);
            return Ok(true);
        };
        match end {
            End::Committed => _ = self.claim_keys(name, &share, timeout_ms.is_none()),
            End::Refunded if share.debits().all(|it| allows(scope, it)) => {
                share.debits().for_each(|it| self.refund_once_free(&share.id, it.account));
            }
            _ => {}
        }
        let held = Held {
            share,
            since: now(),
            first: 0,
            group: None,
            mandate: session.mandate().map(str::to_owned),
            place: None,
        };
        if end == End::Committed {
            self.force_aside(session, &moves)?;
            self.counts.reserved += moves.len() as u64;
            self.end_held(session, number, &held, end);
            self.review_funds(&moves);
        }
        self.tries.keep_end(
            name,
            &Ended { share: held.share, end, tag: Some(tag), at: held.since, dated: session.dated },
            None,
        );
        Ok(true)
    }

    pub(in crate::ledger) fn force_aside(&mut self, session: &mut Session, moves: &[Move]) -> Result<()> {
        for &Move { account, amount, .. } in moves {
            self.accounts.update(&account, |funds| funds.force(account, amount)).transpose()?;
            session.sums.add(amount);
        }
        Ok(())
    }

    /// For a try that holds or has committed. A hold that has one of its keys is from the backup, and another book will drop
    /// it. Returns the keys that have paid already.
    fn claim_keys(&mut self, name: TryName, share: &PackedShare, is_deal: bool) -> Vec<(u64, Key)> {
        let mut paid = Vec::new();
        for &Move { account, .. } in share.debits() {
            let key = self.key_of(&share.id, account);
            let earlier = match key {
                Some(Key::Try(other)) if self.connections.are_one_try(other, name) => None,
                Some(Key::Try(other)) if other != name && !self.tries.is_held(other) => Some("paid"),
                Some(Key::Hold(_, hold)) if !self.earlier.holds.contains(&hold) => Some("paid"),
                Some(Key::Refunded) if self.is_open() => Some("refunded"),
                _ => None,
            };
            self.take_key(&share.id, account, Key::Try(name), is_deal);
            if let Some(earlier) = earlier {
                let id = &share.id;
                self.recovery.list_conflict(&format!(
                    "account {account} pays `{id}`, which was also {earlier} by another try"
                ));
                paid.extend(key.filter(|key| *key != Key::Refunded).map(|key| (account, key)));
            }
        }
        paid
    }

    /// A book may take a position past its limit on the way, if several escrows share the mandate.
    fn review_limit(&mut self, mandate: &str, scope: &[Terms], before: Sums) {
        let limit = scope.iter().map(|terms| terms.limit).max().unwrap_or(0);
        let (conflict, reach) = (format!("{OVER_LIMIT} of `{mandate}`"), self.mandates.sums(mandate).reach());
        let (down, up) = self.mandates.leeway.get(mandate).unwrap_or_default();
        let sides = [(down, -1), (up, 1)]
            .map(|(leeway, sign)| self.mandates.sums(mandate).room(limit.saturating_add(leeway), sign));
        if sides.iter().all(|(room, held)| held <= room) {
            self.recovery.dismiss_conflict(&conflict);
        } else if reach > before.reach() {
            self.recovery.list_conflict(&conflict);
        }
    }

    pub(in crate::ledger) fn review_funds(&mut self, moves: &[Move]) {
        let has_conflicts = self.recovery.conflicts.iter().next().is_some();
        for Move { account, .. } in moves {
            let Some(funds) = self.accounts.get(account) else { continue };
            for (is_so, what) in
                [(funds.is_overdrawn(), "overdrawn"), (funds.is_closed_with_money(), "closed, but has money")]
            {
                let conflict = || format!("account {account} is {what}");
                if is_so {
                    self.recovery.list_conflict(&conflict());
                } else if has_conflicts {
                    self.recovery.dismiss_conflict(&conflict());
                }
            }
        }
    }

    pub(super) fn close_book(
        &mut self,
        tie: &Tie,
        connection: Connection,
        absentees: &[String],
    ) -> Result<()> {
        ensure!(connection.gap.is_some(), "it has asked for no book");
        self.check_takes_books()?;
        if let Some(account) = self.recovery.passed_over.get(tie) {
            bail!("its book overflows account {account}, until the rest of the books have come");
        }
        if absentees.is_empty() {
            self.connections
                .keep(tie, &Connection { lack: Lack::Nothing, gap: None, floor: 0, ..connection });
            self.recovery.partial.remove(tie);
            self.party().update(|party| party.end_wait(tie));
        } else {
            let excused = self.party().read(|party| party.excused());
            ensure!(absentees.iter().all(|it| excused.contains(it)), "it does not open without those");
            if connection.lack == Lack::Book {
                self.recovery.unasked.insert(tie, &());
                self.wake();
            }
            self.recovery.partial.insert(tie, &connection.escrow);
            self.connections.keep(tie, &Connection { lack: Lack::Absentees, ..connection });
            self.party()
                .update(|party| party.wait(tie, "its book lacks an absent ledger's settlements", true));
        }
        self.review();
        self.note_if_complete();
        Ok(())
    }
}
