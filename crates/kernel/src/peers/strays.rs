//! Strays: broken references that are in no peer table, because their home has ended, never knew them, or is no
//! member.
//!
//! A stray keeps its name, and is passed on by it. So a reference that has broken is still equal to itself by every
//! route, and still finds the map entries that it is the key of. One that broke because its home was not known or not
//! believed becomes an import again, under the same ID, if its name comes again once the home is.

use vatkeep_abi::Code;
use vatkeep_wire::{Export, Name};

use super::PairStep;
use crate::state::{Kind, Numbering, ObjectId, Origin, PairId, Standing, Stray};

impl PairStep<'_> {
    pub(crate) fn import_name(&self, pair: PairId, Export { number, tag }: Export) -> Name {
        let row = &self.peers[pair].row;
        Name { home: row.peer, incarnation: row.incarnation, number, tag }
    }

    /// The broken reference with this name, and whether its home has said that it names nothing.
    pub(super) fn find_stray(&mut self, name: Name) -> Option<(ObjectId, bool)> {
        // An import of a pair that has ended is a stray already, whether or not the sweep has reached it.
        let export = Export { number: name.number, tag: name.tag };
        for pair in self.peers.unswept.clone() {
            if self.import_name(pair, export) == name {
                self.set_adrift(pair, export);
            }
        }
        let id = *self.db.strays.get(&name)?;
        Some((id, self.db.stray_names.get(&id).expect("a stray has both rows").is_refuted))
    }

    /// Unlists the stray with this name, which is about to be imported. One that our own new incarnation broke stays so.
    pub(super) fn take_back_stray(&mut self, name: Name) -> Option<ObjectId> {
        if self.db.strays.is_empty() && self.peers.unswept.is_empty() {
            return None;
        }
        let (id, _) = self.find_stray(name)?;
        (self.breakage(id) == Some(Code::NoSuchObject)).then(|| self.forget_stray(id))?;
        Some(id)
    }

    /// The broken reference with this name, which is made if there is none.
    pub(super) fn stray(&mut self, name: Name, code: Code) -> ObjectId {
        self.find_stray(name).map(|(id, _)| id).unwrap_or_else(|| {
            let id = self.new_object(Kind::Broken(code));
            let source = self.source_of_stray(name, code, id);
            self.graph.object_mut(id).source = Some(Box::new(source));
            let is_by_id = matches!(source.origin, Origin::Id(own) if own == id);
            let numbering = if is_by_id { Numbering::Withheld } else { Numbering::Lasting };
            self.list_stray(id, Stray { name, is_refuted: false, numbering });
            id
        })
    }

    /// Takes an import out of its table, and makes it a stray. Its pair has ended, or its home does not know it.
    pub(super) fn set_adrift(&mut self, pair: PairId, export: Export) -> Option<ObjectId> {
        let id = self.unlist_import(pair, export)?;
        let cause = match self.peers[pair].row.standing {
            Standing::Ended(code) => code,
            _ => Code::NoSuchObject,
        };
        let code = self.breakage(id).unwrap_or(cause);
        let object = self.graph.object_mut(id);
        object.source = object.source().map(Box::new);
        object.kind = Kind::Broken(code);
        self.fire_watches(id, code);
        self.list_stray(
            id,
            Stray {
                name: self.import_name(pair, export),
                is_refuted: !self.peers[pair].has_ended(),
                numbering: Numbering::Lasting,
            },
        );
        Some(id)
    }

    /// A name can break twice if it worked again in between, as after a new incarnation of ours. The later one wins.
    fn list_stray(&mut self, id: ObjectId, stray: Stray) {
        self.db.strays.put(stray.name, id);
        self.db.stray_names.create(id, stray);
    }

    /// Nothing holds this broken object any more.
    pub(crate) fn forget_stray(&mut self, id: ObjectId) {
        if let Some(Stray { name, is_refuted, numbering }) = self.db.stray_names.remove(&id)
            && self.db.strays.get(&name) == Some(&id)
        {
            self.db.strays.remove(&name);
            if numbering != Numbering::Lasting && !is_refuted {
                self.keep_stray_id(name, id, numbering);
            }
        }
    }
}
