//! What the world and the vats inside its kernels share.

use std::{cell::RefCell, collections::BTreeMap, fmt::Write, rc::Rc};

use vatkeep_abi::{Code, Effect};

use crate::{
    oracle::{Id, Oracle, Seen, Vat},
    vat::{Crank, Finish, Mood, Script, Task},
};

pub type Shared = Rc<RefCell<Stage>>;

/// How often each path was reached.
#[derive(Clone, Default, PartialEq, Eq, Debug)]
pub struct Counters(pub BTreeMap<&'static str, u64>);

impl Counters {
    pub fn add(&mut self, name: &'static str, count: u64) {
        *self.0.entry(name).or_default() += count;
    }

    pub fn get(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    pub fn absorb(&mut self, other: &Self) {
        for (name, &count) in &other.0 {
            self.add(name, count);
        }
    }
}

#[derive(Default)]
pub struct Stage {
    pub oracle: Oracle,
    /// The vats' choices. The world has its own, so that a change to one does not shift the other.
    pub rng: fastrand::Rng,
    pub mood: Mood,
    pub scripts: Vec<Script>,
    /// Each vat, and its root once its first crank has run.
    pub vats: Vec<(Vat, Option<Id>)>,
    /// The references that vats have been told are broken, and why.
    pub breaks: Vec<(Id, Code)>,
    /// The only vat that is told of breaks or of sends that failed, if it does more than note them.
    pub on_notice: Option<(Vat, Task)>,
    /// The kernels whose machines can neither load nor run a vat.
    pub sick: std::collections::BTreeSet<usize>,
    /// Burnt by cranks since the last lap of a meter.
    pub unmetered_fuel: u64,
    pub longest_record_bytes: usize,
    pub counters: Counters,
    pub trace: Option<String>,
}

impl Stage {
    pub fn add_script(&mut self, script: impl Fn(&mut Crank<'_>) -> Finish + 'static) -> Task {
        self.scripts.push(Rc::new(script));
        Task::Script(self.scripts.len() as u32 - 1)
    }

    pub fn count(&mut self, name: &'static str) {
        self.counters.add(name, 1);
    }

    pub fn count_outcome(&mut self, seen: Seen) {
        let Seen::Rejected(code, effect) = seen else { return };
        self.count(match code {
            Code::PeerRestarted { state_lost: true } => "PeerRestarted, state lost",
            _ => code.name(),
        });
        if effect == Effect::InDoubt {
            self.count("calls in doubt");
        }
    }

    pub fn say(&mut self, line: std::fmt::Arguments<'_>) {
        if let Some(trace) = &mut self.trace {
            let now_us = self.oracle.now_us;
            writeln!(trace, "{:>4}.{:06} {line}", now_us / 1_000_000, now_us % 1_000_000).expect("memory");
        }
    }
}
