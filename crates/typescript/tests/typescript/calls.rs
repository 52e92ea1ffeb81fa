use serde_json::json;

use crate::*;

#[derive(serde::Serialize)]
struct Leg {
    bank: Ref,
    account: u32,
    amount: i64,
}

#[test]
fn a_settlement_is_whole_whenever_a_kernel_crashes_or_is_cut_off() {
    let (escrow, bank) = (example("escrow"), example("bank"));
    for (steps, fault) in (0..14).flat_map(|steps| (0..3).map(move |fault| (steps, fault))) {
        let (world, [near, far]) = world();
        let escrow = world.deploy::<Any>(near, "escrow", &escrow[..], ());
        let banks = [near, far].map(|kernel| deploy(&world, kernel, &bank));
        banks[1].ask("deposit", (1, 100));
        let settle = |id: &str, amount: i64| {
            let leg = |bank: usize, amount| Leg { bank: banks[bank].reference(), account: 1, amount };
            escrow.call::<String>("settle", (id, AsWritten([leg(0, amount), leg(1, -amount)])))
        };
        let (rent, yacht) = (settle("rent", 30), settle("yacht", 500));
        (0..steps).for_each(|_| _ = world.step());
        if fault < 2 {
            world.crash_and_restart([near, far][fault]);
        } else {
            world.cut(near, far);
            world.advance(Duration::from_secs(61));
            world.heal();
        }
        let paid = if rent.wait().unwrap() == "committed" { 30 } else { 0 };
        assert!(paid == 30 || fault == 2);
        assert_eq!(yacht.wait().unwrap(), "refunded");
        assert_eq!(banks.map(|bank| bank.ask("balance", (1,))), [paid, 100 - paid], "{steps} {fault}");
        assert!(world.suspended_calls(near).is_empty());
    }
}

fn offices(world: &World, kernels: [Kernel; 2]) -> [Remote<'_, Any>; 2] {
    kernels.map(|kernel| deploy(world, kernel, &example("office")))
}

mod rust {
    use vatkeep_sdk::prelude::*;

    vat!(Counter);

    #[object]
    pub struct Counter {
        total: u64,
    }

    impl Vat for Counter {
        fn start(_: Args) -> Result<Ref<Self>> {
            Ok(Ref::new(Counter { total: 0 }))
        }
    }

    #[methods]
    impl Counter {
        pub fn add(&mut self, amount: u64) -> u64 {
            self.total += amount;
            self.total
        }

        pub async fn through(this: Ref<Self>, office: Ref, times: u32) -> Result<u64> {
            office.call::<u64>("relay", (this, times)).await
        }
    }
}

#[test]
fn vats_in_the_two_languages_call_each_other_and_a_tail_call_loops() {
    let (world, [near, far]) = world();
    let (office, counter) =
        (deploy(&world, near, &example("office")), world.deploy::<Any>(far, "vat", rust::run, ()));
    assert_eq!(counter.ask("through", (office.reference(), 300)), 300);
    assert_eq!(office.ask("lanes", (counter.reference(),)), json!([311, 310]));
}

#[test]
fn a_replay_gets_the_same_answers_and_does_nothing_twice() {
    let (world, kernels) = world();
    let [office, _] = offices(&world, kernels);
    let dice = office.call("dice", ());
    world.advance(Duration::from_millis(600));
    world.crash_and_restart(kernels[0]);
    assert_eq!(dice.wait(), Ok((true, 750)));
    assert_eq!(world.logs(), [r#"vat: drawing {"amount":"1"}"#]);
}

#[test]
fn a_rejection_has_its_code_effect_and_data() {
    let (world, [near, far]) = world();
    let [office, other] = offices(&world, [near, far]);
    let bank = world.deploy::<Any>(far, "bank", &example("bank")[..], ());
    let hold = world.remote(bank.call::<Ref>("reserve", (1, 5)).wait().unwrap());
    office.ask("attempt", (hold.reference(), "commit"));
    assert_eq!(office.ask("attempt", (hold.reference(), "commit")), json!(["Revoked", "did_not_run", null]));
    let overdraw = || office.ask("attempt", (bank.reference(), "deposit", 1, -9));
    assert_eq!(overdraw(), json!(["Threw", "did_not_run", { "account": 1 }]));
    office.fails("keepAndFail", (), Code::Threw, "declined");
    assert_eq!(office.ask("noted", ()), json!(["kept"]));

    assert_eq!(office.ask("expiring", (other.reference(),)), 1);
    world.cut(near, far);
    let expiring = office.call::<u64>("expiring", (other.reference(),));
    assert_eq!(overdraw(), true);
    world.advance(Duration::from_secs(5));
    world.heal();
    assert_eq!(expiring.wait().unwrap_err().code(), Some(Code::Overdue));
}

#[test]
fn an_open_promise_is_settled_by_its_stored_resolver_or_its_deadline() {
    let (world, kernels) = world();
    let [office, _] = offices(&world, kernels);
    let [soon, late] = [("soon", 1000), ("late", 60_000)].map(|it| office.call::<u64>("question", it));
    world.advance(Duration::from_secs(2));
    world.crash_and_restart(kernels[0]);
    assert_eq!([office.ask("answer", ("soon",)), office.ask("answer", ("late",))], [false, true]);
    assert_eq!((soon.wait().unwrap_err().code(), late.wait()), (Some(Code::Overdue), Ok(1)));
}

#[test]
fn the_kernel_tells_a_vat_of_failed_sends_group_ends_and_broken_references() {
    let (world, kernels) = world();
    let [office, other] = offices(&world, kernels);
    office.ask("tell", (other.reference(),));
    assert_eq!(office.ask("follow", (other.reference(),)), json!([false, true, false]));
    world.run();
    assert_eq!(other.ask("add", (0,)), 1);
    [1, 2, 3]
        .map(|letter| office.call::<()>("post", (letter,)))
        .into_iter()
        .for_each(|it| it.wait().unwrap());
    world.wipe(kernels[1]);
    world.advance(Duration::from_secs(5));
    assert_eq!(
        office.ask("noted", ()),
        json!(["7 missing NoSuchMethod", "1,2,3", "true PeerRestarted true"])
    );
}

#[test]
fn a_grant_is_called_by_name_and_learns_its_caller() {
    let (world, kernels) = world();
    let [office, other] = offices(&world, kernels);
    let address = other.ask("desk", (true,));
    assert_eq!(
        [office.ask("visit", (AsWritten(&address),)), other.ask("who", ())],
        [json!(kernels[0].address_of("vat")), json!(null)]
    );
    other.ask("desk", (false,));
    office.fails("visit", (AsWritten(&address),), Code::NoSuchObject, "");
}

#[test]
fn a_member_is_found_by_name_or_id_and_a_replay_agrees() {
    let (world, [near, far]) = world();
    let source = "seen = new StoredMap<string, number>();
        async find(name: string) {
          this.seen.prefetch([name]);
          const [found, seen] = [member(name), this.seen.get(name) ?? 0];
          this.seen.set(name, seen + 1);
          await sleep(1);
          return [found ?? null, seen];
        }";
    let (desk, id) = (deploy(&world, near, &module(&class(source))), far.id().to_string());
    for (name, seen) in [("k1", 0), (&id, 0), ("k1", 1)] {
        assert_eq!(desk.ask("find", (name,)), json!([{ "id": id, "name": "k1" }, seen]));
        world.crash_and_restart(near);
    }
    assert_eq!(desk.ask("find", ("nobody",)), json!([null, 0]));
}

#[test]
fn an_object_is_woken_by_a_restore_and_not_by_a_restart() {
    let (world, [kernel, _]) = world();
    let source = "times = 0; constructor() { super(); wakeOnRestore(this) } onGroupEnd() { this.times++ } woken() { return this.times }";
    let desk = deploy(&world, kernel, &module(&class(source)));
    world.crash_and_restart(kernel);
    assert_eq!(desk.ask("woken", ()), 0);
    world.restore(kernel, &world.backup(kernel));
    world.run();
    assert_eq!(desk.ask("woken", ()), 1);
}

#[test]
fn every_call_on_a_root_is_recorded_unless_it_is_listed_as_routine() {
    use vatkeep_testkit::admin::{Answer, Command};
    let (world, [kernel, _]) = world();
    let source = |routine| {
        class(&format!("static routine = {routine}; pay() {{}} balanceOf() {{}} mint() {{}} _peek() {{}}"))
    };
    let desk = deploy(&world, kernel, &module(&source("{ payments: ['pay'], reads: ['balance*'] }")));
    let recorded = || match world.admin(kernel, Command::Head) {
        Ok(Answer::Head(head)) => head.id,
        other => panic!("{other:?}"),
    };
    for (method, lines) in [("pay", 0), ("balanceOf", 0), ("mint", 110)] {
        let before = recorded();
        (0..110).for_each(|_| drop(desk.ask(method, ())));
        assert_eq!(recorded() - before, lines, "{method}");
    }
    assert_says(&build(&source("{ reads: ['_peek'] }")).unwrap_err(), "vat.ts:1…public method");
    assert_says(&build(&source("{ writes: ['pay'] }")).unwrap_err(), "write this out");
}

#[test]
fn an_alarm_is_raised_unless_it_is_cleared_in_time() {
    let (world, kernels) = world();
    let [office, _] = offices(&world, kernels);
    for arguments in [(1, false), (2, false), (1, true)] {
        office.ask("lend", arguments);
    }
    let raised = || world.status(kernels[0]).alarms.iter().map(|alarm| alarm.count).sum::<u64>();
    assert_eq!(raised(), 0);
    world.advance(Duration::from_secs(3));
    assert_eq!(raised(), 1);
}

#[test]
fn a_call_behind_a_cut_is_charged_for_its_cranks_before_and_after_its_wait() {
    let source = class(
        "begun = 0; count() { return this.begun } ping(): void {}
        private churn(rounds: number) { for (let i = 0, x = 1; i < rounds; i++) x = (x * 31 + i) % 65521 }
        async pay(other: Ref<Desk>, before: number, after: number) {
          this.begun++; this.churn(before); await E(other).ping(); this.churn(after);
        }",
    );
    let admitted = |(before, after): (u32, u32)| {
        let (backlog_entries, short_outbox_entries) = (1200, 2);
        let world = world_with(Limits {
            backlog_entries,
            kernel_outbox_entries: backlog_entries,
            short_outbox_entries,
            ..Limits::default()
        });
        let kernels = world.kernels();
        let [near, far] = kernels.map(|kernel| deploy(&world, kernel, &module(&source)));
        near.ask("pay", (far.reference(), before, after));
        world.cut(kernels[0], kernels[1]);
        for _ in 0..150 {
            near.call::<()>("pay", (far.reference(), before, after));
            world.run();
        }
        world.heal();
        world.run();
        near.ask("count", ()).as_u64().unwrap() - 1
    };
    let [plain, dear, dear_later] = [(0, 0), (1000, 0), (0, 1000)].map(admitted);
    assert!(
        (50..75).contains(&plain) && (4..10).contains(&dear) && (10..25).contains(&dear_later),
        "{plain} {dear} {dear_later}"
    );
}

#[test]
fn a_tail_goes_on_with_the_object_whose_method_it_names() {
    let account = "class Account extends Stored {
        paid = 0;
        async pay(times: number): Promise<void> { this.paid++; if (times > 1) return tail(this.pay, times - 1) }
        async unnamed(): Promise<void> { const method = this.pay; return tail(method, 1) }
        async charge(other: Account, method: string): Promise<void> { return other[method](3) }
        async hand(other: Account): Promise<void> { return tail(other!['pay'] as Account['pay'], 1) }
    }";
    let source = class(
        "ann = new Account(); bob = new Account(); paid() { return [this.ann.paid, this.bob.paid] }
        charge(method: string) { return E(this.ann).charge(this.bob, method) }
        hand() { return E(this.ann).hand(this.bob) } own() { return E(this.ann).unnamed() }",
    );
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &module(&format!("{account} {source}")));
    desk.ask("charge", ("pay",));
    assert_eq!(desk.ask("paid", ()), json!([0, 3]));
    desk.fails("charge", ("unnamed",), Code::Trapped, "tail(object.method");
    desk.ask("hand", ());
    desk.ask("own", ());
    assert_eq!(desk.ask("paid", ()), json!([1, 4]));
}
