//! A store with records of version 0.5 recovers exactly, or stays closed and says what it needs.

use vatkeep_vats::LEDGER;

use crate::{recovery::*, *};

fn old(world: &World) -> Market<'_> {
    Market::new(world, escrow_0_5(), ledger_0_5())
}

fn upgraded(market: Market<'_>) -> Enrolled<'_> {
    _ = [1, 2, 0].map(|part| market.upgrade(part));
    market.world.advance(A_WHILE);
    Enrolled::of(market)
}

impl Enrolled<'_> {
    /// Restores the payer's backup from before the upgrade, and opens it on its operator's word.
    fn restore_old_ledger(&self, backups: &[(Kernel, vatkeep_testkit::Backup)]) {
        let key = self.ledgers[0].recovery_key().wait().unwrap();
        restore(self.world, backups);
        self.upgrade(1);
        self.enrol(self.ledgers[0], Some(&key));
        self.world.advance(A_WHILE);
        self.ledgers[0].open_without("directory").wait().unwrap();
        self.world.advance(A_WHILE);
    }
}

#[test]
fn a_party_that_is_restored_from_before_its_upgrade_waits_for_its_operator() {
    for part in [0, 1] {
        let world = sandboxed();
        let market = old(&world);
        let kernel = [market.hub, market.banks[0]][part];
        let backups = back_up(&world, &[kernel]);
        let market = upgraded(market);
        let party = [world.remote(market.escrow.reference().cast()), market.ledgers[0]][part];
        let key = party.recovery_key().wait().unwrap();
        restore(&world, &backups);
        market.upgrade(part);
        market.enrol(party, Some(&key));
        for _ in 0..2 {
            world.advance(A_WHILE);
            assert_waits(party, "directory", "version 0.5");
            restore(&world, &back_up(&world, &[kernel]));
        }
        party.open_without("directory").wait().unwrap();
        restore(&world, &back_up(&world, &[kernel]));
        assert_eq!(recovery(party).waits_for, []);
    }
}

#[test]
fn a_ledger_does_not_get_back_what_was_paid_at_the_one_that_it_replaced() {
    for is_upgraded in [true, false] {
        let world = sandboxed();
        let mut market = old(&world);
        market.pay("x", 100);
        world.advance(A_WHILE);
        [market.banks[0]] = world.kernels();
        let heir = world.deploy::<Ledger>(market.banks[0], "ledger", ledger_0_5(), ());
        heir.open_accounts(1, 1, 900, None).wait().unwrap();
        market.ledgers[0] = heir;
        market.connect(market.escrow);
        _ = heir.call::<()>("force_reopen", ()).wait();
        let backups = back_up(&world, &[market.banks[0]]);
        market.pay("y", 10);
        let market = upgraded(market);
        if is_upgraded {
            restore(&world, &back_up(&world, &[market.banks[0]]));
        } else {
            market.restore_old_ledger(&backups);
        }
        assert_eq!((market.balances(), recovery(heir).open), ([890, 1110], true));
        assert_eq!(heir.conflicts(None, None).wait().unwrap().rows.len(), usize::from(!is_upgraded));
    }
}

#[test]
fn a_book_waits_until_the_legs_that_name_no_ledger_are_identified() {
    let world = sandboxed();
    let market = Market::direct(&world, escrow_0_5(), ledger_0_5());
    market.connect(market.escrow);
    let backups = back_up(&world, &[market.banks[0]]);
    market.pay("x", 100);
    let market = upgraded(market);
    market.restore_old_ledger(&backups);
    assert_waits(market.ledgers[0], &market.hub.address_of("escrow"), "`identify`");
    for leg in market.escrow.outcomes(None, None, None).wait().unwrap().rows.pop().unwrap().legs {
        let Label::Direct(number) = leg.ledger else { panic!("{leg:?}") };
        market.escrow.identify(number, Some(NAMES[leg.leg as usize].to_owned())).wait().unwrap();
    }
    world.advance(A_WHILE);
    assert_eq!((market.balances(), recovery(market.ledgers[0]).open), ([900, 1100], true));
}

#[test]
fn a_ledger_stays_closed_only_if_it_lacks_what_its_escrow_has_pruned_of_0_5() {
    for has_it in [false, true] {
        let world = sandboxed();
        let market = old(&world);
        let before = back_up(&world, &[market.banks[0]]);
        market.pay("x", 100);
        let after = back_up(&world, &[market.banks[0]]);
        let market = upgraded(market);
        market.escrow.keep_for(0).wait().unwrap();
        market
            .escrow
            .prune(market.escrow.outcomes(None, None, None).wait().unwrap().next.unwrap())
            .wait()
            .unwrap();
        market.restore_old_ledger(if has_it { &after } else { &before });
        assert_eq!(recovery(market.ledgers[0]).open, has_it);
        if !has_it {
            assert_waits(market.ledgers[0], &market.hub.address_of("escrow"), "restore a newer backup");
        }
    }
}

#[test]
fn a_name_that_0_5_disconnected_passes_to_no_other_ledger_and_holds_up_no_recovery() {
    let world = sandboxed();
    let market = old(&world);
    let mandate = |side: usize, name: &str| market.ledgers[side].mandate(name, any_terms()).wait().unwrap();
    for name in ["trial", "second"] {
        market.escrow.connect(name, mandate(1, name)).wait().unwrap();
        market.escrow.disconnect(name).wait().unwrap();
    }
    let market = upgraded(Market { ..market });
    restore(&world, &back_up(&world, &[market.banks[1]]));
    market.assert_nothing_frozen();

    let connect = |name: &str, mandate| market.escrow.connect(name, mandate).wait();
    assert!(connect("trial", mandate(0, "hub")).unwrap_err().message().contains("an earlier version"));
    let refusal = connect("second", mandate(1, "hub")).unwrap_err();
    let number: u64 = refusal.message().split(' ').find_map(|word| word.parse().ok()).unwrap();
    market.escrow.identify(number, Some("second".to_owned())).wait().unwrap();
    connect("second", mandate(1, "hub")).unwrap();
}

#[test]
fn no_escrow_pays_what_0_5_refunded_even_after_a_restore() {
    let world = sandboxed();
    let market = old(&world);
    let ids = Vec::from_iter((0..150).map(|it| it.to_string()));
    ids.iter().for_each(|id| assert_eq!(market.settle(id, 1200).wait().unwrap().outcome, Outcome::Refunded));
    market.pay("back", -500);
    market.escrow.settle(Settlement { when: Some(market.condition("when")), ..market.swap("deal", 5) });
    world.run();
    _ = [1, 2].map(|part| market.upgrade(part));
    let backups = back_up(&world, &[market.banks[0]]);
    market.upgrade(0);
    let market = Enrolled::of(market);
    world.advance(std::time::Duration::from_secs(7200));
    let repeat = |id: &str, amount| market.spare().settle(id, amount).wait().unwrap().code;
    assert_eq!([repeat("0", 1200), repeat("149", 1200), repeat("deal", 5)], [Some(Cause::RefundedBefore); 3]);
    market.assert_nothing_frozen();
    restore(&world, &backups);
    market.enrol(market.ledgers[0], None);
    world.advance(A_WHILE);
    assert_eq!(repeat("75", 1200), Some(Cause::RefundedBefore));
}

#[test]
fn a_funded_deal_of_0_5_keeps_no_moved_ledger_closed() {
    let world = sandboxed();
    let market = old(&world);
    let keeper = world.deploy::<Any>(market.hub, "keeper", conditions::run, ());
    let when = Some(keeper.call::<(Promise,)>("open", ()).wait().unwrap().0);
    let deal = market.escrow.settle(Settlement { when, ..market.swap("deal", 10) });
    world.run();
    let market = upgraded(market);
    world.resume_from(market.banks[1], &world.backup(market.banks[1]));
    world.advance(A_WHILE);
    assert_eq!(market.ledgers[1].in_doubt(None, None).wait().unwrap().rows, []);
    market.pay("x", 1);
    keeper.call::<Any>("fulfil", ([0u8; 0],)).wait().unwrap();
    assert_eq!((deal.wait().unwrap().outcome, market.balances()), (Outcome::Committed, [989, 1011]));
    market.assert_nothing_frozen();
}

#[test]
fn an_upgrade_from_0_6_logs_the_currency() {
    let world = sandboxed();
    let market = Enrolled::of(Market::built(&world));
    let [bank] = world.kernels();
    let ledger = world.deploy::<Ledger>(bank, "ledger", LEDGER_0_6, ("EUR",));
    market.enrol(ledger, None);
    world.upgrade(bank, "ledger", LEDGER, ()).unwrap();
    let key = ledger.recovery_key().wait().unwrap();
    world.run();
    world.wipe(bank);
    let heir = world.deploy::<Ledger>(bank, "ledger", LEDGER, ());
    market.enrol(heir, Some(&key));
    world.advance(A_WHILE);
    assert_eq!(heir.summary().wait().unwrap().currency.as_deref(), Some("EUR"));
}
