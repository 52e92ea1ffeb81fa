//! The roster: who is in the network. No two members share an ID, a name or a key, so a key says who a peer is.

use std::{collections::HashSet, path::Path};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use vatkeep_wire::KernelId;

use crate::{
    PublicKey,
    config::{FORMAT_VERSION, check_address, check_name, check_version, format_version},
    files::{self, Mistake},
};

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    #[serde(default = "format_version")]
    pub version: u32,
    #[serde(default, rename = "member")]
    pub members: Vec<Member>,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// Outlasts the name, the keys and the addresses.
    pub id: KernelId,
    pub name: String,
    /// Two while a key is being replaced. With none, the member is locked out but keeps its references.
    pub keys: Vec<PublicKey>,
    /// `HOST:PORT` of each copy's peer port. All are dialled at once, and the one that leads answers. With none,
    /// the member is never dialled.
    pub addresses: Vec<String>,
}

impl Roster {
    pub fn new(members: Vec<Member>) -> Self {
        Self { version: FORMAT_VERSION, members }
    }

    pub fn load(path: &Path) -> Result<Self> {
        let text = files::read_text(path)?;
        let roster: Self = files::parse_toml(path, &text)?;
        roster.check().map_err(|mistake| mistake.locate(path, &text))?;
        Ok(roster)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        self.check()?;
        files::write_toml(path, self)
    }

    pub fn member(&self, id: KernelId) -> Option<&Member> {
        self.members.iter().find(|member| member.id == id)
    }

    /// Finds a member by its name or its ID.
    pub fn find(&self, name_or_id: &str) -> Option<&Member> {
        let by_name = self.members.iter().find(|member| member.name == name_or_id);
        by_name.or_else(|| self.member(name_or_id.parse().ok()?))
    }

    pub fn check(&self) -> Result<(), Mistake> {
        check_version(self.version)?;
        let (mut ids, mut names, mut keys) = (HashSet::new(), HashSet::new(), HashSet::new());
        for (index, member) in self.members.iter().enumerate() {
            let mistake = |key: &str, problem: String| Mistake::new(format!("member.{index}.{key}"), problem);
            if !ids.insert(member.id) {
                return Err(mistake("id", format!("{} is listed twice", member.id)));
            }
            check_name(&member.name).map_err(|problem| mistake("name", problem))?;
            if !names.insert(&member.name) {
                return Err(mistake("name", format!("{:?} is listed twice", member.name)));
            }
            if let Some(key) = member.keys.iter().find(|&key| !keys.insert(key)) {
                return Err(mistake("keys", format!("{key} is listed twice")));
            }
            for address in &member.addresses {
                check_address(address).map_err(|problem| mistake("addresses", problem))?;
            }
        }
        Ok(())
    }
}
