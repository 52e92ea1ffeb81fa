//! Tellers, desks and readers that were made after the backup, and whose URLs were pinned.

use std::time::Duration;

use crate::{by_name::*, recovery::*, *};

impl Market<'_> {
    pub fn pinned<T>(&self, given: Pending<'_, Ref<T>>) -> Ref<T>
    where
        Ref<T>: vatkeep_sdk::Data,
    {
        self.world.remote(given.wait().unwrap()).pin().reference()
    }

    pub fn new_teller(&self) -> Ref<Teller> {
        self.pinned(self.escrow.teller(NAMES[0], Accounts::range(1, 1)))
    }

    pub fn pays(&self, id: &str, teller: Ref<Teller>, account: u64) -> bool {
        let legs = vec![Leg::new(teller, account, -1), Leg::new(self.tellers[1], 2, 1)];
        self.escrow.settle(Settlement::new(id, legs)).wait().is_ok_and(|it| it.outcome == Outcome::Committed)
    }
}

#[test]
fn they_outlast_restores_with_their_terms_until_they_are_revoked() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (escrow, ledger) = (market.escrow, market.ledgers[0]);
    let backups = back_up(&world, &[market.hub, market.banks[0]]);
    let (teller, desk) = (market.new_teller(), world.remote(market.pinned(escrow.desk())));
    let readers = (market.pinned(escrow.reader()), market.pinned(ledger.reader()));
    let answers = || {
        let outcomes = world.remote(readers.0).outcomes(None, None, None).wait();
        let statement = world.remote(readers.1).statement(None, None).wait();
        [desk.status("x").wait().is_ok(), outcomes.is_ok(), statement.is_ok()]
    };
    for id in ["x", "y"] {
        restore(&world, &backups);
        assert!(market.pays(id, teller, 1) && !market.pays("theft", teller, 2));
        assert_eq!(answers(), [true; 3]);
    }
    escrow.revoke_teller(teller).wait().unwrap();
    escrow.revoke_given(desk.reference().cast()).wait().unwrap();
    escrow.revoke_given(readers.0.cast()).wait().unwrap();
    ledger.revoke_given(readers.1.cast()).wait().unwrap();
    restore(&world, &backups);
    assert!(!market.pays("z", teller, 1));
    assert_eq!(answers(), [false; 3]);
}

#[test]
fn what_was_revoked_in_the_lost_history_stays_so() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let backups = back_up(&world, &[market.hub]);
    let [by_escrow, by_kernel, kept] = [(); 3].map(|()| market.new_teller());
    market.escrow.revoke_teller(by_escrow).wait().unwrap();
    world.remote(by_kernel).forget();
    restore(&world, &backups);
    assert!(!market.pays("x", by_escrow, 1) && !market.pays("y", by_kernel, 1) && market.pays("z", kept, 1));
}

#[test]
fn the_revocation_of_either_of_two_objects_of_one_gift_ends_both() {
    for revoked in [0, 1] {
        let world = World::new();
        let market = Enrolled::new(&world);
        let early = back_up(&world, &[market.hub]);
        let mandate = market.ledgers[0].mandate("other", any_terms()).wait().unwrap();
        let old = market.escrow.connect("other", mandate).wait().unwrap();
        let backups = back_up(&world, &[market.hub]);
        let new = market.pinned(market.escrow.connect("other", mandate));
        // The connection no longer leads to the teller that the backup has.
        market.escrow.disconnect("other").wait().unwrap();
        market.escrow.connect("other", mandate).wait().unwrap();
        restore(&world, &backups);
        assert!(market.pays("w", old, 1) && market.pays("x", new, 1));
        market.escrow.revoke_teller([old, new][revoked]).wait().unwrap();
        assert!(!market.pays("y", old, 1) && !market.pays("z", new, 1));
        restore(&world, &early);
        assert!(!market.pays("z", new, 1));
    }
}

#[test]
fn none_is_given_while_the_directory_is_away_and_none_ever_once_its_log_was_skipped() {
    for is_skipped in [false, true] {
        let world = World::new();
        let market = Enrolled::new(&world);
        let backups = back_up(&world, &[market.hub]);
        let [revoked, kept] = [(); 2].map(|()| market.new_teller());
        market.escrow.revoke_teller(revoked).wait().unwrap();
        world.crash(market.home);
        restore(&world, &backups);
        assert!(!market.pays("x", kept, 1));
        if is_skipped {
            market.escrow.open_without("directory").wait().unwrap();
        }
        world.restart(market.home);
        world.advance(4 * A_WHILE);
        market.pay("open", 1);
        let later = market.new_teller();
        world.advance(A_WHILE);
        for id in ["y", "z"] {
            assert_eq!([market.pays("theft", revoked, 1), market.pays(id, kept, 1)], [false, !is_skipped]);
            // The directory now vouches for a log that lacks the revocation.
            restore(&world, &backups);
            assert!(market.pays("later", later, 1));
        }
    }
}

#[test]
fn a_payee_that_a_desk_gave_ends_when_paying_by_name_does() {
    let world = World::new();
    let [payer, payee, third, home] = world.kernels();
    let [(own_ledger, escrow, own), (ledger, ..), _] = members_at(&world, [payer, payee, third]);
    world.deploy::<Directory>(home, "directory", directory::run, ());
    escrow.enrol(home.address_of("directory"), None).wait().unwrap();
    [own_ledger, ledger].iter().for_each(|it| it.enrol(home.address_of("directory"), None).wait().unwrap());
    ledger.accept_members(Some(100), None).wait().unwrap();
    escrow.pay_by_name(true).wait().unwrap();
    let (desk, backups) = (world.remote(escrow.desk().wait().unwrap()), back_up(&world, &[payer]));
    let teller = world.remote(desk.payee("k1").wait().unwrap()).pin().reference();
    world.advance(A_WHILE);
    restore(&world, &backups);
    assert_eq!(pay(escrow, "x", [own, teller], 1), Ok(None));
    [false, true].into_iter().for_each(|allowed| escrow.pay_by_name(allowed).wait().unwrap());
    assert!(pay(escrow, "y", [own, teller], 1).is_err());
    restore(&world, &backups);
    assert!(pay(escrow, "y", [own, teller], 1).is_err());
}

#[test]
fn a_file_that_comes_back_is_stopped_by_the_revocation_of_its_teller_that_was_given_again() {
    let world = World::new();
    let mut market = Enrolled::new(&world);
    let backups = back_up(&world, &[market.hub]);
    market.market.tellers[0] = market.new_teller();
    market.escrow.submit_file(market.file([1; 900])).wait().unwrap();
    world.advance(Duration::from_millis(5));
    let paid = (OPENING - market.balances()[0]) as u32;
    market.cut_off_the_hub();
    restore(&world, &backups);
    market.escrow.revoke_teller(market.tellers[0]).wait().unwrap();
    world.heal();
    world.advance(3 * A_WHILE);
    assert!((1..900).contains(&paid));
    assert_eq!(market.tally(), ([paid, 0, 900 - paid], true));
}

#[test]
fn a_store_of_0_7_gives_them_again_once_it_is_upgraded_unless_it_has_skipped_the_log() {
    for is_skipped in [false, true] {
        let world = sandboxed();
        let market = Enrolled::of(Market::new(&world, ESCROW_0_7, ledger::run));
        let upgrade = || world.upgrade(market.hub, "escrow", vatkeep_vats::ESCROW, ()).unwrap();
        let [old_revoked, old_kept] = [(); 2].map(|()| market.new_teller());
        let backups = back_up(&world, &[market.hub]);
        upgrade();
        let [revoked, kept] = [(); 2].map(|()| market.new_teller());
        [old_revoked, revoked].into_iter().for_each(|it| market.escrow.revoke_teller(it).wait().unwrap());
        is_skipped.then(|| world.crash(market.home));
        restore(&world, &backups);
        is_skipped.then(|| market.escrow.open_without("directory").wait().unwrap());
        world.advance(A_WHILE);
        upgrade();
        world.advance(A_WHILE);
        assert!(market.pays("a", old_kept, 1) && !market.pays("b", revoked, 1));
        assert_eq!([market.pays("c", old_revoked, 1), market.pays("d", kept, 1)], [is_skipped, !is_skipped]);
    }
}

impl Market<'_> {
    pub fn new_mandate(&self, name: &str) -> Ref<vatkeep_settlement::Mandate> {
        self.pinned(self.ledgers[0].mandate(name, any_terms()))
    }

    fn pays_under(&self, id: &str, mandate: Ref<vatkeep_settlement::Mandate>, account: u64) -> bool {
        self.escrow.connect(id, mandate).wait().is_ok_and(|teller| self.pays(id, teller, account))
    }
}

#[test]
fn a_mandate_comes_back_once_and_with_its_last_terms() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (ledger, backups) = (market.ledgers[0], back_up(&world, &[market.banks[0]]));
    let mandate = market.new_mandate("other");
    let terms = Terms { debit: Accounts::range(1, 1), credit: None, limit: 2 };
    ledger.mandate("other", terms.clone()).wait().unwrap();
    restore(&world, &backups);
    let teller = market.escrow.connect("other", mandate).wait().unwrap();
    assert!(market.pays("x", teller, 1) && !market.pays("theft", teller, 2));
    let again = market.pinned(ledger.mandate("other", terms));
    restore(&world, &backups);
    assert!(market.pays("y", teller, 1) && !market.pays("over", teller, 1));
    let live = || [mandate, again].map(|it| world.remote(it).address().wait().is_ok());
    assert_eq!(live(), [true; 2]);
    ledger.revoke_given(again.cast()).wait().unwrap();
    assert_eq!(live(), [false; 2]);
    restore(&world, &backups);
    assert_eq!(live(), [false; 2]);
}

#[test]
fn a_mandate_that_was_revoked_stays_so_though_its_name_is_renewed() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (ledger, backups) = (market.ledgers[0], back_up(&world, &[market.banks[0]]));
    let ended = ["revoked", "renewed", "dropped", "forgotten"].map(|name| market.new_mandate(name));
    ["revoked", "renewed"].into_iter().for_each(|name| _ = ledger.revoke_mandate(name).wait().unwrap());
    let renewed = market.pinned(ledger.renew_mandate("renewed"));
    ledger.revoke_given(ended[2].cast()).wait().unwrap();
    market.new_mandate("dropped");
    world.remote(ended[3]).forget();
    for _ in 0..2 {
        restore(&world, &backups);
        assert_eq!(ended.map(|it| world.remote(it).address().wait().is_ok()), [false; 4]);
        world.remote(renewed).address().wait().unwrap();
    }
    assert!(market.pays_under("x", renewed, 1));
}

#[test]
fn no_mandate_comes_back_while_the_directory_is_away_or_once_its_log_was_skipped() {
    for is_skipped in [false, true] {
        let world = World::new();
        let market = Enrolled::new(&world);
        let (ledger, backups) = (market.ledgers[0], back_up(&world, &[market.banks[0]]));
        let [revoked, kept] = ["revoked", "kept"].map(|name| market.new_mandate(name));
        let live = || [revoked, kept].map(|it| world.remote(it).address().wait().is_ok());
        ledger.revoke_mandate("revoked").wait().unwrap();
        world.crash(market.home);
        restore(&world, &backups);
        assert_eq!(live(), [false; 2]);
        if is_skipped {
            ledger.open_without("directory").wait().unwrap();
        }
        world.restart(market.home);
        world.advance(4 * A_WHILE);
        if is_skipped {
            // The name is now in force, in the generation that was revoked.
            market.new_mandate("revoked");
        }
        assert_eq!(live(), [false, !is_skipped]);
        restore(&world, &backups);
        assert_eq!(live(), [false, !is_skipped]);
    }
}

#[test]
fn what_a_party_gave_before_its_operators_word_outlasts_the_next_restore_unless_it_was_revoked() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (escrow, ledger) = (market.escrow, market.ledgers[0]);
    let backups = back_up(&world, &[market.hub, market.banks[0]]);
    // So that neither can give the new directory its log.
    [market.hub, market.banks[0]].into_iter().for_each(|kernel| world.cut(kernel, market.home));
    world.wipe(market.home);
    world.deploy::<Directory>(market.home, "directory", directory::run, ());
    restore(&world, &backups);
    world.heal();
    world.advance(4 * A_WHILE);
    assert!(!ledger.recovery().wait().unwrap().open);
    let [kept, revoked] = ["kept", "revoked"].map(|name| market.new_mandate(name));
    let teller = market.new_teller();
    ledger.revoke_mandate("revoked").wait().unwrap();
    ledger.renew_mandate("revoked").wait().unwrap();
    ledger.open_without("directory").wait().unwrap();
    escrow.open_without("directory").wait().unwrap();
    world.advance(4 * A_WHILE);
    restore(&world, &backups);
    assert_eq!([kept, revoked].map(|it| world.remote(it).address().wait().is_ok()), [true, false]);
    assert!(market.pays("x", teller, 1));
}
