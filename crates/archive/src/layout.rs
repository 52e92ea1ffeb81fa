//! The objects of an archive. Each but a horizon is an `age` file of a postcard tuple: its format, its name, its contents.
//!
//! | Name | Holds |
//! |---|---|
//! | `label` | a [`Label`] |
//! | `horizons/TIME-AGE` | nothing. Points before the latest [`Horizon`] may have been removed. |
//! | `streams/ID/start` | a [`Start`] |
//! | `streams/ID/log/THOUSANDS/NUMBER` | a [`Piece`] |
//! | `streams/ID/rows/THOUSANDS/NUMBER` | some [`Rows`] |
//!
//! The folders of a thousand let a new leader find the last piece in two short listings. A reader ignores fields after those
//! that it knows, and takes any that are absent for zero.

use std::{
    collections::BTreeMap,
    fmt,
    num::ParseIntError,
    ops::{Range, RangeInclusive},
    str::FromStr,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatkeep_store::Lineage;
use vatkeep_wire::KernelId;

use crate::Time;

/// That of a label, and of the objects of a store whose own is at most [`LAST_STORE_OF_FIRST`].
pub const FIRST_FORMAT: u32 = 1;
const LAST_STORE_OF_FIRST: u32 = 4;
pub const FORMAT: u32 = format_for(vatkeep_store::FORMAT_VERSION);
pub const STREAMS: &str = "streams";
pub const HORIZONS: &str = "horizons";

/// So a program that could not open a store of that format does not restore its objects either.
pub const fn format_for(store: u32) -> u32 {
    FIRST_FORMAT + store.saturating_sub(LAST_STORE_OF_FIRST)
}

/// The latest format that the store of an object of this one can have had.
pub const fn store_format_for(format: u32) -> u32 {
    LAST_STORE_OF_FIRST + format - FIRST_FORMAT
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug, Serialize, Deserialize)]
pub struct StreamId {
    /// One more than any that its writer saw.
    pub(crate) serial: u64,
    pub(crate) random: u64,
}

impl fmt::Display for StreamId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:06}-{:016x}", self.serial, self.random)
    }
}

impl FromStr for StreamId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(serial, random): (&str, &str)| {
            Some(Self { serial: serial.parse().ok()?, random: u64::from_str_radix(random, 16).ok()? })
        };
        text.split_once('-').and_then(parse).ok_or("give a stream as `vatkeep archive list` prints it")
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug)]
pub enum Name {
    Label,
    Log(StreamId, u64),
    Rows(StreamId, u64),
    Start(StreamId),
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (stream, kind, number) = match self {
            Self::Label => return write!(f, "label"),
            Self::Start(stream) => return write!(f, "{STREAMS}/{stream}/start"),
            Self::Log(stream, number) => (stream, "log", number),
            Self::Rows(stream, number) => (stream, "rows", number),
        };
        write!(f, "{STREAMS}/{stream}/{kind}/{:06}/{number:09}", number / 1000)
    }
}

impl Name {
    /// Of an object in a stream. `None` for what someone else has put there.
    pub fn parse(path: &str) -> Option<Self> {
        let name = match path.split('/').collect::<Vec<_>>()[..] {
            [_, stream, "start"] => Self::Start(stream.parse().ok()?),
            [_, stream, "log", _, number] => Self::Log(stream.parse().ok()?, number.parse().ok()?),
            [_, stream, "rows", _, number] => Self::Rows(stream.parse().ok()?, number.parse().ok()?),
            _ => return None,
        };
        (name.to_string() == path).then_some(name)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub kernel: KernelId,
    /// Tells an archive from one that was made later in its place.
    pub random: u64,
}

/// How far retention has got. 0.6 gave it no age.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Default)]
pub struct Horizon {
    /// See [`Piece::age`].
    pub age: u64,
    pub at: Time,
}

impl Horizon {
    pub fn has_passed(self, head: &Head) -> bool {
        head.age < self.age || (head.age == 0 && head.first().at <= self.at)
    }
}

impl fmt::Display for Horizon {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{HORIZONS}/{}-{}", self.at.0, self.age)
    }
}

impl FromStr for Horizon {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (at, age) = text.split_once('-').unwrap_or((text, "0"));
        Ok(Self { age: age.parse()?, at: Time(at.parse()?) })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Start {
    pub incarnation: u64,
    /// No moment of the stream is earlier.
    pub began: Time,
    pub lineage: Lineage,
    /// The last entry that the archive had, or did not need.
    pub after: u64,
    /// Each stream's last piece at the time that an operator began this incarnation. 0.6 noted none.
    pub ended: Option<BTreeMap<StreamId, u64>>,
    /// Dates that this tenure gave while its clock was ahead of where it stood both before and after.
    pub leaps: Vec<RangeInclusive<Time>>,
    /// Those of its first piece.
    pub lulls: Lulls,
}

#[derive(Serialize, Deserialize)]
pub struct Piece {
    pub head: Head,
    /// Up to the index of its last moment. An entry that is no record is empty.
    pub records: Vec<Bytes>,
    /// For how many milliseconds kernels had sent to this archive, by their steady clocks. It is zero only from 0.6.
    pub age: u64,
    pub lulls: Lulls,
    /// In the first piece, which may arrive though the start that is sent beside it never does.
    pub start: Option<Start>,
}

/// The dates of moments that may be far too late, as after a pause. Each has a time at which none of its entries existed.
pub type Lulls = BTreeMap<Time, Time>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Head {
    /// The points that can be restored, in order. There is at least one.
    pub moments: Vec<Moment>,
    /// What they are restored from. `None` until a first base is whole.
    pub base: Option<Base>,
    /// One that is being sent. Its rows are from no later than this piece, so whoever has this piece's log can go on with it.
    pub next_base: Option<Base>,
    /// How many of this stream's [`Rows`] have been counted in a base.
    pub rows_counted: u64,
    /// Its piece's.
    #[serde(skip)]
    pub age: u64,
    #[serde(skip)]
    pub lulls: Lulls,
}

/// The entries up to `index` had been confirmed by then.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Moment {
    pub at: Time,
    pub index: u64,
}

/// One pass over a store's rows, and the log from before it began.
#[derive(Clone, Serialize, Deserialize)]
pub struct Base {
    /// The entry before the first in `log`. No rows are from before it.
    pub after: u64,
    /// No rows are from after this entry.
    pub through: u64,
    /// `None` once it has every row.
    pub next_key: Option<Vec<u8>>,
    pub rows: Objects,
    pub log: Objects,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Objects {
    pub spans: Vec<(StreamId, Range<u64>)>,
    /// Of their rows or records.
    pub bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Rows {
    pub from: Vec<u8>,
    /// Of the checkpoint that they were read from.
    pub index: u64,
    pub chunk: Bytes,
}

impl Piece {
    pub fn into_head(self) -> Head {
        Head { age: self.age, lulls: self.lulls, ..self.head }
    }

    pub fn bytes(&self) -> u64 {
        self.records.iter().map(|record| record.len() as u64).sum()
    }
}

impl Head {
    pub fn first(&self) -> Moment {
        self.moments[0]
    }

    pub fn last(&self) -> Moment {
        self.moments[self.moments.len() - 1]
    }

    pub fn bases(&self) -> impl Iterator<Item = &Base> {
        self.base.iter().chain(&self.next_base)
    }
}

impl Base {
    pub fn after(index: u64) -> Self {
        let (rows, log) = Default::default();
        Self { after: index, through: index, next_key: Some(Vec::new()), rows, log }
    }
}

impl Objects {
    pub fn push(&mut self, stream: StreamId, number: u64, bytes: u64) {
        self.bytes += bytes;
        match self.spans.last_mut() {
            Some((its, numbers)) if *its == stream && numbers.end == number => numbers.end += 1,
            _ => self.spans.push((stream, number..number + 1)),
        }
    }

    pub fn count(&self) -> u64 {
        self.spans.iter().map(|(_, numbers)| numbers.end - numbers.start).sum()
    }

    pub fn names(&self, name: fn(StreamId, u64) -> Name) -> impl Iterator<Item = Name> {
        self.spans
            .iter()
            .flat_map(move |(stream, numbers)| numbers.clone().map(move |number| name(*stream, number)))
    }
}
