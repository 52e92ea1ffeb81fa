//! Four ways to hold a checkpoint, each with a 32 MiB cache and a sync at each commit.

use std::{path::Path, sync::Arc};

use redb::{ReadableDatabase, ReadableTable, TableDefinition};
use vatkeep_store::{Options, Reader, RealDisk, Store};
use vatkeep_wire::record::{self, Change, put_sized, take_sized};
use xxhash_rust::xxh3::xxh3_64;

pub type Edits = [(Vec<u8>, Option<Vec<u8>>)];
const CACHE_BYTES: usize = 32 << 20;

pub trait Rows {
    /// Work that the others are not asked to do, and that is not timed.
    fn log(&mut self, _: &Edits) {}
    /// `edits` are sorted.
    fn commit(&mut self, edits: &Edits);
    /// The value's checksum. Damage that is noticed panics.
    fn get(&mut self, key: &[u8]) -> Option<u64>;
}

pub fn open(name: &str, directory: &Path) -> Box<dyn Rows> {
    std::fs::create_dir_all(directory).unwrap();
    match name {
        "tree" => {
            let store =
                Store::open(Arc::new(RealDisk::open(directory).unwrap()), Options::default()).unwrap();
            Box::new(Tree(store.recover().0, store))
        }
        "fjall" => {
            let database = fjall::Database::builder(directory).cache_size(CACHE_BYTES as u64).open().unwrap();
            // Unpinned, a large filter does not fit a shard of the cache, and is read again for each get.
            let pinned = || fjall::config::PinningPolicy::all(true);
            let options = || {
                fjall::KeyspaceCreateOptions::default()
                    .filter_block_pinning_policy(pinned())
                    .index_block_pinning_policy(pinned())
            };
            Box::new(Fjall(database.keyspace("rows", options).unwrap(), database))
        }
        _ => {
            let database =
                redb::Builder::new().set_cache_size(CACHE_BYTES).create(directory.join("rows")).unwrap();
            Box::new(Redb { database, packed: name == "redb-packed", view: None, last: Default::default() })
        }
    }
}

struct Tree(Reader, Store);

impl Rows for Tree {
    fn log(&mut self, edits: &Edits) {
        let mut writer = record::Writer::with_capacity(1 << 20);
        for (key, value) in edits {
            writer.push(value.as_ref().map_or(Change::Delete { key }, |value| Change::Put { key, value }));
        }
        self.1.append_record(writer.finish(true));
        self.1.commit(self.1.sync().unwrap());
    }

    /// This also rereads and nets the log, and zeroes its segments.
    fn commit(&mut self, _: &Edits) {
        assert!(self.1.maintain().unwrap() && self.0.advance());
    }

    fn get(&mut self, key: &[u8]) -> Option<u64> {
        let mut sum = None;
        self.0.get(key, &mut |value| sum = Some(xxh3_64(value))).unwrap();
        sum
    }
}

struct Fjall(fjall::Keyspace, fjall::Database);

impl Rows for Fjall {
    /// Ingestion skips fjall's own journal, which would only repeat our log.
    fn commit(&mut self, edits: &Edits) {
        let mut ingestion = self.0.start_ingestion().unwrap();
        for (key, value) in edits {
            match value {
                Some(value) => ingestion.write(&key[..], &value[..]).unwrap(),
                None => ingestion.write_tombstone(&key[..]).unwrap(),
            }
        }
        ingestion.finish().unwrap();
        self.1.persist(fjall::PersistMode::SyncData).unwrap();
    }

    fn get(&mut self, key: &[u8]) -> Option<u64> {
        self.0.get(key).unwrap().map(|value| xxh3_64(&value))
    }
}

const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");
/// With redb's own overhead, a block of this size fills one page.
const BLOCK_BYTES: usize = 3800;

/// Unpacked, each row is a row of redb's. Packed, redb maps a block's last key to its checksummed rows.
struct Redb {
    view: Option<redb::ReadOnlyTable<&'static [u8], &'static [u8]>>,
    database: redb::Database,
    packed: bool,
    /// For each table, the block last read and where each of its rows starts.
    last: [(Vec<u8>, Vec<usize>); 8],
}

fn rows(block: &[u8]) -> impl Iterator<Item = (usize, &[u8], &[u8])> {
    let (mut rest, sum) = block.split_last_chunk().unwrap();
    assert_eq!(xxh3_64(rest), u64::from_le_bytes(*sum));
    std::iter::from_fn(move || {
        Some((block.len() - 8 - rest.len(), take_sized(&mut rest).ok()?, take_sized(&mut rest).unwrap()))
    })
}

fn merge_blocks(table: &mut redb::Table<&[u8], &[u8]>, mut edits: &Edits) {
    while let Some((first, _)) = edits.first() {
        let found = table.range(&first[..]..).unwrap().next().map(Result::unwrap);
        let (last_key, old) = found
            .map_or((vec![255], None), |(key, block)| (key.value().to_vec(), Some(block.value().to_vec())));
        let mine = edits.split_off(..edits.partition_point(|(key, _)| *key <= last_key)).unwrap();
        let new_rows = mine.iter().map(|(key, value)| (&key[..], value.as_deref()));
        let old_rows = old.iter().flat_map(|block| rows(block)).map(|(_, key, value)| (key, Some(value)));
        let mut merged: Vec<_> = new_rows.chain(old_rows).collect();
        merged.sort_by_key(|&(key, _)| key);
        merged.dedup_by_key(|&mut (key, _)| key);
        merged.retain(|(_, value)| value.is_some());
        let bytes: usize = merged.iter().map(|(key, value)| key.len() + value.unwrap().len() + 3).sum();
        table.remove(&last_key[..]).unwrap();
        let (share, mut block) = (bytes / bytes.div_ceil(BLOCK_BYTES).max(1), Vec::new());
        for (nth, (key, value)) in merged.iter().enumerate() {
            put_sized(&mut block, key);
            put_sized(&mut block, value.unwrap());
            if block.len() >= share || nth + 1 == merged.len() {
                block.extend(xxh3_64(&block).to_le_bytes());
                table.insert(if nth + 1 == merged.len() { &last_key[..] } else { key }, &block[..]).unwrap();
                block.clear();
            }
        }
    }
}

impl Rows for Redb {
    fn commit(&mut self, edits: &Edits) {
        (self.view, self.last) = Default::default();
        let mut transaction = self.database.begin_write().unwrap();
        transaction.set_quick_repair(true);
        let mut table = transaction.open_table(TABLE).unwrap();
        if self.packed {
            merge_blocks(&mut table, edits);
        } else {
            for (key, value) in edits {
                match value {
                    Some(value) => drop(table.insert(&key[..], &value[..]).unwrap()),
                    None => drop(table.remove(&key[..]).unwrap()),
                }
            }
        }
        drop(table);
        transaction.commit().unwrap();
    }

    fn get(&mut self, key: &[u8]) -> Option<u64> {
        let view =
            self.view.get_or_insert_with(|| self.database.begin_read().unwrap().open_table(TABLE).unwrap());
        if !self.packed {
            return view.get(key).unwrap().map(|value| xxh3_64(value.value()));
        }
        let (block, starts) = &mut self.last[usize::from(key[0])];
        fn key_at(block: &[u8], start: usize) -> &[u8] {
            take_sized(&mut &block[start..]).unwrap()
        }
        if starts.is_empty()
            || key < key_at(block, starts[0])
            || key > key_at(block, starts[starts.len() - 1])
        {
            *block = view.range(key..).unwrap().next()?.unwrap().1.value().to_vec();
            *starts = rows(block).map(|(start, ..)| start).collect();
        }
        let mut row =
            &block[starts[starts.binary_search_by_key(&key, |&start| key_at(block, start)).ok()?]..];
        take_sized(&mut row).unwrap();
        Some(xxh3_64(take_sized(&mut row).unwrap()))
    }
}
