//! What a new stream takes from those before it.

use std::{
    collections::BTreeMap,
    sync::Arc,
    thread::{self, ScopedJoinHandle},
};

use anyhow::Result;
use vatkeep_store::{Lineage, Store};

use super::{stream::record_of, tenure::Tenure};
use crate::{
    Archive, StreamId,
    bucket::Fault,
    end::End,
    layout::{Head, Name, Piece, STREAMS, Start},
};

/// How many of the newest streams are tried for one to go on from.
const TRIED_STREAMS: usize = 16;

/// How many pieces are asked for, from the noted one on. A leader that fails has sent one or two that it has not told of.
const GUESSED_PIECES: u64 = 4;

/// A stream's start, and its last piece.
type Ends = (Start, Piece);

/// What one round of requests tells, all made at once, since the kernel is already confirming work.
pub(super) struct Glance {
    pub archive: Archive,
    pub streams: Vec<StreamId>,
    noted: Option<(StreamId, Ends)>,
}

fn joined<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().expect("a request does not panic")
}

impl Glance {
    pub fn at(archive: &Archive) -> Result<Self> {
        thread::scope(|scope| {
            let labelled = scope.spawn(|| archive.clone().labelled());
            let (streams, noted) = (scope.spawn(|| archive.children(STREAMS)), noted_ends(archive));
            Ok(Self { archive: joined(labelled)?, streams: joined(streams)?, noted })
        })
    }
}

/// `None` unless the archive has the piece, and says that it has not the next.
fn noted_ends(archive: &Archive) -> Option<(StreamId, Ends)> {
    let (_, End { stream, number, .. }) = archive.noted_end().ok()??;
    thread::scope(|scope| {
        let ask = |number| scope.spawn(move || archive.fetch::<Piece>(Name::Log(stream, number)));
        let asked = Vec::from_iter((number..number.saturating_add(GUESSED_PIECES)).map(ask));
        let start = archive.fetch(Name::Start(stream)).ok()?.ok()?;
        let mut pieces = asked.into_iter().rev().map(joined).enumerate();
        let (missing, last) = pieces.find(|(_, piece)| !matches!(piece, Ok(Err(Fault::Missing(_)))))?;
        (missing > 0).then_some((stream, (start, last.ok()?.ok()?)))
    })
}

fn ends(archive: &Archive, stream: StreamId) -> Result<Option<Ends>> {
    let Some(number) = archive.last_number(stream)? else { return Ok(None) };
    Ok(archive.start(stream)?.ok().zip(archive.fetch(Name::Log(stream, number))?.ok()))
}

pub(super) struct Survey {
    /// The last piece of the newest stream that suits, or of an older one if only that has a whole base.
    pub earlier: Option<Head>,
    pub age: u64,
    /// See [`Start::ended`].
    pub ended: Option<BTreeMap<StreamId, u64>>,
}

impl Survey {
    pub fn of(glance: &mut Glance, tenure: &Arc<Tenure>, lineage: &Lineage) -> Result<Self> {
        let Glance { archive, streams, noted } = glance;
        let (mut earlier, mut age, mut ended) = (None, 0, None);
        for &stream in streams.iter().rev().take(TRIED_STREAMS) {
            let known = noted.take_if(|(its, _)| *its == stream);
            if known.is_none() {
                tenure.begin_search_step();
            }
            if let Some((start, piece)) = known.map_or_else(|| ends(archive, stream), |it| Ok(Some(it.1)))? {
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
        tenure.end_search();
        Ok(Self { earlier, age, ended })
    }
}

/// As any stream of the tenure's incarnation says. If there is none, that incarnation has just begun.
fn ended_by(
    tenure: &Arc<Tenure>,
    archive: &Archive,
    streams: &[StreamId],
) -> Result<Option<BTreeMap<StreamId, u64>>> {
    let searcher = tenure.clone();
    let all = archive.of_each(streams.to_vec(), move |archive, stream| {
        searcher.begin_search_step();
        Ok((stream, archive.start(stream)?.ok(), archive.last_number(stream)?))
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
