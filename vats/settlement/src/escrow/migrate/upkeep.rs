//! Taking over what version 0.3 stored.
//!
//! It kept each record under its ID, and its suspended calls go on doing so. A record is copied once it has an
//! outcome, so that `outcomes` lists it, and moves once its call has ended.

use vatkeep_sdk::prelude::*;

use super::{Record, record::IN_DOUBT};
use crate::{
    Escrow, EscrowCalls, SLICE_ROWS,
    escrow::{Act, new_name},
    party::Role,
};

impl Escrow {
    /// What [`Vat::upgrade`] does, for a vat that has an escrow inside it.
    pub fn upgraded(this: Ref<Self>) -> Result<()> {
        this.update(|escrow| {
            if !escrow.secrets.contains(&0) {
                escrow.has_old_ledger = true;
                escrow.connections.index_once();
                let known = [escrow.counts.born, escrow.restores.reconciled_in];
                escrow.become_party(
                    this,
                    known.contains(&incarnation()) || !vatkeep_sdk::kernel_may_have_lost_state(),
                );
                escrow.log(&Act::Upgraded);
                escrow.meet_all(this);
                Alarm::new("unreconciled", "").clear("escrow");
            }
            escrow.announce_witnesses();
            Ref::revives(escrow.helpers().1);
            crate::party::consult_anew(escrow);
            if escrow.has_old_ledger && !escrow.earlier.survey.contains(&0) {
                escrow.begin_survey();
            }
            if escrow.counts.salt != 0 {
                // Version 0.5 left one that was deployed after a loss with no name.
                if escrow.name.is_empty() {
                    (escrow.name, escrow.counts.born) = (new_name(), 0);
                    Alarm::new("unnamed_escrow", "").clear("escrow");
                }
                return Ok(());
            }
            escrow.name = escrow.upgraded_name();
            (escrow.counts.salt, escrow.earlier.has_records_by_id) = (random() | 1, true);
            this.notify().upkeep(None)
        })
    }

    /// Not random, so that a backup from before the upgrade comes to the same name.
    fn upgraded_name(&self) -> String {
        format!("{:016x}", self.witness.fingerprint())
    }

    /// Returns where to go on from, or `None` at the end of a pass.
    pub(in crate::escrow) fn adopt_slice(&mut self, after: Option<&String>) -> Option<String> {
        let mut records: Vec<_> = self.earlier.settlements.iter_after(after).take(SLICE_ROWS / 2).collect();
        let last = records.last().map(|(id, _)| id.clone());
        for (id, record) in records.drain(..) {
            let record = record.under(&id);
            for leg in &record.in_doubt {
                IN_DOUBT.raise(format_args!("{id} leg {leg}"));
            }
            if record.closed || record.decision().is_some() {
                self.adopt(&id, &record);
            }
        }
        self.earlier.has_records_by_id = self.earlier.settlements.iter().next().is_some();
        last
    }

    fn adopt(&mut self, id: &str, record: &Record) {
        let key = self.key(id);
        let copied = self.numbers.get(&key);
        let number = copied.unwrap_or_else(|| self.number_anew(&key));
        if record.closed {
            self.earlier.settlements.remove(id);
        }
        if record.closed || copied.is_none() {
            self.save(number, record, copied.is_none() && record.decision().is_some());
        }
    }
}
