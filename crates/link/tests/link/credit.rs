use vatkeep_link::{Pool, Settings};

use crate::support::Pair;

/// Entries a second of virtual time, once the window has opened.
fn drain_rate(round_trip_ms: u64, settings: Settings) -> u64 {
    let (mut pair, mut pool) = (Pair::with(round_trip_ms, settings), Pool::default());
    pair.near.backlog = u64::MAX;
    pair.run(500, &mut pool);
    let before = pair.far.taken;
    pair.run(1000, &mut pool);
    pair.far.taken - before
}

fn hub(peers: usize, entry_bytes: u64, backlog: u64) -> Vec<Pair> {
    let flooding = |_| {
        let mut pair = Pair::new(2);
        (pair.near.entry_bytes, pair.near.backlog) = (entry_bytes, backlog);
        pair
    };
    (0..peers).map(flooding).collect()
}

/// The most that the hub held at once.
fn run_hub(pairs: &mut [Pair], pool: &mut Pool, ms: u64) -> u64 {
    let step = |_| {
        pairs.iter_mut().for_each(|pair| pair.step(pool));
        pairs.iter().map(|pair| pair.far.inbox_bytes()).sum()
    };
    (0..ms).map(step).max().unwrap_or(0)
}

#[test]
fn the_window_opens_wide_enough_for_a_long_link() {
    let base_only =
        Settings { max_window_bytes: Settings::default().base_window_bytes, ..Settings::default() };
    let (open, fixed) = (drain_rate(40, Settings::default()), drain_rate(40, base_only));
    println!("entries a second over 40 ms: {open} with the pool, {fixed} with the base window alone");
    assert!(open > 300_000 && fixed < 10_000);
}

#[test]
fn a_receiver_that_is_the_bottleneck_is_kept_fed_and_holds_little() {
    for round_trip_ms in [2, 40] {
        let (mut pair, mut pool) = (Pair::new(round_trip_ms), Pool::default());
        (pair.near.backlog, pair.far.takes_entries) = (u64::MAX, 100);
        pair.run(1000, &mut pool);
        let (before, round_trip_bytes) = (pair.far.taken, (round_trip_ms + 2) * 100 * pair.near.entry_bytes);
        let held = run_hub(std::slice::from_mut(&mut pair), &mut pool, 2000);
        assert!(pair.far.taken - before > 190_000, "{}", pair.far.taken - before);
        assert!(held < 2 * round_trip_bytes, "{held}");
    }
}

#[test]
fn three_hundred_floods_fit_in_the_pool_and_all_finish() {
    let settings = Settings::default();
    let (mut pairs, mut pool) = (hub(300, 180, 5000), Pool::default());
    pairs.iter_mut().for_each(|pair| pair.far.is_taking = false);
    let held = run_hub(&mut pairs, &mut pool, 300);
    println!("a hub that takes nothing holds {held} bytes");
    assert!(held <= settings.pool_bytes + 300 * settings.base_window_bytes);

    pairs.iter_mut().for_each(|pair| pair.far.is_taking = true);
    run_hub(&mut pairs, &mut pool, 300);
    assert!(pairs.iter().all(|pair| pair.far.taken == 5000));
}

#[test]
fn entries_larger_than_any_share_take_turns() {
    let settings = Settings::default();
    let (mut pairs, mut pool) = (hub(100, 2 << 20, 2), Pool::default());
    pairs.iter_mut().for_each(|pair| pair.far.is_taking = false);
    let held = run_hub(&mut pairs, &mut pool, 50);
    assert!(held > 0 && held <= 2 * settings.pool_bytes + (2 << 20) + 100 * settings.base_window_bytes);

    pairs.iter_mut().for_each(|pair| pair.far.is_taking = true);
    run_hub(&mut pairs, &mut pool, 200);
    assert!(pairs.iter().all(|pair| pair.far.taken == 2));
}

#[test]
fn a_peer_that_goes_idle_hands_back_what_it_borrowed() {
    let (mut pair, mut pool) = (Pair::new(10), Pool::default());
    pair.near.backlog = 20_000;
    pair.run(60, &mut pool);
    assert!(pool.lent_bytes() > 1 << 20);

    pair.run(1000, &mut pool);
    assert_eq!((pair.far.taken, pool.lent_bytes()), (20_000, 0));
    assert!(
        pair.near.link.tick_by_us(pair.near.interest) > 0 && pair.far.link.tick_by_us(pair.far.interest) > 0
    );
}

#[test]
fn a_link_that_closes_hands_back_what_it_borrowed() {
    let (mut pair, mut pool) = (Pair::new(10), Pool::default());
    pair.near.backlog = u64::MAX;
    pair.run(60, &mut pool);
    assert!(pool.lent_bytes() > 0);
    pair.far.link.close(&mut pool);
    assert_eq!(pool.lent_bytes(), 0);
}
