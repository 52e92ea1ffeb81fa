//! The muster: after a start through which no copy has stayed up, a kernel hears from its members before it runs or answers
//! anything.
//!
//! Its disks may have been rolled back, and only a member's hello can show that. Links open meanwhile, but nothing is taken
//! from them and no mark is given, so a store that is then fenced has left no trace. A member is *silent* while it has no
//! connection. A failed dial excuses no one, since the member may be able to dial us.
//!
//! Members that the kernel has business with are dialled at once, for links. The others are only [asked](asking) for a hello.
//! A member that asks us shows its own, so a pair that starts together greets once.

mod asking;

use std::collections::BTreeSet;

use vatkeep_kernel::{Output, Refusal, Reply, Request, RequestId, StreamId, Want};
use vatkeep_link::{ConnId, Message};
use vatkeep_wire::KernelId;

use self::asking::Asking;
use crate::{Engine, sessions::Stage};

/// Silent members get this many beats from the last first dial. Time is counted in beats, so that a process which stalls does not use it up.
const BEATS: u32 = 20;
const BEAT_US: u64 = 50_000;
/// A first dial that gets through earns the rest this many, since they may be waiting only for our own processors.
const SPARE_BEATS: u32 = 5;
/// No member holds it up for longer after that dial, whatever it does with its connections.
const MOST_BEATS: u32 = 200;
const FEW_MEMBERS: usize = 32;
/// About how much memory the requests that wait may take.
const HELD_BYTES: usize = 64 << 20;
const REQUEST_BYTES: usize = 512;

enum Held {
    Request(StreamId, RequestId, Request),
    Cancel(RequestId),
}

pub(crate) struct Muster {
    unheard: BTreeSet<KernelId>,
    /// Those of them whose first dial has not ended.
    untried: BTreeSet<KernelId>,
    /// Those that are dialled as for a link.
    wanted: BTreeSet<KernelId>,
    asking: Asking,
    beats: u32,
    /// For those that are silent.
    beats_left: u32,
    beat_at_us: u64,
    /// For connections that only exchange hellos. They wait for the next beat.
    put_off: Vec<(ConnId, Message)>,
    /// The end of the beat in which the last of those left.
    sent_at_us: u64,
    held: Vec<Held>,
    /// The requests among those that have not been cancelled.
    open: BTreeSet<RequestId>,
    held_bytes: usize,
}

impl Muster {
    fn new(now_us: u64, us: KernelId, wanted: &[KernelId], others: Vec<KernelId>) -> Self {
        let unheard = BTreeSet::from_iter(wanted.iter().chain(&others).copied());
        Self {
            wanted: wanted.iter().copied().collect(),
            asking: Asking::new(us, others),
            untried: unheard.clone(),
            unheard,
            beats: 0,
            beats_left: BEATS,
            beat_at_us: now_us + BEAT_US,
            put_off: Vec::new(),
            sent_at_us: 0,
            held: Vec::new(),
            open: BTreeSet::new(),
            held_bytes: 0,
        }
    }

    pub fn add(&mut self, member: KernelId) {
        if self.unheard.insert(member) {
            self.asking.add(member);
        }
    }

    pub fn strike_off(&mut self, member: KernelId) {
        self.unheard.remove(&member);
        self.asking.strike_off(member);
    }

    /// A dial has ended, with the member's hello or without.
    pub fn note_end(&mut self, now_us: u64, member: KernelId, was_answered: bool) {
        if was_answered {
            self.asking.note_answer(now_us, member);
        } else {
            self.asking.note_failure(now_us, member);
        }
    }

    pub fn note_dial(&mut self, member: KernelId, got_through: bool) {
        if self.untried.remove(&member) && got_through && self.beats_left > 0 {
            self.beats_left = self.beats_left.max(SPARE_BEATS);
        }
    }

    pub fn hold(&mut self, stream: StreamId, id: RequestId, request: Request) -> Result<(), Refusal> {
        if self.held_bytes > HELD_BYTES {
            return Err(Refusal::Unavailable(
                "this kernel has just started, and is greeting its peers".into(),
            ));
        }
        if let Request::Call { args, .. } = &request {
            self.held_bytes += args.body.len() + size_of_val(&args.refs[..]);
        }
        self.held_bytes += REQUEST_BYTES;
        self.held.push(Held::Request(stream, id, request));
        self.open.insert(id);
        Ok(())
    }

    pub fn cancel(&mut self, id: RequestId) {
        self.held.extend(self.open.take(&id).map(Held::Cancel));
    }

    pub fn wake_at(&self) -> u64 {
        self.asking.wake_at().map_or(self.beat_at_us, |at_us| at_us.min(self.beat_at_us))
    }

    /// Returns whether it is over.
    fn advance(&mut self, now_us: u64, has_connection: impl Fn(KernelId) -> bool) -> bool {
        if self.beat_at_us <= now_us {
            self.beat_at_us = (self.beat_at_us + BEAT_US).max(now_us + BEAT_US / 2);
            self.beats_left = self.beats_left.saturating_sub(1);
            self.beats += 1;
        }
        if !self.asking.has_dialled_all() {
            (self.beats, self.beats_left) = (0, BEATS);
        } else if self.beats_left == 0 && !self.asking.expects_an_answer() {
            for member in Vec::from_iter(self.unheard.iter().copied().filter(|it| !has_connection(*it))) {
                self.strike_off(member);
            }
        }
        self.unheard.is_empty() || self.beats >= MOST_BEATS
    }
}

impl Engine {
    /// Every request gets one [`crate::Action::Reply`], unless it is cancelled or the engine is dropped.
    pub fn request(&mut self, id: RequestId, request: Request) {
        self.request_on(StreamId::default(), id, request);
    }

    pub fn request_on(&mut self, stream: StreamId, id: RequestId, request: Request) {
        self.committer.spacing.note_input(self.now_us, 1);
        if let Err(error) = self.take_any_release(&request) {
            self.is_ready = true;
            return self.gate.hold_output(Output::Reply(id, Reply::Admin(Box::new(Err(error)))));
        }
        let Some(muster) = &mut self.muster else { return self.kernel_mut().request_on(stream, id, request) };
        if let Err(refusal) = muster.hold(stream, id, request) {
            self.gate.hold_output(Output::Reply(id, Reply::Refused(refusal)));
            self.is_ready = true;
        }
    }

    pub fn cancel_request(&mut self, id: RequestId) {
        match &mut self.muster {
            Some(muster) => muster.cancel(id),
            None => self.kernel.cancel_request(id),
        }
    }

    pub fn is_mustering(&self) -> bool {
        self.muster.is_some()
    }

    /// The muster is over, and no member has fenced the kernel.
    pub fn has_mustered(&self) -> bool {
        !self.is_mustering() && self.kernel.history().is_running()
    }

    /// No machine has taken a dial's connection yet, as a near one would have.
    pub fn dial_is_untaken(&mut self, peer: KernelId) {
        self.muster.iter_mut().for_each(|muster| muster.asking.note_untaken(peer));
    }

    /// Whether a muster has yet to hear the peer.
    pub fn musters(&self, peer: KernelId) -> bool {
        self.muster.as_ref().is_some_and(|muster| muster.unheard.contains(&peer))
    }

    pub(crate) fn musters_by_link(&self, peer: KernelId) -> bool {
        self.musters(peer) && self.muster.as_ref().is_some_and(|muster| muster.wanted.contains(&peer))
    }

    pub(crate) fn next_to_ask(&mut self) -> Option<KernelId> {
        let has_connection = |peer| self.peers.get(&peer).is_some_and(|state| !state.conns.is_empty());
        self.muster.as_mut()?.asking.next_due(self.now_us, has_connection)
    }

    /// With copies, a greeting waits for a record. That costs more than its handshake, unless many share it.
    pub(crate) fn gather_hellos(&mut self) {
        let is_worth_it = self.options.read_barrier && self.roster.len() > FEW_MEMBERS;
        let Some(muster) = self.muster.as_mut().filter(|_| is_worth_it) else { return };
        let opens_no_link = |(conn, _): &mut (ConnId, Message)| {
            self.sessions.get(conn).is_some_and(|it| matches!(it.stage, Stage::Asked | Stage::Refused))
        };
        muster.put_off.extend(self.unsealed.extract_if(.., opens_no_link));
        if muster.sent_at_us != muster.beat_at_us && !muster.put_off.is_empty() {
            muster.sent_at_us = muster.beat_at_us;
            self.unsealed.append(&mut muster.put_off);
        }
    }

    pub(crate) fn begin_muster(&mut self) {
        let witnesses = self.kernel.history().witnesses();
        let is_wanted = |peer: &&KernelId| match self.kernel.want(**peer) {
            Want::Nothing => false,
            Want::Table => !self.kernel.has_yet_to_greet(**peer),
            Want::Owed => true,
        };
        let (wanted, others): (Vec<KernelId>, _) = witnesses.iter().partition(is_wanted);
        self.muster = (!witnesses.is_empty()).then(|| Muster::new(self.now_us, self.id, &wanted, others));
        for peer in witnesses {
            self.read_want(peer);
            self.peers[&peer].is_only_mustered = true;
        }
        for (rank, peer) in (0..).zip(wanted) {
            self.dialler.schedule(peer, Some(self.now_us + rank));
        }
    }

    pub(crate) fn advance_muster(&mut self) {
        let has_connection = |peer| self.peers.get(&peer).is_some_and(|state| !state.conns.is_empty());
        let is_over = |muster: &mut Muster| {
            muster.advance(self.now_us, has_connection) || !self.kernel.history().is_running()
        };
        let Some(muster) = self.muster.take_if(is_over) else { return };
        self.unsealed.splice(..0, muster.put_off);
        self.give_marks();
        for held in muster.held {
            match held {
                Held::Request(stream, id, request) => self.request_on(stream, id, request),
                Held::Cancel(id) => self.cancel_request(id),
            }
        }
    }
}
