//! Accounts whose queues wait for a mandate's limit. Nothing says when that has room, so they have to try.
//!
//! Of those that wait to pay one ledger, only the one with the least amount keeps trying. Each that ceases to wait wakes two more.

use super::Bank;

/// The payee's ledger, and the amount.
pub(super) type Want = (String, i64);

impl Bank {
    fn waiting_for(&self, ledger: &String) -> impl Iterator<Item = (String, i64, u64)> {
        let all = self.limited.iter_from(&(ledger.clone(), 0, 0));
        all.map_while(move |(key, ())| (key.0 == *ledger).then_some(key))
    }

    /// Returns whether another account tries in its place.
    pub(super) fn wait_for_limit(&mut self, account: u64, want: &Want) -> bool {
        if self.wants.get(&account).as_ref() != Some(want) {
            self.end_wait_for_limit(account);
            self.wants.insert(&account, want);
        }
        let key = (want.0.clone(), want.1, account);
        if !self.limited.contains(&key) {
            self.limited.insert(&key, &());
        }
        self.waiting_for(&want.0).next() != Some(key)
    }

    pub(super) fn end_wait_for_limit(&mut self, account: u64) {
        let Some((ledger, amount)) = self.wants.remove(&account) else { return };
        self.limited.remove(&(ledger.clone(), amount, account));
        // They keep their wants, so each either waits again or passes this on.
        for key in Vec::from_iter(self.waiting_for(&ledger).take(2)) {
            self.limited.remove(&key);
            self.nudge(key.2);
        }
    }
}
