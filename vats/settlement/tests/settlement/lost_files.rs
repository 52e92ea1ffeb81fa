//! A file that an escrow has accepted outlasts its disk.

use std::time::Duration;

use crate::{recovery::*, *};

#[test]
fn a_file_that_came_after_the_backup_is_paid_whole_and_once() {
    for ms in [0, 5, 1000] {
        let world = World::new();
        let market = Enrolled::new(&world);
        let whole = market.file([1; 900]);
        let part = |first: u32| PaymentFile {
            items: whole.items[first as usize..][..300].into(),
            count: Some(900),
            first,
            ..whole.clone()
        };
        let backups = [0, 300, 600].map(|first| {
            let backups = back_up(&world, &[market.hub]);
            market.escrow.submit_file(part(first)).wait().unwrap();
            backups
        });
        world.advance(Duration::from_millis(ms));
        for backups in backups[..2].iter().rev() {
            restore(&world, backups);
            assert_eq!((market.tally(), market.balances()), (([900, 0, 0], true), [100, 1450]));
            market.assert_nothing_frozen();
        }
    }
}

#[test]
fn a_file_that_comes_back_pays_nothing_that_it_refused_until_it_is_sent_again() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let backups = back_up(&world, &[market.hub]);
    let allow = |debit| market.ledgers[0].mandate("hub", Terms { debit, ..any_terms() }).wait().unwrap();
    allow(Accounts::range(3, 3));
    market.escrow.submit_file(market.file([1; 100])).wait().unwrap();
    assert!(market.follow_file().iter().all(|it| it.outcome.is_none()));
    allow(Accounts::all());
    restore(&world, &backups);
    assert_eq!((market.tally(), market.balances()), (([0, 0, 100], true), [1000, 1000]));

    let later = back_up(&world, &[market.hub]);
    market.escrow.submit_file(market.file([1; 100])).wait().unwrap();
    for backups in [later, backups] {
        restore(&world, &backups);
        assert_eq!((market.tally(), market.balances()), (([100, 0, 0], true), [900, 1050]));
    }
}

#[test]
fn a_file_that_comes_back_is_stopped_by_its_tellers_revocation_and_shows_what_it_had_paid() {
    for is_revoked_before in [true, false] {
        let world = World::new();
        let market = Enrolled::new(&world);
        let backups = back_up(&world, &[market.hub]);
        market.escrow.submit_file(market.file([1; 900])).wait().unwrap();
        world.advance(Duration::from_millis(5));
        let revoke = || market.escrow.revoke_teller(market.tellers[0]).wait().unwrap();
        is_revoked_before.then(revoke);
        let paid = (OPENING - market.balances()[0]) as u32;
        market.cut_off_the_hub();
        restore(&world, &backups);
        (!is_revoked_before).then(revoke);
        world.heal();
        world.advance(3 * A_WHILE);
        assert!((1..900).contains(&paid));
        assert_eq!(market.tally(), ([paid, 0, 900 - paid], true));
    }
}

#[test]
fn a_file_is_paid_but_not_answered_while_the_directory_lacks_it() {
    let world = World::new();
    let market = Enrolled::new(&world);
    world.crash(market.home);
    assert!(
        market.escrow.submit_file(market.file([1; 10])).wait().unwrap_err().message().contains("repeat it")
    );
    assert_eq!(market.tally(), ([10, 0, 0], true));
    world.restart(market.home);
    assert!(market.escrow.submit_file(market.file([1; 10])).wait().unwrap().done);
}

#[test]
fn no_refusal_is_counted_in_an_answer_while_the_directory_lacks_it() {
    let world = World::new();
    let market = Enrolled::new(&world);
    market.ledgers[0].mandate("hub", Terms { debit: Accounts::range(3, 3), ..any_terms() }).wait().unwrap();
    market.cut_off_the_hub();
    let id = market.escrow.submit_file(market.file([1; 10])).wait().unwrap().id;
    let desk = world.remote(market.escrow.desk().wait().unwrap());
    world.crash(market.home);
    world.heal();
    world.advance(A_WHILE);
    assert!(market.escrow.file(&id).wait().is_err() && desk.file(&id).wait().is_err());
    world.restart(market.home);
    assert_eq!(market.tally(), ([0, 0, 10], true));
}
