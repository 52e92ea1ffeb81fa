//! Closing a shared reference. An object has one name, so its string cannot be changed. Once it is closed, the name works
//! only for a member that holds the object already, or to which this kernel sends it.

use serde::{Deserialize, Serialize};
use vatkeep_wire::{Export, Token};

use super::Operator;
use crate::admin::UrlId;

/// Where the roster's table has them all.
const CLOSINGS: u8 = 3;

/// Names a reference without giving its use. After a restore, its number alone may be another object's.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReferenceId(pub(crate) u64, pub(super) UrlId);

impl ReferenceId {
    pub(crate) fn of(name: Export) -> Self {
        Self(name.number, UrlId::of(Token(name.tag.0)))
    }
}

/// A reference, and how often it has been closed or opened again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Closing(pub(crate) ReferenceId, pub(super) u64);

impl Closing {
    /// From what follows [`crate::admin::CLOSED_LOST`].
    pub(super) fn parse(text: &str) -> Option<Self> {
        let [number, id, changes] = Vec::from_iter(text.split(' '))[..] else { return None };
        Some(Self(ReferenceId(number.parse().ok()?, id.parse().ok()?), changes.parse().ok()?))
    }

    pub(crate) fn closes(self, name: Export) -> bool {
        self.1 % 2 == 1 && self.0 == ReferenceId::of(name)
    }
}

impl Operator {
    pub fn closings(&mut self) -> Vec<Closing> {
        let bytes = self.db.roster.get(&CLOSINGS);
        bytes.map(|it| ciborium::from_reader(&it[..]).expect("the kernel wrote it")).unwrap_or_default()
    }

    pub(super) fn save_closings(&mut self, all: &[&Closing]) {
        let mut bytes = Vec::new();
        ciborium::into_writer(all, &mut bytes).expect("a vector takes it all");
        self.db.roster.put(CLOSINGS, bytes.into());
    }
}
