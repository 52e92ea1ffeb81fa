use serde_json::json;
use vatkeep_testkit::admin::Command;

use crate::*;

fn upgrade(world: &World, kernel: Kernel, members: &str) -> Result<(), String> {
    world.upgrade(kernel, "vat", &module(&class(members))[..], ()).map_err(|error| error.to_string())
}

#[test]
fn an_upgrade_that_does_not_fit_what_is_stored_is_refused() {
    let waits = "async wait() { await sleep(1000) }";
    // The versions in turn, whether a call is open, and what is said of the last.
    let cases: &[(&[&str], bool, &str)] = &[
        (&["n = 0", "n = 0n"], false, "`Desk.n` may hold number, which cannot be read as bigint"),
        (&["n = 0", "m = 0"], false, "loses `Desk.n`"),
        (&["n?: number", "n = 0"], false, "may hold undefined"),
        (&["n = 0", "n = new StoredMap<1, 1>()"], false, "between a map and a field"),
        (&["", "at = Date.now()"], false, "give it a constant first value"),
        (
            &["", "n = 1", "n = 1; static migrations = { n: [(old: number) => 100 * old] }"],
            false,
            "another first value",
        ),
        (&["", "n = 1", "n = 100; static migrations = { n: [(old: number) => 100 * old] }"], false, ""),
        (&["", "n = 1", "n = 2"], false, "another first value"),
        (&["n = 0", "static dropped = ['Desk.n']", "", "n = 0"], false, "was dropped"),
        (&["m = new StoredMap<string, 1>()", "m = new StoredMap<number, 1>()"], false, "`Desk.m.key`"),
        (
            &["m = new StoredMap<1, { a: 1 }>()", "m = new StoredMap<1, { a: 1; b: 1 }>()"],
            false,
            "`Desk.m.b` may be missing",
        ),
        (
            &["v?: { k: 'a'; n: number } | { k: 'b' }", "v?: { k: 'a' } | { k: 'b' }"],
            false,
            "loses `Desk.v.n`",
        ),
        (&["n = 0; static migrations = { n: [(old: number) => old] }", "n = 0"], false, "migration"),
        (&["n = 0", "n = 0n; static migrations = { n: [(old: number) => old] }"], false, "must be bigint"),
        (
            &["n = 0", "n = 0; static migrations = { n: [(old: number) => Date.now()] }"],
            false,
            "only its argument",
        ),
        (
            &[
                "v: { a: 1; b: 1 } = { a: 1, b: 1 }",
                "v: { a: 1 }; static dropped = ['Desk.v.b']",
                "v: Record<string, 1>",
            ],
            false,
            "was dropped",
        ),
        (
            &[
                "v: { a: 1; b: 1 } = { a: 1, b: 1 }",
                "v: { a: 1 }; static dropped = ['Desk.v.b']",
                "v: unknown",
            ],
            false,
            "was dropped",
        ),
        (
            &[
                "v?: { a: 1; b: 1 }",
                "v?: { a: 1 }; static dropped = ['Desk.v.b']",
                "v?: { a: 1 } | { a: 1; b: 1 }; static dropped = ['Desk.v.b']",
            ],
            false,
            "was dropped",
        ),
        (
            &[
                "v?: { a: 1; b: 1 } | { c: 1; b: 1 }",
                "v?: { a: 1 } | { c: 1; b: 1 }; static dropped = ['Desk.v.b']",
                "v?: { a: 1 } | { c: 1; b: 1 }; n?: 1; static dropped = ['Desk.v.b']",
            ],
            false,
            "",
        ),
        (
            &["v?: { a: 1; b: 1 }", "v?: { a: 1 }; static dropped = ['Desk.v.b']", "v?: { a: 1 }"],
            false,
            "keep it",
        ),
        (&["", "onUpgrade() { throw new Error('not now') }"], false, "not now"),
        (&["s: 'a' = 'a'", "s: 'a' | 'b' = 'a'"], true, "calls are open…`Desk.s`"),
        (&["v?: { a: 1 }", "v?: { a: 1; b?: 1 }"], true, "they would lose `Desk.v.b`"),
        (&["s: 'a' = 'a'", "s: 'a' | 'b' = 'a'"], false, ""),
        (&["s: 'a' = 'a'", "s: string = 'a'; static despiteOpenCalls = ['Desk.s']"], true, ""),
        (&["n = 0", "m = 0; more = [1]; static renamed = { m: 'n' }"], true, ""),
    ];
    for (versions, is_call_open, text) in cases {
        let (world, [kernel, _]) = world();
        let desk = deploy(&world, kernel, &module(&class(&format!("{waits} {}", versions[0]))));
        let open = is_call_open.then(|| desk.call::<()>("wait", ()));
        world.run();
        let (last, between) = versions[1..].split_last().unwrap();
        between.iter().for_each(|members| upgrade(&world, kernel, members).unwrap());
        match upgrade(&world, kernel, last) {
            Err(error) if !text.is_empty() => assert_says(&error, text),
            other => assert!(other.is_ok() && text.is_empty(), "{versions:?}: {other:?}"),
        }
        open.map(|open| open.wait()).transpose().unwrap();
    }
}

#[test]
fn no_other_vats_code_can_take_a_vats_place() {
    let (world, [a, b]) = world();
    let desk = module(&class(""));
    deploy(&world, a, &example("escrow"));
    deploy(&world, b, vatkeep_vats::PROBE);
    let refusal = |kernel, module: &[u8]| world.upgrade(kernel, "vat", module, ()).unwrap_err().to_string();
    assert_says(&refusal(a, &desk), "root is a `Escrow`, not a `Desk`");
    assert_says(&refusal(a, vatkeep_vats::PROBE), "right module");
    assert_says(&refusal(b, &desk), "stored by Rust");
}

#[test]
fn records_are_migrated_as_they_are_read() {
    let (world, [kernel, _]) = world();
    let first = "motto = 'hi'; total = 3; prices = new StoredMap<number, number>(); put(n: number) { this.prices.set(n, n) }";
    let desk = deploy(&world, kernel, &module(&class(first)));
    desk.ask("put", (1,));
    let second = "const FEE = 2n * 5n; export default class Shop extends Stored {
        static storedAs = 'Desk'; static dropped = ['Desk.motto']; static renamed = { sum: 'total' };
        static migrations = { sum: [(euros: number) => 100 * euros], prices: [(euros: number) => ({ cents: BigInt(100 * euros) })] };
        sum = 0; fee = FEE; note?: string; prices = new StoredMap<number, { cents: bigint }>();
        onUpgrade(more: number) { this.sum += more; this.prices.set(2, { cents: 7n }) }
        all() { return [this.sum, this.fee, this.note, ...this.prices] } }";
    for sum in [301, 302] {
        world.upgrade(kernel, "vat", &module(&format!("{second} // {sum}"))[..], (1,)).unwrap();
        assert_eq!(desk.ask("all", ()), json!([sum, 10, null, [1, { "cents": 100 }], [2, { "cents": 7 }]]));
    }
}

#[test]
fn a_suspended_call_finishes_on_the_engine_and_the_code_that_began_it() {
    let fail = "try { check<[]>([1]) } catch (error) { return error.message }";
    let code =
        |step: u32| format!("count = 0; async add() {{ await sleep(1000); this.count += {step}; {fail} }}");
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &module(&class(&code(1))));
    let open = desk.call::<String>("add", ());
    world.run();

    // Another engine, which words one message differently.
    let more = "tag = 'new'; onUpgrade() { this.tag = 'set' } all() { return [this.count, this.tag] }";
    let mut next = module(&class(&format!("{} {more}", code(10))));
    let at = next.windows(24).position(|bytes| bytes == b"not in its declared type").unwrap();
    next[at..at + 3].copy_from_slice(b"NOT");
    world.upgrade(kernel, "vat", &next[..], ()).unwrap();
    world.crash_and_restart(kernel);

    assert_says(&open.wait().unwrap(), "is not in");
    assert_says(desk.ask("add", ()).as_str().unwrap(), "is NOT in");
    assert_eq!(desk.ask("all", ()), json!([11, "set"]));
}

#[test]
fn new_code_can_take_over_or_cancel_an_open_call() {
    let (world, [kernel, _]) = world();
    let first = "async begin(n: bigint) { return tail(this.wait, n + 1n) } private async wait(n: bigint) { await sleep(1000); return 'old' }";
    let desk = deploy(&world, kernel, &module(&class(first)));
    let calls = [0, 1, 2].map(|n| desk.call::<String>("begin", (n,)));
    world.run();
    let second = "onTakeOver({ args }: OpenCall) { if (args[0] === 1n) return tail(this.finish, 'new') }
        private async finish(text: string) { await sleep(1); return text }
        onCancel({ method, args, target }: OpenCall) { return `${method} ${args} ${target === this}` }";
    upgrade(&world, kernel, second).unwrap();
    world.advance(Duration::from_millis(10));
    world.admin(kernel, Command::CancelCall { id: world.suspended_calls(kernel)[0].id }).unwrap();
    assert_eq!(calls.map(|call| call.wait().unwrap()), ["new", "wait 2 true", "old"]);
}

#[test]
fn a_migrated_field_can_be_dropped_and_is_kept_by_code_that_lacks_it() {
    let (world, [kernel, _]) = world();
    let first = "n = 0; add() { return ++this.n } async later() { await sleep(1000); return this.add() }";
    let desk = deploy(&world, kernel, &module(&class(first)));
    let open = desk.call::<u8>("later", ());
    world.run();
    let fee = "fee?: [bigint, Ref]; static migrations = { fee: [(old: number) => undefined] };
        onUpgrade() { this.fee = [5n, this] } isKept() { return this.fee[0] === 5n && this.fee[1] === this }";
    upgrade(&world, kernel, &format!("{first} {fee}")).unwrap();
    assert_eq!(open.wait(), Ok(1));
    assert_eq!(desk.ask("isKept", ()), true);
    upgrade(&world, kernel, &format!("{first} static dropped = ['Desk.fee']")).unwrap();
    assert_eq!(desk.ask("add", ()), 2);
}

#[test]
fn a_field_that_a_subclass_declares_again_misses_no_migration() {
    let code = |of_account: &str, of_gold: &str| {
        let steps = |all: &str| match all {
            "" => String::new(),
            _ => {
                format!("static migrations = {{ n: {} }}", all.replace("step", "(old: number) => 100 * old"))
            }
        };
        module(&format!(
            "class Account extends Stored {{ n = 1; {} }} class Gold extends Account {{ override n = 5; {} }} {}",
            steps(of_account),
            steps(of_gold),
            class("a = new Account(); b = new Gold(); all() { return [this.a.n, this.b.n] }")
        ))
    };
    let (world, [kernel, other]) = world();
    let desk = deploy(&world, kernel, &code("", ""));
    world.upgrade(kernel, "vat", &code("[step]", "")[..], ()).unwrap();
    assert_eq!(desk.ask("all", ()), json!([100, 500]));
    let refusal =
        |kernel, module: Vec<u8>| world.upgrade(kernel, "vat", &module[..], ()).unwrap_err().to_string();
    assert_says(&refusal(kernel, code("[step, step]", "[step]")), "`Gold.n`…`Account`");

    // As 0.6 left such a subclass, whose records may be in either unit.
    deploy(&world, other, &code("[step]", "[]"));
    assert_says(&refusal(other, code("[step]", "")), "`Gold.n`…`Account`");
}

#[test]
fn a_subclass_is_not_added_under_calls_that_would_not_know_it() {
    let (world, [kernel, _]) = world();
    let first = format!("class Account extends Stored {{}} {}", class("async wait() { await sleep(1000) }"));
    let open = deploy(&world, kernel, &module(&first)).call::<()>("wait", ());
    world.run();
    let second = module(&format!("{first} class Gold extends Account {{}}"));
    assert_says(
        &world.upgrade(kernel, "vat", &second[..], ()).unwrap_err().to_string(),
        "calls are open…`Gold`",
    );
    open.wait().unwrap();
    world.upgrade(kernel, "vat", &second[..], ()).unwrap();
}

#[test]
fn an_upgrade_does_not_change_how_a_call_replays_a_row() {
    let (world, [kernel, _]) = world();
    let desk = deploy(
        &world,
        kernel,
        &module(&class("m = new StoredMap<1, { a: 1; b: 1 }>(); put() { this.m.set(1, { a: 1, b: 1 }) }")),
    );
    desk.ask("put", ());
    let second = "m = new StoredMap<1, { a: 1 }>(); async wait() { const it = this.m.get(1); await sleep(1000); return it.a }";
    upgrade(&world, kernel, &format!("{second} static dropped = ['Desk.m.b']")).unwrap();
    let open = desk.call::<u8>("wait", ());
    world.run();
    upgrade(&world, kernel, &format!("{second} static dropped = ['Desk.m.b']; more() {{}}")).unwrap();
    assert_eq!(open.wait(), Ok(1));
}

#[test]
fn a_hook_gets_a_messages_arguments_as_its_method_would() {
    let (world, [kernel, _]) = world();
    let first = "async pay(n: bigint) { await sleep(1000); return typeof n }";
    let open = deploy(&world, kernel, &module(&class(first))).call::<String>("pay", (30,));
    world.run();
    upgrade(
        &world,
        kernel,
        &format!("{first} onTakeOver({{ args }}: OpenCall) {{ return tail(this.pay, ...args) }}"),
    )
    .unwrap();
    assert_eq!(open.wait().unwrap(), "bigint");
}

#[test]
fn a_vat_with_an_older_engine_is_named_until_it_is_rebuilt() {
    let (world, [kernel, _]) = world();
    let named = || match world.admin(kernel, Command::Status).unwrap() {
        vatkeep_testkit::admin::Answer::Status(status) => status.to_rebuild,
        other => panic!("{other:?}"),
    };
    let mut old = module(&class(""));
    let at = old.windows(15).position(|bytes| bytes == b"vatkeep_sdk_0_7").unwrap();
    old[at] = b'_';
    deploy(&world, kernel, &old);
    assert_eq!(named(), ["vat"]);
    world.crash_and_restart(kernel);
    assert_eq!(named(), ["vat"]);
    upgrade(&world, kernel, "").unwrap();
    assert!(named().is_empty());
}

#[test]
fn old_code_passes_over_what_was_dropped_before_it_but_not_what_was_added_after() {
    let code = |row: &str, more: &str| {
        format!(
            "m = new StoredMap<number, {row}>(); put(key: number, row: {row}) {{ this.m.set(key, row) }} {more}
            async add(key: number) {{ await sleep(1000); return this.m.update(key, (it) => it.n++) }}"
        )
    };
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &module(&class(&code("{ n: number; by: { memo: 1 }[] }", ""))));
    desk.ask("put", (1, AsWritten(json!({ "n": 1, "by": [{ "memo": 1 }] }))));
    let dropped = "static dropped = ['Desk.m.by.memo']; static despiteOpenCalls = ['Desk.m'];";
    upgrade(&world, kernel, &code("{ n: number; by: {}[] }", dropped)).unwrap();
    let [old, new] = [1, 2].map(|key| desk.call::<bool>("add", (key,)));
    world.run();
    upgrade(&world, kernel, &code("{ n: number; by: {}[]; memo?: 1 }", dropped)).unwrap();
    desk.ask("put", (2, AsWritten(json!({ "n": 1, "by": [], "memo": 1 }))));
    assert_eq!((old.wait(), new.wait().unwrap_err().code()), (Ok(true), Some(Code::Trapped)));
}

#[test]
fn a_new_field_has_a_constant_as_the_top_level_left_it() {
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &module(&class("")));
    let next = class(
        "limits: Record<string, number> = LIMITS; all: unknown = [ALL]; get() { return [this.limits, this.all] }",
    );
    let next = module(&format!("const LIMITS = {{}}, ALL = [LIMITS]; LIMITS.eur = 5; {next}"));
    world.upgrade(kernel, "vat", &next[..], ()).unwrap();
    assert_eq!(desk.ask("get", ()), json!([{ "eur": 5 }, [[{ "eur": 5 }]]]));
}

#[test]
fn a_class_cannot_leave_a_parent_as_which_it_may_be_stored() {
    let code = |parent: &str, held: &str| {
        let root = class(&format!("main: {held} = new Savings()"));
        module(&format!("class Account extends Stored {{}} class Savings extends {parent} {{}} {root}"))
    };
    let (world, [kernel, _]) = world();
    deploy(&world, kernel, &code("Account", "Account"));
    let upgrade = |held| world.upgrade(kernel, "vat", &code("Stored", held)[..], ());
    assert_says(&upgrade("Account").unwrap_err().to_string(), "`Desk.main` may hold a `Savings`");
    upgrade("Account | Savings").unwrap();
}
