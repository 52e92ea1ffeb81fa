use serde_json::json;

use crate::*;

#[test]
fn each_mistake_in_a_method_traps_with_its_line_and_changes_nothing() {
    let cases = [
        ("this.items.push(new Date())", "`Desk.items[0]` is of the type Date…vat.ts:2"),
        ("this.items = [new Map()]", "is of the type Map…LINE"),
        ("this.items = [() => 1]", "is of the type function…LINE"),
        ("this.count = 2 ** 53 + 2", "past 2^53…LINE"),
        ("this.count = 0 / 0", "is NaN…LINE"),
        ("this.count += '5' as any", "`Desk.count` must be number, but is the string \"15\"…LINE"),
        ("this.items = [{ get n() { return 1 } }]", "is a getter…LINE"),
        ("this.items.push(this.items)", "also stored in another place"),
        (
            "const one = { n: 0 }; this.items = [one]; this.row = one",
            "`Desk.row` is also stored in another place",
        ),
        ("this.row = { n: 1, more: 2 } as any", "`Desk.row.more` is not in its declared type…LINE"),
        ("(this as any).cuont = 1", "declares no field `cuont`…LINE"),
        ("this.rows.set(1, { n: 0 }); this.rows.get(1).n++", "read-only…LINE"),
        ("const row = { n: 0 }; this.rows.set(1, row); row.n++", "read-only…LINE"),
        ("this.rows.set(1n as any, { n: 0 })", "`key` must be number, but is a bigint…LINE"),
        ("this.rows = new StoredMap()", "cannot be replaced…LINE"),
        ("new StoredMap().set(1, 1)", "only as a field…LINE"),
        ("this.blobs.set(1, new Uint8Array(2)); this.blobs.get(1)[0] = 1", "a Uint8Array was changed"),
        ("try { (null as any).n } catch { return 'went on' }", "TypeError…LINE"),
        ("try { nothing() } finally { return 'went on' }", "ReferenceError…LINE"),
        ("await (async () => (null as any).n)().catch(() => 0)", "TypeError…LINE"),
        ("return 1n / 0n", "RangeError…LINE"),
        ("await new Promise(() => {})", "nothing can settle…LINE"),
        ("(async () => { throw new Error('lost') })()", "unhandled: Error: lost…LINE"),
        ("(async () => { throw new Error('lost') })(); await sleep(1)", "unhandled: Error: lost…LINE"),
        ("this.items = Object.assign([1], { sum: 1 })", "named properties…LINE"),
        ("this.items = [{ [Symbol()]: 1 }]", "a symbol…LINE"),
        ("this.items = [Object.defineProperty({}, 'n', { value: 1 })]", "not enumerable…LINE"),
        ("SEEN.add(1)", "constant is reset…LINE"),
        ("LIMITS.each.push(1)", "TypeError…LINE"),
        ("next()", "`n` (vat.ts:1) was made at the top level"),
        ("from()", "`at` (vat.ts:1) was made at the top level"),
        ("note(1)", "not extensible…LINE"),
        ("TALLY.add()", "`this.#n` (vat.ts:1) was made at the top level"),
        ("Desk.calls++", "read-only…LINE"),
        ("(globalThis as any).calls = 1", "TypeError…LINE"),
        ("E(this as any).mint()", "no public method `mint`…LINE"),
        ("tail(this.mint)", "dropped its tail call…LINE"),
        ("await timeout(5, (async () => {})())", "E(this)…LINE"),
        ("return this.text()", "`result` is of the type symbol…LINE"),
    ];
    let methods: String = cases
        .iter()
        .enumerate()
        .map(|(n, case)| format!("async m{n}() {{ this.count = 1; {} }}\n", case.0))
        .collect();
    let source = class(&format!(
        "static calls = 0; private mint() {{}} text() {{ return Symbol() }}
        count = 0; items: unknown[] = []; row = {{ n: 0 }}; rows = new StoredMap<number, {{ n: number }}>();
        blobs = new StoredMap<number, Uint8Array>(); total() {{ make()[0](); new Tally().add(); return this.count }}\n{methods}"
    ));
    let hidden = "const make = () => { let n = 0; const all = [] as 1[]; return [() => ++n, (it: 1) => all.push(it)] }; \
        const [next, note] = make(), from = ((at: number): (() => number) => () => at++)(5); \
        class Tally { #n: number = 0; add() { this.#n++ } } const TALLY = new Tally();";
    let (world, [kernel, _]) = world();
    let desk = deploy(
        &world,
        kernel,
        &module(&format!("const SEEN = new Set(), LIMITS = {{ each: [] }}; {hidden} {source}")),
    );
    for (n, (_, text)) in cases.iter().enumerate() {
        desk.fails(&format!("m{n}"), (), Code::Trapped, &text.replace("LINE", &format!("vat.ts:{}", n + 4)));
    }
    assert_eq!(desk.ask("total", ()), 0);
}

#[test]
fn each_mistake_that_the_source_shows_is_refused_with_its_line() {
    for (source, text) in [
        ("let calls = 0;", "reset after every crank"),
        ("class A extends Stored { n = 0; async f() { this.n += await g() } }", "await first"),
        ("enum Side { Buy }", "union of strings"),
        ("const f = () => fetch('x');", "no `fetch`"),
        ("const f = () => setTimeout(f, 1);", "await sleep(ms)"),
        ("const f = (;", "Unexpected"),
        ("const half = [1 + 1 as number / 2];", "Expected"),
        ("import { a } from './missing.js';", "no file"),
        ("class A extends Stored { #hidden = 1 }", "use `private`"),
        ("class A extends Stored { at: Date }", "`Date` at vat.ts:2"),
        ("class A extends Stored { items = [] }", "needs a type"),
        ("class A extends Stored { rows = new StoredMap() }", "needs its types"),
        ("class A extends Stored { rows = new StoredMap<{ a: 1 }, 1>() }", "must have keys"),
        ("class A extends Stored { add(amount) {} }", "`amount` at vat.ts:2 needs a type"),
        ("class A extends Stored { add<T>(amount: T) {} }", "type parameter"),
        ("class A extends Stored { use(hold: { commit(): void }) {} }", "`Ref<T>`"),
        ("class A extends Stored { constructor(private a: 1) { super() } }", "cannot declare a field"),
        ("class A extends Stored { static storedAs = name() }", "write this out"),
        ("type T<X> = { next: T<X[]> }; class A extends Stored { t: T<1> }", "cannot be stored"),
    ] {
        assert_says(
            &build(&format!("{}\n{source}", class(""))).expect_err(source),
            &format!("vat.ts:2: …{text}"),
        );
    }
    assert_says(&build("export default 1").unwrap_err(), "export default class");
    for (source, text) in [
        ("const at = Date.now();", "no clock…vat.ts:2"),
        ("const dice = Math.random();", "no clock…vat.ts:2"),
        ("const desk = new Desk();", "do this in a method…vat.ts:2"),
        ("throw new Error('no');", "Error: no…vat.ts:2"),
        ("for (;;);", "ran out of fuel"),
    ] {
        assert_says(&COMPILER.prepare(&module(&format!("{}\n{source}", class("")))).expect_err(source), text);
    }
}

#[test]
fn only_public_methods_can_be_called() {
    let (world, [kernel, _]) = world();
    let source = "class Base extends Stored { protected audit() {} inherited() { return 1 } }
        export default class Desk extends Base {
          count = 0; private mint() {} _helper() {} static make() {} get size() { return 1 } onUpgrade() {} onGroupEnd() {}
          async later() { return tail(this.mint) }
        }";
    let desk = deploy(&world, kernel, &module(source));
    for name in
        "audit mint _helper make size count onUpgrade onGroupEnd constructor toString __proto__".split(' ')
    {
        desk.fails(name, (), Code::NoSuchMethod, "it has inherited, later");
    }
    assert_eq!([desk.ask("inherited", ()), desk.ask("later", ())], [json!(1), json!(null)]);
}

#[test]
fn a_bug_after_an_await_keeps_its_call() {
    let (world, [kernel, _]) = world();
    let source = class(
        "items: number[] = [];
        async stale() { const items = this.items; await sleep(0); try { items.push(1) } catch { return 'went on' } }
        async given() { const items = [1]; this.items = items; await sleep(0); items[0] = 2 }
        async loop(times: number) { for (let i = 0; i < times; i++) await sleep(0) }
        spin() { for (;;); } deep(): number { return 1 + this.deep() } hoard() { return new Uint8Array(2 ** 28) }",
    );
    let desk = deploy(&world, kernel, &module(&source));
    desk.fails("stale", (), Code::Trapped, "vat.ts:2");
    desk.fails("given", (), Code::Trapped, "vat.ts:3");
    desk.fails("loop", (257,), Code::Trapped, "waited 256 times; loop with tail()");
    assert_eq!(world.suspended_calls(kernel).iter().filter(|call| call.trapped.is_some()).count(), 3);
    desk.fails("spin", (), Code::OutOfFuel, "");
    desk.fails("deep", (), Code::Trapped, "overflowed its stack");
    desk.fails("hoard", (), Code::OutOfMemory, "");
}

#[test]
fn work_that_is_not_awaited_is_finished_or_else_traps() {
    let (world, [kernel, _]) = world();
    let source = class(
        "count = 0; total() { return this.count }
        private async later(ms: number) { await sleep(ms); this.count++ }
        private async fail() { await sleep(1); throw new Error('declined') }
        plain() { this.later(5); return 'done' }
        async each() { [1, 2].forEach(async (ms) => { await this.later(ms) }) }
        async loser() { await Promise.race([this.later(50), sleep(1)]) }
        async quick(): Promise<string> {
          const never = openPromise({ until: Infinity }).promise;
          sleep(1e9);
          await Promise.race([Promise.all([never]), Promise.any([never, sleep(1e9)]), timeout(1e9, never), sleep(1)]);
          return 'done';
        }
        joined() { return Promise.race([sleep(Infinity), sleep(1)]) }
        async abandons() { await Promise.all([this.later(50), this.fail()]) }
        async clean() { this.later(5); throw new Error('nothing had begun') }",
    );
    let desk = deploy(&world, kernel, &module(&source));
    for (method, count) in [("plain", 1), ("each", 3), ("loser", 4), ("quick", 4), ("joined", 4)] {
        desk.ask(method, ());
        assert_eq!(desk.ask("total", ()), count, "{method}");
    }
    assert_eq!(world.logs().iter().filter(|line| line.contains("did not await")).count(), 3);
    desk.fails("clean", (), Code::Threw, "nothing had begun");
    assert!(world.suspended_calls(kernel).is_empty());
    desk.fails("abandons", (), Code::Trapped, "still waiting…declined");
    assert_eq!(world.suspended_calls(kernel).len(), 1);
}

#[test]
fn a_throw_traps_exactly_if_a_helper_of_an_earlier_crank_still_waits() {
    let (world, [kernel, _]) = world();
    let source = class(
        "private async nap() { await sleep(1) }
        async shared() {
          const first = this.nap();
          await Promise.all([(async () => { await first; await sleep(1) })(), first.then(() => { throw new Error('no') })]);
        }
        async timed() { await timeout(9, sleep(1)); this.nap(); throw new Error('no') }
        async raced() { await Promise.race([sleep(9), sleep(1)]); this.nap(); throw new Error('no') }",
    );
    let desk = deploy(&world, kernel, &module(&source));
    desk.fails("shared", (), Code::Trapped, "still waiting");
    desk.fails("timed", (), Code::Threw, "no");
    desk.fails("raced", (), Code::Threw, "no");
    assert_eq!(world.suspended_calls(kernel).len(), 1);
}

#[test]
fn no_counter_of_the_top_level_is_reset_in_silence() {
    let ids = "class Ids { n = 0; next = () => ++this.n }";
    for (exported, change) in [
        ("new Ids()", "it.next()"),
        ("new Ids().next", "it()"),
        ("{ n: 0 } as { n: number }", "it.n++"),
        ("class { static n = 0 }", "it.n++"),
        ("new (class { n = 0 })()", "it.n++"),
        ("new (class extends Map {})()", "it.set(1, 1)"),
        ("(function* () { yield 1 })()", "it.next()"),
        ("(async function* () { yield 1 })()", "it.next()"),
        ("[1, 2].values()", "for (const _ of it);"),
        ("new Uint32Array(1)", "it[0]++"),
        ("new ArrayBuffer(1)", "new DataView(it).setInt8(0, 1)"),
        ("{ [Symbol.for('n')]: [] }", "it[Symbol.for('n')].push(1)"),
        ("((...all: number[]) => () => all.pop())(1)", "it()"),
    ] {
        let vat = format!(
            "import {{ Stored }} from '@vatkeep/vat'; import it from './it'; {}",
            class(&format!("change() {{ {change} }} other() {{}}"))
        );
        let it = format!("{ids}\nexport default {exported}");
        let module = build_files(&[("vat.ts", vat.as_bytes()), ("it.ts", it.as_bytes())]).unwrap();
        let (world, [kernel, _]) = world();
        let desk = deploy(&world, kernel, &module);
        assert_eq!(
            desk.call::<()>("change", ()).wait().map_err(|it| it.code()),
            Err(Some(Code::Trapped)),
            "{exported}"
        );
        desk.ask("other", ());
    }
}
