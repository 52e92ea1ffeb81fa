//! Finds the point to restore. Where the archive holds histories that disagree, it asks and does not guess.

use anyhow::{Context, Result, anyhow, bail, ensure};

use crate::{
    Archive, StreamId, Time,
    bucket::{Fault, Fetched, READ_AT_ONCE, in_order},
    layout::{Base, Head, Moment, Name, Piece, STREAMS, Start},
};

/// A state of the kernel that the archive can give back.
pub struct Point {
    pub stream: StreamId,
    pub incarnation: u64,
    /// It has nothing that was confirmed after this.
    pub at: Time,
    /// The kernel is known to have run until this later time, but had not finished sending its rows.
    pub unfinished: Option<Time>,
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
    /// What is wrong with the piece after that one.
    pub fault: Option<Fault>,
    /// One more than the number of the stream's last piece.
    pub pieces: u64,
}

struct Candidate {
    stream: StreamId,
    start: Start,
    moment: Moment,
    base: Option<Base>,
    is_last: bool,
    /// What is wrong with the next piece, if that may hold a nearer point.
    fault: Option<Fault>,
}

fn unusable(fault: Fault) -> anyhow::Error {
    anyhow!("{fault}; `vatkeep archive list` shows the other streams, for --stream")
}

impl Point {
    /// What a restore reads, and reports as its progress.
    pub fn bytes(&self) -> u64 {
        self.base.rows.bytes + self.base.log.bytes
    }
}

impl Archive {
    /// The last point at or before `time`.
    pub fn find(&self, time: Time, only: Option<StreamId>) -> Result<Point> {
        let horizon = self.horizon()?;
        ensure!(time >= horizon, "it keeps nothing from before {horizon}");
        let mut streams: Vec<StreamId> = self.children(STREAMS)?;
        if let Some(only) = only {
            ensure!(streams.contains(&only), "it has no stream {only}");
            streams = vec![only];
        }
        let all = self.of_each(streams, move |archive, stream| archive.candidate(stream, time))?;
        let all: Vec<Candidate> = all.into_iter().flatten().collect();
        let whole: Vec<_> = all.iter().filter(|it| it.base.is_some()).collect();
        // If a later stream needs the piece too, its restore says so.
        for it in all.iter().rev() {
            if let Some(fault) = it.fault
                && !whole.iter().any(|other| other.stream > it.stream && other.replaces(it, &all))
            {
                let is_newest = whole.iter().all(|other| other.moment.at <= it.moment.at);
                ensure!(is_newest, unusable(fault));
                bail!("{fault}; for the last point before it, give --at {}", it.moment.at);
            }
        }
        let newest = whole.iter().map(|it| it.moment.at).max().with_context(|| match time {
            Time::LATEST => "the kernel has not finished sending its rows there".to_owned(),
            _ => format!("it has nothing whole from as early as {time}"),
        })?;
        let has_lapsed = |it: &Candidate| it.is_last && it.moment.at < horizon.min(newest);
        let kept: Vec<_> = whole.into_iter().filter(|it| !has_lapsed(it)).collect();
        let is_replaced = |it: &Candidate| kept.iter().any(|other| other.replaces(it, &all));
        let heads: Vec<_> = kept.iter().filter(|it| !is_replaced(it)).collect();
        let [Candidate { stream, start, moment, base: Some(base), .. }] = heads[..] else {
            let lines = heads.iter().map(|it| {
                format!(
                    "\n--stream {}: incarnation {}, until {}",
                    it.stream, it.start.incarnation, it.moment.at
                )
            });
            bail!(
                "it holds histories that differ, as when a restored kernel has run beside its original. Choose one:{}",
                lines.collect::<String>()
            );
        };
        Ok(Point {
            stream: *stream,
            incarnation: start.incarnation,
            at: moment.at,
            unfinished: all.iter().map(|it| it.moment.at).max().filter(|&at| at > newest),
            index: moment.index,
            base: base.clone(),
        })
    }

    /// Oldest first.
    pub fn stretches(&self) -> Result<Vec<Stretch>> {
        let horizon = self.horizon()?;
        let stretches = self.of_each(self.children(STREAMS)?, move |archive, stream| {
            let start = archive.fetch::<Start>(Name::Start(stream))?;
            let Search { found, fault, .. } = archive.search(stream, Time::LATEST)?;
            let (incarnation, began) =
                start.as_ref().map_or((0, horizon), |start| (start.incarnation, start.began));
            let until = found.as_ref().map_or(began, |(_, head)| head.last().at);
            let bytes = found.and_then(|(_, head)| head.base).map(|base| base.rows.bytes + base.log.bytes);
            let fault = fault.or(start.err()).map(|fault| fault.to_string());
            Ok(Stretch { stream, incarnation, from: began.max(horizon), until, bytes, fault })
        })?;
        Ok(stretches.into_iter().filter(|stretch| stretch.until >= horizon).collect())
    }

    pub(crate) fn of_each<T: Send + 'static>(
        &self,
        streams: Vec<StreamId>,
        read: impl Fn(&Self, StreamId) -> Result<T> + Clone + Send + 'static,
    ) -> Result<Vec<T>> {
        let archive = self.clone();
        in_order(streams, READ_AT_ONCE, move |stream| read(&archive, stream)).collect()
    }

    fn candidate(&self, stream: StreamId, time: Time) -> Result<Option<Candidate>> {
        let start = self.fetch::<Start>(Name::Start(stream))?;
        if start.as_ref().is_ok_and(|start| start.began > time) {
            return Ok(None);
        }
        let Search { found, fault, pieces } = self.search(stream, time)?;
        let Some((number, head)) = found else { return fault.map_or(Ok(None), |fault| Err(unusable(fault))) };
        let fault = fault.filter(|_| head.last().at < time);
        let moment = head.moments[head.moments.partition_point(|moment| moment.at <= time) - 1];
        let is_last = number + 1 == pieces && head.last().at <= time;
        Ok(Some(Candidate {
            stream,
            start: start.map_err(unusable)?,
            moment,
            base: head.base,
            is_last,
            fault,
        }))
    }

    pub(crate) fn head(&self, stream: StreamId, number: u64) -> Fetched<Head> {
        Ok(self.fetch::<Piece>(Name::Log(stream, number))?.map(|piece| piece.head))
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
        let Some(last) = self.last_number(stream)? else { return Ok(Search::default()) };
        let pieces = last.saturating_add(1);
        if let Some(head) = self.head(stream, last)?.ok().filter(|head| head.first().at <= time) {
            return Ok(Search { found: Some((last, head)), fault: None, pieces });
        }
        let (mut numbers, mut found) = (self.numbers(stream)?, None);
        numbers.retain(|&number| number < last);
        while let Some(&number) = numbers.get(numbers.len() / 2) {
            match self.head(stream, number)? {
                Ok(head) if head.first().at <= time => {
                    numbers.retain(|&it| it > number);
                    found = Some((number, head));
                }
                Ok(_) => numbers.retain(|&it| it < number),
                Err(_) => numbers.retain(|&it| it != number),
            }
        }
        let next = found.as_ref().map_or(0, |(number, _)| number + 1);
        Ok(Search { found, fault: self.head(stream, next)?.err(), pieces })
    }
}

impl Candidate {
    /// It has all that `other` has, or its incarnation was begun only after `other` had fallen silent.
    fn replaces(&self, other: &Self, all: &[Self]) -> bool {
        let incarnation = self.start.incarnation;
        if incarnation == other.start.incarnation {
            return (self.moment.index, self.stream) > (other.moment.index, other.stream)
                && self.start.lineage.agrees_at(&other.start.lineage, other.moment.index);
        }
        let mut its_streams = all.iter().filter(|it| it.start.incarnation == incarnation);
        incarnation > other.start.incarnation && its_streams.all(|it| it.start.began >= other.moment.at)
    }
}
