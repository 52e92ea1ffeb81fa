//! Local IDs. Objects, promises and suspended calls draw theirs from one counter, and none is ever reused.

use std::rc::Rc;

use serde::{Deserialize, Serialize};

use super::{Backing, key_via};

macro_rules! ids {
    ($($(#[$doc:meta])* $name:ident($number:ty);)+) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug, Default, Serialize, Deserialize)]
        pub(crate) struct $name(pub $number);

        key_via!($name, |id: $name| id.0, $name);
    )+};
}

ids! {
    /// A local object, an import or a resolver. A local object's is also the number in its name.
    ObjectId(u64);
    PromiseId(u64);
    /// One wait of a suspended call.
    CallId(u64);
    VatId(u32);
    CodeNo(u32);
    /// One of our incarnations and one of a peer's. Streams and peer tables belong to it.
    PairId(u32);
}

/// A counted reference.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug, Serialize, Deserialize)]
pub(crate) enum Slot {
    Object(ObjectId),
    Promise(PromiseId),
}

impl Slot {
    pub const FIRST: Self = Self::Object(ObjectId(0));

    /// Unique among objects and promises alike.
    pub fn number(self) -> u64 {
        match self {
            Self::Object(id) => id.0,
            Self::Promise(id) => id.0,
        }
    }
}

impl From<ObjectId> for Slot {
    fn from(id: ObjectId) -> Self {
        Self::Object(id)
    }
}

impl From<PromiseId> for Slot {
    fn from(id: PromiseId) -> Self {
        Self::Promise(id)
    }
}

key_via!(
    Slot,
    |slot: Slot| (u8::from(matches!(slot, Slot::Promise(_))), slot.number()),
    |(kind, number): (u8, u64)| {
        if kind == 0 { Slot::Object(ObjectId(number)) } else { Slot::Promise(PromiseId(number)) }
    }
);

/// The counter that IDs are drawn from.
pub(crate) struct Ids {
    last: u64,
    pub last_at_boot: u64,
    backing: Rc<Backing>,
}

impl Ids {
    pub fn after(last: u64, backing: &Rc<Backing>) -> Self {
        Self { last, last_at_boot: last, backing: backing.clone() }
    }

    #[inline]
    pub fn draw(&mut self) -> u64 {
        self.last += 1;
        self.backing.footprints.drew(self.last);
        self.last
    }

    /// Returns the last of them.
    pub fn draw_many(&mut self, count: u64) -> u64 {
        self.last += count;
        self.last
    }

    pub fn last(&self) -> u64 {
        self.last
    }
}
