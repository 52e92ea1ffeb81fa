//! `worker iso20022`: its options. The work is in its own crate.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use vatkeep_client::cores::Core;
use vatkeep_iso20022::{Agents, Door, Schemas, Settings, Worker};
use vatkeep_node::{ClientTls, files};

use super::worker::outlast;
use crate::call::Target;
use crate::operator::Global;
use crate::output::say;

/// A bank has one thread, and cannot keep more than a few of these busy.
const MOST_THREADS: usize = 4;

#[derive(clap::Args)]
pub struct Serve {
    /// What the bank's `core` gave
    #[command(flatten)]
    core: Target,
    /// A TOML file with each bank's BICs and clearing numbers, as in: south = ["SOUTFRPP"]
    #[arg(long, value_name = "FILE")]
    banks: PathBuf,
    /// A file with the word that each request must bear, of at least 32 characters
    #[arg(long, value_name = "FILE")]
    secret: PathBuf,
    /// Beyond this machine it needs --certificate
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:20022")]
    listen: SocketAddr,
    /// Serve https, with this PEM chain
    #[arg(long, value_name = "FILE", requires = "key")]
    certificate: Option<PathBuf>,
    /// Its PEM key
    #[arg(long, value_name = "FILE", requires = "certificate")]
    key: Option<PathBuf>,
    /// A folder with ISO's schemas of the four pacs messages, by which to check every field. They are not Vatkeep's to ship
    #[arg(long, value_name = "FOLDER")]
    schemas: Option<PathBuf>,
    /// How long a payment has to commit
    #[arg(long, value_name = "SECONDS", default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..=3000))]
    deadline: u64,
}

impl Serve {
    pub async fn run(self, global: &Global) -> Result<()> {
        let agents = Agents::new(files::read_toml(&self.banks)?);
        let agents = agents.with_context(|| format!("in {}", self.banks.display()))?;
        let schemas = self.schemas.as_deref().map(Schemas::load).transpose()?;
        let tls = self.certificate.zip(self.key).map(|(certificate, key)| ClientTls { certificate, key });
        let tls = tls.as_ref().map(vatkeep_node::server_tls).transpose()?;
        let secret = files::read_secret(&self.secret)?;
        let door = Door::open(self.listen, secret.trim_start_matches('\u{feff}').trim(), tls)?;

        let (client, reference, _) = self.core.open(global, None).await?;
        let core = Core(client, reference);
        let terms = outlast(async || core.terms().await).await;
        let terms = terms.context("it needs the reference that a bank's `core` gives")?;
        outlast(async || core.0.pin(reference).await).await?;
        if schemas.is_none() {
            eprintln!("With no --schemas, fields that the worker does not read are passed on unchecked.");
        }
        let worker = Worker::new(
            core,
            &terms,
            Settings { agents, schemas, deadline: Duration::from_secs(self.deadline) },
        )?;

        // Each open payment takes a socket.
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        let threads = std::thread::available_parallelism().map_or(1, |it| it.get().min(MOST_THREADS));
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
        say!("listening on {}", door.url()?)?;
        // It keeps nothing, so it can end with the process.
        match Box::leak(Box::new(runtime)).spawn(door.serve(worker)).await?? {}
    }
}
