//! What a new stream takes from those before it.

use std::{
    collections::BTreeMap,
    sync::atomic::Ordering::Relaxed,
    thread::{self, ScopedJoinHandle},
};

use anyhow::Result;
use vatkeep_store::{Lineage, Store};

use super::{stream::record_of, tenure::Tenure};
use crate::{
    Archive, StreamId,
    bucket::{Fault, in_order},
    end::End,
    layout::{Head, Name, Piece, STREAMS, Start},
};

/// How many of the newest streams are tried for one to go on from.
const TRIED_STREAMS: usize = 16;

/// A new incarnation also needs the start and the last number of each older stream, which are small.
const STREAMS_AT_ONCE: usize = 64;

/// How many pieces are asked for, from the noted one on. A leader that fails has sent one or two that it has not told of.
const GUESSED_PIECES: u64 = 4;

/// A stream's start, and its last piece.
type Ends = (Start, Piece);

/// What one round of requests tells, all made at once, since the kernel waits.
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

/// A stream's start and last number, and that piece if it `is_tried`.
fn outline(
    archive: &Archive,
    stream: StreamId,
    is_tried: bool,
) -> Result<(Option<Start>, Option<u64>, Option<Piece>)> {
    let (start, last) = (archive.start(stream)?.ok(), archive.last_number(stream)?);
    let piece = last.filter(|_| is_tried).map(|number| archive.fetch(Name::Log(stream, number)));
    Ok((start, last, piece.transpose()?.and_then(Result::ok)))
}

#[derive(Default)]
pub(super) struct Survey {
    /// The last piece of the newest stream that suits, or of an older one if only that has a whole base.
    pub earlier: Option<Head>,
    pub age: u64,
    /// Whether the archive may have a point that can be restored, of whatever history.
    pub has_points: bool,
    /// See [`Start::ended`].
    pub ended: Option<BTreeMap<StreamId, u64>>,
    /// Whether a stream of this incarnation has given `ended`.
    has_begun: bool,
}

impl Survey {
    pub fn of(glance: &mut Glance, tenure: &Tenure, lineage: &Lineage) -> Result<Self> {
        let (Glance { archive, streams, noted }, mut survey) = (glance, Self::default());
        if *tenure.failed_searches.lock() == 0 {
            tenure.note_progress();
        }
        if let Some((_, (start, piece))) = noted.take_if(|(its, _)| streams.last() == Some(its)) {
            survey.take(tenure, lineage, start, Some(piece))?;
        }
        if !survey.is_done(streams.len() <= 1) {
            let found = survey.search(archive, streams, tenure, lineage);
            found.inspect_err(|_| *tenure.failed_searches.lock() += 1)?;
            *tenure.failed_searches.lock() = 0;
        }
        survey.has_points |= streams.len() > TRIED_STREAMS;
        survey.ended.iter_mut().for_each(|ended| ended.retain(|stream, _| streams.first() <= Some(stream)));
        Ok(survey)
    }

    /// Reads many streams at once, since the kernel waits. A bucket may refuse so many, so each failure quarters that.
    fn search(
        &mut self,
        archive: &Archive,
        streams: &[StreamId],
        tenure: &Tenure,
        lineage: &Lineage,
    ) -> Result<()> {
        let tried = if self.has_base() { 0 } else { TRIED_STREAMS };
        let (archive, mut ends) = (archive.clone(), BTreeMap::new());
        let newest = streams.iter().copied().rev().enumerate();
        let read = move |(nth, stream)| (nth + 1, stream, outline(&archive, stream, nth < tried));
        let width = STREAMS_AT_ONCE.div_ceil(4_usize.saturating_pow(*tenure.failed_searches.lock()));
        for (taken, stream, outline) in in_order(newest, || width, read) {
            let (start, last, piece) = outline?;
            // A search that keeps failing at one stream gets no further.
            if tenure.searched.fetch_max(taken, Relaxed) < taken {
                tenure.note_progress();
            }
            ends.extend(last.filter(|_| !tenure.is_first).map(|last| (stream, last)));
            start.map_or(Ok(()), |start| self.take(tenure, lineage, start, piece))?;
            if self.is_done(taken >= TRIED_STREAMS.min(streams.len())) {
                return Ok(());
            }
        }
        self.ended = Some(ends);
        Ok(())
    }

    /// Call it for the newest stream first.
    fn take(&mut self, tenure: &Tenure, lineage: &Lineage, start: Start, piece: Option<Piece>) -> Result<()> {
        if let Some(piece) = piece.filter(|_| !self.has_base()) {
            self.age = self.age.max(piece.age);
            self.has_points |= piece.head.base.is_some();
            if leads_through(&tenure.store, lineage, &start, &piece)?
                && (piece.head.base.is_some() || self.earlier.is_none())
            {
                self.earlier = Some(piece.head);
            }
        }
        if !self.has_begun && start.incarnation == tenure.incarnation {
            (self.has_begun, self.ended) = (true, start.ended);
        }
        Ok(())
    }

    fn has_base(&self) -> bool {
        self.earlier.as_ref().is_some_and(|head| head.base.is_some())
    }

    fn is_done(&self, has_tried_all: bool) -> bool {
        self.has_begun && (has_tried_all || self.has_base())
    }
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
