//! How a restored directory finds what it has lost. It asks each party that it knows for its epoch, its counterparties and
//! theirs, and then asks those counterparties too. Each also sends the rest of its log.
//!
//! Anyone may say that it has met a party. So its word fences that party only if the party names it too. Otherwise it only
//! raises the epoch that the party is given next.

use vatkeep_sdk::{granted, prelude::*};

use super::{Branch, Directory};
use crate::{
    SLICE_ROWS,
    party::{self, Roll, SILENT, Tie, pause},
};

const CLOSED: Alarm = Alarm::new(
    "closed_directory",
    "The directory was restored, and no party can recover until these have answered it. Payments go on. If one is gone for \
     good, call `gone`.",
);

/// How far another's word can raise an epoch, so that no liar uses them all up. It is 1,024 restores.
const MOST_HEARSAY: u64 = 1 << 58;

/// One party's part in a roll call.
#[record]
pub(super) struct Call {
    pub party: String,
    history: u64,
    after: Option<Tie>,
    failures: u32,
}

impl Call {
    pub fn of(party: String) -> Self {
        Self { party, history: incarnation(), after: None, failures: 0 }
    }

    /// Returns what is left to do.
    pub async fn step(self, this: Ref<Directory>) -> Option<Self> {
        let answer = granted::<Any>(&self.party, party::GRANT).call::<Roll>("roll", (&self.after,)).await;
        if incarnation() != self.history || !this.read(|directory| directory.unheard.contains(&self.party)) {
            return None;
        }
        match answer.and_then(Roll::checked) {
            Ok(roll) => {
                this.update(|directory| directory.take_roll(this, &self.party, &roll));
                Some(Self { after: Some(roll.ties.into_iter().next_back()?.0), failures: 0, ..self })
            }
            Err(error) => {
                this.update(|directory| {
                    directory.unheard.insert(&self.party, &party::shortened(error.message()))
                });
                pause(self.failures).await;
                Some(Self { failures: self.failures + 1, ..self })
            }
        }
    }
}

impl Directory {
    pub(super) fn is_open(&self) -> bool {
        self.history == incarnation() && self.listing.is_none() && self.unheard.iter().next().is_none()
    }

    pub(super) fn check_open(&self) -> Result<()> {
        let named = || Vec::from_iter(self.unheard.iter().take(3).map(|(party, _)| party)).join(", ");
        ensure!(self.is_open(), "it was restored too, and waits for {}", named());
        Ok(())
    }

    /// Any member's vat can join a roll call that had ended, and stay silent. So that holds up no party whose log is whole, unless
    /// it is one of the `others` that this asks about.
    pub(super) fn check_open_to(&self, party: &str, others: &[String]) -> Result<()> {
        let is_heard = |party: &str| !self.unheard.contains(party);
        let needs_no_latecomer = || {
            self.reopened_in.get(&0) == Some(incarnation())
                && self.entries.get(party).is_some_and(|entry| entry.is_whole())
                && is_heard(party)
                && others.iter().all(|other| is_heard(other))
        };
        self.check_open().or_else(|error| needs_no_latecomer().then_some(()).ok_or(error))
    }

    pub(super) fn next_to_call(&mut self, this: Ref<Self>) -> Option<String> {
        if self.history != incarnation() {
            (self.history, self.listing) = (incarnation(), Some(String::new()));
        }
        if let Some(after) = self.listing.clone() {
            let mut slice =
                Vec::from_iter(self.entries.iter_after(Some(&after)).take(SLICE_ROWS).map(|it| it.0));
            slice.iter().for_each(|party| self.summon(this, party, 0));
            self.listing = slice.pop();
            this.wake_at_group_end();
        }
        let (party, ()) = self.uncalled.iter().next()?;
        self.uncalled.remove(&party);
        this.wake_at_group_end();
        Some(party)
    }

    pub(super) fn call_anew(&mut self, this: Ref<Self>) {
        Vec::from_iter(self.unheard.iter()).iter().for_each(|(party, _)| self.uncalled.insert(party, &()));
        this.wake_at_group_end();
    }

    /// Notes an epoch that a party has had, and calls it unless this roll call has.
    pub(super) fn summon(&mut self, this: Ref<Self>, party: &str, epoch: u64) {
        let mut entry = self.entries.get(party).unwrap_or_default();
        if entry.called_in != incarnation() {
            if self.is_open() {
                self.reopened_in.insert(&0, &incarnation());
            }
            self.unheard.insert(party, &SILENT.to_owned());
            self.uncalled.insert(party, &());
            CLOSED.raise(party);
            this.wake_at_group_end();
        } else if epoch <= entry.epoch {
            return;
        }
        (entry.epoch, entry.called_in) = (entry.epoch.max(epoch), incarnation());
        self.entries.insert(party, &entry);
    }

    fn take_roll(&mut self, this: Ref<Self>, party: &str, roll: &Roll) {
        self.summon(this, party, roll.epoch);
        for ((other, name), epoch) in
            roll.ties.iter().filter(|((other, _), _)| party::check_address(other).is_ok())
        {
            self.ties.insert(&(other.clone(), party.to_owned(), name.clone()), &());
            let own = self.entries.get(other).map_or(0, |entry| Branch::last_epoch(&entry.branches));
            let epoch = own.saturating_add(MOST_HEARSAY).min(*epoch);
            self.hearsay.insert(&(other.clone(), party.to_owned()), &epoch);
            self.rumours.insert(other, &self.rumours.get(other).unwrap_or(0).max(epoch));
            let in_return = self.hearsay.get(&(party.to_owned(), other.clone()));
            self.summon(this, party, in_return.unwrap_or(0));
            self.summon(this, other, in_return.map_or(0, |_| epoch));
        }
        if roll.ties.is_empty() {
            self.hear(party);
        }
    }

    pub(super) fn hear(&mut self, party: &str) {
        self.unheard.remove(party);
        self.uncalled.remove(party);
        CLOSED.clear(party);
    }
}
