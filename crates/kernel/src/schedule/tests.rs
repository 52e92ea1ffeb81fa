use super::{lanes::*, lateness::Lateness, *};
use crate::{
    Lookup,
    load::tuning::{RUN_NS, TURN_NS},
};

const LIVE_PEER: Source = Source::Peer(PairId(1000));
const ENTRY_NS: u64 = 4000;

fn live(entries: u64) -> Demand {
    Demand { lane: Lane::Live, entries }
}

/// Sources that always have more to do.
#[derive(Default)]
struct Rig {
    lanes: Lanes,
    /// What each has waiting, and what one of its steps costs.
    sources: Lookup<Source, (Demand, u64)>,
    /// Of each of the live peer's steps.
    extra_calls: u64,
}

impl Rig {
    fn with_cost(mut self, source: Source, demand: Demand, step_ns: u64) -> Self {
        self.sources.insert(source, (demand, step_ns));
        self.lanes.add(source, demand);
        self
    }

    fn with(self, source: Source, entries: u64) -> Self {
        self.with_cost(source, live(entries), ENTRY_NS)
    }

    fn with_peers(self, count: u32, entries: u64) -> Self {
        (0..count).fold(self, |rig, pair| rig.with(Source::Peer(PairId(pair)), entries))
    }

    fn with_reconnected_peers(self, count: u32, entries: u64) -> Self {
        let demand = Demand { lane: Lane::CatchingUp, entries };
        (0..count).fold(self, |rig, pair| rig.with_cost(Source::Peer(PairId(pair)), demand, ENTRY_NS))
    }

    fn with_job(self, source: Source, step_ns: u64) -> Self {
        self.with_cost(source, Demand { lane: Lane::Background, entries: 0 }, step_ns)
    }

    fn turn(&mut self) -> (Source, u64) {
        let (source, _) = self.lanes.next().unwrap();
        let (demand, step_ns) = self.sources[&source];
        let steps = TURN_NS.div_ceil(step_ns);
        let extra_calls = if source == LIVE_PEER { steps * self.extra_calls } else { 0 };
        self.lanes
            .end_turn(source, Turn { spent_ns: steps * step_ns, steps, extra_calls, demand, has_more: true });
        (source, steps * step_ns)
    }

    /// The source's share of the time.
    fn percent_for(&mut self, source: Source) -> u64 {
        (0..10_000).for_each(|_| _ = self.turn());
        let turns = Vec::from_iter((0..100_000).map(|_| self.turn()));
        let own_ns: u64 = turns.iter().filter(|turn| turn.0 == source).map(|turn| turn.1).sum();
        (200 * own_ns / turns.iter().map(|turn| turn.1).sum::<u64>()).div_ceil(2)
    }
}

#[test]
fn three_hundred_backlogs_leave_most_of_the_time_to_one_short_queue() {
    assert!(Rig::default().with_peers(300, 100_000).with(LIVE_PEER, 10).percent_for(LIVE_PEER) > 60);
}

#[test]
fn a_live_peer_that_has_fallen_behind_does_not_join_those_that_are_catching_up() {
    let mut rig = Rig::default().with_reconnected_peers(300, 100_000).with(LIVE_PEER, 100_000);
    assert!(rig.percent_for(LIVE_PEER) > 60);
}

#[test]
fn a_peer_has_caught_up_once_it_has_no_more_to_send_though_its_live_traffic_is_unacknowledged() {
    let is_catching_up = |was, inbound_entries, all_entries| {
        Lanes::default().is_catching_up(was, Backlog { inbound_entries, all_entries })
    };
    assert!(is_catching_up(None, 5000, 5000) && is_catching_up(Some(true), 1, 200));
    assert!(!is_catching_up(Some(true), 0, 200) && !is_catching_up(Some(false), 5000, 5000));
}

#[test]
fn a_peer_that_has_caught_up_stays_with_those_that_have_not() {
    let lanes = Rig::default().with_reconnected_peers(1, 100_000).lanes;
    let nothing = Backlog { inbound_entries: 0, all_entries: 0 };
    assert!(lanes.is_catching_up(Some(true), nothing));
    assert!(!lanes.is_catching_up(Some(false), nothing) && !lanes.is_catching_up(None, nothing));
}

#[test]
fn a_few_clients_get_an_equal_share_and_a_crowd_little_but_not_nothing() {
    let percent = |demand| {
        let rig = Rig::default().with(LIVE_PEER, 10);
        rig.with_cost(Source::Clients, demand, ENTRY_NS).percent_for(Source::Clients)
    };
    assert_eq!((percent(live(0)), percent(Demand { lane: Lane::Crowd, entries: 0 })), (50, 6));
}

#[test]
fn a_live_peer_that_has_begun_to_fall_behind_gains_on_short_queues_and_leaves_them_a_third() {
    assert_eq!(Rig::default().with_peers(1, 1000).with(LIVE_PEER, 10).percent_for(LIVE_PEER), 33);
}

#[test]
fn jobs_go_on_beside_live_traffic_and_take_a_fifth_whatever_their_number_and_the_cost_of_their_steps() {
    assert_eq!(Rig::default().with(LIVE_PEER, 10).with_job(Source::Jobs, 500).percent_for(Source::Jobs), 20);
    let rig = Rig::default().with(LIVE_PEER, 10).with_job(Source::Jobs, 500);
    let mut rig = rig.with_job(Source::Cycles, 3_000_000).with_job(Source::Recount, 100_000);
    assert_eq!((rig.percent_for(LIVE_PEER), rig.percent_for(Source::Jobs)), (80, 7));
}

#[test]
fn a_source_with_costly_steps_gets_no_more_time_than_any_other() {
    let costly = Source::Vat(VatId(0));
    for (entries, step_ns) in [(1, 200_000), (1, 400_000), (1, 20_000_000), (1000, 5_000_000)] {
        let mut rig = Rig::default().with_peers(3, 10).with_cost(costly, live(entries), step_ns);
        assert!((8..=25).contains(&rig.percent_for(costly)), "{entries} of {step_ns} ns");
    }
}

#[test]
fn a_queue_of_batches_is_behind_as_one_of_their_calls_would_be_and_a_queue_of_long_steps_is_not() {
    let judged = |step_ns, map_writes| {
        let rig = Rig { extra_calls: extra_calls(0, map_writes), ..Rig::default() };
        let mut rig = rig.with(Source::Clients, 0).with_cost(LIVE_PEER, live(20), step_ns);
        (rig.percent_for(LIVE_PEER), rig.lanes.is_behind())
    };
    assert_eq!(judged(1_000_000, 300), (67, true));
    assert_eq!([judged(1_000_000, 4), judged(20_000_000, 100_000)], [(20, false); 2]);
}

#[test]
fn vats_that_answer_each_other_for_ever_get_no_more_than_a_longer_queue() {
    let rig = Rig::default().with(Source::Vat(VatId(0)), 1).with(Source::Vat(VatId(1)), 1);
    assert_eq!(rig.with(LIVE_PEER, 200).percent_for(LIVE_PEER), 33);
}

#[test]
fn a_source_saves_up_nothing_while_it_is_idle() {
    let mut rig = Rig::default().with(LIVE_PEER, 10);
    rig.percent_for(LIVE_PEER);
    rig = rig.with(Source::Clients, 1).with_job(Source::Jobs, ENTRY_NS);
    assert!((0..25).all(|_| [(); 4].map(|()| rig.turn().0).contains(&LIVE_PEER)));
}

#[test]
fn peers_with_backlogs_each_get_a_run_of_turns_and_all_get_one() {
    let mut rig = Rig::default().with_reconnected_peers(300, 100_000).with(LIVE_PEER, 10);
    let turns = std::iter::repeat_with(|| rig.turn().0).filter(|&source| source != LIVE_PEER);
    let mut turns = Vec::from_iter(turns.take((300 * RUN_NS.div_ceil(TURN_NS)) as usize));
    turns.dedup();
    assert_eq!(turns, Vec::from_iter((0..300).map(|pair| Source::Peer(PairId(pair)))));
}

#[test]
fn a_late_backlog_shares_the_time_equally_with_short_queues() {
    let mut rig = Rig::default().with_reconnected_peers(300, 100_000).with(LIVE_PEER, 10);
    rig.lanes.is_late = true;
    assert_eq!(rig.percent_for(LIVE_PEER), 50);
}

#[test]
fn only_a_short_queue_ends_a_batch_early_and_less_so_beside_a_backlog() {
    let mut rig = Rig::default().with_peers(3, 100_000).with_job(Source::Jobs, ENTRY_NS);
    rig.percent_for(Source::Jobs);
    assert_eq!(rig.lanes.pace(), Pace::Later);

    rig = rig.with(LIVE_PEER, 10);
    while rig.turn().0 != LIVE_PEER {}
    assert_eq!(rig.lanes.pace(), Pace::Soon);

    while rig.lanes.next().is_some() {}
    assert_eq!(rig.lanes.pace(), Pace::Now);
    rig.lanes.sealed();
    assert_eq!(rig.lanes.pace(), Pace::Later);
}

/// Drains entries that would take `work_s` with the whole thread. They get `percent` of it, or 85 when late, and half of
/// them are out of sight at every `reset_s`th sample. Returns the seconds taken, and those spent late.
fn drain(work_s: u64, percent: u64, reset_s: u64) -> (u64, u64) {
    let (mut lateness, mut left_us, mut seconds, mut late_s) =
        (Lateness::default(), work_s * 1_000_000, 0, 0);
    while left_us > 0 {
        seconds += 1;
        let is_late = lateness.sample(seconds * 1_000_000, left_us >> u32::from(seconds % reset_s == 0));
        late_s += u64::from(is_late);
        left_us = left_us.saturating_sub(10_000 * if is_late { 85 } else { percent });
    }
    assert!(!lateness.sample((seconds + 1) * 1_000_000, 0));
    (seconds, late_s)
}

#[test]
fn a_drain_that_will_end_in_time_is_never_late_however_often_its_links_are_reset() {
    for reset_s in [2, 3, 5, u64::MAX] {
        assert_eq!(drain(28, 70, reset_s), (40, 0));
    }
}

#[test]
fn a_drain_that_would_end_after_a_minute_ends_within_it_however_often_its_links_are_reset() {
    for reset_s in [2, 3, 5, u64::MAX] {
        for (work_s, percent) in [(43, 68), (30, 40), (10, 10)] {
            let (seconds, late_s) = drain(work_s, percent, reset_s);
            assert!(seconds <= 56 && late_s > 0, "{work_s} s of work took {seconds}, reset every {reset_s}");
        }
    }
}

#[test]
fn a_drain_that_starts_fast_and_then_slows_is_late_while_it_can_still_end_in_time() {
    let (mut lateness, mut left_us) = (Lateness::default(), 30_000_000);
    for second in 0..40 {
        let is_late = lateness.sample(second * 1_000_000, left_us);
        assert_eq!(is_late, second >= 26, "at {second} s");
        left_us -= if second < 16 { 950_000 } else { 70_000 };
    }
}

#[test]
fn a_backlog_that_grows_is_late_while_it_can_still_end_in_time() {
    let mut lateness = Lateness::default();
    assert_eq!((1..60).find(|&second| lateness.sample(second * 1_000_000, second * 500_000)), Some(28));
}

#[test]
fn a_stall_or_a_short_cut_does_not_start_the_time_again_and_a_later_backlog_does() {
    let mut lateness = Lateness::default();
    let mut is_late = |second: u64, work_s: u64| lateness.sample(second * 1_000_000, work_s * 1_000_000);
    assert!((0..20).all(|second| !is_late(second, 35 - second)));
    assert!((20..29).all(|second| !is_late(second, 0)), "nothing is late while every link is down");
    assert!(is_late(29, 15));
    assert!(!is_late(100, 15));
}
