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
    GetMany,
    Claim(u64),
    RemoveRange(u64, u32),
    TakeFirst(u32),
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

/// Some of them come twice.
fn near(key: u64) -> impl Iterator<Item = u64> {
    (0..40).map(move |nth| key + nth * 7 % 33)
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
                Step::GetMany => {
                    let found =
                        self.values.get_many(near(key)).into_iter().zip(self.things.get_many(near(key)));
                    for (key, (value, thing)) in near(key).zip(found) {
                        assert_eq!(value.as_ref().map(|it| it.0), thing.map(|it| it.read(|it| it.value)));
                        seen.extend(value.map(|it| (key, it.0)));
                    }
                }
                Step::Claim(first) => {
                    let claims = || near(key).zip(first..);
                    self.things.claim_many(claims().map(|(key, value)| (key, Ref::new(Thing { value }))));
                    let found =
                        self.values.claim_many(claims().map(|(key, value)| (key, (value, Bytes::new()))));
                    seen.extend(near(key).zip(found).filter_map(|(key, it)| Some((key, it?.0))));
                }
                Step::RemoveRange(to, most) => {
                    let removed = self.values.remove_range(&key, &to, most as usize);
                    seen.push((removed as u64, self.things.remove_range(&key, &to, most as usize) as u64));
                }
                Step::TakeFirst(count) => {
                    for _ in 0..count {
                        let Some((key, (value, _))) = self.values.iter_from(&key).next() else { break };
                        self.values.set_many([(key, None::<(u64, Bytes)>)]);
                        self.things.remove(&key);
                        seen.push((key, value));
                    }
                }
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
            let top = draft.keys().next_back().copied().unwrap_or(0) + 10;
            let (claim, range) =
                (Step::Claim(dice.u64(..1 << 60)), Step::RemoveRange(dice.u64(..top), dice.u32(..40)));
            let bulk = [Step::GetMany, claim, range, Step::TakeFirst(dice.u32(..20))];
            let step = bulk.get(dice.usize(..24)).copied().unwrap_or(step);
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
                Step::GetMany => wanted.extend(near(key).filter_map(|key| Some((key, *draft.get(&key)?)))),
                Step::Claim(first) => {
                    for (key, value) in near(key).zip(first..) {
                        wanted.extend(draft.get(&key).map(|old| (key, *old)));
                        draft.entry(key).or_insert(value);
                    }
                }
                Step::RemoveRange(to, most) => {
                    let removed =
                        draft.extract_if(key..to.max(key), |_, _| true).take(most as usize).count() as u64;
                    wanted.push((removed, removed));
                }
                Step::TakeFirst(count) => {
                    wanted.extend(draft.extract_if(key.., |_, _| true).take(count as usize))
                }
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
