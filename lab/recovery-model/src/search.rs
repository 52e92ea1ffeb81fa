//! A search of every state, random walks for larger bounds, and the shortening of what they find.

use std::collections::HashSet;

use crate::{
    checks::Verdict,
    faults::{Action, Backups},
    protocol::Model,
    state::{SLOTS, Set, World},
};

pub struct Violation {
    pub what: &'static str,
    pub steps: Vec<Action>,
}

const LONGEST_RUN: usize = 3000;

impl Model<'_> {
    /// Checks a state, and lists what can follow it.
    fn visit(&self, w: &World, backups: &Backups, next: &mut Vec<Action>) -> Verdict {
        let from = next.len();
        self.actions(w, backups, next);
        self.always(w)?;
        let is_optional = |it: &Action| {
            matches!(
                it,
                Action::Lose { .. }
                    | Action::LoseDirectory
                    | Action::Submit { .. }
                    | Action::Connect { .. }
                    | Action::Return
            )
        };
        if next[from..].iter().all(is_optional) { self.at_rest(w) } else { Ok(()) }
    }

    /// Returns the number of states. They are told apart by a 64-bit hash. No cycle means that every run comes to rest.
    pub fn exhaust(&self) -> Result<usize, Violation> {
        let (mut backups, mut seen, mut todo) = (Backups::new(), HashSet::new(), Vec::new());
        let (mut path, mut steps): (Vec<(World, u64, usize)>, Vec<Action>) = Default::default();
        let mut w = self.start(&mut backups);
        loop {
            let print = w.fingerprint();
            if seen.insert(print) {
                path.push((w, print, todo.len()));
                self.visit(&w, &backups, &mut todo)
                    .map_err(|what| Violation { what, steps: steps.clone() })?;
            } else if path.iter().any(|it| it.1 == print) {
                return Err(Violation { what: "it never comes to rest", steps });
            }
            let Some(action) = todo.pop() else { return Ok(seen.len()) };
            path.truncate(path.partition_point(|it| it.2 <= todo.len()));
            steps.truncate(path.len() - 1);
            steps.push(action);
            w = self.apply(&path[path.len() - 1].0, action, &mut backups);
        }
    }

    /// Each walk draws its own rates of losses and timeouts, and processes that are slow.
    pub fn walk(&self, walks: usize) -> Result<usize, Violation> {
        let mut seed = 0x9e37_79b9_7f4a_7c15_u64;
        let mut below = |bound: usize| {
            seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            (seed >> 33) as usize % bound
        };
        let mut next = Vec::new();
        for _ in 0..walks {
            let (mut backups, mut steps) = (Backups::new(), Vec::new());
            let mut w = self.start(&mut backups);
            let (calm, timeout, mut slow) = (4 << below(5), 8 << below(5), Set::default());
            let fickle = 8 << below(5);
            loop {
                next.clear();
                let verdict = self.visit(&w, &backups, &mut next);
                if let Some(what) =
                    verdict.err().or((steps.len() > LONGEST_RUN).then_some("it never comes to rest"))
                {
                    return Err(Violation { what, steps });
                }
                if next.is_empty() {
                    break;
                }
                let (others, losses) = next.split_at(
                    next.partition_point(|it| !matches!(it, Action::Lose { .. } | Action::LoseDirectory)),
                );
                let odds = if matches!(steps.last(), Some(Action::Lose { .. })) { 2 } else { calm };
                let pool =
                    if others.is_empty() || !losses.is_empty() && below(odds) == 0 { losses } else { others };
                let action = loop {
                    let action = pool[below(pool.len())];
                    let weight = match action {
                        Action::Decide { .. } => timeout,
                        Action::Deliver((from, to, _))
                            if [from, to].iter().any(|&it| slow.has(w.slot_of(it).unwrap_or(SLOTS))) =>
                        {
                            1
                        }
                        Action::Greet { slot, to } if slow.has(slot) || slow.has(to) => 1,
                        Action::Submit { .. } => 32,
                        _ => 256,
                    };
                    if below(256) < weight {
                        break action;
                    }
                };
                if steps.is_empty() || below(fickle) == 0 {
                    slow = Set::of([below(SLOTS + 1), below(SLOTS + 1)]);
                }
                steps.push(action);
                w = self.apply(&w, action, &mut backups);
            }
        }
        Ok(walks)
    }

    /// Takes those of the steps that are possible, and returns them if they lead to that violation.
    fn replay(&self, what: &str, steps: impl Iterator<Item = Action>) -> Option<Vec<Action>> {
        let (mut backups, mut taken, mut next) = (Backups::new(), Vec::new(), Vec::new());
        let mut w = self.start(&mut backups);
        self.actions(&w, &backups, &mut next);
        for action in steps {
            if next.contains(&action) {
                w = self.apply(&w, action, &mut backups);
                taken.push(action);
                next.clear();
                if self.visit(&w, &backups, &mut next) == Err(what) {
                    return Some(taken);
                }
            }
        }
        None
    }

    pub fn story(&self, Violation { what, mut steps }: Violation) -> Vec<String> {
        let shorter = |steps: &[Action]| {
            let without = |at: usize| steps[..at].iter().chain(&steps[at + 1..]).copied();
            (0..steps.len()).rev().find_map(|at| self.replay(what, without(at)))
        };
        while let Some(fewer) = shorter(&steps) {
            steps = fewer;
        }
        let mut backups = Backups::new();
        let mut w = self.start(&mut backups);
        let tell = |action| {
            let line = self.describe(&w, action);
            w = self.apply(&w, action, &mut backups);
            line
        };
        steps.into_iter().map(tell).collect()
    }
}
