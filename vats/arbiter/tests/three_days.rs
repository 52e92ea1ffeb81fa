use std::time::Duration;

use vatkeep_arbiter::*;
use vatkeep_sandbox::{Compiler, Sandbox};
use vatkeep_settlement::{
    Accounts, Directory, Escrow, EscrowCalls, Ledger, LedgerCalls, Leg, Outcome, Settlement, Terms,
    directory, escrow, ledger,
};
use vatkeep_testkit::{Kernel, Limits, Program, Remote, World};

const DAY: Duration = Duration::from_secs(24 * 3600);

/// A deal in which account 1 of one bank, which has 500, pays 200 to account 1 of another, which has nothing.
struct Sale<'w> {
    kernels: [Kernel; 3],
    banks: [Remote<'w, Ledger>; 2],
    escrow: Remote<'w, Escrow>,
    arbiter: Remote<'w, Arbiter>,
    buyer: Remote<'w, Buyer>,
    seller: Remote<'w, Seller>,
}

impl<'w> Sale<'w> {
    fn open(world: &'w World) -> Self {
        Self::open_with(world, run)
    }

    fn open_with(world: &'w World, arbiter: impl Program) -> Self {
        let kernels @ [court, east, west] = world.kernels();
        let banks = [(east, 500), (west, 0)].map(|(kernel, balance)| {
            let bank = world.deploy::<Ledger>(kernel, "ledger", ledger::run, ());
            bank.open_accounts(1, 1, balance, None).wait().unwrap();
            bank
        });
        let escrow = world.deploy::<Escrow>(east, "escrow", escrow::run, ());
        let arbiter = world.deploy::<Arbiter>(court, "arbiter", arbiter, (escrow.desk().wait().unwrap(),));
        let leg = |bank: Remote<Ledger>, name, amount| {
            let terms = Terms { debit: Accounts::range(1, 1), credit: None, limit: 500 };
            let mandate = bank.mandate("escrow", terms).wait().unwrap();
            Leg::new(escrow.connect(name, mandate).wait().unwrap(), 1, amount)
        };
        let legs = vec![leg(banks[0], "east", -200), leg(banks[1], "west", 200)];
        let parties = arbiter.open("bicycle", legs).wait().unwrap();
        Self {
            kernels,
            banks,
            escrow,
            arbiter,
            buyer: world.remote(parties.buyer),
            seller: world.remote(parties.seller),
        }
    }

    fn outcome(&self) -> Outcome {
        self.arbiter.outcome("bicycle").wait().unwrap().outcome
    }

    /// What the buyer and the seller can spend.
    fn spendable(&self) -> [i64; 2] {
        self.banks.map(|bank| bank.balance(1).wait().map(|funds| funds.balance - funds.held).unwrap())
    }
}

#[test]
fn the_buyer_releases_on_the_third_day_after_every_kernel_has_restarted() {
    let world = World::new();
    let sale = Sale::open(&world);
    world.advance(2 * DAY);
    sale.kernels.into_iter().for_each(|kernel| world.crash_and_restart(kernel));
    world.advance(DAY / 2);
    assert!(sale.seller.status().wait().unwrap().unwrap().funded);
    assert_eq!(sale.spendable(), [300, 0]);

    sale.buyer.release().wait().unwrap();
    assert_eq!(sale.outcome(), Outcome::Committed);
    assert_eq!(sale.spendable(), [300, 200]);
}

#[test]
fn the_arbiter_refunds_and_the_ruling_stands() {
    let world = World::new();
    let sale = Sale::open(&world);
    world.advance(DAY);
    sale.arbiter.rule("bicycle", Ruling::Refund, "it has no wheels").wait().unwrap();

    assert_eq!(
        sale.buyer.release().wait().unwrap_err().message(),
        "the arbiter has already decided otherwise"
    );
    assert_eq!(sale.seller.refund().wait(), Ok(()));
    assert_eq!(sale.outcome(), Outcome::Refunded);
    assert_eq!(sale.spendable(), [500, 0]);
    assert_eq!(sale.arbiter.deal("bicycle").wait().unwrap().verdict.unwrap().reason, "it has no wheels");
}

#[test]
fn a_deal_is_not_mistaken_for_an_earlier_settlement_of_the_same_name_and_legs() {
    let world = World::new();
    let sale = Sale::open(&world);
    let teller = |name| sale.escrow.teller(name, Accounts::all()).wait().unwrap();
    let legs = vec![Leg::new(teller("east"), 1, -50), Leg::new(teller("west"), 1, 50)];
    sale.escrow.settle(Settlement::new("bell", legs.clone())).wait().unwrap();
    let seller = world.remote(sale.arbiter.open("bell", legs).wait().unwrap().seller);
    world.run();

    assert_eq!(seller.status().wait().unwrap().unwrap().outcome, Outcome::Pending);
    assert_eq!(sale.spendable(), [200, 50]);
}

#[test]
fn a_deal_that_no_one_decides_expires_after_three_days() {
    let world = World::new();
    let sale = Sale::open(&world);
    world.advance(TERM - Duration::from_secs(1));
    assert_eq!(sale.spendable(), [300, 0]);

    world.advance(Duration::from_secs(2));
    assert_eq!(sale.spendable(), [500, 0]);
    assert_eq!(sale.outcome(), Outcome::Refunded);
    assert_eq!(sale.buyer.release().wait().unwrap_err().message(), "the deal has expired");
}

#[test]
fn a_release_made_in_time_is_honoured_after_a_cut_that_outlasts_the_term() {
    let world = World::new();
    let sale = Sale::open(&world);
    world.advance(DAY);
    world.cut(sale.kernels[0], sale.kernels[1]);
    let released = sale.buyer.release();
    world.advance(5 * DAY);

    world.heal();
    assert_eq!(released.wait(), Ok(()));
    assert_eq!(sale.outcome(), Outcome::Committed);
    assert_eq!(sale.spendable(), [300, 200]);
}

#[test]
fn a_deal_that_the_escrow_refuses_is_not_opened_and_may_be_tried_again() {
    let world =
        World::with_limits(Limits { peer_outbox_entries: 8, short_outbox_entries: 1, ..Limits::default() });
    let sale = Sale::open(&world);
    let teller = |name| sale.escrow.teller(name, Accounts::all()).wait().unwrap();
    let legs = vec![Leg::new(teller("east"), 1, -1), Leg::new(teller("west"), 1, 1)];
    sale.arbiter.open("introduces the tellers", legs.clone()).wait().unwrap();
    world.cut(sale.kernels[1], sale.kernels[2]);
    for id in 0..12 {
        sale.arbiter.open(id.to_string(), legs.clone());
        world.run();
    }
    let refusal = sale.arbiter.open("bell", legs.clone()).wait().err().unwrap();
    assert_eq!(refusal.code(), Some(vatkeep_sdk::Code::OutboxFull));

    world.heal();
    world.advance(Duration::from_secs(1));
    let buyer = world.remote(sale.arbiter.open("bell", legs).wait().unwrap().buyer);
    assert_eq!(buyer.release().wait(), Ok(()));
}

#[test]
fn a_release_fails_if_the_escrow_has_refunded_the_deal() {
    let world = World::new();
    let sale = Sale::open(&world);
    let teller = |name| sale.escrow.teller(name, Accounts::all()).wait().unwrap();
    let legs = vec![Leg::new(teller("east"), 1, -1), Leg::new(teller("west"), 99, 1)];
    for (id, is_late) in [("before the escrow knows", false), ("after", true)] {
        world.cut(sale.kernels[1], sale.kernels[2]);
        let buyer = world.remote(sale.arbiter.open(id, legs.clone()).wait().unwrap().buyer);
        if is_late {
            world.heal();
        }
        world.run();
        let released = buyer.release();
        world.run();
        world.heal();
        assert!(released.wait().unwrap_err().message().ends_with("there is no account 99"));
        assert_eq!(sale.arbiter.deal(id).wait().unwrap().verdict.is_none(), is_late);
    }
}

#[test]
fn a_deal_that_is_repeated_after_a_restore_is_paid_once() {
    for is_with_the_escrow in [false, true] {
        let world = World::new();
        let sale @ Sale { kernels: [court, ..], banks, escrow, .. } = Sale::open(&world);
        let [hub] = world.kernels();
        let (home, escrow) = if is_with_the_escrow {
            (hub, world.deploy::<Escrow>(hub, "escrow", escrow::run, ()))
        } else {
            (court, escrow)
        };
        let arbiter = world.deploy::<Arbiter>(home, "second", run, (escrow.desk().wait().unwrap(),));
        let backup = world.backup(home);
        let pay = || {
            let legs = [(0, "east", -50), (1, "west", 50)].map(|(side, name, amount)| {
                let terms = Terms { debit: Accounts::all(), credit: None, limit: 500 };
                let mandate = banks[side].mandate("escrow", terms).wait().unwrap();
                Leg::new(escrow.connect(name, mandate).wait().unwrap(), 1, amount)
            });
            world.remote(arbiter.open("bell", Vec::from(legs)).wait()?.buyer).release().wait()
        };
        pay().unwrap();
        world.restore(home, &backup);
        pay().unwrap_err();
        world.run();
        assert_eq!(sale.spendable()[1], 50);
    }
}

#[test]
fn a_deal_that_a_ledger_refuses_can_be_opened_again_for_new_parties_only() {
    let world = World::new();
    let sale = Sale::open(&world);
    let teller = |name| sale.escrow.teller(name, Accounts::all()).wait().unwrap();
    let legs = vec![Leg::new(teller("east"), 1, -50), Leg::new(teller("west"), 1, 50)];
    let open = || sale.arbiter.open("bell", &legs).wait().map(|parties| world.remote(parties.buyer));
    let allow =
        |debit| sale.banks[0].mandate("escrow", Terms { debit, credit: None, limit: 500 }).wait().unwrap();
    allow(Accounts::range(2, 2));
    world.cut(sale.kernels[1], sale.kernels[2]);
    let first = open().unwrap();
    assert!(open().is_err());
    world.heal();
    assert!(first.release().wait().unwrap_err().message().contains("may not debit"));

    allow(Accounts::all());
    let second = open().unwrap();
    assert!(first.release().wait().unwrap_err().message().ends_with("opened again"));
    second.release().wait().unwrap();
    assert_eq!(sale.spendable(), [250, 50]);
}

impl Sale<'_> {
    /// Opens and releases a deal for 50.
    fn buy_a_bell(&self, world: &World, arbiter: Remote<'_, Arbiter>) -> Result<(), vatkeep_sdk::Error> {
        let teller = |name| self.escrow.teller(name, Accounts::all()).wait().unwrap();
        let legs = vec![Leg::new(teller("east"), 1, -50), Leg::new(teller("west"), 1, 50)];
        world.remote(arbiter.open("bell", legs).wait()?.buyer).release().wait()
    }
}

#[test]
fn a_restored_arbiter_takes_a_new_desk_and_still_knows_a_repeat() {
    let world = World::new();
    let sale = Sale::open(&world);
    let backup = world.backup(sale.kernels[0]);
    sale.buy_a_bell(&world, sale.arbiter).unwrap();
    world.restore(sale.kernels[0], &backup);
    sale.arbiter.connect(sale.escrow.desk().wait().unwrap()).wait().unwrap();
    assert!(sale.buy_a_bell(&world, sale.arbiter).unwrap_err().message().contains("has met an earlier"));
    assert_eq!(sale.spendable()[1], 50);
}

#[test]
fn no_other_arbiter_pays_a_deal_again_through_any_escrow_and_none_needs_its_operators_word() {
    for (is_lost, has_own_escrow) in [(true, false), (false, false), (false, true)] {
        let world = World::new();
        let mut sale = Sale::open(&world);
        sale.buy_a_bell(&world, sale.arbiter).unwrap();
        let [mut court] = world.kernels();
        if is_lost {
            court = sale.kernels[0];
            world.wipe(court);
        }
        if has_own_escrow {
            sale.escrow = world.deploy(court, "escrow", escrow::run, ());
            for (bank, name) in sale.banks.into_iter().zip(["east", "west"]) {
                let terms = Terms { debit: Accounts::all(), credit: None, limit: 500 };
                sale.escrow.connect(name, bank.mandate("spare", terms).wait().unwrap()).wait().unwrap();
            }
        }
        let arbiter = world.deploy::<Arbiter>(court, "arbiter", run, (sale.escrow.desk().wait().unwrap(),));
        assert!(sale.buy_a_bell(&world, arbiter).unwrap_err().message().contains("has met an earlier"));
        assert_eq!(sale.spendable()[1], 50);

        let teller = |name| sale.escrow.teller(name, Accounts::all()).wait().unwrap();
        let anothers = vec![Leg::new(teller("west"), 1, -20), Leg::new(teller("east"), 1, 20)];
        world.remote(arbiter.open("bell", anothers).wait().unwrap().buyer).release().wait().unwrap();
        assert_eq!((sale.spendable()[1], world.status(court).alarms), (30, vec![]));
    }
}

#[test]
fn an_arbiter_with_a_new_desk_learns_how_the_deals_that_were_open_have_ended() {
    let world = World::new();
    let sale @ Sale { kernels: [court, ..], .. } = Sale::open(&world);
    let backup = world.backup(court);
    sale.buyer.release().wait().unwrap();
    world.restore(court, &backup);
    sale.arbiter.connect(sale.escrow.desk().wait().unwrap()).wait().unwrap();
    assert_eq!(sale.outcome(), Outcome::Committed);
    let refusal = sale.arbiter.rule("bicycle", Ruling::Refund, "-").wait().unwrap_err();
    assert_eq!(refusal.message(), "the escrow has paid the seller");
    sale.arbiter.rule("bicycle", Ruling::Release, "-").wait().unwrap();
}

#[test]
fn it_says_so_if_the_escrow_has_forgotten_one() {
    let world = World::new();
    let sale @ Sale { kernels: [_, east, _], .. } = Sale::open(&world);
    // It would be the witness.
    sale.escrow.disconnect("west").wait().unwrap();
    let backup = world.backup(east);
    let teller = sale.escrow.teller("east", Accounts::all()).wait().unwrap();
    sale.arbiter.open("bell", vec![Leg::new(teller, 1, -50), Leg::new(teller, 1, 50)]).wait().unwrap();
    world.restore(east, &backup);
    sale.arbiter.connect(sale.escrow.desk().wait().unwrap()).wait().unwrap();
    sale.escrow.open_without("directory").wait().unwrap();
    world.advance(Duration::from_secs(20));
    assert!(sale.arbiter.outcome("bell").wait().unwrap_err().message().contains("has no record of `bell`"));
}

#[test]
fn a_funded_deal_waits_for_its_ruling_or_its_term_through_a_restore_of_the_escrow_or_the_arbiter() {
    for (lost, ruling) in
        (0..3).flat_map(|it| [Some(Ruling::Release), Some(Ruling::Refund), None].map(|r| (it, r)))
    {
        let world = World::new();
        let Sale { kernels: [court, ..], banks, .. } = Sale::open(&world);
        let [hub] = world.kernels();
        let escrow = world.deploy::<Escrow>(hub, "escrow", escrow::run, ());
        let arbiter = world.deploy::<Arbiter>(court, "second", run, (escrow.desk().wait().unwrap(),));
        let legs = [(0, "east", -50), (1, "west", 50)].map(|(side, name, amount)| {
            Leg::new(escrow.connect(name, banks[side].reference().cast()).wait().unwrap(), 1, amount)
        });
        let before = world.backup(hub);
        arbiter.open("bell", Vec::from(legs)).wait().unwrap();
        world.run();
        match lost {
            0 => world.restore(hub, &before),
            1 => world.restore(hub, &world.backup(hub)),
            _ => world.restore(court, &world.backup(court)),
        }
        world.advance(2 * DAY);
        let status =
            || escrow.status(arbiter.deal("bell").wait().unwrap().settlement).wait().unwrap().unwrap();
        assert!(status().funded, "{lost}: {:?}", status());
        escrow.open_without("directory").wait().unwrap();
        arbiter.connect(escrow.desk().wait().unwrap()).wait().unwrap();
        let awaited = arbiter.outcome("bell");
        world.advance(Duration::from_secs(600));
        match ruling {
            Some(ruling) => arbiter.rule("bell", ruling, "-").wait().unwrap(),
            None => world.advance(DAY + Duration::from_secs(60)),
        }
        let outcome = if ruling == Some(Ruling::Release) { Outcome::Committed } else { Outcome::Refunded };
        assert_eq!(status().outcome, outcome);
        assert_eq!(awaited.wait().unwrap().outcome, outcome);
    }
}

#[test]
fn a_large_deal_can_be_ruled_after_a_restore_from_any_step_of_its_opening() {
    let mut ruled = 0;
    for steps in 0..12 {
        let world = World::new();
        let Sale { banks, .. } = Sale::open(&world);
        let [hub] = world.kernels();
        let escrow = world.deploy::<Escrow>(hub, "escrow", escrow::run, ());
        let arbiter = world.deploy::<Arbiter>(hub, "arbiter", run, (escrow.desk().wait().unwrap(),));
        let legs = large_legs(escrow, banks);
        arbiter.open("bell", legs.to_vec());
        (0..steps).for_each(|_| _ = world.step());
        let backup = world.backup(hub);
        world.run();
        world.restore(hub, &backup);
        world.advance(Duration::from_secs(20));
        if arbiter.deal("bell").wait().is_ok() {
            assert!(arbiter.open("bell", legs.to_vec()).wait().is_err());
            escrow.open_without("directory").wait().unwrap();
            assert!(arbiter.open("bell", legs.to_vec()).wait().is_err());
            assert_eq!(arbiter.rule("bell", Ruling::Release, "-").wait(), Ok(()), "{steps}");
            ruled += 1;
        }
    }
    assert!(ruled > 6, "{ruled}");
}

#[test]
fn a_funded_deal_whose_first_try_was_dropped_is_not_opened_again_while_its_escrow_recovers() {
    let mut ruled = 0;
    for steps in 0..12 {
        let world = World::new();
        let Sale { banks, kernels: [court, ..], .. } = Sale::open(&world);
        let [hub] = world.kernels();
        let escrow = world.deploy::<Escrow>(hub, "escrow", escrow::run, ());
        world.deploy::<Directory>(court, "directory", directory::run, ());
        escrow.enrol(court.address_of("directory"), None).wait().unwrap();
        let arbiter = world.deploy::<Arbiter>(hub, "arbiter", run, (escrow.desk().wait().unwrap(),));
        let legs = large_legs(escrow, banks);
        arbiter.open("bell", &legs);
        (0..steps).for_each(|_| _ = world.step());
        let backup = world.backup(hub);
        world.run();
        world.restore(hub, &backup);
        world.advance(Duration::from_secs(20));
        if arbiter.deal("bell").wait().is_ok() {
            world.cut(hub, court);
            world.restore(hub, &world.backup(hub));
            assert!(arbiter.open("bell", &legs).wait().is_err());
            world.heal();
            world.advance(Duration::from_secs(20));
            assert_eq!(arbiter.rule("bell", Ruling::Release, "-").wait(), Ok(()), "{steps}");
            ruled += 1;
        }
    }
    assert!(ruled > 6, "{ruled}");
}

#[test]
fn an_opening_that_a_restore_interrupts_is_finished_by_its_repeat() {
    let mut interrupted = 0;
    for steps in 0..8 {
        let world = World::new();
        let Sale { banks, kernels: [court, ..], .. } = Sale::open(&world);
        let [hub] = world.kernels();
        let escrow = world.deploy::<Escrow>(hub, "escrow", escrow::run, ());
        let arbiter = world.deploy::<Arbiter>(court, "second", run, (escrow.desk().wait().unwrap(),));
        arbiter.exclude(Vec::new(), None).wait().unwrap();
        let (legs, backup) = (large_legs(escrow, banks), world.backup(hub));
        let opening = arbiter.open("bell", legs);
        (0..steps).for_each(|_| _ = world.step());
        world.cut(hub, court);
        world.run();
        world.restore(hub, &backup);
        world.heal();
        world.advance(Duration::from_secs(20));
        escrow.open_without("directory").wait().unwrap();
        arbiter.connect(escrow.desk().wait().unwrap()).wait().unwrap();
        if opening.wait().is_err() {
            let mut legs = large_legs(escrow, banks);
            if banks[0].balance(1).wait().unwrap().held == 250 {
                legs.iter_mut().for_each(|it| it.amount /= 2);
                assert!(arbiter.open("bell", &legs).wait().is_err());
                legs.iter_mut().for_each(|it| it.amount *= 2);
                interrupted += 1;
            }
            arbiter.open("bell", legs).wait().unwrap();
        }
        world.run();
        assert_eq!(arbiter.rule("bell", Ruling::Release, "-").wait(), Ok(()), "{steps}");
    }
    assert!(interrupted > 0);
}

/// They take all of their mandates' limits, so the first try is put off.
fn large_legs(escrow: Remote<'_, Escrow>, banks: [Remote<'_, Ledger>; 2]) -> Vec<Leg> {
    Vec::from([(0, "east", -50), (1, "west", 50)].map(|(side, name, amount)| {
        let terms = Terms { debit: Accounts::all(), credit: None, limit: 50 };
        let mandate = banks[side].mandate("hub", terms).wait().unwrap();
        Leg::new(escrow.connect(name, mandate).wait().unwrap(), 1, amount)
    }))
}

impl<'w> Sale<'w> {
    /// Opens a deal that its ledger refuses once `open` has answered, and that could now be opened again.
    fn refused_bell(&self, world: &'w World) -> (Parties, Vec<Leg>) {
        let teller = |name| self.escrow.teller(name, Accounts::all()).wait().unwrap();
        let legs = vec![Leg::new(teller("east"), 1, -50), Leg::new(teller("west"), 1, 50)];
        let allow = |debit| {
            self.banks[0].mandate("escrow", Terms { debit, credit: None, limit: 500 }).wait().unwrap()
        };
        allow(Accounts::range(2, 2));
        world.cut(self.kernels[1], self.kernels[2]);
        let parties = self.arbiter.open("bell", &legs).wait().unwrap();
        world.heal();
        self.arbiter.outcome("bell").wait().unwrap_err();
        allow(Accounts::all());
        (parties, legs)
    }
}

#[test]
fn a_refused_deals_party_cannot_decide_the_one_that_is_being_opened_in_its_place() {
    for is_buyer in [true, false] {
        let world = World::new();
        let sale = Sale::open(&world);
        let (old, legs) = sale.refused_bell(&world);
        world.cut(sale.kernels[0], sale.kernels[1]);
        let opening = sale.arbiter.open("bell", legs);
        let ruling =
            if is_buyer { world.remote(old.buyer).release() } else { world.remote(old.seller).refund() };
        world.run();
        world.heal();
        let seller = world.remote(opening.wait().unwrap().seller);
        assert!(ruling.wait().unwrap_err().message().ends_with("opened again"));
        world.run();
        assert!(seller.status().wait().unwrap().unwrap().funded);
    }
}

#[test]
fn no_client_can_settle_under_a_refused_deals_id() {
    let world = World::new();
    let sale = Sale::open(&world);
    let (parties, legs) = sale.refused_bell(&world);
    let id = sale.arbiter.deal("bell").wait().unwrap().settlement;
    sale.escrow.settle(Settlement::new(&id, vec![Leg::new(legs[0].ledger, 1, 0); 2])).wait().unwrap_err();
    assert_eq!(world.remote(parties.seller).status().wait(), Ok(None));
    world.remote(parties.buyer).release().wait().unwrap_err();
}

#[test]
fn a_deal_that_a_restored_arbiter_lacks_can_be_decided_or_else_expires() {
    for ending in ["ruled", "released", "expired"] {
        let world = World::new();
        let sale = Sale::open(&world);
        sale.seller.refund().wait().unwrap();
        let teller = |name| sale.escrow.teller(name, Accounts::all()).wait().unwrap();
        let legs =
            |amount: i64| vec![Leg::new(teller("east"), 1, -amount), Leg::new(teller("west"), 1, amount)];
        let backup = world.backup(sale.kernels[0]);
        let expires = sale.arbiter.open("bell", legs(50)).wait().unwrap().expires;
        world.advance(DAY);
        world.restore(sale.kernels[0], &backup);
        world.advance(DAY / 24);
        sale.arbiter.connect(sale.escrow.desk().wait().unwrap()).wait().unwrap();
        world.advance(Duration::from_secs(60));
        assert_eq!(sale.arbiter.deal("bell").wait().unwrap().expires, expires);
        match ending {
            "ruled" => sale.arbiter.rule("bell", Ruling::Release, "-").wait().unwrap(),
            "released" => {
                assert!(sale.arbiter.open("bell", legs(49)).wait().is_err());
                world
                    .remote(sale.arbiter.open("bell", legs(50)).wait().unwrap().buyer)
                    .release()
                    .wait()
                    .unwrap()
            }
            _ => world.advance(2 * DAY),
        }
        world.run();
        assert_eq!(sale.spendable(), if ending == "expired" { [500, 0] } else { [450, 50] });
    }
}

#[test]
fn a_pinned_buyer_outlasts_a_restore() {
    let world = World::new();
    let sale = Sale::open(&world);
    let teller = |name| sale.escrow.teller(name, Accounts::all()).wait().unwrap();
    let legs = vec![Leg::new(teller("east"), 1, -50), Leg::new(teller("west"), 1, 50)];
    let backup = world.backup(sale.kernels[0]);
    let buyer = world.remote(sale.arbiter.open("bell", legs).wait().unwrap().buyer).pin();
    world.advance(DAY);
    world.restore(sale.kernels[0], &backup);
    world.advance(DAY / 24);
    sale.arbiter.connect(sale.escrow.desk().wait().unwrap()).wait().unwrap();
    world.advance(Duration::from_secs(60));
    sale.arbiter.deal("bell").wait().unwrap();
    buyer.release().wait().unwrap();
    assert_eq!(sale.spendable(), [250, 50]);
}

impl Sale<'_> {
    fn restore_arbiter(&self, world: &World, backup: &vatkeep_testkit::Backup) {
        world.restore(self.kernels[0], backup);
        world.advance(Duration::from_secs(20));
        self.arbiter.connect(self.escrow.desk().wait().unwrap()).wait().unwrap();
        world.advance(Duration::from_secs(60));
    }
}

#[test]
fn the_pinned_parties_of_an_arbiter_of_0_7_come_back_at_its_upgrade() {
    let compiler = Compiler::new(None).unwrap();
    let world = World::new().with_vm(move || Box::new(Sandbox::new(compiler.clone())));
    let sale = Sale::open_with(&world, &include_bytes!("0.7.0/arbiter.wasm")[..]);
    let teller = |name| sale.escrow.teller(name, Accounts::all()).wait().unwrap();
    let legs = vec![Leg::new(teller("east"), 1, -50), Leg::new(teller("west"), 1, 50)];
    let backup = world.backup(sale.kernels[0]);
    let [bell, lamp] = ["bell", "lamp"].map(|id| sale.arbiter.open(id, legs.clone()).wait().unwrap());
    let (buyer, seller) = (world.remote(bell.buyer).pin(), world.remote(lamp.seller).pin());
    world.advance(DAY);
    sale.restore_arbiter(&world, &backup);
    world.upgrade(sale.kernels[0], "arbiter", run, ()).unwrap();
    world.advance(Duration::from_secs(60));
    buyer.release().wait().unwrap();
    seller.refund().wait().unwrap();
    assert_eq!(sale.spendable(), [250, 50]);
}

#[test]
fn pinned_parties_outlast_a_repeat_of_open_and_the_end_of_their_deal_but_those_of_a_refused_try_stay_out() {
    let world = World::new();
    let sale = Sale::open(&world);
    let backup = world.backup(sale.kernels[0]);
    let (refused, legs) = sale.refused_bell(&world);
    let refused = world.remote(refused.seller).pin();
    let first = world.remote(sale.arbiter.open("bell", &legs).wait().unwrap().seller).pin();
    sale.restore_arbiter(&world, &backup);
    let teller = |name| sale.escrow.teller(name, Accounts::all()).wait().unwrap();
    let legs = vec![Leg::new(teller("east"), 1, -50), Leg::new(teller("west"), 1, 50)];
    let second = world.remote(sale.arbiter.open("bell", legs).wait().unwrap().buyer).pin();
    for _ in 0..2 {
        assert!(first.status().wait().unwrap().unwrap().funded);
        refused.refund().wait().unwrap_err();
        sale.restore_arbiter(&world, &backup);
    }
    second.release().wait().unwrap();
    world.advance(4 * DAY);
    sale.restore_arbiter(&world, &backup);
    assert_eq!(first.status().wait().unwrap().unwrap().outcome, Outcome::Committed);
    assert_eq!(first.refund().wait().unwrap_err().message(), "the escrow has paid the seller");
    second.release().wait().unwrap();
    assert_eq!(sale.spendable(), [450, 50]);
}

#[test]
fn the_party_of_a_refused_try_has_no_say_over_other_legs_after_a_restore_from_any_step_of_its_opening() {
    for steps in 0..8 {
        let world = World::new();
        let sale @ Sale { kernels: [court, east, west], banks, .. } = Sale::open(&world);
        let teller = |name| sale.escrow.teller(name, Accounts::all()).wait().unwrap();
        let legs = |it: i64| vec![Leg::new(teller("east"), 1, -it), Leg::new(teller("west"), 1, it)];
        let allow = |debit| banks[0].mandate("escrow", Terms { debit, credit: None, limit: 500 }).wait();
        allow(Accounts::range(2, 2)).unwrap();
        world.cut(east, west);
        let opening = sale.arbiter.open("bell", legs(1));
        (0..steps).for_each(|_| _ = world.step());
        let backup = world.backup(court);
        let refused = world.remote(opening.wait().unwrap().buyer).pin();
        world.heal();
        sale.arbiter.outcome("bell").wait().unwrap_err();
        allow(Accounts::all()).unwrap();
        sale.restore_arbiter(&world, &backup);
        let Ok(parties) = sale.arbiter.open("bell", legs(90)).wait() else { continue };
        let buyer = world.remote(parties.buyer).pin();
        for _ in 0..2 {
            refused.release().wait().unwrap_err();
            sale.restore_arbiter(&world, &backup);
        }
        assert_eq!(buyer.release().wait(), Ok(()), "{steps}");
    }
}

/// A client's own vat.
mod client {
    use vatkeep_sdk::prelude::*;
    use vatkeep_settlement::{Desk, DeskCalls, Settlement};

    vat!(Client);

    #[object]
    pub struct Client {
        resolvers: Vec<Resolver<()>>,
    }

    impl Vat for Client {
        fn start(_: Args) -> Result<Ref<Self>> {
            Ok(Ref::new(Self { resolvers: Vec::new() }))
        }
    }

    #[methods]
    impl Client {
        pub fn open_deal(&mut self, desk: Ref<Desk>, settlement: Settlement) {
            let (when, resolver) = Promise::open();
            self.resolvers.push(resolver);
            _ = desk.settle(Settlement { when: Some(when.cast()), ..settlement });
        }
    }
}

#[test]
fn an_arbiter_that_has_lost_nothing_adopts_no_clients_deal() {
    name_the_arbiter(false);
}

#[test]
#[should_panic(expected = "the name is taken")]
fn known_issue_a_restored_arbiter_adopts_a_clients_deal_that_names_it() {
    name_the_arbiter(true);
}

fn name_the_arbiter(is_restored: bool) {
    use client::ClientCalls;
    let world = World::new();
    let (sale, [kernel]) = (Sale::open(&world), world.kernels());
    if is_restored {
        world.restore(sale.kernels[0], &world.backup(sale.kernels[0]));
        sale.arbiter.connect(sale.escrow.desk().wait().unwrap()).wait().unwrap();
    }
    let teller = |name| sale.escrow.teller(name, Accounts::all()).wait().unwrap();
    let legs = vec![Leg::new(teller("east"), 1, -1), Leg::new(teller("west"), 1, 1)];
    let client = world.deploy::<client::Client>(kernel, "client", client::run, ());
    let (backup, id) = (world.backup(kernel), vatkeep_settlement::deal_id("bell", &[7]));
    let (when_from, note) = (Some(sale.kernels[0].address_of("arbiter")), Some(vec![7].into()));
    let terms = Settlement { when_from, note, ..Settlement::new(&id, legs) };
    client.open_deal(sale.escrow.desk().wait().unwrap(), terms).wait().unwrap();
    world.run();
    assert!(sale.escrow.status(id).wait().unwrap().unwrap().funded);
    world.restore(kernel, &backup);
    world.advance(Duration::from_secs(60));
    assert!(sale.arbiter.deal("bell").wait().is_err(), "the name is taken");
}
