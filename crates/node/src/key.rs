//! A member's Ed25519 keys. The private key is a PKCS #8 PEM file that only its owner can read; it is never printed.

use std::{fmt, path::Path, sync::Arc};

use anyhow::{Result, anyhow};
use rustls::{
    SignatureScheme,
    crypto::ring::sign::any_eddsa_type,
    pki_types::{PrivatePkcs8KeyDer, pem::PemObject},
    sign::SigningKey,
};
use vatkeep_charter::{PublicKey, Signature, Signer};

use crate::files;

/// What RFC 8410 puts before the 32 bytes of a private key.
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// Up to here, that differs in version 2 of PKCS #8.
const VERSION_END: usize = 5;

/// Bytes from the system's generator.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the system has a random number generator");
    bytes
}

/// A private key.
#[derive(Clone)]
pub struct Key {
    /// As it was read.
    pkcs8: Vec<u8>,
    /// In the shortest of its encodings.
    canonical: Vec<u8>,
    signer: Arc<dyn SigningKey>,
    public: PublicKey,
}

impl Key {
    pub fn generate() -> Self {
        Self::from_seed(random())
    }

    /// The seed is the secret.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self::from_pkcs8([PKCS8_PREFIX, &seed].concat()).expect("any 32 bytes are an Ed25519 key")
    }

    fn from_pkcs8(pkcs8: Vec<u8>) -> Option<Self> {
        let signer = any_eddsa_type(&PrivatePkcs8KeyDer::from(&pkcs8[..])).ok()?;
        let public = PublicKey::from_spki(&signer.public_key()?)?;
        let before_seed = &PKCS8_PREFIX[VERSION_END..];
        let place = pkcs8.windows(before_seed.len()).position(|it| it == before_seed)? + before_seed.len();
        let canonical = [PKCS8_PREFIX, pkcs8[place..].first_chunk::<32>()?].concat();
        Some(Self { pkcs8, canonical, signer, public })
    }

    pub fn load(path: &Path) -> Result<Self> {
        let der = PrivatePkcs8KeyDer::from_pem_slice(files::read_secret(path)?.as_bytes()).ok();
        der.and_then(|der| Self::from_pkcs8(der.secret_pkcs8_der().to_vec()))
            .ok_or_else(|| anyhow!("{} is not an Ed25519 private key in PKCS #8 PEM form", path.display()))
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
        let text = pem::encode_config(&pem::Pem::new("PRIVATE KEY", &self.pkcs8[..]), config);
        files::Replacement::of_shared(path, text.as_bytes(), 0o600)?.commit()
    }

    pub fn public(&self) -> PublicKey {
        self.public
    }

    /// A secret that reveals nothing of the key, by which one incarnation of its kernel knows another.
    pub(crate) fn lasting_secret(&self) -> [u8; 32] {
        blake3::derive_key("vatkeep incarnations", &self.canonical)
    }

    /// Another, which opens the backups that are made while this is the key.
    /// If the file has another encoding, 0.6 used a second.
    pub(crate) fn backup_secrets(&self) -> impl Iterator<Item = [u8; 32]> {
        let former = (self.pkcs8 != self.canonical).then_some(&self.pkcs8);
        [&self.canonical].into_iter().chain(former).map(|der| blake3::derive_key("vatkeep backups", der))
    }

    pub(crate) fn signer(&self) -> Arc<dyn SigningKey> {
        self.signer.clone()
    }
}

impl Signer for Key {
    fn public(&self) -> PublicKey {
        self.public
    }

    fn sign(&self, message: &[u8]) -> Signature {
        let signer = self.signer.choose_scheme(&[SignatureScheme::ED25519]);
        let bytes = signer.and_then(|signer| signer.sign(message).ok()?.try_into().ok());
        Signature(bytes.expect("an Ed25519 key signs any message, in 64 bytes"))
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Key({})", self.public)
    }
}
