//! Calls that are joined into batches keep their keys, their order and their own outcomes, whatever fails meanwhile.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use vatkeep_abi::{Code, Effect};
use vatkeep_kernel::{ClientOutcome, ClientValue, Refusal, Reply, Request, StreamId};
use vatkeep_sim::{
    Restore,
    till::{self, Answer, Then},
};
use vatkeep_wire::Token;

use crate::{Limits, Setup, Task, Vat, World};

fn call(target: Token, method: &str, body: Vec<u8>, refs: &[Token], key: Option<u32>) -> Request {
    let (args, key) = (ClientValue { body, refs: refs.into() }, key.map(|key| key.to_string()));
    Request::Call { target, method: method.into(), args, key, predates_restore: false }
}

fn outcome(reply: Reply) -> ClientOutcome {
    let Reply::Outcome(outcome) = reply else { panic!("{reply:?} is no outcome") };
    outcome
}

struct Till {
    world: World,
    vat: Vat,
    url: Token,
    sent: Vec<(StreamId, Then)>,
    replies: Rc<RefCell<BTreeMap<u32, Reply>>>,
}

impl Till {
    fn new(seed: u64, setup: Setup) -> Self {
        let (mut world, [vat]) = World::with_setup(seed, setup);
        crate::retire_rogue(&mut world);
        let make = call(world.root(vat).token, till::MAKE, vec![0], &[], None);
        let url = outcome(world.ask(vat.kernel, make)).unwrap().refs[0];
        let mut till = Self { world, vat, url, sent: Vec::new(), replies: Rc::default() };
        till.send(0, Then::Answer);
        till.world.run_for_ms(1000);
        till
    }

    fn request(&self, number: u32) -> Request {
        let refs = &[self.url][..usize::from(number.is_multiple_of(7))];
        call(self.url, till::TAKE, self.sent[number as usize].1.arguments(number), refs, Some(number))
    }

    fn send(&mut self, stream: u64, then: Then) -> u32 {
        let (number, replies) = (self.sent.len() as u32, self.replies.clone());
        self.sent.push((StreamId(stream), then));
        let note = move |_: &mut World, reply, _| _ = replies.borrow_mut().insert(number, reply);
        self.world.submit_on(StreamId(stream), self.vat.kernel, self.request(number), note);
        number
    }

    fn ask(&mut self, request: Request) -> Reply {
        self.world.ask(self.vat.kernel, request)
    }

    fn look_up(&mut self, number: u32) -> Reply {
        self.ask(Request::Outcome { target: self.url, key: number.to_string(), wait: false })
    }

    fn release(&mut self) -> Request {
        call(self.url, till::RELEASE, vec![0], &[], None)
    }

    fn answer(&self, number: u32) -> Answer {
        Answer::read(&outcome(self.replies.borrow()[&number].clone()).unwrap().body)
    }

    /// Returns how many calls were joined.
    fn check(&mut self) -> usize {
        while self.replies.borrow().len() < self.sent.len() {
            let release = self.release();
            self.ask(release);
            assert!(self.world.now_ms() < 600_000, "a call is never answered");
            self.world.run_for_ms(10);
        }
        let (mut turns, mut joined) = (BTreeMap::new(), 0);
        for (number, (stream, then)) in (0..).zip(self.sent.clone()) {
            let first = outcome(self.replies.borrow()[&number].clone());
            assert_eq!(outcome(self.look_up(number)), first);
            assert_eq!(outcome(self.ask(self.request(number))), first);
            if let Then::Refuse | Then::Trap = then {
                let code = if then == Then::Trap { Code::Trapped } else { Code::Threw };
                assert_eq!(first.map_err(|error| (error.code, error.effect)), Err((code, Effect::DidNotRun)));
                continue;
            }
            let answer = self.answer(number);
            assert_eq!((answer.number, answer.runs), (number, 1));
            assert_eq!(first.unwrap().refs.len(), usize::from(number.is_multiple_of(7)));
            let earlier = if then == Then::Alone {
                turns.get(&stream.0).copied()
            } else {
                turns.insert(stream.0, answer.turn)
            };
            assert!(earlier < Some(answer.turn), "call {number} overtook another of its stream");
            joined += usize::from(answer.was_joined);
        }
        joined
    }
}

#[test]
fn each_item_runs_once_and_in_order_through_power_losses_failovers_and_cold_rows() {
    let mut joined = 0;
    for seed in 0..24 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let limits =
            Limits { checkpoint_bytes: [2000, 30_000, 1 << 20][seed as usize % 3], ..Limits::default() };
        let setup = Setup {
            copies: [1, 1, 1, 3][seed as usize % 4],
            cold_percent: [0, 50, 100][rng.usize(..3)],
            cores: rng.usize(1..4),
            trace: false,
            limits,
            ..Setup::default()
        };
        let mut till = Till::new(seed, setup);
        for _ in 0..12 {
            let kinds = rng.usize(1..=Then::ALL.len());
            (0..rng.u32(1..40)).for_each(|_| _ = till.send(rng.u64(..3), Then::ALL[rng.usize(..kinds)]));
            let (kernel, release) = (till.vat.kernel, till.release());
            till.world.submit(kernel, release, |_, _, _| {});
            till.world.run_for_ms([0, 1, 3, 20, 4000][rng.usize(..5)]);
            if rng.u32(..3) == 0 {
                till.world.lose_power_and_recover(kernel);
            }
        }
        joined += till.check();
        let kernel = till.vat.kernel;
        assert_eq!(till.world.reads_waited_for(kernel), [0u8; 0], "seed {seed}");
        till.world.assert_tables_agree();
        assert_eq!(till.world.status(kernel).unwrap().rows.open_promises, 0);
    }
    assert!(joined > 1000, "only {joined} calls were joined");
}

#[test]
fn an_open_items_key_is_pending_and_refuses_another_call_even_after_a_restart() {
    let mut till = Till::new(1, Setup::default());
    let [open, _] = [Then::Wait; 2].map(|then| till.send(0, then));
    till.world.run_for_ms(1000);
    assert!(matches!(till.look_up(open), Reply::Pending));
    till.world.lose_power_and_recover(till.vat.kernel);

    assert!(matches!(till.look_up(open), Reply::Pending));
    let other = call(till.url, till::TAKE, Then::Answer.arguments(open), &[], Some(open));
    assert!(matches!(till.ask(other), Reply::Refused(Refusal::KeyReused)));
    assert_eq!(till.check(), 2);
}

#[test]
fn no_item_passes_the_revocation_of_its_url_on_any_stream() {
    let mut till = Till::new(1, Setup::default());
    let before = [0, 1].map(|stream| till.send(stream, Then::Answer));
    till.world.submit_on(StreamId(2), till.vat.kernel, Request::Revoke(till.url), |_, _, _| {});
    let after = [0, 3].map(|stream| till.send(stream, Then::Answer));
    till.world.run_for_ms(1000);

    assert!(before.iter().all(|number| till.answer(*number).was_joined));
    assert!(after.iter().all(|it| matches!(till.replies.borrow()[it], Reply::Refused(Refusal::UrlRevoked))));
}

#[test]
fn calls_are_joined_past_other_streams_requests_but_not_past_their_own() {
    let mut till = Till::new(1, Setup::default());
    let first = till.send(0, Then::Answer);
    let (_, other) = till.world.prepare_call(till.world.root(till.vat), &[], Task::Nothing, false);
    till.world.submit_on(StreamId(1), till.vat.kernel, other, |_, _, _| {});
    let [behind, beside] = [1, 2].map(|stream| till.send(stream, Then::Answer));
    till.world.run_for_ms(1000);

    assert_eq!([first, beside, behind].map(|number| till.answer(number).was_joined), [true, true, false]);
}

#[test]
fn no_batch_is_stored_while_a_copy_may_run_the_last_release() {
    let mut setup = Setup::default();
    setup.store.may_raise_format = || false;
    let mut till = Till::new(1, setup);
    (0..10).for_each(|_| _ = till.send(0, Then::Answer));

    assert_eq!(till.check(), 0);
}

#[test]
fn the_items_of_a_queued_batch_did_not_run_if_their_vat_is_ended() {
    let mut till = Till::new(1, Setup::default());
    till.world.set_sick(till.vat.kernel, true);
    let calls = [Then::Answer; 3].map(|then| till.send(0, then));
    till.world.run_for_ms(1000);
    till.world.order_termination(till.vat);
    till.world.run_for_ms(5000);

    for number in calls {
        let error = outcome(till.look_up(number)).unwrap_err();
        assert_eq!((error.code, error.effect), (Code::VatTerminated, Effect::DidNotRun));
    }
}

/// Calls, joined or alone and with a key or none, wait at a vat in a backup. Returns how many there were, and how many then ran.
fn restore_waiting_calls(seed: u64, restore: Restore) -> [u32; 2] {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut till = Till::new(seed, Setup { cold_percent: seed % 2 * 30, ..Setup::default() });
    let (kernel, mut requests) = (till.vat.kernel, Vec::new());
    till.world.set_sick(kernel, true);
    for _ in 0..rng.u32(1..6) {
        for _ in 0..[1, 2, 9][rng.usize(..3)] {
            let number = 1000 + requests.len() as u32;
            let arguments = [Then::Answer, Then::Alone][rng.usize(..2)].arguments(number);
            let request = call(till.url, till::TAKE, arguments, &[], rng.bool().then_some(number));
            requests.push(till.world.submit(kernel, request, |_, reply, _| panic!("{reply:?} came early")));
        }
        till.world.run_for_ms(200);
    }
    // That also writes their records, for which no one waits.
    till.ask(Request::Pin(till.url));
    requests.iter().for_each(|id| till.world.hang_up(*id));
    let backup = till.world.back_up(kernel).unwrap();

    till.world.restore(kernel, &backup, restore);
    till.world.set_sick(kernel, false);
    till.world.start(kernel);
    let last = till.send(0, Then::Answer);
    till.world.run_for_ms(5000);
    assert_eq!(till.world.status(kernel).unwrap().rows.open_promises, 0);
    [requests.len() as u32, till.answer(last).turn - till.answer(0).turn - 1]
}

#[test]
fn no_clients_call_that_waited_in_a_backup_runs_in_a_new_incarnation_and_each_does_after_a_move() {
    for seed in 0..40 {
        let [waited, ran] = restore_waiting_calls(seed, Restore::Copied);
        assert_eq!(ran, waited, "seed {seed}");
        assert_eq!(
            restore_waiting_calls(seed, Restore::NewIncarnation)[1],
            0,
            "seed {seed}: calls ran again"
        );
    }
}
