//! Clients' calls that wait together are one crank, and each still has its own outcome.

use vatkeep_sdk::{Item, prelude::*};
use vatkeep_testkit::{
    Kernel, Pending, Remote, World,
    admin::{Answer, Command, Paging},
};

vat!(Till, Drawer);

#[object]
#[derive(Default)]
pub struct Till {
    /// The numbers that each crank has taken.
    cranks: Vec<Vec<u64>>,
    open: Vec<(Answers<u64>, u8, u64)>,
    resolvers: Vec<Resolver<u64>>,
    most_items: Option<usize>,
}

#[object]
pub struct Drawer {
    till: Ref<Till>,
    name: u64,
}

#[record]
#[derive(Clone, Copy)]
pub enum Then {
    Answer,
    Wait,
    Follow,
    Refuse,
    Reject,
    Alone,
    Trap,
}

type Paired = (u64, Ref<Drawer>);

impl Vat for Till {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self::default()))
    }
}

#[methods]
impl Till {
    pub fn take(&mut self, number: u64, then: Then) -> Result<u64> {
        assert!(!matches!(then, Then::Trap), "it was told to");
        self.cranks.push(vec![number]);
        Ok(number)
    }

    #[batch(take)]
    fn take_many(&mut self, batch: Batch<(u64, Then), u64>) {
        let (mut replies, mut taken) = (Replies::new(), Vec::new());
        assert!(self.most_items.is_none_or(|most| batch.items.len() <= most), "it is too large");
        for Item { place, args: (number, then), .. } in batch.items {
            match then {
                Then::Answer => replies.fulfil(place, number),
                Then::Wait => self.open.push((batch.answers, place, number)),
                Then::Follow => {
                    let (promise, resolver) = Promise::open_for(Duration::from_secs(100));
                    self.resolvers.push(resolver);
                    replies.follow(place, promise);
                }
                Then::Refuse => replies.refuse(place, "refused"),
                Then::Reject => replies.reject(place, Error::new("rejected").with_data(&number)),
                Then::Alone => replies.alone(place),
                Then::Trap => panic!("it was told to"),
            }
            taken.extend((!matches!(then, Then::Alone | Then::Refuse)).then_some(number));
        }
        self.cranks.push(taken);
        batch.answers.send(replies);
    }

    pub fn release(&mut self, number: u64) {
        for (answers, place, _) in self.open.extract_if(.., |open| open.2 == number) {
            let mut replies = Replies::new();
            replies.fulfil(place, number);
            replies.fulfil(place, 0);
            answers.send(replies);
        }
        self.resolvers.drain(..).for_each(|resolver| _ = resolver.fulfil(number));
    }

    pub fn limit(&mut self, most_items: usize) {
        self.most_items = Some(most_items);
    }

    pub fn ticket(&mut self) -> (Promise<Ref<Drawer>>,) {
        (Promise::open().0,)
    }

    pub fn forget_open(&mut self) {
        self.open.clear();
    }

    pub fn cranks(&mut self) -> Vec<Vec<u64>> {
        std::mem::take(&mut self.cranks)
    }

    pub fn drawer(&self, this: Ref<Self>, name: u64) -> Ref<Drawer> {
        Ref::new(Drawer { till: this, name })
    }

    pub fn shut(&self, drawer: Ref<Drawer>) {
        drawer.revoke();
    }
}

#[methods]
impl Drawer {
    pub async fn pair(this: Ref<Self>, other: Ref<Drawer>) -> Result<Paired> {
        Ok((this.read(|drawer| drawer.name), other))
    }

    /// It throws after a wait, if a drawer is paired with itself.
    #[batch(pair)]
    async fn pair_many(this: Ref<Self>, batch: Batch<(Ref<Drawer>,), Paired, Ref<Self>>) -> Result<()> {
        let names = Vec::from_iter(batch.items.iter().map(|item| item.target.read(|drawer| drawer.name)));
        this.read(|drawer| drawer.till).update(|till| till.cranks.push(names.clone()));
        for (item, name) in batch.items.iter().zip(names) {
            sleep(Duration::from_secs(1)).await;
            ensure!(item.target != item.args.0, "it is paired with itself");
            let mut replies = Replies::new();
            replies.fulfil(item.place, (name, item.args.0));
            batch.answers.send(replies);
        }
        Ok(())
    }

    pub fn name(&self) -> u64 {
        self.name
    }
}

/// The kernel learns from a method's first call that it takes batches.
fn till(world: &World) -> (Kernel, Remote<'_, Till>) {
    let [kernel] = world.kernels();
    let till = world.deploy::<Till>(kernel, "till", run, ());
    till.take(0, Then::Answer).wait().unwrap();
    assert_eq!(till.cranks().wait().unwrap(), [[0]]);
    (kernel, till)
}

fn take<'w, const N: usize>(till: Remote<'w, Till>, thens: [Then; N]) -> [Pending<'w, u64>; N] {
    std::array::from_fn(|nth| till.take(nth as u64 + 1, thens[nth]))
}

#[track_caller]
fn failure<R: vatkeep_sdk::Data + std::fmt::Debug>(call: Pending<'_, R>) -> (Code, Effect) {
    let error = call.wait().unwrap_err();
    (error.code().unwrap(), error.effect().unwrap())
}

#[test]
fn calls_that_wait_together_share_cranks_in_their_order() {
    let world = World::new();
    let (kernel, till) = till(&world);
    let calls = take(till, [Then::Answer; 300]);

    assert!(calls.into_iter().map(|call| call.wait().unwrap()).eq(1..=300));
    let cranks = till.cranks().wait().unwrap();
    assert_eq!(Vec::from_iter(cranks.iter().map(Vec::len)), [128, 128, 44]);
    assert!(cranks.into_iter().flatten().eq(1..=300));
    assert_eq!(world.status(kernel).rows.open_promises, 0);
}

#[test]
fn no_call_passes_one_of_another_method() {
    let world = World::new();
    let (_, till) = till(&world);
    let (_, between, _) = (take(till, [Then::Answer; 2]), till.cranks(), take(till, [Then::Answer; 3]));

    assert_eq!(between.wait().unwrap(), [[1, 2]]);
    assert_eq!(till.cranks().wait().unwrap(), [[1, 2, 3]]);
}

#[test]
fn a_bad_item_fails_alone() {
    let world = World::new();
    let (_, till) = till(&world);
    let malformed = till.call::<u64>("take", ("one",));
    let [refused, rejected, alone, good] =
        take(till, [Then::Refuse, Then::Reject, Then::Alone, Then::Answer]);
    let later = till.cranks();

    assert_eq!(failure(malformed), (Code::BadArguments, Effect::DidNotRun));
    assert_eq!(failure(refused), (Code::Threw, Effect::DidNotRun));
    let error = rejected.wait().unwrap_err();
    assert_eq!((error.message(), error.data(), error.effect()), ("rejected", Some(2), Some(Effect::Ran)));
    assert_eq!([alone, good].map(|call| call.wait().unwrap()), [3, 4]);
    assert_eq!(later.wait().unwrap(), [vec![2, 4], vec![3]]);
}

#[test]
fn after_a_trap_each_item_runs_by_itself_and_once_wherever_the_kernel_crashes() {
    for steps in 0..4 {
        let world = World::new();
        let (kernel, till) = till(&world);
        let [first, bad, last] = take(till, [Then::Answer, Then::Trap, Then::Answer]);
        let later = till.cranks();
        (0..steps).for_each(|_| _ = world.step());
        world.crash_and_restart(kernel);

        assert_eq!(failure(bad), (Code::Trapped, Effect::DidNotRun));
        assert_eq!([first, last].map(|call| call.wait().unwrap()), [1, 3]);
        assert_eq!(later.wait().unwrap(), [[1], [3]]);
        assert_eq!(world.status(kernel).rows.open_promises, 0);
    }
}

#[test]
fn a_method_that_fails_for_the_size_of_its_batches_gets_smaller_ones() {
    let world = World::new();
    let (_, till) = till(&world);
    till.limit(50).wait().unwrap();

    let rounds = [(); 3].map(|()| {
        assert!(take(till, [Then::Answer; 80]).into_iter().map(|call| call.wait().unwrap()).eq(1..=80));
        till.cranks().wait().unwrap().len()
    });
    assert_eq!(rounds, [80, 2, 2]);
}

#[test]
fn no_caller_can_send_a_batch_of_its_own() {
    let world = World::new();
    let (_, till) = till(&world);

    assert_eq!(failure(till.call::<u64>("*take", (Bytes::new(),))).1, Effect::DidNotRun);
    assert_eq!(failure(till.call::<u64>("take_many", (Bytes::new(),))).0, Code::NoSuchMethod);
}

#[test]
fn an_item_that_was_open_in_a_backup_is_answered_after_a_restore() {
    let world = World::new();
    let (kernel, till) = till(&world);
    let [first, second] = take(till, [Then::Wait; 2]);
    world.run();
    let backup = world.backup(kernel);
    till.release(1).wait().unwrap();
    world.restore(kernel, &backup);
    till.release(2).wait().unwrap();

    assert_eq!([first, second].map(|call| call.wait().unwrap()), [1, 2]);
    assert_eq!(till.cranks().wait().unwrap(), [[1, 2]]);
}

#[test]
fn an_operator_finds_an_open_item_by_its_key() {
    let world = World::new();
    let (kernel, till) = till(&world);
    _ = take(till, [Then::Wait, Then::Answer, Then::Wait]);
    world.run();
    let is_found = |key: &u64| {
        let found = world
            .admin(kernel, Command::Find { text: key.to_string(), paging: Paging { from: 0, limit: 10 } });
        matches!(found, Ok(Answer::Promises(page)) if !page.rows.is_empty())
    };

    assert_eq!((0..20).filter(is_found).count(), 2);
}

#[test]
fn open_items_outlast_crashes_and_upgrades_and_hold_up_no_other() {
    let world = World::new();
    let (kernel, till) = till(&world);
    let [slow, quick, following, now] = take(till, [Then::Wait, Then::Wait, Then::Follow, Then::Answer]);
    assert_eq!(now.wait().unwrap(), 4);
    // Each is repeated under its key.
    world.crash_and_restart(kernel);
    world.advance(Duration::from_secs(50));
    till.release(2).wait().unwrap();

    assert_eq!([quick, following].map(|call| call.wait().unwrap()), [2, 2]);
    world.upgrade(kernel, "till", run, ()).unwrap();
    world.crash_and_restart(kernel);
    world.advance(Duration::from_secs(500));
    assert!(slow.poll().is_none());
    till.release(1).wait().unwrap();
    assert_eq!(slow.wait().unwrap(), 1);
    assert_eq!(till.cranks().wait().unwrap(), [[1, 2, 3, 4]]);
    assert_eq!(world.status(kernel).rows.open_promises, 0);
}

#[test]
fn open_items_are_rejected_once_no_one_can_answer_them() {
    for code in [Code::Abandoned, Code::VatTerminated] {
        let world = World::new();
        let (kernel, till) = till(&world);
        let calls = take(till, [Then::Wait; 2]);
        world.run();
        match code {
            Code::Abandoned => till.forget_open().wait().unwrap(),
            _ => _ = world.admin(kernel, Command::Terminate { vat: "till".into() }).unwrap(),
        }

        assert_eq!(calls.map(failure), [(code, Effect::Ran); 2]);
        assert_eq!(world.status(kernel).rows.open_promises, 0);
    }
}

fn drawers<'w, const N: usize>(world: &'w World, till: Remote<'w, Till>) -> [Remote<'w, Drawer>; N] {
    let drawers: [_; N] = std::array::from_fn(|name| world.remote(till.drawer(name as u64).wait().unwrap()));
    drawers[0].pair(drawers[1].reference()).wait().unwrap();
    drawers
}

#[test]
fn a_batch_may_span_objects_and_each_item_has_only_its_own_target_and_references() {
    let world = World::new();
    let (kernel, till) = till(&world);
    let drawers = drawers::<12>(&world, till);
    let calls = Vec::from_iter((0..12).map(|nth| drawers[nth].pair(drawers[11 - nth].reference())));
    world.advance(Duration::from_secs(5));
    world.crash_and_restart(kernel);

    for (nth, call) in (0..).zip(calls) {
        let (name, other) = call.wait().unwrap();
        assert_eq!((name, world.remote(other).name().wait().unwrap()), (nth, 11 - nth));
    }
    assert_eq!(till.cranks().wait().unwrap(), [Vec::from_iter(0..12)]);
}

#[test]
fn a_call_that_passes_a_promise_goes_alone_and_those_behind_it_are_joined_again() {
    let world = World::new();
    let (_, till) = till(&world);
    let (drawers, (promise,)) = (drawers::<5>(&world, till), till.ticket().wait().unwrap());
    let other = |nth| if nth == 2 { promise.pipeline() } else { drawers[2].reference() };
    let calls = Vec::from_iter((0..5).map(|nth| drawers[nth].pair(other(nth))));

    assert!(calls.into_iter().map(|call| call.wait().unwrap().0).eq(0..5));
    assert_eq!(till.cranks().wait().unwrap(), [[0, 1], [3, 4]]);
}

#[test]
fn no_item_passes_a_revocation() {
    let world = World::new();
    let (_, till) = till(&world);
    let [one, shut, other] = drawers(&world, till);
    let before = [shut, one].map(|drawer| drawer.pair(other.reference()));
    _ = till.shut(shut.reference());
    let after = [one, shut, one].map(|drawer| drawer.pair(other.reference()));

    assert_eq!(before.map(|call| call.wait().unwrap().0), [1, 0]);
    assert_eq!(
        after.map(|call| call.wait().err().and_then(|it| it.code())),
        [None, Some(Code::Revoked), None]
    );
}

#[test]
fn a_later_crank_that_fails_fails_the_items_that_are_open() {
    let world = World::new();
    let (_, till) = till(&world);
    let [one, other] = drawers(&world, till);
    let [answered, bad, behind] = [other, one, other].map(|drawer| drawer.pair(one.reference()));

    assert_eq!(answered.wait().unwrap().0, 1);
    assert_eq!([bad, behind].map(failure), [(Code::Threw, Effect::Ran); 2]);
}

#[test]
#[should_panic = "it is still open"]
fn known_issue_an_item_that_its_vat_keeps_and_never_answers_is_never_overdue() {
    let world = World::new();
    let (_, till) = till(&world);
    let calls = take(till, [Then::Wait; 2]);
    world.advance(Duration::from_secs(120));
    assert!(calls.iter().all(|call| call.poll().is_some()), "it is still open");
}
