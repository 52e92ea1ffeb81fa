//! Estimating what a waiting call will cost to finish, in entries of an outbox.
//!
//! A crank that declares its items goes by the time that it took. Any other goes by its fuel and its writes.

use std::collections::BTreeSet;

use smol_str::SmolStr;
use vatkeep_abi::CodeId;

use super::{Cause, draft::Draft};
use crate::{
    Lookup,
    load::tuning::{
        DEAR_FUEL, ENTRIES_PER_ROW, FUEL_PER_ENTRY, FUEL_PER_SEQUEL, MOST_DEAR_METHODS, MOST_SEQUELS,
        OWN_ROWS, PLAIN_ENTRY_NS, PLAIN_FUEL, WAKINGS,
    },
    mail::ToPairs,
    policy::Queue,
    state::VatId,
    vats::{VatStep, suspend::vats_own_label},
};

#[derive(Default)]
pub(super) struct Wakings {
    /// The recent average fuel of a waking, for each method whose wakings are dear.
    dear: Lookup<VatId, Vec<(SmolStr, u64)>>,
    /// The modules that are programs for an interpreter.
    pub interpreted: BTreeSet<CodeId>,
}

impl Wakings {
    #[inline]
    pub fn note(&mut self, vat: VatId, label: &str, fuel: u64) {
        if fuel > DEAR_FUEL || self.dear.contains_key(&vat) {
            self.average(vat, vats_own_label(label), fuel);
        }
    }

    fn average(&mut self, vat: VatId, label: &str, fuel: u64) {
        let methods = self.dear.entry(vat).or_default();
        match methods.iter().position(|(known, _)| known == label) {
            Some(place) => methods[place].1 = methods[place].1 - methods[place].1 / 16 + fuel / 16,
            None if fuel > DEAR_FUEL && methods.len() < MOST_DEAR_METHODS => {
                methods.push((label.into(), fuel))
            }
            None => {}
        }
        methods.retain(|(_, fuel)| *fuel > DEAR_FUEL);
        if methods.is_empty() {
            self.dear.remove(&vat);
        }
    }

    /// A waking replays the crank that waited, so that is the least that it costs. An interpreter skips nothing of what it
    /// replays, so its three wakings cost two, three and four times that.
    pub fn entries(&self, vat: VatId, code: CodeId, label: &str, fuel: u64, rows: u64) -> u64 {
        let known = self.dear.get(&vat).and_then(|methods| methods.iter().find(|(known, _)| known == label));
        let least_fuel = if self.interpreted.contains(&code) { fuel.saturating_mul(WAKINGS) } else { fuel };
        let waking_fuel = least_fuel.max(known.map_or(0, |(_, fuel)| *fuel));
        let sequels = (fuel.saturating_sub(PLAIN_FUEL) / FUEL_PER_SEQUEL).min(MOST_SEQUELS);
        let uncharged_fuel = waking_fuel.saturating_sub(PLAIN_FUEL + MOST_SEQUELS * FUEL_PER_SEQUEL);
        sequels.max(rows * ENTRIES_PER_ROW) + uncharged_fuel.saturating_mul(WAKINGS) / FUEL_PER_ENTRY
    }
}

/// Each answer to a batch sets off about the work that sent it.
pub(super) fn of_batch(cost_ns: u64) -> u64 {
    WAKINGS * cost_ns / PLAIN_ENTRY_NS
}

/// How many calls besides its own the crank's messages are taken to be for.
pub(super) fn rows_of_others(draft: &Draft, cause: Cause<'_>) -> u64 {
    let own = if let Cause::GroupEnd { .. } = cause { 0 } else { OWN_ROWS };
    draft.map_writes().saturating_sub(own) as u64
}

impl VatStep<'_> {
    /// The crank has committed.
    pub(super) fn add_surcharges(&mut self, draft: &Draft, entries: u64) {
        for &(queue, load) in draft.queued.iter().filter(|(_, load)| load.entries > 0) {
            if let Queue::Outbox(pair) = queue {
                let added = entries.saturating_mul(load.entries).div_ceil(draft.queued_in_outboxes.entries);
                self.mail.post(ToPairs::Surcharge(pair, added));
            }
        }
    }
}
