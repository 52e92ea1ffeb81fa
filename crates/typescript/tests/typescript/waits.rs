use serde_json::json;

use crate::*;

#[test]
fn a_race_or_a_timeout_is_decided_whether_or_not_it_is_awaited_yet() {
    let source = class(
        "async after(ms: number): Promise<number> { await sleep(ms); return ms }
        async all() {
          const [slow, quick] = [E(this).after(2000), E(this).after(10)];
          const all = [Promise.race([slow, sleep(200)]), Promise.any([slow, quick]), timeout(500, slow), timeout(500, quick)];
          await sleep(3000);
          return Promise.all(all.map((it) => it.catch((error) => error.name)));
        }",
    );
    let (world, [kernel, _]) = world();
    assert_eq!(deploy(&world, kernel, &module(&source)).ask("all", ()), json!([null, 10, "Elapsed", 10]));
}

#[test]
fn timers_that_are_overdue_end_in_the_order_of_their_deadlines() {
    let source = class(
        "async all() {
          const ended = [];
          await Promise.all([0, 2, 1].map(async (ms) => { await sleep(-ms); if (ms) await null; ended.push(ms) }));
          return ended;
        }",
    );
    let (world, [kernel, _]) = world();
    world.advance(Duration::from_secs(1));
    assert_eq!(deploy(&world, kernel, &module(&source)).ask("all", ()), json!([2, 1, 0]));
}

#[test]
fn a_join_takes_hundreds_of_answers_that_come_one_by_one() {
    let source = class(
        "async after(ms: number): Promise<void> { await sleep(ms) }
        private send(from: number) { return Array.from({ length: 200 }, (_, n) => E(this).after(100 * (from + n))) }
        async caught() { return (await Promise.all([...this.send(0), ...this.send(200)].map((it) => it.catch(() => 0)))).length }
        async nested() { return (await Promise.all([Promise.all(this.send(0)), Promise.all(this.send(200))])).flat().length }",
    );
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &module(&source));
    assert_eq!([desk.ask("caught", ()), desk.ask("nested", ())], [400, 400]);
}
