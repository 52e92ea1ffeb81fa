//! Sealing a batch into one record, ending epochs, and letting go of rows once checkpoints cover them.
//!
//! Memory and the log's tail are both bounded by volume: an epoch ends at `checkpoint_bytes`, and the kernel
//! stalls while several wait for a checkpoint. So are a step and a batch: a step that is full leaves the rest of its
//! [consequences](crate::vats::consequences) to later ones, and a batch that is full takes no more steps.
//! All of these shrink with the [`Room`] on the disk.

use std::{collections::VecDeque, rc::Rc};

use vatkeep_wire::record;

use crate::{
    Kernel, Sealed,
    boot::decode_meta,
    limits::{
        BEHIND_EPOCHS, FULL_STEPS_PER_BATCH, LOW_SPACE_EPOCH_BYTES, LOW_SPACE_STALL_BYTES, STALL_EPOCHS,
        STEP_BYTES, STEPS_PER_EPOCH,
    },
    room::Room,
    state::{
        AllTables, Backing, COUNTS_KEY, Footprints, LoggedCounts, MAPS_TAG, META_KEY, Meta, Strain, TABLES,
        all_tables, set_bits,
    },
    vats::VatStep,
    waits::{Probing, Waiter},
};

/// A kernel that stalls again and again is not behind just after each checkpoint, so a stall is remembered this long.
const STALL_MEMORY_US: u64 = 5_000_000;
/// What jobs and collection may each do after every checkpoint, however far behind other work keeps the next.
const SPARE_STEPS: u32 = 64;
/// A kernel that has been quiet this long ends its epoch early, to give back memory and log space.
const IDLE_EPOCH_US: u64 = 3_000_000;
/// An epoch smaller than this share of the usual one is not worth ending early.
const IDLE_EPOCH_SHARE: usize = 32;
/// Unless this much is cached.
const IDLE_CACHE_BYTES: usize = 4 << 20;
/// What the store sets aside for each thing that is unfinished. A call that waits may yet send, and store a result. A
/// promise may get an error that is kept for a client. An entry of an outbox may become a dead letter.
const OWED_PER_CALL_BYTES: u64 = 384;
const OWED_PER_PROMISE_BYTES: u64 = 192;
const OWED_PER_ENTRY_BYTES: u64 = 32;

/// Anyone may ask for a probe, so the store is written for one no more often than this.
const PROBE_GAP_US: u64 = 1_000_000;

pub(crate) struct Log {
    backing: Rc<Backing>,
    checkpoint_bytes: usize,
    /// Bytes logged in this epoch.
    logged_bytes: usize,
    /// And while space has been low, since the last checkpoint.
    low_space_bytes: usize,
    /// Each epoch that no checkpoint covers yet, and its volume.
    uncovered: VecDeque<(u32, usize)>,
    /// What had been written when this step began, and this batch.
    before_step_bytes: u64,
    before_batch_bytes: u64,
    last_record_us: u64,
    last_record_bytes: usize,
    /// The count of cranks at the last seal, and when it last changed.
    last_cranks: (u64, u64),
    epoch_ended_idle: bool,
    /// The table and the place in it that an eviction pass has reached.
    eviction: Option<(usize, usize)>,
    /// The last epoch that had been checkpointed when it began.
    evicted_epoch: u32,
    stalled_at_us: Option<u64>,
    next_probe_us: u64,
    /// Each table's count of rows, as last logged.
    pub counts: Vec<u64>,
    pub room: Room,
    pub spare_job_steps: u32,
    pub spare_collection_steps: u32,
}

impl Log {
    pub fn new(backing: Rc<Backing>, checkpoint_bytes: usize) -> Self {
        let room = Room::new(backing.storage.borrow().room_bytes());
        Self {
            backing,
            checkpoint_bytes,
            room,
            counts: Vec::new(),
            logged_bytes: 0,
            low_space_bytes: 0,
            uncovered: VecDeque::new(),
            before_step_bytes: 0,
            before_batch_bytes: 0,
            last_record_us: 0,
            last_record_bytes: 0,
            last_cranks: (0, 0),
            epoch_ended_idle: false,
            eviction: None,
            evicted_epoch: 0,
            stalled_at_us: None,
            next_probe_us: 0,
            spare_job_steps: 0,
            spare_collection_steps: 0,
        }
    }

    /// Logged bytes count for half: most are of rows that have died again, and cost only replay time.
    fn volume(&self) -> usize {
        (self.logged_bytes / 2).max(self.backing.pinned_bytes.get())
    }

    fn uncovered_bytes(&self) -> usize {
        self.uncovered.iter().map(|(_, volume)| volume).sum()
    }

    /// About how much has been written that no checkpoint has.
    pub fn unsettled_bytes(&self) -> u64 {
        let unsealed_bytes = self.backing.written_bytes.get().saturating_sub(self.before_batch_bytes);
        (self.uncovered_bytes() + self.volume()) as u64 + unsealed_bytes
    }

    pub fn note_record(&mut self, bytes: usize, ends_epoch: bool) {
        self.logged_bytes += bytes;
        self.last_record_bytes = bytes;
        if ends_epoch {
            self.uncovered.push_back((self.backing.epoch.get(), self.volume()));
            self.backing.epoch.update(|epoch| epoch + 1);
            self.backing.pinned_bytes.set(0);
            self.logged_bytes = 0;
        }
    }

    #[inline]
    pub fn footprints(&self) -> &Footprints {
        &self.backing.footprints
    }

    #[inline]
    pub fn backing(&self) -> &Rc<Backing> {
        &self.backing
    }

    /// Makes sure that the next seal writes a record.
    pub fn note_change(&self) {
        self.backing.note_change(META_KEY[0]);
    }

    /// For a value that may be large, and is about to be stored or sent.
    #[inline]
    pub fn count_written(&self, bytes: u64) {
        self.backing.count_written(bytes);
    }

    /// For a value that was counted in this batch, and that no record will have after all.
    pub fn uncount_written(&self, bytes: u64) {
        self.backing.written_bytes.update(|written| written.saturating_sub(bytes));
    }

    #[inline]
    pub fn begin_step(&mut self) {
        self.before_step_bytes = self.backing.written_bytes.get();
    }

    pub fn written_bytes(&self) -> u64 {
        self.backing.written_bytes.get()
    }

    pub fn has_changes(&self) -> bool {
        self.backing.changed.get() != 0
    }

    /// A probe that misses changes nothing.
    pub fn checkpointed(&mut self) {
        let (backing, mut meta) = (&self.backing, None);
        backing.get(META_KEY, &mut |bytes| meta = Some(decode_meta(bytes).expect("we wrote this row").0));
        let Some(Meta { epoch, last_id, .. }) = meta else { return };
        if epoch > backing.checkpointed.get() {
            backing.checkpointed.set(epoch);
            backing.last_stored_id.set(last_id);
            self.low_space_bytes = 0;
            self.uncovered.retain(|(uncovered, _)| *uncovered > epoch);
            if self.eviction.is_none() {
                (self.eviction, self.evicted_epoch) = (Some((0, 0)), epoch);
            }
            (self.spare_job_steps, self.spare_collection_steps) = (SPARE_STEPS, SPARE_STEPS);
        }
    }

    pub fn is_evicting(&self) -> bool {
        self.eviction.is_some()
    }

    /// How many epochs have been checkpointed during the pass. Their rows take memory that nothing else counts.
    pub fn epochs_past_eviction(&self) -> u32 {
        self.eviction.map_or(0, |_| self.backing.checkpointed.get() - self.evicted_epoch)
    }

    pub fn evict(&mut self, tables: &mut AllTables<'_>, rows: usize) {
        let (first, mut from) = self.eviction.take().unwrap_or_default();
        if (first, from) == (0, 0) {
            self.evicted_epoch = self.backing.checkpointed.get();
            self.backing.budget.begin_eviction(self.backing.loaded_bytes.take(), self.epoch_ended_idle);
        }
        let mut left = rows;
        for number in first..TABLES {
            let places = tables.nth(number).evict(from, left, self.epoch_ended_idle);
            if from + left < places {
                self.eviction = Some((number, from + left));
                return;
            }
            (left, from) = (left - places.saturating_sub(from), 0);
        }
        self.backing.budget.end_eviction();
    }

    #[inline]
    pub fn step_bytes(&self) -> u64 {
        (self.epoch_bytes() as u64 / STEPS_PER_EPOCH).clamp(STEP_BYTES.0, STEP_BYTES.1)
    }

    #[inline]
    pub fn is_step_full(&self) -> bool {
        self.is_step_full_with(0)
    }

    /// Whether it will be, once so many more bytes have been written.
    #[inline]
    pub fn is_step_full_with(&self, bytes: u64) -> bool {
        let (written_bytes, most_bytes) = (self.backing.written_bytes.get() + bytes, self.step_bytes());
        written_bytes.saturating_sub(self.before_step_bytes) >= most_bytes
            || written_bytes.saturating_sub(self.before_batch_bytes) >= FULL_STEPS_PER_BATCH * most_bytes
    }

    #[inline]
    pub fn is_batch_full(&self) -> bool {
        self.backing.written_bytes.get().saturating_sub(self.before_batch_bytes)
            >= FULL_STEPS_PER_BATCH * self.step_bytes()
    }

    pub fn checkpoints_are_behind(&self) -> bool {
        self.uncovered_bytes() >= BEHIND_EPOCHS * self.epoch_bytes()
    }

    /// When a checkpoint or a boot last found the kernel stalled.
    pub fn stalled_at_us(&self) -> Option<u64> {
        self.stalled_at_us
    }

    pub fn has_stalled_lately(&self, now_us: u64) -> bool {
        self.stalled_at_us.is_some_and(|at_us| now_us < at_us + STALL_MEMORY_US)
    }

    /// Jobs can change rows faster than checkpoints take them, so they wait well before everything else would.
    pub fn must_wait_for_checkpoint(&self, spare_steps: u32) -> bool {
        spare_steps == 0 && self.checkpoints_are_behind()
    }

    #[inline]
    pub fn epoch_bytes(&self) -> usize {
        self.room.most_epoch_bytes().min(self.checkpoint_bytes as u64) as usize
    }
}

impl Kernel {
    /// Ends the batch. Changes that nothing waits for, such as a trimmed outbox, may be left for a later record.
    pub fn seal(&mut self) -> Sealed {
        if self.vats.has_wake_ups() {
            self.end_group();
        }
        self.vats.begin_to_log();
        if self.log.last_cranks.0 != self.counters.cranks {
            self.log.last_cranks = (self.counters.cranks, self.clock.now.steady_us);
            self.log.epoch_ended_idle = false;
        }
        self.with_pairs(|pairs| pairs.answer_questions());
        let ends_idle = self.idle_epoch_end_at().is_some_and(|due| due <= self.clock.now.steady_us);
        let trim_is_due = self.peers.trim_at.map(|due| ends_idle || due <= self.clock.now.steady_us);
        if let Some(is_due) = trim_is_due.filter(|is_due| *is_due || self.log.has_changes()) {
            self.with_pairs(|pairs| pairs.trim_outboxes(is_due));
        }
        let record = (self.log.has_changes() || ends_idle).then(|| {
            self.clients.save();
            self.vats.save();
            self.with_pairs(|pairs| pairs.save_pairs());
            self.save_room();
            self.write_record(ends_idle)
        });
        self.log.begin_step();
        self.log.before_batch_bytes = self.log.before_step_bytes;
        self.look_at_room();
        self.scheduler.sealed();
        let peers = self.with_pairs(|pairs| pairs.announce_to_peers());
        Sealed { record, outputs: std::mem::take(&mut self.outputs), peers }
    }

    fn write_record(&mut self, ends_idle: bool) -> Vec<u8> {
        let (is_space_low, owed_bytes) = (self.is_space_low(), self.owed_bytes());
        let most_bytes =
            self.log.epoch_bytes().min(if is_space_low { LOW_SPACE_EPOCH_BYTES } else { usize::MAX });
        (self.meta.open_promises, self.meta.trapped_calls) =
            (self.graph.open_promises, self.vats.trapped_calls);
        self.timers.note_saved(self.clock.uptime_ms());
        if let Some(anchor) = self.clock.anchor_after_jump() {
            self.db.anchor.put(0, anchor);
        }
        let log = &mut self.log;
        let mut writer = record::Writer::with_capacity((log.last_record_bytes * 5 / 4).min(1 << 20) + 512);
        let (mut tables, changed) = (all_tables!(self), log.backing.changed.take());

        self.meta.position += 1;
        self.meta.last_id = self.ids.last();
        self.meta.epoch = log.backing.epoch.get();
        self.meta.uptime_ms = self.clock.uptime_ms();
        let mut counts = LoggedCounts::default();
        for nth in set_bits(changed >> 1) {
            let count = tables.nth(nth).rows();
            if std::mem::replace(&mut log.counts[nth], count) != count {
                counts.changed.push((nth as u8, count));
            }
        }
        // First, so that replay meets an unknown format before any row in that format.
        writer.put(false, |key| key.extend_from_slice(META_KEY), &(&self.meta, &counts.all, &counts.changed));
        // The maps are last, since other threads may still be encoding them.
        for tags in [changed & !(1 << MAPS_TAG), changed & 1 << MAPS_TAG] {
            set_bits(tags >> 1).for_each(|nth| tables.nth(nth).log(&mut writer));
        }

        let volume = log.volume().max((log.logged_bytes + writer.size_bytes()) / 2);
        let ends_epoch = ends_idle || volume >= most_bytes;
        if ends_epoch {
            writer.put(false, |key| key.extend_from_slice(record::OWED_KEY), &owed_bytes);
            writer.put(false, |key| key.extend_from_slice(COUNTS_KEY), &log.counts);
        }
        let bytes = writer.size_bytes();
        log.low_space_bytes = if is_space_low { log.low_space_bytes + bytes } else { 0 };
        log.note_record(bytes, ends_epoch);
        log.last_record_us = self.clock.now.steady_us;
        log.epoch_ended_idle = ends_idle;
        self.counters.records += 1;
        self.counters.record_bytes += bytes as u64;
        writer.finish(ends_epoch)
    }

    /// How much the store may grow as all that has begun is finished, whether it succeeds or fails.
    fn owed_bytes(&self) -> u64 {
        self.vats.unfinished_calls() * OWED_PER_CALL_BYTES
            + self.graph.open_promises * OWED_PER_PROMISE_BYTES
            + self.peers.outbox.entries * OWED_PER_ENTRY_BYTES
    }

    pub(crate) fn idle_epoch_end_at(&self) -> Option<u64> {
        // A few bytes of deletes can free much of a full disk.
        let least_bytes = if self.is_space_low() { 0 } else { self.log.epoch_bytes() / IDLE_EPOCH_SHARE };
        if self.log.volume() > least_bytes {
            return Some(self.log.last_record_us + IDLE_EPOCH_US);
        }
        // Calls that only read fill the cache, and write no record.
        let is_full = self.log.backing.budget.kept_bytes() > IDLE_CACHE_BYTES;
        is_full.then_some(self.log.last_record_us.max(self.log.last_cranks.1) + IDLE_EPOCH_US)
    }

    /// The most memory for rows that a checkpoint covers. It is used only as rows are reused.
    pub fn set_row_cache_bytes(&mut self, bytes: usize) {
        self.log.backing.budget.most_bytes.set(bytes);
    }

    /// Roughly the memory that rows take now. It looks at every one, so it is for tests.
    pub fn cached_row_bytes(&mut self) -> usize {
        all_tables!(self).sum(|table| table.cached_bytes())
    }

    /// The storage has moved to a later checkpoint, so cached rows can be let go.
    pub fn checkpointed(&mut self) {
        if self.is_stalled() {
            self.log.stalled_at_us = Some(self.clock.now.steady_us);
        }
        self.is_at_hand(Waiter::Checkpoint, |kernel| kernel.log.checkpointed());
    }

    /// Checkpoints are too far behind, or an outbox must drain. `work` runs nothing meanwhile, and requests wait or are refused.
    pub fn is_stalled(&self) -> bool {
        self.log.uncovered_bytes() >= STALL_EPOCHS * self.log.epoch_bytes()
            || self.policy().must_drain()
            || (self.is_space_low()
                && self.log.low_space_bytes >= LOW_SPACE_STALL_BYTES
                && !self.log.uncovered.is_empty())
    }

    /// A pass begins well before the budget is overrun, since reads then hold the thread.
    pub(crate) fn eviction_is_due(&self) -> bool {
        let (loaded_bytes, budget) = (&self.log.backing.loaded_bytes, &self.log.backing.budget);
        self.log.eviction.is_some()
            || loaded_bytes.get() > (budget.most_bytes.get() / 2).min(2 * self.limits.checkpoint_bytes)
    }

    /// The cache is filling fast, or another checkpoint is already on its way.
    pub(crate) fn eviction_is_late(&self) -> bool {
        self.log.backing.loaded_bytes.get() > self.limits.checkpoint_bytes / 2
            || !self.log.uncovered.is_empty()
    }

    /// Looks at about `rows` cached rows. It keeps pace with the work that fills the cache, so it is not scheduled.
    pub(crate) fn evict_rows(&mut self, rows: usize) {
        self.log.evict(&mut all_tables!(self), rows);
    }

    /// Why a new call might not be run now, whatever the load.
    pub fn hindrance(&self) -> Option<&'static str> {
        let stalled = self.is_stalled().then_some("checkpoints are too far behind");
        let failing = self.is_host_failing().then_some("this machine cannot run a vat");
        self.is_space_low().then_some("the disk is full").or(stalled).or(failing)
    }

    /// Has the next seal write a record, so that the replies which follow show that the store still takes one.
    /// Returns whether it will.
    pub fn probe_store(&mut self) -> bool {
        let now_us = self.clock.now.steady_us;
        let is_due = now_us >= self.log.next_probe_us && self.is_running() && !self.is_space_low();
        if is_due {
            self.log.next_probe_us = now_us + PROBE_GAP_US;
            self.log.note_change();
        }
        is_due
    }

    pub(crate) fn look_at_room(&mut self) {
        let bytes = self.log.backing().storage.borrow().room_bytes();
        self.log.room.look(bytes, self.clock.now.steady_us);
        VatStep::of(self).wake_withheld();
        if self.waits.any_for_room() {
            let have_room =
                self.waits.for_room().filter(|(source, reason)| self.policy().has_room_for(*source, *reason));
            Vec::from_iter(have_room).into_iter().for_each(|(source, _)| self.waits.unblock(source));
        }
    }

    /// When to set the time even with nothing to do, and even while stalled.
    #[inline]
    pub fn look_at_room_at_us(&self) -> Option<u64> {
        self.log.room.next_look_us()
    }

    /// It is stored, or each restart would give growth a new share of the room, and let clients add to the queues.
    pub(crate) fn save_room(&mut self) {
        let has_stalled_lately = self.log.has_stalled_lately(self.clock.now.steady_us);
        let strain = Strain { growth: self.log.room.growth, has_stalled_lately };
        if self.db.strain.get(&0).copied().unwrap_or_default() != strain {
            self.db.strain.put(0, strain);
        }
    }

    pub(crate) fn recall_room(&mut self) {
        self.db.strain.keep_resident(&0);
        let strain = self.db.strain.get(&0).copied().unwrap_or_default();
        self.log.room.growth = strain.growth;
        self.log.stalled_at_us = strain.has_stalled_lately.then_some(self.clock.now.steady_us);

        self.with_vats(|vats| vats.recall_withheld());
        self.look_at_room();
    }

    /// The store is living on its reserve, which is for finishing what has begun.
    pub fn set_space_low(&mut self, is_low: bool) {
        self.log.room.is_on_reserve = is_low;
    }

    pub fn is_space_low(&self) -> bool {
        self.policy().is_space_low()
    }
}
