//! The pieces of the log, one at a time, so that a stream never has a hole that is not damage.

use std::{
    collections::VecDeque,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use anyhow::Result;
use bytes::Bytes;
use vatkeep_store::{Entry, Kind, spawn};

use super::{
    rows::{self, Sent},
    survey::{Glance, Survey},
    tenure::{Job, Tenure},
    uplink::Uplink,
};
use crate::{
    Archive, StreamId, Time,
    end::End,
    layout::{Base, Head, Lulls, Moment, Name, Piece, Start},
};

/// The rows are sent again once the log since they were last sent is this many times their size. So they are about a
/// fifth of what is sent, and a restore reads about five times the store at most.
const LOG_PER_BASE: u64 = 4;
/// A restore takes about as long over a request as over this many bytes.
const REQUEST_BYTES: u64 = 32 << 10;
const LISTED_TENURES: usize = 1000;
const MOST_MOMENTS: usize = 4096;
const MOST_PIECE_DOUBLINGS: u32 = 3;

struct Stream {
    uplink: Arc<Uplink>,
    /// It is completed and sent with the first piece.
    start: Start,
    number: u64,
    /// The last entry that the archive has, or does not need.
    index: u64,
    head: Head,
    /// Of the next piece's greatest length.
    doublings: u32,
    /// While rows are being sent.
    rows: Option<mpsc::Receiver<Sent>>,
    uncounted: VecDeque<Sent>,
}

/// Runs until the tenure has ended.
pub(super) fn send_all(tenure: &Arc<Tenure>) {
    let mut may_go_on = true;
    loop {
        match Stream::begin(tenure, may_go_on) {
            Ok(mut stream) => {
                stream.run();
                let fault = *stream.uplink.ended.get_or_init(|| None);
                fault.inspect(|fault| tenure.note_loss(format!("has lost some of its past, since {fault}")));
                may_go_on = fault.is_none() && (may_go_on || stream.number > 0);
                [Job::Start, Job::Rows, Job::Upkeep]
                    .into_iter()
                    .for_each(|job| tenure.note_trouble(job, None));
            }
            Err(error) => tenure.note_trouble(Job::Log, Some(&error)),
        }
        if !tenure.pause(tenure.shared.tuning.gap) {
            return tenure.note_all_sent();
        }
    }
}

pub(super) fn record_of(entry: Entry) -> Bytes {
    if entry.kind == Kind::Record { entry.data } else { Bytes::new() }
}

impl Stream {
    fn begin(tenure: &Arc<Tenure>, may_go_on: bool) -> Result<Self> {
        let glance = (tenure.shared.connect)().and_then(|archive| Glance::at(&archive));
        let (mut glance, store) = (glance.inspect_err(|_| tenure.stop_awaiting())?, &tenure.store);
        let lineage = store.lineage()?;
        let Survey { earlier, age, ended, has_points, .. } = Survey::of(&mut glance, tenure, &lineage)?;
        // A new archive promises nothing before its first pass, and no restore can take it for whole.
        if !has_points {
            tenure.stop_awaiting();
        }
        let (index, base, next_base) = match earlier.filter(|_| may_go_on) {
            Some(head) => (head.last().index, head.base, head.next_base),
            None => {
                tracing::info!(
                    "the archive has nothing that this store's log leads on from, so its rows are sent"
                );
                let index = store.coming_checkpoint();
                (index, None, Some(Base::after(index)))
            }
        };
        let head = Head { moments: Vec::new(), base, next_base, rows_counted: 0, age, lulls: Lulls::new() };
        let (incarnation, lineage) = (tenure.incarnation, lineage.latest(LISTED_TENURES));
        let start = Start {
            incarnation,
            began: Time(0),
            lineage,
            after: index,
            ended,
            leaps: Vec::new(),
            lulls: Lulls::new(),
        };
        Ok(Self::after(glance.streams.last().copied(), tenure, glance.archive, start, head))
    }

    fn after(
        last: Option<StreamId>,
        tenure: &Arc<Tenure>,
        archive: Archive,
        start: Start,
        head: Head,
    ) -> Self {
        let serial = last.map_or(1, |last| last.serial.saturating_add(1));
        let uplink = Arc::new(Uplink {
            tenure: tenure.clone(),
            stream: StreamId { serial, random: crate::random() },
            archive: archive.into(),
            last: Default::default(),
            ended: Default::default(),
        });
        let keeper = uplink.clone();
        spawn("archive-upkeep", move || keeper.keep_up());
        Self {
            uplink,
            index: start.after,
            start,
            number: 0,
            head,
            doublings: 0,
            rows: None,
            uncounted: VecDeque::new(),
        }
    }

    /// A stream is searched by its dates, so they never fall within one.
    fn go_on_as_another(&mut self) -> Option<()> {
        self.uplink.ended.set(None).ok()?;
        tracing::warn!("the clock has been set back, so the archive goes on in a new stream");
        let Uplink { tenure, stream, archive, .. } = &*self.uplink;
        let (archive, start) = (archive.lock().clone(), Start { after: self.index, ..self.start.clone() });
        let head = Head { moments: Vec::new(), rows_counted: 0, ..self.head.clone() };
        *self = Self::after(Some(*stream), tenure, archive, start, head);
        Some(())
    }

    fn run(&mut self) -> Option<()> {
        let tenure = self.uplink.tenure.clone();
        let (tuning, mut sent_at) = (tenure.shared.tuning, Instant::now());
        loop {
            let (is_last, began) = (tenure.has_ended(), Instant::now());
            let mut moments = tenure.moments_after(self.index, MOST_MOMENTS);
            if self.head.moments.last().is_some_and(|last| moments[0].at < last.at) {
                self.go_on_as_another()?;
            }
            let rising = 1 + moments.windows(2).take_while(|pair| pair[0].at <= pair[1].at).count();
            let has_more = moments.len() == MOST_MOMENTS || rising < moments.len();
            moments.truncate(rising);
            let goal = moments[moments.len() - 1].index;
            (goal >= self.index && self.uplink.ended.get().is_none()).then_some(())?;
            self.uncounted.extend(self.rows.iter().flat_map(mpsc::Receiver::try_iter));
            let has_rows = self.uncounted.front().is_some_and(|sent| sent.index <= goal);
            let has_news = goal > self.index || has_rows || self.has_whole_next_base();
            if has_news || self.number == 0 || sent_at.elapsed() >= tuning.heartbeat {
                self.send(moments)?;
                sent_at = began;
                let is_quick = began.elapsed() <= tuning.quick;
                self.doublings = if is_quick { MOST_PIECE_DOUBLINGS.min(self.doublings + 1) } else { 0 };
                let is_behind = has_more || self.index < goal;
                if self.head.base.is_some() && !is_behind {
                    tenure.stop_awaiting();
                } else if is_behind || has_rows || self.number == 1 {
                    tenure.note_progress();
                }
                let gap = if self.head.base.is_some() { tuning.gap } else { tuning.tick };
                tenure.pause(if is_behind { Duration::ZERO } else { gap.saturating_sub(began.elapsed()) });
            } else if is_last {
                return Some(());
            } else {
                tenure.pause(tuning.tick);
            }
        }
    }

    fn send(&mut self, mut moments: Vec<Moment>) -> Option<()> {
        let (uplink, after) = (self.uplink.clone(), self.index);
        let records = self.read(moments[moments.len() - 1].index)?;
        self.index += records.len() as u64;
        let last = moments.partition_point(|moment| moment.index < self.index);
        moments.truncate(last + 1);
        moments[last].index = self.index;
        (self.head.lulls, self.head.moments) = (uplink.tenure.lulls(&moments), moments);
        self.head.age = uplink.tenure.age(self.head.age);
        if self.number == 0 {
            (self.start.began, self.start.leaps) = (self.head.first().at, uplink.tenure.leaps());
            self.start.lulls = self.head.lulls.clone();
        }
        self.count_rows();
        if self.head.next_base.is_none() && self.head.base.as_ref().is_some_and(|base| self.is_outgrown(base))
        {
            self.head.next_base = Some(Base::after(after));
        }
        let bytes = records.iter().map(|record| record.len() as u64).sum();
        for base in self.head.base.iter_mut().chain(&mut self.head.next_base) {
            base.log.push(uplink.stream, self.number, bytes);
        }
        let (lulls, start) = (self.head.lulls.clone(), (self.number == 0).then(|| self.start.clone()));
        let piece = Piece { head: self.head.clone(), records, age: self.head.age, lulls, start };
        let (stream, number, incarnation) = (uplink.stream, self.number, self.start.incarnation);
        std::thread::scope(|scope| {
            let put_start = || uplink.put(Job::Start, Name::Start(stream), piece.start.as_ref()?);
            let start = (number == 0).then(|| scope.spawn(put_start));
            uplink.put(Job::Log, Name::Log(stream, number), &piece)?;
            start.map_or(Some(()), |start| start.join().expect("a request does not panic"))
        })?;
        let end = End { stream, number, incarnation, index: self.index, age: piece.age };
        let note = uplink.archive.lock().note_end(&end);
        uplink.tenure.shared.report.lock().end = note;
        uplink.tenure.note_sent(&piece.head, after);
        *uplink.last.lock() = Some((self.number, piece.head));
        self.number += 1;
        if let (None, Some(next)) = (&self.rows, &self.head.next_base) {
            self.rows = Some(rows::send(uplink, next, self.head.rows_counted));
        }
        Some(())
    }

    /// A piece's worth of the next entries. `None` if they have left the log.
    fn read(&self, goal: u64) -> Option<Vec<Bytes>> {
        let tenure = &self.uplink.tenure;
        let read = || {
            let entries = tenure.store.entries(
                self.index + 1,
                goal,
                tenure.shared.tuning.piece_bytes << self.doublings,
            )?;
            Some(entries.map(|entry| entry.map(record_of)).collect::<Result<Vec<_>, _>>())
        };
        let records = self.uplink.insist(Job::Log, |_| Ok(read().transpose()?))?;
        if records.is_none() {
            tenure.note_loss(
                "fell further behind than the log is kept, so that stretch cannot be restored".into(),
            );
        }
        records
    }

    fn count_rows(&mut self) {
        let Head { next_base: Some(next), rows_counted, moments, .. } = &mut self.head else { return };
        // Rows from after this piece may be of a future that a store restored from it never has.
        while let Some(sent) = self.uncounted.pop_front_if(|sent| sent.index <= self.index) {
            next.rows.push(self.uplink.stream, *rows_counted, sent.bytes);
            (next.through, next.next_key) = (next.through.max(sent.index), sent.next_key);
            *rows_counted += 1;
        }
        if next.next_key.is_none() && next.through <= moments[0].index {
            (self.head.base, self.rows) = (self.head.next_base.take(), None);
        }
    }

    fn has_whole_next_base(&self) -> bool {
        self.head.next_base.as_ref().is_some_and(|next| next.next_key.is_none())
    }

    fn is_outgrown(&self, base: &Base) -> bool {
        let least_bytes = self.uplink.tenure.shared.tuning.least_log_bytes;
        base.log.bytes + REQUEST_BYTES * base.log.count() >= least_bytes.max(LOG_PER_BASE * base.rows.bytes)
    }
}
