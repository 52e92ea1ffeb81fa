//! Named grants: objects that are called by name, with no reference, and that learn who calls.

use crate::{Object, Ref, crank, history, vat::Methods};

impl<T: Object> Ref<T> {
    /// Lets **every vat of every member** call this object of this vat by `name`, in place of any other of that name. Its
    /// methods should check [`caller`]. The grant keeps it alive.
    pub fn grant_as(self, name: &str) {
        history::trace(|trail| _ = trail.handles(&[self.handle()]).bytes(name.as_bytes()));
        history::unit_step(|| crank::host(|host| host.grant(name, Some(self.handle()))));
    }

    /// Has this object's `#[on_group_end]` method run whenever the kernel starts on a backup or a copied store, and so
    /// [`crate::incarnation`] changes. A vat has one such object, which no one can call for that.
    pub fn wake_on_restore(self)
    where
        T: Methods,
    {
        const { assert!(T::GROUP_END.is_some(), "this object has no #[on_group_end] method") };
        self.grant_as(vatkeep_abi::RESTORE_GRANT);
    }
}

/// Ends a grant, if there is one. Calls to it that have yet to run fail.
pub fn withdraw_grant(name: &str) {
    history::trace(|trail| _ = trail.bytes(name.as_bytes()));
    history::unit_step(|| crank::host(|host| host.grant(name, None)));
}

/// A reference to whatever the vat at `address` grants as `name`. Each call looks that up afresh, so the reference never
/// breaks. Only this vat can call it, it equals no other, and it costs no row unless it is stored.
pub fn granted<T>(address: &str, name: &str) -> Ref<T> {
    history::trace(|trail| _ = trail.bytes(address.as_bytes()).bytes(name.as_bytes()));
    Ref::from_handle(history::reference_step(|| crank::host(|host| host.granted(address, name))))
}

/// This vat's address, such as `3f9c2a7d41b0e865/ledger`: its kernel's ID and its name. A restore does not change it.
pub fn address() -> String {
    history::own_step(|| crank::host(|host| host.address().map(str::to_owned)))
}

/// The [`address`] of the vat that sent this call, if it came by a grant. The link proves the member, and that member's
/// kernel vouches for the vat. It traps after an `await`, and outside a method.
pub fn caller() -> Option<String> {
    history::own_step(|| crank::host(|host| Ok(host.caller()?.map(str::to_owned))))
}

/// A kernel on the roster.
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Member {
    /// The first part of its vats' addresses.
    pub id: String,
    pub name: String,
}

/// The member that this kernel's roster now lists by this name or ID, which may be this kernel.
pub fn member(name_or_id: &str) -> Option<Member> {
    history::trace(|trail| _ = trail.bytes(name_or_id.as_bytes()));
    let found = history::own_step(|| crank::host(|host| Ok(host.member(name_or_id)?.map(str::to_owned))))?;
    found.split_once('/').map(|(id, name)| Member { id: id.into(), name: name.into() })
}
