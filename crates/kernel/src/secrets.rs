//! What only this kernel can compute: random numbers, and signatures.

use std::hash::Hasher;

use siphasher::sip128::{Hasher128, SipHasher24};
use vatkeep_wire::{Incarnation, KernelId, Tag};

use crate::state::{Branch, Identity};

/// The bits of a branch's number that vouch for its incarnation; the rest are random. Each peer has one guess a boot.
pub(crate) const VOUCHER: u64 = (1 << 24) - 1;
/// The low bits of a mark's position. The rest can count 20,000 records a second for 27 years.
pub(crate) const NONCE_BITS: u32 = 20;
pub(crate) const NONCE: u32 = (1 << NONCE_BITS) - 1;

pub(crate) struct Dice {
    /// Keyed by this boot's entropy, so that no two branches of history draw the same numbers.
    stream: SipHasher24,
    drawn: u64,
    /// The system's entropy, which differs after a machine is rolled back or cloned with its memory.
    entropy: Option<fn() -> [u8; 16]>,
}

impl Dice {
    fn next_of_stream(&mut self) -> [u8; 16] {
        self.drawn += 1;
        self.stream.hash(&self.drawn.to_le_bytes()).as_bytes()
    }

    fn random_bytes(&mut self) -> [u8; 16] {
        self.entropy.map_or_else(|| self.next_of_stream(), |entropy| entropy())
    }

    pub fn random(&mut self) -> u64 {
        u128::from_le_bytes(self.random_bytes()) as u64
    }

    /// For another thread.
    pub fn fork(&mut self) -> Self {
        Self { stream: SipHasher24::new_with_key(&self.next_of_stream()), drawn: 0, entropy: self.entropy }
    }
}

pub(crate) struct Secrets {
    pub dice: Dice,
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
        let stream = SipHasher24::new_with_key(key.first_chunk().expect("32 bytes hold 16"));
        Self {
            dice: Dice { stream, drawn: 0, entropy: None },
            nonce: None,
            lasting_key,
            branches: Vec::new(),
        }
    }

    pub fn set_entropy(&mut self, entropy: fn() -> [u8; 16]) {
        self.dice.entropy = Some(entropy);
    }

    pub fn random_bytes(&mut self) -> [u8; 16] {
        self.dice.random_bytes()
    }

    pub fn random(&mut self) -> u64 {
        self.dice.random()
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

#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Tag,
    Mark,
    Call,
    Promise,
    Receipt,
    Fingerprint,
    Mask,
    Origin,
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
