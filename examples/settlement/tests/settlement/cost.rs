use std::{cell::Cell, rc::Rc};

use vatkeep_sdk::abi::{CodeId, Delivery, End, Host, Vm};

use super::*;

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

#[test]
fn a_swap_is_nine_cranks_and_under_250_000_fuel() {
    let (world, counts) = counted();
    let market = Market::built(&world);
    for id in ["introduces the escrow", "is counted"] {
        counts.take();
        assert_eq!(market.settle(id, 300).wait().unwrap().outcome, Outcome::Committed);
        world.run();
    }
    let (cranks, fuel) = counts.get();
    assert_eq!(cranks, 9);
    assert!(fuel < 250_000, "{fuel}");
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
    let backup = world.backup(market.hub);
    let settle = || {
        charged.take();
        let status = market.escrow.settle(Settlement::new("x", vec![Leg::new(market.tellers[0], 1, 0); 300]));
        assert_eq!(status.wait().unwrap().outcome, Outcome::Committed);
        charged.get()
    };
    let first = settle();
    world.restore(market.hub, &backup);
    market.connect(market.escrow);
    assert!(settle() < first);
}

#[test]
fn a_page_of_settlements_is_a_walk_with_few_look_ups() {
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
    // A call to the host counts for 96 bytes, and these records have about 60.
    assert!(charged.get() < 100 * 200, "{}", charged.get());
}

#[test]
fn a_deal_wakes_its_escrow_no_more_often_for_more_legs() {
    let world = World::new();
    let market = Market::native(&world);
    let when = Some(market.condition("when"));
    let [few, many] = [20, 200].map(|legs| {
        let before = world.status(market.hub).counters.cranks;
        let deal = Settlement::new(legs.to_string(), vec![Leg::new(market.tellers[0], 1, 0); legs]);
        market.escrow.settle(Settlement { when, ..deal });
        world.run();
        assert!(market.escrow.status(legs.to_string()).wait().unwrap().unwrap().funded);
        world.status(market.hub).counters.cranks - before
    });
    assert_eq!(few, many);
}
