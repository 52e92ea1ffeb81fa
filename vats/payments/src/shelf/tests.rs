use std::collections::BTreeMap;

use vatkeep_testkit::World;

use super::*;

vat!(Store);

#[object]
#[derive(Default)]
pub struct Store {
    #[section]
    shelf: Shelf,
}

impl Vat for Store {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self::default()))
    }
}

/// Its own, one of the few that are busy, one that is seldom met, and for a while one that is met often.
fn names_of(number: u64) -> [u64; 4] {
    let often =
        if number / 20_000 % 3 == 1 || number.is_multiple_of(3000) { 7 } else { 100_000 + number % 9973 };
    [1_000_000 + number, number % 3, 10 + number % 1009, often]
}

fn number_of(row: &[u8]) -> u64 {
    u64::from_le_bytes(*row.first_chunk().unwrap())
}

#[methods]
impl Store {
    fn key(&self, name: u64) -> Key {
        self.shelf.key(0, name, "").direct_if(name % 1000 == 999)
    }

    pub fn add(&mut self, first: u64, count: u64) {
        assert!(self.shelf.open());
        for number in first..first + count {
            let keys = names_of(number).map(|name| self.key(name));
            self.shelf.add(number, &[&number.to_le_bytes(), &[0; 200]], keys);
        }
        self.shelf.close();
    }

    pub fn find(&self, name: u64, from: u64) -> Vec<u64> {
        let pick =
            |row: &[u8]| Some(number_of(row)).filter(|it| *it >= from && names_of(*it).contains(&name));
        self.shelf.find(self.key(name), from, pick).collect()
    }

    pub fn prune(&mut self, before: u64) -> bool {
        self.shelf.prune(|row| number_of(row) < before)
    }

    /// How many buckets a search may read, and the bytes of the largest.
    pub fn size(&self) -> (usize, usize) {
        let segments =
            std::collections::BTreeSet::from_iter(self.shelf.buckets.iter().map(|(key, _)| (key.0, key.2)));
        (segments.len(), self.shelf.buckets.iter().map(|(_, bucket)| bucket.len()).max().unwrap_or(0))
    }
}

#[test]
fn every_row_is_found_in_order_through_merges_and_pruning_and_then_nothing_is_left() {
    // Places pass 32 bits on the way.
    const FIRST: u64 = (1 << 32) - 100_000;
    let world = World::new();
    let [kernel] = world.kernels();
    let store = world.deploy::<Store>(kernel, "store", run, ());
    let (empty, mut expected) = (world.status(kernel).rows.map_entries, BTreeMap::<u64, Vec<u64>>::new());
    let (mut next, mut floor) = (FIRST, 0);
    for round in 0..560_u64 {
        let count = [1, 2, 1, 40, 3000, 1, 700, 17][round as usize % 8];
        store.add(next, count).wait().unwrap();
        for number in next..next + count {
            names_of(number).into_iter().for_each(|name| expected.entry(name).or_default().push(number));
        }
        next += count;
        if [70, 300, 301, 520].contains(&round) {
            floor = FIRST + (next - FIRST) * round / 900;
            while !store.prune(floor).wait().unwrap() {}
        }
        let some = FIRST + round * 7919 % (next - FIRST);
        let busy = (round % 20 == 0).then_some([(0, next - 3000), (7, 0), (7, some)]);
        let others = [(1_000_000 + some, 0), (1_000_000 + next - 1, 0), (999, 0), (10 + round, some)];
        for (name, from) in others.into_iter().chain(busy.into_iter().flatten()) {
            let kept = expected.get(&name).into_iter().flatten().copied().filter(|it| *it >= from.max(floor));
            assert_eq!(store.find(name, from).wait().unwrap(), Vec::from_iter(kept), "{round}: {name}");
        }
    }
    let (segments, bytes) = store.size().wait().unwrap();
    assert!(segments < 50 && bytes < 8 << 10, "{segments} segments, and a bucket of {bytes} bytes");
    while !store.prune(next).wait().unwrap() {}
    assert_eq!(world.status(kernel).rows.map_entries, empty);
}
