//! Handshakes: meeting incarnations and resuming streams.
//!
//! The [history](crate::history) judges the peer's hello first. A handshake is checked in full before it changes any pair.

use vatkeep_abi::Code;
use vatkeep_wire::{Entry, Hello, Incarnation, KernelId, Mark, trace::Party};

use super::{Link, PairStep};
use crate::{
    LinkError, Output,
    mail::ToKernel,
    state::{Given, PairId, Standing},
};

pub(super) const STATE_LOST: Code = Code::PeerRestarted { state_lost: true };
/// How many unknown incarnations a peer may name in one boot, beyond a few for each member.
const SPARE_RUMOURS: usize = 256;
/// And how many of each home that it says it has met, until we meet one. Names that others invent, and it only passes
/// on, cannot use these up.
const MET_RUMOURS: usize = 4;

fn violation<T>(text: &str) -> Result<T, LinkError> {
    Err(LinkError::Violation(text.to_owned()))
}

impl PairStep<'_> {
    pub fn greet(&mut self, peer: KernelId) -> Hello {
        // The peer must be checked against every acknowledgement that we will act on.
        self.peers.live(peer).into_iter().for_each(|pair| self.save_acknowledgement(pair));
        self.history.greet(self.peers, peer)
    }

    /// The last checks of a handshake. `is_later` if it is with a new incarnation.
    pub fn admit_link(&mut self, party: Party, is_later: bool) -> Result<(), LinkError> {
        if is_later && !self.charge_incarnation(party.id) {
            return violation("it has begun too many incarnations, and must wait");
        }
        Ok(())
    }

    /// Takes the place of any earlier connection. Returns whether the pair was not live before.
    pub fn open_link(&mut self, party: Party, ours: Hello, their_received: u64) -> bool {
        let (peer, before) = (party.id, self.peers.live(party.id));
        self.settle_onward(peer);
        self.disconnect(peer);
        let heard_at = self.meta.position;
        let id = match self.peers.find(party) {
            Some(id) if self.peers[id].row.standing == Standing::Live => id,
            rumoured => self.meet_incarnation(peer, party.incarnation, rumoured),
        };
        // What they say they have is skipped but not trimmed: only an acknowledgement comes with their mark.
        let branch = self.history.branch_for(self.secrets, peer);
        let pair = self.pair_mut(id);
        (pair.row.open, pair.down_since) = (true, None);
        pair.link = Some(Link {
            first: their_received + 1,
            shown_branch: ours.mark.map(|mark| mark.branch),
            is_marked: false,
            next: their_received + 1,
            next_chunk: (their_received == pair.row.sent).then_some(their_received + 1),
            sealed: None,
            inbox: Default::default(),
            inbox_bytes: 0,
            expected: pair.row.received + 1,
            acknowledged: None,
            backlog: 0,

            shortest_outbox: pair.outbox().entries,
            unread: Default::default(),
            branch,
            given: Given::since(heard_at + 1),
            heard_at,
        });
        self.begin_drain(id);
        before != Some(id)
    }

    /// Sends what each connection begins with.
    pub fn begin_to_talk(&mut self, peer: KernelId) {
        let id = self.peers.live(peer).expect("it has connected");
        self.reconcile_on_connect(id);
        self.put_question(peer);
        self.call_if_absent(id);
    }

    /// A batch has come that we may not take until its sender runs. That may be a copied store, which waits for us, so we
    /// save its mark, and show that in a new handshake.
    pub(super) fn be_bound(&mut self, id: PairId, mark: Mark) -> Result<(), LinkError> {
        if self.peers[id].link.as_ref().is_some_and(|link| link.shown_branch == Some(mark.branch)) {
            return Ok(());
        }
        self.pair_mut(id).save_mark(mark);
        Err(LinkError::Probe)
    }

    /// Returns how much of our stream the peer has.
    pub fn check_streams(&mut self, peer: KernelId, ours: Hello, theirs: Hello) -> Result<u64, LinkError> {
        let knows_us = theirs.knows == self.history.incarnation();
        // The peer checks the mark that we greeted it with, so that must still be the newest.
        if ours != self.greet(peer) {
            return Err(LinkError::Stale);
        }
        let (received, acknowledged) = if knows_us { (theirs.received, theirs.acknowledged) } else { (0, 0) };
        let pair = self.peers.find(Party { id: peer, incarnation: theirs.incarnation });
        let pair = pair.map(|pair| &self.peers[pair]).filter(|pair| pair.row.standing == Standing::Live);
        let row = pair.map(|pair| &pair.row);
        // An entry that is not yet in a chunk cannot have left.
        let stored = pair.map_or(0, |pair| pair.row.sent - u64::from(pair.tail_count));
        if received > stored || acknowledged > row.map_or(0, |row| row.received) {
            return violation("its stream positions are ahead of ours");
        }
        let trimmed = row.map_or(0, |row| row.acknowledged);
        if received < trimmed {
            return Err(LinkError::PeerRolledBack);
        }
        Ok(received)
    }

    /// The peer has shown an incarnation with which we have no live pair.
    fn meet_incarnation(
        &mut self,
        peer: KernelId,
        incarnation: Incarnation,
        rumoured: Option<PairId>,
    ) -> PairId {
        if let Some(ended) = self.peers.live(peer) {
            let old = self.peers[ended].row.incarnation;
            self.alarm(format!("incarnation {old} of peer {peer} has ended; it is now {incarnation}"));
            self.end_pair(ended, STATE_LOST);
        }
        let id = rumoured.unwrap_or_else(|| self.new_pair(peer, incarnation, Standing::Live));
        self.pair_mut(id).row.standing = Standing::Live;
        self.inherit_drainable(id);
        self.peers.by_id.values_mut().for_each(|source| _ = source.met_rumours.remove(&peer));

        let entry = self.peers.by_id.entry(peer).or_default();
        entry.live = Some(id);
        entry.rumoured.retain(|other| *other != id);
        for other in entry.rumoured.clone() {
            if self.peers[other].row.incarnation < incarnation {
                self.end_rumour(other, STATE_LOST, id);
            } else {
                self.challenge(other, id);
            }
        }
        id
    }

    /// The pair for an incarnation that a third party has named, or why references to it are broken.
    /// `source` is the peer that named it, unless an operator did.
    pub(crate) fn pair_with(&mut self, party: Party, source: Option<PairId>) -> Result<PairId, Code> {
        self.pair_on_word(party, source, false)
    }

    /// With `has_met`, the source says that it has met that incarnation itself.
    pub(super) fn pair_on_word(
        &mut self,
        party: Party,
        source: Option<PairId>,
        has_met: bool,
    ) -> Result<PairId, Code> {
        if let Some(pair) = self.peers.find(party) {
            return Ok(pair);
        }
        if self.history.members().is_retired(party.id)
            || self.history.members().has_retired_us(party.id, party.incarnation)
        {
            return Err(Code::PeerRetired);
        }
        if !self.history.members().is_member(party.id) {
            return Err(Code::NoSuchObject);
        }
        if party.incarnation < self.history.members().latest(party.id) {
            return Err(STATE_LOST);
        }
        // A pair's row lasts for ever, so there is a limit to how many one peer's word can make.
        if let Some(source) = source {
            let (most, source) =
                (SPARE_RUMOURS + 4 * self.history.members().roster().len(), self.peers[source].row.peer);
            let source = self.peers.by_id.entry(source).or_default();
            let (count, most) = match source.met_rumours.entry(party.id).or_default() {
                count if has_met && *count < MET_RUMOURS => (count, MET_RUMOURS),
                _ => (&mut source.rumours, most),
            };
            if *count >= most {
                return Err(Code::NoSuchObject);
            }
            *count += 1;
        }
        let id = self.new_pair(party.id, party.incarnation, Standing::Rumoured { ping: None });
        self.peers.by_id.entry(party.id).or_default().rumoured.push(id);
        if let Some(live) = self.peers.live(party.id) {
            self.challenge(id, live);
        }
        Ok(id)
    }

    /// Tests a rumour of a later incarnation without disturbing the link: the live one cannot answer if it is true.
    fn challenge(&mut self, rumoured: PairId, live: PairId) {
        let ping = self.send(live, &Entry::Ping);
        self.pair_mut(rumoured).row.standing = Standing::Rumoured { ping: Some(ping) };
    }

    pub(super) fn refute_rumours(&mut self, live: PairId) {
        let row = &self.peers[live].row;
        let acknowledged = row.acknowledged;
        for id in self.peers.by_id[self.peers[live].peer_place].rumoured.clone() {
            if matches!(self.peers[id].row.standing, Standing::Rumoured { ping: Some(ping) } if ping <= acknowledged)
            {
                // A lost history may have moved its calls by name to an incarnation that has ended since.
                let row = &self.peers[id].row;
                let is_in_doubt = id < live
                    && row.left > 0
                    && row.awaited > 0
                    && self.peers[live].row.incarnation > Incarnation(1);
                self.end_rumour(id, if is_in_doubt { STATE_LOST } else { Code::NoSuchObject }, live);
            }
        }
    }

    pub fn disconnect(&mut self, peer: KernelId) {
        let Some(id) = self.peers.live(peer).filter(|id| self.peers[*id].link.is_some()) else { return };
        let pair = self.pair_mut(id);
        let link = pair.link.take().expect("it is connected");
        pair.row.left = pair.row.left.max(link.next - 1);
        pair.row.open = false;
        self.mail.kernel.push_back(ToKernel::Given(peer, link.given));
        self.peers.roll_call.note_link_closed(peer);
    }

    pub(crate) fn close_link(&mut self, peer: KernelId, error: LinkError) {
        if self.peers.link(peer).is_some() {
            self.disconnect(peer);
            self.outputs.push(Output::Close(peer, error));
        }
    }

    pub(crate) fn close_every_link(&mut self) {
        for peer in self.peers.by_id.keys().copied().collect::<Vec<_>>() {
            self.close_link(peer, LinkError::Fenced);
        }
    }
}
