//! Copies on simulated disks and a simulated network, each running a toy kernel that numbers its records.
//!
//! Whenever a ticket becomes durable, the world checks that the kernel's history up to it agrees with all that any
//! leader has confirmed, and includes all that was confirmed before the ticket was issued. It also checks what each new
//! kernel is told of the age of its last record.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use fastrand::Rng;
use vatkeep_copies::{Config, Core, Job, Lane, Output, Role, Status};
use vatkeep_store::{Age, Error, Options, Reader, Result, SimDisk, Store};
use vatkeep_wire::record::{self, Change};

const STEP_US: u64 = 2000;
/// Each record makes a row under each of these, which sort before and after the numbered ones, and a later one deletes it.
const PASSING_PREFIXES: [&[u8]; 2] = [&[0; 9], &[0, 1]];
const PASSING_RECORDS: usize = 40;

pub struct World {
    pub rng: Rng,
    pub now_us: u64,
    pub machines: BTreeMap<u64, Machine>,
    pub wanted: Vec<u64>,
    pub confirmed: Vec<u64>,
    /// The newest format, once a record has been confirmed that a kernel wrote by it.
    pub confirmed_format: u32,
    /// One-way: nothing from the first reaches the second.
    pub cuts: Vec<(u64, u64)>,
    /// The chance in 1,000 that a message is lost, and that it is repeated much later.
    pub mishaps_per_mille: u32,
    pub writing: bool,
    pub reading: bool,
    /// A kernel writes at every step, and not only now and then.
    pub is_busy: bool,
    /// Every record says the same, but for its number.
    pub is_repetitive: bool,
    /// Added to each record.
    pub padding_bytes: usize,
    /// From the first record on, or never. Padding then does not compress.
    pub has_passing_rows: bool,
    /// Times that a copy's clock has been due.
    pub wakings: u64,
    /// Pieces of a checkpoint that would have been followed by a delay.
    pub slowed_pieces: u64,
    pub largest_message: usize,
    /// The most bytes that a copy has sent in one step.
    pub largest_burst: usize,
    pub delay_us: u64,
    /// Added each way between two copies, the lower first.
    pub distances_us: BTreeMap<(u64, u64), u64>,
    pub kept_log_bytes: u64,
    /// Added to each message of a copy that runs a kernel, as by a link that leading fills.
    pub leading_delay_us: u64,
    pub upkeep_us: u64,
    /// For each copy that starts from now on.
    pub absent_ticks: u64,
    /// For each tenure, whether its kernel was told that the store is a copy.
    pub told_copied: Vec<bool>,
    /// What the last kernel was told of the age of its log's last record.
    pub told_age: Age,
    /// When each record was written, by its number and ID.
    written_us: BTreeMap<(usize, u64), u64>,
    /// Times that a kernel was told to refuse work.
    pub told_space_low: u64,
    /// Times that a kernel was told that its log is free.
    pub told_written: u64,
    /// Each notice that a copy was given.
    pub notices: Vec<(u64, Bytes)>,
    /// Each copy that was told of an incarnation, and its number.
    pub incarnations: Vec<(u64, u64)>,
    /// What the copies have logged since the first three were sound.
    pub notes: Vec<String>,
    /// The first has asked for a new connection to the second.
    pub redials: BTreeSet<(u64, u64)>,
    in_flight: BTreeMap<(u64, u64), (u64, u64, Bytes)>,
    clear_at_us: BTreeMap<(u64, u64), u64>,
    /// By term.
    leaders: BTreeMap<u64, u64>,
    pub messages_sent: u64,
    /// What one copy sends another in one step counts as one.
    pub packets_sent: u64,
    pub syncs: u64,
}

pub struct Machine {
    pub disk: SimDisk,
    pub core: Option<Core>,
    pub paused: bool,
    /// Its clock runs, and its messages wait.
    pub reads_nothing: bool,
    pub sync_us: u64,
    /// The newest that the program which starts here next reads.
    pub format: u32,
    /// Saving a new term, or that it follows a new leader, holds the whole copy for this long, with all that it had to say in that step.
    pub ballot_us: u64,
    held_until_us: u64,
    followed_term: u64,
    pub disk_hangs: bool,
    pub checkpoints_hang: bool,
    pub kernel_hangs: bool,
    /// Added to each message that it sends or is sent.
    pub delay_us: u64,
    /// The chance in 1,000 that such a message is lost, and that TCP holds up all behind it while it is sent again.
    pub loss_per_mille: u32,
    /// What it is sent waits its turn on a link of this speed, unless that is zero.
    pub bytes_per_ms: u64,
    pub bytes_sent_to: u64,
    link_free_at_us: u64,
    kernel_steps: u64,
    /// In its memory, with the time of that stop.
    pub stop_token: Option<(u64, u64)>,
    inbox: Vec<Bytes>,
    jobs: [Option<(u64, Job)>; 3],
    kernel: Option<Kernel>,
}

pub struct Kernel {
    tenure: u64,
    store: Store,
    reader: Reader,
    pub history: Vec<u64>,
    /// Its first record in the newest format.
    raised_from: Option<usize>,
    /// A ticket, the history's length at it, and the least that this may be: a write follows all that had been confirmed.
    waiting: VecDeque<(u64, usize, usize)>,
}

impl Kernel {
    pub fn boot(tenure: u64, store: &Store) -> Result<Self> {
        let (reader, tail) = store.recover();
        let mut history = Vec::new();
        let mut passing = BTreeSet::new();
        let mut take = |key: &[u8], value: Option<&[u8]>| {
            if key.starts_with(record::TENURE_PREFIX) {
                return true;
            }
            let Some(value) = value.filter(|_| key.len() == 8) else {
                assert!(
                    if value.is_some() { passing.insert(key.to_vec()) } else { passing.remove(key) },
                    "a row is amiss"
                );
                return true;
            };
            assert_eq!(key, (history.len() as u64).to_be_bytes(), "the history has a gap");
            history.push(u64::from_le_bytes(value[..8].try_into().unwrap()));
            true
        };
        reader.scan(&[], &mut |key, value| take(key, Some(value)))?;
        for record in tail {
            for change in record::changes(&record?) {
                match change {
                    Ok(Change::Create { key, value } | Change::Put { key, value }) => take(key, Some(value)),
                    Ok(Change::Delete { key }) => take(key, None),
                    _ => panic!("a record that no kernel wrote"),
                };
            }
        }
        let expected = (history.len().saturating_sub(PASSING_RECORDS)..history.len()).flat_map(passing_keys);
        assert!(passing.is_empty() || passing == expected.collect(), "a row was lost, or has come back");
        Ok(Self {
            tenure,
            store: store.clone(),
            reader,
            history,
            raised_from: None,
            waiting: VecDeque::new(),
        })
    }
}

pub fn numbered(number: usize, id: u64) -> Vec<u8> {
    padded(number, id, 0, false)
}

fn passing_keys(number: usize) -> [Vec<u8>; 2] {
    PASSING_PREFIXES.map(|prefix| [prefix, &(number as u64).to_be_bytes()].concat())
}

fn padded(number: usize, id: u64, padding_bytes: usize, has_passing_rows: bool) -> Vec<u8> {
    let mut record = record::Writer::with_capacity(64);
    let mut value = id.to_le_bytes().repeat(4 + padding_bytes / 8);
    if has_passing_rows {
        Rng::with_seed(id).fill(&mut value[8..]);
        passing_keys(number).iter().for_each(|key| record.push(Change::Create { key, value: &[] }));
        let old = number.checked_sub(PASSING_RECORDS).into_iter().flat_map(passing_keys);
        old.for_each(|key| record.push(Change::Delete { key: &key }));
    }
    record.push(Change::Create { key: &(number as u64).to_be_bytes(), value: &value });
    record.finish(number % 16 == 15)
}

impl World {
    pub fn empty(seed: u64, wanted: &[u64]) -> Self {
        Self {
            rng: Rng::with_seed(seed),
            now_us: 0,
            machines: BTreeMap::new(),
            wanted: wanted.to_vec(),
            confirmed: Vec::new(),
            confirmed_format: 0,
            cuts: Vec::new(),
            mishaps_per_mille: 0,
            writing: true,
            reading: true,
            is_busy: false,
            is_repetitive: false,
            padding_bytes: 0,
            has_passing_rows: false,
            wakings: 0,
            slowed_pieces: 0,
            largest_message: 0,
            largest_burst: 0,
            delay_us: STEP_US,
            distances_us: BTreeMap::new(),
            kept_log_bytes: 4096,
            leading_delay_us: 0,
            upkeep_us: u64::MAX / 4,
            absent_ticks: Config::new(1, Vec::new()).absent_ticks,
            told_copied: Vec::new(),
            told_age: Age::UNKNOWN,
            written_us: BTreeMap::new(),
            told_space_low: 0,
            told_written: 0,
            notices: Vec::new(),
            incarnations: Vec::new(),
            notes: Vec::new(),
            redials: BTreeSet::new(),
            in_flight: BTreeMap::new(),
            clear_at_us: BTreeMap::new(),
            leaders: BTreeMap::new(),
            messages_sent: 0,
            packets_sent: 0,
            syncs: 0,
        }
    }

    /// Three sound copies that have confirmed something.
    pub fn with_seed(seed: u64) -> Self {
        Self::of(3, seed)
    }

    pub fn of(copies: u64, seed: u64) -> Self {
        Self::empty(seed, &Vec::from_iter(1..=copies)).founded()
    }

    pub fn founded(mut self) -> Self {
        for copy in self.wanted.clone() {
            self.start_with(copy, |config| config.may_found = copy == 1);
        }
        self.heal();
        self.notes.clear();
        self
    }

    /// As this copy has them.
    pub fn voters(&self, copy: u64) -> Vec<u64> {
        self.status(copy).copies.iter().filter(|copy| copy.voter).map(|copy| copy.number).collect()
    }

    pub fn machine(&mut self, copy: u64) -> &mut Machine {
        let disk = SimDisk::new(self.rng.u64(..));
        self.machines.entry(copy).or_insert_with(|| Machine {
            disk,
            core: None,
            paused: false,
            reads_nothing: false,
            sync_us: 2000,
            format: vatkeep_store::FORMAT_VERSION,
            ballot_us: 0,
            held_until_us: 0,
            followed_term: 1,
            disk_hangs: false,
            checkpoints_hang: false,
            kernel_hangs: false,
            delay_us: 0,
            loss_per_mille: 0,
            bytes_per_ms: 0,
            bytes_sent_to: 0,
            link_free_at_us: 0,
            kernel_steps: 0,
            stop_token: None,
            inbox: Vec::new(),
            jobs: [None, None, None],
            kernel: None,
        })
    }

    pub fn core(&mut self, copy: u64) -> &mut Core {
        self.machine(copy).core.as_mut().unwrap()
    }

    /// As the kernel that runs at this copy has it.
    pub fn store(&self, copy: u64) -> &Store {
        &self.machines[&copy].kernel.as_ref().unwrap().store
    }

    pub fn status(&self, copy: u64) -> Status {
        self.machines[&copy].core.as_ref().map(Core::status).unwrap_or_default()
    }

    pub fn start(&mut self, copy: u64) {
        self.start_with(copy, |_| {});
    }

    pub fn start_with(&mut self, copy: u64, change: impl FnOnce(&mut Config)) {
        let mut config = Config { message_bytes: 1024, ..Config::new(copy, self.wanted.clone()) };
        config.absent_ticks = self.absent_ticks;
        config.format = self.machine(copy).format;
        config.stop_token =
            self.machine(copy).stop_token.take().map(|(token, at_us)| (token, self.now_us - at_us));
        change(&mut config);
        let options =
            Options { kept_log_bytes: self.kept_log_bytes, upkeep_us: self.upkeep_us, ..Options::tiny() };
        let (seed, now_us, machine) = (self.rng.u64(..), self.now_us, self.machine(copy));
        machine.core = Some(Core::new(Arc::new(machine.disk.clone()), options, config, seed, now_us));
    }

    pub fn power_off(&mut self, copy: u64) {
        self.kill(copy);
        self.machine(copy).disk.power_loss();
        self.machine(copy).stop_token = None;
    }

    pub fn kill(&mut self, copy: u64) {
        let machine = self.machine(copy);
        (machine.core, machine.kernel, machine.jobs, machine.paused) =
            (None, None, [None, None, None], false);
        machine.disk.crash();
    }

    /// As SIGTERM does. Its last messages leave, unless they are lost like any others.
    pub fn stop(&mut self, copy: u64) {
        if self.machine(copy).core.is_some() {
            self.core(copy).leave();
            self.machine(copy).stop_token = self.core(copy).stop_token().zip(Some(self.now_us));
            let machine = self.machine(copy);
            (machine.paused, machine.kernel) = (false, None);
            self.step();
            self.run_until("it had left", |world| {
                world.machines[&copy].core.as_ref().is_none_or(Core::has_left)
            });
        }
        self.kill(copy);
    }

    pub fn swap_disk(&mut self, copy: u64, disk: SimDisk) {
        self.kill(copy);
        self.machine(copy).disk = disk;
    }

    /// The machine goes back, with its memory, to how it is in a world of the same seed that has run for less long.
    pub fn resume(&mut self, copy: u64, mut snapshot: World) {
        self.machines.insert(copy, snapshot.machines.remove(&copy).unwrap());
        let unseen_us = self.now_us.saturating_sub(snapshot.now_us);
        self.machine(copy).stop_token.iter_mut().for_each(|(_, at_us)| *at_us += unseen_us);
    }

    /// The kernel at this copy reads a page that is damaged.
    pub fn fail_reading(&mut self, copy: u64) {
        let tenure = self.machines[&copy].kernel.as_ref().unwrap().tenure;
        self.core(copy).fail(tenure, Error::Damaged("a page fails its checksum".into()));
    }

    /// The kernel at this copy has booted as this incarnation.
    pub fn boot_as(&mut self, copy: u64, incarnation: u64) {
        let tenure = self.machines[&copy].kernel.as_ref().unwrap().tenure;
        self.core(copy).set_incarnation(tenure, incarnation);
    }

    pub fn muster(&mut self) {
        let leader = self.leader();
        let tenure = self.machines[&leader].kernel.as_ref().unwrap().tenure;
        self.core(leader).note_mustered(tenure);
    }

    /// A restored backup may lack the newest records, and counts its terms afresh.
    pub fn begin_another_history(&mut self) {
        (self.confirmed, self.confirmed_format, self.leaders) = Default::default();
    }

    /// Takes the messages that have come for a paused copy.
    pub fn take_inbox(&mut self, copy: u64) -> Vec<Bytes> {
        std::mem::take(&mut self.machine(copy).inbox)
    }

    pub fn stall(&mut self, copy: u64, ms: u64) {
        self.machine(copy).paused = true;
        self.run_ms(ms);
        self.machine(copy).paused = false;
    }

    pub fn isolate(&mut self, copy: u64) {
        self.cuts.extend(self.machines.keys().flat_map(|&other| [(copy, other), (other, copy)]));
    }

    pub fn set_wanted(&mut self, wanted: &[u64]) {
        self.wanted = wanted.to_vec();
        let cores = self.machines.values_mut().filter_map(|machine| machine.core.as_mut());
        cores.for_each(|core| core.set_wanted(wanted.to_vec()));
    }

    /// The copy that runs a kernel in the latest term.
    pub fn leader(&self) -> u64 {
        let running = self.machines.iter().filter(|(_, machine)| machine.kernel.is_some());
        running.map(|(&copy, _)| copy).max_by_key(|&copy| self.status(copy).term).unwrap_or(0)
    }

    pub fn followers(&self) -> [u64; 2] {
        self.all_followers()
    }

    pub fn all_followers<const N: usize>(&self) -> [u64; N] {
        let others = self.wanted.iter().copied().filter(|&copy| copy != self.leader());
        others.collect::<Vec<_>>().try_into().unwrap()
    }

    pub fn run_ms(&mut self, ms: u64) {
        (0..ms * 1000 / STEP_US).for_each(|_| self.step());
    }

    /// Returns how many milliseconds it took.
    pub fn run_until(&mut self, what: &str, done: impl Fn(&Self) -> bool) -> u64 {
        let began = self.now_us;
        while !done(self) {
            let statuses = || self.machines.keys().map(|&copy| self.status(copy)).collect::<Vec<_>>();
            assert!(self.now_us - began < 60_000_000, "never saw that {what}: {:#?}", statuses());
            self.step();
        }
        (self.now_us - began) / 1000
    }

    /// Waits for a record that no kernel has written yet. Returns how many milliseconds it took.
    pub fn confirm_more(&mut self) -> u64 {
        let known = self.records_written();
        self.run_until("more was confirmed", |world| world.confirmed.len() > known)
    }

    /// The same for the last record that a kernel has written.
    pub fn confirm_all(&mut self) -> u64 {
        let known = self.records_written();
        self.run_until("all was confirmed", |world| world.confirmed.len() >= known)
    }

    fn records_written(&self) -> usize {
        let kernels = self.machines.values().filter_map(|machine| machine.kernel.as_ref());
        kernels.map(|kernel| kernel.history.len()).fold(self.confirmed.len(), usize::max)
    }

    pub fn assert_nothing_is_confirmed_for_ms(&mut self, ms: u64) {
        let before = self.confirmed.len();
        self.run_ms(ms);
        assert_eq!(self.confirmed.len(), before);
    }

    /// Ends every fault, and waits until exactly the wanted copies are sound voters.
    pub fn heal(&mut self) {
        self.cuts.clear();
        for copy in self.wanted.clone() {
            let machine = self.machine(copy);
            (machine.paused, machine.disk_hangs, machine.sync_us) = (false, false, 2000);
            (machine.kernel_hangs, machine.delay_us, machine.loss_per_mille) = (false, 0, 0);
            machine.disk.set_full(false);
            if machine.core.is_none() {
                self.start(copy);
            }
        }
        self.run_until("the copies were sound", |world| {
            let is_sound = |status: Status| {
                matches!(status.role, Role::Leader | Role::Follower)
                    && status.copies.iter().all(|copy| copy.voter && copy.sound)
                    && status.copies.len() == world.wanted.len()
            };
            // Without a kernel, records that it has only read would pass for new ones.
            world.leader() > 0 && world.wanted.iter().all(|&copy| is_sound(world.status(copy)))
        });
        self.confirm_more();
    }

    fn step(&mut self) {
        self.now_us += STEP_US;
        while let Some(due) = self.in_flight.first_entry().filter(|due| due.key().0 <= self.now_us) {
            let (from, to, bytes) = due.remove();
            if !self.cuts.contains(&(from, to)) {
                self.machines.entry(to).and_modify(|machine| machine.inbox.push(bytes));
            }
        }
        for copy in self.machines.keys().copied().collect::<Vec<_>>() {
            let mut machine = self.machines.remove(&copy).unwrap();
            if !machine.paused && self.now_us >= machine.held_until_us {
                self.run_machine(copy, &mut machine);
            }
            let has_crashed = machine.disk.has_crashed();
            self.machines.insert(copy, machine);
            if has_crashed {
                self.power_off(copy);
            }
        }
    }

    fn run_machine(&mut self, copy: u64, machine: &mut Machine) {
        let inbox = if machine.reads_nothing { Vec::new() } else { std::mem::take(&mut machine.inbox) };
        let Some(core) = &mut machine.core else { return };
        core.set_time(self.now_us);
        machine.kernel_steps += u64::from(!machine.kernel_hangs);
        core.watch_kernel([Some(machine.kernel_steps), None]);
        // The kernel goes first, as one that wakes from a pause may, before its copy has heard any news.
        let acts = |_: &_| (self.is_busy || self.rng.u8(..4) == 0) && self.reading && !machine.kernel_hangs;
        if let Some(kernel) = machine.kernel.as_mut().filter(acts) {
            let length = kernel.history.len();
            let ticket = if self.writing && (self.is_busy || self.rng.u8(..3) > 0) {
                let id = if self.is_repetitive { 0 } else { self.rng.u64(..) };
                kernel.history.push(id);
                if kernel.store.format() == vatkeep_store::FORMAT_VERSION {
                    kernel.raised_from.get_or_insert(length);
                }
                self.written_us.extend((!self.is_repetitive).then_some(((length, id), self.now_us)));
                core.append(
                    kernel.tenure,
                    padded(kernel.history.len() - 1, id, self.padding_bytes, self.has_passing_rows),
                )
            } else {
                core.barrier(kernel.tenure)
            };
            let is_write = kernel.history.len() > length;
            let least = self.confirmed.len() + usize::from(is_write);
            kernel.waiting.push_back((ticket, kernel.history.len(), least));
        }
        let before = (machine.ballot_us > 0).then(|| core.status());
        inbox.iter().for_each(|bytes| core.receive(bytes));
        self.wakings += u64::from(core.wake_at() <= self.now_us);
        core.tick(self.now_us);
        let has_saved = |before: Status| {
            let Status { term, leader, .. } = core.status();
            let followed = leader.filter(|&leader| leader != copy).map_or(machine.followed_term, |_| term);
            std::mem::replace(&mut machine.followed_term, followed) != followed || term != before.term
        };
        if before.is_some_and(has_saved) {
            machine.held_until_us = self.now_us + machine.ballot_us;
            return;
        }
        for (lane, slot) in [Lane::Sync, Lane::Maintain, Lane::Read].into_iter().zip(&mut machine.jobs) {
            let hangs = machine.disk_hangs || (machine.checkpoints_hang && lane == Lane::Maintain);
            if let Some((_, job)) = slot.take_if(|(due, _)| *due <= self.now_us && !hangs) {
                self.syncs += u64::from(lane == Lane::Sync);
                core.finish(job.run());
            }
            if slot.is_none() {
                *slot =
                    core.take_job(lane).map(|job| (self.now_us + self.rng.u64(..=2 * machine.sync_us), job));
                self.slowed_pieces +=
                    u64::from(slot.as_ref().is_some_and(|(_, job)| job.throttle().is_some()));
            }
        }
        let (mut burst, mut addressed) = (0, BTreeSet::new());
        while let Some(output) = core.next_output() {
            match (output, &mut machine.kernel) {
                (Output::Send { to, bytes }, kernel) => {
                    self.packets_sent += u64::from(addressed.insert(to));
                    burst += bytes.len();
                    self.largest_burst = self.largest_burst.max(burst);
                    let delay_us =
                        machine.delay_us + if kernel.is_some() { self.leading_delay_us } else { 0 };
                    self.send(copy, to, bytes, (delay_us, machine.loss_per_mille))
                }
                (Output::Lead { tenure, store, copied, dating: (dating, at_us) }, kernel) => {
                    self.told_age = dating.last_record.after_us(self.now_us - at_us);
                    self.told_copied.push(copied);
                    assert!(
                        machine.format >= self.confirmed_format,
                        "a program leads that cannot read the log"
                    );
                    assert!(store.format() >= self.confirmed_format, "a kernel is told of an earlier format");
                    // It may have been deposed again within this step.
                    if let Status { role: Role::Leader, term, .. } = core.status() {
                        assert_eq!(
                            *self.leaders.entry(term).or_insert(copy),
                            copy,
                            "two copies led in one term"
                        );
                    }
                    *kernel = Kernel::boot(tenure, &store).map_err(|error| core.fail(tenure, error)).ok();
                    kernel.iter().for_each(|kernel| self.check_age(kernel));
                }
                (Output::Durable { ticket }, Some(kernel)) => self.check(kernel, ticket),
                (Output::Checkpointed, Some(kernel)) => _ = kernel.reader.advance(),
                (Output::Stopped { .. }, kernel) => *kernel = None,
                (Output::Note(text), _) => {
                    if std::env::var_os("COPIES_NOTES").is_some() {
                        println!("{} ms, copy {copy}: {text}", self.now_us / 1000);
                    }
                    self.notes.push(text);
                }
                (Output::Notice(bytes), _) => self.notices.push((copy, bytes)),
                (Output::Incarnation(number), _) => self.incarnations.push((copy, number)),
                (Output::Redial { to }, _) => _ = self.redials.insert((copy, to)),
                (Output::Written { .. }, _) => self.told_written += 1,
                (Output::SpaceLow(true), _) => self.told_space_low += 1,
                _ => {}
            }
        }
    }

    fn check_age(&self, kernel: &Kernel) {
        let last = kernel.history.iter().copied().enumerate().next_back();
        if let Some(written_us) = last.and_then(|last| self.written_us.get(&last)) {
            let (age_us, told) = (self.now_us - written_us, self.told_age);
            assert!(
                (told.least_us..=told.most_us).contains(&age_us),
                "a record {age_us} us old is called {told:?}"
            );
        }
    }

    fn check(&mut self, kernel: &mut Kernel, durable: u64) {
        while let Some((_, length, known)) = kernel.waiting.pop_front_if(|waiting| waiting.0 <= durable) {
            assert!(length >= known, "a stale or forgetful leader answered from {length} of {known} records");
            let shared = length.min(self.confirmed.len());
            assert!(kernel.history[..shared] == self.confirmed[..shared], "two histories were confirmed");
            self.confirmed.extend(&kernel.history[shared..length]);
            if kernel.raised_from.is_some_and(|from| from < length) {
                self.confirmed_format = self.confirmed_format.max(kernel.store.format());
            }
        }
    }

    fn send(&mut self, from: u64, to: u64, bytes: Bytes, sender: (u64, u32)) {
        let receiver =
            self.machines.get(&to).map_or((0, 0), |machine| (machine.delay_us, machine.loss_per_mille));
        let (mut extra_us, loss_per_mille) = (sender.0 + receiver.0, sender.1 + receiver.1);
        extra_us += self.distances_us.get(&(from.min(to), from.max(to))).unwrap_or(&0);
        if loss_per_mille > 0 {
            let (is_lost, clear_at_us) =
                (self.rng.u32(..1000) < loss_per_mille, self.clear_at_us.entry((from, to)).or_default());
            *clear_at_us = (*clear_at_us).max(self.now_us + extra_us * if is_lost { 4 } else { 1 });
            extra_us = *clear_at_us - self.now_us;
        }
        if let Some(machine) = self.machines.get_mut(&to).filter(|machine| machine.bytes_per_ms > 0) {
            machine.bytes_sent_to += bytes.len() as u64;
            machine.link_free_at_us =
                machine.link_free_at_us.max(self.now_us) + bytes.len() as u64 * 1000 / machine.bytes_per_ms;
            extra_us += machine.link_free_at_us - self.now_us;
        }
        self.largest_message = self.largest_message.max(bytes.len());
        let prompt = (self.rng.u32(..1000) >= self.mishaps_per_mille).then_some(self.delay_us + extra_us);
        let late = (self.rng.u32(..1000) < self.mishaps_per_mille).then(|| self.rng.u64(..3_000_000));
        for delay_us in prompt.into_iter().chain(late) {
            self.messages_sent += 1;
            self.in_flight.insert((self.now_us + delay_us, self.messages_sent), (from, to, bytes.clone()));
        }
    }
}
