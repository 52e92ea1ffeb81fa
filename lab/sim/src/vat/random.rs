//! A vat that does anything at all with the references that it can reach.
//!
//! Each crank shares out less energy than it was given, so traffic dies down by itself.

use std::collections::BTreeSet;

use vatkeep_abi::{Code, Deadline, Level, Until};

use super::{Answer, Crank, Finish, Ref, Task};
use crate::oracle::{Id, Kind, Place};

/// A root keeps other vats' roots in its map from this number on. Random entries lie below it.
pub const FIRST_FRIEND: u32 = 1 << 30;
pub const ROOT_GRANT: &str = "root";
const SLOTS: u32 = 4;

/// How the vats of one seed behave. Each seed leaves some actions out and overdoes others, which reaches states
/// that an even mix would not.
#[derive(Default)]
pub struct Mood {
    /// Each action appears as often as it is to be chosen.
    actions: Vec<Action>,
    /// Out of 100.
    failures: u32,
    waits: u32,
    pipelining: u32,
    /// How many of the latest references to choose from, for the same few to be dropped and sent again and again.
    focus: usize,
    most_padding: u32,
    pub slow_vats: bool,
    /// Vats also call each other's roots by name, and leave their calls' results open.
    pub is_wide: bool,
    /// Only so many of the first vats are called by name. A name that outlives its object would mislead the oracle.
    pub named_vats: u32,
    /// The faults are over: finish everything, and begin nothing.
    pub calm: bool,
    counted: BTreeSet<Id>,
}

#[derive(Clone, Copy)]
enum Action {
    Call,
    Notify,
    Burst,
    HandOff,
    Wander,
    Create,
    Hold,
    Read,
    Store,
    Fetch,
    StoreByKey,
    Scan,
    Open,
    Resolve,
    Look,
    Revoke,
    Watch,
    Tangle,
    Knot,
    Chatter,
}

impl Mood {
    pub fn draw(rng: &mut fastrand::Rng) -> Self {
        use Action::*;
        let mut actions = vec![Call, Call, Call, Call, Notify, Create, Fetch, Fetch, Store, Hold];
        #[rustfmt::skip]
        let extras = [
            (Call, 8), (Notify, 6), (Burst, 3), (Create, 3), (Hold, 4), (Read, 2), (Store, 4), (Fetch, 4),
            (StoreByKey, 3), (Scan, 1), (Open, 4), (Resolve, 6), (Look, 3), (Revoke, 1), (Watch, 1), (Tangle, 2),
            (Knot, 1), (Chatter, 1), (HandOff, 8), (Wander, 4),
        ];
        for (action, most) in extras {
            let times = if rng.u32(..4) == 0 { 0 } else { rng.usize(1..=most) };
            actions.extend(std::iter::repeat_n(action, times));
        }
        let mut one_of = |choices: [u32; 4]| choices[rng.usize(..4)];
        Self {
            actions,
            failures: one_of([0, 3, 8, 15]),
            waits: one_of([20, 50, 70, 90]),
            pipelining: one_of([0, 20, 40, 70]),
            focus: one_of([2, 4, 100, 100]) as usize,
            most_padding: if one_of([0, 0, 0, 1]) == 0 {
                one_of([0, 0, 0, 100])
            } else {
                one_of([1500, 1500, 1500, 20_000])
            },
            slow_vats: one_of([0, 0, 0, 1]) == 1,
            ..Self::default()
        }
    }
}

struct Actor<'a, 'b> {
    vat: &'a mut Crank<'b>,
    /// Every reference that this crank has come by.
    pool: Vec<Ref>,
    /// The results of its calls.
    results: Vec<Ref>,
    energy: u32,
}

pub fn act(vat: &mut Crank<'_>, energy: u32) -> Finish {
    if vat.stage.mood.calm {
        return Finish::DONE;
    }
    let pool = [&[vat.this], &vat.held[..], &vat.args[..]].concat();
    let mut actor = Actor { vat, pool, results: vec![], energy };
    actor.vat.padding = if actor.chance(10) { actor.below(actor.vat.stage.mood.most_padding + 1) } else { 0 };
    for _ in 0..1 + actor.below(5) {
        let choice = actor.below(actor.vat.stage.mood.actions.len() as u32);
        actor.take(actor.vat.stage.mood.actions[choice as usize]);
    }
    actor.finish()
}

/// Hands a reference on and keeps nothing, so that claims, drops and mentions of one object chase each other.
pub fn relay(vat: &mut Crank<'_>, steps: u32) -> Finish {
    let (given, is_calm) = (vat.args[0], vat.stage.mood.calm);
    let mut actor = Actor { vat, pool: vec![], results: vec![], energy: 0 };
    if actor.chance(30) {
        actor.vat.notify(given, "use", &[], Task::Nothing);
    }
    if steps > 0 && !is_calm {
        let taker = actor.friend();
        actor.vat.notify(taker, "take", &[given], Task::Relay(steps - 1));
    }
    Finish::DONE
}

/// Lingers on one object of a ring, and then calls the next. The collector finds a root now here and now there.
pub fn wander(vat: &mut Crank<'_>, steps: u32) -> Finish {
    if vat.stage.mood.calm {
        return Finish::DONE;
    }
    if let Some(&next) = vat.args.first() {
        vat.hold(vat.this, &[next]);
    }
    let go_on = vat.script(move |vat| {
        if let Some(&next) = vat.held_by(vat.this).first().filter(|_| steps > 0) {
            vat.notify(next, "wander", &[], Task::Wander(steps - 1));
        }
        Finish::DONE
    });
    let pause_ms = vat.stage.rng.u64(..30);
    let deadline = Some(vat.after_ms(pause_ms));
    Finish::Wait { promises: vec![], until: Until::All, deadline, keep: vec![], then: go_on }
}

/// Calls, once each, the objects that this one holds. One that has been freed makes its call fail.
pub fn census(vat: &mut Crank<'_>) -> Finish {
    let mut refs = vat.held.clone();
    refs.extend(vat.scan(vat.this).into_iter().flat_map(|(_, refs)| refs));
    let (mut promises, mut dormant) = (BTreeSet::new(), Vec::new());
    while let Some(reference) = refs.pop() {
        match reference.label.kind {
            Kind::Object if vat.stage.mood.counted.insert(reference.id()) => {
                vat.stage.count("objects reached by the census");
                vat.notify(reference, "census", &[], Task::Census);
            }
            Kind::Promise if promises.insert(reference.id()) => {
                match vat.outcome(reference) {
                    Some(outcome) => refs.extend(outcome.unwrap_or_default()),
                    // No kernel had an open promise when the census began, and none may have one when it ends.
                    None => dormant.push(reference),
                }
            }
            _ => {}
        }
    }
    if dormant.is_empty() {
        return Finish::DONE;
    }
    let again = vat.script(|vat| {
        vat.notify(vat.this, "census", &[], Task::Census);
        Finish::DONE
    });
    Finish::wait_for(&dormant, again)
}

impl Actor<'_, '_> {
    fn below(&mut self, bound: u32) -> u32 {
        self.vat.stage.rng.u32(..bound)
    }

    fn chance(&mut self, percent: u32) -> bool {
        self.below(100) < percent
    }

    fn pick(&mut self, fits: impl Fn(Kind) -> bool) -> Option<Ref> {
        let fitting = self.pool.iter().rev().filter(|reference| fits(reference.label.kind));
        let count = fitting.clone().take(self.vat.stage.mood.focus).count();
        fitting.copied().nth(self.vat.stage.rng.usize(..count.max(1)))
    }

    fn pick_kind(&mut self, kind: Kind) -> Option<Ref> {
        self.pick(|other| other == kind)
    }

    fn pick_own(&mut self) -> Ref {
        self.pick_kind(Kind::Object).filter(|&object| self.vat.owns(object)).unwrap_or(self.vat.root)
    }

    fn some(&mut self, most: u32, fits: impl Fn(Kind) -> bool + Copy) -> Vec<Ref> {
        (0..self.below(most + 1)).filter_map(|_| self.pick(fits)).collect()
    }

    fn some_to_keep(&mut self) -> Vec<Ref> {
        self.some(3, |_| true)
    }

    fn some_to_send(&mut self) -> Vec<Ref> {
        self.some(3, |kind| kind != Kind::Resolver)
    }

    fn friend(&mut self) -> Ref {
        let number = FIRST_FRIEND + self.below(self.vat.stage.vats.len() as u32);
        self.vat.numbered(self.vat.root, number).map_or(self.vat.root, |refs| refs[0])
    }

    fn target(&mut self) -> Ref {
        let promise = self.pick_kind(Kind::Promise).filter(|_| self.chance(self.vat.stage.mood.pipelining));
        let object = promise.or_else(|| self.pick_kind(Kind::Object).filter(|_| self.chance(60)));
        object.unwrap_or_else(|| self.friend())
    }

    /// A task with a share of this crank's energy, if any is left.
    fn spend(&mut self) -> Option<Task> {
        self.energy = self.energy.checked_sub(1)?;
        let share = self.below(self.energy + 1);
        self.energy -= share;
        Some(Task::Random(share))
    }

    fn deadline(&mut self) -> Deadline {
        let most_ms = [5, 100, 3000][self.below(3) as usize];
        let ms = u64::from(self.below(most_ms));
        if ms % 2 == 0 { self.vat.wall_in_ms(ms) } else { self.vat.after_ms(ms) }
    }

    fn answer(&mut self) -> Answer {
        match self.below(10) {
            0..3 => Answer::Value(self.some_to_send()),
            3..5 => Answer::Just(self.vat.create(&[])),
            5..7 => Answer::Just(self.pick_kind(Kind::Promise).unwrap_or(self.vat.this)),
            _ => Answer::Just(self.pick_kind(Kind::Object).unwrap_or(self.vat.root)),
        }
    }

    fn call(&mut self, target: Ref, refs: &[Ref]) -> Option<Ref> {
        let task = self.spend()?;
        let result = match [0, 5, 100, 3000].get(self.below(12) as usize) {
            Some(&span_ms) => self.vat.call_expiring(target, "go", refs, task, span_ms),
            None => self.vat.call(target, "go", refs, task),
        };
        self.pool.push(result);
        self.results.push(result);
        Some(result)
    }

    fn take(&mut self, action: Action) -> Option<()> {
        match action {
            Action::Call if self.vat.stage.mood.named_vats > 0 && self.chance(25) => {
                let nth = self.below(self.vat.stage.mood.named_vats);
                let (owner, root) = self.vat.stage.vats[nth as usize];
                let (target, refs) = (self.vat.granted(owner, ROOT_GRANT, root?), self.some_to_send());
                self.call(target, &refs);
            }
            Action::Call => {
                let (target, refs) = (self.target(), self.some_to_send());
                self.call(target, &refs);
            }
            Action::Notify => {
                let (target, refs, task) = (self.target(), self.some_to_send(), self.spend()?);
                self.vat.notify(target, "go", &refs, task);
            }
            Action::Burst => {
                let target = self.target();
                for _ in 0..self.below(5).min(self.energy) {
                    self.energy -= 1;
                    self.vat.notify(target, "next", &[], Task::Nothing);
                }
            }
            Action::HandOff => {
                let slot = self.below(SLOTS);
                self.pool.extend(self.vat.numbered(self.vat.root, slot).unwrap_or_default());
                let is_foreign = |held: &&Ref| {
                    held.label.kind == Kind::Object && self.vat.vat_of(**held).kernel != self.vat.kernel
                };
                let (given, taker) = (self.pool.iter().rfind(is_foreign).copied(), self.friend());
                let given = given.unwrap_or_else(|| self.vat.create(&[]));
                let task = if self.chance(50) { self.spend()? } else { Task::Relay(self.below(8)) };
                self.vat.notify(taker, "take", &[given], task);
            }
            Action::Wander => {
                // Makes a ring of objects in three vats, which only a traveller's latest message keeps alive.
                self.energy = self.energy.checked_sub(2)?;
                let (second, third, steps) = (self.friend(), self.friend(), self.below(12));
                let close = self.vat.script(move |vat| {
                    let own = vat.create(&[vat.args[1]]);
                    vat.notify(vat.args[0], "wander", &[own], Task::Wander(steps));
                    Finish::DONE
                });
                let extend = self.vat.script(move |vat| {
                    let own = vat.create(&[vat.args[0]]);
                    vat.notify(vat.args[1], "ring", &[vat.args[0], own], close);
                    Finish::DONE
                });
                let first = self.vat.create(&[]);
                self.vat.notify(second, "ring", &[first, third], extend);
            }
            Action::Create => {
                let refs = self.some_to_keep();
                self.pool.push(self.vat.create(&refs));
            }
            Action::Hold => {
                let (object, refs) = (self.pick_own(), self.some_to_keep());
                self.vat.hold(object, &refs);
            }
            Action::Read => {
                let object = self.pick_own();
                self.pool.extend(self.vat.held_by(object));
            }
            Action::Store => {
                let (owner, slot, refs) = (self.pick_own(), self.below(SLOTS), self.some_to_keep());
                self.vat.set_numbered(owner, slot, Some(&refs[..]).filter(|refs| !refs.is_empty()));
            }
            Action::Fetch => {
                let (owner, slot) = (self.pick_own(), self.below(SLOTS));
                self.pool.extend(self.vat.numbered(owner, slot)?);
            }
            Action::StoreByKey => {
                let (owner, key, refs) =
                    (self.pick_own(), self.pick_kind(Kind::Object)?, self.some_to_keep());
                let found = self.vat.keyed(owner, key);
                self.vat.set_keyed(owner, key, found.is_none().then_some(&refs));
                self.pool.extend(found?);
            }
            Action::Scan => {
                let owner = self.pick_own();
                for (place, refs) in self.vat.scan(owner) {
                    if matches!(place, Place::Keyed(_)) && self.chance(60) {
                        self.vat.set_keyed(owner, refs[0], None);
                        self.pool.extend(refs);
                    }
                }
            }
            Action::Open => {
                let deadline = self.chance(50).then(|| self.deadline());
                let (promise, resolver) = self.vat.open(deadline);
                self.pool.extend([resolver, promise]);
                if self.chance(70) {
                    let slot = self.below(SLOTS);
                    self.vat.set_numbered(self.vat.root, slot, Some(&[resolver, promise]));
                }
            }
            Action::Resolve => {
                let slot = self.below(SLOTS);
                self.pool.extend(self.vat.numbered(self.vat.root, slot).unwrap_or_default());
                let resolver = self.pick_kind(Kind::Resolver)?;
                let answer = self.chance(85).then(|| self.answer());
                self.vat.resolve(resolver, answer);
            }
            Action::Look => {
                let promise = self.pick_kind(Kind::Promise)?;
                self.pool.extend(self.vat.outcome(promise)?.ok()?);
            }
            Action::Revoke => {
                let object = Some(self.pick_own()).filter(|object| !object.is(self.vat.root))?;
                self.vat.revoke(object);
            }
            Action::Watch => {
                // A watch on a root would last for ever.
                let is_root = |vat: &Crank<'_>, id| vat.stage.vats.iter().any(|(_, root)| *root == Some(id));
                let target = self.pick_kind(Kind::Object).filter(|target| !is_root(self.vat, target.id()))?;
                self.vat.watch(target);
            }
            Action::Tangle => {
                let (friend, object) = (self.friend(), self.vat.create(&[]));
                self.energy = self.energy.checked_sub(1)?;
                let hold_it = self.vat.script(|vat| Finish::with(vat.create(&vat.args.clone())));
                let holder = self.vat.call(friend, "hold", &[object], hold_it);
                self.vat.hold(object, &[holder]);
                self.pool.push(object);
            }
            Action::Knot => {
                // The callee is handed the promise of its own result, and is likely to wait on it.
                let deadline = self.vat.in_s(2);
                let (friend, (promise, resolver)) = (self.friend(), self.vat.open(Some(deadline)));
                let result = self.call(friend, &[promise])?;
                self.vat.resolve(resolver, Some(Answer::Just(result)));
            }
            Action::Chatter => {
                let number = self.vat.host.random();
                self.vat.host.log(Level::Debug, if number.is_multiple_of(2) { "heads" } else { "tails" });
            }
        }
        Some(())
    }

    fn finish(mut self) -> Finish {
        if self.chance(self.vat.stage.mood.failures) {
            use Code::*;
            let codes = [Threw, Threw, Threw, Trapped, NoSuchMethod, BadArguments, OutOfFuel, OutOfMemory];
            return Finish::Fail(
                codes[self.below(if self.vat.stage.mood.slow_vats { 8 } else { 6 }) as usize],
            );
        }
        if self.vat.stage.mood.is_wide && self.chance(10) {
            let (deadline, slot) = (self.chance(50).then(|| self.deadline()), self.below(SLOTS));
            let (promise, resolver) = self.vat.open(deadline);
            self.vat.set_numbered(self.vat.root, slot, Some(&[resolver]));
            return Finish::with(promise);
        }
        let mut promises = std::mem::take(&mut self.results);
        promises.extend(self.pick_kind(Kind::Promise).filter(|_| self.chance(30)));
        let waits = if promises.is_empty() { 3 } else { self.vat.stage.mood.waits };
        if !self.chance(waits) {
            return Finish::Return(self.answer());
        }
        let until = [Until::All, Until::All, Until::AllOrRejection, Until::First][self.below(4) as usize];
        let deadline = self.chance(20).then(|| self.deadline());
        let then = if self.chance(80) { Task::Random(self.energy) } else { Task::Nothing };
        Finish::Wait { promises, until, deadline, keep: self.some_to_keep(), then }
    }
}
