//! An escrow of version 0.7 named a split-off ledger's legs by its member. So a hub goes once through the payments that still
//! bear on a position, and asks today's escrow whose each leg is. Until then it shows no window, and closes none.

use std::collections::BTreeMap;

use vatkeep_sdk::prelude::*;

use super::{Audit, CARRIED, Netted, Windows};
use crate::{companion, hub::Hub, messages::Side};

/// A payment may have a thousand ledgers.
const ROWS_PER_CALL: usize = 50;
const SLICES_PER_STEP: u64 = 4;

const UNPLACED: Alarm = Alarm::new(
    "unplaced_legs",
    "Version 0.7 counted a payment that the escrow has forgotten, so this window may have a split-off ledger's leg at its member. Check it against the back office's copy.",
);

type RowKey = (u64, String, u64);
/// The name that a payment gave, the ledger that had those accounts, and their sum.
type Share = (String, String, i128);

#[record]
#[derive(Default)]
pub(super) struct Refiling {
    after: RowKey,
    audit: Audit,
    pub is_done: bool,
}

impl Windows {
    /// A closed window's positions stand. If its rows do not make them, it was counted again, and the open one has the
    /// difference. It is `None` until they have been added up.
    fn bears_on_positions(&mut self, window: u64) -> Option<bool> {
        if window >= self.counting || window == self.refiling.audit.done {
            return Some(true);
        }
        if window <= self.pruned || !self.last_tries.contains(&window) {
            return Some(false);
        }
        let mut audit = std::mem::take(&mut self.refiling.audit);
        audit.done = window - 1;
        let is_sound = self.add_up(&mut audit);
        self.refiling.audit = audit;
        is_sound.map(|it| !it)
    }

    /// The next rows to ask about, which may be none. It is `None` after the last.
    fn unchecked(&mut self) -> Option<Vec<(RowKey, Netted)>> {
        for _ in 0..SLICES_PER_STEP {
            let ((window, ..), _) = self.netted.iter_after(Some(&self.refiling.after)).next()?;
            match self.bears_on_positions(window) {
                Some(true) => {
                    let rows = self.netted.iter_after(Some(&self.refiling.after));
                    return Some(rows.take_while(|(key, _)| key.0 == window).take(ROWS_PER_CALL).collect());
                }
                Some(false) => self.refiling.after = (window + 1, String::new(), 0),
                None => {}
            }
        }
        Some(Vec::new())
    }

    fn refile(&mut self, &(window, _, number): &RowKey, row: &Netted, shares: &[Share]) {
        let mut amounts = BTreeMap::<&String, Option<i128>>::new();
        for (named, keeper, amount) in shares {
            amounts.entry(named).or_default();
            *amounts.entry(keeper).or_default().get_or_insert(0) += amount;
        }
        for (ledger, amount) in amounts {
            let key = (window, ledger.clone(), number);
            let counted = self.netted.remove(&key).map_or(0, |it| it.amount);
            amount.inspect(|&amount| self.netted.insert(&key, &Netted { amount, ..row.clone() }));
            let more = amount.unwrap_or(0) - counted;
            if more != 0 {
                self.add(&(window.max(self.counting), ledger.clone()), more);
                self.drop_if_unlisted(window.max(self.counting), ledger);
            }
        }
    }

    /// A member none of whose legs is left has no position.
    fn drop_if_unlisted(&mut self, window: u64, ledger: &str) {
        let first = self.netted.iter_from(&(window, ledger.to_owned(), 0)).next();
        let key = (window, ledger.to_owned());
        if first.is_none_or(|((its, of, _), _)| (its, of) != key) && self.sums.get(&key) == Some(0) {
            self.sums.remove(&key);
        }
    }
}

/// Takes one step. Returns whether to take the next at once.
pub(crate) async fn go_on(hub: Ref<Hub>, round: u64) -> bool {
    let (escrow, windows) = hub.read(|hub| (hub.place.party, hub.windows));
    if windows.read(|windows| windows.refiling.is_done) {
        return false;
    }
    let rows = windows.update(Windows::unchecked);
    let names: Vec<(&String, &Option<Side>)> =
        rows.iter().flatten().map(|(_, it)| (&it.id, &it.payer)).collect();
    // Only an escrow that names legs rightly has the method, so it is called even with no rows.
    let Ok(answer) = escrow.call::<Option<Vec<Option<Vec<Share>>>>>("split_shares", (names,)).await else {
        return false;
    };
    if companion::is_latest(hub, round) {
        windows.update(|windows| match rows.as_ref().zip(answer.as_ref()) {
            None => windows.refiling = Refiling { is_done: true, ..Refiling::default() },
            Some((rows, answers)) => {
                for ((key, row), shares) in rows.iter().zip(answers) {
                    windows.refiling.after = key.clone();
                    match shares {
                        _ if key.2 >= CARRIED => {}
                        Some(shares) => windows.refile(key, row, shares),
                        None => UNPLACED.raise(key.0),
                    }
                }
            }
        });
    }
    true
}
