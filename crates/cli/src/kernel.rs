//! `init`, `run`, `stop`, `restore` and `incarnation`: the life of a kernel's directory.

use std::fs::DirBuilder;
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use vatkeep_client::Code;
use vatkeep_client::node::NodeCommand;
use vatkeep_node::{Config, Dir, DirLock, Key, LevelFilter, Log, Member, Roster, random};
use vatkeep_store::{RealDisk, Store};
use vatkeep_wire::KernelId;

use crate::Exit;
use crate::aside::Aside;
use crate::console::Console;
use crate::layout::{NEEDS_COPIES, OneCopy};
use crate::members::print_card;
use crate::operator::{Global, Operator};
use crate::output::{Consent, with_progress};
use crate::place::Place;
use crate::source::Source;

#[derive(clap::Args)]
pub struct Init {
    /// Default: --dir
    directory: Option<PathBuf>,
    /// Default: the directory's name
    #[arg(long)]
    name: Option<String>,
    /// Where peers reach this kernel
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7400")]
    address: Place,
    /// The loopback port for clients. Default: the one after --address's
    #[arg(long, value_name = "PORT")]
    client_port: Option<u16>,
    #[command(flatten)]
    one_copy: OneCopy,
}

impl Init {
    pub fn run(self, global: &Global) -> Result<()> {
        let path = self.directory.as_ref().unwrap_or(&global.dir);
        let name = self.name.or_else(|| Some(std::path::absolute(path).ok()?.file_name()?.to_str()?.into()));
        let name = name.context("give the kernel a --name")?;
        let peer_listen = self.address.listen_for_peers();
        ensure!(
            self.address.is_loopback() || self.one_copy.is_accepted,
            "{NEEDS_COPIES}. Leave out --address and `vatkeep apply` a network file, or add --one-copy"
        );
        let mut client_listen = self.address.listen_for_clients(false);
        client_listen.set_port(self.client_port.unwrap_or(client_listen.port()));
        ensure!(![0, peer_listen.port()].contains(&client_listen.port()), "choose another --client-port");

        let (id, key) = (KernelId(random()), Key::generate());
        let config = Config::new(id, &name, peer_listen, client_listen);
        let roster = Roster::new(vec![Member {
            id,
            name,
            keys: vec![key.public()],
            addresses: vec![self.address.to_string()],
        }]);
        roster.check()?;
        vatkeep_node::check_member(&roster.members[0], None)?;
        let dir = Dir::init(path, &config, &key)?;
        roster.save(&dir.roster_path(&config))?;
        self.one_copy.remember(&dir)?;
        eprintln!(
            "Made {0}. Start it with `vatkeep run {0}`. Its public card, for other members:\n",
            path.display()
        );
        print_card(global.output(), &roster.members[0])
    }
}

#[derive(clap::Args)]
pub struct Run {
    /// Default: --dir
    directory: Option<PathBuf>,
    /// The least serious lines to log: error, warn, info or debug
    #[arg(long, env = "VATKEEP_LOG", default_value = "info", value_name = "LEVEL")]
    log: LevelFilter,
    /// With json, each line is an object
    #[arg(long, env = "VATKEEP_LOG_FORMAT", default_value = "text", value_parser = ["text", "json"])]
    log_format: String,
}

impl Run {
    pub fn run(self, global: &Global) -> Result<Exit> {
        let is_json = self.log_format == "json";
        let _log = Log::start_as(self.log, is_json)?;
        match vatkeep_node::run(&Dir::new(self.directory.as_ref().unwrap_or(&global.dir))) {
            Err(error) if is_json => {
                tracing::error!("{}", crate::explain(&error));
                Ok(Exit::Failure)
            }
            ended => ended.map(Exit::from),
        }
    }
}

pub async fn stop(global: &Global) -> Result<()> {
    match Console::open(global).await?.admin.node(NodeCommand::Stop).await {
        // The process may end before it has answered.
        Err(error) if error.code != Code::Interrupted => return Err(error.into()),
        _ => {}
    }
    if global.remote.is_set() {
        return global.output().done("It is stopping.");
    }
    let dir = Dir::new(&global.dir);
    // The store's threads may hold it open a moment longer than the directory.
    let store_is_open =
        || RealDisk::open(dir.store_path()).is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
    let gone = async {
        while dir.lock().is_err() || store_is_open() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    with_progress(gone, async || "still stopping".into()).await;
    global.output().done("Stopped.")
}

#[derive(clap::Args)]
pub struct Restore {
    #[command(flatten)]
    source: Source,
    /// Also run `incarnation new`, as a backup needs if the kernel has done anything since
    #[arg(long)]
    new_incarnation: bool,
    #[command(flatten)]
    consent: Consent,
}

impl Restore {
    pub fn run(self, operator: &Operator) -> Result<()> {
        let fill = self.source.open(operator)?;
        let lock = stopped(operator)?;
        let store = operator.dir.store_path();
        // A store that cannot be read may still be worth something.
        let aside = (!is_empty(operator).unwrap_or(false)).then(|| Aside::of(&store));
        if let Some(aside) = &aside {
            self.consent.ask(format_args!(
                "This takes {} back to the backup, and undoes whatever it has done since.\n\
                 Its present store is kept as {}.",
                operator.config.name,
                aside.path.display(),
            ))?;
            aside.take().with_context(|| format!("cannot move {} aside", store.display()))?;
        }
        DirBuilder::new().recursive(true).mode(0o700).create(&store)?;
        drop(lock);
        if let Err(error) = vatkeep_node::restore_with(&operator.dir, fill) {
            if let Some(aside) = aside {
                let _stopped = stopped(operator)?;
                aside.put_back()?;
            }
            return Err(error);
        }
        if operator.config.copies.is_some() {
            eprintln!(
                "Restore only this copy. Start the other two with empty stores, and they are filled from it.\n\
                 To go back to one copy instead, delete `[copies]` and each `[[copies.member]]` from kernel.toml."
            );
        }
        eprintln!(
            "Unless each copy still has its own urls.revoked, the kernel will refuse clients until `vatkeep url keep`.\n\
             `vatkeep check` says so once it runs. A URL that was given after the backup is lost, even a pinned one: see\n\
             `vatkeep url lost`."
        );
        if self.new_incarnation {
            eprintln!("Restored.");
            return IncarnationVerb::New(self.consent).run(operator);
        }
        eprintln!(
            "The kernel will answer no one until all its peers have confirmed the store. If one has seen later\n\
             history, it is fenced: bring the newer store, or run `vatkeep incarnation new`."
        );
        operator.output.done("Restored.")
    }
}

/// Of a stopped kernel's store. An empty one has files too, once a kernel has refused to start on it.
pub fn is_empty(operator: &Operator) -> Result<bool> {
    let disk = Arc::new(RealDisk::open(operator.dir.store_path())?);
    Ok(Store::open(disk, vatkeep_store::Options::for_tools())?.is_empty())
}

pub fn stopped(operator: &Operator) -> Result<DirLock> {
    operator.dir.lock().context("stop the kernel first")
}

#[derive(clap::Subcommand)]
pub enum IncarnationVerb {
    /// Make the next start begin a new incarnation, on whatever the store holds
    New(Consent),
    /// Take back `incarnation new`, if the kernel has not started since
    Cancel,
}

impl IncarnationVerb {
    pub fn run(self, operator: &Operator) -> Result<()> {
        let lock = stopped(operator)?;
        let Self::New(consent) = self else {
            ensure!(operator.dir.has_pending_incarnation()?, "no new incarnation is pending");
            operator.dir.cancel_new_incarnation()?;
            return operator.output.done(match operator.config.copies {
                Some(_) => "This copy's request is gone. Do this at every copy before you start any: one request is enough.",
                None => "The next start carries on from the store.",
            });
        };
        let state = match is_empty(operator)
            .context("the store cannot be read; `restore` a backup, or move it away")?
        {
            true => {
                "The store is EMPTY, so the kernel starts with no vats. If you have a backup, `restore` it first."
            }
            false => "Its vats keep the state that is in the store.",
        };
        consent.ask(format_args!(
            "This ends the present incarnation of {} for good: no store of it will be accepted again.\n\
             {state}\n\
             Every reference and promise between it and its peers breaks,\n\
             and what either side has queued for the other becomes dead letters.",
            operator.config.name
        ))?;
        drop(lock);
        operator.dir.new_incarnation()?;
        if operator.config.copies.is_some() {
            eprintln!(
                "Do this at every copy whose store is not empty, while all three are stopped. A copy that starts\n\
                 and finds another leading follows it, and forgets this request."
            );
        }
        eprintln!(
            "Once it runs, see `vatkeep broken list` and `vatkeep dead-letter list` here and at each peer."
        );
        operator.output.done("The next start begins a new incarnation.")
    }
}
