//! What a line shows, and how long an ID is kept.

use std::time::Duration;

use super::*;

const DAY: Duration = Duration::from_secs(24 * 3600);

#[test]
fn both_lines_show_the_payer_the_payee_and_the_reference() {
    let world = World::new();
    let market = Market::native(&world);
    let side = |ledger: usize, account| Some(Side { ledger: NAMES[ledger].to_owned(), account });
    let reference = Some("Miete für März".to_owned());
    market.escrow.settle(Settlement { reference: reference.clone(), ..market.swap("x", 5) }).wait().unwrap();
    for ledger in market.ledgers {
        let line = statement(ledger).pop().unwrap();
        assert_eq!((line.payer, line.payee, line.reference), (side(0, 1), side(1, 2), reference.clone()));
    }
    assert_eq!(market.escrow.outcomes(None, None, None).wait().unwrap().rows[1].reference, reference);

    market.exchange("two payees", &[(0, 1, -3), (1, 2, 1), (1, 3, 2)]).wait().unwrap();
    let sides = market.ledgers.map(|it| statement(it).pop().map(|line| (line.payer, line.payee)).unwrap());
    assert_eq!(sides, [(side(0, 1), None), (side(0, 1), side(1, 3))]);
    let long = Settlement { reference: Some("x".repeat(141)), ..market.swap("long", 5) };
    assert!(market.escrow.settle(long).wait().unwrap_err().message().contains("140 bytes"));
}

#[test]
fn ids_of_every_form_are_told_apart_shown_as_given_and_paid_once() {
    let world = World::new();
    let market = Market::native(&world);
    let name = market.escrow.name().wait().unwrap();
    let near = [UUID.to_uppercase(), UUID.replace('-', ""), format!("{UUID}0"), UUID[..16].to_owned()];
    let ids: Vec<_> = near.into_iter().chain([UUID, "a", "a\0"].map(str::to_owned)).collect();
    world.cut(market.hub, market.banks[1]);
    let settling: Vec<_> = ids.iter().map(|id| market.settle(id, 1)).collect();
    world.run();
    let page = |after: Option<Cursor>| market.ledgers[0].holds(after, Some(3)).wait().unwrap();
    let holds = std::iter::successors(Some(page(None)), |last| last.next.clone().map(Some).map(page))
        .flat_map(|it| it.rows);
    assert!(
        holds.map(|hold| (hold.id, hold.escrow)).eq(ids.iter().map(|id| (id.clone(), Some(name.clone()))))
    );
    world.heal();
    settling.into_iter().for_each(|it| assert_eq!(it.wait().unwrap().outcome, Outcome::Committed));

    let spare = market.spare(escrow::run);
    for (id, entry) in ids.iter().zip(&statement(market.ledgers[0])[3..]) {
        assert_eq!((entry.id.as_ref(), entry.escrow.as_ref()), (Some(id), Some(&name)));
        assert_eq!(spare.settle(id, 1).wait().unwrap().outcome, Outcome::Committed);
        assert_eq!(spare.escrow.status(id).wait().unwrap().unwrap().id, *id);
    }
    assert_eq!(market.balances(), [993, 1007]);
}

pub fn dated(world: &World, nth: u32) -> String {
    let ms = world.now().0;
    format!("{:08x}-{:04x}-7000-8000-{nth:012x}", ms >> 16, ms & 0xffff)
}

#[test]
fn a_dated_id_is_forgotten_after_five_days_and_never_paid_again() {
    let world = World::new();
    let market = Market::native(&world);
    let spare = market.spare(escrow::run);
    let old = [(dated(&world, 0), 5), (dated(&world, 1), 5000)];
    let outcomes = old.each_ref().map(|(id, amount)| market.settle(id, *amount).wait());
    market.settle(UUID, 5).wait().unwrap();
    world.advance(4 * DAY);
    market.export();
    for market in [&market, &spare] {
        assert_eq!(
            old.each_ref().map(|(id, amount)| market.settle(id, *amount).wait().unwrap().outcome),
            outcomes.each_ref().map(|it| it.as_ref().unwrap().outcome)
        );
    }
    world.advance(6 * DAY);
    market.export();
    // A clock that is set back brings no ID back.
    world.skew_clock(market.banks[0], -20 * DAY.as_millis() as i64);
    for ((id, amount), market) in
        old.iter().flat_map(|it| [(it, Market { ..market }), (it, market.spare(escrow::run))])
    {
        let refusal = market.settle(id, *amount).wait().unwrap_err().data();
        assert_eq!(
            (refusal, market.outcome(id)),
            (Some(Refusal { code: Cause::TooOld, repeat: false }), None)
        );
    }
    assert!(market.escrow.status(UUID).wait().unwrap().unwrap().pruned);
    spare.settle(UUID, 5).wait().unwrap_err();
    assert_eq!(market.settle(&dated(&world, 0), 5).wait().unwrap().outcome, Outcome::Committed);
    assert_eq!(market.balances(), [985, 1015]);
}

#[test]
fn with_dated_ids_no_store_grows_once_its_rows_are_exported() {
    let world = World::new();
    let market = Market::native(&world);
    let [first, second] = [(); 2].map(|()| {
        let settling: Vec<_> =
            (0..300).map(|nth| market.settle(&dated(&world, nth), [1, 5000][nth as usize % 2])).collect();
        settling.into_iter().for_each(|it| assert!(it.wait().unwrap().applied));
        world.advance(6 * DAY);
        market.export();
        [market.hub, market.banks[0], market.banks[1]].map(|kernel| world.status(kernel).rows.map_entries)
    });
    assert_eq!(first, second);
}

#[test]
fn evidence_names_the_ledger_that_was_slow_and_shows_a_desk_no_terms() {
    let world = World::new();
    let market = Market::native(&world);
    market.settle("quick", 5).wait().unwrap();
    world.cut(market.hub, market.banks[1]);
    let slow = market.settle("slow", 5);
    world.advance(std::time::Duration::from_secs(5));
    world.heal();
    let status = slow.wait().unwrap();
    let [quick, slow] = ["quick", "slow"].map(|id| market.escrow.evidence(id, None).wait().unwrap().unwrap());
    assert_eq!((quick.timeline.len(), slow.status, slow.legs.len()), (0, status, 2));
    let late = slow.timeline.iter().filter(|it| it.step == "reserve" && it.ms >= 5000);
    assert_eq!(Vec::from_iter(late.map(|it| &it.ledger)), [NAMES[1]]);
    let desk = world.remote(market.escrow.desk().wait().unwrap());
    assert_eq!(desk.evidence("slow", None).wait().unwrap().unwrap().legs, []);
}
