//! A member's Ed25519 keys. The private key is a PKCS #8 PEM file that only its owner can read; it is never printed.

use std::{fmt, path::Path, str::FromStr, sync::Arc};

use anyhow::{Result, anyhow};
use rustls::{
    crypto::ring::sign::any_eddsa_type,
    pki_types::{PrivatePkcs8KeyDer, pem::PemObject},
    sign::SigningKey,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::files;

/// What RFC 8410 puts before the 32 bytes of a private key, and of a public one.
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const SPKI_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// Bytes from the system's generator.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the system has a random number generator");
    bytes
}

/// As text, `ed25519:` and 64 hex digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PublicKey([u8; 32]);

impl PublicKey {
    pub(crate) fn from_spki(der: &[u8]) -> Option<Self> {
        der.strip_prefix(SPKI_PREFIX)?.try_into().ok().map(Self)
    }

    pub(crate) fn to_spki(self) -> Vec<u8> {
        [SPKI_PREFIX, &self.0].concat()
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ed25519:{}", hex::encode(self.0))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, thiserror::Error)]
#[error("not a valid public key (`ed25519:` and 64 hex digits)")]
pub struct ParseKeyError;

impl FromStr for PublicKey {
    type Err = ParseKeyError;

    fn from_str(text: &str) -> Result<Self, ParseKeyError> {
        let mut bytes = [0; 32];
        let digits = text.trim().strip_prefix("ed25519:").ok_or(ParseKeyError)?;
        hex::decode_to_slice(digits, &mut bytes).map_err(|_| ParseKeyError)?;
        Ok(Self(bytes))
    }
}

impl Serialize for PublicKey {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for PublicKey {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        String::deserialize(from)?.parse().map_err(de::Error::custom)
    }
}

/// A private key.
#[derive(Clone)]
pub struct Key {
    pkcs8: Vec<u8>,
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
        Some(Self { pkcs8, signer, public })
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
        blake3::derive_key("vatkeep incarnations", &self.pkcs8)
    }

    pub(crate) fn signer(&self) -> Arc<dyn SigningKey> {
        self.signer.clone()
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Key({})", self.public)
    }
}
