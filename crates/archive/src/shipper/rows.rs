//! One pass over the store's rows.
//!
//! Each chunk is read from whichever checkpoint is then the latest. So a slow archive holds back no pages, and a pass
//! goes on where it was after a restart or at another copy.

use std::{
    cell::Cell,
    sync::{Arc, mpsc},
    time::Instant,
};

use vatkeep_store::{Turns, spawn};

use super::{tenure::Job, uplink::Uplink};
use crate::{
    bucket::in_order,
    layout::{Base, Name, Rows},
};

/// Uploads that shared a slow link would all be given up together, so there is one at first.
const MOST_AT_ONCE: usize = 8;

/// The next [`Rows`] that the archive has taken.
pub(super) struct Sent {
    pub index: u64,
    pub bytes: u64,
    pub next_key: Option<Vec<u8>>,
}

/// Sends what `base` lacks, numbered from `first`.
pub(super) fn send(uplink: Arc<Uplink>, base: &Base, first: u64) -> mpsc::Receiver<Sent> {
    let ((sender, receiver), after, mut next_key) = (mpsc::channel(), base.after, base.next_key.clone());
    spawn("archive-rows", move || {
        let (store, putter) = (&uplink.tenure.store, uplink.clone());
        let mut last_index = None;
        let chunks = (first..).map_while(|number| {
            let mut turns = Turns::new(store.last().index, Instant::now());
            let is_log_idle = last_index.replace(store.last().index) == last_index;
            let (rows, next) = read(&uplink, next_key.take()?, after, is_log_idle)?;
            next_key.clone_from(&next);
            uplink
                .tenure
                .pause(turns.delay(store.last().index, Instant::now()))
                .then_some((number, rows, next))
        });
        let put = move |(number, rows, next_key): (u64, Rows, Option<Vec<u8>>)| {
            let began = Instant::now();
            putter.put(Job::Rows, Name::Rows(putter.stream, number), &rows)?;
            Some((Sent { index: rows.index, bytes: rows.chunk.len() as u64, next_key }, began.elapsed()))
        };
        let (width, quick) = (Cell::new(1), uplink.tenure.shared.tuning.quick);
        in_order(chunks, || width.get(), put).try_for_each(|sent| {
            let (sent, time) = sent?;
            width.update(|width| if time <= quick { 2 * width } else { width - 1 }.clamp(1, MOST_AT_ONCE));
            sender.send(sent).ok()
        });
    });
    receiver
}

fn read(uplink: &Uplink, from: Vec<u8>, after: u64, is_log_idle: bool) -> Option<(Rows, Option<Vec<u8>>)> {
    let (store, tuning) = (&uplink.tenure.store, uplink.tenure.shared.tuning);
    while store.snapshot().position().index < after {
        uplink.tenure.note_progress();
        (uplink.tenure.pause(tuning.gap) && uplink.ended.get().is_none()).then_some(())?;
    }
    let read = || {
        let mut snapshot = store.snapshot();
        snapshot.skip_to(from.clone());
        if is_log_idle {
            snapshot.read_ahead(tuning.rows_bytes)?;
        }
        let mut chunk = snapshot.next_chunk(tuning.rows_bytes)?.expect("it has a key to go on from");
        while snapshot.has_read_ahead() && chunk.len() < 2 * tuning.rows_bytes {
            chunk.extend(&snapshot.next_chunk(tuning.rows_bytes)?.expect("it has been read")[1..]);
        }
        let chunk = chunk.into();
        Ok((Rows { from: from.clone(), index: snapshot.position().index, chunk }, snapshot.into_next_key()))
    };
    uplink.insist(Job::Rows, |_| read())
}
