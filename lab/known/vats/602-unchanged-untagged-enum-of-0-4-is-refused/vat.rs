//! The same source is built on both SDKs. `with` reads a field of an untagged enum's first variant through a function; `unread` has a field there that is never read.
use vatkeep_sdk::{prelude::*, serde::{Deserialize, Deserializer}};
vat!(Book);
export!(run);

fn null_as_zero<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    Ok(Option::deserialize(from)?.unwrap_or_default())
}

#[cfg(v = "with")]
#[record]
#[serde(untagged)]
pub enum Fee {
    Flat { #[serde(deserialize_with = "null_as_zero")] cents: u64 },
    Named(String),
}

#[cfg(v = "unread")]
#[record]
#[serde(untagged)]
pub enum Fee {
    Flat { cents: u64, #[serde(skip_deserializing)] shown: u64 },
    Named(String),
}

#[cfg(v = "plain")]
#[record]
#[serde(untagged)]
pub enum Fee {
    Flat { cents: u64 },
    Named(String),
}

#[object]
pub struct Book {
    fees: Map<u64, Fee>,
}

impl Vat for Book {
    #[cfg(not(sdk = "old"))] // Set only for the builds on 0.4.0.
    const TYPES_UNCHANGED_SINCE_SDK_4: bool = true;

    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Book { fees: Map::new() }))
    }
}

#[methods]
impl Book {}
