//! A run's clients of [tills](crate::till). They call in bursts, so that the kernel joins their calls into batches, and repeat themselves.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use vatkeep_abi::{Code, Effect};
use vatkeep_kernel::{ClientOutcome, ClientValue, Refusal, Reply, Request, StreamId};
use vatkeep_wire::Token;

use crate::{
    till::{self, Answer, Then},
    world::{Url, World},
};

/// What a client can compare of two outcomes.
type Told = Result<Answer, (Code, Effect)>;

#[derive(Clone, Copy)]
struct Call {
    stream: StreamId,
    then: Then,
    made_ms: u64,
    told: Option<Told>,
    /// Its turn, if its first try ran it.
    prompt_turn: Option<u32>,
}

#[derive(Default)]
struct Book {
    /// By number.
    calls: Vec<Call>,
    /// The number of the call that had each turn.
    turns: BTreeMap<u32, u32>,
    is_releasing: bool,
}

#[derive(Clone)]
pub(super) struct Till {
    kernel: usize,
    token: Token,
    book: Rc<RefCell<Book>>,
}

fn call(target: Token, method: &str, body: Vec<u8>, refs: &[Token], key: Option<String>) -> Request {
    let args = ClientValue { body, refs: refs.into() };
    Request::Call { target, method: method.into(), args, key, predates_restore: false }
}

fn passes_a_reference(number: u32) -> bool {
    number.is_multiple_of(7)
}

impl Till {
    pub fn open(world: &mut World, root: Url) -> Option<Self> {
        let made = world.ask(root.kernel, call(root.token, till::MAKE, vec![0], &[], None));
        let Reply::Outcome(Ok(made)) = made else { return None };
        let (kernel, token) = (root.kernel, made.refs[0]);
        world.note_pin(Url { token, ..root });
        world.ask(kernel, Request::Pin(token));
        Some(Self { kernel, token, book: Rc::default() })
    }

    pub fn plan_bursts(&self, world: &mut World, load_us: u64) {
        for _ in 0..world.rng.u32(4..16) {
            let (till, at_us) = (self.clone(), world.rng.u64(..load_us));
            world.later(at_us, move |world| till.burst(world, load_us - at_us));
        }
    }

    fn burst(&self, world: &mut World, left_us: u64) {
        let (kinds, most) = (world.rng.usize(1..=Then::ALL.len()), [8, 8, 30, 150][world.rng.usize(..4)]);
        for _ in 0..world.rng.u32(2..most) {
            let (stream, then) = (StreamId(world.rng.u64(1..4)), Then::ALL[world.rng.usize(..kinds)]);
            let number = self.book.borrow().calls.len() as u32;
            let call = Call { stream, then, made_ms: world.now_ms(), told: None, prompt_turn: None };
            self.book.borrow_mut().calls.push(call);
            self.send(world, number, true);
            match world.rng.u32(..8) {
                0 => self.send(world, number, false),
                1 | 2 => {
                    let (till, delay_us) = (self.clone(), world.rng.u64(..left_us) >> world.rng.u32(..8));
                    world.later(delay_us, move |world| till.send(world, number, false));
                }
                _ => {}
            }
        }
    }

    fn send(&self, world: &mut World, number: u32, is_first: bool) {
        let (till, Call { stream, then, .. }) = (self.clone(), self.book.borrow().calls[number as usize]);
        let refs = &[self.token][..usize::from(passes_a_reference(number))];
        let request = call(self.token, till::TAKE, then.arguments(number), refs, Some(number.to_string()));
        world.submit_on(stream, self.kernel, request, move |world, reply, repeated| match reply {
            Reply::Outcome(outcome) => till.judge(world, number, outcome, is_first && !repeated),
            Reply::Refused(refusal @ (Refusal::KeyReused | Refusal::Invalid(_))) => {
                panic!("batches: the proper call {number} was refused: {refusal}")
            }
            _ => {}
        });
    }

    fn judge(&self, world: &mut World, number: u32, outcome: ClientOutcome, is_prompt: bool) {
        world.say(format_args!("a client of k{}'s till is told of call {number}: {outcome:?}", self.kernel));
        let Book { calls, turns, .. } = &mut *self.book.borrow_mut();
        let Call { stream, then, made_ms, .. } = calls[number as usize];
        let has_right_refs =
            outcome.iter().all(|it| it.refs.len() == usize::from(passes_a_reference(number)));
        let told: Told = outcome.map(|it| Answer::read(&it.body)).map_err(|it| (it.code, it.effect));
        let is_its_own = match told {
            Ok(answer) => {
                answer.number == number && has_right_refs && !matches!(then, Then::Refuse | Then::Trap)
            }
            Err((Code::Threw, _)) => then == Then::Refuse,
            Err((Code::Trapped, _)) => then == Then::Trap,
            Err(_) => true,
        };
        assert!(is_its_own, "batches: call {number}, to {then:?}, was told {told:?}");
        if world.now_ms() + 1000 >= made_ms + world.setup.limits.outcome_retention_ms {
            return;
        }
        assert!(told.iter().all(|it| it.runs == 1), "batches: call {number} ran again: {told:?}");
        if world.stage.borrow().oracle.has_lost_state() {
            return;
        }
        let first = *calls[number as usize].told.get_or_insert(told);
        assert!(first == told, "batches: call {number} was told {first:?}, and then {told:?}");
        let Ok(Answer { turn, was_joined, .. }) = told else { return };
        let owner = *turns.entry(turn).or_insert(number);
        assert!(owner == number, "batches: calls {owner} and {number} both had turn {turn}");
        if is_prompt {
            world.count(if was_joined {
                "calls joined into batches"
            } else {
                "calls to a till that ran alone"
            });
            calls[number as usize].prompt_turn = Some(turn);
            for (other, call) in (0..).zip(&*calls).filter(|(_, call)| call.stream == stream) {
                // The rest of its batch goes before one that is left to run alone.
                let earlier = if other < number { call.then } else { then };
                let is_in_order = call.prompt_turn.is_none_or(|its| its.cmp(&turn) == other.cmp(&number));
                assert!(
                    is_in_order || earlier == Then::Alone,
                    "batches: calls {other} and {number} changed places"
                );
            }
        }
    }

    /// Has the till answer the calls that it keeps, if its kernel may have any.
    pub fn tend(&self, world: &mut World) {
        let may_keep_any = world.status(self.kernel).is_some_and(|status| status.rows.open_promises > 0);
        if may_keep_any && !std::mem::replace(&mut self.book.borrow_mut().is_releasing, true) {
            self.clone().release(world);
        }
    }

    fn release(self, world: &mut World) {
        let request = call(self.token, till::RELEASE, vec![0], &[], None);
        world.submit(self.kernel, request, move |world, reply, _| match reply {
            Reply::Outcome(Ok(more)) if more.body == [1] => self.release(world),
            _ => self.book.borrow_mut().is_releasing = false,
        });
    }
}
