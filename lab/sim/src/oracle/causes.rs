//! Causal order within a kernel: nothing that a call has caused there overtakes the calls that were sent before it.
//!
//! If a source calls X and then Y, and Y then calls X, by way of any other vats of that kernel, the source's call reaches X
//! first. Each vat therefore has a vector clock, which its calls to its own kernel carry. Outcomes carry none, and a call to a
//! promise has no place in this order until the promise resolves.

use std::{collections::BTreeMap, rc::Rc};

use super::{Fact, Id, Kind, Oracle, Vat};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug)]
pub enum Source {
    Peer(usize),
    Vat(Vat),
}

/// The latest call of each source that has led to something.
pub type Past = Rc<BTreeMap<Source, Id>>;

impl Oracle {
    /// What a call that is sent now carries.
    pub(super) fn past_of(&self, sender: Option<Vat>, target: Id, kind: Kind) -> Option<Past> {
        let sender = sender.filter(|vat| kind == Kind::Object && self.home(target) == vat.kernel)?;
        self.pasts.get(&sender).cloned()
    }

    pub(super) fn check_causal_order(&mut self, id: Id, to: Vat) {
        let call = self.call(id);
        let Some(from) = call.sender.filter(|_| call.target.kind == Kind::Object) else { return };
        let source = if from.kernel == to.kernel { Source::Vat(from) } else { Source::Peer(from.kernel) };
        let carried = call.past.clone().unwrap_or_default();
        let later = self
            .pasts
            .get(&to)
            .and_then(|past| past.get(&source))
            .filter(|known| self.call(**known).turn > call.turn);
        assert!(
            later.is_none(),
            "causal order: {id:?} reached {to:?} after what {source:?} caused by {later:?}"
        );
        for (&source, &call) in carried.iter().chain([(&source, &id)]) {
            let known = self.pasts.get(&to).and_then(|past| past.get(&source));
            if known.is_none_or(|known| self.call(*known).turn < self.call(call).turn) {
                let was = Rc::make_mut(self.pasts.entry(to).or_default()).insert(source, call);
                self.note(to.kernel, Fact::Caused(to, source, was));
            }
        }
    }

    pub(super) fn undo_cause(&mut self, vat: Vat, source: Source, was: Option<Id>) {
        let past = Rc::make_mut(self.pasts.entry(vat).or_default());
        match was {
            Some(call) => past.insert(source, call),
            None => past.remove(&source),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::oracle::Label;

    /// A peer calls X and then Y, Y calls Z, and Z calls X. No two of those calls share a sender and a receiver.
    fn triangle(is_overtaken: bool) {
        let mut oracle = Oracle::default();
        (0..2).for_each(|_| oracle.add_kernel());
        let [peer, x, y, z] = [(1, 0), (0, 1), (0, 2), (0, 3)].map(|(kernel, number)| Vat { kernel, number });
        let send = |oracle: &mut Oracle, from, to| {
            let object = oracle.create(to);
            (oracle.send(Some(from), Label::new(object, Kind::Object), "go", true), object)
        };
        let mut first = Some(send(&mut oracle, peer, x));
        for (from, to) in [(peer, y), (y, z), (z, x)] {
            let next = send(&mut oracle, from, to);
            for (call, object) in first.take_if(|_| to == x && !is_overtaken).into_iter().chain([next]) {
                oracle.deliver(call, object, true);
            }
        }
        first.inspect(|&(call, object)| oracle.deliver(call, object, true));
    }

    #[test]
    fn a_call_may_wait_while_other_vats_run_later_ones() {
        triangle(false);
    }

    #[test]
    #[should_panic = "causal order"]
    fn a_call_may_not_be_overtaken_by_what_a_later_one_caused() {
        triangle(true);
    }
}
