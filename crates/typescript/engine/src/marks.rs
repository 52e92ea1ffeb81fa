//! Which parts of a stored row are [constants](crate::identity). The engine of 0.6 reads such a row, and sees no marks.
//!
//! ```text
//! row  CBOR whose first head is wider than it need be, and then 0, or else: runs, their count (4 bytes), 1
//! run  an offset in the row (4 bytes), and the name (4 bytes) of each object, array or bytes that begins from there on
//! ```
//!
//! Numbers are little-endian. A row is plain CBOR if it has no such part, or only those that 0.6 stored.

use vatkeep_abi::{Value, ValueBuf};

use crate::cbor;
use crate::identity::{NO_CONSTANT, Name, UNRECORDED};

/// The runs of a row that is being written.
#[derive(Default)]
pub struct Runs {
    runs: Vec<(usize, Name)>,
    is_any_recorded: bool,
}

impl Runs {
    pub fn note(&mut self, offset: usize, name: Name) {
        self.is_any_recorded |= name != UNRECORDED;
        if self.runs.last().map_or(NO_CONSTANT, |run| run.1) != name {
            self.runs.push((offset, name));
        }
    }

    pub fn mark(self, mut row: ValueBuf) -> ValueBuf {
        let Self { runs, is_any_recorded: true } = self else { return row };
        let shift = cbor::widen(&mut row.body);
        for &(offset, name) in &runs {
            let offset = if offset == 0 { 0 } else { offset + shift };
            row.body.extend((u64::from(name) << 32 | offset as u64).to_le_bytes());
        }
        if !runs.is_empty() {
            row.body.extend((runs.len() as u32).to_le_bytes());
        }
        row.body.push((!runs.is_empty()).into());
        row
    }
}

/// Those of a row that is being read, with its address.
#[derive(Clone, Copy, Default)]
pub struct Marks(Option<(usize, &'static [[u8; 8]])>);

impl Marks {
    pub fn of(row: Value<'static>) -> Self {
        let runs = || match row.body.split_last()? {
            (0, _) => Some(&[][..]),
            (_, rest) => {
                let (rest, count) = rest.split_last_chunk()?;
                let all = rest.as_rchunks().1;
                all.get(all.len().checked_sub(u32::from_le_bytes(*count) as usize)?..)
            }
        };
        Self(cbor::is_widened(row).then(|| (row.body.as_ptr().addr(), runs().expect("a row is whole"))))
    }

    /// The name of the part that `rest` of the row begins with.
    pub fn name_at(self, rest: &[u8]) -> Name {
        let Some((start, runs)) = self.0 else { return UNRECORDED };
        let offset = (rest.as_ptr().addr() - start) as u32;
        let begun = &runs[..runs.partition_point(|&run| u64::from_le_bytes(run) as u32 <= offset)];
        begun.last().map_or(NO_CONSTANT, |&run| (u64::from_le_bytes(run) >> 32) as u32)
    }
}
