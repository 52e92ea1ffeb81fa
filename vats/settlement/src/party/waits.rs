//! Whom a recovering party waits for, and how it shows that.

use vatkeep_sdk::prelude::*;

use super::{Party, Tie};

/// What operators call a party's directory.
pub(crate) const DIRECTORY: &str = "directory";
pub(crate) const SILENT: &str = "it has not answered";
const MOST_WHY_BYTES: usize = 500;
const MOST_EXCUSED: usize = 1000;

const WAITS: Alarm = Alarm::new(
    "waits_for",
    "It goes on by itself once they answer, and `recovery` lists them. Call `gone` for one that is gone for good, or \
     `open_without`; docs/reference/recovery.md has the price of each.",
);
const FETCHED: Alarm = Alarm::new("recovering", "It is fetching what it lost.");

#[record(compact)]
#[derive(PartialEq)]
pub(super) struct Wait {
    why: String,
    is_excused: bool,
}

#[record]
#[derive(Clone, Default, PartialEq, Eq, Debug)]
pub struct Recovery {
    pub open: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub directory: Option<String>,
    /// How many tries it has been given back since its last restore.
    pub fetched: u64,
    pub waits_for: Vec<Awaited>,
}

impl Recovery {
    pub(crate) const NAMED: usize = 1000;
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Awaited {
    /// An address, or `directory`.
    pub party: String,
    /// What the escrow calls the ledger.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    pub why: String,
}

/// For a reason that another vat has chosen.
pub(crate) fn shortened(why: &str) -> String {
    why[..why.floor_char_boundary(MOST_WHY_BYTES)].to_owned()
}

fn subject((party, _): &Tie, why: &str) -> String {
    format!("{party} ({why})")
}

fn progress(fetched: u64) -> String {
    format!("{fetched} settlements so far")
}

pub(super) fn directory() -> Tie {
    (DIRECTORY.to_owned(), String::new())
}

impl Party {
    pub(crate) fn wait_for(&mut self, tie: &Tie, why: &str) {
        self.wait(tie, why, self.excused.contains(&tie.0));
    }

    /// An excused wait is shown, but keeps nothing closed.
    pub(crate) fn wait(&mut self, tie: &Tie, why: &str, is_excused: bool) {
        let wait = Wait { why: shortened(why), is_excused };
        let before = self.waits.get(tie);
        if before.as_ref() != Some(&wait) {
            before.inspect(|before| WAITS.clear(subject(tie, &before.why)));
            WAITS.raise(subject(tie, &wait.why));
            self.waits.insert(tie, &wait);
        }
    }

    /// Gives another reason, if it waits for that tie.
    pub(crate) fn explain(&mut self, tie: &Tie, why: &str) {
        if let Some(Wait { is_excused, .. }) = self.waits.get(tie) {
            self.wait(tie, why, is_excused);
        }
    }

    pub(crate) fn end_wait(&mut self, tie: &Tie) {
        if let Some(Wait { why, .. }) = self.waits.remove(tie) {
            WAITS.clear(subject(tie, &why));
            if self.awaited().next().is_none() {
                FETCHED.clear(progress(self.fetched));
            }
        }
    }

    pub(crate) fn waits_for(&self, tie: &Tie) -> bool {
        self.waits.contains(tie)
    }

    pub(crate) fn awaited(&self) -> impl Iterator<Item = Tie> {
        self.waits.iter().map(|(tie, _)| tie)
    }

    pub(crate) fn is_held_up(&self) -> bool {
        !self.is_sure() || self.waits.iter().any(|(tie, wait)| !wait.is_excused && tie.0 != DIRECTORY)
    }

    pub(crate) fn excuse(&mut self, party: &str) -> Result<()> {
        if self
            .waits
            .iter_from(&(party.to_owned(), String::new()))
            .next()
            .is_none_or(|(tie, _)| tie.0 != party)
        {
            super::check_address(party)?;
        }
        if !self.excused.iter().any(|it| it == party) {
            ensure!(self.excused.len() < MOST_EXCUSED, "it can open without at most {MOST_EXCUSED} parties");
            self.excused.push(party.to_owned());
            self.claim.is_tentative = false;
        }
        let waits = self.waits.iter_from(&(party.to_owned(), String::new()));
        for (tie, Wait { why, .. }) in Vec::from_iter(waits.take_while(|((its, _), _)| its == party)) {
            self.wait(&tie, &why, true);
        }
        Ok(())
    }

    pub(crate) fn excused(&self) -> Vec<String> {
        self.excused.clone()
    }

    pub(crate) fn count_fetched(&mut self, more: u64) {
        if more > 0 {
            self.set_fetched(self.fetched + more);
        }
    }

    pub(super) fn set_fetched(&mut self, fetched: u64) {
        FETCHED.clear(progress(std::mem::replace(&mut self.fetched, fetched)));
        if fetched > 0 && self.awaited().next().is_some() {
            FETCHED.raise(progress(fetched));
        }
    }

    pub(crate) fn recovery(&self, open: bool) -> Recovery {
        let show = |((party, name), Wait { why, .. }): (Tie, Wait)| Awaited {
            party,
            name: Some(name).filter(|name| !name.is_empty()),
            why,
        };
        // That one may need the operator, so it has a place however many others there are.
        let own = self.waits.get(&directory()).map(|wait| (directory(), wait));
        let others = self.waits.iter().filter(|(tie, _)| tie.0 != DIRECTORY);
        let others = others.take(Recovery::NAMED - usize::from(own.is_some())).sliced();
        let waits_for = others.chain(own).map(show).collect();
        Recovery { open, directory: self.directory.clone(), fetched: self.fetched, waits_for }
    }
}
