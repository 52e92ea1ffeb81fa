//! A hub's authority follows addresses, never names.

use vatkeep_testkit::Program;

use crate::*;

mod mole;

/// Members whose ledgers share their mandates with two linked hubs, which have admitted and connected no one.
struct Open<'w> {
    directory: Kernel,
    centres: [(Kernel, Remote<'w, Escrow>, Remote<'w, Hub>); 2],
    members: [(Kernel, Remote<'w, Ledger>, Remote<'w, Bank>); 4],
}

/// The members' own.
const KERNEL_NAMES: [&str; 4] = ["k3", "k4", "k5", "k6"];
/// Each bank's alias leads to this account plus its place, and every ledger has them all.
const SHOPS: u64 = 10;

impl<'w> Open<'w> {
    fn new(world: &'w World) -> Self {
        let ([directory], hub_kernels, kernels) = (world.kernels(), world.kernels::<2>(), world.kernels());
        world.deploy::<settlement::Directory>(directory, "directory", settlement::directory::run, ());
        let centres = hub_kernels.map(|kernel| centre_at(world, directory, kernel, hub::run));
        let members = kernels.map(|kernel| {
            let ledger = open_ledger(world, directory, kernel, "EUR");
            ledger.open_accounts(SHOPS, 4, 0, None).wait().unwrap();
            let terms = Terms { debit: Accounts::all(), credit: None, limit: u64::MAX };
            ledger.mandate("hub", terms).wait().unwrap();
            ledger
                .share_mandate("hub", hub_kernels.map(|it| it.address_of("escrow")).to_vec())
                .wait()
                .unwrap();
            (kernel, ledger, world.deploy::<Bank>(kernel, "bank", bank::run, (ledger.reference(),)))
        });
        for (place, (.., bank)) in (0..).zip(members) {
            bank.set_aliases(vec![alias("shop", SHOPS + place, "Shop")]).wait().unwrap();
        }
        let open = Self { directory, centres, members };
        centres.iter().for_each(|(.., hub)| hub.link(open.hubs()).wait().unwrap());
        open
    }

    fn hubs(&self) -> Vec<String> {
        self.centres.map(|it| it.0.address_of("hub")).to_vec()
    }

    fn enlist(&self, member: usize, hub: usize) -> Result<(), String> {
        self.members[member].2.enlist(&self.hubs()[hub], None, None).wait().map_err(code)
    }

    fn admit(&self, hub: usize, name: &str, member: usize) -> Result<(), String> {
        self.centres[hub].2.admit(name, self.members[member].0.address_of("bank")).wait().map_err(code)
    }

    fn connect(&self, hub: usize, name: &str, member: usize) -> Result<(), String> {
        self.centres[hub].1.connect_at(name, self.members[member].0.address_of("EUR")).wait().map_err(code)
    }

    fn gain(&self, member: usize, account: u64) -> i64 {
        self.members[member].1.balance(account).wait().unwrap().balance
            - if account < SHOPS { OPENING } else { 0 }
    }
}

fn centre_at(
    world: &World,
    directory: Kernel,
    kernel: Kernel,
    hub: impl Program,
) -> (Kernel, Remote<'_, Escrow>, Remote<'_, Hub>) {
    let escrow = world.deploy::<Escrow>(kernel, "escrow", settlement::escrow::run, ());
    escrow.enrol(directory.address_of("directory"), None).wait().unwrap();
    (kernel, escrow, world.deploy::<Hub>(kernel, "hub", hub, (escrow.reference(),)))
}

fn alarms(world: &World, kernel: Kernel) -> Vec<(String, u64)> {
    world.status(kernel).alarms.into_iter().map(|alarm| (alarm.name, alarm.count)).collect()
}

#[test]
fn whatever_names_are_given_a_bank_pays_from_is_paid_to_and_is_told_of_only_its_own_ledger() {
    let mut payments = 0;
    for seed in 0..24 {
        let (world, mut random) = (World::new(), fastrand::Rng::with_seed(seed));
        let (open, mut paid) = (Open::new(&world), [0; 4]);
        let mut backups = open.centres.map(|it| world.backup(it.0));
        open.centres.iter().for_each(|it| it.2.admit_members(seed % 2 == 0).wait().unwrap());
        for step in 0..150 {
            let (place, member) = (random.usize(..2), random.usize(..4));
            let ((kernel, escrow, hub), bank) = (open.centres[place], open.members[member].2);
            let name = KERNEL_NAMES[if random.bool() { member } else { random.usize(..4) }];
            match random.usize(..24) {
                0..4 => _ = open.admit(place, name, member),
                4..6 => _ = open.connect(place, name, member),
                6..9 => _ = open.enlist(member, place),
                9..12 => bank.join(&open.hubs()[place]).wait().unwrap(),
                12 => _ = bank.join_scheme(&open.hubs()[place], open.hubs()).wait(),
                13 if random.bool() => hub.expel(name).wait().unwrap(),
                14 if random.usize(..4) == 0 => escrow.disconnect(name).wait().unwrap(),
                15 => backups[place] = world.backup(kernel),
                16 if random.bool() => {
                    world.restore(kernel, &backups[place]);
                    world.advance(A_WHILE);
                }
                _ => {
                    let (id, to) = (format!("p{step}"), KERNEL_NAMES[random.usize(..4)]);
                    let order = if random.bool() {
                        order(&id, &format!("shop@{to}"), 1)
                    } else {
                        order_to(&id, to, 2, 1)
                    };
                    paid[member] += i64::from(fate(bank.pay(order).wait()) == "committed");
                }
            }
        }
        world.advance(A_WHILE);
        let mut nets = Vec::new();
        for member in 0..4 {
            assert_eq!(open.gain(member, 1), -paid[member], "seed {seed}: member {member}");
            let shops = [0, 1, 2, 3].map(|it| open.gain(member, SHOPS + it));
            assert_eq!(shops.iter().sum::<i64>(), shops[member], "seed {seed}: member {member}");
            nets.push(i128::from(shops[member] + open.gain(member, 2) - paid[member]));
        }
        let positions = open.centres[0].2.close_window(1).wait().unwrap().positions;
        for Position { ledger, net, .. } in &positions {
            let (name, home) = ledger.split_once('@').unzip();
            let homes =
                open.centres.map(|it| it.1.homes_of(vec![name.unwrap_or(ledger).to_owned()]).wait().unwrap());
            let mut homes = Vec::from_iter(homes.into_iter().flatten().flatten());
            homes.retain(|it| home.is_none_or(|home| home == it));
            homes.dedup();
            assert!(homes.len() == 1 || home.is_none(), "seed {seed}: {ledger} has {net} at {homes:?}");
        }
        for (member, (.., bank)) in open.members.iter().enumerate() {
            let Ok(window) = bank.window(Some(1)).wait() else { continue };
            let listed = bank.window_payments(1, None, Some(1000)).wait().unwrap().rows;
            let sums: [i128; 2] =
                [window.positions.iter().map(|it| it.net).sum(), listed.iter().map(|it| it.amount).sum()];
            assert_eq!(sums, [nets[member]; 2], "seed {seed}: member {member}");
        }
        payments += paid.iter().sum::<i64>();
    }
    assert!(payments > 100, "{payments}");
}

#[test]
fn a_name_or_a_bank_that_is_taken_is_refused_and_nothing_changes() {
    let world = World::new();
    let (open, refused) = (Open::new(&world), Err("error: not_allowed".to_owned()));
    let hub = open.centres[0].2;
    hub.admit_members(true).wait().unwrap();
    open.enlist(0, 0).unwrap();
    open.connect(0, "k4", 2).unwrap();
    let members = hub.members(None, None).wait().unwrap();
    assert_eq!(
        [open.enlist(1, 0), open.admit(0, "k3", 1), open.admit(0, "new", 0)],
        [(); 3].map(|()| refused.clone())
    );
    let named = open.members[3].2.enlist(&open.hubs()[0], None, Some("other".into()));
    assert_eq!(
        (named.wait().map_err(code), hub.members(None, None).wait().unwrap()),
        (refused.clone(), members)
    );
    hub.expel("k3").wait().unwrap();
    assert_eq!([open.admit(0, "new", 0), open.admit(0, "k3", 0)], [refused.clone(), Ok(())]);

    // Nor does another hub of the scheme connect it.
    open.admit(1, "new", 0).unwrap();
    open.admit(1, "k3", 1).unwrap();
    assert_eq!([open.enlist(0, 1), open.enlist(1, 1)], [refused.clone(), refused]);
}

#[test]
fn two_ledgers_that_hubs_have_under_one_name_have_a_position_each() {
    let world = World::new();
    let open = Open::new(&world);
    for (hub, name, member) in [(0, "one", 0), (1, "one", 1), (0, "two", 2), (1, "two", 2)] {
        open.connect(hub, name, member).unwrap();
        open.admit(hub, name, member).unwrap();
        open.members[member].2.join(&open.hubs()[hub]).wait().unwrap();
    }
    for (member, amount) in [(0, 5), (1, 7)] {
        assert_eq!(fate(open.members[member].2.pay(order_to("x", "two", 2, amount)).wait()), "committed");
    }
    let positions = open.centres[0].2.close_window(1).wait().unwrap().positions;
    let at = |member: usize| format!("one@{}", open.members[member].0.address_of("EUR"));
    let positions = Vec::from_iter(positions.into_iter().map(|it| (it.ledger, it.net)));
    assert_eq!(positions, [(at(0), -5), (at(1), -7), ("two".into(), 12)]);
}

#[test]
fn a_bank_that_any_hub_has_expelled_is_admitted_by_none_for_the_asking() {
    for (has_come, expeller) in [(false, 0), (false, 1), (true, 0)] {
        let world = World::new();
        let (open, refused) = (Open::new(&world), Err("error: not_allowed".to_owned()));
        open.centres.iter().for_each(|it| it.2.admit_members(true).wait().unwrap());
        let (kernel, _, hub) = open.centres[expeller];
        let backup = world.backup(kernel);
        has_come.then(|| open.enlist(0, 0).unwrap());
        hub.expel("k3").wait().unwrap();
        assert_eq!(open.enlist(0, 1), refused);
        world.restore(kernel, &backup);
        world.advance(A_WHILE);
        assert_eq!([open.enlist(0, 0), open.enlist(0, 1)], [refused.clone(), refused]);
        world.crash(open.centres[0].0);
        assert_ne!(open.enlist(0, 1), Ok(()));
        open.admit(1, "k3", 0).unwrap();
        assert_eq!(open.enlist(0, 1), Ok(()));
    }
}

#[test]
fn once_any_hub_has_expelled_a_bank_it_pays_only_where_an_operator_has_admitted_it() {
    let (mut stopped, mut paid) = (0, 0);
    for seed in 0..24 {
        let (world, mut random) = (World::new(), fastrand::Rng::with_seed(seed));
        let open = Open::new(&world);
        open.centres.iter().for_each(|it| it.2.admit_members(true).wait().unwrap());
        let backups = open.centres.map(|it| world.backup(it.0));
        open.enlist(3, 0).and(open.enlist(3, 1)).unwrap();
        let (mut is_chosen, mut is_expelled) = ([[false; 2]; 3], [false; 3]);
        for step in 0..40 {
            let (place, member) = (random.usize(..2), random.usize(..3));
            let ((kernel, _, hub), name) = (open.centres[place], KERNEL_NAMES[member]);
            match random.usize(..12) {
                0..3 => _ = open.enlist(member, place),
                3 => is_chosen[member][place] = open.admit(place, name, member).is_ok(),
                4 | 5 => {
                    if random.bool() {
                        world.cut(open.centres[0].0, open.centres[1].0);
                        assert_eq!(hub.expel(name).wait().map_err(code), Err("later: unavailable".into()));
                        world.heal();
                    }
                    hub.expel(name).wait().unwrap();
                    (is_chosen[member][place], is_expelled[member]) = (false, true);
                }
                6 => {
                    world.restore(kernel, &backups[place]);
                    world.advance(A_WHILE);
                }
                _ => {
                    let (bank, is_let_in) = (open.members[member].2, open.enlist(member, place).is_ok());
                    bank.join(&open.hubs()[place]).wait().unwrap();
                    let order = order_to(&format!("p{step}"), KERNEL_NAMES[3], 2, 1);
                    let has_paid = fate(bank.pay(order).wait()) == "committed";
                    if is_chosen[member][place] || !is_expelled[member] {
                        assert!(is_let_in && has_paid, "seed {seed}, step {step}");
                        paid += 1;
                    } else {
                        assert!(!is_let_in && !has_paid, "seed {seed}, step {step}");
                        stopped += 1;
                    }
                }
            }
        }
    }
    assert!(stopped > 50 && paid > 50, "{stopped} and {paid}");
}

#[test]
fn an_upgraded_hub_stops_wrong_pairs_and_knows_a_renamed_banks_windows() {
    let world = crate::left_by_0_6::sandboxed();
    let (open, [kernel]) = (Open::new(&world), world.kernels());
    let (_, escrow, hub) =
        centre_at(&world, open.directory, kernel, &include_bytes!("../0.7.0/hub.wasm")[..]);
    let admit =
        |name, member: usize| hub.admit(name, open.members[member].0.address_of("bank")).wait().unwrap();
    let pay = |member: usize, id, to| fate(open.members[member].2.pay(order_to(id, to, 2, 5)).wait());
    for (name, member) in [("a", 0), ("b", 1), ("c", 2), ("renamed", 2)] {
        connect(escrow, name, open.members[member].1);
        open.members[member].2.join(kernel.address_of("hub")).wait().unwrap();
    }
    [("b", 0), ("a", 1), ("c", 2)].into_iter().for_each(|(name, member)| admit(name, member));
    assert_eq!(pay(2, "before", "a"), "committed");
    admit("renamed", 2);
    assert_eq!(pay(2, "after", "b"), "committed");

    world.upgrade(kernel, "hub", hub::run, ()).unwrap();
    world.advance(10 * A_WHILE);
    assert_eq!(alarms(&world, kernel), [("wrong_ledger".into(), 2)]);
    assert_eq!(pay(0, "x", "c"), "later: unavailable");
    assert_eq!(fate(open.members[2].2.pay(order("y", "shop@a", 1)).wait()), "later: unavailable");
    hub.close_window(1).wait().unwrap();
    let renamed = open.members[2].2;
    assert_eq!(renamed.window(Some(1)).wait().unwrap().positions.iter().map(|it| it.net).sum::<i128>(), -10);
    assert_eq!(renamed.window_payments(1, None, None).wait().unwrap().rows.len(), 2);

    [("a", 0), ("b", 1)].into_iter().for_each(|(name, member)| admit(name, member));
    assert_eq!((pay(0, "x", "c"), alarms(&world, kernel)), ("committed".into(), vec![]));
    assert_eq!([0, 1].map(|it| open.gain(it, 1)), [-5, 0]);
}

#[test]
fn a_queued_payment_has_its_deadline_at_the_escrow_and_not_just_the_time_that_was_left() {
    for is_late in [false, true] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let (kernel, queue) =
            (scheme.centre.kernel, Some(Queueing { deadline: world.now() + A_WHILE, priority: 0 }));
        world.cut(kernel, scheme.kernels[1]);
        scheme.banks[0].pay(Order { queue, ..order_to("x", "south", 1, 5) });
        world.advance(Duration::from_secs(1));
        assert_eq!(scheme.ledgers[0].balance(1).wait().unwrap().held, 5);
        // No timeout counts this, as none counts the time before the escrow has the payment.
        world.skew_clock(kernel, if is_late { 30_000 } else { 0 });
        world.heal();
        world.advance(2 * A_WHILE);
        let fate = fate(scheme.banks[0].payment(1, "x", None).wait().map(Option::unwrap));
        assert_eq!(fate, if is_late { "refunded expired" } else { "committed" });
    }
}

#[test]
fn a_kernels_second_bank_cannot_pay_from_the_first_ones_ledger_and_can_be_given_its_own_name() {
    for (is_connected, is_away) in [(true, false), (true, true), (false, false)] {
        let world = World::new();
        let open = Open::new(&world);
        let ((centre, escrow, hub), kernel) = (open.centres[0], open.members[0].0);
        let ledger = open_ledger(&world, open.directory, kernel, "SEK");
        let bank = world.deploy::<Bank>(kernel, "second", bank::run, (ledger.reference(),));
        bank.set_aliases(vec![alias("shop", 3, "Shop")]).wait().unwrap();
        let admit = |name| hub.admit(name, kernel.address_of("second")).wait().map_err(code);
        [bank, open.members[1].2].iter().for_each(|it| it.join(&open.hubs()[0]).wait().unwrap());
        open.admit(0, "payee", 1).and(open.connect(0, "payee", 1)).unwrap();
        connect(escrow, "second", ledger);
        is_connected.then(|| open.connect(0, "first", 0).unwrap());
        is_away.then(|| world.cut(centre, kernel));
        let is_admitted = admit("first").is_ok();
        world.heal();
        (!is_connected).then(|| open.connect(0, "first", 0).unwrap());

        let stopped = if is_admitted { "later: unavailable" } else { "error: not_allowed" };
        assert_eq!(fate(bank.pay(order_to("x", "payee", 2, 5)).wait()), stopped);
        assert_ne!(fate(open.members[1].2.pay(order("y", "shop@first", 5)).wait()), "committed");
        assert_eq!((is_admitted, open.gain(0, 1), open.gain(0, 3)), (is_away || !is_connected, 0, 0));
        assert_eq!(alarms(&world, centre).len(), usize::from(is_admitted));

        admit("second").unwrap();
        assert_eq!(fate(bank.pay(order_to("z", "second", 2, 5)).wait()), "committed");
        assert_eq!(
            (ledger.balance(1).wait().unwrap().balance, alarms(&world, centre)),
            (OPENING - 5, vec![])
        );
    }
}

#[test]
fn a_second_bank_that_0_7_admitted_is_stopped_in_whatever_order_the_vats_are_upgraded() {
    use crate::left_by_0_7::{BANK, ESCROW, HUB_MODULE};
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    for (order, pays_at_once) in orders.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let world = crate::left_by_0_6::sandboxed();
        let (open, [centre]) = (Open::new(&world), world.kernels());
        let escrow = world.deploy::<Escrow>(centre, "escrow", ESCROW, ());
        escrow.enrol(open.directory.address_of("directory"), None).wait().unwrap();
        let hub = world.deploy::<Hub>(centre, "hub", HUB_MODULE, (escrow.reference(),));
        let kernel = open.members[0].0;
        let ledger = open_ledger(&world, open.directory, kernel, "SEK");
        let second = world.deploy::<Bank>(kernel, "second", BANK, (ledger.reference(),));
        connect(escrow, "first", open.members[0].1);
        connect(escrow, "payee", open.members[1].1);
        hub.admit("first", kernel.address_of("second")).wait().unwrap();
        hub.admit("payee", open.members[1].0.address_of("bank")).wait().unwrap();
        [second, open.members[1].2].iter().for_each(|it| it.join(centre.address_of("hub")).wait().unwrap());

        for step in order {
            world.advance(Duration::from_secs(5));
            match step {
                0 => world.upgrade(centre, "escrow", vatkeep_vats::ESCROW, ()).unwrap(),
                1 => world.upgrade(centre, "hub", hub::run, ()).unwrap(),
                _ => world.upgrade(kernel, "second", vatkeep_vats::BANK, ()).unwrap(),
            };
        }
        // It is stopped with no call, and before any that comes at once.
        if !pays_at_once {
            world.advance(Duration::from_secs(5));
        } else {
            assert_eq!(
                fate(second.pay(order_to("w", "payee", 2, 5)).wait()),
                "later: unavailable",
                "{order:?}"
            );
        }
        assert_eq!(alarms(&world, centre), [("wrong_ledger".into(), 1)], "{order:?}");
        assert_eq!(fate(second.pay(order_to("x", "payee", 2, 5)).wait()), "later: unavailable");
        assert_eq!(fate(open.members[1].2.pay(order_to("y", "payee", 2, 5)).wait()), "committed");
        assert_eq!(open.gain(0, 1), 0);
    }
}

#[test]
fn a_restored_hub_knows_which_members_only_asked() {
    let world = World::new();
    let open = Open::new(&world);
    let (kernel, _, hub) = open.centres[0];
    let backup = world.backup(kernel);
    hub.admit_members(true).wait().unwrap();
    open.admit(0, "k3", 0).unwrap();
    (0..4).for_each(|member| open.enlist(member, 0).unwrap());
    open.admit(0, "k5", 2).unwrap();
    hub.expel("k6").wait().unwrap();
    world.restore(kernel, &backup);
    world.advance(A_WHILE);
    assert_eq!(hub.enlisted(None).wait().unwrap().rows, ["k4"]);
}

#[test]
fn the_escrows_status_of_a_voided_id_blames_no_account() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let queue = Some(Queueing { deadline: world.now() + A_WHILE, priority: 0 });
    scheme.banks[0].pay(Order { queue, ..order_to("x", "south", 1, 2 * OPENING) }).wait().unwrap();
    assert_eq!(fate(scheme.banks[0].cancel(1, "x").wait()), "refunded cancelled");
    let payer = Side { ledger: "north".into(), account: 1 };
    let status = scheme.centre.escrow.call::<settlement::Status>("status_of", ("x", payer));
    let settlement::Status { code, reason, .. } = status.wait().unwrap();
    assert_eq!(
        (code, reason),
        (Some(settlement::Cause::Declined), Some("its payer has voided the ID".into()))
    );
}
