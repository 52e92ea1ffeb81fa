//! What a new stream takes from those before it.

use std::collections::BTreeMap;

use anyhow::Result;
use vatkeep_store::{Lineage, Store};

use super::{stream::record_of, tenure::Tenure};
use crate::{
    Archive, StreamId,
    layout::{Head, Name, Piece, Start},
};

/// How many of the newest streams are tried for one to go on from.
const TRIED_STREAMS: usize = 16;

pub(super) struct Survey {
    /// The last piece of the newest stream that suits, or of an older one if only that has a whole base.
    pub earlier: Option<Head>,
    pub age: u64,
    /// See [`Start::ended`].
    pub ended: Option<BTreeMap<StreamId, u64>>,
}

impl Survey {
    pub fn of(archive: &Archive, streams: &[StreamId], tenure: &Tenure, lineage: &Lineage) -> Result<Self> {
        let (mut earlier, mut age, mut ended) = (None, 0, None);
        for &stream in streams.iter().rev().take(TRIED_STREAMS) {
            if let Some(number) = archive.last_number(stream)?
                && let Ok(start) = archive.fetch::<Start>(Name::Start(stream))?
                && let Ok(piece) = archive.fetch::<Piece>(Name::Log(stream, number))?
            {
                age = age.max(piece.age);
                ended =
                    ended.or_else(|| (start.incarnation == tenure.incarnation).then(|| start.ended.clone()));
                if leads_through(&tenure.store, lineage, &start, &piece)? {
                    if piece.head.base.is_some() {
                        earlier = Some(piece.head);
                        break;
                    }
                    earlier.get_or_insert(piece.head);
                }
            }
        }
        let mut ended = ended.map_or_else(|| ended_by(tenure, archive, streams), Ok)?;
        ended.iter_mut().for_each(|ended| ended.retain(|stream, _| streams.first() <= Some(stream)));
        Ok(Self { earlier, age, ended })
    }
}

/// As any stream of the tenure's incarnation says. If there is none, that incarnation has just begun.
fn ended_by(
    tenure: &Tenure,
    archive: &Archive,
    streams: &[StreamId],
) -> Result<Option<BTreeMap<StreamId, u64>>> {
    let all = archive.of_each(streams.to_vec(), |archive, stream| {
        Ok((stream, archive.fetch::<Start>(Name::Start(stream))?.ok(), archive.last_number(stream)?))
    })?;
    let mut starts = all.iter().filter_map(|(_, start, _)| start.as_ref());
    if let Some(start) = starts.rfind(|start| start.incarnation == tenure.incarnation) {
        return Ok(start.ended.clone());
    }
    let ends = all.iter().filter_map(|&(stream, _, last)| Some((stream, last?)));
    Ok(Some(ends.filter(|_| !tenure.is_first).collect()))
}

/// Whether the store's log leads through `piece`, and still has all that came after.
fn leads_through(store: &Store, lineage: &Lineage, start: &Start, piece: &Piece) -> Result<bool> {
    let last = piece.head.last().index;
    if last > store.confirmed() || last < store.log_base().index || !lineage.agrees_at(&start.lineage, last) {
        return Ok(false);
    }
    // A process that was cloned with its memory has two logs in one tenure.
    let first = (last - piece.records.len() as u64).max(store.log_base().index) + 1;
    let Some(own) = store.entries(first, last, u64::MAX) else { return Ok(false) };
    Ok(piece.records.ends_with(&own.map(|entry| entry.map(record_of)).collect::<Result<Vec<_>, _>>()?))
}
