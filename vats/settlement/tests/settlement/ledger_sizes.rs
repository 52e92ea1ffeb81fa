//! No size or history of tries traps a ledger.

use vatkeep_sdk::prelude::{Duration, Time};
use vatkeep_settlement::wire::{End, Item, Objection, Share};

use crate::{ledger_rules::*, recovery::*, *};

/// Long, as a client may make them.
fn long_share(number: u64, account: u64, amount: i64, sealed: usize) -> Share {
    let (reference, sealed) = (Some("r".repeat(140)), vec![7; sealed].into());
    Share { reference, sealed, ..share(&format!("{number:0100}"), account, amount) }
}

fn offer(number: u64, share: Share) -> Item<'static> {
    Item::Reserve { number, share, timeout_ms: Some(1 << 30), is_firm: true, may_wait: true, memo: &[] }
}

/// An escrow that sends just what the test says, and can give no book.
fn sender<'w>(market: &Enrolled<'w>) -> (String, Remote<'w, Stranger>) {
    let (kernel, stranger) = market.stranger("escrow");
    market.ledgers[0].share_mandate("hub", vec![kernel.address_of("escrow")]).wait().unwrap();
    join(stranger, "sender");
    (kernel.address_of("escrow"), stranger)
}

fn all_holds(ledger: Remote<'_, Ledger>) -> Vec<OpenHold> {
    let (mut holds, mut after) = (Vec::new(), None);
    loop {
        let page = ledger.holds(&after, None).wait().unwrap();
        holds.extend(page.rows);
        after = page.next;
        if after.is_none() {
            return holds;
        }
    }
}

fn prune(ledger: Remote<'_, Ledger>) {
    let mut page = ledger.statement(None, None).wait().unwrap();
    while page.more == Some(true) {
        page = ledger.statement(&page.next, None).wait().unwrap();
    }
    while !ledger.prune(page.next.as_ref().unwrap()).wait().unwrap().done {}
}

/// Tries lie scattered over many rows, which are each a fair part of what a crank may read.
fn mix(seed: u64) {
    let (world, mut random) = (World::with_small_limits(), fastrand::Rng::with_seed(seed));
    let market = Enrolled::new(&world);
    let (ledger, (address, stranger)) = (market.ledgers[0], sender(&market));
    ledger.keep_for(0).wait().unwrap();
    let (mut next, mut open, mut offered) = (1, Vec::<(u64, bool)>::new(), 0);
    for step in 0..150 {
        match random.u8(..12) {
            0..5 => {
                let (count, sealed) = [(60, 100), (5, 3000), (1, 20_000)][random.usize(..3)];
                let is_offer = random.bool() && offered + count <= OPENING;
                let items = (next..next + count as u64).map(|number| match is_offer {
                    true => offer(number, long_share(number, 1, -1, sealed)),
                    false => reserve(number, long_share(number, 2, 1, sealed), Some(1 << 30)),
                });
                assert!(send(stranger, &Vec::from_iter(items)).is_empty());
                open.extend((next..next + count as u64).map(|number| (number, is_offer)));
                (next, offered) = (next + count as u64, offered + count * i64::from(is_offer));
            }
            5 | 6 if !open.is_empty() => {
                let from = random.usize(..open.len());
                let ending = Vec::from_iter(open.drain(from..open.len().min(from + 4)));
                offered -= ending.iter().filter(|it| it.1).count() as i64;
                let how = |is_offer| if is_offer { End::Dropped } else { End::Committed };
                let ends =
                    Vec::from_iter(ending.iter().map(|&(number, is_offer)| end(number, how(is_offer))));
                // Each may be repeated.
                assert!(send(stranger, &ends).is_empty() && send(stranger, &ends).is_empty());
            }
            7 => {
                // One is short only for the offers, and the others whatever becomes of those.
                let amounts = [OPENING + 1; 20].into_iter().chain((offered > 0).then_some(OPENING));
                let items = (next..)
                    .zip(amounts)
                    .map(|(it, amount)| reserve(it, long_share(it, 1, -amount, 0), Some(9)));
                let objections = send(stranger, &Vec::from_iter(items));
                let is_final =
                    Vec::from_iter(objections.iter().map(|it| matches!(it.1, Objection::Declined(_))));
                assert_eq!(
                    is_final,
                    Vec::from_iter([true; 20].into_iter().chain((offered > 0).then_some(false)))
                );
                next += 21;
            }
            8 if !open.is_empty() => {
                let (number, is_offer) = open[random.usize(..open.len())];
                assert_eq!(ledger.is_incoming(2, format!("{number:0100}")).wait(), Ok(Some(!is_offer)));
                assert_eq!(
                    ledger.bar_payments(vec![(step.to_string(), Time(step), 0)]).wait(),
                    Ok(vec![false])
                );
                let mut page = ledger.unended(None).wait().unwrap();
                while page.next.is_some() {
                    page = ledger.unended(page.next).wait().unwrap();
                }
            }
            9 => prune(ledger),
            10 => world.skew_clock(market.banks[0], random.i64(-100_000..100_000)),
            _ => {
                // Its own pages, and its last try.
                [10, 11, 12]
                    .iter()
                    .for_each(|nth| _ = stranger.carry_out(Deed::Other(*nth, "east".into(), 0)).wait());
                stranger.carry_out(Deed::Join(0, "east".into(), "sender".into(), true)).wait().unwrap();
                market.pay(&step.to_string(), 0);
            }
        }
    }
    let holds = all_holds(ledger);
    assert_eq!(holds.len(), open.len(), "seed {seed}");

    ledger.gone(&address).wait().unwrap();
    let backups = back_up(&world, &market.banks[..1]);
    let mut resolved = Vec::from_iter((0..20).map(|_| holds[random.usize(..holds.len())].hold));
    for hold in &resolved {
        assert_eq!(ledger.resolve(hold, Decision::Release, "by hand").wait().map(|it| it.hold), Ok(*hold));
    }
    restore(&world, &backups);
    resolved.sort_unstable();
    resolved.dedup();
    assert!(recovery(ledger).open, "seed {seed}");
    assert_eq!(all_holds(ledger).len(), open.len() - resolved.len(), "seed {seed}");
    prune(ledger);
}

#[test]
fn no_mix_of_tries_listings_prunes_and_restores_traps_a_ledger() {
    (0..6).for_each(mix);
}

#[test]
fn any_amount_may_be_done_while_a_ledger_waits_for_its_operator_and_outlasts_the_next_restore() {
    let world = World::with_small_limits();
    let market = Enrolled::new(&world);
    let ledger = market.ledgers[0];
    let open = |nth: u64| {
        ledger.open_listed(Vec::from_iter((0..300).map(|it| (1 << 60 | nth << 20 | it, Some(1 << 40)))))
    };
    ledger.gone("directory").wait().unwrap();
    restore(&world, &back_up(&world, &market.banks[..1]));
    let empty = back_up(&world, &market.banks[..1]);
    (0..100).for_each(|nth| _ = open(nth).wait().unwrap());
    let opening = ledger.open_without("directory");
    // It must come after all the others, though they have yet to be moved into the log.
    let freezing = ledger.freeze(1 << 60 | 99 << 20, None);
    assert!(opening.wait().is_ok() && freezing.wait().is_ok());
    market.enrol(ledger, None);
    restore(&world, &empty);
    market.enrol(ledger, None);
    world.advance(A_WHILE);
    assert!(recovery(ledger).open, "{:?}", recovery(ledger));
    assert_eq!(ledger.summary().wait().unwrap().accounts, 30_003);
    assert_eq!(ledger.controls(1 << 60 | 99 << 20).wait().unwrap().frozen, Some(Freeze::All));
}

#[test]
fn any_number_of_mandates_follow_the_acceptance() {
    let world = World::with_small_limits();
    let market = Enrolled::new(&world);
    let ledger = market.ledgers[0];
    ledger.accept_members(Some(1), None).wait().unwrap();
    (0..70).for_each(|_| _ = market.stranger("escrow").1.carry_out(Deed::Claim).wait());
    ledger.accept_members(Some(2), None).wait().unwrap();
    let mandates = ledger.mandates(None, None).wait().unwrap().rows;
    assert_eq!(mandates.iter().filter(|it| it.terms.limit == 2).count(), 70);
}

#[test]
fn a_companion_drops_any_notes_and_the_directory_takes_the_log_that_is_left() {
    let world = World::with_small_limits();
    let market = Enrolled::new(&world);
    let ledger = market.ledgers[0];
    ledger.keep_for(0).wait().unwrap();
    (0..300).for_each(|id| ledger.note(id, vatkeep_sdk::Bytes::from(vec![1; 10_000])).wait().unwrap());
    ledger.gone("directory").wait().unwrap();
    (0..6).for_each(|nth| ledger.drop_notes(Vec::from_iter(50 * nth..50 * (nth + 1))).wait().unwrap());
    for _ in 0..2 {
        world.advance(A_WHILE);
        prune(ledger);
    }
    // It still has all the old pages, and is sent one in their place.
    market.enrol(ledger, None);
    assert!(market.directory.parties(None, None).wait().unwrap().rows.iter().all(|it| it.whole));
}

#[test]
fn another_escrows_long_rows_stop_no_connection_and_no_prune() {
    let world = World::with_small_limits();
    let market = Enrolled::new(&world);
    market.pay("x", 1);
    let (_, stranger) = sender(&market);
    send(stranger, &[reserve(1, long_share(1, 2, 1, 20_000), Some(1 << 30))]);
    for it in 2..30 {
        send(stranger, &[reserve(it, long_share(it, 2, 1, 20_000), Some(1 << 30)), end(it, End::Refunded)]);
    }
    market.connect(market.escrow);
    market.ledgers[0].keep_for(0).wait().unwrap();
    prune(market.ledgers[0]);
}

#[test]
fn a_page_of_a_report_has_few_wide_tries() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (_, stranger) = sender(&market);
    let wide = |number| reserve(number, Share { leg_count: 500, ..share("x", 2, 1) }, Some(1 << 30));
    send(stranger, &Vec::from_iter((1..=100).map(wide)));
    let told = stranger.carry_out(Deed::Other(11, "east".into(), 0)).wait().unwrap();
    assert!(told.starts_with("Ok(") && told.split(',').count() < 30, "{told}");
}

#[test]
fn a_listing_of_payments_on_hold_ends_however_fast_new_ones_come() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let (ledger, (_, stranger)) = (market.ledgers[0], sender(&market));
    let hold = |nth: u64| {
        let numbers = 150 * nth + 1..=150 * (nth + 1);
        send(stranger, &Vec::from_iter(numbers.map(|it| reserve(it, share("x", 2, 1), Some(1 << 30)))));
    };
    hold(0);
    let first = ledger.unended(None).wait().unwrap();
    hold(1);
    assert_eq!(ledger.unended(Some(first.next.unwrap())).wait().unwrap().next, None);
}

#[test]
fn the_offers_that_an_earlier_version_held_are_counted_by_the_upgrade() {
    let world = sandboxed();
    let market = Enrolled::of(Market::new(&world, escrow::run, LEDGER_0_7));
    let (ledger, (_, stranger)) = (market.ledgers[0], market.stranger("escrow"));
    ledger.mandate("member:k4", any_terms()).wait().unwrap();
    join(stranger, "sender");
    ledger.open_accounts(9, 1, 2000, None).wait().unwrap();
    for first in [1, 501, 1001] {
        send(stranger, &Vec::from_iter((first..first + 500).map(|it| offer(it, long_share(it, 9, -1, 0)))));
    }
    send(stranger, &[reserve(1501, share("plain", 9, -500), Some(1 << 30))]);
    world.upgrade(market.banks[0], "ledger", vatkeep_vats::LEDGER, ()).unwrap();
    world.advance(Duration::from_secs(1));
    let is_final = |number: u64, amount: i64| {
        let objections = send(stranger, &[reserve(number, long_share(number, 9, -amount, 0), Some(9))]);
        matches!(objections[0].1, Objection::Declined(_))
    };
    assert_eq!([is_final(2000, 1500), is_final(2001, 1501)], [false, true]);
    send(stranger, &[end(1, End::Committed)]);
    assert_eq!([is_final(2002, 1499), is_final(2003, 1500)], [false, true]);
}
