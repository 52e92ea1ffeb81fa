//! Reads one version of the tree, through a bounded cache of blocks that have passed their checksums.

use std::{cell::RefCell, rc::Rc, sync::Arc};

use foldhash::HashMap;

use super::{
    Latest, Version,
    block::{Block, Pointer},
};
use crate::{
    File, Result,
    keys::{compare, table},
};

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

impl Reader {
    pub(crate) fn new(version: Arc<Version>, latest: Latest, cache_bytes: usize) -> Self {
        Self { view: Rc::new(RefCell::new(View::new(version, cache_bytes))), latest }
    }

    /// Shows `found` the value at `key`, if there is one.
    pub fn get(&self, key: &[u8], found: &mut dyn FnMut(&[u8])) -> Result<()> {
        self.view.borrow_mut().get(key, found)
    }

    /// Shows `visit` each key and value from `from` on, in byte order, until it returns false.
    pub fn scan(&self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<()> {
        self.view.borrow_mut().scan(from, visit)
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
    cache: Cache,
    /// For each table, by its keys' first byte, the leaves that were last read.
    fingers: Vec<Fingers>,
}

/// The one used last comes first. A new one starts half-way down, so that random reads do not push out the rest.
type Fingers = Vec<Box<Finger>>;

/// A leaf, and the keys that would be in it: from `low`, and before `high` if there is a later leaf.
struct Finger {
    leaf: Rc<Block>,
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
    pub fn new(version: Arc<Version>, cache_bytes: usize) -> Self {
        Self {
            version,
            cache: Cache { half_bytes: cache_bytes / 2, ..Cache::default() },
            fingers: Vec::new(),
        }
    }

    fn get(&mut self, key: &[u8], found: &mut dyn FnMut(&[u8])) -> Result<()> {
        let Some((finger, file)) = self.seek(key)? else { return Ok(()) };
        finger.find(key).map_or(Ok(()), |nth| with_value(file, &finger.leaf, nth, found))
    }

    pub fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<()> {
        let mut key = from.to_vec();
        while let Some((finger, file)) = self.seek(&key)? {
            let (Ok(first) | Err(first)) = finger.find(&key);
            for nth in first..finger.leaf.count() {
                finger.leaf.row(nth).copy_key(&mut key);
                if !with_value(file, &finger.leaf, nth, |value| visit(&key, value))? {
                    return Ok(());
                }
            }
            if finger.is_last {
                break;
            }
            key.clone_from(&finger.high);
        }
        Ok(())
    }

    /// A finger at the key's leaf. `None` if the tree is empty.
    #[inline]
    fn seek(&mut self, key: &[u8]) -> Result<Option<(&mut Finger, &dyn File)>> {
        let Some(root) = self.version.header.root else { return Ok(None) };
        let table = table(key);
        if table >= self.fingers.len() {
            self.fingers.resize_with(table + 1, Fingers::new);
        }
        let (fingers, file) = (&mut self.fingers[table], &*self.version.file);
        let place = match fingers.iter().position(|finger| finger.covers(key)) {
            Some(place) => {
                (0..place).rev().for_each(|earlier| fingers.swap(earlier, earlier + 1));
                0
            }
            None => descend(&mut self.cache, file, root, key, fingers)?,
        };
        Ok(Some((&mut fingers[place], file)))
    }
}

/// Adds a finger at the key's leaf, and returns its place.
fn descend(
    cache: &mut Cache,
    file: &dyn File,
    root: Pointer,
    key: &[u8],
    fingers: &mut Fingers,
) -> Result<usize> {
    let mut block = cache.read(file, root)?;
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
        if block.level() == 1 {
            behind = fingers.iter().position(|old| !old.is_last && compare(&old.high, &finger.low).is_eq());
        }
        finger.pointer = block.child(nth);
        // A leaf that is reached in key order is seldom wanted again, and a backlog would flush the cache.
        block = match behind {
            Some(_) => cache.read_once(file, finger.pointer)?,
            None => cache.read(file, finger.pointer)?,
        };
    }
    finger.leaf = block;
    // A run in key order begins like a random read, so its first leaf was cached.
    if let Some(old) = behind.map(|place| &fingers[place]).filter(|old| old.next == old.leaf.count()) {
        cache.forget(old.pointer);
    }
    let place = behind.unwrap_or(fingers.len().min(FINGERS / 2));
    fingers.insert(place, finger);
    Ok(place)
}

#[inline]
fn with_value<T>(file: &dyn File, leaf: &Block, nth: usize, show: impl FnOnce(&[u8]) -> T) -> Result<T> {
    let row = leaf.row(nth);
    Ok(if row.indirect { show(&Pointer::decode(row.value).read(file)?) } else { show(row.value) })
}

/// Two generations: a block that is not used while the young one fills is dropped. A pointer holds its block's
/// checksum, so entries stay right from one checkpoint to the next.
#[derive(Default)]
struct Cache {
    young: HashMap<Pointer, Rc<Block>>,
    old: HashMap<Pointer, Rc<Block>>,
    /// Blocks that aged out. Each miss frees one, so that no read pays for freeing thousands.
    dropped: Vec<Rc<Block>>,
    young_bytes: usize,
    half_bytes: usize,
}

impl Cache {
    fn read_once(&self, file: &dyn File, pointer: Pointer) -> Result<Rc<Block>> {
        match self.young.get(&pointer).or_else(|| self.old.get(&pointer)) {
            Some(block) => Ok(block.clone()),
            None => Block::read(file, pointer).map(Rc::new),
        }
    }

    fn forget(&mut self, pointer: Pointer) {
        if self.young.remove(&pointer).is_some() {
            self.young_bytes -= pointer.bytes as usize;
        }
    }

    fn read(&mut self, file: &dyn File, pointer: Pointer) -> Result<Rc<Block>> {
        if let Some(block) = self.young.get(&pointer) {
            // Higher blocks are few, and already near.
            if block.level() < 2 {
                block.fetch();
            }
            return Ok(block.clone());
        }
        self.dropped.pop();
        let block = match self.old.remove(&pointer) {
            Some(block) => block,
            None => Rc::new(Block::read(file, pointer)?),
        };
        if self.young_bytes >= self.half_bytes {
            self.dropped.clear();
            self.dropped.extend(self.old.drain().map(|(_, block)| block));
            std::mem::swap(&mut self.young, &mut self.old);
            self.young_bytes = 0;
        }
        self.young_bytes += pointer.bytes as usize;
        self.young.insert(pointer, block.clone());
        Ok(block)
    }
}
