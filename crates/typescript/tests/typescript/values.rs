use serde_json::json;

use crate::*;

const TYPES: &str = "
    const SIDES = ['buy', 'sell'] as const;
    interface Base { id: string & { readonly brand: 'id' } }
    interface Order<Amount = number> extends Base { side: (typeof SIDES)[number]; amount: Amount; note?: string }
    type Tree = { left: Tree; op: 'neg' } | { left: Tree; op: 'abs' } | number;
    const show = (value: unknown) => JSON.stringify([value], (_, it) => (typeof it === 'bigint' ? `${it}n` : it === undefined ? '-' : it));";

#[test]
fn arguments_are_checked_against_their_types() {
    let deep = (0..50).fold(json!(1), |left, _| json!({ "left": left, "op": "abs" }));
    let order = json!({ "amount": 5, "id": "a", "side": "buy" });
    let cases: &[(&str, Value, Result<Value, &str>)] = &[
        ("number", json!("5"), Err("`it` must be number, but is the string \"5\"")),
        ("number", json!(u64::MAX), Err("needs a bigint")),
        ("number", json!(1e30), Err("must be number")),
        ("number", json!(-0.5), Ok(json!(-0.5))),
        ("bigint", json!(5), Ok(json!("5n"))),
        ("bigint", json!(5.5), Err("must be bigint")),
        ("number | bigint", json!(i64::MIN), Ok(json!("-9223372036854775808n"))),
        ("unknown", json!([1, 1_u64 << 53]), Ok(json!([1, "9007199254740992n"]))),
        ("string | undefined", json!(null), Ok(json!("-"))),
        ("string", json!(null), Err("must be string, but is null")),
        ("[a: string, b?: boolean]", json!(["é"]), Ok(json!(["é"]))),
        ("readonly [string, ...bigint[]]", json!(["a", 1, true]), Err("`it[2]` must be bigint")),
        ("Order<bigint>[]", json!([order]), Ok(json!([{ "amount": "5n", "id": "a", "side": "buy" }]))),
        ("Order", json!({ "amount": 5, "side": "buy" }), Err("`it.id` must be string, but is missing")),
        ("Order['side']", json!("hold"), Err("must be \"buy\" | \"sell\"")),
        ("Pick<Order, 'id'> & { at: null | number }", order.clone(), Ok(json!({ "id": "a", "at": null }))),
        ("Base | Order", order.clone(), Ok(order.clone())),
        ("Partial<Record<keyof Base, -1n>>", json!({ "id": -1 }), Ok(json!({ "id": "-1n" }))),
        ("Record<string, 1>", json!({ "$ref": 1 }), Ok(json!({ "$ref": 1 }))),
        ("Record<string, 1>", json!({ "__proto__": 1, "é": 1 }), Ok(json!({ "__proto__": 1, "é": 1 }))),
        ("Tree", deep.clone(), Ok(deep.clone())),
        ("Ref", json!({ "$ref": 0 }), Err("must be Ref")),
    ];
    let methods: String = cases
        .iter()
        .enumerate()
        .map(|(n, case)| format!("m{n}(it: {}) {{ return show(it) }}\n", case.0))
        .collect();
    let (world, [kernel, _]) = world();
    let source = class(&format!("{methods} rest(a = 1n, ...more: string[]) {{ return show([a, more]) }}"));
    let desk = deploy(&world, kernel, &module(&format!("{TYPES} {source}")));
    for (n, (of, given, expected)) in cases.iter().enumerate() {
        match expected {
            Ok(value) => {
                let shown: Value =
                    serde_json::from_str(desk.ask(&format!("m{n}"), (AsWritten(given),)).as_str().unwrap())
                        .unwrap();
                assert_eq!(shown[0], *value, "{of}");
            }
            Err(text) => desk.fails(&format!("m{n}"), (AsWritten(given),), Code::BadArguments, text),
        }
    }
    desk.fails("m0", (), Code::BadArguments, "`it` must be number, but is missing");
    desk.fails("m0", (1, 2), Code::BadArguments, "too many arguments");
    assert_eq!([desk.ask("rest", ()), desk.ask("rest", (2, "a"))], [r#"[["1n",[]]]"#, r#"[["2n",["a"]]]"#]);
}

#[test]
fn amounts_keep_every_digit_in_records_calls_and_results() {
    let source = class(
        "last = 0n; put(amount: bigint): void { this.last = amount } get(): bigint { return this.last }
        text(): string { return 'a' } wrong(): number { return 'a' as any }
        async relay(other: Ref<Desk>, amount: bigint): Promise<bigint> {
          await E(other).put(amount);
          return (await E(other).get()) + (await call<bigint>(other, 'get')) * 0n;
        }
        async misdeclared(other: Ref) {
          return E(check<Ref<{ text(): number }>>(other)).text().catch((error) => [error.code, error.effect]);
        }
        own(desk: Desk) { return desk.last }",
    );
    let (world, kernels) = world();
    let [near, far] = kernels.map(|kernel| deploy(&world, kernel, &module(&source)));
    for amount in [0, 5, -1, 1 << 31, (1 << 53) + 1, -(1 << 63) - 1, 1 << 64, i128::MIN, i128::MAX] {
        assert_eq!(near.call("relay", (far.reference(), amount)).wait(), Ok(amount));
    }
    assert_eq!(near.call("relay", (far.reference(), u128::MAX)).wait(), Ok(u128::MAX));
    assert_eq!(near.ask("misdeclared", (far.reference(),)), json!(["BadResult", "ran"]));
    near.fails("wrong", (), Code::Trapped, "`result` must be number");
    assert_eq!(near.ask("own", (near.reference(),)), 0);
    near.fails("own", (far.reference(),), Code::BadArguments, "must be this vat's Desk");
}

#[test]
fn what_is_stored_comes_back_the_same_and_keys_come_in_order() {
    let source = class(
        r"any: unknown; keys = new StoredMap<[number | bigint | string | Uint8Array, boolean], number>();
        get twice() { return [this.any, this.any] } set twice(it) { this.any = it }
        fill() {
          this.twice = [5n, 5, undefined, null, { a: undefined }, new Uint8Array([1]), '\0é😀'];
          KEYS.toReversed().forEach((key) => [true, false].forEach((flag) => this.keys.set([key, flag], 1)));
        }
        read() { return [show({ ...this }.any), Object.keys(this), this.twice.length] }
        order() { return show([...this.keys.keys()]) === show(KEYS.flatMap((key) => [[key, false], [key, true]])) }
        from() { return [this.keys.keys({ from: ['a'] }).next().value, this.keys.keys({ after: ['a', true] }).next().value] }",
    );
    let keys = r"const KEYS = [-1e15, -0.5, 0, 2, 10, '', 'a', 'a\0', 'a\0b', 'ab', 'é', new Uint8Array([0, 255]),
        -(2n ** 127n), -257n, -256n, -1n, 0n, 255n, 256n, 2n ** 127n];";
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &module(&format!("{TYPES} {keys} {source}")));
    desk.ask("fill", ());
    world.crash_and_restart(kernel);
    let stored = r#"[["5n",5,"-",null,{"a":"-"},{"0":1},"\u0000é😀"]]"#;
    assert_eq!(desk.ask("read", ()), json!([stored, ["any", "keys"], 2]));
    assert_eq!(desk.ask("order", ()), true);
    assert_eq!(desk.ask("from", ()), json!([["a", false], ["a\0", false]]));
}

#[test]
fn there_is_fuel_for_the_longest_text_and_for_thousands_of_objects() {
    let source = class(
        "rows = new StoredMap<1, string | { a: number; b: string }[]>();
        put(rows: string | { a: number; b: string }[]) { this.rows.set(1, rows) }
        async count() { const rows = this.rows.get(1); await sleep(0); return rows.length }",
    );
    let (world, [kernel, _]) = world();
    let (desk, letters) =
        (deploy(&world, kernel, &module(&source)), vatkeep_sdk::abi::MAX_BODY_BYTES / 2 - 4);
    for (value, count) in
        [(json!("é".repeat(letters)), letters), (json!(vec![json!({ "a": 1, "b": "ab" }); 4000]), 4000)]
    {
        desk.ask("put", (vatkeep_sdk::AsWritten(value),));
        assert_eq!(desk.ask("count", ()), count);
    }
}

#[test]
fn a_dictionary_comes_back_with_no_prototype_and_zero_with_its_sign() {
    let source = class(
        "one: unknown; rows = new StoredMap<1, unknown>();
        private make() { return [Object.assign(Object.create(null), { a: {} }), -0] }
        async fill() { this.one = this.make(); this.rows.set(1, this.make()); return tail(this.read, this.make()) }
        read(given: unknown) {
          return [this.one, this.rows.get(1), given].map(([it, zero]) => ['constructor' in it, 'constructor' in it.a, 1 / zero < 0, it]);
        }",
    );
    let (world, [kernel, _]) = world();
    let all = deploy(&world, kernel, &module(&source)).ask("fill", ());
    assert_eq!(all, json!(vec![json!([false, true, true, { "a": {} }]); 3]));
}
