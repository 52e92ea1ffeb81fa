//! How far each settlement has come on the usual way: committed, and then confirmed by every ledger.
//!
//! That is two bits, kept beside its neighbours', so that its record is written once. They only add to what the record
//! says, and every other turn is written there.

use super::Earlier;

const SETTLEMENTS_PER_ROW: u64 = 32;

#[derive(Clone, Copy)]
pub(in crate::escrow) enum Progress {
    Committed = 1,
    Closed = 2,
}

fn place(number: u64, progress: Progress) -> (u64, u64) {
    (number / SETTLEMENTS_PER_ROW, (progress as u64) << (2 * (number % SETTLEMENTS_PER_ROW)))
}

impl Earlier {
    /// Tells whether a settlement has been committed, and whether closed. It reads a row once for each run of
    /// neighbours, since a long listing runs on another thread, and waits for the kernel's at each look-up.
    pub fn progress(&self) -> impl FnMut(u64) -> [bool; 2] {
        let mut last = None;
        move |number| {
            let row = number / SETTLEMENTS_PER_ROW;
            last.take_if(|(read, _)| *read != row);
            let (_, bits) = *last.get_or_insert_with(|| (row, self.progress.get(&row).unwrap_or(0)));
            [Progress::Committed, Progress::Closed].map(|progress| bits & place(number, progress).1 != 0)
        }
    }
}
