//! A backup is one stream: a checkpoint's rows, then the committed records after it.
//!
//! After a line that names the format come parts, each its length (4 bytes), a checksum (8) and a postcard [`Part`].
//! Each checksum is seeded with the one before, so parts cannot be lost or reordered unnoticed. Who the kernel's
//! copies were is left out: a restored store starts as one copy.

use std::{
    io::{self, Read, Write},
    sync::Arc,
    time::Instant,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Disk, Error, Options, Result, Store, Tail,
    pace::{PIECE_BYTES, Turns},
    sum::xxh3_64_with_seed,
};

const MAGIC: &[u8] = b"vatkeep backup\n";
const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
enum Part {
    Rows(Bytes),
    Record(Bytes),
    End,
}

impl Store {
    /// Writes all that is committed, while the store goes on being used. Returns the backup's size. It holds the
    /// kernel's secrets, and the caller syncs it.
    pub fn backup(&self, mut to: impl Write) -> Result<u64> {
        let (mut snapshot, entries) = self.snapshot_and_log();
        // Entries hold their segments, and a backup can take hours. There are only a few epochs of them.
        let tail = Tail(entries).collect::<Result<Vec<_>>>()?;
        to.write_all(&[MAGIC, &VERSION.to_le_bytes()].concat())?;
        let (mut sum, mut size) = (0, MAGIC.len() as u64 + 4);
        let mut write = |part: Part| {
            let body = postcard::to_stdvec(&part).expect("our types all have a postcard encoding");
            sum = xxh3_64_with_seed(&body, sum);
            size += 12 + body.len() as u64;
            to.write_all(&[&(body.len() as u32).to_le_bytes()[..], &sum.to_le_bytes(), &body].concat())
        };
        let mut turns = Turns::new(self.last().index, Instant::now());
        while let Some(chunk) = snapshot.next_chunk(PIECE_BYTES)? {
            write(Part::Rows(chunk.into()))?;
            std::thread::sleep(turns.delay(self.last().index, Instant::now()));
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
        store.commit(store.last().index);
        store.backup(to)
    }

    /// Fills an empty store from a backup. The result [is known for a copy](Store::is_copied). If this fails or is
    /// interrupted, the store is still empty.
    pub fn restore(disk: Arc<dyn Disk>, options: Options, mut from: impl Read) -> Result<()> {
        if read_array::<{ MAGIC.len() }>(&mut from)? != MAGIC {
            return Err(Error::BadBackup("it does not start like one"));
        }
        match u32::from_le_bytes(read_array(&mut from)?) {
            VERSION => {}
            _ => return Err(Error::BadBackup("it is of a later format than this version reads")),
        }
        let store = Self::open(disk, options)?;
        if !store.is_empty() {
            return Err(Error::NotEmpty);
        }
        store.begin_install()?;
        let (mut sum, mut tail) = (0, Vec::new());
        loop {
            match read_part(&mut from, &mut sum)? {
                Part::Rows(chunk) => store.install_chunk(&chunk)?,
                Part::Record(record) => tail.push(record),
                Part::End => break,
            }
        }
        store.finish_restore(tail)
    }
}

fn read_part(from: &mut impl Read, sum: &mut u64) -> Result<Part> {
    let length = u32::from_le_bytes(read_array(from)?);
    let stated = u64::from_le_bytes(read_array(from)?);
    let mut body = Vec::new();
    if from.take(length.into()).read_to_end(&mut body)? < length as usize {
        return Err(Error::BadBackup("it ends too soon"));
    }
    *sum = xxh3_64_with_seed(&body, *sum);
    postcard::from_bytes(&body).ok().filter(|_| *sum == stated).ok_or(Error::BadBackup("it fails a checksum"))
}

fn read_array<const N: usize>(from: &mut impl Read) -> Result<[u8; N]> {
    let mut bytes = [0; N];
    match from.read_exact(&mut bytes) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
            Err(Error::BadBackup("it ends too soon"))
        }
        result => Ok(result.map(|()| bytes)?),
    }
}
