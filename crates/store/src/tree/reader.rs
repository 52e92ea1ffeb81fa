//! Reads one version of the tree, through a bounded cache of blocks that have passed their checksums.

use std::{cell::RefCell, rc::Rc, sync::Arc};

use foldhash::HashMap;

use super::{
    Latest, Version,
    block::{Block, Pointer},
};
use crate::{File, Result};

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
    /// For each table, by its keys' first byte, the leaf that was last read.
    fingers: Vec<Finger>,
}

/// A leaf, and the keys that would be in it: from `low`, and before `high` if there is a later leaf.
#[derive(Default)]
struct Finger {
    leaf: Option<Rc<Block>>,
    low: Vec<u8>,
    high: Vec<u8>,
    is_last: bool,
    /// The row after the one last found.
    next: usize,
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
        let Some(table) = self.seek(key)? else { return Ok(()) };
        let Finger { leaf: Some(leaf), next, .. } = &mut self.fingers[table] else {
            unreachable!("`seek` set it")
        };
        let guessed = *next < leaf.count() && leaf.row(*next).compare(key).is_eq();
        if let Ok(nth) = if guessed { Ok(*next) } else { leaf.search(key) } {
            *next = nth + 1;
            with_value(&*self.version.file, leaf, nth, found)?;
        }
        Ok(())
    }

    pub fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<()> {
        let mut key = from.to_vec();
        while let Some(table) = self.seek(&key)? {
            let finger = &self.fingers[table];
            let leaf = finger.leaf.as_ref().expect("`seek` set it");
            let (Ok(first) | Err(first)) = leaf.search(&key);
            for nth in first..leaf.count() {
                leaf.row(nth).copy_key(&mut key);
                if !with_value(&*self.version.file, leaf, nth, |value| visit(&key, value))? {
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

    /// Points the finger of the key's table at the key's leaf. `None` if the tree is empty.
    #[inline]
    fn seek(&mut self, key: &[u8]) -> Result<Option<usize>> {
        let Some(root) = self.version.header.root else { return Ok(None) };
        let table = usize::from(key.first().copied().unwrap_or(0));
        if table >= self.fingers.len() {
            self.fingers.resize_with(table + 1, Finger::default);
        }
        let finger = &mut self.fingers[table];
        if finger.leaf.is_some() && *finger.low <= *key && (finger.is_last || *key < *finger.high) {
            return Ok(Some(table));
        }
        (finger.leaf, finger.is_last, finger.next) = (None, true, 0);
        finger.low.clear();
        let mut block = self.cache.read(&*self.version.file, root)?;
        while block.level() > 0 {
            let nth = block.child_for(key);
            if nth > 0 {
                block.row(nth).copy_key(&mut finger.low);
            }
            if nth + 1 < block.count() {
                block.row(nth + 1).copy_key(&mut finger.high);
                finger.is_last = false;
            }
            block = self.cache.read(&*self.version.file, block.child(nth))?;
        }
        finger.leaf = Some(block);
        Ok(Some(table))
    }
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
    fn read(&mut self, file: &dyn File, pointer: Pointer) -> Result<Rc<Block>> {
        if let Some(block) = self.young.get(&pointer) {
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
