//! A small value that is replaced atomically and survives damage to one of its two copies.
//!
//! The copies sit at the start of a file, and are written and synced one after the other. So the first is never the
//! older, and once a save returns, neither holds the old value.

use std::sync::Arc;

use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Error, FORMAT_VERSION, File, Result,
    disk::{is_zero, read_vec},
    sum::xxh3_64,
};

const MAGIC: &[u8; 8] = b"vatkeep\n";
const COPY_BYTES: usize = 4096;
pub(crate) const TWIN_BYTES: u64 = 2 * COPY_BYTES as u64;

pub(crate) struct Twin(Arc<dyn File>);

pub(crate) struct Saved {
    /// The format of the program that saved it.
    pub version: u32,
    name: &'static str,
    body: Vec<u8>,
}

impl Saved {
    /// The last fields, which earlier formats lack, read as `None` or zero.
    pub fn decode<T: DeserializeOwned>(&self) -> Result<T> {
        postcard::from_bytes(&[&self.body[..], &[0; 5]].concat()).map_err(|_| damaged(self.name))
    }
}

fn damaged(name: &str) -> Error {
    Error::Damaged(format!("both headers of `{name}` fail their checksums"))
}

impl Twin {
    /// `None` means that no save has ever finished.
    pub fn open(file: Arc<dyn File>, name: &'static str) -> Result<(Self, Option<Saved>)> {
        // What a dead process left unsynced must not be acted on and then lost.
        file.sync()?;
        let mut both = read_vec(&*file, name, 0, file.size()?.min(TWIN_BYTES) as usize)?;
        both.resize(TWIN_BYTES as usize, 0);
        let (first, second) = both.split_at(COPY_BYTES);
        let twin = Self(file);
        let Some((good, (version, body))) =
            [first, second].into_iter().find_map(|copy| Some((copy, check(copy)?)))
        else {
            return if is_zero(second) { Ok((twin, None)) } else { Err(damaged(name)) };
        };
        if version > FORMAT_VERSION {
            return Err(Error::Format(version));
        }
        if first != second {
            twin.write(good, [if good == first { 1 } else { 0 }])?;
        }
        Ok((twin, Some(Saved { version, name, body: body.to_vec() })))
    }

    pub fn save(&self, version: u32, value: &impl Serialize) -> Result<()> {
        let body = postcard::to_stdvec(value).expect("our types all have a postcard encoding");
        let mut copy =
            [MAGIC, &version.to_le_bytes()[..], &(body.len() as u32).to_le_bytes(), &body].concat();
        copy.extend(xxh3_64(&copy).to_le_bytes());
        assert!(copy.len() <= COPY_BYTES, "a header of {} bytes", copy.len());
        copy.resize(COPY_BYTES, 0);
        self.write(&copy, [0, 1])
    }

    fn write<const N: usize>(&self, copy: &[u8], places: [usize; N]) -> Result<()> {
        for place in places {
            self.0.write_at((place * COPY_BYTES) as u64, copy)?;
            self.0.sync()?;
        }
        Ok(())
    }
}

fn check(copy: &[u8]) -> Option<(u32, &[u8])> {
    let (version, rest) = copy.strip_prefix(MAGIC)?.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let sum = xxh3_64(&copy[..copy.len() - rest.len()]);
    rest.starts_with(&sum.to_le_bytes()).then_some((u32::from_le_bytes(*version), body))
}
