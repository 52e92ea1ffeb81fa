//! Ledgers keep a try's whole terms and its end, so that a lost escrow can be rebuilt from them. The terms are sealed, so no
//! bank reads another's customers, and the end is tagged, so a ledger can only withhold it.

use chacha20poly1305::{
    ChaCha20Poly1305, KeyInit,
    aead::{AeadInOut, Nonce},
};
use siphasher::sip::SipHasher24;
use vatkeep_sdk::prelude::*;

use super::{Escrow, attempt::Terms, witnessed::Fact};
use crate::{
    Cause,
    id::Id,
    packing::{Fixed, pack},
    wire::{End, Seal},
};

/// A key for seals, and then one for tags.
pub(super) struct Secret([u8; 48]);

/// A disk that is rolled back unnoticed uses numbers again, so the nonce also has part of the time, which follows the seal.
type Salt = [u8; 4];

fn nonce(number: u64, salt: Salt) -> Nonce<ChaCha20Poly1305> {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&number.to_le_bytes());
    nonce[8..].copy_from_slice(&salt);
    nonce.into()
}

impl Secret {
    fn cipher(&self) -> ChaCha20Poly1305 {
        ChaCha20Poly1305::new_from_slice(&self.0[..32]).expect("a key has 32 bytes")
    }

    pub fn seal(&self, number: u64, id: &Id, terms: &Fixed<Terms>) -> Bytes {
        self.lock(number, terms.submitted.0 as u32, id.as_bytes(), terms.packed())
    }

    /// `None` unless this secret sealed it, for this try.
    pub fn unseal(&self, number: u64, id: &Id, sealed: &[u8]) -> Option<Terms> {
        postcard::from_bytes(&self.unlock(number, id.as_bytes(), sealed)?).ok()
    }

    /// For a witness. The text differs from that of `seal`, so the nonce must.
    pub fn seal_with_id(&self, number: u64, id: &Id, terms: &Fixed<Terms>) -> Bytes {
        let text = [&pack(&id.to_string())[..], terms.packed()].concat();
        self.lock(number, !(terms.submitted.0 as u32), &[], &text)
    }

    pub fn unseal_with_id(&self, number: u64, sealed: &[u8]) -> Option<(Id, Terms)> {
        let (id, terms): (String, _) = postcard::from_bytes(&self.unlock(number, &[], sealed)?).ok()?;
        Some((Id::of(&id), terms))
    }

    fn lock(&self, number: u64, salt: u32, label: &[u8], text: &[u8]) -> Bytes {
        const TAG_BYTES: usize = 16;
        let salt = salt.to_le_bytes();
        let mut sealed = Vec::with_capacity(text.len() + TAG_BYTES + salt.len());
        sealed.extend_from_slice(text);
        self.cipher().encrypt_in_place(&nonce(number, salt), label, &mut sealed).expect("terms are short");
        sealed.extend(salt);
        sealed.into()
    }

    fn unlock(&self, number: u64, label: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let (sealed, salt) = sealed.split_last_chunk()?;
        let mut text = sealed.to_vec();
        self.cipher().decrypt_in_place(&nonce(number, *salt), label, &mut text).ok().map(|()| text)
    }

    pub fn fact_tag(&self, number: u64, fact: Fact) -> [u8; 8] {
        self.sign(number, 0x80 + fact.map_or(0, |end| end as u8 + 1))
    }

    /// The fact that a witness keeps under this number and tag, if it is one.
    pub fn fact_of(&self, number: u64, tag: [u8; 8]) -> Option<Fact> {
        super::row::ENDS.into_iter().find(|fact| self.fact_tag(number, *fact) == tag)
    }

    pub fn tag(&self, number: u64, end: End) -> [u8; 8] {
        self.sign(number, end as u8)
    }

    /// For a deal's [mark](super::witnessed).
    pub fn mark(&self, number: u64) -> [u8; 8] {
        self.sign(number, u8::MAX)
    }

    /// For a refund's [reason](super::reasons).
    pub fn seal_code(&self, number: u64, code: Cause) -> Seal {
        *self.sign(number, 0x20 + code as u8).first_chunk().expect("it is longer")
    }

    pub fn code_of(&self, number: u64, seal: Seal) -> Option<Cause> {
        Cause::known().find(|code| self.seal_code(number, *code) == seal)
    }

    fn sign(&self, number: u64, kind: u8) -> [u8; 8] {
        let mut message = [kind; 9];
        message[..8].copy_from_slice(&number.to_le_bytes());
        SipHasher24::new_with_key(self.0.last_chunk().expect("it has 48 bytes")).hash(&message).to_le_bytes()
    }
}

impl Escrow {
    pub(super) fn secret(&self) -> Secret {
        Secret(
            self.secrets
                .get(&0)
                .and_then(|secret| secret.as_slice().try_into().ok())
                .expect("an escrow has a secret"),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::{super::attempt::Part, *};
    use crate::wire::Move;

    #[test]
    fn terms_open_only_as_they_were_sealed() {
        let moves = vec![Move { leg: 0, account: 1, amount: -5 }];
        let parts = vec![Part {
            ledger: "a secret bank".into(),
            named: None,
            moves,
            currency: 0,
            keeps_terms: true,
            is_beside: false,
        }];
        let terms = Terms {
            submitted: Time(9),
            parts,
            reference: None,
            timeout_ms: 1,
            has_when: false,
            is_early: true,
            when_from: None,
            id_per_payer: false,
            deadline: None,
        };
        let (secret, other, id) = (Secret([1; 48]), Secret([2; 48]), Id::of("x"));
        let sealed = secret.seal(7, &id, &Fixed::new(terms.clone(), pack(&terms)));
        assert!(!sealed.windows(6).any(|text| text == b"secret"));
        assert_eq!(secret.unseal(7, &id, &sealed), Some(terms));
        assert_eq!(secret.unseal(8, &id, &sealed), None);
        assert_eq!(secret.unseal(7, &Id::of("y"), &sealed), None);
        assert_eq!(other.unseal(7, &id, &sealed), None);
        for place in 0..sealed.len() {
            let mut changed = sealed.clone();
            changed[place] ^= 1;
            assert_eq!(secret.unseal(7, &id, &changed), None);
        }
        let tag = secret.tag(7, End::Committed);
        assert!(
            ![secret.tag(8, End::Committed), secret.tag(7, End::Dropped), other.tag(7, End::Committed)]
                .contains(&tag)
        );
    }
}
