use super::*;

const LIVE_PEER: Source = Source::Peer(PairId(1000));

/// Sources that always have more to do.
#[derive(Default)]
struct Rig {
    scheduler: Scheduler,
    waiting: Lookup<Source, u64>,
    is_crowd: bool,
}

impl Rig {
    fn with(mut self, source: Source, waiting_entries: u64) -> Self {
        self.waiting.insert(source, waiting_entries);
        self.scheduler.wake(source);
        self
    }

    fn with_peers(self, count: u32, waiting_entries: u64) -> Self {
        (0..count).fold(self, |rig, pair| rig.with(Source::Peer(PairId(pair)), waiting_entries))
    }

    fn with_reconnected_peers(mut self, count: u32, waiting_entries: u64) -> Self {
        (0..count).for_each(|pair| self.scheduler.connected(PairId(pair), waiting_entries, 0));
        self.with_peers(count, waiting_entries)
    }

    fn turn(&mut self) -> Source {
        let source = self.scheduler.next().unwrap();
        let waiting_entries = self.waiting[&source];
        let turn = Turn { waiting_entries, inbound_entries: waiting_entries, ..whole_turn() };
        self.scheduler.end_turn(source, turn, self.is_crowd);
        source
    }

    fn percent_for(&mut self, source: Source) -> usize {
        (0..1000).for_each(|_| _ = self.turn());
        (0..10_000).filter(|_| self.turn() == source).count() / 100
    }
}

fn whole_turn() -> Turn {
    Turn { spent_ns: TURN_NS, has_worked: true, has_more: true, waiting_entries: 0, inbound_entries: 0 }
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
    let mut rig = Rig::default();
    rig.scheduler.connected(PairId(1000), 5000, 0);
    rig = rig.with(LIVE_PEER, 200);
    let source = rig.scheduler.next().unwrap();
    rig.scheduler.end_turn(source, Turn { waiting_entries: 200, ..whole_turn() }, false);
    assert!(rig.with_reconnected_peers(300, 100_000).percent_for(LIVE_PEER) > 60);
}

#[test]
fn a_few_clients_get_an_equal_share_and_a_crowd_little_but_not_nothing() {
    let percent = |is_crowd| {
        let rig = Rig { is_crowd, ..Rig::default() };
        rig.with(LIVE_PEER, 10).with(Source::Clients, 0).percent_for(Source::Clients)
    };
    assert_eq!((percent(false), percent(true)), (50, 5));
}

#[test]
fn a_live_peer_that_has_begun_to_fall_behind_gains_on_short_queues_and_leaves_them_a_third() {
    assert_eq!(Rig::default().with_peers(1, 1000).with(LIVE_PEER, 10).percent_for(LIVE_PEER), 33);
}

#[test]
fn jobs_go_on_beside_live_traffic() {
    let mut rig = Rig::default().with(LIVE_PEER, 10).with(Source::Jobs, 0);
    assert_eq!(rig.percent_for(Source::Jobs), 20);
}

#[test]
fn a_class_saves_up_nothing_while_it_is_idle() {
    let mut rig = Rig::default().with(LIVE_PEER, 10);
    rig.percent_for(LIVE_PEER);
    rig = rig.with(Source::Clients, 0);
    assert!((0..4).any(|_| rig.turn() == LIVE_PEER));
}

#[test]
fn peers_with_backlogs_each_get_a_run_of_turns_and_all_get_one() {
    let mut rig = Rig::default().with_reconnected_peers(300, 100_000);
    let mut turns = Vec::from_iter((0..300 * BULK_RUN_NS / TURN_NS).map(|_| rig.turn()));
    turns.dedup();
    assert_eq!(turns, Vec::from_iter((0..300).map(|pair| Source::Peer(PairId(pair)))));
}

#[test]
fn only_a_short_queue_hurries_a_batch_and_less_so_beside_a_backlog() {
    let mut rig = Rig::default().with_reconnected_peers(3, 100_000).with(Source::Jobs, 0);
    rig.percent_for(Source::Jobs);
    assert_eq!(rig.scheduler.pace(false), Pace::Later);

    rig = rig.with(LIVE_PEER, 10);
    while rig.turn() != LIVE_PEER {}
    assert_eq!((rig.scheduler.pace(false), rig.scheduler.pace(true)), (Pace::Soon, Pace::Later));

    while rig.scheduler.next().is_some() {}
    assert_eq!(rig.scheduler.pace(false), Pace::Now);
    rig.scheduler.sealed();
    assert_eq!(rig.scheduler.pace(false), Pace::Later);
}
