//! Banks and hubs of version 0.7, beside today's and through their upgrade.

use vatkeep_vats as built;

use crate::{left_by_0_6::sandboxed, requests::request, *};

const BANK: &[u8] = include_bytes!("../0.7.0/bank.wasm");
const HUB_MODULE: &[u8] = include_bytes!("../0.7.0/hub.wasm");

/// Its banks and its hub run version 0.7.
fn old_scheme(world: &World) -> Scheme<'_> {
    let ([directory, kernel], kernels) = (world.kernels(), world.kernels());
    world.deploy::<settlement::Directory>(directory, "directory", settlement::directory::run, ());
    let escrow = world.deploy::<Escrow>(kernel, "escrow", settlement::escrow::run, ());
    escrow.enrol(directory.address_of("directory"), None).wait().unwrap();
    let hub = world.deploy::<Hub>(kernel, "hub", HUB_MODULE, (escrow.reference(),));
    let ledgers = kernels.map(|it| open_ledger(world, directory, it, "EUR"));
    let banks = [0, 1, 2].map(|it| {
        let bank = world.deploy::<Bank>(kernels[it], "bank", BANK, (ledgers[it].reference(),));
        bank.set_aliases(vec![alias(HOLDERS[it].0, 1, HOLDERS[it].1)]).wait().unwrap();
        hub.admit(NAMES[it], kernels[it].address_of("bank")).wait().unwrap();
        bank.join(kernel.address_of("hub")).wait().unwrap();
        bank
    });
    let tellers = [0, 1, 2].map(|it| connect(escrow, NAMES[it], ledgers[it]));
    Scheme { world, directory, kernels, ledgers, banks, centre: Centre { kernel, escrow, hub, tellers } }
}

fn upgrade(scheme: &Scheme, bits: usize) {
    for kernel in scheme.some_kernels(bits) {
        let (vat, module) =
            if kernel == scheme.centre.kernel { ("hub", built::HUB) } else { ("bank", built::BANK) };
        scheme.world.upgrade(kernel, vat, module, ()).unwrap();
    }
}

#[test]
fn open_work_outlasts_the_upgrade_of_any_of_the_vats() {
    for upgraded in 1..8 {
        let world = sandboxed();
        let scheme = old_scheme(&world);
        let ([north, south, _], expires) = (scheme.banks, scheme.in_an_hour());
        let row = |id| Order { may_wait: true, ..order_to(id, "south", 1, 10) };
        assert_eq!(scheme.queue("queued", "cy@west", 2000, 0), "queued");
        world.cut(scheme.centre.kernel, scheme.kernels[1]);
        let payments = [
            north.pay(order("plain", "bo@south", 1)),
            north.pay(row("march/000000000000000a")),
            north.pay_row(row("april/000000000000000a"), None),
        ];
        let (asking, closing) =
            (south.request(request("x", 100, expires)), scheme.centre.hub.close_window(1));
        let loading = north.set_aliases(vec![alias("al", 2, "Al")]);
        (0..3).for_each(|_| _ = world.step());
        upgrade(&scheme, upgraded);
        world.run();
        world.heal();
        let [plain, taken_over, by_pay_row] = payments.map(|it| fate(it.wait()));
        assert_eq!([plain, by_pay_row], ["committed"; 2], "{upgraded}");
        assert!(matches!(&*taken_over, "committed" | "later: under_way"), "{upgraded}: {taken_over}");
        world.run();
        assert_eq!(fate(north.pay(row("march/000000000000000a")).wait()), "committed");
        assert_eq!(asking.wait().unwrap().state, RequestState::Open);
        assert!(closing.wait().is_ok() && loading.wait().is_ok());
        assert_eq!(fate(north.accept(1, "request~south~x").wait()), "committed");
        assert_eq!(
            fate(north.pay(Order { account: 9, ..order("x", "bo@south", 1) }).wait()),
            "error: no_account"
        );
        assert_eq!(scheme.queue("behind", "bo@south", 5, 0), "queued");
        scheme.pay(1, "funds", "ann@north", 1121);
        assert_eq!(scheme.fates(["queued", "behind"]), ["committed", "queued"], "{upgraded}");
        assert_eq!(scheme.balances(), [0, 0, 3000]);
        let calls = scheme.some_kernels(7).into_iter().flat_map(|it| world.suspended_calls(it));
        assert_eq!(Vec::from_iter(calls.filter(|it| it.trapped.is_some())), []);
    }
}

#[test]
fn look_alikes_that_0_7_gave_to_two_accounts_can_be_loaded_again_among_a_thousand() {
    let world = sandboxed();
    let scheme = old_scheme(&world);
    let mut rows = vec![alias("weiß", 1, "First"), alias("weiss", 2, "Second")];
    scheme.banks[1].set_aliases(&rows).wait().unwrap();
    upgrade(&scheme, 7);
    rows.extend((2..1000).map(|nth| alias(&format!("{} {nth}", "Straße".repeat(19)), nth, &"N".repeat(140))));
    scheme.banks[1].set_aliases(&rows).wait().unwrap();
    let move_on = |row: &Alias| moved(Alias { account: row.account + 1, ..row.clone() }, row.account);
    scheme.banks[1].set_aliases(Vec::from_iter(rows[2..].iter().map(move_on))).wait().unwrap();
    let paid = ["weiß", "weiss"].map(|it| scheme.banks[0].pay(order(it, &format!("{it}@south"), 1)).wait());
    assert_eq!(paid.map(|it| it.unwrap().payee.account), [1, 2]);
}
