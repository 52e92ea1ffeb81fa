//! Calls that reach a root from a peer, or by way of a promise, for the record of actions.

use super::VatStep;
use crate::{
    graph::Way,
    mail::ToKernel,
    operate::{Deed, describe_call},
    state::Call,
};

impl VatStep<'_> {
    /// The call's target has just become known.
    #[inline]
    pub(super) fn note_call(&mut self, way: Way, call: &Call, by: impl FnOnce(&Self) -> String) {
        if let Way::Vat(vat, root) = way
            && !call.method.is_empty()
            && self.routines.is_notable(root, &call.method)
        {
            let is_private = self.routines.is_private(root, &call.method);
            self.mail.kernel.push_back(ToKernel::Deed(Box::new(Deed {
                by: by(self),
                what: format!("call: {}.{}", self.vats[vat].row.name, describe_call(call, is_private)),
            })));
        }
    }
}
