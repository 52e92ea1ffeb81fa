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
