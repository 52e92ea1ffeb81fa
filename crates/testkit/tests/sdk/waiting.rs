use std::{cell::Cell, rc::Rc};

use vatkeep_sdk::{
    abi::{Delivery, End, Host},
    prelude::*,
};
use vatkeep_testkit::{Kernel, Remote, World};

vat!(Worker);

const SECOND: Duration = Duration::from_secs(1);

#[object]
#[derive(Default)]
pub struct Worker {
    count: u64,
    open: Option<Resolver<u64>>,
    failures: Vec<(u64, String, Option<Code>)>,
}

impl Vat for Worker {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self::default()))
    }

    fn send_failed(this: Ref<Self>, failure: SendFailure) -> Result<()> {
        this.update(|worker| {
            worker.failures.push((failure.label, failure.method.clone(), failure.error.code()))
        });
        Ok(())
    }
}

#[methods]
impl Worker {
    pub fn add(&mut self, amount: u64) -> u64 {
        self.count += amount;
        self.count
    }

    pub fn child(&self) -> Ref<Self> {
        Ref::new(Self::default())
    }

    /// Answers `seconds` after that many seconds, or fails then if it is odd.
    pub async fn slow(this: Ref<Self>, seconds: u64) -> Result<u64> {
        sleep(Duration::from_secs(seconds)).await;
        this.update(|worker| worker.count += 1);
        if seconds % 2 == 1 { Err(Error::new("odd").with_data(&seconds)) } else { Ok(seconds) }
    }

    pub async fn steps(this: Ref<Self>, other: Ref<Self>) -> Result<(u64, Time, u64)> {
        let (dice, began) = (random(), now());
        let seen = this.update(|worker| worker.add(1));
        info!("rolled {dice}");
        for _ in 0..3 {
            other.slow(2).await?;
        }
        Ok((dice, began, seen))
    }

    pub async fn ask(_this: Ref<Self>, other: Ref<Self>, seconds: u64) -> Result<u64> {
        other.slow(seconds).await
    }

    pub async fn race(this: Ref<Self>, how: String, seconds: Vec<u64>) -> String {
        let calls: Vec<_> = seconds.iter().map(|seconds| this.slow(seconds)).collect();
        let seen = match how.as_str() {
            "all" => format!("{:?}", join_all(&calls).await.iter().map(Result::is_ok).collect::<Vec<_>>()),
            "try" => format!(
                "{:?}",
                try_join_all(&calls).await.map_err(|(place, error)| (place, error.data::<u64>()))
            ),
            "first" => format!("{:?}", first(&calls).await),
            _ => format!("{:?}", timeout(3 * SECOND, calls[0]).await),
        };
        let ended = now();
        // By now every call has settled, and replay must still see what it saw before.
        sleep(60 * SECOND).await;
        format!("{seen} at {}", ended.0 / 1000 % 100)
    }

    pub async fn fan_out(_this: Ref<Self>, other: Ref<Self>, width: u64) -> Result<u64> {
        let calls: Vec<_> = (0..width).map(|_| other.child().child().add(1)).collect();
        Ok(try_join_all(&calls).await.map_err(|(_, error)| error)?.iter().sum())
    }

    pub async fn tick(this: Ref<Self>, left: u64) -> u64 {
        if left == 0 {
            return this.read(|worker| worker.count);
        }
        this.update(|worker| worker.count += 1);
        sleep(SECOND).await;
        tail!(Self::tick(this, left - 1))
    }

    pub async fn spin(this: Ref<Self>) {
        loop {
            this.update(|worker| worker.count += 1);
            sleep(SECOND).await;
        }
    }

    pub async fn options(this: Ref<Self>) -> String {
        let seen: [Option<Option<()>>; 3] = this.read(|_| [None, Some(None), Some(Some(()))]);
        sleep(SECOND).await;
        tail!(Self::show(this, seen))
    }

    async fn show(_this: Ref<Self>, seen: [Option<Option<()>>; 3]) -> String {
        format!("{seen:?}")
    }

    pub async fn wrong_type(this: Ref<Self>) -> String {
        let error = this.call::<String>("add", (1,)).await.unwrap_err();
        format!("{:?}: {error}", error.effect())
    }

    pub fn leave_open(&mut self, seconds: Option<u64>) -> Promise<u64> {
        let deadline = seconds.map(|seconds| now() + Duration::from_secs(seconds));
        let (promise, resolver) = deadline.map_or_else(Promise::open, Promise::open_until);
        self.open = Some(resolver);
        promise
    }

    pub fn answer(&self, value: u64) -> bool {
        self.open.unwrap().fulfil(value)
    }

    pub fn add_and_fail(&mut self) -> Promise<u64> {
        self.count += 1;
        Promise::rejected("kept")
    }

    pub fn tell(&self, other: Ref<Self>) -> Result<()> {
        other.notify().add(1)?;
        other.notify_as(7).call::<()>("missing", ())
    }

    pub fn failures(&self) -> Vec<(u64, String, Option<Code>)> {
        self.failures.clone()
    }
}

fn pair(world: &World) -> ([Kernel; 2], [Remote<'_, Worker>; 2]) {
    let kernels = world.kernels();
    (kernels, kernels.map(|kernel| world.deploy(kernel, "worker", run, ())))
}

/// A worker, how often it has been resumed, and the most that it has saved.
fn observed(world: &World, kernel: Kernel) -> (Remote<'_, Worker>, Rc<Cell<(u32, usize)>>) {
    let seen = Rc::new(Cell::new((0, 0)));
    let shared = seen.clone();
    let program = move |delivery: Delivery<'_>, host: &mut dyn Host| {
        let (end, (resumes, most)) = (run(delivery, host), shared.get());
        let saved = if let End::Wait { state, .. } = &end { state.body.len() } else { 0 };
        shared.set((resumes + u32::from(matches!(delivery, Delivery::Resume { .. })), most.max(saved)));
        end
    };
    (world.deploy(kernel, "observed", program, ()), seen)
}

#[test]
fn replay_repeats_no_effect_and_sees_the_same_time_dice_and_state() {
    let world = World::new();
    let ([here, _], [ours, theirs]) = pair(&world);
    let began = world.now();
    let call = ours.steps(theirs.reference());
    world.advance(3 * SECOND);
    world.crash_and_restart(here);
    assert_eq!(ours.add(10).wait(), Ok(11));

    let (dice, time, seen) = call.wait().unwrap();
    assert_eq!((time, seen), (began, 1));
    assert_eq!(world.logs(), [format!("worker: rolled {dice}")]);
    assert_eq!([ours.add(0).wait(), theirs.add(0).wait()], [Ok(11), Ok(3)]);
}

#[test]
fn values_that_json_would_confuse_replay_exactly() {
    let world = World::new();
    assert_eq!(pair(&world).1[0].options().wait().unwrap(), "[None, Some(None), Some(Some(()))]");
}

#[test]
fn each_wait_ends_when_it_should_and_replays_the_same() {
    let cases = [
        ("all", vec![4, 1, 2], "[true, false, true] at 4"),
        ("all", vec![], "[] at 0"),
        ("try", vec![4, 2], "Ok([4, 2]) at 4"),
        ("try", vec![5, 2, 3, 8], "Err((2, Some(3))) at 3"),
        ("first", vec![6, 2, 4], "(1, Ok(2)) at 2"),
        ("timeout", vec![2], "Ok(Ok(2)) at 2"),
        ("timeout", vec![4], "Err(Elapsed) at 3"),
    ];
    for (how, seconds, expected) in cases {
        let world = World::new();
        assert_eq!(pair(&world).1[0].race(how, seconds).wait().unwrap(), expected);
    }
}

#[test]
fn a_join_of_ten_thousand_pipelined_calls_wakes_once() {
    let world = World::new();
    let ([here, _], [_, theirs]) = pair(&world);
    let (ours, seen) = observed(&world, here);
    assert_eq!(ours.fan_out(theirs.reference(), 3400).wait(), Ok(3400));
    assert_eq!(seen.get().0, 1);
}

#[test]
fn a_call_with_one_await_saves_a_few_bytes_beyond_its_arguments() {
    let world = World::new();
    let ([here, _], [_, theirs]) = pair(&world);
    let (ours, seen) = observed(&world, here);
    assert_eq!(ours.ask(theirs.reference(), 2).wait(), Ok(2));
    let arguments = vatkeep_sdk::cbor::encode(&(theirs.reference(), 2)).body.len();
    assert_eq!(seen.get().1, arguments + 17);
}

#[test]
fn a_tail_call_loops_for_ever_in_the_same_space() {
    let world = World::new();
    let [kernel] = world.kernels();
    let (worker, seen) = observed(&world, kernel);
    assert_eq!(worker.tick(2000).wait(), Ok(2000));
    assert!(seen.get().1 < 32, "{seen:?}");
}

#[test]
fn a_loop_without_a_tail_call_is_stopped_and_kept_for_an_operator() {
    let world = World::new();
    let ([here, _], [worker, _]) = pair(&world);
    worker.spin();
    world.advance(1000 * SECOND);
    assert_eq!(worker.add(0).wait(), Ok(256));
    let call = world.suspended_calls(here).remove(0);
    assert_eq!(call.label, "Worker.spin");
    assert!(call.trapped.unwrap().contains("loop with `tail!`"));
}

#[test]
fn an_error_after_an_await_rolls_back_only_its_own_crank() {
    let world = World::new();
    let (_, [worker, _]) = pair(&world);
    let error = worker.slow(1).wait().unwrap_err();
    assert_eq!((error.code(), error.effect(), error.data()), (Some(Code::Threw), Some(Effect::Ran), Some(1)));
    assert_eq!(worker.add_and_fail().wait().unwrap_err().message(), "kept");
    assert_eq!(worker.add(0).wait(), Ok(1));
}

#[test]
fn a_result_of_the_wrong_type_is_an_error_and_not_a_trap() {
    let world = World::new();
    let answer = pair(&world).1[0].wrong_type().wait().unwrap();
    assert_eq!(answer, "Some(Ran): the result has the wrong type: expected text, found an integer");
}

#[test]
fn only_a_promise_with_a_stated_deadline_outlasts_30_s_or_a_restart() {
    let world = World::new();
    let ([here, _], [worker, _]) = pair(&world);
    assert_eq!(worker.leave_open(None).wait().unwrap_err().code(), Some(Code::Overdue));
    assert_eq!(worker.answer(1).wait(), Ok(false));

    let short = worker.leave_open(None);
    world.run();
    world.crash_and_restart(here);
    assert_eq!(short.wait().unwrap_err().code(), Some(Code::PeerRestarted { state_lost: false }));

    let long = worker.leave_open(Some(600));
    world.advance(599 * SECOND);
    world.crash_and_restart(here);
    assert_eq!(worker.answer(2).wait(), Ok(true));
    assert_eq!(long.wait(), Ok(2));
}

#[test]
fn a_failed_one_way_send_is_reported_with_its_label() {
    let world = World::new();
    let (_, [ours, theirs]) = pair(&world);
    ours.tell(theirs.reference()).wait().unwrap();
    assert_eq!(theirs.add(0).wait(), Ok(1));
    assert_eq!(ours.failures().wait().unwrap(), [(7, "missing".to_owned(), Some(Code::NoSuchMethod))]);
}
