//! A running kernel, here or elsewhere, for the commands that need nothing from its directory.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use serde_json::json;
use vatkeep_client::node::{NodeAnswer, NodeCommand};
use vatkeep_client::{Address, Admin, Ref};
use vatkeep_node::{Dir, History, Roster};
use vatkeep_wire::KernelId;

use crate::operator::Global;
use crate::output::Output;

/// Several times what a failover takes.
pub const ELECTION_PATIENCE: Duration = Duration::from_secs(2);

pub struct Console {
    pub admin: Admin,
    pub output: Output,
    /// Unless it is elsewhere.
    dir: Option<Dir>,
    names: OnceCell<BTreeMap<KernelId, String>>,
    listed: OnceCell<Option<Roster>>,
}

impl Console {
    pub fn here(dir: &Dir, output: Output) -> Self {
        let admin =
            Admin::new(dir.admin_socket()).following_the_lead(true).awaiting_a_leader(ELECTION_PATIENCE);
        Self { admin, output, dir: Some(dir.clone()), names: OnceCell::new(), listed: OnceCell::new() }
    }

    pub async fn open(global: &Global) -> Result<Self> {
        let Some(admin) = global.remote.admin()? else {
            return Ok(Self::here(&global.kernel()?.0, global.output()));
        };
        let NodeAnswer::Roster(text) = admin.node(NodeCommand::Roster).await? else {
            bail!("the node gave the wrong kind of answer");
        };
        let roster: Roster = toml::from_str(&text)?;
        let names = BTreeMap::from_iter(roster.members.iter().map(|member| (member.id, member.name.clone())));
        Ok(Self {
            admin: admin.awaiting_a_leader(ELECTION_PATIENCE),
            output: global.output(),
            dir: None,
            names: names.into(),
            listed: Some(roster).into(),
        })
    }

    /// A roster with a mistake in it must not keep an operator from looking at a running kernel.
    fn history(&self) -> Option<History> {
        let dir = self.dir.as_ref()?;
        History::read(dir, &dir.config().ok()?).ok()
    }

    /// The name of a member or, at the kernel's machine, of a former one; the ID of any other kernel.
    pub fn name(&self, id: KernelId) -> String {
        let names = self.names.get_or_init(|| self.history().map(|it| it.names()).unwrap_or_default());
        names.get(&id).cloned().unwrap_or_else(|| id.to_string())
    }

    pub fn has_left_the_roster(&self, id: KernelId) -> bool {
        let listed = self.listed.get_or_init(|| self.history().map(|it| it.in_force()));
        listed.as_ref().is_some_and(|roster| roster.member(id).is_none())
    }

    /// Only the kernel's own directory says whether its one copy was asked for.
    pub fn unasked_copy(&self) -> Option<String> {
        crate::layout::find_unasked_copy(self.dir.as_ref()?).ok()?
    }

    /// The reference behind a URL or token, or the root of the vat with this name.
    pub async fn reference(&self, text: &str) -> Result<Ref> {
        match text.parse() {
            Err(_) if !text.contains("://") => Ok(self.admin.root(text).await?),
            parsed => Ok(parsed?),
        }
    }

    /// Where to make calls in this operator's name.
    pub async fn address(&self) -> Result<Address> {
        Ok(self.admin.info().await?.client_address.parse::<Address>()?.through(&self.admin))
    }

    pub async fn print_url(&self, target: Ref) -> Result<()> {
        let url = target.url(self.admin.info().await?.client_address);
        self.output.either(&json!({ "url": url }), &url)
    }
}
