//! Alarms: conditions that an operator must hear about, for as long as they last.

use std::{fmt::Display, time::Duration};

use vatkeep_abi::{AlarmId, Raise};

use crate::{Time, crank, history};

/// A kind of trouble. It is raised and cleared for each *subject*, such as a hold's number, as part of a crank. The
/// last call for a subject replaces those before it.
///
/// ```
/// # use vatkeep_sdk::prelude::*;
/// const OVERDUE: Alarm = Alarm::new("overdue_loan", "A book is overdue. Write to its borrower.");
///
/// fn lend(loan: u64) {
///     OVERDUE.raise_after(Duration::from_secs(14 * 86_400), loan);
/// }
///
/// fn give_back(loan: u64) {
///     OVERDUE.clear(loan);
/// }
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Alarm {
    name: &'static str,
    advice: &'static str,
}

impl Alarm {
    /// `name` is stored, so later code must keep it to clear what this code raised. `advice` tells an operator what
    /// has happened and what to do.
    pub const fn new(name: &'static str, advice: &'static str) -> Self {
        Self { name, advice }
    }

    pub fn raise(self, subject: impl Display) {
        self.set(&subject.to_string(), Raise::Now);
    }

    /// Raises it once `span` has passed, unless it is cleared first. No crank runs for that.
    pub fn raise_after(self, span: Duration, subject: impl Display) {
        self.set(&subject.to_string(), Raise::AfterMs((Time(0) + span).0));
    }

    /// Raises it at a time of the wall clock, unless it is cleared first.
    pub fn raise_at(self, time: Time, subject: impl Display) {
        self.set(&subject.to_string(), Raise::At(time.into()));
    }

    /// Raises it when the kernel next starts on a backup or a copied store, and so [`crate::incarnation`] changes.
    pub fn raise_on_restore(self, subject: impl Display) {
        self.set(&subject.to_string(), Raise::At(Raise::RESTORE));
    }

    /// Clears it, whether it is raised, waiting to be, or neither.
    pub fn clear(self, subject: impl Display) {
        self.set(&subject.to_string(), Raise::Never);
    }

    #[inline(never)]
    fn set(self, subject: &str, when: Raise) {
        let (alarm, advice) = (AlarmId { name: self.name, subject }, self.advice);
        let advice = if when == Raise::Never { "" } else { advice };
        history::trace(|trail| _ = trail.bytes(self.name.as_bytes()).bytes(subject.as_bytes()));
        history::unit_step(|| crank::host(|host| host.set_alarm(alarm, advice, when)));
    }
}
