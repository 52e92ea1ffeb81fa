//! Reads that would wait for the disk, and errands, which the world does when it pleases.
//!
//! A real page holds many rows, and a real cache keeps what was just written. Here each row is cold by itself, until it
//! has been fetched, so a forecast that is wrong by one row shows.

use std::{
    collections::BTreeSet,
    hash::{DefaultHasher, Hash, Hasher},
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
};

use vatkeep_abi::SlowWork;
use vatkeep_kernel::{Errand, ErrandKind, Storage};

use super::{Setup, World, machine::Chore, rows::Rows};

/// A scan's fetch brings in this many rows.
const ROWS_AHEAD: usize = 8;
const MAPS_TABLE: u8 = 8;
const META_KEY: [u8; 1] = [0];

#[derive(Default)]
struct State {
    cold_percent: u64,
    fetched: BTreeSet<Vec<u8>>,
    /// From a fetched key of a map up to the next that is stored. A script that is run again may draw a later key, and
    /// would never find its own at hand.
    gaps: Vec<Range<Vec<u8>>>,
    /// A table whose fetched rows are pushed out again at once.
    kept_cold: Option<u8>,
    /// The table of each read that has waited. Those that follow it before the next probe count as one with it, since
    /// a step that is out of tries waits for all of its rows.
    waited: Vec<u8>,
    is_waiting: bool,
}

impl State {
    fn is_cold(&self, key: &[u8]) -> bool {
        let share = || {
            let mut hasher = DefaultHasher::new();
            key.hash(&mut hasher);
            hasher.finish() % 100
        };
        self.cold_percent > 0
            && share() < self.cold_percent
            && !self.fetched.contains(key)
            && !self.gaps.iter().any(|gap| *gap.start <= *key && *key < *gap.end)
    }

    fn wait_for(&mut self, key: &[u8]) {
        if self.is_cold(key) {
            self.fetched.insert(key.to_vec());
            self.waited.extend((!std::mem::replace(&mut self.is_waiting, true)).then_some(key[0]));
        }
    }
}

/// Which of one kernel's rows are in its machine's memory.
#[derive(Clone, Default)]
pub struct PageCache(Arc<Mutex<State>>);

impl PageCache {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("there is one thread")
    }

    /// Forgets all that has been fetched.
    pub fn chill(&self, setup: &Setup) {
        let mut state = self.lock();
        (state.cold_percent, state.fetched) = (setup.cold_percent, BTreeSet::new());
        state.gaps.clear();
        state.fetched.extend((!setup.has_cold_meta).then(|| META_KEY.to_vec()));
    }

    pub fn waited(&self) -> Vec<u8> {
        self.lock().waited.clone()
    }

    fn fetch(&self, keys: Vec<Vec<u8>>) -> SlowWork {
        let cache = self.clone();
        Box::new(move || {
            let State { fetched, kept_cold, .. } = &mut *cache.lock();
            fetched.extend(keys.into_iter().filter(|key| Some(key[0]) != *kept_cold))
        })
    }
}

pub struct ColdRows(pub Rows, pub PageCache);

impl ColdRows {
    fn gap_from(&mut self, key: &[u8]) -> Range<Vec<u8>> {
        let mut end = vec![key[0] + 1];
        self.0.scan(key, &mut |next, _| {
            end = next.to_vec();
            false
        });
        key.to_vec()..end
    }
}

impl Storage for ColdRows {
    fn get(&mut self, key: &[u8], found: &mut dyn FnMut(&[u8])) {
        self.1.lock().wait_for(key);
        self.0.get(key, found);
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.0.scan(from, &mut |key, value| {
            self.1.lock().wait_for(key);
            visit(key, value)
        });
    }

    fn try_get(&mut self, key: &[u8], found: &mut dyn FnMut(&[u8])) -> Option<SlowWork> {
        self.1.lock().is_waiting = false;
        if self.1.lock().is_cold(key) {
            let (fetch, cache) = (self.1.fetch(vec![key.to_vec()]), self.1.clone());
            let gap = (key[0] == MAPS_TABLE).then(|| self.gap_from(key)).filter(|gap| !gap.is_empty());
            return Some(Box::new(move || {
                fetch();
                cache.lock().gaps.extend(gap);
            }));
        }
        self.0.get(key, found);
        None
    }

    fn try_scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Option<SlowWork> {
        self.1.lock().is_waiting = false;
        let mut missed = Vec::new();
        self.0.scan(from, &mut |key, value| {
            if missed.is_empty() && !self.1.lock().is_cold(key) {
                return visit(key, value);
            }
            missed.push(key.to_vec());
            missed.len() < ROWS_AHEAD
        });
        (!missed.is_empty()).then(|| self.1.fetch(missed))
    }

    fn room_bytes(&self) -> u64 {
        self.0.room_bytes()
    }

    fn is_upgraded(&self) -> bool {
        self.0.is_upgraded()
    }

    fn try_vacant_until(&mut self, from: &[u8]) -> Result<Vec<u8>, SlowWork> {
        let end = self.0.try_vacant_until(from)?;
        if self.1.lock().is_cold(&end) { Err(self.1.fetch(vec![end])) } else { Ok(end) }
    }
}

impl World {
    pub(super) fn plan_errands(&mut self, machine: usize) {
        while let Some(leader) = &mut self.machines[machine].leader
            && let Some(errand) = leader.engine.kernel().next_errand()
        {
            if let Some(held) = &mut leader.held_errands {
                held.push(errand);
                continue;
            }
            let tenure = leader.tenure;
            let read_us = self.setup.read_us;
            let (most_us, count) = match errand.kind {
                ErrandKind::Read | ErrandKind::BackgroundRead => (read_us, "rows fetched"),
                ErrandKind::Compile => (20 * read_us, "modules compiled aside"),
                ErrandKind::Crank => (20 * read_us, "waits for a crank aside"),
            };
            self.count(count);
            let delay_us = self.rng.u64(..=most_us);
            self.plan(machine, delay_us, Chore::Errand(tenure, errand));
        }
    }

    pub(super) fn do_errand(&mut self, machine: usize, tenure: u64, Errand { id, work, .. }: Errand) {
        if self.machines[machine].leader.as_ref().is_some_and(|leader| leader.tenure == tenure) {
            work();
            self.with_engine(machine, |engine| engine.errand_done(id));
        }
    }

    /// From now on, a fetch takes up to this long, which may keep the vat's calls waiting until they are shed.
    pub fn slow_down_reads(&mut self, vat: crate::Vat, read_us: u64) {
        self.setup.read_us = read_us;
        self.stage.borrow_mut().oracle.slow_vats.insert(vat);
    }

    /// From now on, none of the running kernel's reads or modules comes until [`World::release_errands`].
    pub fn hold_errands(&mut self, kernel: usize) {
        self.leader(self.machine_of(kernel)).held_errands.get_or_insert_default();
    }

    /// From now on, the running kernel can read a cold row of this table only by waiting for it.
    pub fn keep_cold(&mut self, kernel: usize, table: u8) {
        self.leader(self.machine_of(kernel)).pages.lock().kept_cold = Some(table);
    }

    /// Does the errands that are held, and says how many there were. Later ones are held again, if `keep_holding`.
    pub fn release_errands(&mut self, kernel: usize, keep_holding: bool) -> usize {
        let machine = self.machine_of(kernel);
        let leader = self.leader(machine);
        let held =
            std::mem::replace(&mut leader.held_errands, keep_holding.then(Vec::new)).unwrap_or_default();
        let (count, tenure) = (held.len(), leader.tenure);
        held.into_iter().for_each(|errand| self.do_errand(machine, tenure, errand));
        count
    }

    /// The simulator's own look at a kernel may wait for reads, which no process does.
    pub(super) fn without_counting_waits<T>(
        &mut self,
        machine: usize,
        look: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let pages = self.leader(machine).pages.clone();
        let (before, seen) = (pages.waited().len(), look(self));
        pages.lock().waited.truncate(before);
        seen
    }

    /// Until the kernel next starts.
    pub fn set_row_cache_bytes(&mut self, kernel: usize, bytes: usize) {
        self.leader(self.machine_of(kernel)).engine.set_row_cache_bytes(bytes);
    }

    pub fn cached_row_bytes(&mut self, kernel: usize) -> usize {
        self.leader(self.machine_of(kernel)).engine.cached_row_bytes()
    }

    /// The table of each read that the running kernel's thread has waited for since it booted.
    pub fn reads_waited_for(&mut self, kernel: usize) -> Vec<u8> {
        self.leader(self.machine_of(kernel)).pages.waited()
    }
}
