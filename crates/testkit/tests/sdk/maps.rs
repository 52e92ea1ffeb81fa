use std::collections::BTreeMap;

use vatkeep_sdk::prelude::*;
use vatkeep_testkit::World;

vat!(Shelf, Thing);

const PAGE: usize = 20;

#[record]
#[derive(Clone, Copy)]
pub enum Step {
    Put(u64),
    Remove,
    Get,
    ListValues,
    ListThings,
}

#[object]
#[derive(Default)]
pub struct Shelf {
    values: Map<u64, (u64, Bytes)>,
    things: Map<u64, Ref<Thing>>,
}

#[object]
pub struct Thing {
    value: u64,
}

#[methods]
impl Thing {}

impl Vat for Shelf {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self::default()))
    }
}

#[methods]
impl Shelf {
    /// Returns all that was read.
    pub fn take_steps(&mut self, steps: Vec<(Step, u64)>, throws: bool) -> Result<Vec<(u64, u64)>> {
        let mut seen = Vec::new();
        for (step, key) in steps {
            match step {
                Step::Put(value) => {
                    self.values.insert(&key, &(value, vec![7; value as usize % 1500].into()));
                    self.things.insert(&key, &Ref::new(Thing { value }));
                }
                Step::Remove => _ = (self.values.remove(&key), self.things.remove(&key)),
                Step::Get => seen.extend(self.values.get(&key).map(|it| (key, it.0))),
                Step::ListValues => {
                    seen.extend(self.values.iter_from(&key).take(PAGE).map(|(key, it)| (key, it.0)))
                }
                Step::ListThings => seen.extend(
                    self.things.iter_from(&key).take(PAGE).map(|(key, it)| (key, it.read(|it| it.value))),
                ),
            }
        }
        ensure!(!throws, "as asked");
        Ok(seen)
    }
}

#[test]
fn maps_read_like_their_model_through_errors_and_restarts() {
    let (world, mut dice, mut model) = (World::new(), fastrand::Rng::with_seed(1), BTreeMap::new());
    let [kernel] = world.kernels();
    let shelf = world.deploy::<Shelf>(kernel, "shelf", run, ());
    for _ in 0..500 {
        let (mut draft, mut steps, mut wanted) = (model.clone(), Vec::new(), Vec::new());
        let (is_queue, throws) = (dice.bool(), dice.u8(..10) == 0);
        for _ in 0..dice.usize(..60) {
            let put = Step::Put(dice.u64(..));
            let step =
                [put, put, put, Step::Remove, Step::Remove, Step::Get, Step::ListValues, Step::ListThings]
                    [dice.usize(..8)];
            let [first, last] =
                [draft.keys().next(), draft.keys().next_back()].map(|key| key.copied().unwrap_or(0));
            let key = match step {
                Step::Put(_) if is_queue => last + dice.u64(1..4),
                _ if is_queue => first,
                _ => dice.u64(..last + 10),
            };
            match step {
                Step::Put(value) => _ = draft.insert(key, value),
                Step::Remove => _ = draft.remove(&key),
                Step::Get => wanted.extend(draft.get(&key).map(|value| (key, *value))),
                _ => wanted.extend(draft.range(key..).take(PAGE).map(|(key, value)| (*key, *value))),
            }
            steps.push((step, key));
        }
        assert_eq!(shelf.take_steps(steps, throws).wait().ok(), (!throws).then_some(wanted));
        if !throws {
            model = draft;
        }
        if dice.u8(..25) == 0 {
            world.crash_and_restart(kernel);
        }
    }
}
