//! A stored class behaves as any other.

use serde_json::json;

use crate::*;

#[track_caller]
fn run(classes: &str, code: &str) -> Result<Value> {
    let (world, [kernel, _]) = world();
    let source = format!("{classes} {}", class(&format!("async run() {{ {code} }}")));
    deploy(&world, kernel, &module(&source)).call("run", ()).wait()
}

#[test]
fn in_finds_methods_and_getters() {
    let code = "return ['n', 'add', 'sum', 'other'].map((name) => name in new A())";
    assert_eq!(
        run("class A extends Stored { n = 0; add() {} get sum() { throw 1 } }", code),
        Ok(json!([true, true, true, false]))
    );
}

#[test]
fn a_field_may_be_named_then() {
    assert_eq!(
        run("class A extends Stored { then = 'block' }", "return (await new A()).then"),
        Ok(json!("block"))
    );
}

#[test]
fn a_getter_may_supply_an_abstract_field() {
    let classes =
        "abstract class A extends Stored { abstract n: number } class B extends A { get n() { return 5 } }";
    assert_eq!(run(classes, "const b = new B(); check<Ref>(b); return b.n"), Ok(json!(5)));
}

#[test]
fn what_a_constructor_or_an_accessor_throws_can_be_caught() {
    let classes = "class A extends Stored { n: number; constructor(n?: number) { super(); if (!n) throw 'new'; this.n = n }
        get m() { throw 'get' } set m(_) { throw 'set' } } class Forgetful extends Stored { n: number }";
    let code = "const all = [() => new A(), () => new A(1).m, () => new A(1).m = 1].map((it) => { try { it() } catch (error) { return error } });
        await sleep(0); return all";
    assert_eq!(run(classes, code), Ok(json!(["new", "get", "set"])));
    for wait in ["", "await sleep(0);"] {
        let error = run(classes, &format!("const it = new Forgetful(); {wait} return it")).unwrap_err();
        assert_eq!(error.code(), Some(Code::Trapped));
    }
}

#[test]
fn the_fields_that_are_picked_from_a_class_are_plain_data() {
    let classes = "class A extends Stored { name = ''; pin = 0; open(): number { return 1 } }";
    let code = "return [check<Pick<A, 'name'>>({ name: 'Ann', pin: 1 }), await E(check<Ref<Pick<A, 'open'>>>(new A())).open()]";
    assert_eq!(run(classes, code), Ok(json!([{ "name": "Ann" }, 1])));
}

#[test]
fn an_overload_types_its_own_result() {
    let classes = "class A extends Stored { get(_: string): unknown { return 0 } } interface I { get(it: 'count'): number; get(it: 'sum'): bigint }";
    let code = "const it = E(check<Ref<I>>(new A())); return [typeof await it.get('count'), typeof await it.get('sum')]";
    assert_eq!(run(classes, code), Ok(json!(["number", "bigint"])));
}

#[test]
fn any_value_can_be_logged() {
    assert_eq!(run("", "const it = []; it.push(it); console.log('😀'[0], it)"), Ok(json!(null)));
}

#[test]
fn a_walk_cannot_begin_from_parts_that_sort_after_a_reference() {
    let classes = "class A extends Stored { due = new StoredMap<[number, Ref], 1>() }";
    assert_says(
        run(classes, "new A().due.keys({ from: [25] }).next()").unwrap_err().message(),
        "sorted by first",
    );
}

#[test]
fn a_stored_promise_or_resolver_is_itself() {
    let source = class(
        "sent?: Sent<bigint>; vague?: Sent<unknown>; anything: unknown; resolvers: Resolver<bigint>[] = [];
        one(): bigint { return 1n }
        async all() {
          const [sent, vague, { resolver }] = [E(this).one(), call(this, 'one'), openPromise<bigint>()];
          [this.sent, this.vague, this.anything, this.resolvers] = [sent, sent, [sent, resolver], [resolver]];
          await vague;
          return [this.sent === sent, this.vague === sent, this.resolvers.includes(resolver), this.anything[0] === sent,
            this.anything[1] === resolver, await sent === 1n, await check<Sent<bigint>>(vague) === 1n];
        }",
    );
    let (world, [kernel, _]) = world();
    assert_eq!(deploy(&world, kernel, &module(&source)).call("all", ()).wait(), Ok([true; 7]));
}

#[test]
fn a_resolver_takes_what_it_took_before_it_was_read_as_another_type() {
    for (opened, stored, value, expected) in [
        ("string | null", "string", "null", "null"),
        ("unknown", "string", "7", "7"),
        ("{ a: number, b?: number } | null", "{ a: number }", "{ a: 1, b: 2, c: 3 }", r#"{"a":1,"b":2}"#),
        ("{ a: number }", "unknown", "{ a: 1, c: 3 }", r#"{"a":1}"#),
    ] {
        let source = class(&format!(
            "waiting = new StoredMap<number, Resolver<{stored}>>();
            async ask() {{
              const {{ promise, resolver }} = openPromise<{opened}>();
              this.waiting.set(1, resolver);
              await sleep(0);
              const isSame = this.waiting.get(1) === resolver;
              resolver.fulfil({value});
              return `${{isSame}} ${{JSON.stringify(await promise)}}`;
            }}"
        ));
        let (world, [kernel, _]) = world();
        assert_eq!(deploy(&world, kernel, &module(&source)).ask("ask", ()), format!("true {expected}"));
    }
}

#[test]
fn a_stored_copy_of_a_constant_is_never_told_from_it_in_silence() {
    let constants = "const [OPEN, SHUT, TWIN] = [{ is: ['open'] }, { is: ['shut'] }, { is: ['shut'] }]; const FEES = new Map([[SHUT, 5]]);";
    let source = class(
        "state: { is: string[] } = SHUT;
        same() { return this.state === SHUT } listed() { return [OPEN, SHUT].includes(this.state) }
        chosen() { switch (this.state.is) { case SHUT.is: return 1 } } fee() { return FEES.get(this.state) }
        others() { return [this.state === OPEN, SHUT === TWIN, { ...SHUT } === SHUT, FEES.has(OPEN), FEES.get(SHUT)] }",
    );
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &module(&format!("{constants} {source}")));
    assert_eq!(desk.ask("others", ()), serde_json::json!([false, false, false, false, 5]));
    for method in ["same", "listed", "chosen", "fee"] {
        desk.fails(method, (), Code::Trapped, "stored as a copy");
    }
}

#[test]
#[should_panic = "stored as a copy"]
fn known_issue_a_deep_comparison_of_stored_data_with_an_equal_constant_traps() {
    let source = class(
        "fees = { card: 1 }; isUsual() { return this.fees === USUAL || this.fees.card === USUAL.card }",
    );
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &module(&format!("const USUAL = {{ card: 1 }}; {source}")));
    assert_eq!(desk.ask("isUsual", ()), true);
}

#[test]
fn no_set_or_map_misses_a_stored_copy_of_a_constant_in_silence() {
    // In a very small set the two share a bucket, so they are compared anyway.
    let constants = "const [USUAL, OTHER, KEY] = [{ card: 1 }, { card: 2 }, Uint8Array.of(7)];
        const many = (first: unknown) => [first, ...Array(1000).keys()];";
    let source = class(
        "fees: { card: number } = USUAL; key: Uint8Array = KEY;
        has() { return new Set(many(USUAL)).has(this.fees) } reversed() { return new Set(many(this.fees)).has(USUAL) }
        added() { return new Set(many(USUAL)).add(this.fees).size } taken() { return new Set(many(USUAL)).delete(this.fees) }
        got() { return new Map(many(USUAL).map((it) => [it, 5])).get(this.fees) }
        bytes() { return this.key === KEY }
        others() { return [new Set(many(OTHER)).has(this.fees), new Set(many(this.fees)).has(this.fees), new Set(many(USUAL)).has({ card: 1 })] }",
    );
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &module(&format!("{constants} {source}")));
    assert_eq!(desk.ask("others", ()), serde_json::json!([false, true, false]));
    for method in ["has", "reversed", "added", "taken", "got", "bytes"] {
        desk.fails(method, (), Code::Trapped, "store and compare a name or a number");
    }
}

#[test]
fn a_stored_key_is_never_told_from_its_constant_in_silence() {
    let source = class(
        "all = new StoredMap<Uint8Array, 1>(); keep() { this.all.set(KEY, 1) } has() { return [...this.all.keys()].includes(KEY) }",
    );
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &module(&format!("const KEY = Uint8Array.of(7); {source}")));
    desk.ask("keep", ());
    desk.fails("has", (), Code::Trapped, "stored as a copy");
}

#[test]
fn a_set_may_have_thousands_of_constants_and_stored_objects() {
    let constants = "const rows = (first: number) => Array.from({ length: 1000 }, (_, index) => ({ code: first + index }));
        const USUAL = rows(0);";
    let source = class(
        "own: { code: number }[] = []; keep() { this.own = rows(5000) } count() { return new Set([...USUAL, ...this.own]).size }",
    );
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &module(&format!("{constants} {source}")));
    desk.ask("keep", ());
    assert_eq!(desk.ask("count", ()), 2000);
}

#[test]
fn a_stored_copy_is_not_told_in_silence_from_a_constant_that_upgrades_have_changed() {
    let with = |usual: &str| {
        let members = "fees?: { card: number }; own = { card: 7 }; held?: Holder;
            keep() { this.fees = USUAL; this.held = new Holder(USUAL); return this.held } isUsual() { return this.fees === USUAL }
            has() { return new Set([USUAL, ...Array(99).keys()]).has(this.fees!) }
            reversed() { return new Set([this.fees, ...Array(99).keys()]).has(USUAL) }
            others() { return [this.fees === OTHER, this.own === USUAL, new Set([OTHER]).has(this.fees!)] }";
        let holder = "class Holder extends Stored { fees: { card: number };
            constructor(fees: { card: number }) { super(); this.fees = fees } isUsual() { return this.fees === USUAL } }";
        module(&format!("const [USUAL, OTHER] = [{usual}, {{ card: 9 }}]; {holder} {}", class(members)))
    };
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &with("{ card: 1 }"));
    let held: Ref = desk.call("keep", ()).wait().unwrap();
    for usual in ["{ card: 2 }", "{ card: 2 }", "{ card: 3 }"] {
        world.upgrade(kernel, "vat", &with(usual)[..], ()).unwrap();
        for method in ["isUsual", "has", "reversed"] {
            desk.fails(method, (), Code::Trapped, "stored as a copy");
        }
        world.remote(held).fails("isUsual", (), Code::Trapped, "stored as a copy");
        assert_eq!(desk.ask("others", ()), serde_json::json!([false, false, false]));
    }
}

#[test]
fn a_stored_copy_is_not_told_in_silence_from_a_constant_that_the_upgrade_from_0_7_changes() {
    let with = |usual| {
        let source = include_str!("../fixtures/shop.ts").replace("{ card: 1 }", usual);
        crate::build_files(&[("shop.ts", source.as_bytes())]).unwrap()
    };
    let (world, [kernel, _]) = world();
    let shop = deploy(&world, kernel, include_bytes!("../fixtures/shop-0.7.0.wasm"));
    shop.ask("keep", ());
    world.upgrade(kernel, "vat", &with("{ card: 5 }")[..], (5,)).expect_err("a note is a string");
    for usual in ["{ card: 2 }", "{ card: 3 }"] {
        world.upgrade(kernel, "vat", &with(usual)[..], (usual,)).unwrap();
        shop.fails("isUsual", (), Code::Trapped, "stored as a copy");
        assert_eq!(shop.ask("others", ()), serde_json::json!([false, usual]));
    }
}

#[test]
fn a_vat_with_as_many_constants_as_its_top_level_can_make_is_deployed_and_upgraded() {
    let tables = [
        ("Array.from({ length: 30000 }, (_, n) => ({ code: 'BANK' + n, rate: n }))", 30_000),
        ("Array.from({ length: 100000 }, (_, n) => n)", 100_000),
        ("['00'.repeat(15 << 19), 'ab'.repeat(7 << 19)]", 2),
    ];
    for (table, length) in tables {
        let (world, [kernel, _]) = world();
        let code =
            module(&format!("const TABLE = {table}; {}", class("size(): number { return TABLE.length; }")));
        let vat = deploy(&world, kernel, &code);
        world.upgrade(kernel, "vat", &code[..], ()).unwrap();
        assert_eq!(vat.ask("size", ()), length);
    }
}
