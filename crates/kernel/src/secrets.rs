//! What only this kernel can compute: tags, marks and tokens.

use std::hash::Hasher;

use siphasher::sip128::{Hasher128, SipHasher24};
use vatkeep_wire::{Export, Incarnation, KernelId, Mark, Name, Receipt, Tag};

use crate::{
    Kernel,
    state::{Branch, Given, Identity, ObjectId, PairId, PromiseId},
};

/// The bits of a branch's number that vouch for its incarnation; the rest are random. Each peer has one guess a boot.
const VOUCHER: u64 = (1 << 24) - 1;
/// The low bits of a mark's position. The rest can count 20,000 records a second for 27 years.
const NONCE_BITS: u32 = 20;
const NONCE: u32 = (1 << NONCE_BITS) - 1;

pub(crate) struct Secrets {
    /// Keyed by this boot's entropy, so that no two branches of history draw the same numbers.
    random: SipHasher24,
    drawn: u64,
    /// The system's entropy, which differs after a machine is rolled back or cloned with its memory.
    entropy: Option<fn() -> [u8; 16]>,
    /// Shared by every incarnation that runs with the same key.
    lasting_key: [u8; 32],
    /// The position of the last record that a mark was made for, and its nonce.
    nonce: Option<(u64, u32)>,
    /// Every boot so far. The last is this one.
    pub branches: Vec<Branch>,
}

impl Secrets {
    pub fn new(entropy: &[u8; 32], lasting_key: [u8; 32]) -> Self {
        let key = blake3::derive_key("vatkeep random numbers", entropy);
        let random = SipHasher24::new_with_key(key.first_chunk().expect("32 bytes hold 16"));
        Self { random, drawn: 0, entropy: None, nonce: None, lasting_key, branches: Vec::new() }
    }

    pub fn random_bytes(&mut self) -> [u8; 16] {
        if let Some(entropy) = self.entropy {
            return entropy();
        }
        self.drawn += 1;
        self.random.hash(&self.drawn.to_le_bytes()).as_bytes()
    }

    pub fn random(&mut self) -> u64 {
        u128::from_le_bytes(self.random_bytes()) as u64
    }

    pub fn new_branch(&mut self, identity: &Identity) -> u64 {
        let random = self.random();
        self.vouched(random, identity.id, identity.incarnation)
    }

    /// `branch`, with the voucher that this incarnation of ours would have given it.
    pub fn vouched(&self, branch: u64, id: KernelId, incarnation: Incarnation) -> u64 {
        let text = [id.0, incarnation.0.to_le_bytes(), (branch & !VOUCHER).to_le_bytes()];
        let hash = blake3::keyed_hash(&self.lasting_key, text.as_flattened());
        branch & !VOUCHER
            | u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes hold 8")) & VOUCHER
    }

    /// What tells this history's record at `position` from another's.
    pub fn nonce(&mut self, position: u64) -> u32 {
        let drawn = self.nonce.filter(|(last, _)| *last == position);
        let nonce = drawn.map_or_else(|| self.random() as u32 & NONCE, |(_, nonce)| nonce);
        self.nonce.insert((position, nonce)).1
    }

    /// The index of this boot's branch.
    pub fn branch(&self) -> u32 {
        self.branches.len() as u32 - 1
    }
}

/// What a mark that a peer handed back says about our store.
pub(crate) enum MarkCheck {
    InHistory,
    Forged,
    OutsideHistory,
}

#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Tag,
    Mark,
    Call,
    Promise,
    Receipt,
    Fingerprint,
    Mask,
}

impl Kernel {
    /// From now on each secret and random number is drawn from `entropy` as it is made. Otherwise they follow from
    /// [`crate::Boot::entropy`], so that a simulation repeats.
    pub fn set_entropy(&mut self, entropy: fn() -> [u8; 16]) {
        self.secrets.entropy = Some(entropy);
    }

    fn sign(&self, purpose: Purpose, branch: u64, number: u64) -> Tag {
        self.identity.sign_as(self.identity.incarnation, purpose, branch, number)
    }

    pub(crate) fn export_name(&self, id: ObjectId, born: u32) -> Export {
        self.past().export_name(&self.secrets, id, born)
    }

    /// The name by which we know our promise if it is passed back to us during this boot.
    pub(crate) fn promise_name(&self, id: PromiseId) -> Name {
        let tag = self.sign(Purpose::Promise, self.secrets.branches[self.secrets.branch() as usize].id, id.0);
        Name { home: self.identity.id, incarnation: self.identity.incarnation, number: id.0, tag }
    }

    /// What a peer must show to report the failure of a one-way call that this kernel sent before release 0.5.
    pub(crate) fn receipt(&self, pair: PairId, vat: u32, label: u64) -> Receipt {
        let tag = self.sign(Purpose::Receipt, u64::from(pair.0) << 32 | u64::from(vat), label);
        Receipt { vat, label, proof: *tag.0.first_chunk().expect("16 bytes hold 8") }
    }

    /// The mark of a record of this boot, for `peer`. Its nonce and its peer are folded into its two numbers, and its
    /// proof is as every release has made it, so a store that still runs an earlier one can tell that it is true.
    pub(crate) fn mark(&self, peer: KernelId, (position, nonce): (u64, u32)) -> Mark {
        let (branch, position) = (self.branch_for(peer), position << NONCE_BITS | u64::from(nonce));
        Mark { branch, position, proof: self.sign(Purpose::Mark, branch, position) }
    }

    /// This boot's branch, as that peer's marks name it.
    pub(crate) fn branch_for(&self, peer: KernelId) -> u64 {
        let masked = self.secrets.branches[self.secrets.branch() as usize].id ^ self.mask(peer);
        self.secrets.vouched(masked, self.identity.id, self.identity.incarnation)
    }

    fn mask(&self, peer: KernelId) -> u64 {
        let mut hasher = self.identity.signer(Purpose::Mask);
        hasher.write(&peer.0);
        hasher.finish()
    }

    /// The index of the mark's branch, if it is in this history and the mark was made for `peer`.
    fn unmask(&self, peer: KernelId, mark: Mark) -> Option<usize> {
        let id = mark.branch ^ self.mask(peer);
        self.secrets.branches.iter().rposition(|branch| (branch.id ^ id) & !VOUCHER == 0)
    }

    /// Whether that incarnation made the mark, on this store or on one that began from a backup of it.
    pub(crate) fn is_mark_of(&self, incarnation: Incarnation, mark: Mark) -> bool {
        mark.proof == self.identity.sign_as(incarnation, Purpose::Mark, mark.branch, mark.position)
    }

    /// `given` is what this history gave the peer on their last connection.
    pub(crate) fn check_mark(&self, peer: KernelId, mark: Mark, given: Option<&Given>) -> MarkCheck {
        if !self.is_mark_of(self.identity.incarnation, mark) {
            return MarkCheck::Forged;
        }
        let branches = &self.secrets.branches;
        let is_written = |index: usize, position| {
            position <= branches.get(index + 1).map_or(self.meta.position, |next| next.start)
        };
        let is_in_history = if let Some(index) = self.unmask(peer, mark) {
            let (position, nonce) = (mark.position >> NONCE_BITS, mark.position as u32 & NONCE);
            is_written(index, position) && !given.is_some_and(|given| given.rules_out(position, nonce))
        } else if let Some(index) = branches.iter().rposition(|branch| branch.id == mark.branch) {
            // A peer keeps one that was made before release 0.5 until it is sent another.
            is_written(index, mark.position)
        } else if self.peers.by_id.keys().any(|other| self.unmask(*other, mark).is_some()) {
            return MarkCheck::Forged;
        } else {
            false
        };
        if is_in_history { MarkCheck::InHistory } else { MarkCheck::OutsideHistory }
    }
}

impl Identity {
    pub fn signer(&self, purpose: Purpose) -> SipHasher24 {
        let mut hasher = SipHasher24::new_with_key(&self.secret);
        hasher.write_u8(purpose as u8);
        hasher
    }

    pub fn sign_as(&self, incarnation: Incarnation, purpose: Purpose, branch: u64, number: u64) -> Tag {
        let mut hasher = self.signer(purpose);
        for part in [incarnation.0, branch, number] {
            hasher.write_u64(part.to_le());
        }
        Tag(hasher.finish128().as_bytes())
    }
}
