//! Where a reader gets its blocks: the cache, then the operating system's, then the disk.

use std::{
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use parking_lot::Mutex;

use super::{
    ROWS_FILE,
    block::{Block, Pointer, Row},
    cache::{Cache, Keep},
    zones::Zones,
};
use crate::{Error, File, Result, disk::read_vec};

/// The `rows` file, and what all of its readers share.
pub(crate) struct Pages {
    pub file: Arc<dyn File>,
    pub cache: Mutex<Cache>,
    pub cache_bytes: usize,
    pub zones: Zones,
    /// Reads in [`Mode::Wait`] that went to the disk.
    pub waits: AtomicU64,
    pub waited_us: AtomicU64,
    /// Reads in [`Mode::Fetch`].
    pub fetches: AtomicU64,
    /// For each table, the tombstones that readers' scans have passed since it was last merged into the tree.
    pub(super) passed: [AtomicU64; 256],
    /// And for all, since that was last weighed.
    pub passed_lately: AtomicU64,
    /// See [`crate::Reader::room_bytes`].
    pub room_bytes: AtomicU64,
    /// The store's, as its `state` has it or is about to.
    pub format: std::sync::atomic::AtomicU32,
}

impl Pages {
    pub fn new(file: Arc<dyn File>, cache_bytes: usize, zones: Zones) -> Arc<Self> {
        let cache = Mutex::new(Cache::new(cache_bytes));
        Arc::new(Self {
            file,
            cache,
            cache_bytes,
            zones,
            room_bytes: u64::MAX.into(),
            format: 0.into(),
            waits: 0.into(),
            waited_us: 0.into(),
            fetches: 0.into(),
            passed: [const { AtomicU64::new(0) }; 256],
            passed_lately: 0.into(),
        })
    }

    /// The cache makes room for them.
    pub(super) fn lend_to_zones(&self) {
        let bytes = self.zones.bytes();
        self.cache.lock().set_lent(bytes);
        while self.cache.lock().shed() {}
    }

    /// Drops the blocks and zones that have not been used since the last call.
    pub fn age(&self) {
        self.zones.age();
        self.lend_to_zones();
        for is_kept in [false, true] {
            let turns = self.cache.lock().round(is_kept);
            (0..turns).for_each(|_| self.cache.lock().turn(is_kept));
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Mode {
    /// The kernel's thread, which counts its waits for the disk.
    Wait,
    /// Fails with `WouldBlock` rather than wait.
    Try,
    /// Another thread, which leaves all that it reads in the cache for the next try.
    Fetch,
    /// A background job that goes on in key order, and reads ahead.
    Bulk,
    /// The same, past every cache.
    Check,
}

#[derive(Clone)]
pub(super) struct Source {
    pub pages: Arc<Pages>,
    pub mode: Mode,
}

pub(super) enum Value<'a> {
    Inline(&'a [u8]),
    Outside(Arc<Block>),
}

impl std::ops::Deref for Value<'_> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Inline(bytes) => bytes,
            Self::Outside(block) => block.bytes(),
        }
    }
}

impl Source {
    /// `None` for a tombstone.
    #[inline]
    pub fn value<'a>(&self, row: Row<'a>) -> Result<Option<Value<'a>>> {
        Ok(match row.indirect {
            false => Some(Value::Inline(row.value)),
            true if row.is_tombstone() => None,
            true => Some(Value::Outside(self.blob(Pointer::decode(row.value), Keep::Never)?)),
        })
    }

    #[inline]
    pub fn block(&self, pointer: Pointer, keep: Keep) -> Result<Arc<Block>> {
        self.load(pointer, keep, Block::parse)
    }

    /// A value or the like, which has no rows.
    pub fn blob(&self, pointer: Pointer, keep: Keep) -> Result<Arc<Block>> {
        self.load(pointer, keep, Block::raw)
    }

    /// For a thread that may wait. It holds them itself: what the operating system reads ahead may be gone again before
    /// a slow disk has brought the rest. All are asked for at once, and those that nearly adjoin are one read.
    pub fn blocks(&self, pointers: &[Pointer], keep: Keep) -> Result<Vec<Arc<Block>>> {
        let cached = |pointer: &Pointer| {
            (self.mode != Mode::Check).then(|| self.pages.cache.lock().get(*pointer).cloned()).flatten()
        };
        let cached: Vec<_> = pointers.iter().map(cached).collect();
        let lacking = pointers.iter().zip(&cached).filter(|(_, block)| block.is_none());
        let lacking: Vec<_> = lacking.map(|(pointer, _)| *pointer).collect();
        let (file, mut read) = (&*self.pages.file, Vec::with_capacity(lacking.len()));
        self.pages
            .fetches
            .fetch_add(if self.mode == Mode::Fetch { lacking.len() as u64 } else { 0 }, Relaxed);
        stretches(&lacking).skip(1).for_each(|(_, range)| file.read_ahead(range));
        for (stretch, Range { start, end }) in stretches(&lacking) {
            let bytes = read_vec(file, ROWS_FILE, start, (end - start) as usize)?;
            for pointer in stretch {
                let its_bytes = &bytes[(pointer.offset - start) as usize..][..pointer.bytes as usize];
                let block = Arc::new(Block::parse(pointer.check(its_bytes.to_vec())?));
                self.keep(*pointer, &block, keep);
                read.push(block);
            }
        }
        let mut read = read.into_iter();
        Ok(cached.into_iter().filter_map(|block| block.or_else(|| read.next())).collect())
    }

    fn load(&self, pointer: Pointer, keep: Keep, parse: fn(Vec<u8>) -> Block) -> Result<Arc<Block>> {
        if self.mode != Mode::Check
            && let Some(block) = self.pages.cache.lock().get(pointer)
        {
            return Ok(block.clone());
        }
        let block = Arc::new(parse(self.read(pointer)?));
        self.keep(pointer, &block, keep);
        Ok(block)
    }

    fn keep(&self, pointer: Pointer, block: &Arc<Block>, keep: Keep) {
        let keep = if keep == Keep::Never && self.mode == Mode::Fetch { Keep::OnTrial } else { keep };
        if keep != Keep::Never {
            self.pages.cache.lock().insert(pointer, block, keep);
        }
    }

    fn read(&self, pointer: Pointer) -> Result<Vec<u8>> {
        let Pages { file, waits, waited_us, fetches, .. } = &*self.pages;
        if let Mode::Fetch | Mode::Bulk | Mode::Check = self.mode {
            fetches.fetch_add((self.mode == Mode::Fetch).into(), Relaxed);
            return pointer.read(&**file);
        }
        match file.read_cached(pointer.offset, pointer.bytes as usize)? {
            Some(bytes) => pointer.check(bytes),
            None if self.mode == Mode::Try => {
                Err(Error::Io { kind: io::ErrorKind::WouldBlock, message: String::new() })
            }
            None => {
                let (began, bytes) = (Instant::now(), pointer.read(&**file));
                waits.fetch_add(1, Relaxed);
                waited_us.fetch_add(began.elapsed().as_micros() as u64, Relaxed);
                bytes
            }
        }
    }

    pub fn reads_ahead(&self) -> bool {
        matches!(self.mode, Mode::Bulk | Mode::Check)
    }

    /// A reader is about to go through the leaves of `parent` from the `nth` on.
    pub fn will_read(&self, parent: &Block, nth: usize) {
        if self.reads_ahead() {
            read_ahead(&*self.pages.file, parent, nth, self.mode == Mode::Check);
        }
    }
}

/// Blocks that nearly adjoin, and the bytes that they span.
fn stretches(pointers: &[Pointer]) -> impl Iterator<Item = (&[Pointer], Range<u64>)> {
    let adjoin = |left: &Pointer, right: &Pointer| (left.end()..left.end() + 8192).contains(&right.offset);
    pointers.chunk_by(adjoin).map(|stretch| (stretch, stretch[0].offset..stretch[stretch.len() - 1].end()))
}

fn read_ahead(file: &dyn File, parent: &Block, nth: usize, afresh: bool) {
    let children: Vec<_> = (nth..parent.count()).map(|nth| parent.child(nth)).collect();
    for (_, range) in stretches(&children) {
        if afresh {
            file.forget(range.clone());
        }
        file.read_ahead(range);
    }
}
