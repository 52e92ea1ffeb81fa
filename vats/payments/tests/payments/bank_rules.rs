//! A bank's answers about a payment agree.

use std::collections::BTreeMap;

use fastrand::Rng;
use vatkeep_testkit::{Pending, admin::Command};

use crate::*;

const SECOND: Duration = Duration::from_secs(1);
const FROZEN: u64 = 3;
const CORE: u64 = 9;

pub fn details() -> Details {
    let party = |name: &str| Party { account: "A1".into(), name: name.into() };
    let (end_to_end_id, remittance, data, return_of) = Default::default();
    Details { payer: party("Ann"), payee: party("Bo"), end_to_end_id, remittance, data, return_of }
}

/// Two linked hubs. Returns their addresses.
pub fn link_a_second_hub(scheme: &Scheme<'_>) -> Vec<String> {
    let centres = [scheme.centre, Centre::new(scheme.world, scheme.directory, scheme.ledgers, scheme.banks)];
    let hubs = Vec::from_iter(centres.iter().map(|it| it.kernel.address_of("hub")));
    centres.iter().for_each(|it| it.hub.link(&hubs).wait().unwrap());
    scheme.banks.iter().for_each(|it| it.join_scheme(&hubs[0], &hubs).wait().unwrap());
    hubs
}

/// What has been said about an ID.
#[derive(Default, Clone, Debug)]
struct Said {
    end: Option<Outcome>,
    terms: Option<Payment>,
    is_queued: bool,
}

enum Call<'w> {
    Acts(Pending<'w, Payment>),
    Shows(Pending<'w, Option<Payment>>),
    Lists(Pending<'w, Page<Payment, String>>),
}

#[derive(Default)]
struct Judge<'w> {
    said: BTreeMap<String, Said>,
    /// Each with its ID, and what had been said as it began.
    open: Vec<(String, Said, Call<'w>)>,
    story: Vec<String>,
}

impl<'w> Judge<'w> {
    fn begin(&mut self, id: &str, what: String, call: Call<'w>) {
        self.story.push(format!("{id}: {what}"));
        self.open.push((id.to_owned(), self.said.get(id).cloned().unwrap_or_default(), call));
    }

    fn listen(&mut self) {
        for (id, before, call) in std::mem::take(&mut self.open) {
            let answer = match &call {
                Call::Acts(call) => call.poll().map(|it| it.map(Some)),
                Call::Shows(call) => call.poll(),
                Call::Lists(call) => call.poll().map(|page| {
                    page?.rows.into_iter().find(|it| it.id == id).map(Some).ok_or("it is not listed".into())
                }),
            };
            let Some(answer) = answer else {
                self.open.push((id, before, call));
                continue;
            };
            self.story.push(format!("{id}: -> {:?}", answer.clone().map_err(code)));
            if let Err(why) = self.said.entry(id.clone()).or_default().hear(&before, answer) {
                let is_about = |it: &&String| it.starts_with(&format!("{id}:")) || !it.contains(':');
                panic!("{why}: {:#?}", Vec::from_iter(self.story.iter().filter(is_about)));
            }
        }
    }
}

impl Said {
    fn hear(&mut self, before: &Self, answer: Result<Option<Payment>, Error>) -> Result<(), &'static str> {
        let end = match answer.map_err(code) {
            Ok(Some(payment)) if matches!(payment.outcome, Outcome::Committed | Outcome::Refunded) => {
                let terms = |it: &Payment| (it.amount, it.payee.account, it.reference.clone());
                let first = self.terms.get_or_insert(payment.clone());
                let is_lost = |it: &Payment| it.code.as_deref() == Some("refunded_before");
                if !is_lost(&payment)
                    && !is_lost(first)
                    && (terms(first), &first.code) != (terms(&payment), &payment.code)
                {
                    return Err("an end has other terms");
                }
                payment.outcome
            }
            Ok(_) if before.end.is_some() => return Err("an end was taken back"),
            Ok(None) if before.is_queued => return Err("a queued order has vanished"),
            Ok(payment) => {
                self.is_queued |= payment.is_some_and(|it| it.outcome == Outcome::Queued);
                return Ok(());
            }
            Err(code) if code == "error: paid_before" => Outcome::Committed,
            Err(code) if code == "error: refunded_before" => Outcome::Refunded,
            Err(code) if code == "error: no_payment" && (before.end.is_some() || before.is_queued) => {
                return Err("a payment is denied");
            }
            Err(_) => return Ok(()),
        };
        if *self.end.get_or_insert(end) == end { Ok(()) } else { Err("it has two ends") }
    }
}

fn any_order(rng: &mut Rng, world: &World, id: &str) -> Order {
    let (amount, soon) = ([1, 2, 5000][rng.usize(..3)], world.now() + rng.u32(2..40) * SECOND);
    let plain = order_to(id, "south", [1, 2, FROZEN][rng.usize(..3)], amount);
    match rng.u8(..8) {
        0 => order(id, "bo@south", amount),
        1 | 2 => Order { queue: Some(Queueing { deadline: soon, priority: 0 }), ..plain },
        3 => Order { deadline: Some(soon), ..plain },
        4 | 5 => Order { deadline: Some(soon), details: Some(details()), ..order(id, "@south", amount) },
        _ => Order { may_wait: rng.u8(..4) == 0, ..plain },
    }
}

fn tell_a_story(seed: u64) {
    let (world, mut rng, mut judge) = (World::new(), Rng::with_seed(seed), Judge::default());
    let scheme = Scheme::new(&world);
    let (hubs, north, [at_north, at_south, _]) =
        (link_a_second_hub(&scheme), scheme.banks[0], scheme.kernels);
    scheme.ledgers[1].freeze(FROZEN, None).wait().unwrap();
    scheme.ledgers[1].open_accounts(CORE, 1, 0, Some(true)).wait().unwrap();
    scheme.banks[1].use_core(CORE).wait().unwrap();
    let (core, mut backup) = (world.remote(scheme.banks[1].core().wait().unwrap()), world.backup(at_north));
    world.forbid_traps(true);
    judge.story.push(format!("seed {seed}"));
    for step in 0..400 {
        let id = &format!("p{}", (step / 20_u32).saturating_sub(rng.u32(..3)));
        let mut note = |what: &str| judge.story.push(what.to_owned());
        match rng.u8(..40) {
            0..10 => {
                let order = any_order(&mut rng, &world, id);
                judge.begin(id, format!("{order:?}"), Call::Acts(north.pay(order)));
            }
            10..20 => {
                judge.begin(id, "payment".into(), Call::Shows(north.payment(1, id, Some(rng.u8(..4) == 0))))
            }
            20..22 => judge.begin(id, "cancel".into(), Call::Acts(north.cancel(1, id))),
            22..24 => judge.begin(id, "queued".into(), Call::Lists(north.queued(1, None, None))),
            24..27 => {
                let offers = core.look_up(id);
                world.run();
                let offers = offers.poll().into_iter().flatten().flatten();
                let code = rng.bool().then(|| "AC01".to_owned());
                let verdicts = offers.map(|it| Verdict { key: it.key, code: code.clone(), reason: None });
                _ = core.answer(Vec::from_iter(verdicts));
            }
            27 => {
                note("cut");
                world.cut(scheme.centre.kernel, if rng.bool() { at_north } else { at_south });
            }
            28..31 => {
                note("heal");
                world.heal();
            }
            31 => {
                note("backup");
                backup = world.backup(at_north);
            }
            32 => {
                note("restore");
                judge.open.clear();
                world.restore(at_north, &backup);
            }
            33 | 34 => {
                note("prune");
                world.advance(SECOND);
                judge.listen();
                for _ in 0..12 {
                    _ = north.prune(world.now());
                    world.run();
                }
            }
            35 | 36 => {
                note("move");
                _ = north.join_scheme(&hubs[rng.usize(..2)], &hubs);
            }
            37 => {
                note("upgrade");
                world.upgrade(at_north, "bank", bank::run, ()).unwrap();
            }
            _ => world.advance(rng.u32(1..15) * SECOND),
        }
        (0..[0, 1, 3, 50][rng.usize(..4)]).for_each(|_| _ = world.step());
        judge.listen();
    }
    world.heal();
    world.advance(HOUR / 6);
    judge.listen();
    for id in Vec::from_iter(judge.said.keys().cloned()) {
        judge.begin(&id, "payment".into(), Call::Shows(north.payment(1, &id, None)));
    }
    world.advance(HOUR / 12);
    judge.listen();
    assert!(judge.open.is_empty(), "seed {seed}: a call has no answer");
    let lines = scheme.ledgers[0].statement(None, Some(1000)).wait().unwrap().rows;
    for (id, said) in &judge.said {
        let debits =
            Vec::from_iter(lines.iter().filter(|it| it.id.as_ref() == Some(id)).map(|it| -it.amount));
        assert_eq!(debits.len(), usize::from(said.end == Some(Outcome::Committed)), "seed {seed}: {id}");
        assert!(said.terms.iter().zip(debits).all(|(it, debit)| it.amount == debit), "seed {seed}: {id}");
    }
}

#[test]
fn no_answer_about_an_id_takes_back_an_earlier_one() {
    // In the last two, a restore brings back an order that was cancelled, and whose deadline has passed.
    (0..24).chain([84, 182]).for_each(tell_a_story);
}

fn row(nth: u64, amount: i64) -> Order {
    Order { may_wait: true, ..order_to(&format!("wages/{nth:016x}"), "south", nth, amount) }
}

#[test]
fn rows_that_never_left_can_be_corrected_once_their_call_is_cancelled() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (north, kernel) = (scheme.banks[0], scheme.kernels[0]);
    assert_eq!(north.pay_rows(vec![row(1, 1)]).wait(), Ok(vec![true]));
    world.cut(kernel, scheme.directory);
    let paying = north.pay_rows(vec![row(2, 10)]);
    world.advance(SECOND);
    let call = world.suspended_calls(kernel).into_iter().find(|it| it.label.contains("paying_rows")).unwrap();
    world.admin(kernel, Command::CancelCall { id: call.id }).unwrap();
    assert_eq!(paying.wait().map_err(code), Err("later: unavailable".into()));
    world.heal();
    assert_eq!(fate(north.pay_row(row(2, 11), None).wait()), "committed");
    assert_eq!(scheme.ledgers[1].balance(2).wait().unwrap().balance, OPENING + 11);
}

#[test]
fn orders_whose_trip_has_trapped_are_not_pending_for_good() {
    let (world, is_faulty) = (World::new(), std::rc::Rc::new(std::cell::Cell::new(false)));
    let scheme = Scheme::new(&world);
    let (north, kernel) = (scheme.banks[0], scheme.kernels[0]);
    world.upgrade(kernel, "bank", traps::faulty(bank::run, is_faulty.clone()), ()).unwrap();
    world.advance(A_WHILE / 4);
    // The hub turns both down, and the trip traps as it hears that.
    world.cut(kernel, scheme.centre.kernel);
    let orders = ["repeated", "left"].map(|id| Order { may_wait: true, ..order_to(id, "south", 1, 5000) });
    let calls = orders.each_ref().map(|it| north.pay(it));
    world.run();
    _ = north.pay(Order { to: Payee::Alias("nobody".into()), ..orders[0].clone() });
    world.run();
    is_faulty.set(true);
    world.heal();
    world.run();
    is_faulty.set(false);
    calls.into_iter().for_each(|it| assert!(code(it.wait().unwrap_err()).contains("a passing fault")));
    world.advance(HOUR / 12);
    assert_eq!(orders.map(|it| north.payment(1, it.id, None).wait()), [Ok(None), Ok(None)]);
}

#[test]
fn a_list_that_traps_the_hub_is_sent_one_by_one() {
    use vatkeep_sdk::abi::{Delivery, Host};
    let world = World::new();
    let scheme = Scheme::new(&world);
    let hub = |delivery: Delivery<'_>, host: &mut dyn Host| {
        let is_list = |method: &str| method.ends_with("_all") || method.ends_with("_list");
        assert!(!matches!(delivery, Delivery::Call { method, .. } if is_list(method)), "a list is too much");
        hub::run(delivery, host)
    };
    world.upgrade(scheme.centre.kernel, "hub", hub, ()).unwrap();
    let orders = [order("a", "bo@south", 1), order_to("b", "south", 1, 2), order("c", "cy@west", 4)];
    orders
        .map(|it| scheme.banks[0].pay(it))
        .into_iter()
        .for_each(|it| assert_eq!(fate(it.wait()), "committed"));
    assert_eq!(scheme.balances(), [OPENING - 7, OPENING + 3, OPENING + 4]);
}

#[test]
fn a_repeat_keeps_the_first_deadline_however_it_names_its_payee() {
    let later = |world: &World| world.now() + HOUR;
    let repeats: [&dyn Fn(&World) -> Order; 3] = [
        &|world| Order { deadline: Some(later(world)), ..order("x", "bo@south", 1) },
        &|_| Order { name: Some("Bo Baker".into()), ..order("x", "bo@south", 1) },
        &|world| Order {
            queue: Some(Queueing { deadline: later(world), priority: 0 }),
            ..order("x", "bo@south", 1)
        },
    ];
    for repeat in repeats {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let (north, hubs) = (scheme.banks[0], link_a_second_hub(&scheme));
        world.cut(scheme.kernels[0], scheme.centre.kernel);
        _ = north.pay(Order { deadline: Some(world.now() + SECOND), ..order_to("x", "south", 1, 1) });
        world.advance(2 * SECOND);
        north.join_scheme(&hubs[1], &hubs).wait().unwrap();
        north.pay(repeat(&world)).wait().unwrap();
        assert_eq!(scheme.fates(["x"]), ["refunded expired"]);
    }
}

#[test]
fn a_repeat_that_overtakes_a_look_up_keeps_the_first_deadline() {
    for case in 0..4 {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let repeat = if case < 2 { order("x", "bo@south", 1) } else { order_to("x", "south", 1, 1) };
        let repeat = Order { deadline: (case % 2 == 0).then(|| world.now() + HOUR), ..repeat };
        world.cut(scheme.kernels[0], scheme.centre.kernel);
        for order in [Order { deadline: Some(world.now() + SECOND), ..order("x", "bo@south", 1) }, repeat] {
            _ = scheme.banks[0].pay(order);
            world.run();
        }
        world.advance(2 * SECOND);
        world.heal();
        assert_eq!(scheme.fates(["x"]), ["refunded expired"], "{case}");
    }
}

#[test]
fn an_offer_that_is_called_off_bars_no_other_payers_payment() {
    let world = World::new();
    let mut cores = cores::Cores::new(&world);
    let Scheme { kernels, banks, .. } = cores.scheme;
    let deadline = Some(world.now() + 300 * SECOND);
    let first = Order { deadline, ..cores.order("p", "Bo", 100) };
    _ = banks[0].pay(&first);
    world.run();
    world.skew_clock(kernels[1], 600_000);
    world.advance(30 * SECOND);
    world.skew_clock(kernels[1], 0);
    assert_eq!(cores.look_up(1, "p")[0].0, State::Released);
    let other = banks[2].pay(Order { account: 1, deadline, ..cores.order("p", "Cy", 7) });
    assert_eq!(fate(cores.finish(other)), "committed");
}

#[test]
fn a_queued_payment_outlasts_its_payees_full_disk() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    assert_eq!(scheme.queue("x", "bo@south", OPENING + 1, 0), "queued");
    world.set_disk_full(scheme.kernels[1], true);
    scheme.pay(2, "funds", "ann@north", 1);
    assert_eq!(scheme.fates(["x"]), ["queued"]);
    world.set_disk_full(scheme.kernels[1], false);
    assert_eq!(scheme.fates(["x"]), ["committed"]);
}

#[test]
fn a_call_that_has_failed_pays_nothing_when_a_backup_resumes_it() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    world.set_disk_full(scheme.kernels[1], true);
    let paying = scheme.banks[0].pay(order_to("x", "south", 1, 1));
    // It is in its last pause before it gives up.
    world.advance(3 * SECOND);
    assert!(paying.poll().is_none());
    let backups = scheme.back_up(NORTH);
    assert_eq!(fate(paying.wait()), "later: busy");
    world.set_disk_full(scheme.kernels[1], false);
    scheme.restore(&backups);
    assert_eq!(scheme.balances(), [OPENING; 3]);
}

#[test]
fn a_second_restore_frees_no_id_that_was_refunded_during_the_first() {
    for steps in 1..8 {
        let world = World::new();
        let scheme = Scheme::new(&world);
        scheme.ledgers[1].freeze(FROZEN, None).wait().unwrap();
        let backups = scheme.back_up(NORTH);
        _ = scheme.banks[0].pay(order_to("x", "south", FROZEN, 1));
        (0..steps).for_each(|_| _ = world.step());
        let [first, second] = [(); 2].map(|()| {
            scheme.restore(&backups);
            scheme.banks[0].payment(1, "x", None).wait().map_err(code)
        });
        assert!(
            first == Ok(None) || second != Ok(None),
            "it was refunded, and is unused, after {steps} steps"
        );
    }
}
