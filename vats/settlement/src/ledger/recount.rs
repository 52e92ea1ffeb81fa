//! What a recovery needs in order to count an account's payments for the day that they first counted for. A line's time is
//! not enough, since the clock may have been wrong then.

use vatkeep_sdk::prelude::*;

use super::{Act, ConnectionNo, Ledger, TryName, controls::DAY_MS};
use crate::party::Role;

const SEARCHED_CONNECTIONS: usize = 500;
const MOST_CONNECTIONS: usize = 16;

#[record(compact)]
pub(super) struct FirstControl {
    at: Time,
    /// The incarnation whose recovery may give back payments from before it. To a store that had it, all are later.
    recovered_in: Option<u64>,
    cut: Option<Cut>,
}

/// Which of an account's tries had ended at its first control.
#[record(compact)]
#[derive(Clone)]
pub(crate) struct Cut {
    last_connection: ConnectionNo,
    /// Some connections' last tries, and the earlier ones that were still held.
    tries: Vec<(ConnectionNo, u64, Vec<u64>)>,
}

impl Cut {
    fn follows(&self, (connection, number): TryName) -> Option<bool> {
        match self.tries.iter().find(|it| it.0 == connection) {
            Some((_, last, held)) => Some(number <= *last && !held.contains(&number)),
            None => (connection > self.last_connection).then_some(false),
        }
    }
}

impl Ledger {
    pub(super) fn count_from_now(&mut self, account: u64) -> Result<()> {
        let has_holds = self.balance(account)?.held > 0;
        let cut = self.is_whole().then(|| self.cut(has_holds));
        self.log(&Act::CountsFrom(account, now(), cut.clone()));
        self.date_first_control(account, now(), cut);
        Ok(())
    }

    /// It leaves out the members that can only pay in, and a connection that has over a page of holds.
    fn cut(&self, has_holds: bool) -> Cut {
        let all = self.connections.iter().take(SEARCHED_CONNECTIONS).map(|(_, it)| it);
        let debtors =
            all.filter(|it| it.mandate.as_ref().and_then(|(name, _)| self.accepted.get(name)) != Some(true));
        let tries = debtors.map(|it| it.number).take(MOST_CONNECTIONS).filter_map(|connection| {
            let held = if has_holds { self.page_of_holds(connection, 0) } else { Vec::new() };
            let is_all = held.last().is_none_or(|last| self.holds_of(connection, *last).nth(1).is_none());
            is_all.then(|| (connection, self.last_try(connection), held))
        });
        Cut { last_connection: self.connected, tries: tries.collect() }
    }

    /// The earliest stands.
    pub(super) fn date_first_control(&mut self, account: u64, at: Time, cut: Option<Cut>) {
        let first = match self.first_controls.get(&account) {
            Some(first) => FirstControl { at: at.min(first.at), cut: first.cut.or(cut), ..first },
            None => FirstControl { at, recovered_in: (!self.is_whole()).then(incarnation), cut },
        };
        self.first_controls.insert(&account, &first);
    }

    /// For a payment that has just counted for the day that ends then, which a clock that went back has yet to reach.
    #[cold]
    pub(super) fn note_day(&self, name: TryName, account: u64, day_ends: Time) {
        let start = Time(day_ends.0.saturating_sub(DAY_MS));
        if now() < start {
            self.log(&Act::CountsAt(name, account, start));
        }
    }

    /// A time in the day for which a payment counted, if a book gives it back. One from before the first control counts for none.
    /// A date that has yet to come was a fast clock's, and is ignored.
    #[cold]
    pub(super) fn counts_at(&self, name: TryName, account: u64, paid: Time) -> Time {
        let is_earlier = self.first_controls.get(&account).is_some_and(|first| {
            let by_clock = first.recovered_in == Some(incarnation()) && paid < first.at && first.at <= now();
            first.cut.and_then(|cut| cut.follows(name)).unwrap_or(by_clock)
        });
        let logged = self.counted_later.get(&(name.0, name.1, account)).filter(|at| *at <= now());
        if is_earlier { Time(0) } else { logged.unwrap_or(paid) }
    }
}
