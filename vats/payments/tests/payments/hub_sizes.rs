//! No size or history traps a hub.

use std::collections::BTreeMap;

use vatkeep_sdk::abi::{Delivery, Host};
use vatkeep_testkit::{Limits, Pending};

use crate::*;

impl<'w> Scheme<'w> {
    /// From the first bank's ledger. It waits for a day if its payee is cut off.
    fn settle_one(&self, id: &str, payee: usize) -> Pending<'w, settlement::Status> {
        let legs = vec![Leg::new(self.centre.tellers[0], 9, -1), Leg::new(self.centre.tellers[payee], 1, 1)];
        let terms =
            Settlement { id_per_payer: true, timeout_ms: Some(86_400_000), ..Settlement::new(id, legs) };
        self.centre.escrow.settle(terms)
    }

    fn funded(world: &'w World) -> Self {
        let scheme = Self::new(world);
        scheme.ledgers[0].open_accounts(9, 1, 1 << 40, None).wait().unwrap();
        scheme
    }

    fn netted(&self, bank: usize, window: u64) -> Vec<Netted> {
        let (mut rows, mut after) = (Vec::new(), None);
        loop {
            let page = self.banks[bank].window_payments(window, after, Some(1000)).wait().unwrap();
            rows.extend(page.rows);
            after = page.next;
            if after.is_none() {
                return rows;
            }
        }
    }
}

#[test]
fn windows_are_right_under_small_limits_through_cuts_restores_and_prunes() {
    for seed in 0..4 {
        let (world, mut random) = (World::with_small_limits(), fastrand::Rng::with_seed(seed));
        let scheme = Scheme::funded(&world);
        let (Centre { kernel, hub, .. }, mut backups) = (scheme.centre, scheme.back_up(HUB));
        let (mut windows, mut sent, mut pruned) = (Vec::<Window>::new(), Vec::new(), 0);
        for _ in 0..60 {
            match random.usize(..12) {
                0..5 => (0..random.usize(1..40)).for_each(|_| {
                    sent.push(format!("{:x<1$}", sent.len(), random.usize(1..128)));
                    scheme.settle_one(&sent[sent.len() - 1], random.usize(1..3));
                    world.run();
                }),
                5..8 => windows.push(hub.close_window(windows.len() as u64 + 1).wait().unwrap()),
                8 => world.cut(kernel, scheme.kernels[2]),
                9 => assert_eq!(hub.window_of("unused", None).wait().ok(), (pruned == 0).then_some(None)),
                10 if random.bool() => backups = scheme.back_up(HUB),
                10 => {
                    world.heal();
                    world.advance(A_WHILE);
                    scheme.restore(&backups);
                    while !hub.prune(pruned).wait().unwrap() {}
                }
                _ => {
                    pruned = pruned.max(windows.len() as u64 / 3);
                    while !hub.prune(pruned).wait().unwrap() {}
                }
            }
        }
        world.heal();
        world.advance(A_WHILE);
        windows.push(hub.close_window(windows.len() as u64 + 1).wait().unwrap());
        let (mut paid, mut placed) = (0, BTreeMap::new());
        for window in &windows {
            assert_eq!(hub.window(Some(window.number)).wait().as_ref(), Ok(window), "seed {seed}");
            let net = window.positions.iter().find(|it| it.ledger == "north").map_or(0, |it| it.net);
            paid -= net;
            if window.number > pruned {
                let rows = scheme.netted(0, window.number);
                assert_eq!(rows.iter().map(|it| it.amount).sum::<i128>(), net, "seed {seed}");
                placed.extend(rows.into_iter().map(|it| (it.id, window.number)));
            }
        }
        assert_eq!(paid, sent.len() as i128, "seed {seed}");
        for id in sent.iter().step_by(7) {
            let expected = placed.get(id).map(|it| Some(*it)).ok_or("error: too_old".to_owned());
            assert_eq!(hub.window_of(id, None).wait().map_err(code), expected, "seed {seed}");
        }
    }
}

#[test]
fn a_restored_hub_sorts_by_more_cuts_than_a_crank_can_read() {
    const PENDING: usize = 1500;
    const WINDOWS: u64 = 100;
    let world = World::with_limits(Limits { crank_bytes: 1 << 20, ..Limits::default() });
    let scheme = Scheme::funded(&world);
    let (hub, backups) = (scheme.centre.hub, scheme.back_up(HUB));
    world.cut(scheme.centre.kernel, scheme.kernels[2]);
    for nth in 0..PENDING {
        scheme.settle_one(&format!("slow-{nth}"), 2);
        (nth % 50 == 0).then(|| world.run());
    }
    for number in 1..=WINDOWS {
        scheme.settle_one(&format!("quick-{number}"), 1).wait().unwrap();
        hub.close_window(number).wait().unwrap();
    }
    world.heal();
    world.advance(A_WHILE);
    world.forbid_traps(true);
    scheme.restore(&backups);
    scheme.pay(0, "after", "bo@south", 1);
    assert_eq!(hub.window_of(format!("quick-{WINDOWS}"), None).wait(), Ok(Some(WINDOWS)));
    assert_eq!(scheme.netted(2, WINDOWS + 1).len(), PENDING);
}

mod flood {
    use vatkeep_sdk::prelude::*;

    use crate::{Escrow, EscrowCalls, Leg, Settlement, Teller};

    #[object]
    pub struct Flood {}

    vat!(Flood);

    impl Vat for Flood {
        fn start(_: Args) -> Result<Ref<Self>> {
            Ok(Ref::new(Self {}))
        }
    }

    #[methods]
    impl Flood {
        /// From when a close begins to list, it submits more each time than a page has.
        pub async fn pour(_this: Ref<Self>, escrow: Ref<Escrow>, tellers: Vec<Ref<Teller>>) {
            sleep(Duration::from_millis(2)).await;
            for round in 0..20 {
                for nth in 0..250 {
                    let legs = vec![Leg::new(tellers[0], 9, -1), Leg::new(tellers[2], 1, 1)];
                    escrow.settle(Settlement::new(format!("late-{round}-{nth}"), legs));
                }
                _ = escrow.last_try().await;
            }
        }
    }
}

#[test]
fn a_close_does_not_chase_the_settlements_that_come_after_it() {
    use flood::FloodCalls;
    let (world, pages) = (World::new(), std::rc::Rc::new(std::cell::Cell::new(0)));
    let (scheme, count) = (Scheme::funded(&world), pages.clone());
    let Centre { kernel, escrow, hub, tellers } = scheme.centre;
    let counting = move |delivery: Delivery<'_>, host: &mut dyn Host| {
        count.set(count.get() + u32::from(matches!(delivery, Delivery::Call { method: "unfinished", .. })));
        settlement::escrow::run(delivery, host)
    };
    world.upgrade(kernel, "escrow", counting, ()).unwrap();
    world.cut(kernel, scheme.kernels[2]);
    (0..500).for_each(|nth| _ = scheme.settle_one(&format!("early-{nth}"), 2));
    world.run();
    world.deploy::<flood::Flood>(kernel, "flood", flood::run, ()).pour(escrow.reference(), tellers.to_vec());
    assert_eq!(hub.close_window(1).wait().unwrap().positions, []);
    assert!((3..=10).contains(&pages.get()), "{}", pages.get());
}

#[test]
fn a_hub_asks_for_less_of_a_page_that_traps_its_escrow() {
    let world = World::new();
    let scheme = Scheme::funded(&world);
    let fussy = |delivery: Delivery<'_>, host: &mut dyn Host| {
        // The head of a list of one argument.
        let is_whole = matches!(&delivery, Delivery::Call { method: "packed_commits", args, .. } if args.body[0] == 0x81);
        assert!(!is_whole, "the page is too long");
        settlement::escrow::run(delivery, host)
    };
    world.upgrade(scheme.centre.kernel, "escrow", fussy, ()).unwrap();
    (0..40).for_each(|nth| _ = scheme.settle_one(&format!("p{nth}"), 1).wait().unwrap());
    world.advance(A_WHILE);
    assert_eq!(scheme.centre.hub.close_window(1).wait().unwrap().positions[1].net, 40);
}
