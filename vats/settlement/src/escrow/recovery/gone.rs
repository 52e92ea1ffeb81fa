//! A ledger that is gone for good can give nothing back, so a store must have all its tries. If it returns after all, it still
//! holds those that were dropped without it.

use vatkeep_sdk::prelude::*;

use super::Act;
use crate::{
    escrow::{Escrow, attempt::Try},
    ledger::DoorCalls,
    packing::append,
    party::{self, DIRECTORY, Party, Role},
    wire::{End, Item},
};

const SCANNED_LEGS: usize = 5000;

impl Escrow {
    /// `party` is a ledger's name or its address.
    pub(in crate::escrow) fn give_up(&mut self, party: &str) -> Result<()> {
        party::notice(self);
        if party == DIRECTORY {
            party::trust_operator(self, true);
            return Ok(());
        }
        let is_it = |name: &String| name == party || self.links.get(name).address == party;
        let names = Vec::from_iter(self.links.names().filter(is_it));
        ensure!(!party.is_empty() && !names.is_empty(), "the escrow knows no ledger `{party}`");
        for name in names {
            // One that has yet to hear from the ledger cannot tell what that has.
            let standing = self.links.get(&name).standing;
            let act = if self.party().read(Party::is_sure) && standing.gap.is_none() && !standing.is_gone {
                Act::GoneAfter(name.clone(), self.first_open_at(&name), self.last_try_at(&name))
            } else {
                Act::Gone(name.clone())
            };
            self.part_with(&name);
            self.begin_session(&name, self.links.get(&name), 0);
            self.log(&act);
        }
        Ok(())
    }

    pub(super) fn part_with(&mut self, name: &str) {
        self.remove_ledger(name);
        if let Some(mut link) = self.links.find(name) {
            (link.standing.is_gone, link.standing.gap) = (true, None);
            self.links.keep(name, &link);
        }
    }

    pub(super) fn replay_gone(
        &mut self,
        name: &str,
        first_open: u64,
        last: u64,
        insists: bool,
    ) -> Result<()> {
        let may_be_there =
            |it: &Try| it.part_at(name).is_some() || it.awaits_every_report() || self.lacks_witness(it);
        let first_unsure = self.first_with(self.open.from(0), may_be_there);
        let gaps = [self.recovery.gaps.get(name), self.links.find(name).and_then(|link| link.standing.gap)];
        ensure!(
            insists
                || first_unsure.unwrap_or(self.counts.admitted + 1) > last
                    && gaps.into_iter().flatten().all(|gap| gap >= last),
            "its log shows that this store may lack settlements of `{name}`, which is gone; restore a newer backup, or give up \
             those that no other ledger has by `open_without` with \"{DIRECTORY}\""
        );
        self.recovery.confirmed_before.insert(name, &first_open);
        self.part_with(name);
        Ok(())
    }

    /// The first of these tries that `is_sought`, or else at which one crank has read enough.
    fn first_with(
        &self,
        mut numbers: impl Iterator<Item = u64>,
        is_sought: impl Fn(&Try) -> bool,
    ) -> Option<u64> {
        let (mut scanned, mut near) = (0, Default::default());
        numbers.find(|number| {
            let attempt = self.tries.get(*number, &mut near);
            scanned += attempt.as_ref().map_or(1, |it| it.weight());
            scanned > SCANNED_LEGS || is_spent() || attempt.is_some_and(|it| is_sought(&it))
        })
    }

    fn first_open_at(&self, ledger: &str) -> u64 {
        self.first_with(self.open.from(0), |it| it.part_at(ledger).is_some())
            .unwrap_or(self.counts.admitted + 1)
    }

    fn last_try_at(&self, ledger: &str) -> u64 {
        let most = self.end_of_last_span(ledger).max(self.recovery.epoch.after).min(self.counts.admitted);
        self.first_with((1..=most).rev(), |it| it.part_at(ledger).is_some() || it.witness() == Some(ledger))
            .max(self.books.forgotten.get(ledger))
            .unwrap_or(0)
    }

    /// For the first of these holds of a ledger that has returned. Also gives the last of those. A commit is owed to it anyway.
    pub(super) fn free_holds(&self, ledger: &str, holds: &[u64]) -> Result<(Promise<Option<Bytes>>, u64)> {
        if holds.iter().any(|number| !self.tries.contains(*number)) {
            self.absentees(&[])?;
        }
        let ((ends, last), secret, mut batch) =
            (self.ends_of(ledger, holds, true, false)?, self.secret(), Bytes::new());
        for (number, end) in ends.into_iter().filter(|(_, end)| *end != End::Committed) {
            append(
                &mut batch,
                &Item::End { number, end, tag: secret.tag(number, end), share: None, note: &[] },
            );
        }
        Ok((self.links.get(ledger).door().exchange(ledger, batch), last))
    }
}
