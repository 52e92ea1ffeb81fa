//! Reads one version of the rows, its runs and then its tree, through a bounded cache of blocks that have passed their checksums.

use std::{
    cell::RefCell,
    cmp::Ordering,
    collections::VecDeque,
    io,
    ops::ControlFlow,
    ptr,
    rc::Rc,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use super::{
    Latest, Version,
    block::{Block, Pointer, Row},
    cache::Keep,
    cursor::Path,
    filter::KeyHash,
    merged::Merged,
    runs::{Run, candidates},
    source::{Mode, Pages, Source},
    trails::Trails,
    zones::Zones,
};
use crate::{
    Error, Result,
    keys::{compare, table},
};

/// A scan that missed is fetched this far past where it stopped.
const FETCHED_BYTES: usize = 32 << 10;
/// Its leaves are asked for so many at once, since the calls ordered behind it wait for each trip to the disk.
const FETCHED_LEAVES: usize = 16;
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

/// The checkpoint that a [`Reader`] shows, for other threads.
#[derive(Clone)]
pub struct SharedView {
    version: Arc<Version>,
    latest: Latest,
}

impl SharedView {
    /// `last` serves again if it shows the same checkpoint.
    pub fn reader(&self, last: Option<Reader>) -> Reader {
        last.filter(|last| Arc::ptr_eq(&last.view.borrow().version, &self.version))
            .unwrap_or_else(|| Reader::new(self.version.clone(), self.latest.clone()))
    }
}

/// A read that would have waited for the disk.
pub struct Miss {
    version: Arc<Version>,
    key: Vec<u8>,
    /// For a scan, how many rows it had seen.
    seen: Option<usize>,
}

impl Miss {
    /// Waits, on any thread, for what the read lacked, so that another try will most likely find it. An error is left
    /// for the next read that waits.
    pub fn fetch(self) {
        let pages = self.version.pages.clone();
        let (mut view, mut bytes) = (View::new(self.version, Source { pages, mode: Mode::Fetch }), 0);
        let _ = match self.seen {
            None => view.get(&self.key, &mut |_| {}),
            Some(mut seen) => view.scan(&self.key, self.key.is_empty(), &mut |key, value| {
                match seen.checked_sub(1) {
                    Some(left) => seen = left,
                    None => bytes += key.len() + value.len(),
                }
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

    /// Shows `visit` each key and value from `from` on, in byte order, until it returns false. Unless `from` is
    /// empty, the scan ends with its table: the keys that have the same first byte.
    pub fn scan(&self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<()> {
        self.view.borrow_mut().in_mode(Mode::Wait).scan(from, from.is_empty(), visit)
    }

    /// Says that these keys are about to be read, so that their misses in the processor's cache can overlap.
    pub fn expect(&self, keys: &[&[u8]]) {
        self.view.borrow().source.pages.zones.expect(keys);
    }

    /// Like `get`, but never waits for the disk.
    pub fn try_get(&self, key: &[u8], found: &mut dyn FnMut(&[u8])) -> Result<Option<Miss>> {
        let view = &mut *self.view.borrow_mut();
        let result = view.in_mode(Mode::Try).get(key, found);
        view.unless_missed(result, key, None)
    }

    /// Like `scan`, but never waits for the disk. It may visit some rows before it misses.
    pub fn try_scan(&self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<Option<Miss>> {
        let view = &mut *self.view.borrow_mut();
        let mut seen = 0;
        let result = view.in_mode(Mode::Try).scan(from, from.is_empty(), &mut |key, value| {
            seen += 1;
            visit(key, value)
        });
        view.unless_missed(result, from, Some(seen))
    }

    /// A key before which there is no row from `from` on: that of the next row or tombstone, or else the start of the
    /// next table. Unlike a scan, it takes no longer if many rows have been deleted there. It never waits for the disk.
    pub fn try_vacant_until(&self, from: &[u8]) -> Result<Result<Vec<u8>, Miss>> {
        let (view, mut end) = (&mut *self.view.borrow_mut(), Vec::new());
        let result = view.in_mode(Mode::Try).vacant_until(from).map(|found| end = found);
        Ok(view.unless_missed(result, from, Some(0))?.map_or(Ok(end), Err))
    }

    /// How long `get` and `scan` have waited for the disk since the store was opened.
    pub fn waited_us(&self) -> u64 {
        self.view.borrow().source.pages.waited_us.load(Relaxed)
    }

    /// How much more could be logged, and then checkpointed, at the end of the last round of maintenance.
    pub fn room_bytes(&self) -> u64 {
        self.view.borrow().source.pages.room_bytes.load(Relaxed)
    }

    /// See [`crate::Store::format`].
    pub fn format(&self) -> u32 {
        self.view.borrow().source.pages.format.load(Relaxed)
    }

    pub fn share(&self) -> SharedView {
        SharedView { version: self.view.borrow().version.clone(), latest: self.latest.clone() }
    }

    /// Moves to the newest checkpoint. Returns whether that is a move.
    pub fn advance(&self) -> bool {
        let (view, latest) = (&mut *self.view.borrow_mut(), self.latest.lock().clone());
        let moved = !Arc::ptr_eq(&view.version, &latest);
        if moved {
            view.version = latest;
            view.fingers.clear();
            view.trails.clear();
            view.starts.clear();
        }
        moved
    }
}

pub(crate) struct View {
    version: Arc<Version>,
    source: Source,
    /// Where the last few scans began in the runs. A small map beside a large one has no rows in any run, and is
    /// scanned again and again.
    starts: VecDeque<(Vec<u8>, Arc<Merged>)>,
    /// For each table, by its keys' first byte, the leaves that were last read.
    fingers: Vec<Fingers>,
    trails: Vec<Trails>,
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

    #[inline]
    fn row(&mut self, key: &[u8]) -> Option<Row<'_>> {
        self.find(key).ok().map(|nth| self.leaf.row(nth))
    }
}

impl View {
    fn new(version: Arc<Version>, source: Source) -> Self {
        Self { version, source, starts: VecDeque::new(), fingers: Vec::new(), trails: Vec::new() }
    }

    /// For one pass over many rows, which leaves the store's cache alone.
    pub fn bulk(version: Arc<Version>) -> Self {
        let pages = Pages::new(version.pages.file.clone(), BULK_CACHE_BYTES, Zones::new(usize::MAX));
        Self::new(version, Source { pages, mode: Mode::Bulk })
    }

    #[inline]
    fn in_mode(&mut self, mode: Mode) -> &mut Self {
        self.source.mode = mode;
        self
    }

    #[inline]
    fn unless_missed(&self, result: Result<()>, key: &[u8], seen: Option<usize>) -> Result<Option<Miss>> {
        match result {
            Err(Error::Io { kind: io::ErrorKind::WouldBlock, .. }) => {
                Ok(Some(Miss { version: self.version.clone(), key: key.to_vec(), seen }))
            }
            result => result.map(|()| None),
        }
    }

    pub fn get(&mut self, key: &[u8], found: &mut dyn FnMut(&[u8])) -> Result<()> {
        let Self { version, source, fingers, trails, .. } = self;
        let mut show =
            |row: Row<'_>| source.value(row).map(|value| value.into_iter().for_each(|value| found(&value)));
        let runs = version.layout.runs(table(key));
        let fingers = of_table(fingers, key);
        if runs.is_empty() && bring_forward(fingers, key) {
            return fingers[0].row(key).map_or(Ok(()), show);
        }
        let trails = of_table(trails, key);
        if let Some(row) = trails.follow(key) {
            return show(row);
        }
        let (hash, zones) = (KeyHash::of(key), &source.pages.zones);
        if zones.rule_out(key, hash, version.number) {
            return Ok(());
        }
        if !runs.is_empty()
            && let Some((leaf, nth, depth)) = find_in_runs(source, runs, key, hash)?
        {
            trails.note(source, &runs[..depth], key, leaf.clone(), nth);
            return show(leaf.row(nth));
        }
        let finger = match version.header.root {
            None => return Ok(()),
            Some(_) if !runs.is_empty() && bring_forward(fingers, key) => Some(&mut *fingers[0]),
            Some(root) => {
                let path = Path::find(source, root, key, Keep::Always)?;
                match hash.may_be_among(path.fingerprints()) {
                    true => Some(add_finger(fingers, source, &path, Keep::IfRepeated)?),
                    false => None,
                }
            }
        };
        let Some((Ok(nth), leaf)) = finger.map(|finger| (finger.find(key), &finger.leaf)) else {
            if source.mode != Mode::Fetch {
                zones.note_search(key);
            }
            return Ok(());
        };
        if !runs.is_empty() {
            trails.note(source, runs, key, leaf.clone(), nth);
        }
        show(leaf.row(nth))
    }

    fn vacant_until(&mut self, from: &[u8]) -> Result<Vec<u8>> {
        let Self { version, source, fingers, starts, .. } = self;
        let newer = start(starts, source, version.layout.runs(table(from)), from)?;
        let mut end = newer.row().map_or_else(|| vec![from[0].saturating_add(1)], |(key, _)| key.to_vec());
        _ = scan_tree(fingers, source, version.header.root, from, |key, _| {
            if *key < *end {
                key.clone_into(&mut end);
            }
            Ok(false)
        })?;
        Ok(end)
    }

    /// It ends with the table of `from`, unless it goes `across` them.
    pub fn scan(
        &mut self,
        from: &[u8],
        across: bool,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<()> {
        let mut next = self.scan_table(from, visit)?;
        while let Some(table) = next.filter(|_| across) {
            next = self.scan_table(&[table], visit)?;
        }
        Ok(())
    }

    /// Returns the next table that may have rows, if the scan went to the end of this one.
    fn scan_table(&mut self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<Option<u8>> {
        let Self { version, source, fingers, starts, .. } = self;
        let (root, runs, source) = (version.header.root, version.layout.runs(table(from)), &*source);
        let mut show = |key: &[u8], row: Row<'_>| {
            if row.is_tombstone() && source.mode != Mode::Bulk {
                source.pages.passed[table(from)].fetch_add(1, Relaxed);
                source.pages.passed_lately.fetch_add(1, Relaxed);
            }
            Ok(source.value(row)?.is_none_or(|value| visit(key, &value)))
        };
        let end = if runs.is_empty() {
            scan_tree(fingers, source, root, from, show)?
        } else {
            let mut newer = start(starts, source, runs, from)?;
            // Shows the runs' rows up to the tree's next, and then that one unless they hide it.
            let mut show_up_to = |older: Option<(&[u8], Row<'_>)>| {
                while let Some((key, row)) = newer.row() {
                    let order = older.map_or(Ordering::Less, |(older, _)| compare(key, older));
                    if order.is_gt() {
                        break;
                    }
                    if !show(key, row)? {
                        return Ok(false);
                    }
                    Arc::make_mut(&mut newer).advance(source)?;
                    if order.is_eq() {
                        return Ok(true);
                    }
                }
                older.map_or(Ok(true), |(key, row)| show(key, row))
            };
            match scan_tree(fingers, source, root, from, |key, row| show_up_to(Some((key, row))))? {
                ControlFlow::Continue(next) if show_up_to(None)? => ControlFlow::Continue(next),
                _ => ControlFlow::Break(()),
            }
        };
        let later_runs = || version.layout.tables.keys().copied().find(|&tag| usize::from(tag) > table(from));
        Ok(end.continue_value().and_then(|next| next.into_iter().chain(later_runs()).min()))
    }
}

/// The newest row for `key` in any run, which may be a tombstone, and how many runs are newer.
fn find_in_runs(
    source: &Source,
    runs: &[Run],
    key: &[u8],
    hash: KeyHash,
) -> Result<Option<(Arc<Block>, usize, usize)>> {
    for piece in candidates(source, runs, key, hash)? {
        let path = Path::find(source, piece.root, key, Keep::Always)?;
        if hash.may_be_among(path.fingerprints()) {
            let leaf = source.block(path.leaf, Keep::IfRepeated).inspect(|leaf| leaf.fetch())?;
            if let Ok(nth) = leaf.search(key, None) {
                let depth =
                    runs.iter().position(|run| run.pieces.as_ptr_range().contains(&ptr::from_ref(piece)));
                return Ok(Some((leaf, nth, depth.expect("a candidate is in a run"))));
            }
        }
    }
    Ok(None)
}

/// The runs at `from`.
fn start(
    starts: &mut VecDeque<(Vec<u8>, Arc<Merged>)>,
    source: &Source,
    runs: &[Run],
    from: &[u8],
) -> Result<Arc<Merged>> {
    let fits = |(began, merged): &&(Vec<u8>, Arc<Merged>)| {
        table(began) == table(from) && **began <= *from && merged.row().is_none_or(|(key, _)| from <= key)
    };
    if let Some((_, merged)) = starts.iter().find(fits) {
        return Ok(merged.clone());
    }
    let merged = Arc::new(Merged::seek(source, runs, from, Keep::OnTrial)?);
    starts.truncate(FINGERS - 1);
    starts.push_front((from.into(), merged.clone()));
    Ok(merged)
}

/// Goes through one table of the tree. Unless `visit` stops it, it returns the tree's next table.
#[inline]
fn scan_tree(
    fingers: &mut Vec<Fingers>,
    source: &Source,
    root: Option<Pointer>,
    from: &[u8],
    mut visit: impl FnMut(&[u8], Row<'_>) -> Result<bool>,
) -> Result<ControlFlow<(), Option<u8>>> {
    let (Some(root), mut key) = (root, from.to_vec()) else { return Ok(ControlFlow::Continue(None)) };
    let fingers = of_table(fingers, from);
    while table(&key) == table(from) {
        let finger = match bring_forward(fingers, &key) {
            true => &mut fingers[0],
            false => {
                let path = Path::find(source, root, &key, Keep::OnTrial)?;
                if source.mode == Mode::Fetch && source.pages.cache.lock().get(path.leaf).is_none() {
                    source.blocks(&path.leaves(FETCHED_LEAVES), Keep::OnTrial)?;
                }
                add_finger(fingers, source, &path, Keep::OnTrial)?
            }
        };
        let (Ok(first) | Err(first)) = finger.find(&key);
        for row in (first..finger.leaf.count()).map(|nth| finger.leaf.row(nth)) {
            row.copy_key(&mut key);
            if table(&key) != table(from) {
                return Ok(ControlFlow::Continue(Some(key[0])));
            }
            if !visit(&key, row)? {
                return Ok(ControlFlow::Break(()));
            }
        }
        if finger.is_last {
            return Ok(ControlFlow::Continue(None));
        }
        key.clone_from(&finger.high);
    }
    Ok(ControlFlow::Continue(Some(key[0])))
}

#[inline]
fn of_table<'a, T: Default>(tables: &'a mut Vec<T>, key: &[u8]) -> &'a mut T {
    if table(key) >= tables.len() {
        tables.resize_with(table(key) + 1, T::default);
    }
    &mut tables[table(key)]
}

/// Puts the finger at the key's leaf first, and returns whether there is one.
#[inline]
fn bring_forward(fingers: &mut Fingers, key: &[u8]) -> bool {
    let place = fingers.iter().position(|finger| finger.covers(key));
    place.inspect(|&place| (0..place).rev().for_each(|earlier| fingers.swap(earlier, earlier + 1))).is_some()
}

fn add_finger<'a>(
    fingers: &'a mut Fingers,
    source: &Source,
    path: &Path,
    keep: Keep,
) -> Result<&'a mut Finger> {
    let low = path.low();
    let high = path
        .above
        .iter()
        .rfind(|(block, nth)| nth + 1 < block.count())
        .map(|(block, nth)| block.row(nth + 1));
    let behind =
        fingers.iter().position(|old| !old.is_last && low.is_some_and(|low| low.compare(&old.high).is_eq()));
    if behind.is_none() || path.above.last().is_some_and(|(_, nth)| *nth == 0) {
        path.read_ahead(source);
    }
    let leaf = match behind.map(|place| &fingers[place]) {
        Some(old) => {
            // A run in key order begins like a random read, so its first leaf was cached.
            if old.next == old.leaf.count() && source.mode != Mode::Fetch {
                source.pages.cache.lock().end_trial(old.pointer);
            }
            // A leaf that is reached in key order is seldom wanted again, and a backlog would flush the cache.
            source.block(path.leaf, Keep::Never)?
        }
        None => source.block(path.leaf, keep).inspect(|leaf| leaf.fetch())?,
    };

    let is_full = fingers.len() == FINGERS;
    let mut finger = fingers.pop_if(|_| is_full).unwrap_or_else(|| {
        let (low, high) = Default::default();
        Box::new(Finger { leaf: leaf.clone(), pointer: path.leaf, low, high, is_last: true, next: 0 })
    });
    (finger.leaf, finger.pointer, finger.is_last, finger.next) = (leaf, path.leaf, high.is_none(), 0);
    finger.low.clear();
    low.inspect(|low| low.copy_key(&mut finger.low));
    high.inspect(|high| high.copy_key(&mut finger.high));
    let place = behind.unwrap_or(FINGERS / 2).min(fingers.len());
    fingers.insert(place, finger);
    Ok(&mut fingers[place])
}
