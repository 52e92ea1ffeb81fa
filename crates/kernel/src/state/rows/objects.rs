//! Objects, and the holds on any node of the graph.

use serde::{Deserialize, Serialize};
use vatkeep_abi::Code;
use vatkeep_wire::{Export, Incarnation, Name, Tag};

use super::Message;
use crate::state::{PairId, PromiseId, VatId, key_via};

#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Holds {
    pub all: u32,
    /// Those of them that come from roots. While there is one, this is on no garbage cycle.
    pub rooted: u32,
    /// It has a row among the suspects.
    pub suspect: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Object {
    pub holds: Holds,
    /// How many of its holds are exports.
    pub exports: u32,
    /// The index of the branch that made it, which goes into its tag.
    pub born: u32,
    pub watched: bool,
    pub kind: Kind,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Kind {
    Local(Local),
    Import(Import),
    Resolver { vat: VatId, promise: PromiseId },
    Broken(Code),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Local {
    pub vat: VatId,
    pub class: u32,
    /// A vat's root. Whatever its record and maps hold is rooted.
    pub root: bool,
    pub has_maps: bool,
    /// Its maps have held a reference.
    pub maps_hold: bool,
    pub state: Message,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Import {
    pub pair: PairId,
    pub export: Export,
    /// Its home has said that it takes no calls. It is also broken once its pair has ended.
    pub gone: Option<Code>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stray {
    pub name: Name,
    /// Its home has shown that it names nothing, so there is no use in claiming it again.
    pub is_refuted: bool,
}

key_via!(Name, |name: Name| (name.home, name.incarnation.0, name.number, name.tag.0), |(
    home,
    incarnation,
    number,
    tag,
)| {
    Name { home, incarnation: Incarnation(incarnation), number, tag: Tag(tag) }
});
