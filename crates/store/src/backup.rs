//! A backup is one stream: a checkpoint's rows, then the committed records after it.
//!
//! After a line that names the format come parts, each its length (4 bytes), a checksum (8) and a postcard [`Part`].
//! Each checksum is seeded with the one before, so parts cannot be lost or reordered unnoticed. Who the kernel's
//! copies were is left out: a restored store starts as one copy.

use std::{
    io::{self, Read, Write},
    sync::{Arc, mpsc},
    thread,
    time::Instant,
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Disk, Error, FORMAT_VERSION, Options, Progress, Restoring, Result, SHARED_FORMAT, Share, Store, Tail,
    Throttle,
    pace::{PIECE_BYTES, Turns},
    sum::xxh3_64_with_seed,
    unpack,
};

const MAGIC: &[u8] = b"vatkeep backup\n";
/// It has no packed rows.
const PLAIN_VERSION: u32 = 1;
/// A backup has no indexes, so a restored log counts on from this.
const ROWS_INDEX: u64 = 1;
/// A restore reads and checks this many parts while another thread stores them.
const PARTS_AHEAD: usize = 16;

#[derive(Serialize, Deserialize)]
enum Part {
    Rows(Bytes),
    Record(Bytes),
    End,
    PackedRows(Bytes),
}

/// So just the programs that could open a store can restore its backups.
fn version_for(format: u32) -> u32 {
    PLAIN_VERSION + format.saturating_sub(SHARED_FORMAT)
}

/// What paces a store's backups.
pub(crate) struct Backups {
    opened: Instant,
    /// Each that is under way has a clone.
    throttle: Arc<Mutex<Throttle>>,
}

impl Default for Backups {
    fn default() -> Self {
        Self { opened: Instant::now(), throttle: Arc::default() }
    }
}

impl Backups {
    pub fn note_sync(&self, began: Instant) {
        let (now, is_working) = (Instant::now(), Arc::strong_count(&self.throttle) > 1);
        let [took_us, now_us] = [began, self.opened].map(|since| (now - since).as_micros() as u64);
        self.throttle.lock().note(took_us, now_us, is_working);
    }
}

impl Store {
    /// Writes all that is committed, while the store goes on being used. Returns the backup's size. It holds the
    /// kernel's secrets, and the caller syncs it.
    pub fn backup(&self, to: impl Write) -> Result<u64> {
        self.backup_with(to, |_| {})
    }

    pub fn backup_with(&self, mut to: impl Write, mut show: impl FnMut(Progress)) -> Result<u64> {
        if !self.is_whole() {
            return Err(Error::NotWhole);
        }
        let (mut snapshot, entries) = self.snapshot_and_log();
        // Entries hold their segments, and a backup can take hours. There are only a few epochs of them.
        let mut tail = Tail(entries).collect::<Result<Vec<_>>>()?;
        tail.extend(self.lineage()?.erasure());
        let version = version_for(self.format());
        to.write_all(&[MAGIC, &version.to_le_bytes()].concat())?;
        let (mut sum, mut size) = (0, MAGIC.len() as u64 + 4);
        let (mut turns, mut body) = (Turns::new(self.last().index, Instant::now()), Vec::new());
        let (throttle, mut piece_began) = (self.backups().throttle.clone(), Instant::now());
        let mut write = |part: Part| {
            body.clear();
            vatkeep_wire::record::append(&mut body, &part);
            sum = xxh3_64_with_seed(&body, sum);
            size += 12 + body.len() as u64;
            [&(body.len() as u32).to_le_bytes()[..], &sum.to_le_bytes(), &body]
                .into_iter()
                .try_for_each(|bytes| to.write_all(bytes))?;
            turns.note(self.last().index, Instant::now());
            let throttle = Some(*throttle.lock()).filter(|it| !turns.is_log_idle() && !it.is_open());
            if let Some(throttle) = throttle {
                to.flush()?;
                thread::sleep(throttle.delay_after(piece_began.elapsed()));
            }
            piece_began = Instant::now();
            io::Result::Ok(throttle.is_none())
        };
        let (began, part): (_, fn(Bytes) -> Part) =
            (Instant::now(), if version > PLAIN_VERSION { Part::PackedRows } else { Part::Rows });
        snapshot.set_packing(version > PLAIN_VERSION);
        while let Some(chunk) = snapshot.next_chunk(PIECE_BYTES)? {
            show(Progress::since(Share::default(), snapshot.share()?, began.elapsed().as_micros() as u64));
            let may_hurry = write(part(chunk.into()))?;
            if may_hurry {
                snapshot.read_ahead(PIECE_BYTES)?;
            }
        }
        for record in tail {
            write(Part::Record(record))?;
        }
        write(Part::End)?;
        to.flush()?;
        Ok(size)
    }

    /// Backs up a store that no kernel is running on, with its whole log. This is how the last of three copies is
    /// brought back: it may lack the newest records, which its peers will notice when it is restored.
    pub fn backup_stopped(disk: Arc<dyn Disk>, options: Options, to: impl Write) -> Result<u64> {
        let store = Self::open(disk, options)?;
        // It was being filled, and its log may have all that its rows need.
        if store.whole_from() <= store.last().index {
            store.commit(store.whole_from());
            while !store.is_whole() && store.maintain()? {}
        }
        store.commit(store.last().index);
        store.backup(to)
    }

    /// Fills an empty store from a backup. The result [is known for a copy](Store::is_copied). If this fails or is
    /// interrupted, the store is still empty.
    pub fn restore(disk: Arc<dyn Disk>, options: Options, mut from: impl Read) -> Result<()> {
        if read_array::<{ MAGIC.len() }>(&mut from)? != MAGIC {
            return Err(Error::BadBackup("it does not start like one"));
        }
        let version = u32::from_le_bytes(read_array(&mut from)?);
        if !(PLAIN_VERSION..=version_for(FORMAT_VERSION)).contains(&version) {
            return Err(Error::BadBackup("it is of a later format than this version reads"));
        }
        let (mut restoring, mut sum) = (Restoring::begin(disk, options, ROWS_INDEX)?, 0);
        restoring.raise_format(SHARED_FORMAT + version - PLAIN_VERSION)?;
        let (sender, parts) = mpsc::sync_channel::<Result<Part>>(PARTS_AHEAD);
        let filling = thread::spawn(move || {
            loop {
                match parts.recv().expect("parts come until the last or an error")? {
                    Part::Rows(chunk) => restoring.add_rows(&chunk, &[], ROWS_INDEX)?,
                    Part::PackedRows(_) => unreachable!("they are unpacked as they are read"),
                    Part::Record(record) => restoring.add_record(record)?,
                    Part::End => return restoring.finish(),
                }
            }
        });
        loop {
            let part = read_part(&mut from, &mut sum);
            let is_last = matches!(part, Ok(Part::End) | Err(_));
            if sender.send(part).is_err() || is_last {
                return filling.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            }
        }
    }
}

fn read_part(from: &mut impl Read, sum: &mut u64) -> Result<Part> {
    let length = u32::from_le_bytes(read_array(from)?);
    let stated = u64::from_le_bytes(read_array(from)?);
    let mut body = Vec::new();
    if from.take(length.into()).read_to_end(&mut body).map_err(unreadable)? < length as usize {
        return Err(Error::BadBackup("it ends too soon"));
    }
    *sum = xxh3_64_with_seed(&body, *sum);
    let part = postcard::from_bytes(&body).ok().filter(|_| *sum == stated).and_then(|part| match part {
        Part::PackedRows(packed) => Some(Part::Rows(unpack(&packed)?.into())),
        part => Some(part),
    });
    part.ok_or(Error::BadBackup("it fails a checksum"))
}

fn read_array<const N: usize>(from: &mut impl Read) -> Result<[u8; N]> {
    let mut bytes = [0; N];
    from.read_exact(&mut bytes).map(|()| bytes).map_err(unreadable)
}

/// A reader that decrypts finds damage before the checksums here do.
fn unreadable(error: io::Error) -> Error {
    match error.kind() {
        io::ErrorKind::UnexpectedEof => Error::BadBackup("it ends too soon"),
        io::ErrorKind::InvalidData => Error::BadBackup("it ends too soon, or it fails a checksum"),
        _ => error.into(),
    }
}
