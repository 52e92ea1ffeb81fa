//! Keeping what a lost peer held, until no other member can still claim it.
//!
//! The peer may have handed those objects on, and then only its holds keep them alive until the takers' claims arrive.
//! Nothing here says who the takers are, so every member is asked. A member answers once a [`super::roll_call`] has
//! ended, it has taken the entries that it had received by then, and the homes have answered the claims that those and earlier ones caused.
//!
//! A member that we have retired may still run, and still hand things to others. We cannot ask it, so each of the others
//! asks it for us before it answers, unless it has parted with it too. The retired one answers only once it has heard
//! from us that it is retired, so its answer follows, in each stream, every reference that it sent unbroken.
//!
//! A taker may hand an object on to a member that has answered, and then be lost itself. So all are asked again, until the
//! same incarnations have answered two rounds in a row.
//!
//! A taker may be a new member that we have yet to add. So each answer names its sender's roster, and that member asks
//! each *stranger* among those for us, as if we had retired it. One that lists us answers once we have added or retired it.
//!
//! Only the holds are stored, as pins of the ended pair: each boot and each connection asks again.

use std::collections::{BTreeMap, BTreeSet};

use vatkeep_wire::{self as wire, Entry, Incarnation, KernelId, trace::Party};

use super::{PairStep, Peers};
use crate::{
    admin::JobInfo,
    history::Members,
    state::{EndStep, PairId, Work},
};

/// That of a kernel which an answer names only for being on its sender's roster.
const LISTED: Incarnation = Incarnation(0);

/// A question must fit in an entry. A member that lists more holds up the release, as its silence would.
const MOST_STRANGERS: usize = 1 << 14;

/// The peer that a member is asked for. `None` is this kernel.
type For = Option<PairId>;

#[derive(Default)]
pub(super) struct Canvass {
    /// Ended pairs whose pins are kept.
    kept: Vec<PairId>,
    /// Those whose first round waits for the sweeps of other pairs. Each of those would begin it again, and a round makes every
    /// member call the roll of its links.
    early: Vec<PairId>,
    /// Members that have yet to answer, and the key of our last question to each.
    unheard: BTreeMap<(KernelId, For), Option<(PairId, u64)>>,
    /// Who has answered in this round, and in the one before, each with the retired members that its answer named.
    heard: Heard,
    heard_before: Option<Heard>,
    /// Those that each member's last answer named, and whether an answer of this round named one that it had not asked.
    strangers: BTreeMap<KernelId, BTreeSet<KernelId>>,
    has_new_strangers: bool,
    /// Peers' questions that wait for the members that those peers have retired or lack.
    passed_on: BTreeMap<PairId, PassedOn>,
    /// Questions that wait for a kernel's word that it has retired us, by that kernel and the peer that asks for it.
    untold: BTreeMap<(KernelId, PairId), Untold>,
    /// Questions that wait only for our own claims, by the peer that asks and the kernel that it asks for.
    asked: BTreeMap<(PairId, Option<KernelId>), Asked>,
}

type Heard = BTreeMap<PairId, Vec<Party>>;

struct PassedOn {
    question: u64,
    heard: Vec<Party>,
    /// The peer's last question since, and whom it names. It waits its turn, or one entry could cause hundreds at once.
    next: Option<(u64, BTreeSet<KernelId>)>,
}

struct Untold {
    question: u64,
    party: Party,
    /// Sent to that kernel since. If it acknowledges this, it has us on its roster, and asks us itself.
    ping: Option<(PairId, u64)>,
}

struct Asked {
    question: u64,
    heard: Vec<Party>,
    roll_call: u64,
    /// Once that has ended: the last entry that had come from each pair, unless it has been taken.
    untaken: Option<Vec<(PairId, u64)>>,
    /// Once those have been: the last entry for each home that has claims to answer.
    unanswered: Option<Vec<(PairId, u64)>>,
    /// After that, if a claim will have no answer: the last entry for each pair, unless it has been acknowledged.
    unsent: Option<Vec<(PairId, u64)>>,
}

impl Canvass {
    fn questions_to(&self, member: KernelId) -> impl Iterator<Item = (For, Option<(PairId, u64)>)> {
        let from_member = self.unheard.range((member, None)..);
        from_member.map_while(move |(&(to, behalf), key)| (to == member).then_some((behalf, *key)))
    }

    fn unheard_for(&self, behalf: For) -> impl Iterator<Item = KernelId> {
        self.unheard.keys().filter(move |key| key.1 == behalf).map(|key| key.0)
    }

    pub fn awaits(&self, peer: KernelId) -> bool {
        self.questions_to(peer).next().is_some()
            || self.untold.range((peer, PairId(0))..).next().is_some_and(|(key, _)| key.0 == peer)
    }

    /// If the link were closed as idle, the asker would dial and ask again, and its wait would begin anew.
    pub fn owes_an_answer(&self, pair: PairId) -> bool {
        self.passed_on.contains_key(&pair)
            || self.asked.range((pair, None)..).next().is_some_and(|(key, _)| key.0 == pair)
    }

    /// Whether a question is open on this pair. A member that restarts forgets it, so the link must be watched.
    pub fn has_asked(&self, member: KernelId, pair: PairId) -> bool {
        self.questions_to(member).any(|(_, key)| key.is_some_and(|(asked, _)| asked == pair))
    }
}

impl Peers {
    /// Whether we may yet take an entry from the member. One that has left the roster keeps its tables, and may return.
    fn may_hear_from(&self, members: &Members, member: KernelId) -> bool {
        let has_parted = members.is_retired(member) || members.has_retired_us(member, members.latest(member));
        !has_parted && (self.live(member).is_some() || members.roster().contains(&member))
    }

    pub fn unheard_members(&self) -> Vec<KernelId> {
        let mut members = Vec::from_iter(self.canvass.unheard.keys().map(|key| key.0));
        members.dedup();
        members
    }

    pub fn describe_canvass(&self) -> Vec<JobInfo> {
        let canvass = &self.canvass;
        let own = canvass.unheard_for(None).next().map(|first| {
            let count = canvass.unheard_for(None).count();
            format!("keeping what a lost peer held until {count} more members have answered, such as {first}")
        });
        let passed_on = canvass.unheard.keys().find_map(|&(member, behalf)| {
            let asker = self[behalf?].row.peer;
            Some(format!(
                "waiting for {member} to answer for {asker}, which has retired it or does not list it; if it is gone, retire it here too"
            ))
        });
        let untold = canvass.untold.keys().next().map(|(by, _)| {
            format!("waiting for {by} to add this kernel, or to say that it has retired it; if it has, retire it here too")
        });
        [own, passed_on, untold].into_iter().flatten().map(|what| JobInfo { what, rows_done: 0 }).collect()
    }
}

/// Asking.
impl PairStep<'_> {
    /// The pair has ended, and all that it held is among its pins. Earlier answers may be from before its end.
    pub(super) fn keep_pins(&mut self, pair: PairId) {
        let row = &self.peers[pair].row;
        let has_pins = row.held > 0 || row.keeps_claims();
        if has_pins && row.has_lost_our_incarnation() {
            self.release_pins(pair);
        } else if has_pins && !self.peers.canvass.early.contains(&pair) {
            self.peers.canvass.early.push(pair);
        }
        let Canvass { kept, early, .. } = &mut self.peers.canvass;
        if !early.is_empty() && (self.peers.unswept.is_empty() || !kept.is_empty()) {
            kept.retain(|other| !early.contains(other));
            kept.append(early);
            self.begin_round(None);
        }
    }

    /// A peer that has left the roster keeps its tables, and may return with claims.
    fn begin_round(&mut self, heard_before: Option<Heard>) {
        let peers = &mut self.peers;
        peers.canvass.heard.clear();
        peers.canvass.has_new_strangers = false;
        peers.canvass.heard_before = heard_before;
        let tied = peers.by_id.iter().filter(|(_, peer)| peer.live.is_some()).map(|(id, _)| id);
        let members: BTreeSet<_> = tied
            .chain(self.history.members().roster())
            .copied()
            .chain(peers.canvass.unheard_for(None))
            .collect();
        self.canvass(members.into_iter().collect());
    }

    /// Adds these to the members that must answer in this round, and leaves out those that have been retired. One that
    /// has retired us is not excused: it still runs, and its outboxes may hold what it has handed on.
    pub(super) fn canvass(&mut self, members: Vec<KernelId>) {
        self.review_questions();
        let canvass = &mut self.peers.canvass;
        if canvass.kept.is_empty() {
            return;
        }
        canvass.unheard.extend(members.iter().map(|member| ((*member, None), None)));
        canvass.unheard.retain(|(member, _), _| !self.history.members().is_retired(*member));
        members.iter().for_each(|member| self.ask_member(*member, None));
        self.peers.announced.extend(members);
        let canvass = &mut self.peers.canvass;
        if canvass.unheard_for(None).next().is_some() {
            return;
        }
        let heard = std::mem::take(&mut canvass.heard);
        if canvass.heard_before.as_ref() == Some(&heard) && !canvass.has_new_strangers {
            canvass.strangers.clear();
            std::mem::take(&mut canvass.kept).into_iter().for_each(|pair| self.release_pins(pair));
        } else {
            self.begin_round(Some(heard));
        }
    }

    fn is_stranger(&self, id: KernelId) -> bool {
        let members = self.history.members();
        let is_asked = members.roster().contains(&id) || self.peers.live(id).is_some();
        !is_asked && !members.is_retired(id) && id != self.history.id()
    }

    /// We have retired a member. Those that have answered so far did not ask it for us.
    pub fn canvass_afresh(&mut self) {
        self.begin_round(None);
    }

    fn release_pins(&mut self, pair: PairId) {
        self.add_job(Work::EndPair { pair, step: EndStep::Pins, from: 0 });
    }

    /// The member has a new connection.
    pub(super) fn put_question(&mut self, member: KernelId) {
        self.review_questions();
        for (behalf, _) in Vec::from_iter(self.peers.canvass.questions_to(member)) {
            self.ask_member(member, behalf);
        }
    }

    /// Asks the member, if it is connected and has yet to answer.
    fn ask_member(&mut self, member: KernelId, behalf: For) {
        let peers = &self.peers;
        let Some((pair, link)) = peers.live(member).zip(peers.link(member)) else { return };
        let Some(last) = peers.canvass.unheard.get(&(member, behalf)) else { return };
        if last.is_some_and(|(asked, number)| asked == pair && number >= link.first) {
            return; // The last question has yet to arrive.
        }
        let strangers = peers.canvass.strangers.get(&member).into_iter().flatten().copied();
        let retired =
            self.history.retired_peers().into_iter().chain(strangers.filter(|it| self.is_stranger(*it)));
        let canvass = match behalf {
            None => wire::Canvass::Own { retired: retired.collect() },
            Some(asker) => wire::Canvass::For(peers[asker].party()),
        };
        let number = self.send(pair, &Entry::Canvass(canvass));
        self.peers.canvass.unheard.insert((member, behalf), Some((pair, number)));
    }

    pub(super) fn take_answer(&mut self, pair: PairId, answered: u64, heard: &[Party]) {
        let (party, known) = (self.peers[pair].party(), self.peers.by_id.len());
        for (behalf, key) in Vec::from_iter(self.peers.canvass.questions_to(party.id)) {
            // Without its sender's roster, an answer could hide a stranger. The next connection asks again.
            let is_whole = behalf.is_some() || heard.iter().any(|it| it.incarnation == LISTED);
            if key != Some((pair, answered)) || !is_whole {
                continue;
            }
            if behalf.is_none() {
                let listed = heard.iter().filter(|it| it.incarnation == LISTED).map(|it| it.id);
                let strangers = BTreeSet::from_iter(listed.filter(|id| self.is_stranger(*id)));
                let canvass = &mut self.peers.canvass;
                let asked = canvass.strangers.entry(party.id).or_default();
                canvass.has_new_strangers |= !strangers.is_subset(asked);
                *asked = strangers.into_iter().take(MOST_STRANGERS).collect();
            }
            let canvass = &mut self.peers.canvass;
            let retired = heard.iter().copied().filter(|it| it.incarnation != LISTED);
            canvass.unheard.remove(&(party.id, behalf));
            match behalf {
                None => _ = canvass.heard.insert(pair, retired.take(known).collect()),
                Some(asker) => {
                    canvass.passed_on.get_mut(&asker).into_iter().for_each(|it| it.heard.push(party))
                }
            }
            if canvass.unheard_for(behalf).next().is_none() {
                self.canvass(Vec::new());
            }
        }
    }
}

/// Answering.
impl PairStep<'_> {
    pub(super) fn take_question(&mut self, asker: PairId, question: u64, canvass: &wire::Canvass) {
        match *canvass {
            wire::Canvass::Own { ref retired } => {
                let is_open = |it: &KernelId| self.peers.may_hear_from(self.history.members(), *it);
                let retired = retired.iter().copied().filter(is_open).collect();
                match self.peers.canvass.passed_on.get_mut(&asker) {
                    Some(earlier) => earlier.next = Some((question, retired)),
                    None => self.pass_question_on(asker, question, retired),
                }
            }
            // It holds nothing for us, and a peer could invent any number of such.
            wire::Canvass::For(Party { id, .. })
                if !self.peers.by_id.contains_key(&id) && !self.history.members().roster().contains(&id) =>
            {
                self.send(asker, &Entry::Canvassed { question, heard: Vec::new() });
            }
            wire::Canvass::For(party) if self.has_done_with(party) => {
                self.answer_after_claims((asker, Some(party.id)), question, Vec::new())
            }
            wire::Canvass::For(party) => {
                self.peers.canvass.untold.insert((party.id, asker), Untold { question, party, ping: None });
                self.peers.announced.push(party.id);
            }
        }
    }

    /// Whether every reference to that incarnation's objects is broken here, or will be as it arrives.
    fn has_done_with(&self, party: Party) -> bool {
        let Party { id, incarnation } = party;
        self.history.members().has_retired_us(id, incarnation)
            || self.history.members().latest(id) > incarnation
            || !self.history.members().is_member(id) && self.peers.live(id).is_none()
    }

    fn pass_question_on(&mut self, asker: PairId, question: u64, retired: BTreeSet<KernelId>) {
        let retired = Vec::from_iter(
            retired.into_iter().filter(|it| self.peers.may_hear_from(self.history.members(), *it)),
        );
        if retired.is_empty() {
            return self.answer_after_claims((asker, None), question, Vec::new());
        }
        self.peers.canvass.passed_on.insert(asker, PassedOn { question, heard: Vec::new(), next: None });
        for member in retired {
            self.peers.canvass.unheard.insert((member, Some(asker)), None);
            self.peers.announced.push(member);
            self.ask_member(member, Some(asker));
        }
    }

    fn review_untold(&mut self) {
        for (key, mut it) in std::mem::take(&mut self.peers.canvass.untold) {
            let lists_us = it.ping.is_some_and(|(pair, ping)| {
                !self.peers[pair].has_ended() && self.peers[pair].has_acknowledged(ping)
            });
            if lists_us || self.has_done_with(it.party) {
                self.answer_after_claims((key.1, Some(it.party.id)), it.question, Vec::new());
            } else if !self.peers[key.1].has_ended() {
                let linked = self.peers.find(it.party).filter(|pair| self.peers[*pair].link.is_some());
                it.ping = it.ping.or_else(|| linked.map(|pair| (pair, self.send(pair, &Entry::Ping))));
                self.peers.canvass.untold.insert(key, it);
            }
        }
    }

    /// Moves on the questions that no longer wait for another kernel.
    fn review_questions(&mut self) {
        self.review_untold();
        let mut unheard = std::mem::take(&mut self.peers.canvass.unheard);
        let peers = &mut self.peers;
        unheard.retain(|&(member, behalf), _| {
            let is_awaited = behalf.is_none_or(|it| {
                !peers[it].has_ended() && peers.may_hear_from(self.history.members(), member)
            });
            peers.announced.extend((!is_awaited).then_some(member));
            is_awaited
        });
        let waiting = BTreeSet::from_iter(unheard.keys().filter_map(|key| key.1));
        peers.canvass.unheard = unheard;
        let done =
            Vec::from_iter(peers.canvass.passed_on.extract_if(.., |asker, _| !waiting.contains(asker)));
        for (asker, PassedOn { question, mut heard, next }) in done {
            heard.sort();
            match next.filter(|_| !self.peers[asker].has_ended()) {
                Some((question, retired)) => self.pass_question_on(asker, question, retired),
                None => self.answer_after_claims((asker, None), question, heard),
            }
        }
    }

    fn answer_after_claims(&mut self, key: (PairId, Option<KernelId>), question: u64, heard: Vec<Party>) {
        let roll_call = self.peers.roll_call.ask_for_one();
        let asked = Asked { question, heard, roll_call, untaken: None, unanswered: None, unsent: None };
        self.peers.canvass.asked.insert(key, asked);
    }

    fn live_pairs(&self) -> impl Iterator<Item = PairId> {
        self.peers.by_id.values().flat_map(super::Peer::pairs)
    }

    pub(crate) fn answer_questions(&mut self) {
        self.review_untold();
        self.advance_roll_call();
        if self.peers.canvass.asked.is_empty() {
            return;
        }
        let mut all = std::mem::take(&mut self.peers.canvass.asked);
        all.retain(|(asker, _), asked| {
            self.peers[*asker].link.is_some() && !self.answer_if_due(*asker, asked)
        });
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
        let last_sent = || self.live_pairs().map(|id| (id, peers[id].row.sent)).collect();
        let unanswered = asked.unanswered.get_or_insert_with(last_sent);
        // A home answers claims in order, unless it has ended.
        unanswered.retain(|&(id, last)| {
            !peers[id].has_ended() && peers[id].row.claims > 0 && peers[id].last_claim_answered < last
        });
        if !unanswered.is_empty() {
            return false;
        }
        // One that we have parted with never will, and we may have handed its objects on. The next round covers their
        // takers. Naming it makes sure that there is one, unless the last answer did so too.
        let unsent = asked.unsent.get_or_insert_with(|| {
            let mut homes = peers.pairs.iter().filter(|pair| pair.row.keeps_claims()).peekable();
            let unsent = if homes.peek().is_some() { last_sent() } else { Vec::new() };
            asked.heard.extend(homes.map(super::Pair::party));
            unsent
        });
        unsent.retain(|&(id, last)| !peers[id].has_ended() && !peers[id].has_acknowledged(last));
        let is_due = unsent.is_empty();
        if is_due {
            let listed = self.history.members().current().map(|id| Party { id, incarnation: LISTED });
            let heard = asked.heard.drain(..).chain(listed).collect();
            self.send(asker, &Entry::Canvassed { question: asked.question, heard });
        }
        is_due
    }
}
