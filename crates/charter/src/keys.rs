//! Ed25519 keys and signatures, and digests.

use std::{fmt, str::FromStr};

use ring::signature::{ED25519, UnparsedPublicKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// What RFC 8410 puts before the 32 bytes of a public key.
const SPKI_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

#[derive(Clone, Copy, PartialEq, Eq, Debug, thiserror::Error)]
#[error("not a valid {0}")]
pub struct ParseKeyError(&'static str);

macro_rules! prefixed_hex {
    ($(#[$doc:meta])* $name:ident, $len:literal, $prefix:literal, $what:literal, always_text: $text:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $len]);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, concat!($prefix, "{}"), hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }

        impl FromStr for $name {
            type Err = ParseKeyError;

            fn from_str(text: &str) -> Result<Self, ParseKeyError> {
                let bytes = text.trim().strip_prefix($prefix).and_then(|digits| hex::decode(digits).ok());
                bytes.and_then(|bytes| bytes.try_into().ok()).map(Self).ok_or(ParseKeyError($what))
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                if $text || to.is_human_readable() { to.collect_str(self) } else { to.serialize_bytes(&self.0) }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                match $text || from.is_human_readable() {
                    true => String::deserialize(from)?.parse().map_err(de::Error::custom),
                    false => serde_bytes::deserialize(from).map(Self),
                }
            }
        }
    };
}

prefixed_hex!(
    /// It is text in binary formats too, since copies of release 0.5 send it so.
    PublicKey, 32, "ed25519:", "public key (`ed25519:` and 64 hex digits)", always_text: true
);
prefixed_hex!(Signature, 64, "", "signature (128 hex digits)", always_text: false);
prefixed_hex!(
    /// Names a statement, or a set of them. A network is named by the digest of its founding.
    Digest, 32, "", "digest (64 hex digits)", always_text: false
);

impl PublicKey {
    pub fn from_spki(der: &[u8]) -> Option<Self> {
        der.strip_prefix(SPKI_PREFIX)?.try_into().ok().map(Self)
    }

    pub fn to_spki(self) -> Vec<u8> {
        [SPKI_PREFIX, &self.0].concat()
    }

    pub fn verifies(&self, message: &[u8], signature: &Signature) -> bool {
        UnparsedPublicKey::new(&ED25519, &self.0).verify(message, &signature.0).is_ok()
    }
}

/// A private key.
pub trait Signer {
    fn public(&self) -> PublicKey;
    /// A kernel's key also signs for TLS, so `message` must begin with text that says what it is for.
    fn sign(&self, message: &[u8]) -> Signature;
}
