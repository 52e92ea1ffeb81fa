use std::sync::Arc;

use vatkeep_store::{Entry, Kind, Options, Position, SimDisk, Store};
use vatkeep_wire::record::{self, Change};

#[test]
fn a_digest_outlasts_checkpoints_replaced_entries_and_openings() {
    let mut known_before_checkpoint = 0;
    for seed in 0..40 {
        let (mut rng, disk) = (fastrand::Rng::with_seed(seed), SimDisk::new(seed));
        let options = Options { archive_log_bytes: 8192, ..Options::tiny() };
        let (mut store, mut digests) = (Store::open(Arc::new(disk.clone()), options).unwrap(), vec![0]);
        for index in 1..200 {
            for _ in 0..rng.u8(1..3) {
                let mut record = record::Writer::with_capacity(0);
                record.push(Change::Put { key: b"key", value: &rng.u64(..).to_le_bytes() });
                let kind = if rng.u8(..20) == 0 { Kind::Members } else { Kind::Record };
                let data = record.finish(rng.u8(..8) == 0).into();
                let entry = Entry { position: Position { index, term: 1 }, kind, data };
                digests.truncate(index as usize);
                digests.push(entry.digest_after(digests[index as usize - 1]));
                assert_ne!(store.digest_at(index), digests.last().copied());
                store.append(entry);
            }
            store.commit(store.sync().unwrap());
            store.maintain().unwrap();
            if rng.u8(..10) == 0 {
                store = Store::open(Arc::new(disk.clone()), options).unwrap();
                for at in store.log_base().index..=index {
                    let (digest, is_covered) = (store.digest_at(at), at < store.snapshot().position().index);
                    assert!(
                        digest.map_or(is_covered, |digest| digest == digests[at as usize]),
                        "seed {seed}"
                    );
                    known_before_checkpoint += usize::from(is_covered && digest.is_some());
                }
            }
        }
    }
    assert!(known_before_checkpoint > 1000);
}
