use vatkeep_sdk::{address, caller, granted, prelude::*, withdraw_grant};
use vatkeep_testkit::{Kernel, Limits, Remote, World, admin::Command};

vat!(Office);

#[object]
pub struct Office {
    kept: Option<Ref<Office>>,
}

impl Vat for Office {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ref::new(Self { kept: None }).grant_as("desk");
        Ok(Ref::new(Self { kept: None }))
    }

    fn send_failed(_: Ref<Self>, failure: SendFailure) -> Result<()> {
        info!("{} failed", failure.label);
        Ok(())
    }
}

#[methods]
impl Office {
    pub fn own_address(&self) -> String {
        address()
    }

    pub fn look_up(&self, name_or_id: String) -> Option<(String, String)> {
        vatkeep_sdk::member(&name_or_id).map(|member| (member.id, member.name))
    }

    pub fn who(&self) -> Option<String> {
        caller()
    }

    pub async fn who_later(_this: Ref<Self>, asks_late: bool) -> Result<Option<String>> {
        let early = caller();
        sleep(Duration::from_secs(1)).await;
        Ok(if asks_late { caller() } else { early })
    }

    pub async fn itself(this: Ref<Self>) -> Result<Ref<Self>> {
        Ok(this)
    }

    pub fn ask(&self, at: String, name: String) -> Promise<Option<String>> {
        granted::<Self>(&at, &name).who()
    }

    pub fn ask_later(&self, at: String, asks_late: bool) -> Promise<Option<String>> {
        granted::<Self>(&at, "desk").who_later(asks_late)
    }

    pub fn ask_soon(&self, at: String) -> Promise<Option<String>> {
        granted::<Self>(&at, "desk").with_expiry(Duration::from_secs(2)).who()
    }

    pub fn ask_by_reference(&self, at: String) -> Promise<Option<String>> {
        granted::<Self>(&at, "desk").itself().who()
    }

    pub fn tell(&self, at: String, name: String, count: u64) -> Result<()> {
        (0..count).try_for_each(|label| granted::<Self>(&at, &name).notify_as(label).who())
    }

    pub fn keep(&mut self, at: String) -> Ref<Self> {
        *self.kept.insert(granted(&at, "desk"))
    }

    pub fn ask_kept(&self, other: Option<Ref<Self>>) -> Promise<Option<String>> {
        other.or(self.kept).unwrap().who()
    }

    pub fn ask_promised(&self, keeper: Ref<Self>, at: String) -> Promise<Option<String>> {
        keeper.keep(at).who()
    }

    pub fn withdraw(&self, then_throw: bool) -> Result<()> {
        withdraw_grant("desk");
        ensure!(!then_throw, "never mind");
        Ok(())
    }
}

fn office<'w>(world: &'w World, kernel: Kernel, name: &str) -> (Remote<'w, Office>, String) {
    let office = world.deploy::<Office>(kernel, name, run, ());
    let address = office.own_address().wait().unwrap();
    assert_eq!(address, kernel.address_of(name));
    (office, address)
}

fn failure<T: std::fmt::Debug>(outcome: Result<T>) -> (Code, Effect) {
    outcome.map_err(|error| (error.code().unwrap(), error.effect().unwrap())).unwrap_err()
}

#[test]
fn only_a_call_by_a_grant_has_a_caller_in_its_own_kernel_or_another() {
    let world = World::new();
    let [here, there] = world.kernels();
    let (first, from) = office(&world, here, "first");
    for kernel in [here, there] {
        let (second, at) = office(&world, kernel, "second");
        assert_eq!(first.ask(&at, "desk").wait(), Ok(Some(from.clone())));
        assert_eq!(first.ask_by_reference(&at).wait(), Ok(None));
        assert_eq!(second.who().wait(), Ok(None));

        let [early, late] = [false, true].map(|asks_late| first.ask_later(&at, asks_late));
        world.run();
        world.crash_and_restart(kernel);
        world.advance(Duration::from_secs(5));
        assert_eq!(early.wait(), Ok(Some(from.clone())));
        assert!(late.wait().unwrap_err().message().contains("before its first `await`"));
    }
}

#[test]
fn a_call_to_no_grant_says_what_is_missing() {
    let world = World::new();
    let [here, there] = world.kernels();
    let (first, _) = office(&world, here, "first");
    for kernel in [here, there] {
        let (second, at) = office(&world, kernel, "second");
        let refused = |at: &str, name: &str, why: &str| {
            let error = first.ask(at, name).wait().unwrap_err();
            assert_eq!(error.code(), Some(Code::NoSuchObject));
            assert!(error.message().contains(why), "{error}");
        };
        refused(&at, "door", "grants nothing");
        refused(&kernel.address_of("third"), "desk", "no vat");
        refused("00000000000000ff/second", "desk", "roster");
        refused("north-bank/second", "desk", "KERNEL-ID/VAT");

        second.withdraw(true).wait().unwrap_err();
        first.ask(&at, "desk").wait().unwrap();
        second.withdraw(false).wait().unwrap();
        refused(&at, "desk", "grants nothing");
        first.tell(&at, "desk", 1).wait().unwrap();
        world.admin(kernel, Command::Terminate { vat: "second".into() }).unwrap();
        refused(&at, "desk", "no vat");
    }
    assert_eq!(world.logs(), ["first: 0 failed"; 2]);
}

#[test]
fn a_stored_grant_outlives_a_restore_and_a_new_deployment_and_serves_no_other_vat() {
    let world = World::new();
    let [here, there] = world.kernels();
    let ((first, from), (_, at)) = (office(&world, here, "first"), office(&world, there, "second"));
    let kept = first.keep(at).wait().unwrap();

    for kernel in [here, there] {
        world.restore(kernel, &world.backup(kernel));
        world.run();
        assert_eq!(first.ask_kept(None).wait(), Ok(Some(from.clone())));
    }
    world.wipe(there);
    office(&world, there, "second");
    assert_eq!(first.ask_kept(None).wait(), Ok(Some(from)));

    let (deputy, _) = office(&world, here, "deputy");
    for call in [deputy.ask_kept(Some(kept)), world.remote(kept).who()] {
        assert_eq!(failure(call.wait()).0, Code::BadTarget);
    }
}

#[test]
fn a_promise_of_a_granted_reference_serves_only_the_vat_that_made_it() {
    let world = World::new();
    let [here, there] = world.kernels();
    let ((first, from), (_, at)) = (office(&world, here, "first"), office(&world, there, "second"));
    let (deputy, _) = office(&world, here, "deputy");
    let keeper = first.itself().wait().unwrap();

    assert_eq!(first.ask_promised(keeper, &at).wait(), Ok(Some(from)));
    assert_eq!(failure(deputy.ask_promised(keeper, &at).wait()).0, Code::BadTarget);
}

#[test]
fn calls_to_a_grant_expire_meet_backpressure_and_leave_no_rows() {
    let world = World::with_limits(Limits { peer_outbox_entries: 100, ..Limits::default() });
    let kernels @ [here, there] = world.kernels();
    world.cut(here, there);
    let ((first, _), (_, at)) = (office(&world, here, "first"), office(&world, there, "second"));

    let late = first.ask_soon(&at);
    world.advance(Duration::from_secs(5));
    assert_eq!(failure(first.ask_soon(&at).wait()).0, Code::OutboxFull);
    assert_eq!(failure(first.tell(&at, "desk", 200).wait()), (Code::OutboxFull, Effect::DidNotRun));
    first.tell(at, "desk", 50).wait().unwrap();
    world.heal();

    assert_eq!(failure(late.wait()).0, Code::Overdue);
    world.advance(Duration::from_secs(5));
    for rows in kernels.map(|kernel| world.status(kernel).rows) {
        assert_eq!((rows.objects, rows.imports, rows.exports, rows.in_flight), (2, 0, 0, 0));
    }
}

#[test]
fn a_vat_finds_a_member_by_its_name_or_its_id() {
    let world = World::new();
    let [here, there] = world.kernels().map(|kernel| world.deploy::<Office>(kernel, "office", run, ()));
    let (id, name) = here.look_up("k1").wait().unwrap().unwrap();
    assert_eq!(there.own_address().wait(), Ok(format!("{id}/office")));
    assert_eq!(there.look_up(&id).wait(), Ok(Some((id, name))));
    assert_eq!(here.look_up("k2").wait(), Ok(None));
}
