//! Payments by name: what banks' clients were told, set against the ledgers, the banks' statements and the hubs' windows.

mod answers;
mod records;
mod windows;

use std::collections::BTreeMap;

pub use answers::{contradiction, ended_well};
use foldhash::HashMap;

use super::{Findings, Run, Track};
use crate::history::{BankRecord, LedgerRecord, return_id};

/// For each operation, by its place: whether its paying ledger has paid it.
pub type Paid = [bool];

/// The books know a return by its payment and its part, and legs in any order. This gives each the plan's numbers.
pub fn renumber(
    tracks: &[Track],
    ledgers: &mut BTreeMap<(usize, usize), LedgerRecord>,
    banks: &mut BTreeMap<usize, BankRecord>,
) {
    let returns: HashMap<u64, u64> =
        tracks.iter().filter_map(|track| Some((return_id(track.op.returns?), track.op.id))).collect();
    let renumber = |id: &mut u64| *id = returns.get(id).copied().unwrap_or(*id);
    for entry in ledgers.values_mut().flat_map(|ledger| ledger.entries.iter_mut().chain(&mut ledger.holds)) {
        renumber(&mut entry.0);
        entry.1 = usize::from(entry.3 > 0);
    }
    for BankRecord { statements, netted, .. } in banks.values_mut() {
        let lines = statements.iter_mut().flat_map(|statement| &mut statement.lines);
        lines.chain(netted.iter_mut().flat_map(|it| &mut it.payments)).for_each(|(id, _)| renumber(id));
    }
}

/// `applied` gives, for an operation's place, how often the ledgers have each of its legs.
pub fn check(run: &Run, applied: impl Fn(usize) -> [u8; 2], findings: &mut Findings) {
    let paid = Vec::from_iter((0..run.tracks.len()).map(|place| applied(place) != [0; 2]));
    for (place, track) in run.tracks.iter().enumerate() {
        let (legs, op) = (applied(place), &track.op);
        let example = || format!("{op:?}: the client got {:?}, legs applied {legs:?}", track.answer());
        findings.require(legs.iter().all(|times| *times <= 1), 7, "an ID was paid twice", example);
        if run.faults.needs_what_is_gone(track)
            || op.legs.iter().any(|leg| !run.ledgers.contains_key(&(leg.kernel, 0)))
        {
            continue;
        }
        findings.require((legs[0] > 0) == (legs[1] > 0), 1, "a payment is half applied", example);
        let is_due = !op.kind.calls_for_refund();
        findings.require(is_due || !paid[place], 7, "a payment that must be declined moved money", example);
        answers::against_books(run, track, paid[place], findings, example);
    }
    answers::check(run, &paid, findings);
    records::escrows(run, findings);
    records::statements(run, findings);
    windows::check(run, &paid, findings);
}
