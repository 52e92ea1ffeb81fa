//! What a vat of version 0.7 gave after the backup, on a later kernel, and whose URL was pinned.

use vatkeep_settlement::Mandate;
use vatkeep_testkit::{Backup, admin::Command};

use crate::{by_name::*, recovery::*, *};

type Backups = Vec<(Kernel, Backup)>;

fn old_market(world: &World) -> (Enrolled<'_>, Backups) {
    let market = Enrolled::of(Market::new(world, ESCROW_0_7, LEDGER_0_7));
    let backups = back_up(world, &[market.hub, market.banks[0]]);
    (market, backups)
}

impl Enrolled<'_> {
    fn leave_0_7(&self) {
        self.world.upgrade(self.hub, "escrow", vatkeep_vats::ESCROW, ()).unwrap();
        self.world.upgrade(self.banks[0], "ledger", vatkeep_vats::LEDGER, ()).unwrap();
        self.world.advance(4 * A_WHILE);
    }

    fn skip_the_logs(&self) {
        self.escrow.open_without("directory").wait().unwrap();
        self.ledgers[0].open_without("directory").wait().unwrap();
    }

    fn works(&self, mandate: Ref<Mandate>) -> bool {
        self.world.remote(mandate).address().wait().is_ok()
    }
}

#[test]
fn it_comes_back_with_its_terms_whenever_its_vat_is_upgraded_unless_it_was_revoked() {
    for losses_before_the_upgrade in 0..3 {
        let world = sandboxed();
        let (market, backups) = old_market(&world);
        let (escrow, ledger) = (market.escrow, market.ledgers[0]);
        let [revoked, forgotten, kept] = [(); 3].map(|()| market.new_teller());
        let mandates = ["revoked", "kept"].map(|name| market.new_mandate(name));
        let desk = world.remote(escrow.desk().wait().unwrap());
        let readers = (market.pinned(escrow.reader()), market.pinned(ledger.reader()));
        (losses_before_the_upgrade == 0).then(|| market.leave_0_7());
        desk.pin();
        escrow.revoke_teller(revoked).wait().unwrap();
        world.remote(forgotten).forget();
        ledger.revoke_mandate("revoked").wait().unwrap();
        (0..losses_before_the_upgrade.max(1)).for_each(|_| restore(&world, &backups));
        market.leave_0_7();
        let answers = |id: &str| {
            let outcomes = world.remote(readers.0).outcomes(None, None, None).wait().is_ok();
            let statement = world.remote(readers.1).statement(None, None).wait().is_ok();
            let status = desk.status(id).wait().is_ok();
            [market.pays(id, kept, 1), status, outcomes, statement, market.works(mandates[1])]
        };
        assert!(!market.pays("a", revoked, 1) && !market.pays("a", forgotten, 1));
        assert!(!market.pays("theft", kept, 2) && !market.works(mandates[0]));
        assert_eq!(answers("b"), [true; 5], "a pinned URL has died");

        escrow.revoke_teller(kept).wait().unwrap();
        ledger.revoke_mandate("kept").wait().unwrap();
        restore(&world, &backups);
        market.leave_0_7();
        assert_eq!(answers("c"), [false, true, true, true, false]);
    }
}

#[test]
fn a_mandate_comes_back_only_in_the_generation_of_its_pin() {
    let world = sandboxed();
    let (market, backups) = old_market(&world);
    let ledger = market.ledgers[0];
    let renew = |name| {
        ledger.revoke_mandate(name).wait().unwrap();
        market.pinned(ledger.renew_mandate(name))
    };
    let [first, while_absent] = ["renewed", "while absent"].map(|name| market.new_mandate(name));
    let second = renew("renewed");
    restore(&world, &backups);
    let later = renew("while absent");
    restore(&world, &backups);
    market.leave_0_7();
    assert_eq!([first, while_absent, second, later].map(|it| market.works(it)), [false, false, true, true]);
}

#[test]
fn a_revoked_teller_stays_so_though_0_7_gives_its_fingerprint_to_another() {
    let world = sandboxed();
    let (market, backups) = old_market(&world);
    let revoked = Vec::from_iter((0..200).map(|_| market.new_teller()));
    revoked.iter().for_each(|it| market.escrow.revoke_teller(*it).wait().unwrap());
    for shift in 0..4 {
        restore(&world, &backups);
        (0..shift).for_each(|_| _ = market.escrow.recovery().wait());
        (0..200).for_each(|_| _ = market.escrow.teller(NAMES[0], Accounts::range(1, 1)).wait().unwrap());
    }
    market.leave_0_7();
    assert!(!revoked.iter().any(|it| market.pays("theft", *it, 1)));
}

#[test]
fn nothing_comes_back_once_either_version_has_skipped_the_log_but_what_is_pinned_later() {
    for (skips_upgraded, is_lost_again) in [(false, false), (false, true), (true, false), (true, true)] {
        let world = sandboxed();
        let (market, backups) = old_market(&world);
        let (teller, mandate) = (market.new_teller(), market.new_mandate("revoked"));
        market.escrow.revoke_teller(teller).wait().unwrap();
        market.ledgers[0].revoke_mandate("revoked").wait().unwrap();
        world.crash(market.home);
        restore(&world, &backups);
        skips_upgraded.then(|| market.leave_0_7());
        market.skip_the_logs();
        world.restart(market.home);
        world.advance(4 * A_WHILE);
        // The name is now in force, in the generation that was revoked.
        let later = (market.new_teller(), market.new_mandate("revoked"));
        is_lost_again.then(|| restore(&world, &backups));
        market.leave_0_7();
        assert!(!market.pays("theft", teller, 1) && !market.works(mandate));
        assert!(market.pays("later", later.0, 1) && market.works(later.1));
    }
}

#[test]
fn another_vat_of_the_same_name_gives_it_again_only_once_it_has_the_lost_ones_key() {
    let world = sandboxed();
    let [kernel, home] = world.kernels();
    for name in ["directory", "another"] {
        world.deploy::<Directory>(home, name, directory::run, ());
    }
    let backups = back_up(&world, &[kernel]);
    let ledger = world.deploy::<Ledger>(kernel, "ledger", LEDGER_0_7, ());
    ledger.enrol(home.address_of("directory"), None).wait().unwrap();
    let [revoked, kept] = [(); 2].map(|()| world.remote(ledger.reader().wait().unwrap()).pin());
    ledger.revoke_given(revoked.reference().cast()).wait().unwrap();
    let key = ledger.recovery_key().wait().unwrap();
    let answers = || {
        world.advance(4 * A_WHILE);
        [revoked, kept].map(|it| it.statement(None, None).wait().is_ok())
    };
    for (directory, key) in [("another", None), ("directory", Some(key))] {
        restore(&world, &backups);
        let heir = world.deploy::<Ledger>(kernel, "ledger", vatkeep_vats::LEDGER, ());
        heir.enrol(home.address_of(directory), key.clone()).wait().unwrap();
        assert_eq!(answers(), [false, key.is_some()]);
        heir.summary().wait().unwrap();
    }
}

#[test]
fn an_earlier_vat_of_the_same_name_gives_nothing_of_its_successors_again() {
    for (old, new, method) in
        [(LEDGER_0_7, vatkeep_vats::LEDGER, "statement"), (ESCROW_0_7, vatkeep_vats::ESCROW, "outcomes")]
    {
        let world = sandboxed();
        let [kernel, home] = world.kernels();
        let deploy = |directory| {
            world.deploy::<Directory>(home, directory, directory::run, ());
            let party = world.deploy::<Ledger>(kernel, "party", old, ());
            party.enrol(home.address_of(directory), None).wait().unwrap();
            party
        };
        let earlier = deploy("first");
        let backups = back_up(&world, &[kernel]);
        world.admin(kernel, Command::Terminate { vat: "party".into() }).unwrap();
        let successor = deploy("second");
        let revoked = successor.reader().wait().unwrap();
        world.remote(revoked).pin();
        successor.revoke_given(revoked.cast()).wait().unwrap();
        restore(&world, &backups);
        world.upgrade(kernel, "party", new, ()).unwrap();
        world.advance(4 * A_WHILE);
        let answers = [revoked, earlier.reader().wait().unwrap()]
            .map(|it| world.remote(it).call::<vatkeep_sdk::Any>(method, ()).wait().is_ok());
        assert_eq!(answers, [false, true], "{method}");
    }
}

#[test]
fn a_payee_that_a_desk_gave_ends_when_paying_by_name_does_even_while_it_is_absent() {
    for is_stopped_while_absent in [false, true] {
        let world = sandboxed();
        let [payer, payee, home] = world.kernels();
        world.deploy::<Directory>(home, "directory", directory::run, ());
        let escrow = world.deploy::<Escrow>(payer, "escrow", ESCROW_0_7, ());
        escrow.enrol(home.address_of("directory"), None).wait().unwrap();
        let ledgers = [payer, payee].map(|kernel| {
            let ledger = world.deploy::<Ledger>(kernel, "ledger", ledger::run, ());
            ledger.open_accounts(1, 3, OPENING, None).wait().unwrap();
            ledger.enrol(home.address_of("directory"), None).wait().unwrap();
            ledger
        });
        ledgers[0].mandate("member:k0", any_terms()).wait().unwrap();
        ledgers[1].accept_members(Some(100), None).wait().unwrap();
        let own = escrow.connect_member("k0").wait().unwrap();
        let stop = || [false, true].into_iter().for_each(|it| escrow.pay_by_name(it).wait().unwrap());
        stop();
        let (desk, backups) = (world.remote(escrow.desk().wait().unwrap()), back_up(&world, &[payer]));
        let [of_desk, of_root] = [desk.payee("k1"), escrow.payee("k1")]
            .map(|it| world.remote(it.wait().unwrap()).pin().reference());
        let pays = |id: &str| [of_desk, of_root].map(|it| pay(escrow, id, [own, it], 1).is_ok());
        world.advance(A_WHILE);
        restore(&world, &backups);
        is_stopped_while_absent.then(stop);
        restore(&world, &backups);
        world.upgrade(payer, "escrow", vatkeep_vats::ESCROW, ()).unwrap();
        world.advance(4 * A_WHILE);
        assert_eq!(pays("x"), [!is_stopped_while_absent, true]);
        stop();
        assert_eq!(pays("y"), [false, true]);
    }
}

#[test]
fn a_home_teller_still_debits_no_account_that_was_split_off() {
    let world = sandboxed();
    let (market, backups) = old_market(&world);
    let (home, plain) = (market.pinned(market.escrow.home_teller(NAMES[0])), market.new_teller());
    restore(&world, &backups);
    market.leave_0_7();
    assert!(market.pays("before", home, 1));
    market.escrow.split(NAMES[0], vec![(0, NAMES[1].to_owned()), (3, NAMES[0].to_owned())]).wait().unwrap();
    assert_eq!([home, plain].map(|it| market.pays("after", it, 1)), [false, true]);
}

/// Whether a teller outlasts the restore of a backup from before these steps, during which a copy of its kernel runs 0.7 at first.
fn outlasts(steps: &[&str]) -> bool {
    let world = sandboxed();
    let mut market = Market::deployed(&world, escrow::run, ledger::run);
    [market.hub] = world.kernels();
    world.set_copy_of_0_7(market.hub, true);
    market.escrow = world.deploy(market.hub, "escrow", ESCROW_0_7, ());
    market.tellers = market.connect(market.escrow);
    let market = Enrolled::of(market);
    let upgrade = || world.upgrade(market.hub, "escrow", vatkeep_vats::ESCROW, ()).unwrap();
    let (backups, mut teller) = (back_up(&world, &[market.hub]), None);
    for step in steps {
        match *step {
            "pin" => teller = Some(market.new_teller()),
            "vat" => upgrade(),
            "last copy" => world.set_copy_of_0_7(market.hub, false),
            other => unreachable!("{other}"),
        }
        world.advance(A_WHILE);
    }
    restore(&world, &backups);
    world.admin(market.hub, Command::KeepUrls).unwrap();
    upgrade();
    world.advance(4 * A_WHILE);
    market.pays("x", teller.unwrap(), 1)
}

#[test]
fn what_was_pinned_earlier_is_covered_as_soon_as_the_last_copy_is_upgraded() {
    assert!(outlasts(&["pin", "vat", "last copy"]) && outlasts(&["pin", "last copy"]));
}

#[test]
fn a_deed_that_was_listed_beside_a_copy_of_0_7_is_listed_again() {
    assert!(outlasts(&["vat", "pin", "last copy"]));
}

#[test]
#[should_panic = "a pinned URL has died"]
fn known_issue_a_pinned_url_dies_in_a_restore_if_a_copy_of_its_kernel_still_ran_0_7() {
    assert!(outlasts(&["pin"]), "a pinned URL has died");
}

#[test]
#[should_panic = "a pinned URL has died"]
fn known_issue_a_pinned_url_of_0_7_dies_if_another_vat_of_its_kernel_opens_without_a_directory() {
    let outlasts = |is_neighbour_opened: bool| {
        let world = sandboxed();
        let market = Enrolled::of(Market::new(&world, ESCROW_0_7, LEDGER_0_7));
        let neighbour = world.deploy::<Ledger>(market.hub, "neighbour", ledger::run, ());
        let backups = back_up(&world, &[market.hub]);
        let teller = market.new_teller();
        restore(&world, &backups);
        is_neighbour_opened.then(|| neighbour.open_without("directory").wait().unwrap());
        market.leave_0_7();
        market.pays("x", teller, 1)
    };
    assert!(outlasts(false));
    assert!(outlasts(true), "a pinned URL has died");
}

#[test]
#[should_panic = "a pinned URL has died"]
fn known_issue_a_pinned_url_of_0_7_dies_if_a_later_object_with_its_fingerprint_is_revoked() {
    let survivors = |are_others_revoked: bool| {
        let world = sandboxed();
        let (market, backups) = old_market(&world);
        let pinned = Vec::from_iter((0..30).map(|_| market.pinned(market.escrow.reader())));
        for shift in 0..4 {
            restore(&world, &backups);
            (0..shift).for_each(|_| _ = market.escrow.recovery().wait());
            let others = Vec::from_iter((0..30).map(|_| market.escrow.reader().wait().unwrap()));
            for other in others.iter().filter(|_| are_others_revoked) {
                market.escrow.revoke_given(other.cast()).wait().unwrap();
            }
        }
        market.leave_0_7();
        pinned.iter().filter(|it| world.remote(**it).outcomes(None, None, None).wait().is_ok()).count()
    };
    assert_eq!(survivors(false), 30);
    assert_eq!(survivors(true), 30, "a pinned URL has died");
}

#[test]
#[should_panic = "a pinned URL has died"]
fn known_issue_a_buyer_that_was_pinned_under_0_7_dies_if_the_backup_lacks_its_deal_of_0_5() {
    let outlasts = |arbiter_at_the_pin: &'static [u8]| {
        let world = sandboxed();
        let market = Market::new(&world, escrow_0_5(), ledger_0_5());
        let [court] = world.kernels();
        let desk = || (market.escrow.desk().wait().unwrap(),);
        let arbiter = world.deploy::<Any>(court, "arbiter", arbiter_0_5(), desk());
        let backups = back_up(&world, &[court]);
        let buyer = market.open_deal(arbiter, "x").unwrap();
        world.run();
        _ = [1, 2, 0].map(|part| market.upgrade(part));
        world.upgrade(court, "arbiter", arbiter_at_the_pin, ()).unwrap();
        buyer.pin().call::<()>("release", ()).wait().unwrap();
        world.advance(A_WHILE);
        restore(&world, &backups);
        world.upgrade(court, "arbiter", vatkeep_vats::ARBITER, ()).unwrap();
        arbiter.call::<()>("connect", desk()).wait().unwrap();
        world.advance(4 * A_WHILE);
        buyer.call::<()>("release", ()).wait().is_ok()
    };
    assert!(outlasts(vatkeep_vats::ARBITER));
    assert!(outlasts(ARBITER_0_7), "a pinned URL has died");
}
