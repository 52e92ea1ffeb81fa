//! The streams of an archive, and the points in each.

use anyhow::{Result, ensure};

use crate::{
    Archive, MOST_LAG, StreamId, Time,
    bucket::{Fault, Fetched, READ_AT_ONCE, in_order},
    layout::{Base, Head, Name, Piece, STREAMS, Start},
};

/// A state of the kernel that the archive can give back.
pub struct Point {
    pub stream: StreamId,
    pub incarnation: u64,
    /// The earliest that the archive has a stream of.
    pub first_incarnation: u64,
    /// It has nothing that was confirmed after this.
    pub at: Time,
    /// The kernel is known to have run until this later time, but had not finished sending its rows.
    pub unfinished: Option<Time>,
    /// The next point, if work that was confirmed before the time asked for may be dated that late.
    pub may_lack_until: Option<Time>,
    pub(crate) index: u64,
    pub(crate) base: Base,
}

/// What one stream covers.
pub struct Stretch {
    pub stream: StreamId,
    pub incarnation: u64,
    pub from: Time,
    pub until: Time,
    /// What a restore to its end reads. `None` if it cannot be restored.
    pub bytes: Option<u64>,
    pub fault: Option<String>,
}

/// A search of one stream for a time.
#[derive(Default)]
pub(crate) struct Search {
    /// The last readable piece that begins by then.
    pub found: Option<(u64, Head)>,
    /// The piece after that one.
    pub next: Option<Result<Head, Fault>>,
    /// The stream's last entry, if its last piece can be read.
    pub last_index: Option<u64>,
    /// One more than the number of the stream's last piece.
    pub pieces: u64,
}

impl Point {
    /// Whether it lacks work from before `time`, given that the archive once lacked all since then.
    pub fn lacks(&self, since: Time, time: Time) -> bool {
        since < time && self.at.0 < since.0 + MOST_LAG.as_millis() as u64
    }

    /// What a restore reads, and reports as its progress.
    pub fn bytes(&self) -> u64 {
        self.base.rows.bytes + self.base.log.bytes
    }
}

impl Archive {
    /// Oldest first. Nothing else names the newest, so no one listing is trusted to have it.
    pub(crate) fn streams(&self) -> Result<Vec<StreamId>> {
        let mut streams = [self.children(STREAMS)?, self.children(STREAMS)?].concat();
        streams.sort();
        streams.dedup();
        Ok(streams)
    }

    /// Oldest first.
    pub fn stretches(&self) -> Result<Vec<Stretch>> {
        let horizon = self.horizon()?;
        self.of_each(self.streams()?, move |archive, stream| {
            let start = archive.start(stream)?;
            let Search { found, next, .. } = archive.search(stream, Time::LATEST)?;
            let (incarnation, began) =
                start.as_ref().map_or((0, horizon.at), |start| (start.incarnation, start.began));
            let until = found.as_ref().map_or(began, |(_, head)| head.last().at);
            let is_whole = archive.head(stream, 0)?.is_ok_and(|head| !horizon.has_passed(&head));
            let from = if is_whole { began } else { began.max(horizon.at).min(until) };
            let bytes = found.and_then(|(_, head)| head.base).map(|base| base.rows.bytes + base.log.bytes);
            let fault = next.and_then(Result::err).or(start.err()).map(|fault| fault.to_string());
            Ok(Stretch { stream, incarnation, from, until, bytes, fault })
        })
    }

    pub(crate) fn of_each<T: Send + 'static>(
        &self,
        streams: Vec<StreamId>,
        read: impl Fn(&Self, StreamId) -> Result<T> + Clone + Send + 'static,
    ) -> Result<Vec<T>> {
        let archive = self.clone();
        in_order(streams, || READ_AT_ONCE, move |stream| read(&archive, stream)).collect()
    }

    pub(crate) fn start(&self, stream: StreamId) -> Fetched<Start> {
        match self.fetch(Name::Start(stream))? {
            // No second piece is sent until it has arrived.
            Err(fault @ Fault::Missing(_)) if self.last_number(stream)? == Some(0) => {
                Ok(self.fetch::<Piece>(Name::Log(stream, 0))?.ok().and_then(|it| it.start).ok_or(fault))
            }
            start => Ok(start),
        }
    }

    pub(crate) fn head(&self, stream: StreamId, number: u64) -> Fetched<Head> {
        Ok(self.fetch::<Piece>(Name::Log(stream, number))?.map(Piece::into_head))
    }

    pub(crate) fn last_number(&self, stream: StreamId) -> Result<Option<u64>> {
        let log = format!("{STREAMS}/{stream}/log");
        for thousands in self.children::<u64>(&log)?.into_iter().rev() {
            if let Some(number) = self.children(&format!("{log}/{thousands:06}"))?.pop() {
                return Ok(Some(number));
            }
        }
        Ok(None)
    }

    pub(crate) fn numbers(&self, stream: StreamId) -> Result<Vec<u64>> {
        let number = |(name, _)| if let Name::Log(_, number) = name { Some(number) } else { None };
        Ok(self.list(&format!("{STREAMS}/{stream}/log"))?.into_iter().filter_map(number).collect())
    }

    pub(crate) fn search(&self, stream: StreamId, time: Time) -> Result<Search> {
        self.search_while(stream, |head| head.first().at <= time)
    }

    /// `is_early` must hold for the stream's pieces up to some point, and for none after.
    pub(crate) fn search_while(&self, stream: StreamId, is_early: impl Fn(&Head) -> bool) -> Result<Search> {
        let mut pieces = self.last_number(stream)?.map_or(0, |last| last.saturating_add(1));
        // The listing may have been short.
        if pieces == 0 {
            pieces = self.numbers(stream)?.pop().map_or(0, |last| last.saturating_add(1));
        }
        while pieces < u64::MAX && self.written_at(Name::Log(stream, pieces))?.is_some() {
            pieces += 1;
        }
        let Some(last) = pieces.checked_sub(1) else { return Ok(Search::default()) };
        let head = self.head(stream, last)?.ok();
        let last_index = head.as_ref().map(|head| head.last().index);
        if let Some(head) = head.filter(&is_early) {
            return Ok(Search { found: Some((last, head)), next: None, last_index, pieces });
        }
        let (mut numbers, mut found) = (self.numbers(stream)?, None);
        numbers.retain(|&number| number < last);
        while let Some(&number) = numbers.get(numbers.len() / 2) {
            match self.head(stream, number)? {
                Ok(head) if is_early(&head) => {
                    numbers.retain(|&it| it > number);
                    found = Some((number, head));
                }
                Ok(_) => numbers.retain(|&it| it < number),
                Err(_) => numbers.retain(|&it| it != number),
            }
        }
        let next = self.head(stream, found.as_ref().map_or(0, |(number, _)| number + 1))?;
        ensure!(!next.as_ref().is_ok_and(is_early), "its store gave answers that disagree; try again");
        Ok(Search { found, next: Some(next), last_index, pieces })
    }
}
