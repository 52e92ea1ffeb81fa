use std::{cell::Cell, rc::Rc};

use vatkeep_sdk::abi::{CodeId, Delivery, End, Host, Vm};
use vatkeep_testkit::admin::Counters;

use super::{recovery::*, *};

/// Adds up cranks and fuel.
struct Counted(Sandbox, Counts);

type Counts = Rc<Cell<(u32, u64)>>;

impl Vm for Counted {
    fn load(&mut self, code: CodeId, module: &[u8]) -> Result<(), String> {
        self.0.load(code, module)
    }

    fn run(&mut self, code: CodeId, fuel: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        let (end, used) = self.0.run(code, fuel, delivery, host);
        self.1.update(|(cranks, fuel)| (cranks + 1, fuel + used));
        (end, used)
    }
}

pub fn counted() -> (World, Counts) {
    let counts = Counts::default();
    let shared = counts.clone();
    (World::new().with_vm(move || Box::new(Counted(sandbox(), shared.clone()))), counts)
}

/// What a lone swap costs its three kernels. Counts do not depend on the machine. Lower them with each gain.
const A_SWAP: [(&str, u64); 5] =
    [("cranks", 7), ("fuel", 278_511), ("look-ups", 380), ("logged rows", 87), ("logged bytes", 6169)];

/// The same for one of 50 that come together.
const A_SWAP_AMONG_MANY: [(&str, u64); 5] =
    [("cranks", 1), ("fuel", 81_012), ("look-ups", 54), ("logged rows", 7), ("logged bytes", 1035)];

#[test]
fn a_swap_costs_no_more_than_it_did() {
    assert_costs(1, A_SWAP);
}

#[test]
fn a_swap_among_many_costs_no_more_than_it_did() {
    assert_costs(50, A_SWAP_AMONG_MANY);
}

/// The fuel that an escrow takes to get back so many settlements, each with a leg at so many ledgers.
fn fuel_of_recovery(settlements: u64, ledgers: i64) -> u64 {
    let (world, counts) = counted();
    let market = Enrolled::of(Market::new(&world, vatkeep_vats::ESCROW, ledger::run));
    let credit = |nth: i64| {
        let ledger = world.deploy::<Ledger>(market.banks[1], &format!("ledger{nth}"), ledger::run, ());
        ledger.open_accounts(0, 1, 0, None).wait().unwrap();
        let mandate = ledger.mandate("hub", any_terms()).wait().unwrap();
        Leg::new(market.escrow.connect(nth.to_string(), mandate).wait().unwrap(), 0, 1)
    };
    let legs = Vec::from_iter((0..ledgers).map(credit).chain([Leg::new(market.tellers[0], 1, -ledgers)]));
    let backup = back_up(&world, &[market.hub]);
    for id in 0..settlements {
        assert!(market.escrow.settle(Settlement::new(id.to_string(), legs.clone())).wait().unwrap().applied);
    }
    counts.take();
    restore(&world, &backup);
    assert_eq!(recovery(market.escrow).fetched, settlements);
    counts.get().1
}

#[test]
#[should_panic = "for each leg"]
fn known_issue_an_escrows_recovery_grows_with_the_square_of_a_settlements_ledgers() {
    let [narrow, wide] = [40, 200].map(|it| (fuel_of_recovery(4, it) - fuel_of_recovery(0, it)) / it as u64);
    assert!(wide < 2 * narrow, "{wide} against {narrow} for each leg");
}

fn assert_costs(together: usize, known: [(&str, u64); 5]) {
    const SWAPS: u64 = 100;
    let (world, counts) = counted();
    let market = Market::built(&world);
    let desk = world.remote(market.escrow.desk().wait().unwrap());
    let swap = |numbers: &[u64]| {
        let begin = |number| desk.settle(market.swap(&format!("{number:08x}{}", &UUID[8..]), 1));
        for settling in Vec::from_iter(numbers.iter().map(begin)) {
            assert_eq!(settling.wait().unwrap().outcome, Outcome::Committed);
        }
        world.run();
    };
    let totals = || {
        let kernels = [market.hub, market.banks[0], market.banks[1]].map(|it| world.status(it).counters);
        let sum = |count: fn(&Counters) -> u64| kernels.iter().map(count).sum::<u64>();
        [
            sum(|it| it.cranks),
            counts.get().1,
            sum(|it| it.row_look_ups),
            sum(|it| it.rows_logged),
            sum(|it| it.record_bytes),
        ]
    };
    swap(&[0]);
    let before = totals();
    Vec::from_iter(1..=SWAPS).chunks(together).for_each(swap);
    let costs: Vec<_> =
        totals().into_iter().zip(before).map(|(after, before)| (after - before).div_ceil(SWAPS)).collect();
    for ((name, known), cost) in known.into_iter().zip(&costs) {
        // Another compiler moves the fuel a little.
        let slack = known * if name == "fuel" { 5 } else { 2 } / 100;
        assert!(*cost <= known + slack, "{name} rose from {known} to {cost}; all are {costs:?}");
    }
}

#[test]
fn the_repeat_of_a_large_settlement_costs_its_ledger_few_look_ups_for_each_leg() {
    let (world, charged) = (World::new(), Rc::new(Cell::new(0)));
    let shared = charged.clone();
    let market = Market::native(&world);
    let counted = move |delivery: Delivery<'_>, host: &mut dyn Host| {
        let end = ledger::run(delivery, host);
        shared.update(|sum| sum + *host.charged_bytes().unwrap());
        end
    };
    world.upgrade(market.banks[0], "ledger", counted, ()).unwrap();
    let spare = market.spare(escrow::run);
    let settle = |market: &Market<'_>| {
        charged.take();
        let status = market.escrow.settle(Settlement::new(
            "x",
            [-1, 1].repeat(150).into_iter().map(|amount| Leg::new(market.tellers[0], 1, amount)).collect(),
        ));
        assert_eq!(status.wait().unwrap().outcome, Outcome::Committed);
        charged.get()
    };
    let first = settle(&market);
    assert!(settle(&spare) < first);
}

#[test]
fn a_page_of_settlements_is_a_walk_with_few_look_ups() {
    Layout::Usual.choose();
    let (world, charged) = (World::new(), Rc::new(Cell::new(0)));
    let shared = charged.clone();
    let counted = move |delivery: Delivery<'_>, host: &mut dyn Host| {
        let end = escrow::run(delivery, host);
        shared.set(*host.charged_bytes().unwrap());
        end
    };
    let market = Market::new(&world, counted, ledger::run);
    let settle = |n: i64| market.settle(&n.to_string(), if n % 3 == 0 { 5000 } else { 1 }).wait().unwrap();
    let statuses: Vec<_> = (0..100).map(settle).collect();
    assert_eq!(market.escrow.settlements(None, None).wait().unwrap().rows[1..], statuses);
    // A call to the host counts for 96 bytes, and these records have about 100.
    assert!(charged.get() < 100 * 240, "{}", charged.get());
}

#[test]
fn a_deal_wakes_its_escrow_no_more_often_for_more_legs() {
    let world = World::new();
    let market = Market::native(&world);
    let when = Some(market.condition("when"));
    // At the first deal, the ledger also asks for an object to watch.
    let [_, few, many] = [2, 20, 200].map(|legs| {
        let before = world.status(market.hub).counters.cranks;
        let deal = Settlement::new(legs.to_string(), vec![Leg::new(market.tellers[0], 1, 0); legs]);
        market.escrow.settle(Settlement { when, ..deal });
        world.run();
        assert!(market.escrow.status(legs.to_string()).wait().unwrap().unwrap().funded);
        world.status(market.hub).counters.cranks - before
    });
    assert_eq!(few, many);
}

#[test]
fn a_swap_that_waited_behind_a_cut_takes_no_more_fuel_to_end_than_it_did() {
    let (world, counts) = counted();
    let market = Market::built(&world);
    market.cut_off_the_hub();
    let all = Vec::from_iter((0..50).map(|number| market.settle(&format!("{number:08x}{}", &UUID[8..]), 1)));
    world.advance(std::time::Duration::from_secs(5));
    counts.take();
    world.heal();
    assert!(all.into_iter().all(|it| it.wait().unwrap().outcome == Outcome::Committed));
    assert!(counts.get().1 / 50 < 81_000, "{}", counts.get().1 / 50);
}

/// The escrow's fuel for each of 1,000 swaps: to show its outcome, and to prune it.
fn upkeep_fuel(escrow: impl Program) -> [u64; 2] {
    let (world, counts) = counted();
    let market = Market::new(&world, escrow, ledger::run);
    (0..1000).for_each(|nth| _ = market.settle(&lines::dated(&world, nth), 1));
    world.advance(std::time::Duration::from_secs(6 * 24 * 3600));
    counts.take();
    let end = market.escrow.outcomes(None, Some(1000), None).wait().unwrap().next.unwrap();
    let shown = counts.take().1;
    while !market.escrow.prune(&end).wait().unwrap().done {}
    [shown / 1000, counts.get().1 / 1000]
}

#[test]
fn an_outcome_takes_no_more_fuel_to_export_and_prune_than_it_did() {
    let [shown, pruned] = upkeep_fuel(vatkeep_vats::ESCROW);
    assert!(shown < 14_000 && pruned < 10_300, "{shown} and {pruned}");
}
