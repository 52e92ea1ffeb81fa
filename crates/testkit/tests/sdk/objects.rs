use vatkeep_sdk::prelude::*;
use vatkeep_testkit::{Remote, World};

vat!(Shelf, Item);

#[object]
#[derive(Default)]
pub struct Shelf {
    by_name: Map<(String, i64), u64>,
    visits: Map<Ref, u64>,
    broken: Vec<Option<Code>>,
}

#[object]
pub struct Item {
    uses: u64,
}

impl Vat for Shelf {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self::default()))
    }
}

#[methods]
impl Shelf {
    pub fn put(&mut self, name: String, rank: i64, value: u64) {
        self.by_name.insert(&(name, rank), &value);
        assert!(value != 13, "unlucky");
    }

    pub fn take(&mut self, name: String, rank: i64) -> Option<u64> {
        self.by_name.remove(&(name, rank))
    }

    pub fn list(&self, after: Option<(String, i64)>) -> Vec<u64> {
        self.by_name.iter_after(after.as_ref()).map(|(_, value)| value).collect()
    }

    pub fn item(&self) -> Ref<Item> {
        Ref::new(Item { uses: 0 })
    }

    pub fn visit(&mut self, this: Ref<Self>, visitor: Ref) -> u64 {
        let visits = self.visits.get(&visitor).unwrap_or(0) + 1;
        if visits == 1 {
            visitor.watch(this);
        }
        self.visits.insert(&visitor, &visits);
        visits
    }

    pub fn introduce(&self, visitor: Ref, to: Ref<Self>) -> Promise<u64> {
        to.visit(visitor)
    }

    pub fn uses(&self, item: Ref<Item>) -> u64 {
        item.read(|item| item.uses)
    }

    pub fn owns(&self, item: Ref<Item>) -> bool {
        item.is_own()
    }

    pub fn reenter(&mut self, this: Ref<Self>) {
        this.update(|shelf| shelf.broken.clear());
    }

    pub fn breaks(&self) -> (Vec<Option<Code>>, usize) {
        (self.broken.clone(), self.visits.iter().count())
    }

    #[on_broken]
    fn gone(&mut self, visitor: Ref, error: Error) {
        self.visits.remove(&visitor);
        self.broken.push(error.code());
    }
}

#[methods]
impl Item {
    pub fn use_up(&mut self, this: Ref<Self>) -> u64 {
        self.uses += 1;
        this.revoke();
        self.uses
    }
}

fn shelves<const N: usize>(world: &World) -> ([vatkeep_testkit::Kernel; N], [Remote<'_, Shelf>; N]) {
    let kernels = world.kernels();
    (kernels, kernels.map(|kernel| world.deploy(kernel, "shelf", run, ())))
}

#[test]
fn a_map_keeps_its_order_across_a_restart() {
    let world = World::new();
    let ([kernel], [shelf]) = shelves(&world);
    for (name, rank, value) in [("b", 0, 5), ("a", 300, 3), ("a", -1, 1), ("ab", -9, 4), ("a", 2, 2)] {
        shelf.put(name, rank, value).wait().unwrap();
    }
    world.crash_and_restart(kernel);
    assert_eq!(shelf.take("ab", -9).wait(), Ok(Some(4)));
    assert_eq!(shelf.list(None).wait().unwrap(), [1, 2, 3, 5]);
    assert_eq!(shelf.list(Some(("a".to_owned(), 2))).wait().unwrap(), [3, 5]);
}

#[test]
fn a_panic_names_its_line_and_leaves_nothing() {
    let world = World::new();
    let (_, [shelf]) = shelves(&world);
    let error = shelf.put("a", 0, 13).wait().unwrap_err();
    assert_eq!((error.code(), error.effect()), (Some(Code::Trapped), Some(Effect::DidNotRun)));
    assert!(error.message().starts_with("panicked at crates/testkit/tests/sdk/objects.rs:"), "{error}");
    assert!(error.message().ends_with(": unlucky"), "{error}");
    assert_eq!(shelf.list(None).wait().unwrap(), []);
}

#[test]
fn a_reference_is_one_key_by_every_route_until_its_kernel_is_lost() {
    let world = World::new();
    let ([home, _, taker], [at_home, giver, at_taker]) = shelves(&world);
    let item = at_home.item().wait().unwrap().cast();
    assert_eq!(at_home.introduce(item, at_taker.reference()).wait(), Ok(1));
    world.crash_and_restart(taker);
    assert_eq!(giver.introduce(item, at_taker.reference()).wait(), Ok(2));

    world.wipe(home);
    world.run();
    assert_eq!(at_taker.breaks().wait(), Ok((vec![Some(Code::PeerRestarted { state_lost: true })], 0)));
}

#[test]
fn an_object_can_revoke_itself() {
    let world = World::new();
    let (_, [shelf]) = shelves(&world);
    let item = world.remote(shelf.item().wait().unwrap());
    assert_eq!(item.use_up().wait(), Ok(1));
    assert_eq!(item.use_up().wait().unwrap_err().code(), Some(Code::Revoked));
    assert_eq!(shelf.owns(item.reference()).wait(), Ok(false));
}

#[test]
fn a_caller_cannot_pass_one_type_of_object_off_as_another() {
    let world = World::new();
    let (_, [ours, theirs]) = shelves(&world);
    for impostor in [ours.reference().cast(), theirs.item().wait().unwrap()] {
        assert_eq!(ours.owns(impostor).wait(), Ok(false));
        assert!(
            ours.uses(impostor)
                .wait()
                .unwrap_err()
                .message()
                .contains("is not an unrevoked `Item` of this vat")
        );
    }
}

#[test]
fn an_object_is_never_lent_twice_for_writing() {
    let world = World::new();
    let (_, [shelf]) = shelves(&world);
    assert!(shelf.reenter().wait().unwrap_err().message().contains("already in use"));
}

#[test]
fn a_bad_call_is_told_what_is_wrong() {
    let world = World::new();
    let (_, [shelf]) = shelves(&world);
    let errors = [
        shelf.call::<Any>("take", ("a",)),
        shelf.call::<Any>("take", ("a", "b")),
        shelf.call::<Any>("take", ("a", 1, 2)),
        shelf.call::<Any>("visit", (1,)),
        world.remote(shelf.item().wait().unwrap()).call::<Any>("gone", ()),
    ];
    assert_eq!(
        errors.map(|call| call.wait().unwrap_err().to_string()),
        [
            "BadArguments (did not run): argument `rank` is missing",
            "BadArguments (did not run): argument `rank`: expected an integer, found text",
            "BadArguments (did not run): too many arguments",
            "BadArguments (did not run): argument `visitor`: expected a reference, found an integer",
            "NoSuchMethod (did not run): Item has no method `gone`; it has use_up",
        ]
    );
}

#[test]
fn a_key_may_have_1024_bytes_whatever_they_are() {
    let world = World::new();
    let (_, [shelf]) = shelves(&world);
    for letter in ["x", "\0"] {
        shelf.put(letter.repeat(1024), i64::MAX, 1).wait().unwrap();
        assert_eq!(shelf.take(letter.repeat(1024), i64::MAX).wait(), Ok(Some(1)));
        let error = shelf.put(letter.repeat(1025), 0, 1).wait().unwrap_err();
        assert!(error.message().contains("a map key has 1025 bytes"), "{error}");
    }
}
