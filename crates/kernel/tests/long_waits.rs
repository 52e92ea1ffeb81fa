//! Cranks that run aside while timers fire and rows are evicted, and calls whose way leads through cold rows.

mod leader;

use std::{
    cell::Cell,
    collections::BTreeSet,
    rc::Rc,
    sync::{Arc, Mutex},
};

use leader::{Checkpoint, EPOCH_BYTES, Leader, NULL};
use vatkeep_abi::{
    AlarmId, CodeId, Deadline, Delivery, End, Fault, Handle, Host, Key, MapId, Moment, Progress, Raise,
    SlowWork, Value, ValueBuf, Vm,
};
use vatkeep_kernel::{RequestId, Storage};
use vatkeep_wire::Token;

const LONG_FUEL: u64 = 10_000_000;
/// More than a probe follows.
const CHAIN_LINKS: usize = 100;
const FRAGILE: &str = "fragile";

#[derive(Default)]
struct Pages {
    fetched: BTreeSet<Vec<u8>>,
    /// Whether the map entry [`FRAGILE`] is unreadable.
    is_damaged: bool,
}

/// Each row is cold until it has been fetched. As with a real store, only a read that waits reports damage.
struct Disk(Checkpoint, Arc<Mutex<Pages>>);

impl Disk {
    fn is_unreadable(&self, key: &[u8]) -> bool {
        self.1.lock().unwrap().is_damaged && memchr::memmem::find(key, FRAGILE.as_bytes()).is_some()
    }
}

impl Storage for Disk {
    fn get(&mut self, key: &[u8], found: &mut dyn FnMut(&[u8])) {
        assert!(!self.is_unreadable(key), "the page is damaged");
        self.0.get(key, found);
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.0.scan(from, visit);
    }

    fn try_get(&mut self, key: &[u8], found: &mut dyn FnMut(&[u8])) -> Option<SlowWork> {
        if self.is_unreadable(key) || !self.1.lock().unwrap().fetched.contains(key) {
            let (pages, key) = (self.1.clone(), key.to_vec());
            return Some(Box::new(move || _ = pages.lock().unwrap().fetched.insert(key)));
        }
        self.0.get(key, found);
        None
    }
}

fn keep(host: &mut dyn Host, root: Handle, name: &str, what: Handle) -> Result<(), Fault> {
    let key = Key { object: None, bytes: name.as_bytes() };
    host.map_set(MapId { owner: root, number: 0 }, key, Some(ValueBuf::reference(what).as_value()))
}

fn kept(host: &mut dyn Host, root: Handle, name: &str) -> Result<Handle, Fault> {
    let key = Key { object: None, bytes: name.as_bytes() };
    Ok(host.map_get(MapId { owner: root, number: 0 }, key)?.expect("it was kept").refs[0])
}

fn key(bytes: &[u8]) -> Key<'_> {
    Key { object: None, bytes }
}

fn accounts(root: Handle) -> impl Iterator<Item = (MapId, [u8; 2])> {
    (0..400_u16).map(move |number| (MapId { owner: root, number: 1 }, number.to_be_bytes()))
}

fn set_alarm(host: &mut dyn Host, name: &str, when: Raise) -> Result<(), Fault> {
    host.set_alarm(AlarmId { name, subject: "" }, "Look.", when)
}

fn perform(host: &mut dyn Host, root: Handle, method: &str) -> Result<(), Fault> {
    match method {
        "long" | "longer" | "short" => Ok(()),
        "fill" => host.write(root, Value { body: &[0; EPOCH_BYTES / 2], refs: &[] }),
        "look" => (0..100).try_for_each(|_| host.class_of(root).map(drop)),
        "open" => accounts(root).try_for_each(|(map, bytes)| host.map_set(map, key(&bytes), Some(NULL))),
        "batch" | "endless batch" => {
            accounts(root).try_for_each(|(map, bytes)| host.map_prefetch(map, key(&bytes)))?;
            accounts(root).try_for_each(|(map, bytes)| host.map_get(map, key(&bytes)).map(drop))
        }
        "overwrite" => keep(host, root, FRAGILE, root),
        "arm" => set_alarm(host, "late", Raise::AfterMs(1000)),
        "disarm" => set_alarm(host, "late", Raise::Never),
        "lose" => set_alarm(host, "lost", Raise::Now),
        "arrive" => set_alarm(host, "arrived", Raise::Now),
        "make an object" => host.create(0, NULL).and_then(|object| keep(host, root, "target", object)),
        "make a chain" => {
            let deadline = Some(Deadline::Steady(Moment(host.moment().0 + 3_600_000)));
            let (first, mut resolver) = host.open(deadline)?;
            for _ in 0..CHAIN_LINKS {
                let (next, next_resolver) = host.open(deadline)?;
                host.fulfil(resolver, ValueBuf::reference(next).as_value())?;
                resolver = next_resolver;
            }
            keep(host, root, "target", first)?;
            keep(host, root, "resolver", resolver)
        }
        "end the chain" => {
            let resolver = kept(host, root, "resolver")?;
            host.fulfil(resolver, ValueBuf::reference(root).as_value()).map(drop)
        }
        "send" => {
            let target = kept(host, root, "target")?;
            host.notify(target, "arrive", ValueBuf::reference(root).as_value(), 0).map(drop)
        }
        _ => panic!("there is no method {method}"),
    }
}

fn end_of(performed: Result<(), Fault>) -> End {
    performed.map_or_else(|fault| End::Trap(fault.0), |()| End::Return(NULL.to_buf()))
}

/// Aside, `long` does the work of `method` as soon as it can, and ends in a later turn unless it `is_held`.
struct Dawdler {
    method: &'static str,
    is_held: Rc<Cell<bool>>,
    end: Option<End>,
}

impl Vm for Dawdler {
    fn load(&mut self, _: CodeId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn run(&mut self, _: CodeId, fuel: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        let Delivery::Call { target, method, .. } = delivery else {
            return (End::Return(ValueBuf::reference(host.create(0, NULL).unwrap())), 1);
        };
        let end = end_of(perform(host, target, method));
        let needed = match method {
            "longer" | "endless batch" => 10 * LONG_FUEL,
            "batch" => LONG_FUEL,
            _ => 0,
        };
        if fuel < needed {
            return (End::OutOfFuel, fuel);
        }
        (end, if matches!(method, "long" | "batch") { LONG_FUEL } else { 1 })
    }

    fn run_aside(
        &mut self,
        _: u32,
        _: CodeId,
        _: u64,
        delivery: Delivery<'_>,
        host: &mut dyn Host,
    ) -> Progress {
        let Delivery::Call { target, .. } = delivery else { panic!("only calls are long") };
        if let Some(end) = self.end.take_if(|_| !self.is_held.get()) {
            return Progress::Ended(end, if self.method == "short" { 1 } else { LONG_FUEL });
        }
        if self.end.is_none() {
            match perform(host, target, self.method) {
                Err(fault) if fault == Fault::COLD => return Progress::Again,
                performed => self.end = Some(end_of(performed)),
            }
        }
        Progress::After(Box::new(|| ()))
    }
}

struct Scene {
    leader: Leader,
    root: Token,
    /// The root of another vat.
    filler: Token,
    pages: Arc<Mutex<Pages>>,
    is_held: Rc<Cell<bool>>,
}

impl Scene {
    fn new(method_aside: &'static str) -> Self {
        let (pages, is_held) = (Arc::default(), Rc::default());
        let vm = Dawdler { method: method_aside, is_held: Rc::clone(&is_held), end: None };
        let mut leader = Leader::new(vm, |checkpoint| Disk(checkpoint, Arc::clone(&pages)));
        let [root, filler] = ["dawdler", "filler"].map(|vat| leader.deploy(vat));
        leader.call(root, "long");
        Self { leader, root, filler, pages, is_held }
    }

    fn call(&mut self, method: &str) {
        self.leader.call(self.root, method);
    }

    fn wait_ms(&mut self, ms: u64) {
        (0..ms / 10).for_each(|_| self.leader.turn());
    }

    fn evict_all(&mut self) {
        (0..100).for_each(|_| self.leader.call(self.filler, "fill"));
        self.pages.lock().unwrap().fetched.clear();
    }

    fn begin_aside(&mut self) -> RequestId {
        self.is_held.set(true);
        let call = self.leader.begin_call(self.root, "long");
        self.wait_ms(200);
        assert_eq!(self.leader.kernel.status().counters.cranks_run_aside, 1);
        call
    }

    fn end_aside(&mut self, call: RequestId) {
        self.is_held.set(false);
        self.leader.end_call(call);
    }

    #[track_caller]
    fn assert_raised(&mut self, names: &[&str]) {
        self.wait_ms(200);
        let alarms: Vec<String> =
            self.leader.kernel.status().alarms.iter().map(ToString::to_string).collect();
        let is_raised = |name: &&str| alarms.iter().any(|alarm| alarm.contains(&format!("raised {name}")));
        assert!(alarms.len() == names.len() && names.iter().all(is_raised), "{alarms:?}");
    }
}

#[test]
#[should_panic(expected = "the page is damaged")]
fn damage_that_only_the_end_of_a_crank_aside_meets_is_reported() {
    let mut scene = Scene::new("overwrite");
    scene.call("overwrite");
    scene.evict_all();
    scene.pages.lock().unwrap().is_damaged = true;
    let call = scene.begin_aside();
    scene.end_aside(call);
}

#[test]
fn an_alarm_that_is_raised_while_a_crank_aside_names_another_is_shown_and_can_be_cleared() {
    let mut scene = Scene::new("lose");
    scene.call("arm");
    let call = scene.begin_aside();
    scene.assert_raised(&[]);
    scene.wait_ms(2000);
    scene.assert_raised(&["late"]);
    scene.end_aside(call);
    scene.assert_raised(&["late", "lost"]);
    scene.call("disarm");
    scene.assert_raised(&["lost"]);
}

#[test]
fn a_send_arrives_though_its_target_is_evicted_while_the_crank_runs_aside() {
    let mut scene = Scene::new("send");
    scene.call("make an object");
    let call = scene.begin_aside();
    scene.evict_all();
    scene.assert_raised(&[]);
    scene.end_aside(call);
    scene.assert_raised(&["arrived"]);
}

#[test]
fn a_send_arrives_through_a_cold_chain_of_promises_that_is_longer_than_a_probe_follows() {
    let mut scene = Scene::new("long");
    scene.call("make a chain");
    scene.evict_all();
    scene.call("send");
    scene.assert_raised(&[]);
    scene.call("end the chain");
    scene.assert_raised(&["arrived"]);
}

#[test]
fn the_first_long_crank_of_a_method_runs_aside() {
    let mut scene = Scene::new("arm");
    scene.is_held.set(true);
    let call = scene.leader.begin_call(scene.root, "longer");
    scene.leader.call(scene.filler, "fill");
    assert_eq!(scene.leader.kernel.status().counters.cranks_run_aside, 1);
    scene.end_aside(call);
    scene.wait_ms(2000);
    scene.assert_raised(&["late"]);
}

/// How many cranks have run aside after one that was kept waiting for `held_ms`, and two more of its method's.
fn asides_after_a_wait(scene: &mut Scene, held_ms: u64) -> u64 {
    let call = scene.begin_aside();
    scene.wait_ms(held_ms);
    scene.end_aside(call);
    scene.call("long");
    scene.call("long");
    scene.leader.kernel.status().counters.cranks_run_aside
}

#[test]
fn a_method_whose_look_ups_wait_long_for_a_core_comes_back_for_a_while() {
    assert_eq!(asides_after_a_wait(&mut Scene::new("look"), 0), 3);
    assert_eq!(asides_after_a_wait(&mut Scene::new("long"), 2000), 3);
    let mut scene = Scene::new("look");
    assert_eq!(asides_after_a_wait(&mut scene, 2000), 1);
    scene.wait_ms(61_000);
    scene.call("long");
    scene.call("long");
    assert_eq!(scene.leader.kernel.status().counters.cranks_run_aside, 2);
}

#[test]
fn a_short_crank_that_waits_long_for_a_core_brings_its_method_back() {
    let mut scene = Scene::new("short");
    let call = scene.begin_aside();
    scene.end_aside(call);
    scene.call("long");
    assert_eq!(scene.leader.kernel.status().counters.cranks_run_aside, 1);
}

#[test]
fn a_batch_stays_on_the_kernels_thread_unless_it_is_endless() {
    let mut scene = Scene::new("long");
    for (method, asides) in [("open", 0), ("batch", 0), ("batch", 0), ("endless batch", 1)] {
        scene.call(method);
        assert_eq!(scene.leader.kernel.status().counters.cranks_run_aside, asides, "{method}");
    }
}

#[test]
fn the_cold_rows_of_a_batch_are_fetched_together() {
    let mut scene = Scene::new("long");
    scene.call("open");
    scene.evict_all();
    let before = scene.leader.kernel.status().counters.steps_put_off;
    scene.call("batch");
    assert!(scene.pages.lock().unwrap().fetched.len() >= 400);
    let tries = scene.leader.kernel.status().counters.steps_put_off - before;
    assert!(tries < 8, "{tries}");
}
