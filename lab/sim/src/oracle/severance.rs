//! Which kernels have parted for good, and what that may have broken.
//!
//! A reference or a promise may be lost only if it can have travelled between two such kernels. Kernels relay without
//! any vat seeing it, so each thing's journey is bounded by those of the calls and promises that carried it.

use std::collections::BTreeSet;

use smallvec::SmallVec;

use super::Id;

#[derive(Default)]
struct Journey {
    /// Kernels that it is known to reach.
    kernels: SmallVec<[usize; 2]>,
    /// It goes wherever these go.
    with: SmallVec<[Id; 2]>,
}

#[derive(Default)]
pub struct Severance {
    journeys: Vec<Journey>,
    /// A kernel, and a peer that it has retired.
    retired: BTreeSet<(usize, usize)>,
    /// Kernels on which an incarnation ran after it had ended. Every peer may refuse those.
    outcasts: BTreeSet<usize>,
}

impl Severance {
    pub fn retire(&mut self, kernel: usize, peer: usize) {
        self.retired.insert((kernel, peer));
    }

    pub fn cast_out(&mut self, kernel: usize) {
        self.outcasts.insert(kernel);
    }

    fn journey(&mut self, id: Id) -> &mut Journey {
        self.journeys.resize_with(self.journeys.len().max(id.0 as usize + 1), Journey::default);
        &mut self.journeys[id.0 as usize]
    }

    pub fn reaches(&mut self, id: Id, kernel: usize) {
        self.journey(id).kernels.push(kernel);
    }

    pub fn goes_with(&mut self, id: Id, carrier: Id) {
        self.journey(id).with.push(carrier);
    }

    /// Those that it can have reached.
    pub fn kernels(&self, id: Id) -> BTreeSet<usize> {
        let (mut kernels, mut seen, mut stack) = (BTreeSet::new(), BTreeSet::from([id]), vec![id]);
        while let Some(id) = stack.pop() {
            let journey = &self.journeys[id.0 as usize];
            kernels.extend(&journey.kernels);
            stack.extend(journey.with.iter().filter(|carrier| seen.insert(**carrier)));
        }
        kernels
    }

    /// Whether it can have been to both sides of a retirement.
    pub fn may_cross_a_retirement(&self, id: Id) -> bool {
        !self.retired.is_empty() && {
            let kernels = self.kernels(id);
            self.retired.iter().any(|(kernel, peer)| kernels.contains(kernel) && kernels.contains(peer))
        }
    }

    /// Whether a kernel that has parted with `home` may hold it: `holder`, or with `None` any that it can have reached.
    pub fn may_be_retired(&self, id: Id, home: usize, holder: Option<usize>) -> bool {
        let may_hold = |kernel| holder.map_or_else(|| self.kernels(id).contains(&kernel), |it| it == kernel);
        self.retired
            .iter()
            .any(|&(kernel, peer)| peer == home && may_hold(kernel) || kernel == home && may_hold(peer))
    }

    /// Whether a kernel that can have handed it on has parted both with `home` and with the holder.
    pub fn may_have_lost_its_giver(&self, id: Id, home: usize, holder: Option<usize>) -> bool {
        let has_parted = |a, b| self.retired.contains(&(a, b)) || self.retired.contains(&(b, a));
        self.kernels(id)
            .into_iter()
            .any(|giver| has_parted(home, giver) && self.may_be_retired(id, giver, holder))
    }

    pub fn may_meet_an_outcast(&self, id: Id) -> bool {
        !self.outcasts.is_empty() && !self.kernels(id).is_disjoint(&self.outcasts)
    }
}

#[cfg(test)]
mod tests {
    use vatkeep_abi::{Code, Effect};

    use crate::oracle::{Kind, Label, Oracle, Seen, Vat};

    /// Kernel 0 has retired kernel 1, and sees its call to an object of `home` fail for that reason.
    fn see_a_call_lost(home: usize) {
        let mut oracle = Oracle::default();
        (0..3).for_each(|_| oracle.add_kernel());
        oracle.retire(0, 1);
        let target = Label::new(oracle.create(Vat { kernel: home, number: 1 }), Kind::Object);
        let call = oracle.send(Some(Vat { kernel: 0, number: 0 }), target, "go", false);
        oracle.observe(Some(0), call, Seen::Rejected(Code::PeerRetired, Effect::DidNotRun));
    }

    #[test]
    #[should_panic(expected = "outcomes: #1 was seen as")]
    fn a_retirement_does_not_excuse_the_loss_of_a_call_to_another_peer() {
        see_a_call_lost(2);
    }

    #[test]
    fn a_retirement_excuses_the_loss_of_a_call_to_that_peer() {
        see_a_call_lost(1);
    }

    /// Kernel 1 sees its promise rejected, and kernel 0, which has retired it, sees it lost. Then kernel 1 sees it lapse.
    fn see_two_outcomes(crashes_between: bool) {
        let mut oracle = Oracle::default();
        (0..2).for_each(|_| oracle.add_kernel());
        oracle.retire(0, 1);
        let promise = oracle.open(Vat { kernel: 1, number: 1 }, None);
        oracle.import(promise, 0);
        oracle.observe(Some(1), promise, Seen::Rejected(Code::Abandoned, Effect::Ran));
        oracle.observe(Some(0), promise, Seen::Rejected(Code::PeerRetired, Effect::InDoubt));
        if crashes_between {
            oracle.recovered(1, 0, false);
        }
        oracle.observe(Some(1), promise, Seen::Rejected(Code::Overdue, Effect::Ran));
    }

    #[test]
    fn a_loss_does_not_keep_alive_an_outcome_that_a_crash_has_undone() {
        see_two_outcomes(true);
    }

    #[test]
    #[should_panic(expected = "one outcome: #0")]
    fn a_loss_excuses_no_two_other_outcomes() {
        see_two_outcomes(false);
    }

    /// Kernel 0 has retired kernel 1, and is left in doubt of its call to a forged name that gives `home`.
    fn doubt_a_call_to_a_forgery(home: usize) {
        let mut oracle = Oracle::default();
        (0..3).for_each(|_| oracle.add_kernel());
        oracle.retire(0, 1);
        let target = Label::new(oracle.create_phantom(home), Kind::Object);
        let call = oracle.send(Some(Vat { kernel: 0, number: 0 }), target, "go", false);
        oracle.observe(Some(0), call, Seen::Rejected(Code::PeerRetired, Effect::InDoubt));
    }

    #[test]
    #[should_panic(expected = "marks: #1 was rejected as")]
    fn a_retirement_leaves_no_doubt_of_a_call_to_a_forged_name_of_another_peer() {
        doubt_a_call_to_a_forgery(2);
    }

    #[test]
    fn a_retirement_may_leave_in_doubt_a_call_to_a_forged_name_of_that_peer() {
        doubt_a_call_to_a_forgery(1);
    }

    #[test]
    fn a_retirement_breaks_only_the_forged_names_that_give_that_peer() {
        let mut oracle = Oracle::default();
        oracle.retire(0, 1);
        let forgeries = [1, 2].map(|home| oracle.create_phantom(home));
        assert_eq!(forgeries.map(|id| oracle.may_break(id, Some(0), Code::PeerRetired)), [true, false]);
    }
}
