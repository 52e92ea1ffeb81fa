//! The kernel's identity and history, as other owners see them.

use std::{hash::Hasher, sync::Arc};

use siphasher::sip128::Hasher128;
use vatkeep_wire::{Export, KernelId, Name, Receipt, Tag, trace::Party};

use super::{History, Names};
use crate::{
    ClientValue, Refusal,
    admin::Mode,
    secrets::{Purpose, Secrets},
    state::{Identity, ObjectId, Origin, PairId, PromiseId, VatId},
};

#[derive(Clone, Copy)]
pub(crate) struct Past<'a> {
    history: &'a History,
}

impl<'a> Past<'a> {
    #[inline]
    pub fn new(history: &'a History) -> Self {
        Self { history }
    }

    pub fn is_member(self, peer: KernelId) -> bool {
        self.history.members.is_member(peer)
    }

    pub fn names(self) -> &'a Arc<Names> {
        &self.history.members.names
    }

    pub fn identity(self) -> &'a Identity {
        &self.history.identity
    }

    pub fn party(self) -> Party {
        Party { id: self.history.identity.id, incarnation: self.history.identity.incarnation }
    }

    /// The name of our object that branch `born` made.
    pub fn export_name(self, secrets: &Secrets, id: ObjectId, born: u32) -> Export {
        Export { number: id.0, tag: self.sign(Purpose::Tag, secrets.branches[born as usize].id, id.0) }
    }

    /// The name by which we know our promise if it is passed back to us during this boot.
    pub fn promise_name(self, secrets: &Secrets, id: PromiseId) -> Name {
        let tag = self.sign(Purpose::Promise, secrets.branches[secrets.branch() as usize].id, id.0);
        Name {
            home: self.history.identity.id,
            incarnation: self.history.identity.incarnation,
            number: id.0,
            tag,
        }
    }

    /// What a peer must show to report the failure of a one-way call that this kernel sent before release 0.5.
    pub fn receipt(self, pair: PairId, vat: u32, label: u64) -> Receipt {
        let tag = self.sign(Purpose::Receipt, u64::from(pair.0) << 32 | u64::from(vat), label);
        Receipt { vat, label, proof: *tag.0.first_chunk().expect("16 bytes hold 8") }
    }

    fn sign(self, purpose: Purpose, branch: u64, number: u64) -> Tag {
        self.history.identity.sign_as(self.history.identity.incarnation, purpose, branch, number)
    }

    pub(super) fn row(self, key: u8) -> Option<u64> {
        self.history.db.history.peek(&key).expect("the table stays in memory").map(|row| *row)
    }

    /// What vats tell one history from another by. Only a start that may have lost something changes it.
    pub fn mark(self) -> u64 {
        self.row(0).unwrap_or(self.history.identity.incarnation.0)
    }

    pub fn unavailable(self) -> Option<Refusal> {
        Some(Refusal::Unavailable(match &self.history.identity.mode {
            Mode::Running => return None,
            Mode::Fenced { by } => {
                format!("this kernel is fenced: peer {by} has seen history that its store lacks")
            }
            Mode::Unconfirmed { waiting_for } => {
                format!(
                    "this kernel's store is a copy, and {} peers have yet to confirm it",
                    waiting_for.len()
                )
            }
        }))
    }

    /// Tells a repeat of a client's call from another call under the same key.
    pub fn call_hash(self, method: &str, args: &ClientValue) -> Tag {
        let mut hasher = self.history.identity.signer(Purpose::Call);
        for part in [method.as_bytes(), &args.body] {
            hasher.write_u64((part.len() as u64).to_le());
            hasher.write(part);
        }
        args.refs.iter().for_each(|token| hasher.write(&token.0));
        Tag(hasher.finish128().as_bytes())
    }
}

impl Identity {
    pub fn digest(&self, name: vatkeep_wire::Name, generation: u32) -> [u8; 16] {
        let mut hasher = self.signer(Purpose::Origin);
        hasher.write(&name.home.0);
        [name.incarnation.0, name.number, generation.into()]
            .map(u64::to_le_bytes)
            .iter()
            .for_each(|it| hasher.write(it));
        hasher.write(&name.tag.0);
        hasher.finish128().as_bytes()
    }

    pub fn fingerprint(&self, vat: VatId, origin: Origin) -> u64 {
        let mut hasher = self.signer(Purpose::Fingerprint);
        hasher.write_u32(vat.0.to_le());
        match origin {
            Origin::Name(digest) => hasher.write(&digest),
            Origin::Id(id) => hasher.write_u64(id.0.to_le()),
            Origin::Pair(pair, export) => {
                hasher.write_u64(export.number.to_le());
                hasher.write_u32(pair.0.to_le());
                hasher.write(&export.tag.0);
            }
        }
        hasher.finish()
    }
}
