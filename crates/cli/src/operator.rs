//! The kernel that a command is about: its directory, and its admin socket.

use std::ops::Deref;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::geteuid;
use vatkeep_api::admin::AdminRequest;
use vatkeep_client::node::{NodeAnswer, NodeCommand};
use vatkeep_client::{Admin, Code, Exchange};
use vatkeep_node::{Config, Dir, Editing, History, Roster, Withdrawn};

use crate::console::Console;
use crate::output::Output;
use crate::remote::{NeedsDirectory, Remote};
use crate::trail::Trail;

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
    #[command(flatten)]
    pub remote: Remote,
    #[arg(skip)]
    pub trail: Rc<Trail>,
}

impl Global {
    pub fn output(&self) -> Output {
        Output { json: self.json }
    }

    pub fn kernel(&self) -> Result<(Dir, Config)> {
        let (dir, path) = (Dir::new(&self.dir), self.dir.display());
        ensure!(
            dir.config_path().try_exists().map_err(|error| anyhow::anyhow!("cannot read {path}: {error}"))?,
            "there is no kernel in {path}; name its directory with -d or VATKEEP_DIR, or make one with `vatkeep init`"
        );
        dir.config().map(|config| (dir, config))
    }
}

pub struct Operator {
    pub dir: Dir,
    pub config: Config,
    pub output: Output,
    console: Console,
    trail: Rc<Trail>,
}

impl Deref for Operator {
    type Target = Console;

    fn deref(&self) -> &Console {
        &self.console
    }
}

impl Operator {
    /// With `--remote`, the error has `main` run the whole command at the kernel. So open it before doing anything else.
    pub fn open(global: &Global) -> Result<Self> {
        ensure!(!global.remote.is_set(), NeedsDirectory);
        let ((dir, config), output) = (global.kernel()?, global.output());
        global.trail.note_opening(&dir);
        Ok(Self { console: Console::here(&dir, output), dir, config, output, trail: global.trail.clone() })
    }

    /// For a kernel that this command has started itself.
    pub fn at(path: &Path, global: &Global) -> Result<Self> {
        let (dir, output) = (Dir::new(path), global.output());
        Ok(Self {
            console: Console::here(&dir, output),
            config: dir.config()?,
            dir,
            output,
            trail: Rc::default(),
        })
    }

    /// For a command that must not run at two copies at once. Without the turn, it does not go on to the leader.
    pub async fn take_turn(&mut self) -> Option<Exchange> {
        let patient = || self.admin.clone().awaiting_a_leader(crate::console::ELECTION_PATIENCE);
        let turn = loop {
            match patient().begin(&AdminRequest::TakeTurn).await {
                // A follower ends the wait whenever it doubts its leader, if only for a moment.
                Err(error) if error.code == Code::Interrupted => {
                    tokio::time::sleep(Duration::from_millis(50)).await
                }
                turn => break turn.ok(),
            }
        };
        self.console.admin = patient().following_the_lead(turn.is_some());
        turn.map(|(_, connection)| connection)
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
        self.trail.note_change(&self.dir);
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
        if let Some((seen, roster)) = seen.zip(roster) {
            crate::copies::stranded_by(self, &seen.in_force(), roster).await?;
        }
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

pub fn check_changes(seen: Option<&History>, roster: &Roster) -> Result<()> {
    let before = seen.map(History::in_force);
    let before = before.as_ref().map(Roster::by_id).unwrap_or_default();
    roster.members.iter().try_for_each(|it| vatkeep_node::check_member(it, before.get(&it.id).copied()))
}
