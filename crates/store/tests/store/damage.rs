use vatkeep_store::{Disk, Error, SimDisk};

use crate::model::*;

#[test]
fn a_flipped_bit_in_any_byte_is_reported_or_harmless() {
    let original = SimDisk::new(1);
    let (_, rows) = filled(&original, 1, 30);
    let mut reported = 0;
    for name in original.names().unwrap() {
        for offset in 0..original.open(&name).unwrap().size().unwrap() {
            let disk = original.image();
            disk.flip_bit_at(&name, offset, offset as u8 % 8);
            match open(&disk).and_then(|store| recovered(&store)) {
                Ok(found) => assert!(found == rows, "byte {offset} of {name} changed what was served"),
                Err(Error::Damaged(_)) => reported += 1,
                Err(other) => panic!("byte {offset} of {name}: {other}"),
            }
        }
    }
    assert!(reported > 1000);
}

#[test]
fn a_flipped_bit_in_the_last_confirmed_record_is_damage_whatever_it_holds() {
    let mut lone_bits = vec![0; 1500];
    lone_bits.iter_mut().step_by(512).for_each(|byte| *byte = 1);
    for value in [vec![0; 1500], lone_bits, vec![0xa5; 1500]] {
        let original = SimDisk::new(1);
        let store = open(&original).unwrap();
        store.append_record(put(b"memo", &value, false));
        store.sync().unwrap();
        // The record follows the segment's label, and each 504 bytes are followed by a stamp.
        for offset in (24..24 + store.stats().log_bytes_written).map(|offset| offset + offset / 504 * 8) {
            let disk = original.image();
            disk.flip_bit_at("log.0", offset, 0);
            assert!(matches!(open(&disk), Err(Error::Damaged(_))), "byte {offset}");
        }
    }
}

#[test]
fn garbage_over_any_sector_of_the_last_confirmed_record_in_a_reused_segment_is_damage() {
    let original = SimDisk::new(1);
    let (store, _) = filled(&original, 1, 300);
    let before = original.image();
    store.append_record(put(b"memo", &[9; 1500], false));
    store.sync().unwrap();
    let mut struck = 0;
    for name in original.names().unwrap().iter().filter(|name| name.starts_with("log.")) {
        for offset in (0..before.open(name).unwrap().size().unwrap()).step_by(512) {
            let sector = |disk: &SimDisk| disk.open(name).unwrap().read_new(offset, 512).unwrap();
            if sector(&before) != sector(&original) {
                let disk = original.image();
                disk.open(name).unwrap().write_at(offset, &[0x55; 512]).unwrap();
                assert!(matches!(open(&disk), Err(Error::Damaged(_))), "byte {offset} of {name}");
                struck += 1;
            }
        }
    }
    assert!(struck >= 4);
}

#[test]
fn a_record_of_zeros_that_power_loss_tore_is_still_truncated() {
    let mut torn_tails = 0;
    for seed in 0..200 {
        let disk = SimDisk::new(seed);
        let store = open(&disk).unwrap();
        store.append_record(put(b"memo", &[0; 1900], false));
        disk.crash_after(1);
        assert!(store.sync().is_err());
        disk.power_loss();
        let store = open(&disk).unwrap();
        torn_tails += u32::from(store.stats().torn_tail);
        assert!(recovered(&store).unwrap().values().all(|value| value == &[0; 1900]));
    }
    assert!(torn_tails > 50, "only {torn_tails} torn tails were reached");
}

#[test]
fn a_flipped_bit_is_never_copied_into_a_later_checkpoint() {
    for seed in 0..500 {
        let disk = SimDisk::new(seed);
        let (store, mut rows) = filled(&disk, seed, 30);
        disk.flip_bit();
        for number in 0..150 {
            let record = put(&key(number as u8 % 3, number), b"later", number == 149);
            apply(&mut rows, &record);
            store.append_record(record);
        }
        match settle(&store).and_then(|()| recovered(&store)) {
            Ok(found) => assert!(found == rows, "seed {seed}"),
            Err(error) => assert!(matches!(error, Error::Damaged(_)), "seed {seed}: {error}"),
        }
    }
}

#[test]
fn a_zeroed_sector_before_the_tail_is_damage_and_the_log_is_left_alone() {
    let disk = SimDisk::new(1);
    let store = open(&disk).unwrap();
    for number in 0..6 {
        store.append_record(put(&key(0, number), &[9; 250], false));
        store.sync().unwrap();
    }
    disk.open("log.0").unwrap().write_at(512, &[0; 512]).unwrap();
    for _ in 0..2 {
        let error = open(&disk).err().unwrap();
        assert!(error.to_string().contains("`log.0` has a synced entry that fails its checksum"), "{error}");
    }
}

#[test]
fn a_store_that_has_lost_a_file_does_not_open() {
    let original = SimDisk::new(1);
    let store = open(&original).unwrap();
    store.append_record(put(b"a", b"1", false));
    store.sync().unwrap();
    for name in ["rows", "state", "log.0"] {
        let disk = original.image();
        disk.open(name).unwrap().truncate(0).unwrap();
        assert!(matches!(open(&disk), Err(Error::Damaged(_))), "{name}");
    }
}

#[test]
fn a_store_of_a_later_format_is_refused_by_number() {
    let disk = SimDisk::new(1);
    let mut header = [&b"vatkeep\n"[..], &7u32.to_le_bytes(), &0u32.to_le_bytes()].concat();
    header.extend(xxhash_rust::xxh3::xxh3_64(&header).to_le_bytes());
    disk.open("state").unwrap().write_at(0, &header).unwrap();
    assert_eq!(open(&disk).err(), Some(Error::Format(7)));
}

#[test]
fn damage_that_a_read_would_meet_is_found_in_the_background() {
    let original = SimDisk::new(1);
    filled(&original, 1, 200);
    let mut found = 0;
    for offset in (8192..original.open("rows").unwrap().size().unwrap()).step_by(61) {
        let (disk, is_one_of_several) = (original.image(), offset % 2 == 0);
        let store = open(&disk).unwrap();
        if is_one_of_several {
            store.save_ballot("term 1".into()).unwrap();
        }
        disk.flip_bit_at("rows", offset, 0);
        let is_damaged = open(&disk.image()).and_then(|store| recovered(&store)).is_err();
        let failure = (0..40).find_map(|second| {
            store.set_time(second * 1_000_000);
            store.needs_maintenance().then(|| store.maintain().err())?
        });
        let (expected, unexpected) =
            if is_one_of_several { (failure, store.damage()) } else { (store.damage(), failure) };
        assert!(unexpected.is_none() && (expected.is_some() || !is_damaged), "byte {offset}");
        found += u32::from(matches!(expected, Some(Error::Damaged(_))));
    }
    assert!(found > 100, "only {found} flips did damage");
}

#[test]
fn a_log_that_has_lost_its_end_is_damaged_and_left_alone() {
    let original = SimDisk::new(1);
    let store = open(&original).unwrap();
    for number in 0..6 {
        store.append_record(put(&key(0, number), &[9; 250], false));
        store.sync().unwrap();
    }
    let end = 24 + store.stats().log_bytes_written;
    for (from, is_cut) in (24..end).flat_map(|from| [(from, true), (from, false)]) {
        // As after power loss.
        let disk = original.image();
        let file = disk.open("log.0").unwrap();
        match is_cut {
            true => file.truncate(from).unwrap(),
            false => file.write_at(from, &vec![0; (file.size().unwrap() - from) as usize]).unwrap(),
        }
        let before = file.read_new(0, file.size().unwrap() as usize).unwrap();
        assert!(matches!(open(&disk), Err(Error::Damaged(why)) if why.contains("`log.0`")), "byte {from}");
        assert!(file.read_new(0, before.len()).unwrap() == before);
    }
}

#[test]
fn a_flipped_bit_in_the_label_of_a_spare_segment_is_harmless_and_any_other_is_named() {
    let original = SimDisk::new(1);
    let (store, mut rows) = filled(&original, 1, 200);
    // A long epoch leaves several spares once it is checkpointed.
    for number in 0..40 {
        let record = put(b"key", &[number; 1000], number == 39);
        apply(&mut rows, &record);
        store.append_record(record);
        store.commit(store.sync().unwrap());
        store.maintain().unwrap();
    }
    settle(&store).unwrap();
    let (mut harmless, mut named) = (0, 0);
    for name in original.names().unwrap().iter().filter(|name| name.starts_with("log.")) {
        let disk = original.image();
        disk.flip_bit_at(name, 3, 0);
        match open(&disk) {
            Ok(store) => {
                assert!(recovered(&store).unwrap() == rows);
                let (_, rows) = filled(&disk, 2, 200);
                assert!(recovered(&open(&disk).unwrap()).unwrap() == rows);
                harmless += 1;
            }
            Err(error) => {
                assert!(
                    error.to_string().contains(&format!("`{name}` has a bad label at byte 0")),
                    "{error}"
                );
                named += 1;
            }
        }
    }
    assert!(harmless >= 3 && named == 1, "{harmless} and {named}");
}

#[test]
fn a_segment_whose_making_failed_is_not_left_for_the_next_opening_to_read() {
    for seed in 0..10 {
        let disk = SimDisk::new(seed);
        let store = open(&disk).unwrap();
        disk.fail_next_sync();
        assert!(store.maintain().is_err());
        assert_eq!(disk.open("log.1").unwrap().size().unwrap(), 0);
    }
}

#[test]
fn a_log_file_that_cannot_be_read_keeps_the_store_closed_only_if_it_may_hold_entries() {
    let disk = SimDisk::new(1);
    let store = open(&disk).unwrap();
    store.maintain().unwrap();
    disk.open("log.2").unwrap().write_at(0, &[0; 2048]).unwrap();
    disk.spoil("log.2", 0);
    drop(open(&disk).unwrap());

    // The first segment is full, and the spare has been begun.
    for number in 0..3 {
        store.append_record(put(b"key", &[number; 1000], false));
        store.sync().unwrap();
    }
    disk.spoil("log.1", 0);
    assert!(open(&disk).is_err_and(|error| !error.is_lasting() && error.to_string().contains("`log.1`")));
    assert!(disk.open("log.1").unwrap().size().unwrap() > 0);
}

#[test]
fn a_failed_write_that_grew_a_segment_does_not_keep_the_store_closed() {
    for seed in 0..20 {
        let disk = SimDisk::new(seed);
        let store = open(&disk).unwrap();
        store.append_record(put(b"key", b"confirmed", false));
        let last = store.sync().unwrap();
        disk.spoil("log.0", disk.open("log.0").unwrap().size().unwrap());

        store.append_record(put(b"key", &[7; 100_000], false));
        disk.fail_next_sync();
        assert!(store.sync().is_err());
        drop(store);

        assert_eq!(open(&disk).unwrap().last().index, last);
    }
}

#[test]
fn a_count_of_synced_entries_that_cannot_be_read_does_not_keep_the_store_closed() {
    let disk = SimDisk::new(1);
    let (_, rows) = filled(&disk, 1, 30);
    disk.spoil("state", disk.open("state").unwrap().size().unwrap() - 16);
    assert!(recovered(&open(&disk).unwrap()).unwrap() == rows);
}
