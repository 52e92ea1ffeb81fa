//! Reads one version of the tree, through a bounded cache of blocks that have passed their checksums.

use std::{cell::RefCell, io, rc::Rc, sync::Arc};

use super::{
    Latest, Version,
    block::{Block, Pointer},
    cache::Keep,
    source::{Mode, Pages, Source},
};
use crate::{
    Error, Result,
    keys::{compare, table},
};

/// A scan that missed is fetched this far past where it stopped.
const FETCHED_BYTES: usize = 32 << 10;
/// The cache of a reader that goes through everything, which is for the blocks above its leaf.
const BULK_CACHE_BYTES: usize = 512 << 10;

/// How many places in one table are followed at once. All of a kernel's maps share a table, and most are appended to.
const FINGERS: usize = 8;

/// The rows of one checkpoint. Clones share the view, so one can move it while a kernel owns another.
///
/// The checkpoint's space cannot be reused until the view moves on, so call [`Reader::advance`] after each new one.
#[derive(Clone)]
pub struct Reader {
    view: Rc<RefCell<View>>,
    latest: Latest,
}

/// A read that would have waited for the disk.
pub struct Miss {
    version: Arc<Version>,
    key: Vec<u8>,
    is_scan: bool,
}

impl Miss {
    /// Waits, on any thread, for what the read lacked, so that another try will most likely find it. An error is left
    /// for the next read that waits.
    pub fn fetch(self) {
        let pages = self.version.pages.clone();
        let (mut view, mut bytes) = (View::new(self.version, Source { pages, mode: Mode::Fetch }), 0);
        let _ = match self.is_scan {
            false => view.get(&self.key, &mut |_| {}),
            true => view.scan(&self.key, &mut |key, value| {
                bytes += key.len() + value.len();
                bytes < FETCHED_BYTES
            }),
        };
    }
}

impl Reader {
    pub(crate) fn new(version: Arc<Version>, latest: Latest) -> Self {
        let source = Source { pages: version.pages.clone(), mode: Mode::Wait };
        Self { view: Rc::new(RefCell::new(View::new(version, source))), latest }
    }

    /// Shows `found` the value at `key`, if there is one.
    pub fn get(&self, key: &[u8], found: &mut dyn FnMut(&[u8])) -> Result<()> {
        self.view.borrow_mut().in_mode(Mode::Wait).get(key, found)
    }

    /// Shows `visit` each key and value from `from` on, in byte order, until it returns false.
    pub fn scan(&self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<()> {
        self.view.borrow_mut().in_mode(Mode::Wait).scan(from, visit)
    }

    /// Like `get`, but never waits for the disk.
    pub fn try_get(&self, key: &[u8], found: &mut dyn FnMut(&[u8])) -> Result<Option<Miss>> {
        let view = &mut *self.view.borrow_mut();
        let result = view.in_mode(Mode::Try).get(key, found);
        view.unless_missed(result, key, false)
    }

    /// Like `scan`, but never waits for the disk. It may visit some rows before it misses.
    pub fn try_scan(&self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<Option<Miss>> {
        let view = &mut *self.view.borrow_mut();
        let result = view.in_mode(Mode::Try).scan(from, visit);
        view.unless_missed(result, &view.scanned, true)
    }

    /// How long `get` and `scan` have waited for the disk since the store was opened.
    pub fn waited_us(&self) -> u64 {
        self.view.borrow().source.pages.waited_us.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Moves to the newest checkpoint. Returns whether that is a move.
    pub fn advance(&self) -> bool {
        let (view, latest) = (&mut *self.view.borrow_mut(), self.latest.lock().clone());
        let moved = !Arc::ptr_eq(&view.version, &latest);
        if moved {
            view.version = latest;
            view.fingers.clear();
        }
        moved
    }
}

pub(crate) struct View {
    version: Arc<Version>,
    source: Source,
    /// How far the last scan got.
    scanned: Vec<u8>,
    /// For each table, by its keys' first byte, the leaves that were last read.
    fingers: Vec<Fingers>,
}

/// The one used last comes first. A new one starts half-way down, so that random reads do not push out the rest.
type Fingers = Vec<Box<Finger>>;

/// A leaf, and the keys that would be in it: from `low`, and before `high` if there is a later leaf.
struct Finger {
    leaf: Arc<Block>,
    pointer: Pointer,
    low: Vec<u8>,
    high: Vec<u8>,
    is_last: bool,
    /// The row after the key last looked for.
    next: usize,
}

impl Finger {
    #[inline]
    fn covers(&self, key: &[u8]) -> bool {
        compare(&self.low, key).is_le() && (self.is_last || compare(key, &self.high).is_lt())
    }

    #[inline]
    fn find(&mut self, key: &[u8]) -> Result<usize, usize> {
        let found = self.leaf.search(key, Some(self.next));
        self.next = found.map_or_else(|place| place, |nth| nth + 1);
        found
    }
}

impl View {
    fn new(version: Arc<Version>, source: Source) -> Self {
        Self { version, source, scanned: Vec::new(), fingers: Vec::new() }
    }

    /// For one pass over many rows, which leaves the store's cache alone.
    pub fn bulk(version: Arc<Version>) -> Self {
        let pages = Pages::new(version.pages.file.clone(), BULK_CACHE_BYTES);
        Self::new(version, Source { pages, mode: Mode::Bulk })
    }

    #[inline]
    fn in_mode(&mut self, mode: Mode) -> &mut Self {
        self.source.mode = mode;
        self
    }

    #[inline]
    fn unless_missed(&self, result: Result<()>, key: &[u8], is_scan: bool) -> Result<Option<Miss>> {
        match result {
            Err(Error::Io { kind: io::ErrorKind::WouldBlock, .. }) => {
                Ok(Some(Miss { version: self.version.clone(), key: key.to_vec(), is_scan }))
            }
            result => result.map(|()| None),
        }
    }

    fn get(&mut self, key: &[u8], found: &mut dyn FnMut(&[u8])) -> Result<()> {
        let Self { version, source, fingers, .. } = self;
        let Some(root) = version.header.root else { return Ok(()) };
        let finger = seek(fingers, source, root, key, Keep::IfRepeated)?;
        finger.find(key).map_or(Ok(()), |nth| with_value(source, &finger.leaf, nth, found))
    }

    pub fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<()> {
        let Self { version, source, fingers, scanned: key } = self;
        let Some(root) = version.header.root else { return Ok(()) };
        from.clone_into(key);
        loop {
            let finger = seek(fingers, source, root, key, Keep::OnTrial)?;
            let (Ok(first) | Err(first)) = finger.find(key);
            for nth in first..finger.leaf.count() {
                finger.leaf.row(nth).copy_key(key);
                if !with_value(source, &finger.leaf, nth, |value| visit(key, value))? {
                    return Ok(());
                }
            }
            if finger.is_last {
                return Ok(());
            }
            key.clone_from(&finger.high);
        }
    }
}

/// A finger at the key's leaf.
#[inline]
fn seek<'a>(
    tables: &'a mut Vec<Fingers>,
    source: &Source,
    root: Pointer,
    key: &[u8],
    keep: Keep,
) -> Result<&'a mut Finger> {
    let table = table(key);
    if table >= tables.len() {
        tables.resize_with(table + 1, Fingers::new);
    }
    let fingers = &mut tables[table];
    let place = match fingers.iter().position(|finger| finger.covers(key)) {
        Some(place) => {
            (0..place).rev().for_each(|earlier| fingers.swap(earlier, earlier + 1));
            0
        }
        None => descend(source, root, key, keep, fingers)?,
    };
    Ok(&mut fingers[place])
}

/// Adds a finger at the key's leaf, and returns its place.
fn descend(source: &Source, root: Pointer, key: &[u8], keep: Keep, fingers: &mut Fingers) -> Result<usize> {
    let keep_above = if keep == Keep::IfRepeated { Keep::Always } else { keep };
    let mut block = source.block(root, keep_above)?;
    let is_full = fingers.len() == FINGERS;
    let mut finger = fingers.pop_if(|_| is_full).unwrap_or_else(|| {
        Box::new(Finger {
            leaf: block.clone(),
            pointer: root,
            low: Vec::new(),
            high: Vec::new(),
            is_last: true,
            next: 0,
        })
    });
    (finger.is_last, finger.next) = (true, 0);
    finger.low.clear();
    let mut behind = None;
    while block.level() > 0 {
        let nth = block.child_for(key);
        if nth > 0 {
            block.row(nth).copy_key(&mut finger.low);
        }
        if nth + 1 < block.count() {
            block.row(nth + 1).copy_key(&mut finger.high);
            finger.is_last = false;
        }
        finger.pointer = block.child(nth);
        let mut keep_child = keep_above;
        if block.level() == 1 {
            behind = fingers.iter().position(|old| !old.is_last && compare(&old.high, &finger.low).is_eq());
            // A leaf that is reached in key order is seldom wanted again, and a backlog would flush the cache.
            keep_child = if behind.is_some() { Keep::Never } else { keep };
            if nth == 0 || behind.is_none() {
                source.will_read(&block, nth);
            }
        }
        block = source.block(finger.pointer, keep_child)?;
        // Higher blocks are few, and already near.
        if block.level() < 2 && keep_child != Keep::Never {
            block.fetch();
        }
    }
    finger.leaf = block;
    // A run in key order begins like a random read, so its first leaf was cached.
    if let Some(old) = behind.map(|place| &fingers[place]).filter(|old| old.next == old.leaf.count())
        && source.mode != Mode::Fetch
    {
        source.pages.cache.lock().end_trial(old.pointer);
    }
    let place = behind.unwrap_or(fingers.len().min(FINGERS / 2));
    fingers.insert(place, finger);
    Ok(place)
}

#[inline]
fn with_value<T>(source: &Source, leaf: &Block, nth: usize, show: impl FnOnce(&[u8]) -> T) -> Result<T> {
    let row = leaf.row(nth);
    Ok(if row.indirect { show(source.blob(leaf.child(nth), Keep::Never)?.bytes()) } else { show(row.value) })
}
