//! What the rogue says when it makes no sense.

use vatkeep_abi::{Code, Effect, REF_BODY, Rejection};
use vatkeep_wire::{
    Canvass, Entry, Export, Hello, Incarnation, Mark, Name, Passed, Payload, Question, Receipt, Reference,
    ReplyTo, Tag, Target,
    reconcile::{Digest, Reconcile, Scope},
    trace::{Fact, Lane, Party, Seed, Trace},
};

use super::{
    kernel_id,
    rogue::{encode, export_of},
};
use crate::vat::NONSENSE;

/// Entries that are well formed, and whose numbers are small enough to name real things now and then.
pub struct Babble {
    pub rng: fastrand::Rng,
    /// One of the listener's objects.
    pub name: Name,
    pub rogue: usize,
}

impl Babble {
    pub fn number(&mut self) -> u64 {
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

    fn receipt(&mut self) -> Receipt {
        Receipt { vat: self.number() as u32, label: self.number(), proof: [0; 8] }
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
        match self.rng.u32(..5) {
            4 => Reference::Dormant { parcel: self.export(), origin: self.name },
            0 => Reference::Mine(self.export()),
            1 => Reference::Yours(self.export()),
            2 => {
                let (Party { id: home, incarnation }, Export { number, tag }) = (self.party(), self.export());
                Reference::Third {
                    name: Name { home, incarnation, number, tag },
                    pin: self.number(),
                    has_met: self.rng.bool(),
                }
            }
            _ => Reference::Promise(Passed {
                number: self.number(),
                origin: self.name,
                hops: self.number() as u8,
                alias: Tag([self.rng.u8(..4); 16]),
            }),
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
                begins: [None, Some(Lane::Patient), Some(Lane::Hasty)][self.rng.usize(..3)],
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
        match self.rng.u32(..28) {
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
                    ReplyTo::OneWay(self.receipt())
                },
            },
            6..9 => {
                let outcome = if self.rng.u32(..4) > 0 { Ok(self.payload()) } else { Err(self.rejection()) };
                Entry::Resolve { question: self.question(), outcome, keep: self.rng.bool() }
            }
            9 => Entry::Finish(self.question()),
            10 => Entry::Forget(number),
            11 => Entry::Failed { receipt: self.receipt(), method: NONSENSE, error: self.rejection() },
            12 => Entry::Drop { object: self.export(), seen: number },
            13 => Entry::Claim(self.export()),
            14 => Entry::Claimed { claim: number, found: self.rng.bool() },
            15 => Entry::Release { pin: number },
            16 => Entry::Gone { object: self.export(), code: self.code() },
            20 => Entry::Relay {
                ahead: self.some(Self::party),
                behind: self.some(Self::party),
                trace: self.trace(),
            },
            21 => Entry::Expired { result: number, refs: self.some(Self::reference).into() },
            22 => Entry::Canvass(Canvass::Own { retired: self.some(|it| it.party().id) }),
            23 => Entry::Canvass(Canvass::For(self.party())),
            24 => Entry::Canvassed { question: number, heard: self.some(Self::party) },
            25 => Entry::Open { parcel: self.export(), result: number },
            26 => {
                let [from, vat, grant, method] = [(); 4].map(|()| ["", "v0", NONSENSE][self.rng.usize(..3)]);
                Entry::CallGrant { from, vat, grant, method, args: self.payload(), result: number }
            }
            17..20 => Entry::Reconcile(self.reconcile()),
            _ => Entry::Trace(self.trace()),
        }
    }

    /// Something that the kernel will take for the answer to its entry `number`, and that is senseless within.
    pub fn answer(&mut self, number: u64, heard: &Entry<'_>) -> Option<Vec<u8>> {
        let (Entry::Call { args: value, .. } | Entry::Resolve { outcome: Ok(value), .. }) = heard else {
            return self.answer_upkeep(number, heard).map(|entry| encode(&entry));
        };
        for reference in &value.refs {
            if let Reference::Mine(Export { number, tag }) = *reference {
                self.name = Name { number, tag, ..self.name };
            }
        }
        let &Entry::Call { reply: ReplyTo::Result(result), .. } = heard else { return None };
        Some(encode(&Entry::Resolve {
            question: Question::Result(result),
            outcome: Ok(self.payload()),
            keep: false,
        }))
    }

    fn answer_upkeep(&mut self, number: u64, heard: &Entry<'_>) -> Option<Entry<'static>> {
        Some(match *heard {
            Entry::Claim(_) => Entry::Claimed { claim: number, found: self.rng.bool() },
            Entry::Reconcile(Reconcile::Marker { id, .. }) => {
                let (upto, digest) = (self.number(), Digest { rows: self.number(), sum: 0 });
                Entry::Reconcile(Reconcile::Echo { id, upto, digest, rows: self.some(Self::export) })
            }
            Entry::Trace(Trace::Explore { id, ref seeds, .. }) => {
                let mut facts =
                    Vec::from_iter(seeds.iter().map(|&seed| Fact::Is { seed, node: self.number() }));
                facts.extend((0..self.rng.u32(..12)).map(|_| self.fact()));
                Entry::Trace(Trace::Found { id, facts, more: self.rng.u32(..4) == 0 })
            }
            Entry::Trace(Trace::Confirm { id }) => Entry::Trace(Trace::Confirmed {
                id,
                changed: vec![],
                received: vec![(self.party(), self.number())],
            }),
            _ => return None,
        })
    }

    /// `proper` with a part changed. The listener has numbered `sent` entries.
    pub fn hello(&mut self, proper: Hello, sent: u64) -> Hello {
        let number = self.number();
        match self.rng.u32(..16) {
            0..5 => Hello { received: (sent + 1).saturating_sub(number), ..proper },
            5 => Hello { received: number, ..proper },
            6 => Hello { acknowledged: number, ..proper },
            7 => Hello { knows: Incarnation(number), ..proper },
            8 => Hello {
                mark: Some(Mark { branch: number, position: self.number(), proof: Tag([0; 16]) }),
                ..proper
            },
            9 => Hello { probe: true, ..proper },
            10 => {
                let incarnation = Incarnation(proper.incarnation.0 + self.rng.u64(..3) - 1);
                Hello { incarnation, received: 0, acknowledged: 0, ..proper }
            }
            _ => proper,
        }
    }

    pub fn encoded_entry(&mut self) -> Vec<u8> {
        let mut bytes = encode(&self.entry());
        if self.rng.u32(..20) == 0 {
            bytes.truncate(self.rng.usize(..bytes.len()));
        }
        bytes
    }
}
