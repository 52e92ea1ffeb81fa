//! Drives the kernels and carries their streams. A kernel's turn ends with its record on disk, so whatever it put
//! out may be handed over at once; the receiver holds it only in memory until its own turn.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use vatkeep_abi::{Level, Time};
use vatkeep_kernel::{
    Boot, Limits, LinkError, MachineTime, Now, Output, Recovery, Reply, Request, RequestId, Start, Want,
    admin::UrlId,
};
use vatkeep_wire::{Incarnation, KernelId};

use crate::{
    Kernel,
    disk::{Checkpoint, Disk},
    program::Programs,
};

/// 2030-01-01.
const EPOCH_MS: u64 = 1_893_456_000_000;
const TURN_US: u64 = 200;
const BATCH_BYTES: usize = 64 << 10;
/// Turns with no time passing before a world is taken to be stuck in a loop.
const MAX_TURNS: usize = 10_000_000;
/// How long a test waits for an answer before it fails.
pub(crate) const PATIENCE: Duration = Duration::from_secs(3600);

struct Member {
    kernel: Option<vatkeep_kernel::Kernel>,
    disk: Rc<RefCell<Disk>>,
    incarnation: Incarnation,
    /// How far its wall clock is ahead, and how many machines it has had before this one.
    clock_skew_ms: i64,
    moves: u8,
    /// It has had input since its last turn, or had more to do then.
    due: bool,
    /// How many traps it had when it last logged an error.
    traps: u64,
    /// What outlasts its disk, as `urls.revoked` does: the deeds of pinned URLs, their doubts, and the URLs that were revoked.
    deeds: Vec<Vec<u8>>,
    doubts: Vec<u64>,
    /// The boots that lacked only the lists of release 0.7.
    restores_of_0_7: Vec<u64>,
    revoked: BTreeSet<UrlId>,
}

#[derive(Default)]
pub(crate) struct Network {
    limits: Limits,
    members: Vec<Member>,
    /// Pairs, the lower first.
    links: BTreeSet<(Kernel, Kernel)>,
    cuts: BTreeSet<(Kernel, Kernel)>,
    /// Pairs whose handshake was refused. They try again once a kernel has booted or changed its mode.
    refused: BTreeSet<(Kernel, Kernel)>,
    elapsed_us: u64,
    boots: u64,
    next_turn: usize,
    next_request: u64,
    unanswered: BTreeMap<RequestId, (Kernel, Request)>,
    pub replies: BTreeMap<RequestId, Reply>,
    pub logs: Vec<String>,
    pub programs: Programs,
    forbids_traps: bool,
}

fn pair(a: Kernel, b: Kernel) -> (Kernel, Kernel) {
    (a.min(b), a.max(b))
}

fn member(id: KernelId) -> Kernel {
    Kernel(u64::from_be_bytes(id.0) as usize - 1)
}

impl Network {
    pub fn new(limits: Limits) -> Self {
        // A test's references last as long as the test, like those of a client that pins every URL.
        let lease_ms = 100 * 365 * 24 * 3_600_000;
        Self { limits: Limits { lease_ms, ..limits }, ..Self::default() }
    }

    pub fn forbid_traps(&mut self, are_forbidden: bool) {
        self.forbids_traps = are_forbidden;
    }

    /// The kernel logs an error for each trap.
    fn check_traps(&mut self, kernel: Kernel, errors: &[String]) {
        let traps = self.running(kernel).status().counters.cranks_trapped;
        let before = std::mem::replace(&mut self.members[kernel.0].traps, traps);
        assert!(!self.forbids_traps || traps == before, "a crank trapped at {kernel:?}: {errors:?}");
    }

    pub fn now(&self) -> Now {
        Now { wall: Time(EPOCH_MS + self.elapsed_us / 1000), steady_us: self.elapsed_us }
    }

    fn now_at(&self, kernel: Kernel) -> Now {
        let now = self.now();
        Now { wall: Time(now.wall.0.saturating_add_signed(self.members[kernel.0].clock_skew_ms)), ..now }
    }

    pub fn skew_clock(&mut self, kernel: Kernel, skew_ms: i64) {
        let member = &mut self.members[kernel.0];
        (member.clock_skew_ms, member.due) = (skew_ms, true);
    }

    /// The machine that it next starts on knows nothing of the last.
    pub fn change_machine(&mut self, kernel: Kernel) {
        self.crash(kernel);
        let member = &mut self.members[kernel.0];
        (member.moves, member.incarnation) = (member.moves.wrapping_add(1), Incarnation(0));
    }

    fn all(&self) -> impl Iterator<Item = Kernel> + use<> {
        (0..self.members.len()).map(Kernel)
    }

    fn is_up(&self, kernel: Kernel) -> bool {
        self.members[kernel.0].kernel.is_some()
    }

    #[track_caller]
    pub fn running(&mut self, kernel: Kernel) -> &mut vatkeep_kernel::Kernel {
        let now = self.now_at(kernel);
        let running =
            self.members[kernel.0].kernel.as_mut().expect("this kernel has crashed; restart it first");
        running.set_time(now);
        running
    }

    /// The kernel, which is about to be given input.
    fn input(&mut self, kernel: Kernel) -> &mut vatkeep_kernel::Kernel {
        self.members[kernel.0].due = true;
        self.running(kernel)
    }

    fn roster(&self, of: Kernel) -> Vec<KernelId> {
        self.all().filter(|&other| other != of).map(Kernel::id).collect()
    }

    /// They are `k0`, `k1` and so on.
    fn name_members(&mut self, at: Kernel) {
        let names = Vec::from_iter(self.all().map(|it| (it.id(), format!("k{}", it.0))));
        self.input(at).set_names(&Vec::from_iter(names.iter().map(|(id, name)| (*id, &**name))));
    }

    pub fn add(&mut self) -> Kernel {
        let added = Kernel(self.members.len());
        self.members.push(Member {
            kernel: None,
            traps: 0,
            disk: Rc::default(),
            incarnation: Incarnation(0),
            clock_skew_ms: 0,
            moves: 0,
            due: false,
            deeds: Vec::new(),
            doubts: Vec::new(),
            restores_of_0_7: Vec::new(),
            revoked: BTreeSet::new(),
        });
        for kernel in self.all() {
            if self.is_up(kernel) {
                let roster = self.roster(kernel);
                self.input(kernel).set_roster(&roster);
                self.name_members(kernel);
            }
        }
        self.reincarnate(added, Disk::default());
        added
    }

    fn boot(&mut self, kernel: Kernel, start: Start) {
        assert!(!self.is_up(kernel), "this kernel is already running");
        self.boots += 1;
        self.refused.clear();
        let mut entropy = [0; 32];
        entropy[..8].copy_from_slice(&self.boots.to_le_bytes());
        let boot = Boot { id: kernel.id(), now: self.now_at(kernel), entropy, key: [0; 32], start };
        let machine = MachineTime { clock: [self.members[kernel.0].moves; 16], us: self.elapsed_us };
        let disk = self.members[kernel.0].disk.clone();
        let mut recovery =
            Recovery::new(Box::new(Checkpoint(disk.clone())), self.programs.vm(), self.limits, boot)
                .running_0_6_modules()
                .on_machine(Some(machine));
        for record in &disk.borrow().log {
            recovery.replay(record).expect("the log is whole");
        }
        let mut running = recovery.boot(&self.roster(kernel)).expect("the store is the kernel's own");
        if matches!(start, Start::NewIncarnation { after } if after > Incarnation(0)) {
            running.greet_every_member();
            if disk.borrow().has_copy_of_0_7 {
                running.suspend_urls("the backup is of release 0.7");
                self.members[kernel.0].restores_of_0_7.push(running.branches().0);
            }
        }
        running.recall_doubts_of_sketches(&self.members[kernel.0].doubts);
        self.members[kernel.0].incarnation = running.status().incarnation;
        self.members[kernel.0].kernel = Some(running);
        self.members[kernel.0].traps = 0;
        self.name_members(kernel);
        self.offer_deeds(kernel, true);
        self.commit(kernel);
        self.members[kernel.0].due = true;
        for (id, (to, request)) in self.unanswered.clone() {
            if to == kernel {
                self.input(kernel).request(id, request);
            }
        }
    }

    pub fn restart(&mut self, kernel: Kernel) {
        self.boot(kernel, Start::Resume);
    }

    pub fn crash(&mut self, kernel: Kernel) {
        self.members[kernel.0].kernel = None;
        self.all().for_each(|other| self.disconnect(kernel, other));
    }

    pub fn set_copy_of_0_7(&mut self, kernel: Kernel, has_one: bool) {
        self.members[kernel.0].disk.borrow_mut().has_copy_of_0_7 = has_one;
        self.members[kernel.0].due = true;
    }

    pub fn backup(&self, kernel: Kernel) -> Disk {
        self.members[kernel.0].disk.borrow().clone()
    }

    pub fn start_on(&mut self, kernel: Kernel, disk: Disk, start: Start) {
        self.crash(kernel);
        self.members[kernel.0].disk = Rc::new(RefCell::new(disk));
        self.boot(kernel, start);
    }

    pub fn reincarnate(&mut self, kernel: Kernel, disk: Disk) {
        self.start_on(kernel, disk, Start::NewIncarnation { after: self.members[kernel.0].incarnation });
    }

    pub fn cut(&mut self, a: Kernel, b: Kernel) {
        self.cuts.insert(pair(a, b));
        self.disconnect(a, b);
    }

    pub fn heal(&mut self) {
        self.cuts.clear();
    }

    fn disconnect(&mut self, a: Kernel, b: Kernel) {
        if self.links.remove(&pair(a, b)) {
            for (kernel, peer) in [(a, b), (b, a)] {
                if self.is_up(kernel) {
                    self.input(kernel).disconnect(peer.id());
                }
            }
        }
    }

    fn connect(&mut self, a: Kernel, b: Kernel) {
        let hellos = [(a, b), (b, a)].map(|(kernel, peer)| {
            let hello = self.running(kernel).greet(peer.id());
            self.commit(kernel);
            hello
        });
        // What a copied store still waits for, and whether it still only probes.
        let progress = |network: &mut Self| {
            [a, b].map(|kernel| {
                (network.running(kernel).status().mode, network.running(kernel).history().only_probes())
            })
        };
        let before = progress(self);
        let first = self.input(a).connect(b.id(), hellos[0], hellos[1]);
        let second = self.input(b).connect(a.id(), hellos[1], hellos[0]);
        self.links.insert((a, b));
        let Err(error) = first.and(second) else { return };
        self.refuse(a, b, &error);
        if before != progress(self) {
            self.refused.clear();
        } else if error != LinkError::Stale {
            self.refused.insert((a, b));
        }
    }

    fn refuse(&mut self, a: Kernel, b: Kernel, error: &LinkError) {
        assert!(!matches!(error, LinkError::Violation(_)), "{a:?} and {b:?} fell out: {error}");
        self.disconnect(a, b);
    }

    /// Returns whether it tried any link.
    fn dial(&mut self) -> bool {
        let mut changed = false;
        for a in self.all() {
            for b in self.all().skip(a.0 + 1) {
                let free =
                    [&self.links, &self.cuts, &self.refused].iter().all(|pairs| !pairs.contains(&(a, b)));
                if free && self.is_up(a) && self.is_up(b) {
                    let want = self.running(a).want(b.id()).max(self.running(b).want(a.id()));
                    if want != Want::Nothing {
                        self.connect(a, b);
                        changed = true;
                    }
                }
            }
        }
        changed
    }

    fn offer_deeds(&mut self, kernel: Kernel, is_boot: bool) {
        let Member { deeds, revoked, restores_of_0_7, .. } = &self.members[kernel.0];
        if !deeds.is_empty() {
            let (deeds, revoked) = (deeds.clone(), revoked.clone());
            let standing =
                vatkeep_kernel::Standing { excused: restores_of_0_7.clone(), ..Default::default() };
            self.input(kernel).recall_deeds(&deeds, is_boot.then_some(&revoked), |_| standing.clone());
        }
    }

    fn commit(&mut self, kernel: Kernel) {
        let news = self.running(kernel).take_url_news().unwrap_or_default();
        self.members[kernel.0].deeds.extend(news.deeds);
        self.members[kernel.0].doubts.extend(news.doubts);
        self.members[kernel.0].revoked.extend(news.revoked);
        if news.wants_deeds {
            self.offer_deeds(kernel, false);
        }
        let sealed = self.running(kernel).seal();
        let mut batches = Vec::new();
        for peer in self.all() {
            if self.links.contains(&pair(kernel, peer)) {
                let running = self.running(kernel);
                batches
                    .extend(std::iter::from_fn(|| Some((peer, running.outgoing(peer.id(), BATCH_BYTES)?))));
            }
        }
        if sealed.record.is_some_and(|record| self.members[kernel.0].disk.borrow_mut().append(record)) {
            self.input(kernel).checkpointed();
        }
        let mut errors = Vec::new();
        for output in sealed.outputs {
            match output {
                Output::Reply(id, reply) => {
                    self.input(kernel).reply_left(id);
                    self.unanswered.remove(&id);
                    self.replies.insert(id, reply);
                }
                Output::Ack(peer, ack) => {
                    self.deliver(kernel, member(peer), |to| to.acknowledge(kernel.id(), ack))
                }
                Output::Close(peer, error) => self.refuse(kernel, member(peer), &error),
                Output::Log { vat, level, text } => {
                    errors.extend((level == Level::Error).then(|| format!("{vat}: {text}")));
                    println!("{vat}: {text}");
                    self.logs.push(format!("{vat}: {text}"));
                }
                Output::Alarm(text) => println!("alarm at {kernel:?}: {text}"),
            }
        }
        if !errors.is_empty() {
            self.check_traps(kernel, &errors);
        }
        for (peer, batch) in batches {
            self.deliver(kernel, peer, |to| to.receive(kernel.id(), batch));
        }
    }

    fn deliver(
        &mut self,
        from: Kernel,
        to: Kernel,
        hand_over: impl FnOnce(&mut vatkeep_kernel::Kernel) -> Result<(), LinkError>,
    ) {
        if self.links.contains(&pair(from, to))
            && let Err(error) = hand_over(self.input(to))
        {
            self.refuse(from, to, &error);
        }
    }

    fn wake_at(&self, kernel: Kernel) -> Option<u64> {
        let member = &self.members[kernel.0];
        let running = member.kernel.as_ref()?;
        if member.due { Some(self.elapsed_us) } else { running.wake_at() }
    }

    fn turn(&mut self, kernel: Kernel) {
        self.members[kernel.0].due = self.running(kernel).work(TURN_US);
        self.commit(kernel);
    }

    pub fn step(&mut self) -> bool {
        let count = self.members.len();
        let mut order = (0..count).map(|offset| Kernel((self.next_turn + offset) % count));
        let due = order.find(|&kernel| self.wake_at(kernel).is_some_and(|at| at <= self.elapsed_us));
        if let Some(kernel) = due {
            self.next_turn = kernel.0 + 1;
            self.turn(kernel);
        }
        self.dial() || due.is_some()
    }

    pub fn run(&mut self) {
        assert!((0..MAX_TURNS).any(|_| !self.step()), "the vats never stop, though no time passes");
    }

    /// Stops early, when all is quiet, if `done`.
    pub fn advance(&mut self, span: Duration, done: impl Fn(&Self) -> bool) {
        let end_us = self.elapsed_us + span.as_micros() as u64;
        self.run();
        while self.elapsed_us < end_us && !done(self) {
            self.elapsed_us = self.all().filter_map(|kernel| self.wake_at(kernel)).fold(end_us, u64::min);
            self.run();
        }
    }

    /// `request` is given a number that no other has.
    pub fn submit(&mut self, kernel: Kernel, request: impl FnOnce(u64) -> Request) -> RequestId {
        self.next_request += 1;
        let (id, request) = (RequestId(self.next_request), request(self.next_request));
        if self.is_up(kernel) {
            self.input(kernel).request(id, request.clone());
        }
        self.unanswered.insert(id, (kernel, request));
        id
    }

    #[track_caller]
    pub fn wait(&mut self, id: RequestId) -> Reply {
        self.advance(PATIENCE, |network| network.replies.contains_key(&id));
        self.replies
            .remove(&id)
            .expect("no answer within an hour; heal cuts, restart kernels, or `advance` first")
    }

    pub fn ask(&mut self, kernel: Kernel, request: Request) -> Reply {
        let id = self.submit(kernel, |_| request);
        while self.members[kernel.0].due && self.is_up(kernel) && !self.replies.contains_key(&id) {
            self.turn(kernel);
        }
        self.replies.remove(&id).unwrap_or_else(|| self.wait(id))
    }
}
