//! The roster: who is in the network. No two members share an ID, a name or a key, so a key says who a peer is.

mod amendments;
mod editing;
mod governed;
mod history;
mod live;

use std::{
    collections::{BTreeMap, HashSet},
    path::Path,
    time::SystemTime,
};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use vatkeep_wire::KernelId;

pub use self::{amendments::Withdrawn, editing::Editing, history::History};
pub(crate) use self::{
    governed::ALPN_NAME as CHARTER_ALPN_NAME,
    live::{Live, Row},
};
use crate::{
    Member, PublicKey,
    config::{FORMAT_VERSION, check_address, check_name, check_version, format_version},
    files::{self, Mistake, Replacement},
};

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    #[serde(default = "format_version")]
    pub version: u32,
    #[serde(default, rename = "member")]
    pub members: Vec<Member>,
}

impl Roster {
    pub fn new(members: Vec<Member>) -> Self {
        Self { version: FORMAT_VERSION, members }
    }

    pub fn load(path: &Path) -> Result<Self> {
        Self::parse(path, &files::read_text(path)?)
    }

    /// `path` is only for messages.
    pub fn parse(path: &Path, text: &str) -> Result<Self> {
        let roster: Self = files::parse_toml(path, text)?;
        roster.check().map_err(|mistake| mistake.locate(path, text))?;
        Ok(roster)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        Replacement::of_shared(path, self.text()?.as_bytes(), 0o644)?.commit()
    }

    /// No two are the same, so a change that is undone cannot be taken for an old file.
    fn text(&self) -> Result<String> {
        self.check()?;
        let saved_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
        Ok(format!("# Revision {saved_us}\n{}", toml::to_string(self)?))
    }

    pub fn member(&self, id: KernelId) -> Option<&Member> {
        self.members.iter().find(|member| member.id == id)
    }

    pub fn by_id(&self) -> BTreeMap<KernelId, &Member> {
        self.members.iter().map(|member| (member.id, member)).collect()
    }

    pub fn owners(&self) -> BTreeMap<PublicKey, KernelId> {
        self.members.iter().flat_map(|member| member.keys.iter().map(|&key| (key, member.id))).collect()
    }

    /// Each member, key and address that differs, in words.
    pub fn changes_since(&self, before: &Self) -> Vec<String> {
        let (mut changes, earlier, present) = (Vec::new(), before.by_id(), self.by_id());
        for Member { id, name, keys, addresses } in &self.members {
            let was = earlier.get(id);
            let (old_keys, old_addresses) = was.map_or((&[][..], &[][..]), |was| (&was.keys, &was.addresses));
            changes.extend(match was {
                None => Some(format!("Added member {name} ({id}).")),
                Some(was) => (was.name != *name).then(|| format!("Renamed member {} to {name}.", was.name)),
            });
            let added = keys.iter().filter(|key| !old_keys.contains(key));
            changes.extend(added.map(|key| format!("Added {name}'s key {key}.")));
            let withdrawn = old_keys.iter().filter(|key| !keys.contains(key));
            changes.extend(withdrawn.map(|key| format!("Withdrew {name}'s key {key}.")));
            if addresses != old_addresses {
                changes.push(format!("Set {name}'s addresses to [{}].", addresses.join(", ")));
            }
        }
        let gone = before.members.iter().filter(|member| !present.contains_key(&member.id));
        changes.extend(
            gone.map(|member| format!("Removed member {} ({}), and its keys.", member.name, member.id)),
        );
        changes
    }

    /// Finds a member by its name or its ID. A member chooses its own name, so what reads as an ID is never a name.
    pub fn find(&self, name_or_id: &str) -> Option<&Member> {
        match name_or_id.parse() {
            Ok(id) => self.member(id),
            Err(_) => self.members.iter().find(|member| member.name == name_or_id),
        }
    }

    pub fn check(&self) -> Result<(), Mistake> {
        check_version(self.version)?;
        if self.members.is_empty() {
            return Err(Mistake::new("member", "the file holds no `[[member]]` card"));
        }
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
