//! A roster member that runs no kernel, and says anything: bytes that are no frames, entries that make no sense,
//! and proper calls that carry forged names.

use std::collections::BTreeMap;

use vatkeep_engine::{ConnId, Side};
use vatkeep_link::{Decoder, Frame, Greeting, PREFACE, Serial};
use vatkeep_wire::{
    Ack, Batch, Entry, Export, Hello, Incarnation, Mark, Name, Payload, Protocol, Receipt, Reference,
    ReplyTo, Tag, Target,
    reconcile::{Reconcile, Scope},
    record,
    trace::{Party, Trace},
};

use super::{World, babble::Babble, kernel_id, kernel_of};
use crate::{
    oracle::{Id, Kind, Label},
    vat::{self, Task},
};

const ROGUE_MARK: Mark = Mark { branch: 1, position: 1, proof: Tag([1; 16]) };

pub fn export_of(name: Name) -> Export {
    Export { number: name.number, tag: name.tag }
}

/// A batch of encoded entries.
pub fn batch(first: u64, entries: &[Vec<u8>]) -> Frame {
    let mut bytes = vec![];
    entries.iter().for_each(|entry| record::put_sized(&mut bytes, entry));
    Frame::Batch {
        batch: Batch { first, count: entries.len() as u32, mark: ROGUE_MARK, entries: bytes.into() },
        backlog: 0,
    }
}

pub fn encode(entry: &Entry<'_>) -> Vec<u8> {
    postcard::to_stdvec(entry).expect("every entry has an encoding")
}

/// What the rogue has heard from one running kernel.
#[derive(Default)]
pub struct Ears {
    decoders: BTreeMap<ConnId, Decoder>,
    /// The entries that it has not answered, by number.
    entries: BTreeMap<u64, Vec<u8>>,
    last: u64,
    mark: Option<Mark>,
}

impl Ears {
    pub fn hear(&mut self, conn: ConnId, mut bytes: &[u8]) {
        let decoder = self.decoders.entry(conn).or_default();
        while let Some(frame) = decoder.next(&mut bytes, u64::MAX).expect("a kernel writes proper frames") {
            let Frame::Batch { batch, .. } = frame else { continue };
            self.mark = Some(batch.mark);
            let mut rest = &batch.entries[..];
            for number in (batch.first..).take(batch.count as usize) {
                let entry = record::take_sized(&mut rest).expect("a kernel writes proper batches");
                self.entries.insert(number, entry.to_vec());
                self.last = number;
            }
        }
    }
}

impl World {
    /// A member that runs no kernel.
    pub fn rogue(&self) -> usize {
        self.setup.kernels
    }

    /// The last entry that a kernel has taken from the rogue.
    pub fn taken_from_rogue(&mut self, kernel: usize) -> u64 {
        self.peer(kernel, self.rogue()).map_or(0, |peer| peer.received)
    }

    /// Has the rogue connect, greet properly and send `frames`, then `trailer`.
    pub fn speak_as_rogue(&mut self, kernel: usize, frames: &[Frame], trailer: &[u8]) {
        self.greet_as_rogue(kernel, |hello| hello, frames, trailer);
    }

    /// The one dial that the rogue answers is that of a copied store, which waits for every member. It would never
    /// finish comparing tables, so it is retired once it has confirmed the store.
    pub(super) fn confirm_as_rogue(&mut self, kernel: usize) {
        let is_awaited = |world: &mut Self| world.awaited_by(kernel).contains(&world.rogue());
        if is_awaited(self) {
            let has_heard_rogue = self.operator.has_heard_rogue;
            let leader = self.machines[self.machine_of(kernel)].leader.as_ref();
            let mark = leader.and_then(|leader| leader.rogue.mark);
            self.greet_as_rogue(kernel, |hello| Hello { mark, probe: mark.is_some(), ..hello }, &[], &[]);
            self.operator.has_heard_rogue = has_heard_rogue;
            if mark.is_some() && !is_awaited(self) {
                self.retire_silent_rogue(kernel);
            }
        }
    }

    /// Once the rogue has spoken, retiring it could clear away what a check should find, so that is left to the story.
    pub(super) fn retire_silent_rogue(&mut self, kernel: usize) {
        if !self.has_heard_rogue() {
            self.order_retirement(kernel, self.rogue());
        }
    }

    /// As [`World::speak_as_rogue`], but with what `change` makes of a proper hello.
    pub fn greet_as_rogue(
        &mut self,
        kernel: usize,
        change: impl FnOnce(Hello) -> Hello,
        frames: &[Frame],
        trailer: &[u8],
    ) {
        let Some((machine, status)) = self.leader_of(kernel).zip(self.status(kernel)) else { return };
        if self.machines[machine].is_paused {
            return;
        }
        let (rogue, peer) = (self.rogue(), self.peer(kernel, self.rogue()));
        self.say(format_args!("FAULT: the rogue speaks to k{kernel}"));
        self.operator.has_heard_rogue = true;
        let (received, acknowledged) = peer.map_or((0, 0), |peer| (peer.acknowledged, peer.received));
        let received =
            received.max(self.machines[machine].leader.as_ref().map_or(0, |leader| leader.rogue.last));
        let incarnation =
            self.peer(kernel, rogue).map_or(Incarnation(1), |peer| peer.incarnation.max(Incarnation(1)));
        let knows = status.incarnation;
        let hello = change(Hello { incarnation, knows, received, acknowledged, mark: None, probe: false });
        let serial = Serial { boot: self.rng.u64(..), number: 1 };
        let mut bytes = PREFACE.to_vec();
        Frame::Greeting(Greeting { hello, serial, window_bytes: 1 << 20 }).encode(&mut bytes);
        Frame::Reserved.encode(&mut bytes);
        Frame::Ack(Ack { received: hello.received, mark: ROGUE_MARK }).encode(&mut bytes);
        frames.iter().for_each(|frame| frame.encode(&mut bytes));
        bytes.extend(trailer);
        self.with_engine(machine, |engine| {
            let conn = engine
                .opened(kernel_id(rogue), Side::Accepted, Protocol::NEWEST)
                .expect("the rogue is on the roster");
            engine.received(conn, &bytes);
        });
    }

    /// A proper one-way call to the object `target`, which has the name `name`. The oracle expects each of `forged`
    /// to equal no other reference and to reach nothing. Returns the entry and their IDs.
    pub fn rogue_call(
        &mut self,
        target: Id,
        name: Name,
        method: &'static str,
        forged: &[Name],
        task: Task,
    ) -> (Vec<u8>, Vec<Id>) {
        let phantoms = Vec::from_iter(
            forged.iter().map(|name| self.stage.borrow_mut().oracle.create_phantom(kernel_of(name.home))),
        );
        let refs = forged.iter().zip(&phantoms);
        let refs = refs
            .map(|(&name, &id)| (Reference::Third { name, pin: id.0.into(), has_met: id.0 % 2 == 1 }, id));
        (self.rogue_call_with(target, name, method, &Vec::from_iter(refs), task), phantoms)
    }

    /// The same call with any references, each with the ID by which the vat is to know it.
    pub fn rogue_call_with(
        &mut self,
        target: Id,
        name: Name,
        method: &'static str,
        refs: &[(Reference, Id)],
        task: Task,
    ) -> Vec<u8> {
        let id = self.stage.borrow_mut().oracle.send(None, Label::new(target, Kind::Object), method, true);
        let labels = refs.iter().map(|&(reference, id)| {
            Label::new(
                id,
                if matches!(reference, Reference::Promise(_)) { Kind::Promise } else { Kind::Object },
            )
        });
        let body = vat::Payload { number: id.0, task, labels: labels.collect(), padding: 0 }.encode();
        let (args, reply) = (
            Payload { body: &body, refs: refs.iter().map(|(reference, _)| *reference).collect() },
            ReplyTo::OneWay(Receipt { vat: 0, label: 0, proof: [0; 8] }),
        );
        encode(&Entry::Call { target: Target::Object(export_of(name)), method, args, reply, hops: 0 })
    }

    /// The references in the calls that a kernel has sent to the rogue.
    pub fn given_to_rogue(&self, kernel: usize) -> Vec<Reference> {
        let ears = self.machines[self.machine_of(kernel)].leader.iter().map(|leader| &leader.rogue);
        let refs =
            ears.flat_map(|ears| ears.entries.values()).filter_map(|bytes| match Entry::decode(bytes)? {
                Entry::Call { args, .. } => Some(args.refs),
                _ => None,
            });
        refs.flatten().collect()
    }

    /// The questions of traces that a kernel has put to the rogue itself.
    pub fn asked_of_rogue(&self, kernel: usize) -> Vec<Trace> {
        let traces = self.traces_sent_to_rogue(kernel).into_iter();
        traces.filter(|trace| matches!(trace, Trace::Explore { .. } | Trace::Confirm { .. })).collect()
    }

    /// Those, and its answers, in order.
    pub fn traces_sent_to_rogue(&self, kernel: usize) -> Vec<Trace> {
        let ears = self.machines[self.machine_of(kernel)].leader.iter().map(|leader| &leader.rogue);
        let trace = |bytes: &Vec<u8>| match Entry::decode(bytes)? {
            Entry::Trace(trace) | Entry::Relay { trace: trace @ Trace::Found { .. }, .. } => Some(trace),
            _ => None,
        };
        ears.flat_map(|ears| ears.entries.values()).filter_map(trace).collect()
    }

    /// The questions that it has put to the rogue or through it, each with the kernels ahead and those behind.
    pub fn routed_to_rogue(&self, kernel: usize) -> Vec<(Vec<Party>, Vec<Party>, Trace)> {
        let ears = self.machines[self.machine_of(kernel)].leader.iter().map(|leader| &leader.rogue);
        let routed = |bytes: &Vec<u8>| match Entry::decode(bytes)? {
            Entry::Trace(trace) => Some((vec![], vec![], trace)),
            Entry::Relay { ahead, behind, trace } => Some((ahead, behind, trace)),
            _ => None,
        };
        ears.flat_map(|ears| ears.entries.values()).filter_map(routed).collect()
    }

    /// The IDs and scopes of the markers that a kernel has sent to the rogue, in order.
    pub fn markers_sent_to_rogue(&self, kernel: usize) -> Vec<(u64, Scope)> {
        let ears = self.machines[self.machine_of(kernel)].leader.iter().map(|leader| &leader.rogue);
        let marker = |bytes: &Vec<u8>| match Entry::decode(bytes)? {
            Entry::Reconcile(Reconcile::Marker { id, scope }) => Some((id, scope)),
            _ => None,
        };
        ears.flat_map(|ears| ears.entries.values()).filter_map(marker).collect()
    }

    /// `real` with a wrong tag, and perhaps with another home or incarnation as well.
    pub fn forge(&mut self, real: Name) -> Name {
        let forged = Name { tag: Tag(self.rng.u128(..).to_le_bytes()), ..real };
        match self.rng.u32(..6) {
            0 => Name { home: kernel_id(200), ..forged },
            1 => Name { incarnation: Incarnation(real.incarnation.0 - 1), ..forged },
            2 => Name { incarnation: Incarnation(real.incarnation.0 + self.rng.u64(1..1 << 40)), ..forged },
            _ => forged,
        }
    }

    /// Has the rogue say something senseless to the home of `name`, and answer what that has said to it.
    pub fn talk_nonsense(&mut self, kernel: usize, name: Name) {
        let mut babble = Babble { rng: self.rng.fork(), name, rogue: self.rogue() };
        let leader = self.leader_of(kernel).and_then(|machine| self.machines[machine].leader.as_mut());
        let heard = leader.map(|leader| std::mem::take(&mut leader.rogue.entries)).unwrap_or_default();
        let answers =
            heard.iter().filter_map(|(number, bytes)| babble.answer(*number, &Entry::decode(bytes)?));
        let mut entries = Vec::from_iter(answers);
        entries.extend((0..babble.rng.u32(1..4)).map(|_| babble.encoded_entry()));
        self.say(format_args!(
            "the rogue will say {:?}",
            Vec::from_iter(entries.iter().map(|bytes| Entry::decode(bytes)))
        ));
        let mut frames = vec![batch(self.taken_from_rogue(kernel) + 1, &entries)];
        let mut trailer = vec![];
        match babble.rng.u32(..12) {
            0 => frames = vec![batch(babble.number(), &entries)],
            1 => frames.push(Frame::Ack(Ack { received: babble.number(), mark: ROGUE_MARK })),
            2 => frames.push(Frame::Forfeit { bytes: babble.number() }),
            3 => frames.push(Frame::Need { limit: babble.number() }),
            4 => trailer.extend((0..20).map(|_| babble.number() as u8)),
            _ => {}
        }
        self.count("nonsense from a member");
        self.speak_as_rogue(kernel, &frames, &trailer);
    }

    /// Has the rogue greet a few times with no pause, each time with some part false, and say more behind each.
    pub fn greet_senselessly(&mut self, kernel: usize, name: Name) {
        let mut babble = Babble { rng: self.rng.fork(), name, rogue: self.rogue() };
        for _ in 0..babble.rng.u32(1..4) {
            let entries = Vec::from_iter((0..babble.rng.u32(1..4)).map(|_| babble.encoded_entry()));
            let frames = [batch(self.taken_from_rogue(kernel) + 1, &entries)];
            let sent = self.peer(kernel, self.rogue()).map_or(0, |peer| peer.sent);
            self.greet_as_rogue(kernel, |hello| babble.hello(hello, sent), &frames, &[]);
        }
    }
}
