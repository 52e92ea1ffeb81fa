//! Loops that end by their cost, rows that are read once, and the small limits that test both.

use vatkeep_sdk::prelude::*;
use vatkeep_testkit::{Remote, World};

vat!(Rows);

#[object]
#[derive(Default)]
pub struct Rows {
    rows: Map<u64, Bytes>,
}

impl Vat for Rows {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self::default()))
    }
}

#[methods]
impl Rows {
    pub fn put(&mut self, key: u64, bytes: usize) {
        self.rows.insert(&key, &Bytes::from(vec![0; bytes]));
    }

    pub fn weigh_at_once(&self) -> usize {
        self.rows.iter().map(|(_, row)| row.len()).sum()
    }

    pub async fn weigh(this: Ref<Self>, after: Option<u64>, bytes: usize) -> usize {
        let slice = this.read(|it| {
            it.rows.iter_after(after.as_ref()).sliced().fold(None, |sum: Option<(u64, usize)>, (key, row)| {
                Some((key, sum.map_or(0, |sum| sum.1) + row.len()))
            })
        });
        let Some((last, more)) = slice else { return bytes };
        sleep(Duration::ZERO).await;
        tail!(Self::weigh(this, Some(last), bytes + more))
    }

    pub async fn read_until_spent_and_wait(this: Ref<Self>) -> (u32, bool) {
        let reads = std::iter::repeat(()).sliced().filter(|()| this.read(|it| it.rows.contains(&0))).count();
        sleep(Duration::ZERO).await;
        (reads as u32, is_spent())
    }

    pub async fn wait_often(_this: Ref<Self>, rows: usize) {
        for _ in 0..rows.div_ceil(page_of(1000)) {
            sleep(Duration::ZERO).await;
        }
    }

    /// Makes seeded changes, and after each compares every shared row with the stored one.
    pub async fn change_and_share(this: Ref<Self>, seed: u64) -> u32 {
        let mut draw = seed;
        let mut wrong = 0;
        for _ in 0..40 {
            draw = draw.wrapping_mul(6364136223846793005).wrapping_add(1);
            let (key, bytes, kind) = ((draw >> 33) % 4, (draw >> 40) as usize % 50, (draw >> 50) % 7);
            let row = move || Bytes::from(vec![1; bytes]);
            wrong += this.update(|it| {
                match kind {
                    0 => it.rows.insert(&key, &row()),
                    1 => _ = it.rows.remove(&key),
                    2 => _ = it.rows.update(&key, |row| row.push(2)),
                    3 => it.rows.set_many([(key, Some(row()))]),
                    4 => it.rows.set_many([(key, None::<Bytes>)]),
                    5 => _ = it.rows.claim_many([(key, row())]),
                    _ => _ = it.rows.remove_range(&key, &(key + 2), 2),
                }
                (0..4).filter(|key| it.rows.shared(key).as_deref() != it.rows.get(key).as_ref()).count()
                    as u32
            });
        }
        wrong
    }

    pub fn share_often(&self, times: u64) -> usize {
        (0..times).map(|nth| self.rows.shared(&(nth % 2)).map_or(0, |row| row.len())).sum()
    }
}

fn with_rows(world: &World, sizes: impl IntoIterator<Item = usize>) -> Remote<'_, Rows> {
    let [kernel] = world.kernels();
    let rows = world.deploy::<Rows>(kernel, "rows", run, ());
    (0..).zip(sizes).for_each(|(key, bytes)| rows.put(key, bytes).wait().unwrap());
    rows
}

#[test]
fn a_sliced_loop_goes_through_rows_of_any_size() {
    let world = World::with_small_limits();
    let sizes = Vec::from_iter((0..300).map(|nth| [10, 200_000, 3000, 70_000, 0][nth * nth % 5]));
    assert_eq!(with_rows(&world, sizes.clone()).weigh(None, 0).wait(), Ok(sizes.iter().sum()));
}

#[test]
fn a_replay_ends_a_slice_where_it_first_ended() {
    let world = World::with_small_limits();
    assert_eq!(with_rows(&world, [10_000]).read_until_spent_and_wait().wait(), Ok((9, false)));
}

#[test]
#[should_panic(expected = "a crank trapped")]
fn small_limits_fail_a_loop_that_is_not_sliced() {
    let world = World::with_small_limits();
    _ = with_rows(&world, [100_000; 4]).weigh_at_once().wait();
}

#[test]
#[should_panic(expected = "more than 32 awaits")]
fn small_limits_fail_a_loop_that_awaits_without_bound() {
    let world = World::with_small_limits();
    _ = with_rows(&world, []).wait_often(400).wait();
}

#[test]
fn a_crank_reads_a_shared_row_once() {
    let world = World::with_small_limits();
    assert_eq!(with_rows(&world, [100_000, 50_000]).share_often(1000).wait(), Ok(75_000_000));
}

#[test]
fn a_shared_row_is_never_stale() {
    let world = World::new();
    let rows = with_rows(&world, []);
    (0..50).for_each(|seed| assert_eq!(rows.change_and_share(seed).wait(), Ok(0), "seed {seed}"));
}
