//! What stands in for a deed, while a shipped vat still runs release 0.7 and so can draw none.
//!
//! A *sketch* is the object's record, and the row that its vat's root has about it. It is listed as a deed is, and the vat
//! gets it once it has been upgraded. That vat's log has the object's revocation, if there was one.
//!
//! In another history the object is absent, and two calls can then end it with no trace in a log of 0.7. So the kernel
//! lists each as a [`Doubt`], and tells the vat of any that the sketch's own history had not heard of.

use ciborium::Value;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::ClientStep;
use crate::state::{Call, Kind, Local, Message, ObjectId, Origin, Slot, Tail, VatId};

/// What the vat gets in place of `revive`.
pub(super) const METHOD: &str = "revive_sketch";
const FALSE: u8 = 0xf4;

/// As `vatkeep_settlement::Sketch`.
#[derive(Serialize)]
struct Argument<'a> {
    #[serde(flatten)]
    drawing: &'a Drawing,
    was_log_skipped: bool,
    were_payees_stopped: bool,
}

#[derive(Serialize, Deserialize)]
struct Drawing {
    class: u32,
    /// Its one reference is to the root.
    record: ByteBuf,
    fingerprint: u64,
    /// A mandate's grant, the entry of a payee that a desk gave, or a party's deal.
    row: Option<ByteBuf>,
    is_home_teller: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Sketch {
    drawing: Drawing,
    /// Whose log has its revocation. Another vat of the same name lacks that, until it is given the recovery key.
    party: Option<u64>,
    /// Those that can hide nothing about it.
    doubts: Vec<u64>,
}

/// A part of a party's record.
#[derive(Deserialize)]
struct Party {
    identity: u64,
}

#[derive(Clone, Copy)]
pub(crate) enum Doubt {
    /// A party may have gone on without its log, and replaced that.
    LogSkipped,
    /// Paying by name has stopped, which ends the payees that desks gave.
    PayeesStopped,
}

impl Doubt {
    /// For a call to a root.
    #[inline]
    pub(crate) fn of(call: &Call) -> Option<Self> {
        let has = |bytes: &[u8]| memchr::memmem::find(&call.args.body, bytes).is_some();
        match &call.method[..] {
            "open_without" | "gone" if has(b"directory") => Some(Self::LogSkipped),
            "pay_by_name" if has(&[FALSE]) => Some(Self::PayeesStopped),
            _ => None,
        }
    }

    /// What is listed and stored for it, in the history with this mark.
    pub(crate) fn number(self, mark: u64) -> u64 {
        mark << 1 | self as u64
    }
}

/// The SDK's number for the map or class of this name.
fn number_of(name: &str) -> u32 {
    name.bytes().fold(0x811c_9dc5, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
}

/// This and the next are the SDK's encodings of a map's key.
fn text_key(text: &str) -> Vec<u8> {
    let escape = |byte: u8| (byte <= 1).then_some(1).into_iter().chain([byte + u8::from(byte <= 1)]);
    text.bytes().flat_map(escape).chain([0]).collect()
}

fn number_key(number: u64) -> Vec<u8> {
    let bytes = &number.to_be_bytes()[number.leading_zeros() as usize / 8..];
    [&[bytes.len() as u8], bytes].concat()
}

/// A record has at most one field of text: the name of its mandate or ledger, or its deal's ID.
fn text_of(record: &Value) -> Option<&str> {
    match record {
        Value::Tag(_, record) => text_of(record),
        Value::Array(fields) => fields.iter().find_map(Value::as_text),
        Value::Map(fields) => fields.iter().find_map(|(_, field)| field.as_text()),
        _ => None,
    }
}

impl ClientStep<'_> {
    fn local(&mut self, slot: Slot) -> Option<&Local> {
        let Slot::Object(id) = slot else { return None };
        if let Kind::Local(local) = &self.graph.objects().get(&id)?.kind { Some(local) } else { None }
    }

    fn entry(&mut self, owner: ObjectId, map: &str, key: &[u8]) -> Option<Message> {
        self.vat_db.rows().maps.get(&(owner, number_of(map), ObjectId(0), Tail::from_slice(key))).cloned()
    }

    /// The identity of the escrow or ledger with this root, or else of the one that it is beside.
    fn party_of(&mut self, root: ObjectId) -> Option<u64> {
        let neighbours = self.local(root.into())?.state.slots.clone();
        let helpers = [Slot::Object(root)].iter().chain(&neighbours[..]).find_map(|slot| match *slot {
            Slot::Object(owner) => self.entry(owner, "helpers", &number_key(0)),
            Slot::Promise(_) => None,
        })?;
        let party = self.local(*helpers.slots.first()?)?;
        ciborium::from_reader(&party.state.body[..]).ok().map(|Party { identity }| identity)
    }

    /// A copy that runs 0.7 would list no doubts, so none is made while there may be one. It serves as its own probe.
    pub(super) fn sketch_of(&mut self, vat: VatId, object: ObjectId) -> Option<Sketch> {
        if !self.can_draw_deeds() || !self.shipped_by_0_7.contains(&vat) {
            return None;
        }
        let owner = self.vats[vat].row.root;
        let local = self.local(object.into())?;
        let (class, record) = (local.class, ByteBuf::from(local.state.body.to_vec()));
        if local.state.slots[..] != [Slot::Object(owner)] {
            return None;
        }
        let fingerprint = self.past.identity().fingerprint(vat, Origin::Id(object));
        let is_home_teller = self.entry(owner, "home_tellers", &number_key(fingerprint)).is_some();
        let row = text_of(&ciborium::from_reader(&record[..]).ok()?).map(text_key).and_then(|key| {
            let holds = |row: &Message| row.slots.contains(&object.into());
            let holders = ["mandates", "payees"].map(|map| self.entry(owner, map, &key).filter(holds));
            let row = holders.into_iter().chain([self.entry(owner, "deals", &key)]).flatten().next()?;
            Some(row.body.to_vec().into())
        });
        let own = [Doubt::LogSkipped, Doubt::PayeesStopped].map(|doubt| doubt.number(self.past.mark()));
        Some(Sketch {
            drawing: Drawing { class, record, fingerprint, row, is_home_teller },
            party: self.party_of(owner),
            doubts: [&self.clients.doubts_of_sketches[..], &own].concat(),
        })
    }

    /// What to give this vat, unless the sketch is another's.
    pub(super) fn argument_for(&mut self, vat: VatId, sketch: &Sketch) -> Option<Vec<u8>> {
        if self.party_of(self.vats[vat].row.root) != sketch.party {
            return None;
        }
        let is_new = |kind: Doubt| {
            let mut doubts = self.clients.doubts_of_sketches.iter();
            doubts.any(|doubt| doubt & 1 == kind as u64 && !sketch.doubts.contains(doubt))
        };
        let argument = Argument {
            drawing: &sketch.drawing,
            was_log_skipped: is_new(Doubt::LogSkipped),
            were_payees_stopped: is_new(Doubt::PayeesStopped),
        };
        let mut body = Vec::new();
        ciborium::into_writer(&Value::serialized(&argument).ok()?, &mut body).ok()?;
        Some(body)
    }
}
