//! Keeping what a lost peer held, until no other member can still claim it.
//!
//! The peer may have handed those objects on, and then only its holds keep them alive until the takers' claims arrive.
//! Nothing here says who the takers are, so every member is asked. A member answers once a [`super::roll_call`] has
//! ended, it has taken the entries that it had received by then, and the homes have answered the claims that those and earlier ones caused.
//!
//! A taker may hand an object on to a member that has answered, and then be lost itself. So all are asked again, until the
//! same incarnations have answered two rounds in a row.
//!
//! The question is a claim of [`NOTHING`], which release 0.4 answers at once, behind its own claims to us. Only the holds
//! are stored, as pins of the ended pair: each boot and each connection asks again.

use std::collections::{BTreeMap, BTreeSet};

use vatkeep_wire::{Entry, Export, KernelId, Tag};

use super::Peers;
use crate::{
    Kernel,
    admin::JobInfo,
    state::{EndStep, PairId, Work},
};

/// No object has this name.
pub(super) const NOTHING: Export = Export { number: 0, tag: Tag([0; 16]) };

#[derive(Default)]
pub(super) struct Canvass {
    /// Ended pairs whose pins are kept.
    kept: Vec<PairId>,
    /// Members that have yet to answer, and the key of our last question to each.
    unheard: BTreeMap<KernelId, Option<(PairId, u64)>>,
    /// Who has answered in this round, and in the one before.
    heard: BTreeSet<PairId>,
    heard_before: Option<BTreeSet<PairId>>,
    /// The last question of each peer that we have yet to answer.
    asked: BTreeMap<PairId, Asked>,
}

struct Asked {
    claim: u64,
    roll_call: u64,
    /// Once that has ended: the last entry that had come from each pair, unless it has been taken.
    untaken: Option<Vec<(PairId, u64)>>,
    /// Once those have been: the last entry for each home that has claims to answer.
    unanswered: Option<Vec<(PairId, u64)>>,
}

impl Canvass {
    pub fn awaits(&self, peer: KernelId) -> bool {
        self.unheard.contains_key(&peer)
    }

    /// Whether a question is open on this pair. A member that restarts forgets it, so the link must be watched.
    pub fn has_asked(&self, member: KernelId, pair: PairId) -> bool {
        matches!(self.unheard.get(&member), Some(Some((asked, _))) if *asked == pair)
    }
}

/// Asking.
impl Kernel {
    /// The pair has ended, and all that it held is among its pins. Earlier answers may be from before its end.
    pub(super) fn keep_pins(&mut self, pair: PairId) {
        let row = &self.peers[pair].row;
        if row.held == 0 && !row.keeps_claims() {
            return;
        }
        if row.has_lost_our_incarnation() {
            return self.release_pins(pair);
        }
        if !self.peers.canvass.kept.contains(&pair) {
            self.peers.canvass.kept.push(pair);
        }
        self.begin_round(None);
    }

    /// A peer that has left the roster keeps its tables, and may return with claims.
    fn begin_round(&mut self, heard_before: Option<BTreeSet<PairId>>) {
        let peers = &mut self.peers;
        peers.canvass.heard.clear();
        peers.canvass.heard_before = heard_before;
        let tied = peers.by_id.iter().filter(|(_, peer)| peer.live.is_some()).map(|(id, _)| id);
        let members: BTreeSet<_> =
            tied.chain(&peers.roster).chain(peers.canvass.unheard.keys()).copied().collect();
        self.canvass(members.into_iter().collect());
    }

    /// Adds these to the members that must answer in this round, and leaves out those that have been retired. One that
    /// has retired us is not excused: it still runs, and its outboxes may hold what it has handed on.
    pub(super) fn canvass(&mut self, members: Vec<KernelId>) {
        let Peers { canvass, by_id, .. } = &mut self.peers;
        if canvass.kept.is_empty() {
            return;
        }
        canvass.unheard.extend(members.iter().map(|member| (*member, None)));
        canvass.unheard.retain(|member, _| !by_id.get(member).is_some_and(|peer| peer.row.retired));
        members.iter().for_each(|member| self.put_question(*member));
        self.peers.announced.extend(members);
        let canvass = &mut self.peers.canvass;
        if !canvass.unheard.is_empty() {
            return;
        }
        let heard = std::mem::take(&mut canvass.heard);
        if canvass.heard_before.as_ref() == Some(&heard) {
            std::mem::take(&mut canvass.kept).into_iter().for_each(|pair| self.release_pins(pair));
        } else {
            self.begin_round(Some(heard));
        }
    }

    fn release_pins(&mut self, pair: PairId) {
        self.add_job(Work::EndPair { pair, step: EndStep::Pins, from: 0 });
    }

    /// Asks the member, if it is connected and has yet to answer.
    pub(super) fn put_question(&mut self, member: KernelId) {
        let connected = self.peers.live(member).filter(|pair| self.peers[*pair].link.is_some());
        let Some(pair) = connected.filter(|_| self.peers.canvass.awaits(member)) else { return };
        let first = self.peers[pair].link.as_ref().expect("it is connected").first;
        if self.peers.canvass.unheard[&member].is_some_and(|(asked, claim)| asked == pair && claim >= first) {
            return; // The last question has yet to arrive.
        }
        let claim = self.send(pair, &Entry::Claim(NOTHING));
        // Release 0.4 would otherwise look for it among our imports, when it compares tables.
        self.send(pair, &Entry::Drop { object: NOTHING, seen: 0 });
        self.peers.canvass.unheard.insert(member, Some((pair, claim)));
    }

    pub(super) fn take_answer(&mut self, pair: PairId, claim: u64) {
        let member = self.peers[pair].row.peer;
        if self.peers.canvass.unheard.get(&member) == Some(&Some((pair, claim))) {
            self.peers.canvass.unheard.remove(&member);
            self.peers.canvass.heard.insert(pair);
            if self.peers.canvass.unheard.is_empty() {
                self.canvass(Vec::new());
            }
        }
    }

    /// The members that must answer before what a lost peer held is let go.
    pub fn unheard_members(&self) -> Vec<KernelId> {
        self.peers.canvass.unheard.keys().copied().collect()
    }

    pub(crate) fn describe_canvass(&self) -> Option<JobInfo> {
        let unheard = &self.peers.canvass.unheard;
        let (first, count) = (unheard.keys().next()?, unheard.len());
        let what = format!(
            "keeping what a lost peer held until {count} more members have answered, such as {first}"
        );
        Some(JobInfo { what, rows_done: 0 })
    }
}

/// Answering.
impl Kernel {
    pub(super) fn take_question(&mut self, asker: PairId, claim: u64) {
        let roll_call = self.peers.roll_call.ask_for_one();
        let asked = Asked { claim, roll_call, untaken: None, unanswered: None };
        self.peers.canvass.asked.insert(asker, asked);
    }

    fn live_pairs(&self) -> impl Iterator<Item = PairId> {
        self.peers.by_id.values().flat_map(super::Peer::pairs)
    }

    pub(crate) fn answer_questions(&mut self) {
        self.advance_roll_call();
        if self.peers.canvass.asked.is_empty() {
            return;
        }
        let mut all = std::mem::take(&mut self.peers.canvass.asked);
        all.retain(|asker, asked| self.peers[*asker].link.is_some() && !self.answer_if_due(*asker, asked));
        self.peers.canvass.asked = all;
    }

    fn answer_if_due(&mut self, asker: PairId, asked: &mut Asked) -> bool {
        let peers = &self.peers;
        if !peers.roll_call.has_ended(asked.roll_call) {
            return false;
        }
        let last_come = |id| Some((id, peers[id].link.as_ref().filter(|_| id != asker)?.expected - 1));
        let untaken = asked.untaken.get_or_insert_with(|| self.live_pairs().filter_map(last_come).collect());
        untaken.retain(|&(id, last)| peers[id].link.is_some() && peers[id].row.received < last);
        if !untaken.is_empty() {
            return false;
        }
        let claiming = || self.live_pairs().map(|id| (id, peers[id].row.sent)).collect();
        let unanswered = asked.unanswered.get_or_insert_with(claiming);
        // A home answers claims in order.
        unanswered.retain(|&(id, last)| peers[id].row.claims > 0 && peers[id].last_claim_answered < last);
        let is_due = unanswered.is_empty();
        if is_due {
            self.send(asker, &Entry::Claimed { claim: asked.claim, found: false });
        }
        is_due
    }
}
