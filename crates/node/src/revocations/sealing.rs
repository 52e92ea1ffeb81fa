//! The second seal on deeds, once a kernel's key has changed.
//!
//! The kernel seals a deed under its store's secret, which every backup has. So whoever has an earlier key, and a backup that it
//! opens, could read the URLs of today. The node therefore seals each again, under a random key, and lists that key as
//! it would a backup: for the present keys of the kernel's copies. Under a kernel's first key there is no earlier one.

use std::{collections::BTreeMap, fs::Metadata, io::Read, time::SystemTime};

use chacha20poly1305::{KeyInit, XChaCha20Poly1305, XNonce, aead::Aead};

use super::Line;
use crate::{
    Dir, PublicKey,
    key::random,
    shared::{Shared, lock},
};

const NONCE_BYTES: usize = 24;

/// What tells that the keys may have changed: this copy's, the kernel's, and the time of what it knows of the others'.
type Stamp = (PublicKey, Vec<PublicKey>, Option<SystemTime>);

pub(super) struct Seal {
    stamp: Stamp,
    /// With its number in the file.
    key: Option<(u64, XChaCha20Poly1305)>,
}

impl Shared {
    /// It reads the disk, and blocks for longer if the keys have changed.
    pub(super) fn lines_of_deeds(&self, deeds: Vec<Vec<u8>>) -> Vec<Line> {
        if deeds.is_empty() {
            return Vec::new();
        }
        let (members, mut lines) = (self.members(), Vec::new());
        let own_keys =
            members.roster().member(self.config.id).map(|own| own.keys.clone()).unwrap_or_default();
        let changed =
            self.dir.recipients_path().metadata().as_ref().ok().and_then(|it| Metadata::modified(it).ok());
        let stamp = (members.key.public(), own_keys, changed);
        let seal = &mut *lock(&self.office.revocations.seal);
        seal.take_if(|seal| seal.stamp != stamp);
        let seal = seal.get_or_insert_with(|| {
            let (number, key) = (u64::from_le_bytes(random()), random::<32>());
            let wrapped = self.seal_for_later_keys(&members.key, &stamp.1, &key);
            lines.extend(wrapped.as_ref().map(|wrapped| Line::Key(number, hex::encode(wrapped))));
            Seal { key: wrapped.map(|_| (number, XChaCha20Poly1305::new(&key.into()))), stamp }
        });
        lines.extend(deeds.into_iter().map(|deed| {
            let Some((number, cipher)) = &seal.key else { return Line::Deed(hex::encode(deed)) };
            let nonce = random::<NONCE_BYTES>();
            let sealed = cipher.encrypt(&XNonce::from(nonce), &deed[..]).expect("it is not gigabytes");
            Line::Sealed(*number, hex::encode([&nonce[..], &sealed].concat()))
        }));
        lines
    }
}

/// What [`Line::Key`] and [`Line::Sealed`] say.
#[derive(Default)]
pub(super) struct SealedDeeds {
    pub keys: BTreeMap<u64, String>,
    pub deeds: BTreeMap<u64, Vec<String>>,
}

impl SealedDeeds {
    /// Those that this directory's keys open. The URLs of any others count as lost.
    pub fn open(self, dir: &Dir) -> Vec<Vec<u8>> {
        let cipher = |number| {
            let (wrapped, mut key) = (hex::decode(self.keys.get(number)?).ok()?, [0; 32]);
            dir.open_backup(&wrapped[..], None).ok()?.read_exact(&mut key).ok()?;
            Some(XChaCha20Poly1305::new(&key.into()))
        };
        let open = |cipher: &XChaCha20Poly1305, deed| {
            let sealed = hex::decode(deed).ok()?;
            let (nonce, rest) = sealed.split_first_chunk::<NONCE_BYTES>()?;
            cipher.decrypt(&XNonce::from(*nonce), rest).ok()
        };
        let groups = self.deeds.iter().filter_map(|(number, deeds)| Some((cipher(number)?, deeds)));
        groups.flat_map(|(cipher, deeds)| deeds.iter().filter_map(move |deed| open(&cipher, deed))).collect()
    }
}
