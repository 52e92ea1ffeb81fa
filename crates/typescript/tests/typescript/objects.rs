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
fn a_stored_constant_is_itself_and_no_other() {
    let constants = "const [OPEN, SHUT, TWIN] = [{ is: ['open'] }, { is: ['shut'] }, { is: ['shut'] }];
        const FEES = new Map([[SHUT, 5]]), KEY = new Uint8Array(2), BARE = Object.create(null);";
    let source = class(
        "state: { is: string[] } = SHUT; all: unknown[] = [TWIN, { is: ['shut'] }, SHUT, KEY, OPEN];
        rows = new StoredMap<number, unknown>();
        fill() { [BARE, KEY, this.state, '$ref'].forEach((it, key) => this.rows.set(key, it)) }
        same() { return this.all.map((it) => [OPEN, SHUT, TWIN, KEY].indexOf(it)) }
        inRows() { return [...this.rows.values()].map((it) => [BARE, KEY, SHUT, '$ref'].indexOf(it)) }
        chosen() { switch (this.state.is) { case TWIN.is: return 0; case SHUT.is: return 1 } }
        keyed() {
          return [FEES.get(this.state), FEES.has(this.all[0]), new Map([[SHUT, 6]]).get(this.state),
            new WeakSet([this.state]).has(SHUT), new Set([SHUT]).delete(this.state), new Set([SHUT, this.state, ...this.all]).size];
        }
        others() { return [[OPEN, SHUT].includes(this.state), SHUT === TWIN, { ...SHUT } === SHUT, FEES.has(OPEN), FEES.get(SHUT)] }
        tailed() { return tail(this.isShut, this.state) } isShut(it: unknown) { return it === SHUT }
        change() { this.state.is.push('more'); return this.state === SHUT } undo() { this.state.is.pop() }",
    );
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &module(&format!("{constants} {source}")));
    desk.ask("fill", ());
    assert_eq!(desk.ask("others", ()), json!([true, false, false, false, 5]));
    assert_eq!(desk.ask("keyed", ()), json!([5, false, 6, true, true, 5]));
    assert_eq!(desk.ask("same", ()), json!([2, -1, 1, 3, 0]));
    assert_eq!(desk.ask("inRows", ()), json!([0, 1, 2, 3]));
    let answers = ["chosen", "tailed", "change", "undo", "tailed"].map(|method| desk.ask(method, ()));
    assert_eq!(json!(answers), json!([1, true, false, null, false]));
}

#[test]
fn stored_data_can_be_compared_deeply_with_an_equal_constant() {
    let source = class(
        "fees = { card: 1 }; isUsual() { return this.fees === USUAL || this.fees.card === USUAL.card }",
    );
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &module(&format!("const USUAL = {{ card: 1 }}; {source}")));
    assert_eq!(desk.ask("isUsual", ()), true);
}

#[test]
fn a_stored_constant_is_known_by_its_name_after_an_upgrade() {
    let first = class("n = 0; state: unknown = B; async slow() { await sleep(1000); this.n++ }");
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &module(&format!("const A = {{}}, B = {{}}; {first}")));
    let slow = desk.call::<()>("slow", ());
    world.run();
    let upgrade = |name: &str| {
        let members = format!(
            "n = 0; state: unknown; later?: unknown[]; set() {{ this.later = [this, {{}}, [C]] }}
            places() {{ return [this.state, this.later[1], this.later[2][0]].map((it) => [A, {name}, C].indexOf(it)) }}
            keyed() {{ return new Set([{name}]).has(this.state) }} holds() {{ return new Set([this.state]).has({name}) }}
            listed() {{ return ALL.has(this.state) }}"
        );
        let constants =
            format!("const C = {{}}, {name} = {{}}, A = {{}}, ALL = new Set([1, 2, 3, 4, 5, {name}]);");
        world.upgrade(kernel, "vat", &module(&format!("{constants} {}", class(&members)))[..], ()).unwrap();
    };
    upgrade("B");
    desk.ask("set", ());
    slow.wait().unwrap();
    assert_eq!(desk.ask("places", ()), json!([1, -1, 2]));
    upgrade("RENAMED");
    for method in ["places", "keyed", "holds", "listed"] {
        desk.fails(method, (), Code::Trapped, "store it anew");
    }
}

#[test]
#[should_panic = "store it anew"]
fn known_issue_a_deep_comparison_traps_if_stored_data_may_have_been_the_constant() {
    let with = |name| {
        let members =
            format!("fees = {name}; isUsual() {{ return this.fees === {name} || this.fees.card === 1 }}");
        module(&format!("const {name} = {{ card: 1 }}; {}", class(&members)))
    };
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &with("USUAL"));
    world.upgrade(kernel, "vat", &with("RENAMED")[..], ()).unwrap();
    assert_eq!(desk.ask("isUsual", ()), true);
}
