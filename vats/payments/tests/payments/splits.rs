//! A member whose accounts from 100 on are at a second ledger, which has a bank of its own.

use crate::{requests::request, *};

const REQUEST: &str = "request~south~x";

pub struct Annex<'w> {
    pub kernel: Kernel,
    pub ledger: Remote<'w, Ledger>,
    pub bank: Remote<'w, Bank>,
}

pub fn split_north<'w>(scheme: &Scheme<'w>) -> Annex<'w> {
    let (world, centre, [kernel]) = (scheme.world, scheme.centre, scheme.world.kernels());
    let ledger = open_ledger(world, scheme.directory, kernel, "EUR");
    ledger.open_accounts(100, 2, OPENING, None).wait().unwrap();
    let bank = world.deploy::<Bank>(kernel, "bank", bank::run, (ledger.reference(),));
    connect(centre.escrow, "annex", ledger);
    centre.escrow.split("north", vec![(100, "annex".to_owned())]).wait().unwrap();
    centre.hub.admit("annex", kernel.address_of("bank")).wait().unwrap();
    bank.join(centre.kernel.address_of("hub")).wait().unwrap();
    scheme.banks[0].set_aliases(vec![alias("di", 100, "Di"), alias("ed", 101, "Ed")]).wait().unwrap();
    Annex { kernel, ledger, bank }
}

fn ask_di(scheme: &Scheme, expires: Time) -> Result<RequestState, String> {
    let terms = Request { payer: "di@north".into(), ..request("x", 5, expires) };
    scheme.banks[1].request(terms).wait().map(|it| it.state).map_err(code)
}

#[test]
fn a_window_nets_each_leg_at_the_ledger_that_has_its_account() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (annex, backups) = (split_north(&scheme), scheme.back_up(HUB));
    scheme.pay(1, "rent", "di@north", 500);
    let part = Return { payment: "rent".into(), account: 100, amount: Some(200), ..Return::default() };
    assert_eq!(fate(annex.bank.return_payment(part).wait()), "committed");
    let window = scheme.centre.hub.close_window(1).wait().unwrap();
    let nets = Vec::from_iter(window.positions.iter().map(|it| (&it.ledger[..], it.net)));
    assert_eq!(nets, [("annex", 300), ("south", -300)]);
    scheme.restore(&backups);
    let netted = annex.bank.window_payments(1, None, None).wait().unwrap().rows;
    assert_eq!(netted.iter().map(|it| it.amount).sum::<i128>(), 300);
    assert_eq!(scheme.centre.hub.close_window(2).wait().unwrap().positions, []);
}

#[test]
fn a_request_goes_to_the_bank_that_has_its_account_and_stays_there() {
    for lost in 0..3 {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let (annex, north, expires) = (split_north(&scheme), scheme.banks[0], scheme.in_an_hour());
        let kernel = [scheme.kernels[0], scheme.kernels[1], annex.kernel][lost];
        let backup = world.backup(kernel);
        // The alias that counts is that of the bank which the request names.
        annex.bank.set_aliases(vec![alias("di", 101, "Another")]).wait().unwrap();
        assert_eq!(ask_di(&scheme, expires), Ok(RequestState::Open));
        north.remove_aliases(vec!["di".to_owned()]).wait().unwrap();
        north.set_aliases(vec![alias("di", 2, "Di")]).wait().unwrap();
        scheme.restore(&[(kernel, backup)]);
        assert_eq!(ask_di(&scheme, expires), Ok(RequestState::Open));
        assert_eq!(fate(annex.bank.accept(100, REQUEST).wait()), "committed");
        assert_eq!(ask_di(&scheme, expires), Ok(RequestState::Paid));
        assert_eq!(north.requests(2, None, None).wait().unwrap().rows, []);
        assert_eq!(scheme.balances()[1], OPENING + 5);
    }
}

#[test]
fn a_request_to_an_account_that_no_bank_has_is_refused() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (annex, hub, expires) = (split_north(&scheme), scheme.centre.hub, scheme.in_an_hour());
    scheme.banks[0].set_aliases(vec![alias("near", 9, "N"), alias("far", 999, "F")]).wait().unwrap();
    for name in ["near", "far"] {
        let terms = Request { payer: format!("{name}@north"), ..request(name, 5, expires) };
        assert_eq!(scheme.banks[1].request(terms).wait().map_err(code), Err("error: no_account".into()));
    }
    hub.expel("annex").wait().unwrap();
    assert_eq!(ask_di(&scheme, expires), Err("error: no_bank".into()));
    hub.admit("annex", annex.kernel.address_of("bank")).wait().unwrap();
    assert_eq!(ask_di(&scheme, expires), Ok(RequestState::Open));
}

#[test]
fn a_split_off_account_pays_its_neighbour_by_the_members_name() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let annex = split_north(&scheme);
    let (rent, backup) = (Order { account: 100, ..order("x", "ed@north", 5) }, world.backup(annex.kernel));
    assert_eq!(fate(annex.bank.pay(&rent).wait()), "committed");
    scheme.restore(&[(annex.kernel, backup)]);
    assert_eq!(fate(annex.bank.pay(&rent).wait()), "committed");
    assert_eq!([100, 101].map(|it| annex.ledger.balance(it).wait().unwrap().balance), [995, 1005]);
}

#[test]
fn the_first_bank_disowns_nothing_that_the_second_has_paid() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (annex, north) = (split_north(&scheme), scheme.banks[0]);
    let rent = Order { account: 100, ..order("x", "bo@south", 5) };
    assert_eq!(fate(annex.bank.pay(&rent).wait()), "committed");
    let queue = Some(Queueing { deadline: scheme.in_an_hour(), priority: 0 });
    assert_eq!(fate(north.pay(Order { queue, amount: 6, ..rent }).wait()), "error: paid_before");
    assert_eq!(north.payment(100, "x", None).wait().map_err(code), Err("error: paid_before".into()));
    assert_eq!(fate(north.cancel(100, "x").wait()), "error: paid_before");
}

#[test]
fn a_paid_order_is_not_called_queued_though_its_line_names_the_payees_ledger_otherwise() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let annex = split_north(&scheme);
    let backup = world.backup(annex.kernel);
    let queue = |id, amount, priority| {
        let queue = Some(Queueing { deadline: scheme.in_an_hour(), priority });
        fate(annex.bank.pay(Order { account: 100, queue, ..order(id, "ed@north", amount) }).wait())
    };
    queue("paid", 5, 0);
    world.advance(A_WHILE);
    assert_eq!([queue("paid", 5, 0), queue("short", 5000, 9)], ["committed", "queued"]);
    scheme.restore(&[(annex.kernel, backup)]);

    let listed = annex.bank.queued(100, None, None).wait().unwrap().rows;
    let listed = Vec::from_iter(listed.iter().map(|it| &it.id[..]));
    assert_eq!((&listed[..], &queue("paid", 5, 0)[..]), (&["short"][..], "committed"));
    assert_eq!(queue("paid", 6, 0), "error: paid_before");
    assert_eq!(annex.ledger.balance(101).wait().unwrap().balance, OPENING + 5);
}
