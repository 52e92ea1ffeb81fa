//! The kernel that a command is about: its directory, and its admin socket.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::geteuid;
use serde_json::json;
use vatkeep_client::node::{NodeAnswer, NodeCommand};
use vatkeep_client::{Admin, Code, Ref};
use vatkeep_node::{Config, Dir, Editing, History, Roster, Withdrawn};
use vatkeep_wire::KernelId;

use crate::output::Output;

const ROSTER_PATIENCE: Duration = Duration::from_secs(5);

/// Gives a command to the kernel, and unwraps the variant of `Answer` that it is answered by.
macro_rules! ask {
    ($operator:expr, $command:expr => $variant:ident) => {
        match $operator.admin.kernel($command).await? {
            vatkeep_kernel::admin::Answer::$variant(value) => anyhow::Ok(value),
            _ => Err(anyhow::anyhow!("the kernel gave the wrong kind of answer")),
        }
    };
}
pub(crate) use ask;

#[derive(clap::Args)]
pub struct Global {
    /// The kernel's directory
    #[arg(short, long, global = true, env = "VATKEEP_DIR", default_value = ".", display_order = 100)]
    pub dir: PathBuf,
    /// Print JSON
    #[arg(long, global = true, display_order = 101)]
    pub json: bool,
}

impl Global {
    pub fn output(&self) -> Output {
        Output { json: self.json }
    }
}

pub struct Operator {
    pub dir: Dir,
    pub config: Config,
    pub admin: Admin,
    pub output: Output,
    names: OnceCell<BTreeMap<KernelId, String>>,
}

impl Operator {
    pub fn open(global: &Global) -> Result<Self> {
        let dir = Dir::new(&global.dir);
        let path = global.dir.display();
        ensure!(
            dir.config_path().try_exists().map_err(|error| anyhow::anyhow!("cannot read {path}: {error}"))?,
            "there is no kernel in {path}; name its directory with -d or VATKEEP_DIR, or make one with `vatkeep init`"
        );
        let (config, admin) = (dir.config()?, Admin::new(dir.admin_socket()));
        Ok(Self { dir, config, admin, output: global.output(), names: OnceCell::new() })
    }

    /// For commands that write private files. Written by root, those would lock the kernel's own user out.
    pub fn owned(self) -> Result<Self> {
        let (owner, path) = (self.dir.path().metadata()?.uid(), self.dir.path().display());
        ensure!(
            owner == geteuid().as_raw(),
            "run this as the user who owns {path}: `sudo -u '#{owner}' vatkeep …`"
        );
        Ok(self)
    }

    pub fn roster(&self) -> Result<Roster> {
        Ok(self.history()?.in_force())
    }

    pub fn history(&self) -> Result<History> {
        History::read(&self.dir, &self.config)
    }

    /// The name of a member or a former one; the ID of any other kernel.
    pub fn name(&self, id: KernelId) -> String {
        // A roster with a mistake in it must not keep an operator from looking at a running kernel.
        let names = self.names.get_or_init(|| self.history().map(|it| it.names()).unwrap_or_default());
        names.get(&id).cloned().unwrap_or_else(|| id.to_string())
    }

    /// The reference behind a URL or token, or the root of the vat with this name.
    pub async fn reference(&self, text: &str) -> Result<Ref> {
        match text.parse() {
            Err(_) if !text.contains("://") => Ok(self.admin.root(text).await?),
            parsed => Ok(parsed?),
        }
    }

    pub async fn print_url(&self, target: Ref) -> Result<()> {
        let url = target.url(self.admin.info().await?.client_address);
        self.output.either(&json!({ "url": url }), &url)
    }

    pub async fn is_running(&self) -> bool {
        self.admin.info().await.is_ok()
    }

    /// `None` if no kernel is running, or it does not know the command.
    async fn ask_node(&self, command: NodeCommand) -> Result<Option<NodeAnswer>> {
        match self.admin.node(command).await {
            Err(error) if Admin::found_no_kernel(&error) || error.code == Code::BadRequest => Ok(None),
            answer => Ok(Some(answer?)),
        }
    }

    /// Whom the running kernel lets in; or whom a stopped one will.
    pub async fn roster_in_force(&self) -> Result<Roster> {
        match self.ask_node(NodeCommand::Roster).await? {
            Some(NodeAnswer::Roster(text)) => Ok(toml::from_str(&text)?),
            _ => self.roster(),
        }
    }

    /// Has the kernel, if it is running, read its roster and key again.
    pub async fn reload(&self) -> Result<()> {
        self.ask_node(NodeCommand::Reload).await.map(drop)
    }

    /// The one way to change the files that a running kernel reads. It takes them in however `edit` ends.
    pub async fn edit(&self, edit: impl AsyncFnOnce() -> Result<()>) -> Result<()> {
        let _editing = Editing::begin(&self.dir)?;
        self.ask_node(NodeCommand::ReloadAfterEdits).await?;
        edit().await?;
        self.reload().await
    }

    /// Makes the changes by which `roster` differs from the one that was `seen`.
    pub async fn save_roster(&self, seen: &History, roster: &Roster, withdrawn: Withdrawn) -> Result<()> {
        check_changes(Some(seen), roster)?;
        self.edit(async || History::change(&self.dir, &self.config, Some(seen), roster, withdrawn)).await?;
        let (before, after) = (seen.in_force().owners(), roster.owners());
        let in_force = self.roster_in_force().await?.owners();
        for key in before.keys().chain(after.keys()).filter(|key| before.get(key) != after.get(key)) {
            ensure!(
                in_force.get(key) == after.get(key),
                "the change to {key} is not in force: another command undid it, or the kernel sees another file at {}",
                self.dir.roster_path(&self.config).display()
            );
        }
        Ok(())
    }

    /// Saves those that are given, or neither if one cannot be written. The roster goes first, which is how a copy is
    /// left anyway when another has made the same change.
    pub async fn save(
        &self,
        seen: Option<&History>,
        roster: Option<&Roster>,
        config: Option<&Config>,
    ) -> Result<()> {
        roster.map_or(Ok(()), |roster| check_changes(seen, roster))?;
        self.edit(async || {
            let config = config.map(|config| config.stage(&self.dir.config_path())).transpose()?;
            if let Some(roster) = roster {
                History::change(&self.dir, &self.config, seen, roster, Withdrawn::Stay)?;
            }
            config.map_or(Ok(()), |config| config.commit())
        })
        .await
    }

    /// Waits until what this copy knows of the roster would outlast a failover. If it would not, says why.
    pub async fn roster_shortfall(&self) -> Option<&'static str> {
        self.config.copies.as_ref()?;
        let saved = async {
            while self.admin.info().await?.copies.is_some_and(|copies| copies.roster_unsaved) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            anyhow::Ok(())
        };
        match tokio::time::timeout(ROSTER_PATIENCE, saved).await {
            Ok(Ok(())) => None,
            Ok(Err(_)) => {
                Some("this copy is not running, so the others will hear of the change only once it is")
            }
            Err(_) => Some(
                "the change is in force at this copy, but no leader has saved it; see `vatkeep copies status`",
            ),
        }
    }
}

fn check_changes(seen: Option<&History>, roster: &Roster) -> Result<()> {
    let before = seen.map(History::in_force);
    let before = before.as_ref().map(Roster::by_id).unwrap_or_default();
    roster.members.iter().try_for_each(|it| vatkeep_node::check_member(it, before.get(&it.id).copied()))
}
