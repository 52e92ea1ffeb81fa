//! Calls that reach a root from a peer, or by way of a promise, for the record of actions. And those that cast a doubt on
//! [sketches](crate::clients::sketches), whoever makes them.

use super::VatStep;
use crate::{
    clients::sketches::Doubt,
    graph::Way,
    mail::ToKernel,
    operate::{Deed, describe_call},
    state::{Call, ObjectId, VatId},
};

impl VatStep<'_> {
    /// The call has had its first crank.
    #[inline]
    pub(super) fn note_any_doubt(&mut self, vat: VatId, target: ObjectId, call: &Call) {
        if let Some(doubt) = Doubt::of(call).filter(|_| self.vats[vat].row.root == target) {
            self.mail.kernel.push_back(ToKernel::DoubtOfSketches(doubt));
        }
    }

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
