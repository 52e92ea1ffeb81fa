//! A peer's calls on a root that has been shared with it, for the record of actions.

use super::PairStep;
use crate::{
    graph::Way,
    mail::ToKernel,
    operate::{Deed, describe_arguments},
    state::{Message, PairId, Slot},
};

impl PairStep<'_> {
    #[inline]
    pub(super) fn note_call(&mut self, pair: PairId, target: Slot, method: &str, args: &Message) {
        if !matches!(target, Slot::Object(object) if !self.routines.is_notable(object, method))
            && let Way::Vat(vat, root) = self.way(target)
            && self.routines.is_notable(root, method)
        {
            self.mail.kernel.push_back(ToKernel::Deed(Box::new(Deed {
                by: format!("peer {}", self.peers[pair].row.peer),
                what: format!("call: {}.{method} {}", self.vats[vat].row.name, describe_arguments(args)),
                call: Some((root, method.into())),
            })));
        }
    }
}
