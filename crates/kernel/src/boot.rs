//! Starting a kernel from a checkpoint and the log after it.
//!
//! Booting reads only vats, pairs and the log's tail, so its time does not grow with what is stored.

use vatkeep_abi::{Code, Time, Vm};
use vatkeep_wire::{
    KernelId,
    record::{self, Change},
};

use crate::{
    Boot, BootError, Kernel, Limits, MachineTime, Now, Start, Storage,
    clients::ClientPart,
    clock::{Clock, HeardTime, Testimony, UNMEASURED},
    commit::Log,
    graph::Graph,
    history::{Found, History, Past},
    operate::{Operator, STOPPED_ADVICE},
    peers::PairPart,
    secrets::Secrets,
    state::{
        BATCHES_TAG, Backing, COUNTS_KEY, FORMAT, HistoryTables, Ids, KernelTables, LoggedCounts, META_KEY,
        Meta, PromiseId, TABLES, all_tables,
    },
    timers::Timers,
    vats::VatPart,
    waits::Waits,
};

/// A kernel that is reading its log.
pub struct Recovery {
    db: KernelTables,
    history: HistoryTables,
    graph: Graph,
    log: Log,
    vats: VatPart,
    peers: PairPart,
    operator: Operator,
    clients: ClientPart,
    timers: Timers,
    limits: Limits,
    boot: Boot,
    machine: Option<MachineTime>,
    last_record_ms: (u64, u64),
    heard: Vec<HeardTime>,
    secrets: Secrets,
    meta: Result<(Meta, Vec<u64>), BootError>,
}

/// The checkpoint's meta row and its tables' counts of rows; the default ones if there is no checkpoint.
fn stored_meta(storage: &mut dyn Storage) -> Result<(Meta, Vec<u64>), BootError> {
    let mut meta = Ok((Meta { format: FORMAT, ..Meta::default() }, LoggedCounts::default()));
    storage.get(META_KEY, &mut |bytes| meta = decode_meta(bytes));
    let ((meta, logged), mut counts) = (meta?, Ok(Vec::new()));
    storage.get(COUNTS_KEY, &mut |bytes| counts = postcard::from_bytes(bytes));
    let mut counts = counts.map_err(|_| BootError::Malformed)?;
    if counts.is_empty() && logged.all.is_empty() && meta.position > 0 {
        return Err(BootError::Malformed);
    }
    update_counts(&mut counts, logged)?;
    Ok((meta, counts))
}

pub(crate) fn decode_meta(bytes: &[u8]) -> Result<(Meta, LoggedCounts), BootError> {
    let decoded = match postcard::take_from_bytes(bytes) {
        Ok((1..=FORMAT, _)) => postcard::take_from_bytes::<(Meta, Vec<u64>)>(bytes),
        Ok((other, _)) => return Err(BootError::Format(other)),
        Err(error) => Err(error),
    };
    let ((meta, all), rest) = decoded.map_err(|_| BootError::Malformed)?;
    let changed = if all.is_empty() { postcard::from_bytes(rest) } else { Ok(Default::default()) };
    Ok((meta, LoggedCounts { all, changed: changed.map_err(|_| BootError::Malformed)? }))
}

fn update_counts(
    counts: &mut Vec<u64>,
    LoggedCounts { all, changed }: LoggedCounts,
) -> Result<(), BootError> {
    if !all.is_empty() {
        *counts = all;
    }
    counts.resize(TABLES.max(counts.len()), 0);
    for (nth, count) in changed {
        *counts.get_mut(usize::from(nth)).ok_or(BootError::Malformed)? = count;
    }
    Ok(())
}

impl Recovery {
    /// `storage` must stay at one checkpoint until [`Recovery::boot`] returns, but see [`Recovery::checkpointed`].
    pub fn new(mut storage: Box<dyn Storage>, vm: Box<dyn Vm>, limits: Limits, boot: Boot) -> Self {
        let meta = stored_meta(&mut *storage);
        let checkpointed = meta.as_ref().map_or(0, |(meta, _)| meta.epoch);
        let mut secrets = Secrets::new(&boot.entropy, boot.key);
        let backing = Backing::new(storage, checkpointed, secrets.random());
        backing.last_stored_id.set(meta.as_ref().map_or(0, |(meta, _)| meta.last_id));
        let (db, graph) = (KernelTables::new(&backing), Graph::new(&backing));
        let (vats, clients, timers) =
            (VatPart::new(vm, &backing), ClientPart::new(&backing), Timers::new(&backing));
        let history = HistoryTables::new(&backing);
        let (peers, operator) = (PairPart::new(&backing), Operator::new(&backing));
        let log = Log::new(backing, limits.checkpoint_bytes);
        Self {
            db,
            history,
            graph,
            log,
            vats,
            peers,
            operator,
            clients,
            timers,
            limits,
            boot,
            machine: None,
            last_record_ms: UNMEASURED,
            heard: Vec::new(),
            secrets,
            meta,
        }
    }

    /// Lets spans count the time since the last boot, if that had the same clock. Read `machine` just after `boot.now`.
    #[must_use]
    pub fn on_machine(self, machine: Option<MachineTime>) -> Self {
        Self { machine, ..self }
    }

    /// Says how long before `boot.now` the log's last record was written. `u64::MAX` is no bound.
    #[must_use]
    pub fn last_record_between(self, least_us: u64, most_us: u64) -> Self {
        let most_ms = if most_us == u64::MAX { u64::MAX } else { most_us / 1000 + 1 };
        Self { last_record_ms: (least_us / 1000, most_ms), ..self }
    }

    /// Lets spans count the time since the last boot, if that was on one of these machines. Ages are as of `boot.now`.
    #[must_use]
    pub fn beside_machines(self, heard: Vec<HeardTime>) -> Self {
        Self { heard, ..self }
    }

    /// For the test kit, where the shipped vats of 0.6 must run to store what an upgrade then opens.
    #[must_use]
    pub fn running_0_6_modules(mut self) -> Self {
        self.operator.runs_0_6_modules = true;
        self
    }

    /// For a recovery that began long before its boot: replaces what [`Boot`] said of these.
    #[must_use]
    pub fn at(self, now: Now, start: Start) -> Self {
        Self { boot: Boot { now, start, ..self.boot }, ..self }
    }

    /// Applies the next record after the checkpoint.
    pub fn replay(&mut self, record: &[u8]) -> Result<(), BootError> {
        let (meta, counts) = self.meta.as_mut().map_err(|error| error.clone())?;
        let mut tables = all_tables!(self);
        for change in record::changes(record) {
            match change.map_err(|_| BootError::Malformed)? {
                Change::Put { key: META_KEY, value } => {
                    let logged;
                    (*meta, logged) = decode_meta(value)?;
                    update_counts(counts, logged)?;
                }
                Change::Put { key: record::OWED_KEY | COUNTS_KEY, .. } => {}
                Change::Put { key, .. } | Change::Delete { key }
                    if key.starts_with(record::TENURE_PREFIX) => {}
                change => {
                    let table = change.key().first().and_then(|tag| tables.get(*tag));
                    table.and_then(|table| table.replay(change)).ok_or(BootError::Malformed)?;
                }
            }
        }
        self.log.note_record(record.len(), record::ends_epoch(record));
        Ok(())
    }

    /// The storage has moved to a later checkpoint, all of whose records have been replayed.
    pub fn checkpointed(&mut self) {
        self.log.checkpointed();
    }

    /// Looks at about this many rows, and lets go of those that the checkpoint has.
    pub fn evict(&mut self, rows: usize) {
        if self.log.is_evicting() {
            self.log.evict(&mut all_tables!(self), rows);
        }
    }

    fn recount_batches(&mut self) -> u64 {
        let (nth, mut rows) = (usize::from(BATCHES_TAG) - 1, 0);
        // Or it could pass for an empty table.
        all_tables!(self).nth(nth).set_rows(u64::MAX);
        self.vats.read_only().1.rows().batches.scan(&PromiseId(0), |_, _| {
            rows += 1;
            true
        });
        all_tables!(self).nth(nth).set_rows(rows);
        rows
    }

    /// `roster` is every other member. Seal before anything else: each boot starts a branch of history.
    pub fn boot(mut self, roster: &[KernelId]) -> Result<Kernel, BootError> {
        let (mut meta, mut counts) = self.meta.clone()?;
        let stored_format = std::mem::replace(&mut meta.format, FORMAT);
        (0..TABLES).for_each(|nth| all_tables!(self).nth(nth).set_rows(counts[nth]));
        // A leader of 0.7 drops the count of `batches`. Any earlier program drops a count past the last table's too, so
        // that one shows that none has logged them since.
        if counts.len() == TABLES {
            counts[usize::from(BATCHES_TAG) - 1] = self.recount_batches();
            counts.push(0);
        }
        self.log.counts = counts;
        self.timers.note_saved(meta.uptime_ms);
        let Self {
            mut db,
            history,
            graph,
            log,
            vats,
            peers,
            operator,
            clients,
            timers,
            limits,
            boot,
            machine,
            last_record_ms,
            heard,
            mut secrets,
            ..
        } = self;
        let history = History::load(history, &boot, roster, &mut secrets)?;
        let mut last_anchor = db.anchor.get(&0).copied().unwrap_or_default();
        let saved_at = last_anchor.wall_at(meta.uptime_ms).unwrap_or_default();
        // The store may have come from a clone of this machine, whose clock has the same name and another reading.
        last_anchor.machine.take_if(|_| boot.start != Start::Resume);
        let last_record_ms = if boot.start == Start::Resume { last_record_ms } else { UNMEASURED };
        let others = Testimony { dated_ms: last_record_ms, heard };
        let (clock, anchor) = Clock::resume(boot.now, machine, others, meta.uptime_ms, last_anchor);
        db.anchor.put(0, anchor);

        let mut kernel = Kernel {
            clock,
            timers,
            stopwatch: Default::default(),
            waits: Waits::new(log.backing()),
            limits,
            history,
            ids: Ids::after(meta.last_id, log.backing()),
            meta: meta.clone(),
            db,
            graph,
            log,
            secrets,
            scheduler: Default::default(),
            vats,
            peers,
            clients,
            cycles: Default::default(),
            audits: Default::default(),
            operator,
            mail: Default::default(),

            outputs: Default::default(),
            counters: Default::default(),
        };
        kernel.db.anchor.keep_resident(&0);
        kernel.operator.load();
        kernel.peers.set_closings(kernel.operator.closings());
        kernel.clients.load_sources();
        kernel.load_suspension();
        kernel.clients.watch(kernel.operator.open_calls());
        kernel.with_vats(|vats| vats.load(&meta));
        kernel
            .vats
            .by_name
            .values()
            .for_each(|vat| kernel.operator.recall_routine(kernel.vats[*vat].row.root));
        kernel.with_pairs(|pairs| pairs.load());
        kernel.recall_room();
        kernel.start(boot.start, saved_at);
        kernel.with_clients(|clients| clients.load(stored_format));
        kernel.with_vats(|vats| vats.seek_unused_code());
        kernel.offer_lost_urls();
        Ok(kernel)
    }
}

impl Kernel {
    fn start(&mut self, start: Start, saved_at: Time) {
        let is_new = matches!(start, Start::NewIncarnation { .. });
        let outcome_retention_ms = self.limits.outcome_retention_ms;
        let found = Found { last_id: self.ids.last(), saved_at, outcome_retention_ms };
        self.with_history(|history| history.begin_branch(start, found));
        if start != Start::Resume {
            self.with_vats(|vats| vats.raise_alarms_of_a_restore());
            self.with_vats(|vats| vats.wake_after_a_restore());
            self.doubt_store();
        }
        self.operator.note_sdks(self.vats.read_only());
        for vat in self.operator.vats_to_stop(Past::new(&self.history), self.vats.read_only(), is_new) {
            self.with_vats(|vats| vats.stop(vat, STOPPED_ADVICE));
        }
        self.with_history(|history| history.start(start));
        if is_new {
            self.with_pairs(|pairs| pairs.end_every_pair(Code::PeerRestarted { state_lost: true }));
            self.record_action(format!("begin incarnation {}", self.history.incarnation()));
        }
        self.with_vats(|vats| vats.begin_to_reject_restarted());
    }

    /// The restore that every answer about an idempotency key must name, if there is one.
    pub fn restored(&self) -> Option<crate::Restored> {
        self.past().restored(&self.clock)
    }

    /// Names the last record before this boot: its branch, then its position.
    pub fn booted_from(&self) -> u128 {
        let [.., last, this] = self.secrets.branches[..] else { return 0 };
        u128::from(last.id) << 64 | u128::from(this.start)
    }

    /// The ID of this boot's branch of history, and that of each earlier one with the position of its last record.
    pub fn branches(&self) -> (u64, Vec<(u64, u64)>) {
        let all = &self.secrets.branches;
        (all[all.len() - 1].id, all.windows(2).map(|pair| (pair[0].id, pair[1].start)).collect())
    }

    /// From now on each secret and random number is drawn from `entropy` as it is made. Otherwise they follow from
    /// [`crate::Boot::entropy`], so that a simulation repeats.
    pub fn set_entropy(&mut self, entropy: fn() -> [u8; 16]) {
        self.secrets.set_entropy(entropy);
    }
}
