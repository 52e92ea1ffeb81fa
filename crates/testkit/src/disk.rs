//! A kernel's store in memory. Every record is durable at once, and every epoch is checkpointed at once.

use std::{cell::RefCell, collections::BTreeMap, ops::Bound, rc::Rc};

use vatkeep_kernel::Storage;
use vatkeep_wire::record;

/// Everything that a kernel had committed at one moment.
#[derive(Clone, Default)]
pub struct Disk {
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
    pub(crate) log: Vec<Vec<u8>>,
    /// See [`crate::World::set_copy_of_0_7`].
    pub(crate) has_copy_of_0_7: bool,
}

impl Disk {
    /// Returns whether that made a checkpoint.
    pub(crate) fn append(&mut self, record: Vec<u8>) -> bool {
        let ends_epoch = record::ends_epoch(&record);
        self.log.push(record);
        if ends_epoch {
            for change in std::mem::take(&mut self.log).iter().flat_map(|record| record::changes(record)) {
                change.expect("the kernel writes whole records").apply_to(&mut self.rows);
            }
        }
        ends_epoch
    }
}

pub(crate) struct Checkpoint(pub Rc<RefCell<Disk>>);

impl Storage for Checkpoint {
    fn get(&mut self, key: &[u8], found: &mut dyn FnMut(&[u8])) {
        if let Some(value) = self.0.borrow().rows.get(key) {
            found(value);
        }
    }

    fn is_upgraded(&self) -> bool {
        !self.0.borrow().has_copy_of_0_7
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        let disk = self.0.borrow();
        disk.rows
            .range::<[u8], _>((Bound::Included(from), Bound::Unbounded))
            .all(|(key, value)| visit(key, value));
    }
}
