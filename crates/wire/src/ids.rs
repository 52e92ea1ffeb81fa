//! Identifiers that outlive a process. In JSON and TOML they are text; in binary formats, plain bytes.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

#[derive(Clone, PartialEq, Eq, Debug, thiserror::Error)]
#[error("not a valid {0}")]
pub struct ParseIdError(&'static str);

macro_rules! byte_id {
    ($(#[$doc:meta])* $name:ident, $len:literal, $what:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Default)]
        pub struct $name(pub [u8; $len]);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                let mut text = [0; 2 * size_of::<$name>()];
                hex::encode_to_slice(self.0, &mut text).map_err(|_| fmt::Error)?;
                f.write_str(str::from_utf8(&text).map_err(|_| fmt::Error)?)
            }
        }

        impl FromStr for $name {
            type Err = ParseIdError;
            fn from_str(text: &str) -> Result<Self, ParseIdError> {
                let mut bytes = [0; $len];
                hex::decode_to_slice(text, &mut bytes).map_err(|_| ParseIdError($what))?;
                Ok(Self(bytes))
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                if to.is_human_readable() { to.collect_str(self) } else { to.serialize_bytes(&self.0) }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                if from.is_human_readable() {
                    String::deserialize(from)?.parse().map_err(de::Error::custom)
                } else {
                    serde_bytes::deserialize(from).map(Self)
                }
            }
        }
    };
}

byte_id!(
    /// A member of the network. It outlasts the member's keys, addresses and incarnations.
    KernelId, 8, "kernel ID (16 hex digits)"
);
byte_id!(
    /// The unguessable part of a [`Name`]. Only the object's home can compute it.
    Tag, 16, "tag (32 hex digits)"
);
byte_id!(
    /// The secret in a capability URL.
    Token, 16, "token (32 hex digits)"
);

impl fmt::Debug for KernelId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

// Tags and tokens grant authority, so debug output, which ends up in logs, leaves them out.
impl fmt::Debug for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Tag(..)")
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Token(..)")
    }
}

/// One unbroken history of a kernel's store. Later incarnations are greater. Zero is none.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug, Default, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

impl fmt::Display for Incarnation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// An object's name in the whole network. Whoever knows it and is on its home's roster may use the object.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug, Serialize, Deserialize)]
pub struct Name {
    pub home: KernelId,
    pub incarnation: Incarnation,
    pub number: u64,
    pub tag: Tag,
}

/// `vatkeep:HOME:INCARNATION:NUMBER:TAG`, the form in which operators pass on a first reference.
impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "vatkeep:{}:{}:{}:{}", self.home, self.incarnation, self.number, self.tag)
    }
}

impl FromStr for Name {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        let bad = ParseIdError("reference (vatkeep:HOME:INCARNATION:NUMBER:TAG)");
        let parts: Vec<&str> = text.trim().split(':').collect();
        let ["vatkeep", home, incarnation, number, tag] = parts[..] else { return Err(bad) };
        let (Ok(incarnation), Ok(number)) = (incarnation.parse(), number.parse()) else { return Err(bad) };
        Ok(Self { home: home.parse()?, incarnation: Incarnation(incarnation), number, tag: tag.parse()? })
    }
}
