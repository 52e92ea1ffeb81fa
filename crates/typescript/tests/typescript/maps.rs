use serde_json::json;

use crate::*;

const ROWS: &str = "rows = new StoredMap<string, { n: number; old?: { n: number } }>(); lists = new StoredMap<1, number[]>();
    reset() { this.rows.set('a', { n: 10, old: { n: 0 } }); this.lists.set(1, [1]) } n() { return this.rows.get('a')?.n }";

/// Runs each piece of code on fresh rows, and compares what the row `a` then holds, or the trap.
fn check(cases: &[(&str, Result<Value, &str>)]) {
    let methods: String =
        cases.iter().enumerate().map(|(n, case)| format!("m{n}() {{ {} }}\n", case.0)).collect();
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &module(&class(&format!("{ROWS} {methods}"))));
    for (n, (code, expected)) in cases.iter().enumerate() {
        desk.ask("reset", ());
        match expected {
            Ok(value) => {
                desk.ask(&format!("m{n}"), ());
                assert_eq!(desk.ask("n", ()), *value, "{code}");
            }
            Err(text) => desk.fails(&format!("m{n}"), (), Code::Trapped, text),
        }
    }
}

#[test]
fn an_update_undoes_no_other_use_of_its_entry() {
    check(&[
        (
            "this.rows.update('a', (it) => { it.n -= 3; this.rows.update('a', (it) => it.n += 3); it.n++ })",
            Ok(json!(11)),
        ),
        (
            "this.rows.update('a', (it) => { it.n++; it.n += this.n() + [...this.rows.values()][0].n })",
            Ok(json!(33)),
        ),
        ("this.rows.update('a', (it) => { it.n++; this.rows.set('a', { n: this.n() + 5 }) })", Ok(json!(16))),
        ("this.rows.update('a', () => this.rows.delete('a'))", Ok(json!(null))),
        ("this.rows.update('a', (it) => { this.rows.set('a', { n: 5 }); it.n++ })", Err("read-only")),
        (
            "try { this.rows.update('a', () => { throw 1 }) } catch {} this.rows.update('a', (it) => it.n++)",
            Ok(json!(11)),
        ),
    ]);
}

#[test]
fn an_update_that_returns_a_new_value_traps() {
    check(&[
        ("this.rows.update('a', (it) => ({ ...it, n: 11 }))", Err("use set()")),
        ("this.rows.update('a', (it) => { it.old.n++; return { ...it, n: 11 } })", Err("use set()")),
        ("this.lists.update(1, (it) => it.filter((n) => n !== 1))", Err("use set()")),
        ("this.lists.update(1, (it) => it.splice(0, 0))", Ok(json!(10))),
        ("this.rows.update('a', (it) => Object.assign(it, { n: 11 }))", Ok(json!(11))),
        ("this.rows.update('a', (it) => it.old = { n: it.n++ })", Ok(json!(11))),
        ("this.rows.update('a', (it) => { const { old } = it; delete it.old; return old })", Ok(json!(10))),
    ]);
}

#[test]
fn an_update_that_returns_part_of_a_new_value_traps() {
    let source = class(
        "all = new StoredMap<1, { owner: string; sum: number }>();
        go() { this.all.set(1, { owner: 'ann', sum: 0 }); this.all.update(1, (it) => ({ sum: it.sum + 5 })) }",
    );
    let (world, [kernel, _]) = world();
    deploy(&world, kernel, &module(&source)).fails("go", (), Code::Trapped, "use set()");
}
