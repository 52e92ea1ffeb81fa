//! Objects whose pinned URLs outlast a restore from a backup that lacks them.

use serde::de::DeserializeOwned;
use vatkeep_abi::{DEED_KEY, DEED_MAP, Key, MapId, REVIVE_GRANT, Value};

use crate::{Bytes, Object, Ref, Result, Sendable, cbor, crank, history, reference::trace_use, stored};

const KEY: Key<'_> = Key { object: None, bytes: DEED_KEY };

impl<T: Object> Ref<T> {
    /// As [`Ref::new`]. The *deed* is what the vat needs to make the object again, and has no references. When a URL of the
    /// object is pinned, the kernel keeps the deed outside its store, for the object that [revives](Self::revives).
    #[track_caller]
    pub fn with_deed(state: T, deed: &impl Sendable) -> Self {
        let this = Self::new(state);
        Self::give_deed(this, deed);
        this
    }

    /// For an object of this vat that was made without one, as by an earlier version. If that has a pinned URL, the kernel calls
    /// `draw_deed(object)` at the object that [revives](Self::revives), and keeps the deed that it has when that answers.
    #[track_caller]
    pub fn give_deed(this: Self, deed: &impl Sendable) {
        let deed = cbor::encode(deed);
        assert!(deed.refs.is_empty(), "a deed cannot have a reference");
        history::trace_given(deed.as_value());
        history::unit_step(|| crank::host(|host| host.map_set(this.deeds(), KEY, Some(deed.as_value()))));
    }

    /// `None` unless this is an unrevoked `T` of this vat that has one. It traps if that is no `D`.
    ///
    /// None of these is a method, which would hide the stub of a vat's own method of that name.
    pub fn deed<D: DeserializeOwned>(this: Self) -> Option<D> {
        trace_use(this.handle(), T::CLASS);
        let body = history::own_step(|| {
            stored::is_own(this.handle(), T::CLASS).then_some(())?;
            crank::host(|host| Ok(host.map_get(this.deeds(), KEY)?.map(|it| Bytes::from(it.body))))
        })?;
        Some(cbor::decode(Value { body: &body, refs: &[] }).expect("the deed is of another type"))
    }

    /// After a restore, this object's `revive` method gets the deed of each pinned URL that was lost. It may take as long as it
    /// needs. It returns the URL's object, or `None` if that was revoked, and fails if it cannot know.
    ///
    /// It must begin with [`check_is_kernel`]. A deed may come more than once, and its object may be in the backup, so a vat
    /// that revokes such objects must do so by something that the deed has.
    pub fn revives(this: Self) {
        this.grant_as(REVIVE_GRANT);
    }

    fn deeds(self) -> MapId {
        MapId { owner: self.handle(), number: DEED_MAP }
    }
}

/// For `revive`, which members can reach by another grant of its object, or on a kernel before version 0.8.
pub fn check_is_kernel() -> Result<()> {
    crate::ensure!(crate::caller().is_none(), "only the vat's own kernel may call this");
    Ok(())
}
