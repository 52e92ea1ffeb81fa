//! What the roster calls each member, this kernel included. Only vats ask, and nothing is stored.

use std::collections::BTreeMap;

use vatkeep_wire::KernelId;

#[derive(Default)]
pub(crate) struct Names {
    ids: BTreeMap<Box<str>, KernelId>,
    names: BTreeMap<KernelId, Box<str>>,
}

impl Names {
    pub fn new(members: &[(KernelId, &str)]) -> Self {
        Self {
            ids: members.iter().map(|&(id, name)| (name.into(), id)).collect(),
            names: members.iter().map(|&(id, name)| (id, name.into())).collect(),
        }
    }

    /// What reads as an ID is never a name.
    pub fn find(&self, name_or_id: &str) -> Option<(KernelId, &str)> {
        let id = name_or_id.parse().ok().or_else(|| self.ids.get(name_or_id).copied())?;
        Some((id, self.names.get(&id)?))
    }
}
