//! The owner of peers, and of the pairs of incarnations that streams and peer tables belong to.
//!
//! A peer has at most one live pair, and only its own handshake makes one. A pair that has ended never carries
//! anything again, so nothing meant for one incarnation can reach another.

mod account;
mod canvass;
mod doubt;
mod drainable;
mod drains;
mod ending;
mod expiry;
mod fetching;
mod handshake;
mod inbound;
mod mail;
mod needs;
mod origins;
mod outbound;
mod outbox;
mod passing;
mod planting;
mod readdress;
mod reconcile;
mod repair;
mod wants;

mod roll_call;
mod rows;
mod strays;
mod surcharges;
mod tables;
mod turned_away;

use std::{
    collections::VecDeque,
    ops::{Deref, Index, IndexMut},
    rc::Rc,
};

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use vatkeep_abi::{Code, Moment, Rejection};
use vatkeep_wire::{Ack, Batch, Incarnation, KernelId, Mark, Receipt, trace::Party};

use crate::{
    History, Output,
    cycles::Cycles,
    mail::{FollowUp, ToKernel, ToVats},
    room::long_part,
    schedule::{Pacers, Source},
    state::{
        Backing, Decider, Drainable, Given, Group, Kind, Load, Meta, Object, ObjectId, PairId, PairRow,
        PairTables, PromiseId, SavedPair, Standing, Work,
    },
    step::{ReadOnly, step},
    vats::VatPart,
};

pub(crate) use account::ANSWERS_SHARE;
pub(crate) use doubt::is_loss;
pub(crate) use expiry::{LEAST_PATIENCE_MS, expired};
pub(crate) use inbound::Head;
pub(crate) use outbox::MAX_ENTRY_BYTES;
pub(crate) use reconcile::Tally;
pub(crate) use rows::PairRows;

/// A pair with this incarnation becomes that of the first one that its peer shows, or that anyone names.
const WHOEVER_ANSWERS: Incarnation = Incarnation(0);

/// What lasts only as long as one connection.
pub(crate) struct Link {
    /// The first of our entries that the peer lacked when it greeted us.
    first: u64,
    /// That of the peer's mark in our hello.
    shown_branch: Option<u64>,
    /// A batch has come, and its mark is saved.
    is_marked: bool,
    /// The next entry to hand out, and the key of the chunk that holds it, once that has been found.
    next: u64,
    next_chunk: Option<u64>,
    /// The last entry that a sealed record covers, and the mark of the last record that changed the pair, which lists that mark
    /// among those given. None until the connection itself has been sealed.
    sealed: Option<(u64, Mark)>,
    /// This boot's, as the peer's marks name it.
    branch: u64,
    inbox: VecDeque<Batch>,
    inbox_bytes: usize,
    /// The number that the next batch must start with.
    expected: u64,
    /// What we last acknowledged on this connection.
    acknowledged: Option<u64>,
    /// Entries that the peer says it has yet to send.
    backlog: u64,

    /// The fewest entries that the outbox has had during this connection.
    shortest_outbox: u64,
    unread: expiry::Unread,
    given: Given,
    /// Our position when an entry or an acknowledgement last came. Nothing comes once our memory has been rolled back.
    heard_at: u64,
}

pub(crate) struct Pair {
    pub row: PairRow,
    /// Where its peer is in [`Peers::by_id`], from which none is removed.
    peer_place: usize,
    pub link: Option<Link>,
    changed: bool,
    /// The newest entries, not yet made into a chunk.
    tail: Vec<u8>,
    tail_count: u32,
    /// As [`crate::state::Chunk::expiries`].
    tail_expiries: smallvec::SmallVec<[(u32, u32); 2]>,
    /// When the first unacknowledged entry was made, if there is one.
    pub oldest: Moment,
    longest_wait: expiry::LongestWait,
    /// It has carried a call with an expiry, so an outage is looked for, and dialled through, even while nothing is owed.
    is_watched: bool,
    /// Since when those dials have made no link.
    down_since: Option<Moment>,
    last_urgent: u64,
    /// Whether it has been given a call or an outcome since boot, and whether a call by name.
    has_messages: bool,
    has_calls_by_name: bool,
    /// The number of the last of our claims that the peer has answered since boot.
    last_claim_answered: u64,
    /// See [`SavedPair::generation`].
    generation: Option<u32>,
    /// A refuted rumour that its imports have their fingerprints from.
    forerunner: Option<PairId>,
    /// An acknowledgement that has not been saved yet.
    heard: Option<Ack>,
    awaits_trim: bool,
    /// The size of the last send that found no room, unless the outbox has been emptied since.
    pub refused_bytes: std::cell::Cell<u64>,
    /// When it last refused a call because the connected peer was behind.
    pub refused_at_us: std::cell::Cell<Option<u64>>,
    pub drainable: Drainable,
    drain: Option<Box<drains::Drain>>,
    /// About how much of its outbox is in long entries, past what a short one takes.
    pub long_bytes: u64,
    pub checks: reconcile::Checks,
}

impl Pair {
    /// How far a connected peer has fallen behind. One that is draining an old backlog has not, however long that is.
    pub fn outbox_growth(&self) -> u64 {
        self.link.as_ref().map_or(0, |link| self.outbox().entries.saturating_sub(link.shortest_outbox))
    }

    fn new(row: PairRow, by_id: &mut IndexMap<KernelId, Peer, FixedState>) -> Self {
        let entry = by_id.entry(row.peer);
        let peer_place = entry.index();
        entry.or_default();
        Self {
            peer_place,
            last_urgent: row.sent,
            has_messages: false,
            has_calls_by_name: false,
            last_claim_answered: 0,
            generation: None,
            forerunner: None,
            row,
            link: None,
            changed: false,
            tail: Vec::new(),
            tail_count: 0,
            tail_expiries: Default::default(),
            oldest: Moment(0),
            longest_wait: Default::default(),
            is_watched: false,
            down_since: None,
            heard: None,
            awaits_trim: false,
            refused_bytes: Default::default(),
            refused_at_us: Default::default(),
            drainable: Drainable::UNTIMED,
            drain: None,
            long_bytes: 0,
            checks: Default::default(),
        }
    }

    pub fn outbox(&self) -> Load {
        Load { entries: self.row.sent - self.row.acknowledged, bytes: self.row.outbox_bytes }
    }

    pub fn party(&self) -> Party {
        Party { id: self.row.peer, incarnation: self.row.incarnation }
    }

    fn is_live(&self) -> bool {
        self.row.standing == Standing::Live
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.row.standing, Standing::Ended(_))
    }

    /// Entries that the peer has for us and we have not taken.
    pub fn inbound_entries(&self) -> u64 {
        self.link
            .as_ref()
            .map_or(0, |link| link.backlog.saturating_add(link.expected - 1 - self.row.received))
    }

    /// Entries that are still to be taken, both ways.
    pub fn backlog_entries(&self) -> u64 {
        self.outbox().entries + self.inbound_entries()
    }

    fn save_mark(&mut self, mark: Mark) {
        if self.row.mark.is_none_or(|saved| saved.position <= mark.position) {
            self.row.mark = Some(mark);
        }
    }
}

#[derive(Default)]
pub(crate) struct Peer {
    pub live: Option<PairId>,
    pub rumoured: Vec<PairId>,
    /// How many unknown incarnations it has named since boot: of each home, those that it says it has met, and the rest.
    met_rumours: crate::Lookup<KernelId, usize>,
    rumours: usize,
    account: account::Account,
}

impl Peer {
    pub fn pairs(&self) -> impl Iterator<Item = PairId> {
        self.live.iter().chain(&self.rumoured).copied()
    }
}

#[derive(Default)]
pub(crate) struct Peers {
    pub pairs: Vec<Pair>,
    pub by_id: IndexMap<KernelId, Peer, FixedState>,
    canvass: canvass::Canvass,
    roll_call: roll_call::RollCall,
    /// Pairs that have ended and may still have imports.
    unswept: Vec<PairId>,
    readdressing: VecDeque<readdress::Readdressing>,
    /// Where the scan for their promises has got to.
    pub lost_from: crate::state::PromiseId,
    changed: Vec<PairId>,
    /// Peers to list in the next sealed batch.
    announced: Vec<KernelId>,
    /// All outboxes of pairs that have not ended.
    pub outbox: Load,
    pub surcharges: surcharges::Surcharges,
    to_trim: Vec<PairId>,
    /// When the outboxes are trimmed even if there is nothing else to log.
    pub trim_at: Option<u64>,
    /// Entries acknowledged or taken since boot.
    drained: u64,
    /// The cost of those that were acknowledged in [drains].
    drained_cost: u64,
    drain_rate: drainable::DrainRate,
    ranges: reconcile::Ranges,
    /// The pair that the last search for an object's exports found one in.
    last_exporter: PairId,
    /// Signing a name is a tenth of taking a call. None changes during a boot.
    recent_names: [Option<vatkeep_wire::Export>; tables::RECENT_NAMES],
    /// By the number of each object.
    pub closings: std::collections::BTreeMap<u64, crate::Closing>,
    /// The objects that a lost list may have closed, while URLs are suspended.
    pub may_be_closed: std::collections::BTreeSet<u64>,
    /// The keys of that table, in the order in which they are forgotten.
    turned_away: VecDeque<(PairId, vatkeep_wire::Question)>,
}

impl Index<PairId> for Peers {
    type Output = Pair;
    fn index(&self, id: PairId) -> &Pair {
        &self.pairs[id.0 as usize]
    }
}

impl IndexMut<PairId> for Peers {
    fn index_mut(&mut self, id: PairId) -> &mut Pair {
        &mut self.pairs[id.0 as usize]
    }
}

impl Peers {
    pub fn live(&self, peer: KernelId) -> Option<PairId> {
        self.by_id.get(&peer)?.live
    }

    /// The pair that a call to the member's grants goes to, unless one has to be made. Calls that wait in a rumoured pair keep
    /// later ones behind them, unless a message in the live one has overtaken them already.
    pub fn present(&self, member: KernelId) -> Option<PairId> {
        let peer = self.by_id.get(&member)?;
        let is_overtaken = peer.live.is_some_and(|live| self[live].has_messages);
        let waiting = peer.rumoured.iter().copied().find(|id| !is_overtaken && self[*id].has_calls_by_name);
        waiting.or_else(|| peer.pairs().next())
    }

    /// The pair with that incarnation, unless it has ended.
    pub fn find(&self, party: Party) -> Option<PairId> {
        self.by_id.get(&party.id)?.pairs().find(|pair| self[*pair].row.incarnation == party.incarnation)
    }

    fn link(&self, peer: KernelId) -> Option<&Link> {
        self[self.live(peer)?].link.as_ref()
    }

    /// The marks of the peer's present connection.
    pub fn given(&self, peer: KernelId) -> Option<&Given> {
        self.link(peer).map(|link| &link.given)
    }
}

pub(crate) struct PairPart {
    peers: Peers,
    db: PairTables,
}

impl Deref for PairPart {
    type Target = Peers;

    fn deref(&self) -> &Peers {
        &self.peers
    }
}

impl PairPart {
    pub fn new(backing: &Rc<Backing>) -> Self {
        Self { peers: Peers::default(), db: PairTables::new(backing) }
    }

    /// For logging, replaying and evicting rows.
    pub fn tables(&mut self) -> &mut dyn Group {
        &mut self.db
    }

    #[inline]
    pub fn rows(&self) -> PairRows<'_> {
        PairRows::new(&self.db)
    }

    pub fn read_only(&mut self) -> (&Peers, ReadOnly<'_, PairTables>) {
        (&self.peers, (&mut self.db).into())
    }
}

step! {
    /// Of the graph's nodes it makes and changes only those that stand for something of a peer's.
    PairStep of kernel.peers: PairPart {
        peers: Peers,
        db: PairTables,
    } sees {
        vats: &'a VatPart = &kernel.vats,
        history: &'a History = &kernel.history,
        cycles: &'a Cycles = &kernel.cycles,
        meta: &'a Meta = &kernel.meta,
        pacers: &'a mut Pacers = &mut kernel.scheduler.pacers,
    }
}

impl PairStep<'_> {
    pub fn load(&mut self) {
        self.db.pairs.keep_resident(&PairId(0));
        self.db.markers.keep_resident(&PairId(0));
        self.load_turned_away();
        self.load_peers();
        self.resume_canvass();
        for pair in &mut self.peers.pairs {
            pair.long_bytes = long_part(pair.outbox().bytes, pair.outbox().entries);
        }
    }

    fn load_peers(&mut self) {
        let peers = &mut self.peers;
        peers.by_id.extend(self.history.members().known().map(|id| (id, Peer::default())));
        self.db.pairs.slice(&PairId(0), usize::MAX, |id, SavedPair { row, given, generation }| {
            self.mail.kernel.extend(given.clone().map(|given| ToKernel::Given(row.peer, given)));
            let mut pair = Pair { generation: *generation, ..Pair::new(row.clone(), &mut peers.by_id) };
            // If the disk was rolled back, a history that it has lost may have sent any of them. For a pair that has
            // never been met, see `doubt_rumours`.
            if std::mem::take(&mut pair.row.open) || row.standing == Standing::Live {
                pair.row.left = pair.row.sent;
            }
            let peer = peers.by_id.entry(row.peer).or_default();
            match row.standing {
                Standing::Live => peer.live = Some(*id),
                Standing::Rumoured { .. } => peer.rumoured.push(*id),
                Standing::Ended(_) => peers.unswept.extend((row.imports.rows > 0).then_some(*id)),
            }
            if !pair.has_ended() {
                peers.outbox = peers.outbox + pair.outbox();
            }
            peers.pairs.push(pair);
        });
        for (pair, id) in peers.pairs.iter_mut().zip(0..).filter(|(pair, _)| pair.outbox().entries > 0) {
            let first = self.db.outbox.get(&(PairId(id), pair.row.first_chunk));
            pair.oldest = first.expect("unacknowledged entries are stored").made;
            pair.has_messages = true;
        }
        // No row says whether calls by name wait in a pair. If any do, it is the one that they would join now.
        for id in peers.by_id.values().filter_map(|peer| peer.pairs().next()) {
            let pair = &mut peers.pairs[id.0 as usize];
            pair.has_calls_by_name = !pair.is_live() && pair.row.awaited > 0;
        }
        self.find_forerunners();
        for id in (0..self.peers.pairs.len() as u32).map(PairId) {
            self.mend_wrapped_count(id);
            let row = &self.peers[id].row;
            if row.first_chunk <= row.acknowledged {
                self.trim_soon(id);
            }
        }
        self.load_drainable();
        self.peers.surcharges = surcharges::Surcharges::load(self.db);
        self.db.watched.keep_resident(&PairId(0));
        self.db.watched.slice(&PairId(0), usize::MAX, |id, ()| self.peers[*id].is_watched = true);
        self.peers.announced.extend(self.peers.by_id.keys());
    }

    /// Goes on keeping what lost peers held before this boot.
    fn resume_canvass(&mut self) {
        for id in (0..self.peers.pairs.len() as u32).map(PairId) {
            if self.peers[id].has_ended() {
                self.keep_pins(id);
            }
        }
    }

    /// What the kernel wants of any of them may have changed.
    pub(crate) fn announce_every_member(&mut self) {
        self.peers.announced.extend(self.peers.by_id.keys().chain(self.history.members().roster()));
    }

    /// A pair whose row is about to change.
    pub(crate) fn pair_mut(&mut self, id: PairId) -> &mut Pair {
        if !std::mem::replace(&mut self.peers[id].changed, true) {
            self.peers.changed.push(id);
            self.log.note_change();
        }
        &mut self.peers[id]
    }

    /// If the member has no pair, it gets one for [`WHOEVER_ANSWERS`].
    fn pair_with_member(&mut self, member: KernelId) -> Result<PairId, Rejection> {
        if let Some(pair) = self.peers.present(member) {
            return Ok(pair);
        }
        let members = self.history.members();
        if members.is_retired(member) || members.has_retired_us(member, members.latest(member)) {
            return Err(crate::graph::broken(Code::PeerRetired));
        }
        if !members.is_member(member) {
            return Err(crate::vats::no_such_grant("its kernel is not on the roster"));
        }
        let id = self.new_pair(member, WHOEVER_ANSWERS, Standing::Rumoured { ping: None });
        self.peers.by_id.entry(member).or_default().rumoured.push(id);
        Ok(id)
    }

    fn new_pair(&mut self, peer: KernelId, incarnation: Incarnation, standing: Standing) -> PairId {
        let generation = self.next_generation(Party { id: peer, incarnation });
        if let Some(id) = self.peers.find(Party { id: peer, incarnation: WHOEVER_ANSWERS }) {
            self.peers.by_id[&peer].rumoured.retain(|other| *other != id);
            let pair = self.pair_mut(id);
            (pair.row.incarnation, pair.row.standing) = (incarnation, standing);
            self.set_generation(id, generation);
            return id;
        }
        let id = PairId(self.peers.pairs.len() as u32);
        let row = PairRow {
            peer,
            incarnation,
            standing,
            sent: 0,
            acknowledged: 0,
            first_chunk: 1,
            outbox_bytes: 0,
            left: 0,
            open: false,
            received: 0,
            mark: None,
            highest_import: 0,
            imports: Default::default(),
            exports: Default::default(),
            awaited: 0,
            claims: 0,
            held: 0,
            overdrafts: Vec::new(),
        };
        self.peers.pairs.push(Pair::new(row, &mut self.peers.by_id));
        self.pair_mut(id);
        self.set_generation(id, generation);
        id
    }

    pub(crate) fn save_pairs(&mut self) {
        while let Some(id) = self.peers.changed.pop() {
            self.close_chunk(id);
            self.time_drain(id);
            let pair = &mut self.peers[id];
            pair.changed = false;
            let peer = pair.row.peer;
            if let Some(link) = &mut pair.link {
                let position = self.meta.position + 1;
                let nonce = self.secrets.nonce(position);
                link.sealed = Some((pair.row.sent, self.history.mark(link.branch, (position, nonce))));
                link.given.note(position, nonce);
            }
            let mut saved = SavedPair { row: pair.row.clone(), given: None, generation: pair.generation };
            let mut before = self.db.pairs.get_mut(&id);
            if let Some(link) = &pair.link {
                let spare = before.as_mut().and_then(|before| before.given.take());
                saved.given.insert(spare.unwrap_or(Given::since(0))).copy(&link.given, link.heard_at);
            }
            match before {
                Some(before) => *before = saved,
                None => self.db.pairs.create(id, saved),
            }
            self.peers.announced.push(peer);
        }
    }

    /// Acknowledges what the sealed batch took, and returns the peers that it concerned.
    pub(crate) fn announce_to_peers(&mut self) -> Vec<KernelId> {
        let mut peers = std::mem::take(&mut self.peers.announced);
        peers.sort_unstable();
        peers.dedup();
        for peer in &peers {
            let Some(id) = self.peers.live(*peer) else { continue };
            self.note_outage(id);
            let pair = &mut self.peers[id];
            let received = pair.row.received;
            if let Some(link) = &mut pair.link
                && link.acknowledged.replace(received) != Some(received)
            {
                let (_, mark) = link.sealed.expect("its connection has been sealed");
                self.outputs.push(Output::Ack(*peer, Ack { received, mark }));
            }
        }
        peers
    }

    #[inline]
    fn breakage(&mut self, id: ObjectId) -> Option<Code> {
        self.graph.breakage(id, self.vats, self.peers)
    }

    #[inline]
    fn must_put_off(&self) -> bool {
        self.vats.has_put_off() || self.log.is_step_full()
    }

    fn waits_for_room(&self, pair: PairId) -> bool {
        self.waits.any_for_room() && self.waits.for_room().any(|(source, _)| source == Source::Peer(pair))
    }

    /// The roster has changed, and has these for the first time.
    pub fn welcome(&mut self, newcomers: Vec<KernelId>) {
        self.canvass(newcomers);
        self.peers.announced.extend(self.peers.by_id.keys());
    }

    fn new_object(&mut self, kind: Kind) -> ObjectId {
        let id = ObjectId(self.ids.draw());
        self.graph.create_object(id, Object::new(self.secrets.branch(), kind));
        id
    }

    fn new_promise(&mut self, decider: Decider) -> PromiseId {
        let id = PromiseId(self.ids.draw());
        self.graph.create_promise(id, decider, None, self.clock.uptime_s());
        id
    }

    fn fire_watches(&mut self, id: ObjectId, code: Code) {
        if self.graph.counts(id.into()).is_some_and(|counts| counts.watched) {
            self.mail.vats.push_back(ToVats::Broken(id, code));
        }
    }

    fn fail_one_way(&mut self, Receipt { vat, label, .. }: Receipt, method: &str, error: Rejection) {
        self.mail.vats.push_back(ToVats::SendFailed {
            vat,
            label,
            method: method.into(),
            error: error.into(),
        });
    }

    fn follow_up(&mut self, mail: FollowUp) {
        self.mail.follow_ups.push_back(mail);
    }

    fn add_job(&mut self, work: Work) {
        self.mail.kernel.push_back(ToKernel::Job(work));
    }

    fn alarm(&mut self, text: String) {
        self.outputs.push(Output::Alarm(text));
    }
}
