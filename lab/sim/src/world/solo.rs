//! A kernel's only copy. A sync takes effect at one moment and returns at a later one, so a crash can fall between.

use std::sync::Arc;

use vatkeep_store::{Error, Options, Store};

use super::{
    World,
    machine::{Chore, Process, RETRY_US},
};

pub struct Solo {
    store: Store,
    is_syncing: bool,
    is_maintaining: bool,
}

pub enum SoloChore {
    Sync,
    /// The sync of the log up to this index has returned.
    Durable(u64),
    Maintain,
}

impl World {
    fn solo(&mut self, machine: usize) -> &mut Solo {
        let Some(Process::Solo(solo)) = &mut self.machines[machine].process else {
            unreachable!("it has stopped")
        };
        solo
    }

    fn plan_solo(&mut self, machine: usize, least_us: u64, spread_us: u64, chore: SoloChore) {
        let delay_us = least_us + self.rng.u64(..=spread_us);
        self.plan(machine, delay_us, Chore::Solo(chore));
    }

    pub(super) fn start_solo(&mut self, machine: usize, options: Options) -> Result<(), Error> {
        let store = Store::open(Arc::new(self.machines[machine].disk.clone()), options)?;
        if store.stats().torn_tail {
            self.count("torn tails");
        }
        store.commit(store.last().index);
        let solo = Solo { store: store.clone(), is_syncing: false, is_maintaining: false };
        self.machines[machine].process = Some(Process::Solo(solo));
        self.plan_maintenance(machine, 0);
        self.boot(machine, &store, store.is_copied(), 0, vatkeep_store::Dating::UNKNOWN)
    }

    /// Returns the record's ticket, which is its index.
    pub(super) fn append_solo(&mut self, machine: usize, record: Vec<u8>) -> u64 {
        self.plan_sync(machine);
        self.solo(machine).store.append_record(record)
    }

    fn plan_sync(&mut self, machine: usize) {
        if !std::mem::replace(&mut self.solo(machine).is_syncing, true) {
            self.plan_solo(machine, 0, self.setup.sync_us / 2, SoloChore::Sync);
        }
    }

    fn plan_maintenance(&mut self, machine: usize, least_us: u64) {
        let solo = self.solo(machine);
        if solo.store.needs_maintenance() && !std::mem::replace(&mut solo.is_maintaining, true) {
            self.plan_solo(machine, least_us, self.setup.checkpoint_us, SoloChore::Maintain);
        }
    }

    /// Lifts the limit on a single copy's disk. Its store sees that in its next round, which a real one has by the clock.
    pub fn add_space(&mut self, kernel: usize) {
        self.disk(kernel).set_capacity(None);
        self.plan_solo(self.machine_of(kernel), RETRY_US, 0, SoloChore::Maintain);
    }

    pub(super) fn do_solo_chore(&mut self, machine: usize, chore: SoloChore) -> Result<(), Error> {
        let store = self.solo(machine).store.clone();
        match chore {
            SoloChore::Sync => {
                let index = store.sync()?;
                self.tell_oracle_of_sync(machine, index);
                self.plan_solo(machine, 0, self.setup.sync_us / 2, SoloChore::Durable(index));
            }
            SoloChore::Durable(index) => {
                store.commit(index);
                self.solo(machine).is_syncing = false;
                if store.last().index > index {
                    self.plan_sync(machine);
                }
                self.plan_maintenance(machine, 0);
                self.release(machine, index)?;
            }
            SoloChore::Maintain => {
                let has_moved =
                    store.maintain().inspect_err(|_| self.count("failures during a checkpoint"))?;
                self.solo(machine).is_maintaining = false;
                self.plan_maintenance(machine, if store.is_space_low() && !has_moved { RETRY_US } else { 0 });
                self.hear_of_space(machine, store.is_space_low());
                if has_moved {
                    self.advance_checkpoint(machine);
                }
            }
        }
        Ok(())
    }
}
