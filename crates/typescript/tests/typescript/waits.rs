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

#[test]
fn a_race_sees_its_answer_soon_however_often_its_call_has_been_woken() {
    let source = class(
        "async after(ms: number): Promise<number> { await sleep(ms); return Date.now() }
        private async lateness() {
          const answered = await Promise.any(Array.from({ length: 40 }, (_, n) => E(this).after(n ? 86_400_000 : 20_000)));
          return Date.now() - answered;
        }
        async looped() { for (let n = 0; n < 220; n++) await sleep(0); return this.lateness() }
        async joined() {
          await Promise.all(Array.from({ length: 300 }, (_, n) => E(this).after(20_000 * n).catch(() => 0)));
          return this.lateness();
        }",
    );
    let (world, [kernel, _]) = world();
    let desk = deploy(&world, kernel, &module(&source));
    for method in ["looped", "joined"] {
        let late_ms = desk.call::<u64>(method, ());
        world.advance(Duration::from_secs(7000));
        assert!(late_ms.wait().unwrap() < 1000, "{method}");
    }
}

#[test]
fn a_race_of_members_that_have_ended_gives_the_first_in_its_list() {
    let source = class(
        "async after(ms: number): Promise<number> { await sleep(ms); return ms }
        async all() {
          const [deadline, call, helper] = [() => sleep(200), E(this).after(1500), this.after(1500)];
          const lists = [[deadline(), call], [deadline(), helper], [call, deadline()], [helper, deadline()]];
          await sleep(2500);
          return Promise.all([...lists, [sleep(0), call]].map((it) => Promise.race(it)));
        }",
    );
    let (world, [kernel, _]) = world();
    assert_eq!(
        deploy(&world, kernel, &module(&source)).ask("all", ()),
        json!([null, null, 1500, 1500, 1500])
    );
}

#[test]
fn a_timeout_takes_a_join_of_no_calls_or_of_calls_and_values() {
    let source = class(
        "two(): number { return 2 }
        async all() {
          const joins = [Promise.all([]), Promise.allSettled([]), Promise.any([]), Promise.race([]), Promise.all([1]),
            Promise.all([1, E(this).two()]), Promise.all([Promise.all([]), E(this).two()]), Promise.all([1, sleep(900)])];
          return Promise.all(joins.map((it) => timeout(500, it).catch((error) => error.name)));
        }",
    );
    let (world, [kernel, _]) = world();
    assert_eq!(
        deploy(&world, kernel, &module(&source)).ask("all", ()),
        json!([[], [], "AggregateError", "Elapsed", [1], [1, 2], [[], 2], "Elapsed"])
    );
}

#[test]
fn a_throw_never_undoes_the_end_of_a_helper_that_ran_beside_it() {
    let helpers =
        "n = 0; list: number[] = []; rates = { eur: 1 }; map = new StoredMap<1, 1>(); ping(): void {}
        private async after(change: () => unknown) { await E(this).ping(); change() }
        private vet() { return this.after(() => { throw new Error('no') }) }";
    let code = |body: &str| {
        let (world, [kernel, _]) = world();
        let desk = deploy(&world, kernel, &module(&class(&format!("{helpers} async go() {{ {body} }}"))));
        desk.call::<()>("go", ()).wait().unwrap_err().code().unwrap()
    };
    for change in ["this.n++", "this.list.push(1)", "this.map.set(1, 1)", "notify(this).ping()"] {
        for (body, expected) in [
            ("await Promise.all([MOVE, this.vet()])", Code::Trapped),
            ("await Promise.all([this.vet(), MOVE])", Code::Trapped),
            ("await Promise.allSettled([MOVE, sleep(0)]); throw new Error('no')", Code::Trapped),
            ("const moved = MOVE; await this.vet(); await moved", Code::Trapped),
            (
                "await Promise.allSettled([MOVE, this.vet()]); await sleep(0); throw new Error('no')",
                Code::Threw,
            ),
            ("await MOVE.finally(() => 0); throw new Error('no')", Code::Threw),
            ("await Promise.all([LOOK, LOOK]); CHANGE; throw new Error('no')", Code::Threw),
        ] {
            let body = body.replace("MOVE", "this.after(() => CHANGE)").replace("CHANGE", change);
            assert_eq!(code(&body.replace("LOOK", "this.after(() => this.rates.eur)")), expected, "{body}");
        }
    }
}

#[test]
fn a_span_and_a_time_of_day_each_follow_their_own_clock() {
    let source = class(
        "async span(ms: number, until: number) { return this.measure(timeout(ms, timeoutAt(Date.now() + until, this.never()))) }
        async time(ms: number, until: number) { return this.measure(timeoutAt(Date.now() + until, timeout(ms, this.never()))) }
        private never() { return openPromise({ forMs: 86_400_000 }).promise }
        private async measure(wait: Promise<unknown>) { const start = moment(); await wait.catch(() => 0); return moment() - start }",
    );
    for method in ["span", "time"] {
        for (limits, skew_ms, seconds) in
            [((6000, 4000), -3_600_000, 6), ((6000, 9000), 3_600_000, 1), ((6000, 4000), 0, 4)]
        {
            let (world, [kernel, _]) = world();
            let took_ms = deploy(&world, kernel, &module(&source)).call::<u64>(method, limits);
            world.advance(Duration::from_secs(1));
            world.skew_clock(kernel, skew_ms);
            assert_eq!(took_ms.wait().unwrap() / 1000, seconds, "{method} {skew_ms}");
        }
    }
}
