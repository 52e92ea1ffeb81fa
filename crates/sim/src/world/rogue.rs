//! A roster member that runs no kernel, and says anything: bytes that are no frames, entries that make no sense,
//! and proper calls that carry forged names.

use vatkeep_abi::{Code, Effect, REF_BODY, Rejection};
use vatkeep_engine::Side;
use vatkeep_link::{Frame, Greeting, PREFACE, Serial};
use vatkeep_wire::{
    Ack, Batch, Entry, Export, Hello, Incarnation, Mark, Name, Payload, Question, Reference, ReplyTo, Tag,
    Target,
    reconcile::{Digest, Reconcile, Scope},
    record,
    trace::{Fact, Party, Seed, Trace},
};

use super::{World, kernel_id};
use crate::{
    oracle::{Id, Kind, Label},
    vat::{self, NONSENSE, Task},
};

const ROGUE_MARK: Mark = Mark { branch: 1, position: 1, proof: Tag([1; 16]) };

fn export_of(name: Name) -> Export {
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

fn encode(entry: &Entry<'_>) -> Vec<u8> {
    postcard::to_stdvec(entry).expect("every entry has an encoding")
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

    /// Has the rogue connect, greet properly and send `frames`, then `trailer`. What it is sent goes unread.
    pub fn speak_as_rogue(&mut self, kernel: usize, frames: &[Frame], trailer: &[u8]) {
        let Some((machine, status)) = self.leader_of(kernel).zip(self.status(kernel)) else { return };
        if self.machines[machine].is_paused {
            return;
        }
        let (rogue, peer) = (self.rogue(), self.peer(kernel, self.rogue()));
        self.say(format_args!("FAULT: the rogue speaks to k{kernel}"));
        self.operator.has_heard_rogue = true;
        let (received, acknowledged) = peer.map_or((0, 0), |peer| (peer.acknowledged, peer.received));
        let (incarnation, knows) = (Incarnation(1), status.incarnation);
        let hello = Hello { incarnation, knows, received, acknowledged, mark: None, probe: false };
        let serial = Serial { boot: self.rng.u64(..), number: 1 };
        let mut bytes = PREFACE.to_vec();
        Frame::Greeting(Greeting { hello, serial, window_bytes: 1 << 20 }).encode(&mut bytes);
        frames.iter().for_each(|frame| frame.encode(&mut bytes));
        bytes.extend(trailer);
        self.with_engine(machine, |engine| {
            let conn = engine.opened(kernel_id(rogue), Side::Accepted).expect("the rogue is on the roster");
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
        let oracle = &mut self.stage.borrow_mut().oracle;
        let phantoms = Vec::from_iter(forged.iter().map(|_| oracle.create_phantom()));
        let id = oracle.send(None, Label::new(target, Kind::Object), method, true);
        let labels = phantoms.iter().map(|&id| Label::new(id, Kind::Object)).collect();
        let body = vat::Payload { number: id.0, task, labels, padding: 0 }.encode();
        let refs =
            forged.iter().zip(&phantoms).map(|(&name, pin)| Reference::Third { name, pin: pin.0.into() });
        let (args, reply) =
            (Payload { body: &body, refs: refs.collect() }, ReplyTo::OneWay { vat: 0, label: 0 });
        (
            encode(&Entry::Call { target: Target::Object(export_of(name)), method, args, reply, hops: 0 }),
            phantoms,
        )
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

    /// Has the rogue say something senseless to the home of `name`, which is the one real name that it uses.
    pub fn talk_nonsense(&mut self, kernel: usize, name: Name) {
        let mut babble = Babble { rng: self.rng.fork(), name, rogue: self.rogue() };
        let entries = Vec::from_iter((0..babble.rng.u32(1..4)).map(|_| babble.encoded_entry()));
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
}

/// Entries that are well formed, and whose numbers are small enough to name real things now and then.
struct Babble {
    rng: fastrand::Rng,
    name: Name,
    rogue: usize,
}

impl Babble {
    fn number(&mut self) -> u64 {
        match self.rng.u32(..10) {
            0 => u64::MAX - self.rng.u64(..2),
            1 => self.name.number,
            2 => self.rng.u64(..200),
            _ => self.rng.u64(..4),
        }
    }

    fn some<T>(&mut self, make: fn(&mut Self) -> T) -> Vec<T> {
        (0..self.rng.u32(..3)).map(|_| make(self)).collect()
    }

    fn export(&mut self) -> Export {
        if self.rng.bool() {
            export_of(self.name)
        } else {
            Export { number: self.number(), tag: Tag([0; 16]) }
        }
    }

    fn question(&mut self) -> Question {
        if self.rng.bool() { Question::Result(self.number()) } else { Question::Passed(self.number()) }
    }

    fn code(&mut self) -> Code {
        [Code::Threw, Code::Revoked, Code::Cycle, Code::PeerRetired][self.rng.usize(..4)]
    }

    fn rejection(&mut self) -> Rejection {
        Rejection::new(self.code(), Effect::DidNotRun, "nonsense")
    }

    fn party(&mut self) -> Party {
        let id = kernel_id(self.rng.usize(..=self.rogue + 1));
        Party {
            id,
            incarnation: if id == self.name.home {
                self.name.incarnation
            } else {
                Incarnation(self.number())
            },
        }
    }

    fn reference(&mut self) -> Reference {
        match self.rng.u32(..4) {
            0 => Reference::Mine(self.export()),
            1 => Reference::Yours(self.export()),
            2 => {
                let (Party { id: home, incarnation }, Export { number, tag }) = (self.party(), self.export());
                Reference::Third { name: Name { home, incarnation, number, tag }, pin: self.number() }
            }
            _ => Reference::Promise { number: self.number(), origin: self.name },
        }
    }

    fn payload(&mut self) -> Payload<'static> {
        Payload {
            body: if self.rng.bool() { REF_BODY } else { b"?" },
            refs: self.some(Self::reference).into(),
        }
    }

    fn seed(&mut self) -> Seed {
        match self.rng.bool() {
            true => Seed::Object { number: self.number(), proof: self.number() },
            false => Seed::Promise { asker: self.party(), question: self.question() },
        }
    }

    fn fact(&mut self) -> Fact {
        let (node, other) = (self.number(), self.number());
        match self.rng.u32(..6) {
            0 => Fact::Is { seed: self.seed(), node },
            1 => Fact::Held { node, holds: other },
            2 => Fact::Waits { node, any: self.rng.bool() },
            3 => Fact::Edge { from: node, to: other },
            4 => Fact::Exported { node, holder: self.party(), mention: other },
            _ => Fact::Remote {
                node,
                home: self.party(),
                seed: self.seed(),
                sent: other,
                received: self.number(),
            },
        }
    }

    fn trace(&mut self) -> Trace {
        let id = self.number();
        match self.rng.u32(..5) {
            0 => Trace::Explore {
                id,
                first: self.rng.bool(),
                limit: self.number() as u32,
                seeds: self.some(Self::seed),
            },
            1 => Trace::Found { id, facts: self.some(Self::fact), more: self.rng.bool() },
            2 => Trace::Confirm { id },
            3 => Trace::Confirmed {
                id,
                changed: self.some(Self::number),
                received: vec![(self.party(), self.number())],
            },
            _ => Trace::Lost { id },
        }
    }

    fn reconcile(&mut self) -> Reconcile {
        let (id, from, upto) = (self.number(), self.number(), self.number());
        match self.rng.u32(..7) {
            0 => Reconcile::Marker { id, scope: Scope::Total },
            1 => Reconcile::Marker { id, scope: Scope::Range { from, upto, list: self.rng.bool() } },
            2 => Reconcile::Echo {
                id,
                upto,
                digest: Digest { rows: from, sum: 0 },
                rows: self.some(Self::export),
            },
            3 => Reconcile::Missing(self.some(Self::export)),
            4 => Reconcile::Unknown(self.some(Self::export)),
            5 => Reconcile::Audit { id },
            _ => Reconcile::Report { id, compared: from, difference_count: upto, differences: vec![] },
        }
    }

    fn entry(&mut self) -> Entry<'static> {
        let number = self.number();
        match self.rng.u32(..22) {
            0..6 => Entry::Call {
                target: if self.rng.u32(..3) > 0 {
                    Target::Object(self.export())
                } else {
                    Target::Promise(self.question())
                },
                method: if self.rng.u32(..4) > 0 { NONSENSE } else { "" },
                args: self.payload(),
                hops: self.number() as u8,
                reply: if self.rng.bool() {
                    ReplyTo::Result(number)
                } else {
                    ReplyTo::OneWay { vat: 99, label: number }
                },
            },
            6..9 => {
                let outcome = if self.rng.u32(..4) > 0 { Ok(self.payload()) } else { Err(self.rejection()) };
                Entry::Resolve { question: self.question(), outcome, keep: self.rng.bool() }
            }
            9 => Entry::Finish(self.question()),
            10 => Entry::Forget(number),
            11 => Entry::Failed {
                vat: self.number() as u32,
                label: number,
                method: NONSENSE,
                error: self.rejection(),
            },
            12 => Entry::Drop { object: self.export(), seen: number },
            13 => Entry::Claim(self.export()),
            14 => Entry::Claimed { claim: number, found: self.rng.bool() },
            15 => Entry::Release { pin: number },
            16 => Entry::Gone { object: self.export(), code: self.code() },
            17..20 => Entry::Reconcile(self.reconcile()),
            _ => Entry::Trace(self.trace()),
        }
    }

    fn encoded_entry(&mut self) -> Vec<u8> {
        let mut bytes = encode(&self.entry());
        if self.rng.u32(..20) == 0 {
            bytes.truncate(self.rng.usize(..bytes.len()));
        }
        bytes
    }
}
