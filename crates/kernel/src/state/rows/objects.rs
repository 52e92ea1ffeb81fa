//! Objects, and the holds on any node of the graph.

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use vatkeep_abi::Code;
use vatkeep_wire::{Export, Incarnation, KernelId, Name, Tag};

use super::Message;
use crate::state::{MapKey, ObjectId, PairId, PromiseId, Tail, VatId, ids::Slot, key_via};

#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Holds {
    pub all: u32,
    /// Those of them that come from roots. While there is one, this is on no garbage cycle.
    pub rooted: u32,
    /// It has a row among the suspects.
    pub suspect: bool,
}

/// What changes in a node when others hold, export or watch it. A promise has only holds.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Counts {
    pub holds: Holds,
    /// How many of its holds are exports.
    pub exports: u32,
    pub watched: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Recount {
    pub counts: Counts,
    /// How many holds the node's own row has, for a reader that sees the two rows apart.
    pub replaced_holds: u32,
}

/// A node whose value is longer than this is not written again for a change of its counts.
/// It is part of the stored format: a [`Recount`] is looked for only beside such a node.
pub(super) const LARGE_BYTES: u64 = 512;

/// An object or a promise. Only the graph knows whether the counts in its row are the latest.
pub(crate) trait Node {
    fn is_large(&self) -> bool;
    fn written_counts(&self) -> Counts;
    fn write_counts(&mut self, counts: Counts);
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Object {
    holds: Holds,
    exports: u32,
    /// The index of the branch that made it, which goes into its tag.
    pub born: u32,
    watched: bool,
    pub kind: Kind,
    /// Rows of 0.7 end before it.
    #[serde(deserialize_with = "super::unless_ended", skip_serializing_if = "Option::is_none")]
    pub source: Option<Box<Source>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Source {
    pub origin: Origin,
    /// Release 0.7 would give it another fingerprint, so it has none while a copy may still run that.
    pub is_withheld: bool,
}

/// What a reference to another kernel's object has its fingerprints from, since it gets another local ID if it is
/// dropped and comes again.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Origin {
    /// A digest of its name, and of how often this kernel has lost all ties to its home's incarnation.
    Name([u8; 16]),
    /// In a pair that 0.7 made, or may have.
    Pair(PairId, Export),
    /// The local ID that it had as a [stray](Stray), under 0.7 or while a copy might still run that.
    Id(ObjectId),
}

impl Object {
    pub fn new(born: u32, kind: Kind) -> Self {
        Self { holds: Holds::default(), exports: 0, born, watched: false, kind, source: None }
    }

    pub fn source(&self) -> Option<Source> {
        match self.kind {
            Kind::Import(Import { pair, export, .. }) if self.source.is_none() => {
                Some(Source { origin: Origin::Pair(pair, export), is_withheld: false })
            }
            _ => self.source.as_deref().copied(),
        }
    }
}

impl Node for Object {
    #[inline]
    fn is_large(&self) -> bool {
        matches!(&self.kind, Kind::Local(local) if local.state.size_bytes() > LARGE_BYTES)
    }

    #[inline]
    fn written_counts(&self) -> Counts {
        Counts { holds: self.holds, exports: self.exports, watched: self.watched }
    }

    #[inline]
    fn write_counts(&mut self, counts: Counts) {
        Counts { holds: self.holds, exports: self.exports, watched: self.watched } = counts;
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Kind {
    Local(Local),
    Import(Import),
    Resolver {
        vat: VatId,
        promise: PromiseId,
    },
    Broken(Code),
    /// It holds a promise that was passed to a peer as dormant.
    Parcel(Slot),
    Granted(Box<Granted>),
}

/// Stands for whatever is granted by that name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Granted {
    /// The only vat that may call it. Another could be tricked into calling it in its own name.
    pub user: VatId,
    /// `None` if the address was malformed.
    pub member: Option<KernelId>,
    pub vat: SmolStr,
    pub name: SmolStr,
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
    /// Rows of 0.7 end before this.
    #[serde(deserialize_with = "super::unless_ended")]
    pub numbering: Numbering,
}

/// What a stray's fingerprints are from.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub(crate) enum Numbering {
    /// Its local ID.
    #[default]
    Of0_7,
    /// An origin that it will have again.
    Lasting,
    /// Its local ID, once no copy can run 0.7.
    Withheld,
}

key_via!(Name, |name: Name| (name.home, name.incarnation.0, name.number, name.tag.0), |(
    home,
    incarnation,
    number,
    tag,
)| {
    Name { home, incarnation: Incarnation(incarnation), number, tag: Tag(tag) }
});

/// The least key of an owner's maps.
pub(crate) fn first_map_key(owner: ObjectId) -> MapKey {
    (owner, 0, ObjectId(0), Tail::default())
}

/// The object in a map key, if it has one.
pub(crate) fn key_slot(key: &MapKey) -> Option<Slot> {
    (key.2 != ObjectId(0)).then_some(Slot::Object(key.2))
}
