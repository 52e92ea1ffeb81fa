//! A store whose files were overwritten anywhere is refused, or gives rows that it really once had. Arbitrary
//! records and backups never panic it.
#![no_main]

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
};

use vatkeep_store::{Disk, Options, Result, SimDisk, Store};
use vatkeep_wire::record::{self, Change};

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

const RECORDS: u8 = 100;

fn row(number: u8) -> (Vec<u8>, Vec<u8>) {
    (vec![number % 30], vec![number; 40])
}

fn open(disk: &SimDisk) -> Result<Store> {
    Store::open(Arc::new(disk.clone()), Options::tiny())
}

fn append(store: &Store, record: Vec<u8>) -> Result<bool> {
    store.append_record(record);
    store.commit(store.sync()?);
    store.maintain()
}

static SOUND: LazyLock<SimDisk> = LazyLock::new(|| {
    let disk = SimDisk::new(0);
    let store = open(&disk).unwrap();
    for number in 0..RECORDS {
        let (mut writer, (key, value)) = (record::Writer::with_capacity(64), row(number));
        writer.push(Change::Put { key: &key, value: &value });
        append(&store, writer.finish(number % 35 == 34)).unwrap();
    }
    disk
});

fn read(disk: &SimDisk) -> Result<(u64, Rows)> {
    let (store, mut rows) = (open(disk)?, Rows::new());
    let (reader, tail) = store.recover();
    reader.scan(&[], &mut |key, value| rows.insert(key.to_vec(), value.to_vec()).is_none())?;
    for record in tail {
        for change in record::changes(&record?) {
            let Ok(Change::Put { key, value }) = change else { panic!("no such change was logged") };
            rows.insert(key.to_vec(), value.to_vec());
        }
    }
    Ok((store.last().index, rows))
}

libfuzzer_sys::fuzz_target!(|input: (Vec<(u8, u16, Option<&[u8]>)>, &[u8])| {
    let (damage, bytes) = input;
    let disk = SOUND.image();
    let names = disk.names().unwrap();
    for (file, offset, bytes) in damage {
        let file = disk.open(&names[usize::from(file) % names.len()]).unwrap();
        let offset = u64::from(offset) % file.size().unwrap().max(1);
        bytes.map_or_else(|| file.truncate(offset), |bytes| file.write_at(offset, bytes)).unwrap();
    }
    if let Ok((records, rows)) = read(&disk) {
        assert!(records <= RECORDS.into());
        assert_eq!(rows, (0..records as u8).map(row).collect());
    }

    let _ = append(&open(&SimDisk::new(0)).unwrap(), bytes.to_vec());
    let backup = [&b"vatkeep backup\n\x01\0\0\0"[..], bytes].concat();
    let _ = Store::restore(Arc::new(SimDisk::new(0)), Options::tiny(), &backup[..]);
});
