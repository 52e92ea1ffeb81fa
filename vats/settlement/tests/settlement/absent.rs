//! A bank pays within itself while another kernel is away.

use std::time::Duration;

use crate::{
    beside::beside,
    by_name::{members_at, pay},
    recovery::*,
    *,
};

#[test]
fn the_directory_stands_in_for_the_only_witness_and_a_restore_loses_nothing() {
    for has_revoked in [false, true] {
        let world = World::new();
        let market = beside(&world);
        let backups = back_up(&world, &[market.hub]);
        match has_revoked {
            true => _ = market.ledgers[1].revoke_mandate("hub").wait().unwrap(),
            false => world.cut(market.hub, market.banks[1]),
        }
        // The second comes once the link has been down for longer than a question waits.
        for (id, amount, outcome) in [("x", 10, Outcome::Committed), ("short", 5000, Outcome::Refunded)] {
            let settling = market.escrow.settle(market.inside(id, amount));
            world.advance(Duration::from_millis(1100));
            assert_eq!(settling.poll().map(|it| it.unwrap().outcome), Some(outcome), "{id}");
            world.advance(3 * A_WHILE);
        }
        restore(&world, &backups);
        world.heal();
        world.advance(3 * A_WHILE);
        assert_eq!(
            ["x", "short"].map(|id| market.outcome(id)),
            [Outcome::Committed, Outcome::Refunded].map(Some)
        );
        assert_eq!(market.balances()[0], 990);
        market.assert_nothing_frozen();
    }
}

#[test]
fn the_log_takes_no_more_facts_once_a_ledger_does() {
    for has_revoked in [false, true] {
        let world = World::new();
        let market = beside(&world);
        market.with_third();
        match has_revoked {
            true => _ = market.ledgers[1].revoke_mandate("hub").wait().unwrap(),
            false => world.cut(market.hub, market.banks[1]),
        }
        let acts_after = |id: &str| {
            market.escrow.settle(market.inside(id, 1)).wait().unwrap();
            world.advance(A_WHILE);
            market.directory.parties(None, None).wait().unwrap().rows.iter().map(|it| it.acts).sum::<u64>()
        };
        assert_eq!([acts_after("first"); 2], ["second", "third"].map(acts_after));
    }
}

#[test]
fn a_member_that_has_paid_no_other_pays_within_itself_while_the_directory_is_away() {
    let world = World::new();
    let [bank, second, third, home] = world.kernels();
    let all @ [(ledger, escrow, own), _, (willing, ..)] = members_at(&world, [bank, second, third]);
    world.deploy::<Directory>(home, "directory", directory::run, ());
    for (ledger, escrow, _) in all {
        ledger.enrol(home.address_of("directory"), None).wait().unwrap();
        escrow.enrol(home.address_of("directory"), None).wait().unwrap();
    }
    willing.accept_members(Some(100), None).wait().unwrap();
    escrow.pay_by_name(true).wait().unwrap();
    let backups = back_up(&world, &[bank]);
    assert_eq!(pay(escrow, "first", [own, own], 1), Ok(None));

    world.crash(home);
    let legs = vec![Leg::new(own, 1, -10), Leg::new(own, 2, 10)];
    let settling = escrow.settle(Settlement::new("second", legs));
    world.advance(Duration::from_secs(2));
    assert_eq!(settling.poll().map(|it| it.unwrap().outcome), Some(Outcome::Committed));

    restore(&world, &backups);
    world.restart(home);
    world.advance(3 * A_WHILE);
    assert_eq!(ledger.balance(1).wait().unwrap().balance, OPENING - 11);
}
