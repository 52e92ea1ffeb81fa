//! What leaves a vat, and what comes back, is of its declared type.

use serde_json::json;

use crate::*;

#[test]
fn no_undeclared_property_leaves_a_vat() {
    let source = class(
        "whole(): Customer { return { name: 'ann', pin: 4711, account: this } }
        plain(): Name | undefined { return this.whole() }
        nested(): { all: Name[]; n: bigint } { return { all: [this.whole()], n: 1n } }
        async byTail(): Promise<Name> { return tail(this.between) } private between() { return tail(this.whole) }
        followed(): Promise<Name> { return E(this).whole() }
        resolved() { const { promise, resolver } = openPromise<Name>(); resolver.fulfil(this.whole()); return promise }
        sent(other: Ref<Other>) { return E(other).echo(this.whole()) }
        told(other: Ref<Other>) { notify(other).echo(this.whole()); return call(other, 'last') }
        heard: unknown; echo(it: unknown): unknown { return this.heard = it } last(): unknown { return this.heard }
        pair(other: Ref): [Name, Ref] { return [this.whole(), other] }
        async second(other: Ref) { return (await E(this).pair(other))[1] === other }",
    );
    let types =
        "type Customer = { name: string; pin: number; account: Desk }; type Name = Pick<Customer, 'name'>;
        interface Other { echo(it: Name, at?: Date): unknown }";
    let (world, kernels) = world();
    let [desk, other] = kernels.map(|kernel| deploy(&world, kernel, &module(&format!("{types} {source}"))));
    let name = json!({ "name": "ann" });
    for method in ["plain", "byTail", "followed", "resolved"] {
        assert_eq!(desk.ask(method, ()), name, "{method}");
    }
    assert_eq!(desk.ask("nested", ()), json!({ "all": [name], "n": 1 }));
    for method in ["told", "sent"] {
        assert_eq!(desk.ask(method, (other.reference(),)), name, "{method}");
    }
    assert_eq!(desk.ask("second", (other.reference(),)), true);
}

#[test]
fn an_object_never_passes_for_one_of_another_class() {
    let source = class(
        "kept?: Purse; all = new StoredMap<1, Purse>();
        invoice(): Ref { return new Invoice() } gold(): Ref { return new Gold() } spend(purse: Purse) {}
        async result(method: string) { return call<Purse>(this, method).then((it) => it.amount, (error) => error.code) }
        field() { this.kept = new Invoice() } entry() { this.all.set(1, new Invoice()) }
        byTail() { return tail(this.spend, new Invoice()) } returned(): Purse { return new Invoice() }",
    );
    let classes = "class Purse extends Stored { amount = 1 } class Gold extends Purse {} class Invoice extends Stored { amount = 9 }";
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &module(&format!("{classes} {source}")));
    assert_eq!(
        [desk.ask("result", ("invoice",)), desk.ask("result", ("gold",))],
        [json!("BadResult"), json!(1)]
    );
    for method in ["field", "entry", "byTail", "returned"] {
        desk.fails(method, (), Code::Trapped, "must be this vat's Purse");
    }
}

#[test]
fn void_takes_any_result_only_if_it_is_the_whole_type() {
    let source = class(
        "echo(it: unknown): unknown { return it }
        async all() {
          const no = { why: 'no', more: 1 };
          return Promise.all([
            call<void | { why: string }>(this, 'echo', no), call<{ why: string } | void>(this, 'echo', no),
            call<void | string>(this, 'echo', null), call<void>(this, 'echo', no),
            call<void | string>(this, 'echo', no).catch((error) => error.code),
            call<void[]>(this, 'echo', [no]).catch((error) => error.code),
          ]);
        }",
    );
    let (world, [kernel, _]) = world();
    let all = deploy(&world, kernel, &module(&source)).ask("all", ());
    assert_eq!(all, json!([{ "why": "no" }, { "why": "no" }, null, null, "BadResult", "BadResult"]));
}

const BANK: &str = "customer() { return { name: 'ann', pin: 4711 } }";
const NAMES: &str = "type Name = { name: string }; interface Bank { customer(): Name; missing(): Name }";

#[test]
fn a_result_is_cut_however_its_type_is_written_and_wherever_it_came_from() {
    let source = class(
        "whole(): { name: string; pin: number } { return { name: 'ann', pin: 4711 } }
        frozen(): Frozen<Name> | undefined { return this.whole() }
        omitted(): Omit<{ name: string; pin: number; id: 1 } | { name: string; id: 2 }, 'id'> { return this.whole() }
        picked(): Pick<Record<string, unknown>, 'name'> { return this.whole() }
        forwarded(bank: Ref<Bank>): Promise<Name> { return E(bank).customer() }
        lost(bank: Ref<Bank>): Promise<Name> { return E(bank).missing() }
        n = 0; declined(): Sent<Name> { this.n++; return rejected(new Error('no')) } count() { return this.n }
        ticket(): { name: Sent<Name> } { return { name: E(this).whole() } }",
    );
    let (world, [near, far]) = world();
    let desk = deploy(&world, near, &module(&format!("{NAMES} {source}")));
    let (bank, name) = (deploy(&world, far, &module(&class(BANK))).reference(), json!({ "name": "ann" }));
    for method in ["frozen", "omitted", "picked"] {
        assert_eq!(desk.ask(method, ()), name, "{method}");
    }
    assert_eq!(desk.ask("forwarded", (bank,)), name);
    desk.fails("lost", (bank,), Code::NoSuchMethod, "");
    desk.fails("declined", (), Code::Threw, "no");
    assert_eq!(desk.ask("count", ()), 1);
    desk.fails("ticket", (), Code::Trapped, "await it first");
    let unchecked = build(&class("name(): { name: `a${string}` } { return { name: 'ann' } }"));
    assert_says(&unchecked.unwrap_err(), "its result must be checked");
}

#[test]
fn a_call_that_is_taken_over_keeps_its_first_methods_result_type() {
    let members = "async direct(): Promise<{ a: 1 }> { return this.wait() }
        async byTail(): Promise<{ a: 1 }> { return tail(this.wait) }
        private async wait() { await sleep(1000); return this.whole() }
        private whole(): { a: 1; b: 1 } { return { a: 1, b: 1 } }";
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &module(&class(members)));
    let calls = ["direct", "byTail"].map(|method| desk.call::<Value>(method, ()));
    world.run();
    let next =
        module(&class(&format!("other(it: [1]) {{}} {members} onTakeOver() {{ return tail(this.whole) }}")));
    world.upgrade(kernel, "vat", &next[..], ()).unwrap();
    assert_eq!(calls.map(|call| call.wait().unwrap()), [json!({ "a": 1 }), json!({ "a": 1 })]);
}

#[test]
fn no_declared_property_is_cut() {
    let types = "class Account extends Stored { id = 1; pin = 2; get available(): number { return 3 } get vague() { return 4 } }
        interface Now { pay(order: { n: 1 }): void } interface Later { pay(order: { n: 1; at: 2 }): void }";
    let source = class(
        "view(): Pick<Account, 'id' | 'available'> { return { id: 1, pin: 2, available: 3 } }
        heard: unknown; pay(order: unknown) { this.heard = order }
        async order(bank: Ref<Now & Later>) { await E(bank).pay({ n: 1, at: 2, more: 3 }); return this.heard }",
    );
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &module(&format!("{types} {source}")));
    assert_eq!(
        [desk.ask("view", ()), desk.ask("order", (desk.reference(),))],
        [json!({ "id": 1, "available": 3 }), json!({ "n": 1, "at": 2 })]
    );
    let vague = class("take(it: Pick<Account, 'id' | 'vague'>) {}");
    assert_says(&build(&format!("{types} {vague}")).unwrap_err(), "`vague`…needs a type");
}

#[test]
fn a_local_type_is_not_taken_for_one_of_the_top_level() {
    let with = |method| build(&format!("type Row = {{ a: 1 }}; const ROW = {{ a: 1 }}; {}", class(method)));
    for method in [
        "go(it: unknown) { type Row = { b: 1 }; return check<Row[]>(it) }",
        "go(it: unknown) { return (() => check<Row>(it))(); interface Row { b: 1 } }",
        "private go<Row>(it: unknown) { return check<Row>(it) }",
        "go(it: unknown) { const ROW = { b: 1 }; return check<typeof ROW>(it) }",
    ] {
        assert_says(&with(method).expect_err(method), "declare it at the top level");
    }
    with("go(Row: unknown) { return check<Row | typeof ROW>(Row) } other() { type Row = 1 }").unwrap();
}

#[test]
fn a_promise_leaves_only_if_its_value_can_have_no_undeclared_property() {
    let source = class(
        "ticket(bank: Ref<Bank>): [Sent<Name>] { return [E(bank).customer()] }
        followed(bank: Ref<Bank>) { const { promise, resolver } = openPromise<Name>(); resolver.fulfil(E(bank).customer()); return promise }
        sent(bank: Ref<Bank>) { return E(this).take([E(bank).customer()]) } take(it: [Sent<Name>]): void {}
        kept?: Sent<Name>; keep(bank: Ref<Bank>) { this.kept = E(bank).customer() } shown(): [Sent<Name>] { return [this.kept!] }
        async awaited() { return this.kept }
        either(bank: Ref<Bank>): [Sent<string>] | [Sent<Name>] { return [E(bank).customer()] }
        whole(bank: Ref<Bank>): [Sent<unknown>] { return [E(bank).customer()] }
        name(): Name { return { name: 'ann' } } own(bank: Ref): [Sent<Name>] { return [E(this).name()] }
        async redeem(method: string, bank: Ref) { return (await call<[Sent<unknown>]>(this, method, bank))[0] }",
    );
    let (world, [near, far]) = world();
    let desk = deploy(&world, near, &module(&format!("{NAMES} {source}")));
    let bank = deploy(&world, far, &module(&class(BANK))).reference();
    for method in ["ticket", "followed", "sent", "either"] {
        desk.fails(method, (bank,), Code::Trapped, "await it first…`unknown`");
    }
    desk.ask("keep", (bank,));
    desk.fails("shown", (), Code::Trapped, "await it first");
    assert_eq!(desk.ask("awaited", ()), json!({ "name": "ann" }));
    assert_eq!(desk.ask("redeem", ("own", bank)), json!({ "name": "ann" }));
    assert_eq!(desk.ask("redeem", ("whole", bank)), json!({ "name": "ann", "pin": 4711 }));
}

#[test]
fn an_error_keeps_its_message_whatever_was_thrown() {
    let source = class(
        "fail(message: string): void { throw { message } }
        async any() { await Promise.any([E(this).fail('declined'), E(this).fail('closed')]) }",
    );
    let (world, [kernel, _]) = world();
    deploy(&world, kernel, &module(&source)).fails("any", (), Code::Threw, "declined; closed");
}

#[test]
fn rusts_some_of_nothing_is_null() {
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &module(&class("isNull(it: number | null) { return it === null }")));
    assert_eq!(desk.ask("isNull", (Some(Some(())),)), true);
}

#[test]
fn what_cannot_be_cut_does_not_leave() {
    let types = "type Name = { name: string }; type Full = Name & { pin: number };
        interface Other { whole(): void; pair(it: Name, note: string): unknown; echo<T>(it: Name & { more: T }): unknown }";
    let source = class(
        "kept?: Sent<Name>; whole(): Full { return { name: 'ann', pin: 4711 } }
        echo(it: unknown): unknown { return it } pair(it: unknown, _: unknown): unknown { return it }
        nothing(other: Ref<Other>): Promise<void> { return E(other).whole() }
        generic(other: Ref<Other>) { return E(other).echo({ ...this.whole(), more: { a: 1 } }) }
        misfit(other: Ref<Other>) { return E(other).pair(this.whole(), undefined) }
        cast(other: Ref) { notify(other as Ref<Other>).echo(this.whole()) }
        keep() { this.kept = openPromise<Full>().promise }",
    );
    let (world, kernels) = world();
    let [desk, other] = kernels.map(|kernel| deploy(&world, kernel, &module(&format!("{types} {source}"))));
    let outcome = |method| desk.call::<Value>(method, (other.reference(),)).wait().map_err(|it| it.code());
    let trapped = || Err(Some(Code::Trapped));
    assert_eq!(
        ["nothing", "generic", "misfit", "cast"].map(outcome),
        [Ok(Value::Null), Ok(json!({ "name": "ann", "more": { "a": 1 } })), trapped(), trapped()]
    );
    desk.fails("keep", (), Code::Trapped, "await it first");
}

#[test]
fn null_stays_null_wherever_it_is_in_a_union() {
    let (world, [kernel, _]) = world();
    let source = class("isNull(it: { to: string | undefined | null }) { return it.to === null }");
    assert_eq!(
        deploy(&world, kernel, &module(&source)).ask("isNull", (AsWritten(json!({ "to": null })),)),
        true
    );
}
