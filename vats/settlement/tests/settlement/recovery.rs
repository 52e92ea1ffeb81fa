//! Parties that lose their disks, and recover by themselves.

use std::time::Duration;

use vatkeep_settlement::escrow::WaitUntil;
use vatkeep_testkit::Backup;

use crate::*;

pub const A_WHILE: Duration = Duration::from_secs(20);

/// A market whose parties are enrolled at a directory, which has a kernel of its own.
pub struct Enrolled<'w> {
    pub market: Market<'w>,
    pub home: Kernel,
    pub directory: Remote<'w, Directory>,
}

impl<'w> std::ops::Deref for Enrolled<'w> {
    type Target = Market<'w>;

    fn deref(&self) -> &Market<'w> {
        &self.market
    }
}

impl<'w> Enrolled<'w> {
    pub fn new(world: &'w World) -> Self {
        Self::of(Market::native(world))
    }

    pub fn of(market: Market<'w>) -> Self {
        let [home] = market.world.kernels();
        let directory = market.world.deploy(home, "directory", directory::run, ());
        let this = Self { market, home, directory };
        this.enrol(this.escrow, None);
        this.ledgers.iter().for_each(|ledger| this.enrol(*ledger, None));
        this
    }

    pub fn enrol<T>(&self, party: Remote<'w, T>, key: Option<&str>) {
        party.call::<()>("enrol", (self.home.address_of("directory"), key)).wait().unwrap();
    }

    pub fn spare(&self) -> Market<'w> {
        let [hub] = self.world.kernels();
        let escrow = self.world.deploy(hub, "escrow", escrow::run, ());
        self.enrol(escrow, None);
        Market { hub, escrow, tellers: self.connect(escrow), ..self.market }
    }
}

impl Market<'_> {
    #[track_caller]
    pub fn pay(&self, id: &str, amount: i64) {
        assert_eq!(self.settle(id, amount).wait().map(|it| it.outcome), Ok(Outcome::Committed));
    }

    #[track_caller]
    pub fn refuses(&self, id: &str, code: Cause) {
        let refusal = self.settle(id, 10).wait().unwrap_err();
        assert_eq!(refusal.data::<Refusal>().map(|it| it.code), Some(code), "{refusal}");
    }
}

pub fn back_up(world: &World, kernels: &[Kernel]) -> Vec<(Kernel, Backup)> {
    kernels.iter().map(|&kernel| (kernel, world.backup(kernel))).collect()
}

pub fn restore(world: &World, backups: &[(Kernel, Backup)]) {
    backups.iter().for_each(|(kernel, backup)| world.restore(*kernel, backup));
    world.advance(A_WHILE);
}

pub fn cancel_calls(world: &World, kernel: Kernel) {
    for call in world.suspended_calls(kernel) {
        world.admin(kernel, vatkeep_testkit::admin::Command::CancelCall { id: call.id }).unwrap();
    }
    world.run();
}

pub fn recovery<T>(party: Remote<'_, T>) -> Recovery {
    party.call("recovery", ()).wait().unwrap()
}

#[track_caller]
pub fn assert_waits<T>(party: Remote<'_, T>, whom: &str, why: &str) {
    let recovery = recovery(party);
    assert!(recovery.waits_for.iter().any(|it| it.party == whom && it.why.contains(why)), "{recovery:?}");
}

#[test]
fn any_parties_but_one_are_lost_and_get_back_their_payments_and_refunds() {
    for lost in 1..7 {
        let world = World::new();
        let market = Enrolled::new(&world);
        let all = [market.hub, market.banks[0], market.banks[1]];
        let backups =
            back_up(&world, &Vec::from_iter((0..3).filter(|it| lost >> it & 1 == 1).map(|it| all[it])));
        let spare = market.spare();
        let pending = Vec::from_iter((0..600).map(|it| market.settle(&it.to_string(), 1)));
        assert!(pending.into_iter().all(|it| it.wait().unwrap().applied));
        assert_eq!(market.settle("short", 500).wait().unwrap().outcome, Outcome::Refunded);

        restore(&world, &backups);
        assert_eq!(market.balances(), [400, 1600], "{lost}");
        for market in [&spare, &market] {
            market.pay("7", 1);
            assert_eq!(market.settle("short", 500).wait().unwrap().outcome, Outcome::Refunded);
        }
        market.pay("new", 5);
        assert_eq!(market.balances(), [395, 1605]);
        let is_lost_with_the_hub = |bank: &usize| lost & 1 == 1 && lost >> (bank + 1) & 1 == 1;
        market.dismiss_joint_losses(&Vec::from_iter((0..2).filter(is_lost_with_the_hub)));
        market.assert_nothing_frozen();
    }
}

#[test]
fn a_party_fetches_only_what_it_lost_within_the_limits_of_a_module() {
    let world = sandboxed();
    let market = Enrolled::of(Market::built(&world));
    for (round, kernel) in [market.hub, market.banks[0]].into_iter().enumerate() {
        let backups = back_up(&world, &[kernel]);
        let pending = Vec::from_iter((0..300).map(|it| market.settle(&format!("{round}.{it}"), 1)));
        assert!(pending.into_iter().all(|it| it.wait().unwrap().applied));
        restore(&world, &backups);
    }
    assert_eq!([recovery(market.escrow).fetched, recovery(market.ledgers[0]).fetched], [300, 300]);
    market.assert_nothing_frozen();
}

#[test]
fn a_ledger_waits_for_an_escrow_that_first_connected_after_its_backup() {
    for loses_directory in [false, true] {
        let world = World::new();
        let market = Enrolled::new(&world);
        let backups = back_up(&world, &[market.banks[0], market.home][..1 + usize::from(loses_directory)]);
        let spare = market.spare();
        spare.pay("x", 10);
        world.cut(spare.hub, market.banks[0]);
        restore(&world, &backups);
        market.ledgers[0].open_without("directory").wait().unwrap();
        assert_waits(market.ledgers[0], &spare.hub.address_of("escrow"), "");
        market.refuses("x", Cause::LedgerUnavailable);

        world.heal();
        if loses_directory {
            market.connect(spare.escrow);
        }
        world.advance(A_WHILE);
        market.pay("x", 10);
        assert_eq!(market.balances(), [990, 1010]);
        market.assert_nothing_frozen();
    }
}

#[test]
fn with_no_directory_a_party_gets_back_its_tries_and_opens_only_on_its_operators_word() {
    let world = World::new();
    let market = Market::native(&world);
    let parties =
        [(market.hub, market.escrow.reference().cast()), (market.banks[0], market.ledgers[0].reference())];
    for (id, (kernel, party)) in ["x", "y"].into_iter().zip(parties) {
        let (backups, party) = (back_up(&world, &[kernel]), world.remote(party));
        market.pay(id, 10);
        let before = market.balances();
        restore(&world, &backups);
        assert_waits(party, "directory", "there is none");
        market.refuses("z", Cause::LedgerUnavailable);
        party.open_without("directory").wait().unwrap();
        market.pay(id, 10);
        assert_eq!(market.balances(), before);
    }
    market.pay("z", 10);
    world.advance(A_WHILE);
    market.assert_nothing_frozen();
}

#[test]
fn what_operators_did_after_the_backup_comes_back_though_the_directory_was_lost_in_between() {
    for loss in 0..3 {
        let world = World::new();
        let market = Enrolled::new(&world);
        let (ledger, narrow) =
            (market.ledgers[0], market.escrow.teller("east", Accounts::all()).wait().unwrap());
        let (backups, of_directory) =
            (back_up(&world, &[market.hub, market.banks[0]]), back_up(&world, &[market.home]));
        ledger.open_accounts(7, 2, 50, None).wait().unwrap();
        market.pay("x", 10);
        ledger.shift_position("hub", 4, Some("wire-1".to_owned())).wait().unwrap();
        ledger.revoke_mandate("hub").wait().unwrap();
        market.escrow.revoke_teller(narrow).wait().unwrap();
        match loss {
            0 => {}
            1 => restore(&world, &of_directory),
            _ => {
                world.wipe(market.home);
                world.deploy::<Directory>(market.home, "directory", directory::run, ());
                world.advance(A_WHILE);
            }
        }

        // As `apply` would, before the log has come.
        world.cut(market.banks[0], market.home);
        restore(&world, &backups);
        ledger.mandate("hub", Terms { limit: 77, ..any_terms() }).wait().unwrap_err();
        world.heal();
        world.advance(A_WHILE);

        let position = ledger.shift_position("hub", 4, Some("wire-1".to_owned())).wait().unwrap();
        assert_eq!((position.net, position.revoked, recovery(ledger).open), (-6, true, true));
        assert_eq!((ledger.balance(8).wait().unwrap().balance, market.balances()), (50, [990, 1010]));
        market.refuses("y", Cause::NotAllowed);
        let refusal = Market { tellers: [narrow, market.tellers[1]], ..market.market }.settle("y", 1).wait();
        assert!(refusal.unwrap_err().message().contains("is not a teller"));
    }
}

#[test]
fn parties_settle_while_the_directory_is_down_but_a_revocation_says_that_it_is_not_recorded() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let mandate = market.ledgers[0].mandate("other", any_terms()).wait().unwrap();
    world.crash(market.home);
    market.pay("x", 10);
    assert!(market.escrow.connect("other", mandate).wait().unwrap_err().message().contains("directory"));
    assert!(market.ledgers[0].revoke_mandate("hub").wait().unwrap_err().message().contains("in force"));
    market.refuses("y", Cause::NotAllowed);
    assert_eq!(market.alarms(market.banks[0]), [("unrecorded".to_owned(), 1)]);

    world.restart(market.home);
    restore(&world, &back_up(&world, &[market.banks[0]]));
    market.assert_nothing_frozen();
}

#[test]
fn a_party_with_no_backup_is_rebuilt_with_its_key_and_says_that_it_lacks_that() {
    let world = World::new();
    let mut market = Enrolled::new(&world);
    market.pay("x", 10);
    let keys = [market.escrow.recovery_key(), market.ledgers[0].recovery_key()].map(|it| it.wait().unwrap());
    [market.hub, market.banks[0]].into_iter().for_each(|kernel| world.wipe(kernel));
    market.market.escrow = world.deploy(market.hub, "escrow", escrow::run, ());
    market.market.ledgers[0] = world.deploy(market.banks[0], "ledger", ledger::run, ());
    for (party, key) in
        [world.remote(market.escrow.reference().cast()), market.ledgers[0]].into_iter().zip(keys)
    {
        market.enrol(party, None);
        world.advance(A_WHILE);
        assert_waits(party, "directory", "recovery key");
        market.enrol(party, Some(&(key[..16].to_owned() + &"0".repeat(96))));
        world.advance(A_WHILE);
        assert_waits(party, "directory", "does not open");
        market.enrol(party, Some(&key));
    }
    world.advance(A_WHILE);
    market.market.tellers = NAMES.map(|name| market.escrow.teller(name, Accounts::all()).wait().unwrap());
    assert!(market.escrow.status("x").wait().unwrap().unwrap().applied);
    market.pay("y", 5);
    assert_eq!(market.balances(), [985, 1015]);
    market.dismiss_joint_losses(&[0]);
    market.assert_nothing_frozen();
}

#[test]
fn a_backup_that_is_too_old_or_was_given_up_stays_closed_and_says_so() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let older = back_up(&world, &[market.banks[0]]);
    market.pay("x", 10);
    let newer = back_up(&world, &[market.banks[0]]);
    market.escrow.keep_for(0).wait().unwrap();
    let cursor = market.escrow.outcomes(None, None, None).wait().unwrap().next.unwrap();
    market.escrow.prune(cursor).wait().unwrap();

    restore(&world, &older);
    assert_waits(market.ledgers[0], &market.hub.address_of("escrow"), "restore a newer backup");
    market.refuses("y", Cause::LedgerUnavailable);
    market.ledgers[0].open_without(market.hub.address_of("escrow")).wait().unwrap();
    world.advance(A_WHILE);
    restore(&world, &newer);
    assert_waits(market.ledgers[0], "directory", "an earlier restore gave up");
    market.ledgers[0].open_without("directory").wait().unwrap();
    world.advance(A_WHILE);

    let of_escrow = back_up(&world, &[market.hub]);
    market.pay("y", 10);
    market.assert_nothing_frozen();
    market.ledgers[1].keep_for(0).wait().unwrap();
    let cursor = market.ledgers[1].statement(None, None).wait().unwrap().next.unwrap();
    market.ledgers[1].prune(cursor).wait().unwrap();
    restore(&world, &of_escrow);
    assert_waits(market.escrow, &market.banks[1].address_of("ledger"), "restore a newer backup");
}

#[test]
fn a_ledger_that_opens_without_an_escrow_lists_what_that_has_cost_when_it_returns() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (spare, backups) = (market.spare(), back_up(&world, &[market.banks[0]]));
    market.pay("x", 700);
    world.crash(market.hub);
    restore(&world, &backups);
    spare.refuses("x", Cause::LedgerUnavailable);
    market.ledgers[0].open_without(market.hub.address_of("escrow")).wait().unwrap();
    spare.pay("x", 700);

    world.restart(market.hub);
    world.advance(A_WHILE);
    let conflicts = market.ledgers[0].conflicts(None, None).wait().unwrap().rows;
    assert_eq!(
        conflicts,
        ["account 1 is overdrawn", "account 1 pays `x`, which was also paid by another try"]
    );
    conflicts.iter().for_each(|it| market.ledgers[0].dismiss(it).wait().unwrap());
    market.assert_nothing_frozen();
}

#[test]
fn a_ledger_that_opens_without_the_only_one_that_has_a_payment_does_not_pay_it_again() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (spare, backups) = (market.spare(), back_up(&world, &[market.hub, market.banks[0]]));
    market.pay("x", 10);
    world.cut(market.hub, market.banks[1]);
    restore(&world, &backups);
    let absentee = market.banks[1].address_of("ledger");
    assert_waits(market.ledgers[0], &market.hub.address_of("escrow"), &absentee);
    market.ledgers[0].open_without(absentee).wait().unwrap();
    world.advance(A_WHILE);
    Market { tellers: [market.tellers[0]; 2], ..market.market }.pay("inside", 1);
    [&spare, &market].iter().for_each(|it| it.refuses("x", Cause::LedgerUnavailable));

    world.heal();
    world.advance(A_WHILE);
    spare.pay("x", 10);
    assert_eq!(market.balances(), [989, 1010]);
    market.dismiss_joint_losses(&[0]);
    market.assert_nothing_frozen();
}

#[test]
fn no_one_waits_for_a_party_that_is_gone_and_its_holds_are_ended_by_hand() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let spare = market.spare();
    world.crash(market.banks[1]);
    let _pending = [market.settle("x", 10), spare.settle("y", 10)];
    world.run();
    world.crash(spare.hub);
    let backups = back_up(&world, &[market.hub, market.banks[0]]);
    let (ledger, gone) =
        (market.ledgers[0], [spare.hub.address_of("escrow"), market.banks[1].address_of("ledger")]);
    restore(&world, &back_up(&world, &[market.home]));
    restore(&world, &backups);
    assert_waits(ledger, "directory", &gone[0]);
    gone.iter().for_each(|party| market.directory.gone(party).wait().unwrap());
    world.advance(A_WHILE);
    ledger.gone(&gone[0]).wait().unwrap();
    market.escrow.gone("west").wait().unwrap();
    world.advance(A_WHILE);

    let [hold] = &ledger.holds(None, None).wait().unwrap().rows[..] else {
        panic!("one hold should be left")
    };
    assert_eq!(market.alarms(market.banks[0]), [("orphaned_holds".to_owned(), 1)]);
    world.cut(market.banks[0], market.home);
    assert!(ledger.resolve(hold.hold, Decision::Release, "it is gone").wait().is_err());
    world.heal();
    ledger.resolve(hold.hold, Decision::Release, "it is gone").wait().unwrap();
    world.run();
    restore(&world, &backups);
    assert_eq!(
        (market.open_holds(0), market.alarms(market.banks[0]), market.alarms(market.hub)),
        (0, vec![], vec![("joint_loss".to_owned(), 1)])
    );
    assert_eq!(market.escrow.unfinished(None, None, None).wait().unwrap().rows, []);
}

#[test]
fn a_funded_deal_outlasts_the_loss_of_a_ledger_and_then_of_its_escrow() {
    for is_repeated in [true, false] {
        let world = World::new();
        let market = Enrolled::new(&world);
        let backups = back_up(&world, &[market.banks[0], market.hub]);
        let deal = |when| market.escrow.settle(Settlement { when: Some(when), ..market.swap("deal", 10) });
        let _first = deal(market.condition("first"));
        world.run();
        for backup in backups.chunks(1) {
            restore(&world, backup);
            assert!(market.escrow.status("deal").wait().unwrap().unwrap().funded);
            assert_eq!([market.open_holds(0), market.open_holds(1)], [1, 1]);
        }
        if is_repeated {
            let keeper = world.deploy::<Any>(market.hub, "second", conditions::run, ());
            let repeat = deal(keeper.call::<(Promise,)>("open", ()).wait().unwrap().0);
            keeper.call::<Any>("fulfil", ([0u8; 0],)).wait().unwrap();
            assert_eq!(repeat.wait().unwrap().outcome, Outcome::Committed);
        } else {
            world.advance(Duration::from_secs(49 * 3600));
            assert!(market.escrow.status("deal").wait().unwrap().unwrap().funded);
            assert_eq!(market.alarms(market.hub), [("lost_when".to_owned(), 1)]);
            cancel_calls(&world, market.hub);
            assert_eq!(market.escrow.status("deal").wait().unwrap().unwrap().outcome, Outcome::Refunded);
        }
        market.assert_nothing_frozen();
    }
}

#[test]
fn an_answer_at_the_decision_outlasts_the_loss_of_the_escrow() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let backups = back_up(&world, &[market.hub]);
    let answer = market.escrow.settle(Settlement { wait_until: WaitUntil::Decided, ..market.swap("x", 10) });
    while answer.poll().is_none() {
        assert!(world.step());
    }
    market.banks.iter().for_each(|bank| world.cut(market.hub, *bank));
    restore(&world, &backups);
    world.heal();
    world.advance(A_WHILE);
    assert_eq!(market.balances(), [990, 1010]);
    market.assert_nothing_frozen();
}

#[test]
fn a_ledger_gets_back_what_it_settled_under_version_0_5() {
    let world = sandboxed();
    let market = Market::new(&world, escrow_0_5(), ledger_0_5());
    market.pay("kept", 1);
    let backups = back_up(&world, &[market.banks[0]]);
    market.pay("x", 10);
    let upgrade = |bank: &Kernel| world.upgrade(*bank, "ledger", vatkeep_vats::LEDGER, ()).unwrap();
    market.banks.iter().for_each(upgrade);
    world.upgrade(market.hub, "escrow", vatkeep_vats::ESCROW, ()).unwrap();
    market.pay("y", 100);

    restore(&world, &backups);
    upgrade(&market.banks[0]);
    world.advance(A_WHILE);
    market.ledgers[0].open_without("directory").wait().unwrap();
    assert!(!recovery(market.ledgers[0]).open);
    market.connect(market.escrow);
    world.advance(A_WHILE);
    assert_eq!(market.balances(), [889, 1111]);
    market.assert_nothing_frozen();
}

#[test]
fn a_ledger_with_no_backup_and_no_key_is_rebuilt_but_not_beyond_its_mandate() {
    let world = World::new();
    let mut market = Enrolled::new(&world);
    market.pay("x", 10);
    world.wipe(market.banks[0]);
    let (ledger, escrow) =
        (world.deploy::<Ledger>(market.banks[0], "ledger", ledger::run, ()), market.hub.address_of("escrow"));
    market.market.ledgers[0] = ledger;
    let terms = |account| Terms { debit: Accounts(vec![(account, account)]), credit: None, limit: 9 };
    market.escrow.connect("east", ledger.mandate("hub", terms(2)).wait().unwrap()).wait().unwrap();
    ledger.open_without("directory").wait().unwrap();
    market.enrol(ledger, None);
    world.advance(A_WHILE);
    assert_waits(ledger, &escrow, "needs account 1");

    ledger.open_accounts(1, 3, OPENING, None).wait().unwrap();
    world.advance(A_WHILE);
    assert_waits(ledger, &escrow, "outside its mandate");

    ledger.mandate("hub", terms(1)).wait().unwrap();
    world.advance(A_WHILE);
    assert!(!recovery(ledger).open);
    ledger.dismiss("a book has passed the limit of `hub`").wait().unwrap();
    assert_eq!(market.balances(), [990, 1010]);
    market.assert_nothing_frozen();
}

#[test]
fn a_refund_that_only_the_payee_remembers_stands() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (spare, backups) = (market.spare(), back_up(&world, &[market.hub, market.banks[0]]));
    assert_eq!(market.settle("x", 1200).wait().unwrap().outcome, Outcome::Refunded);
    market.pay("back", -500);
    // So the ledger is still closed when the first escrow asks it to confirm the refund.
    world.cut(spare.hub, market.banks[0]);
    restore(&world, &backups);
    world.heal();
    world.advance(A_WHILE);
    assert_eq!(spare.settle("x", 1200).wait().unwrap().outcome, Outcome::Refunded);
}

#[test]
fn a_leg_in_doubt_raises_an_alarm_that_outlasts_a_restart() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let backups = back_up(&world, &[market.banks[1]]);
    world.cut(market.hub, market.banks[0]);
    let settling = market.settle("x", 10);
    world.run();
    world.wipe(market.banks[1]);
    world.heal();
    assert_eq!(settling.wait().unwrap().in_doubt, [1]);
    world.crash_and_restart(market.hub);
    world.advance(A_WHILE);
    assert_eq!(market.alarms(market.hub), [("leg_in_doubt".to_owned(), 1)]);
    restore(&world, &backups);
    market.assert_nothing_frozen();
}

#[test]
fn a_backup_from_before_its_party_was_enrolled_needs_only_that_again() {
    let world = World::new();
    let market = Market::native(&world);
    let backups = back_up(&world, &[market.hub, market.banks[0]]);
    let market = Enrolled::of(market);
    market.pay("x", 10);
    market.spare().pay("y", 100);
    market.ledgers[0].revoke_mandate("hub").wait().unwrap();
    restore(&world, &backups);
    market.enrol(market.escrow, None);
    market.enrol(market.ledgers[0], None);
    world.advance(A_WHILE);
    market.refuses("z", Cause::NotAllowed);
    assert_eq!(market.balances(), [890, 1110]);
    market.dismiss_joint_losses(&[0]);
    market.assert_nothing_frozen();
}

#[test]
fn pairs_that_meet_in_bulk_share_their_calls_to_the_directory() {
    const EACH: usize = 25;
    let world = World::new();
    let market = Enrolled::new(&world);
    let (mut escrows, mut mandates) = (Vec::new(), Vec::new());
    for name in (0..EACH).map(|it| it.to_string()) {
        let escrow = world.deploy::<Escrow>(market.hub, &name, escrow::run, ());
        let ledger = world.deploy::<Ledger>(market.banks[0], &name, ledger::run, ());
        market.enrol(escrow, None);
        market.enrol(ledger, None);
        mandates.push((name, ledger.mandate("all", any_terms()).wait().unwrap()));
        escrows.push(escrow);
    }
    world.run();
    let cranks =
        || [market.home, market.banks[0], market.hub].map(|kernel| world.status(kernel).counters.cranks);
    let before = cranks();
    let pending = Vec::from_iter(escrows.iter().map(|escrow| escrow.connect_all(&mandates)));
    assert!(pending.into_iter().all(|it| it.wait() == Ok(Vec::new())));
    println!("{before:?} to {:?}", cranks());
    assert!(cranks()[0] - before[0] <= 5 * EACH as u64);
}

#[test]
fn a_deals_hold_raises_an_alarm_while_its_escrow_is_lost() {
    let world = World::new();
    let market = Enrolled::new(&world);
    market.escrow.settle(Settlement { when: Some(market.condition("keeper")), ..market.swap("deal", 10) });
    world.run();
    let backups = back_up(&world, &[market.hub]);
    for _ in 0..2 {
        world.wipe(market.hub);
        world.advance(A_WHILE);
        assert_eq!(market.alarms(market.banks[0]), [("overdue_hold".to_owned(), 1)]);
        restore(&world, &backups);
        assert_eq!((market.alarms(market.banks[0]), market.open_holds(0)), (vec![], 1));
    }
    let retire = vatkeep_testkit::admin::Command::RetirePeer { peer: market.hub.id() };
    world.admin(market.banks[0], retire).unwrap();
    world.advance(A_WHILE);
    assert_eq!(market.alarms(market.banks[0]), [("overdue_hold".to_owned(), 1)]);
}

#[test]
fn each_payment_comes_back_to_the_position_of_the_mandate_that_made_it() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (ledger, backups) = (market.ledgers[0], back_up(&world, &[market.banks[0]]));
    market.pay("x", 100);
    ledger.revoke_mandate("hub").wait().unwrap();
    let next = ledger.mandate("next", Terms { limit: 5, ..any_terms() }).wait().unwrap();
    market.escrow.connect("east", next).wait().unwrap();
    market.pay("y", 5);
    let before = ledger.mandates(None, None).wait();
    restore(&world, &backups);
    assert_eq!(ledger.mandates(None, None).wait(), before);
    market.assert_nothing_frozen();
}

#[test]
fn connect_all_waits_for_room() {
    let world =
        World::with_limits(vatkeep_testkit::Limits { peer_outbox_entries: 100, ..Default::default() });
    let market = Enrolled::new(&world);
    let mandate = market.ledgers[0].mandate("hub", any_terms()).wait().unwrap();
    let connect =
        |call| market.escrow.connect_all(Vec::from_iter((0..40).map(|it| (format!("{call}.{it}"), mandate))));
    world.cut(market.hub, market.banks[0]);
    let pending = [0, 1, 2, 3].map(connect);
    world.run();
    world.heal();
    assert_eq!(pending.map(|it| it.wait().unwrap()), [[], [], [], []]);
}

#[test]
fn a_quiet_ledgers_book_passes_over_a_busy_hubs_tries_and_misses_none_of_its_own() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let backups = back_up(&world, &[market.banks[1]]);
    let of_escrow = back_up(&world, &[market.hub]);
    for round in 0..2 {
        let inside = |it| market.exchange(&format!("{round}.{it}"), &[(0, 2, 0), (0, 3, 0)]);
        assert!(Vec::from_iter((0..4200).map(inside)).into_iter().all(|it| it.wait().unwrap().applied));
        market.pay(&round.to_string(), 10);
    }
    for _ in 0..2 {
        let before = world.status(market.hub).counters.cranks;
        restore(&world, &backups);
        let cranks = world.status(market.hub).counters.cranks - before;
        assert_eq!(market.balances(), [980, 1020]);
        assert!(cranks < 20, "{cranks}");
        restore(&world, &of_escrow);
    }
}

#[test]
fn an_account_pays_under_two_names_of_its_ledger_once_and_gets_both_legs_back() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (ledger, spare, backups) = (market.ledgers[0], market.spare(), back_up(&world, &[market.banks[0]]));
    let pay = |market: &Market<'_>, id, second: i64| {
        let alias = market.escrow.connect("alias", ledger.mandate("hub", any_terms()).wait().unwrap());
        let mut settlement = market.swap(id, 5);
        settlement.legs[1].amount += second;
        settlement.legs.push(Leg::new(alias.wait().unwrap(), 1, -second));
        market.escrow.settle(settlement).wait().unwrap().outcome
    };
    for market in [&market, &spare] {
        assert_eq!([pay(market, "x", 7), pay(market, "y", 5000)], [Outcome::Committed, Outcome::Refunded]);
        restore(&world, &backups);
        assert_eq!(market.balances(), [988, 1012]);
        market.assert_nothing_frozen();
    }
}

#[test]
fn a_repeat_is_confirmed_though_each_name_of_a_ledger_has_a_mandate_for_only_its_own_leg() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let pay = |market: &Market<'_>, second: u64| {
        let leg = |name: &str, account: u64| {
            let terms = Terms { debit: Accounts::range(account, account), ..any_terms() };
            let mandate = market.ledgers[0].mandate(name, terms).wait().unwrap();
            Leg::new(market.escrow.connect(name, mandate).wait().unwrap(), account, -5)
        };
        let legs = vec![leg("retail", 1), leg("firms", second), Leg::new(market.tellers[1], 2, 10)];
        let answer = market.escrow.settle(Settlement::new("x", legs)).wait();
        answer.map(|it| it.outcome).map_err(|error| error.data::<Refusal>().unwrap().code)
    };
    assert_eq!([pay(&market, 2), pay(&market.spare(), 2)], [Ok(Outcome::Committed); 2]);
    assert_eq!(pay(&market.spare(), 3), Err(Cause::IdUsed));
    assert_eq!(market.balances(), [995, 1010]);
}

#[test]
fn a_book_does_not_wait_for_the_answer_to_each_page() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (kernel, backup) = back_up(&world, &[market.banks[0]]).remove(0);
    let pending = Vec::from_iter((0..900).map(|it| market.settle(&it.to_string(), 1)));
    assert!(pending.into_iter().all(|it| it.wait().unwrap().applied));
    world.restore(kernel, &backup);
    while recovery(market.ledgers[0]).fetched == 0 {
        world.advance(Duration::from_millis(1));
    }
    world.cut(market.hub, kernel);
    world.advance(Duration::from_secs(1));
    assert!(world.status(market.hub).outbox_entries > 20);
    world.heal();
    world.advance(A_WHILE);
    assert_eq!((recovery(market.ledgers[0]).fetched, market.balances()), (900, [100, 1900]));
    market.assert_nothing_frozen();
}

#[test]
fn the_pages_after_one_that_a_ledger_cannot_take_wait_for_it() {
    let world = World::new();
    let market = Market::native(&world);
    let (ledger, backups) = (market.ledgers[0], back_up(&world, &[market.banks[0]]));
    ledger.open_accounts(9, 1, 0, Some(true)).wait().unwrap();
    let loan = [(9, -5), (1, 5)].map(|(account, amount)| Leg::new(market.tellers[0], account, amount));
    market.escrow.settle(Settlement::new("loan", loan.to_vec())).wait().unwrap();
    (0..201).for_each(|it| market.pay(&it.to_string(), 5));
    world.restore(backups[0].0, &backups[0].1);
    for _ in 0..100 {
        world.cut(market.hub, market.banks[0]);
        world.advance(Duration::from_millis(20));
        world.heal();
        (0..4).for_each(|_| _ = world.step());
    }
    world.advance(A_WHILE);
    assert_eq!(ledger.balance(1).wait().unwrap().balance, OPENING);
    ledger.open_without("directory").wait().unwrap();
    ledger.open_accounts(9, 1, 0, Some(true)).wait().unwrap();
    world.advance(A_WHILE);
    assert_eq!((market.balances(), recovery(ledger).open), ([0, 2005], true));
}
