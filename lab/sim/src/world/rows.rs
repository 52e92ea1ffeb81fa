//! The kernel's view of its store, and the one row that the simulator adds to it.
//!
//! That row numbers the kernel's records. It tells the oracle how much history a store holds, whatever a restored
//! backup or a change of leader has done to the log's own numbers, and without asking the kernel.

use std::panic::{self, AssertUnwindSafe};

use vatkeep_abi::SlowWork;
use vatkeep_kernel::Storage;
use vatkeep_store::{Error, Reader, Store};
use vatkeep_wire::record::{Change, Writer};

/// It sorts after every table.
const POSITION_KEY: &[u8] = &[0xff];

pub struct Rows(pub Reader);

impl Storage for Rows {
    fn get(&mut self, key: &[u8], found: &mut dyn FnMut(&[u8])) {
        self.0.get(key, found).unwrap_or_else(|error| panic::resume_unwind(Box::new(error)));
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.0.scan(from, visit).unwrap_or_else(|error| panic::resume_unwind(Box::new(error)));
    }

    fn room_bytes(&self) -> u64 {
        self.0.room_bytes()
    }

    fn is_upgraded(&self) -> bool {
        self.0.format() > vatkeep_store::SHARED_FORMAT
    }

    fn try_vacant_until(&mut self, from: &[u8]) -> Result<Vec<u8>, SlowWork> {
        let end = self.0.try_vacant_until(from).unwrap_or_else(|error| panic::resume_unwind(Box::new(error)));
        end.map_err(|miss| Box::new(|| miss.fetch()) as _)
    }
}

/// Runs kernel code, which unwinds if it cannot read its rows.
pub fn reading<T>(run: impl FnOnce() -> T) -> Result<T, Error> {
    panic::catch_unwind(AssertUnwindSafe(run))
        .map_err(|cause| *cause.downcast::<Error>().unwrap_or_else(|other| panic::resume_unwind(other)))
}

pub fn add_position(record: &mut Vec<u8>, position: u64) {
    let mut writer = Writer::with_capacity(16);
    writer.push(Change::Put { key: POSITION_KEY, value: &position.to_le_bytes() });
    record.extend(&writer.finish(false)[1..]);
}

/// Copies add a row to each record, with eight bytes for its value.
fn unstamped(record: &[u8]) -> &[u8] {
    let mut stamp = vec![];
    let value = record.last_chunk().expect("every record is numbered");
    vatkeep_store::stamp(&mut stamp, u64::from_le_bytes(*value));
    record.strip_suffix(&stamp[..]).unwrap_or(record)
}

/// A store as its kernel wrote it.
pub struct History {
    pub checkpoint: Reader,
    pub tail: Vec<Vec<u8>>,
    pub position: u64,
}

impl History {
    pub fn of(store: &Store) -> Result<Self, Error> {
        let (checkpoint, records) = store.recover();
        let (mut tail, mut position, mut suffix) = (vec![], 0, vec![]);
        let decode =
            |bytes: &[u8]| u64::from_le_bytes(*bytes.last_chunk().expect("every record is numbered"));
        checkpoint.get(POSITION_KEY, &mut |value| position = decode(value))?;
        add_position(&mut suffix, 0);
        for record in records {
            let record = record?;
            let record = unstamped(&record);
            assert!(decode(record) == position + 1, "durability: the record after {position} is missing");
            position += 1;
            tail.push(record[..record.len() - suffix.len()].to_vec());
        }
        Ok(Self { checkpoint, tail, position })
    }
}
