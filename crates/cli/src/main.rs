//! The `vatkeep` program: a kernel, and the commands of its operator.

mod actions;
mod archive;
mod aside;
mod backup;
mod bank;
mod call;
mod charter;
mod check;
mod console;
mod copies;
mod dashboard;
mod demo;
mod example;
mod files;
mod kernel;
mod keys;
mod layout;
mod lost_urls;
mod members;
mod moving;
mod network;
mod operator;
mod operators;
mod output;
mod paging;
mod peer;
mod place;
mod promise;
mod proof;
mod records;
mod remote;
mod shown;
mod source;
mod status;
mod trail;
mod up;
mod vat;
mod why;

use std::io::ErrorKind;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::{CommandFactory, FromArgMatches, Parser};
use console::Console;
use operator::{Global, Operator};
use remote::{NeedsDirectory, Typed, sent_folder};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};
use vatkeep_client::{Code, Effect};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Durable, exactly-once object calls between independent kernels.
#[derive(Parser)]
#[command(name = "vatkeep", version, after_help = "Start with `vatkeep demo`, then `vatkeep up --example`.")]
struct Cli {
    #[command(flatten)]
    global: Global,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Settle escrows on three kernels through a crash and a cut link, and check the result
    Demo,
    /// Run a network on this machine until Ctrl-C
    Up(up::Up),
    /// Make a vat project
    New {
        directory: PathBuf,
        /// Write it in TypeScript, and not in Rust
        #[arg(long)]
        typescript: bool,
        /// Take the SDK from this checkout of Vatkeep
        #[arg(long, value_name = "CHECKOUT", env = "VATKEEP_CHECKOUT")]
        sdk: Option<PathBuf>,
    },
    /// Make a kernel's directory, with its ID and key
    Init(kernel::Init),
    /// Run a kernel until SIGTERM or Ctrl-C
    Run(kernel::Run),
    /// Stop a running kernel, and wait until it has gone
    Stop,
    /// Apply this kernel's part of a network file. Applying it again changes nothing
    Apply(network::Apply),
    /// Call a method and print its result
    Call(call::Call),
    /// Look up the outcome of a call or a promise
    Outcome(call::Outcome),
    /// Open a ledger's accounts with their own balances, and set their aliases, from a CSV file
    Load(bank::Load),
    /// Pay each row of a CSV file from one account of a bank
    Payroll(bank::Payroll),
    /// Print the statement of one account of a bank, as CSV
    Statement(bank::Statement),
    /// Post webhooks, or answer a vat's questions over HTTP, until SIGTERM or Ctrl-C
    #[command(subcommand)]
    Worker(bank::WorkerVerb),
    /// Say what is stuck, and on whom
    Status,
    /// For monitors: exit 0 if all is well, 1 on a warning, 2 if critical
    Check,
    /// Say what an open call waits for, on which peer and since when, by its key or a settlement's ID
    Why(why::Why),
    /// Compare tables with peers entry by entry, and recount references. Exits 1 on a difference
    Audit(status::Audit),
    /// Serve a read-only web page of kernels, links, outboxes and old promises
    Dashboard(dashboard::Dashboard),
    /// Vats, their suspended calls and their logs
    #[command(subcommand)]
    Vat(vat::VatVerb),
    /// The other kernels, and what waits on each
    #[command(subcommand)]
    Peer(peer::PeerVerb),
    /// What is saved for a peer
    #[command(subcommand)]
    Outbox(peer::OutboxVerb),
    /// Unsettled promises
    #[command(subcommand)]
    Promise(promise::PromiseVerb),
    /// What keeps an object alive
    #[command(subcommand)]
    Object(promise::ObjectVerb),
    /// Messages whose peer lost its state or was retired
    #[command(subcommand)]
    DeadLetter(records::DeadLetterVerb),
    /// References and promises that broke when an incarnation ended or a peer was retired
    #[command(subcommand)]
    Broken(records::BrokenVerb),
    /// The record of who did what
    #[command(subcommand)]
    Action(actions::ActionVerb),
    /// Signed proofs of settlements' outcomes
    #[command(subcommand)]
    Proof(proof::ProofVerb),
    /// Who may give commands from another machine
    #[command(subcommand)]
    Operator(operators::OperatorVerb),
    /// Capability URLs
    #[command(subcommand)]
    Url(call::UrlVerb),
    /// Pass a first reference between kernels
    #[command(subcommand)]
    Ref(call::RefVerb),
    /// The roster: who may connect, with which keys, and where they are
    #[command(subcommand)]
    Member(members::MemberVerb),
    /// This kernel's key, and its rotation
    #[command(subcommand)]
    Key(keys::KeyVerb),
    /// Join a network that has governors, with its invitation
    Join(charter::Join),
    /// The signed changes by which governors admit, suspend and expel members
    #[command(subcommand)]
    Charter(charter::CharterVerb),
    /// A governor's key, and signing with it
    #[command(subcommand)]
    Governor(charter::GovernorVerb),
    /// The copies of this kernel
    #[command(subcommand)]
    Copies(copies::CopiesVerb),
    /// Copy the kernel's store to a new, encrypted file, while it runs or is stopped
    Backup {
        /// - is stdout, for a kernel that runs
        to: PathBuf,
        #[command(flatten)]
        consent: output::Consent,
    },
    /// Continuous backup, to a directory or an S3-compatible store
    #[command(subcommand)]
    Archive(archive::ArchiveVerb),
    /// Put a backup, or a point of the archive, in place of a stopped kernel's store
    Restore(kernel::Restore),
    /// Move a stopped kernel's store to another disk or machine, without waiting for its members
    #[command(subcommand)]
    Move(moving::MoveVerb),
    /// Start again after a disk was lost or went back in time
    #[command(subcommand)]
    Incarnation(kernel::IncarnationVerb),
}

/// The exit codes. A mistake on the command line is also 2.
#[derive(Clone, Copy)]
pub enum Exit {
    Success = 0,
    Failure = 1,
    Critical = 2,
    /// The work is pending, or may or may not have been done.
    Unfinished = 3,
}

impl From<()> for Exit {
    fn from((): ()) -> Self {
        Self::Success
    }
}

fn main() -> ExitCode {
    vatkeep_node::compile_in_children();
    let definition = Cli::command();
    let parsed =
        Cli::command().try_get_matches().and_then(|matches| Ok((Cli::from_arg_matches(&matches)?, matches)));
    let (Cli { global, command }, matches) = parsed.unwrap_or_else(|error| {
        if error.use_stderr() && std::env::args_os().any(|word| word == "--json") {
            let _ = output::say!("{}", json!({ "error": { "message": error.to_string().trim_end() } }));
        }
        error.exit()
    });
    let typed = Typed::new(&definition, &matches);
    global.trail.follow(&typed.name);
    let outcome = match command.start(&global, &typed) {
        Err(error) if error.is::<NeedsDirectory>() => block_on(async {
            typed.run_there(&global.remote.admin()?.expect("only --remote causes that"), global.json).await
        }),
        outcome => outcome.map(|exit| exit as u8),
    };
    if outcome.is_err() {
        global.trail.note_failure(&vatkeep_node::Dir::new(&global.dir));
    }
    ExitCode::from(outcome.unwrap_or_else(|error| report(&global, &error) as u8))
}

fn block_on<T>(job: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(job)
}

impl Command {
    /// It starts a kernel, or needs one that is stopped.
    fn is_for_this_machine(&self) -> bool {
        use Command::*;
        matches!(self, Demo | Up(_) | Init(_) | Run(_) | Restore(_) | Move(_) | Incarnation(_))
    }

    fn start(self, global: &Global, typed: &Typed) -> Result<Exit> {
        let is_afar = global.remote.is_set() || sent_folder().is_some();
        ensure!(
            !(is_afar && self.is_for_this_machine()),
            "`{}` works only at the kernel's machine; leave out --remote and VATKEEP_REMOTE",
            typed.name
        );
        ensure!(
            !(is_afar && typed.has("dir")),
            "-d and --remote name two kernels; leave out one, or unset VATKEEP_REMOTE"
        );
        ensure!(
            !(typed.inherits("dir") && typed.inherits("access_file")),
            "VATKEEP_DIR and VATKEEP_REMOTE name two kernels; unset one"
        );
        ensure!(!(global.remote.is_set() && sent_folder().is_some()), "a command is not sent on again");
        global.remote.check_copy_is_chosen(&typed.name)?;
        let owner = || Operator::open(global)?.owned();
        match self {
            // A kernel and an archive make their own threads and runtimes.
            Self::Run(run) => run.run(global),
            Self::Archive(verb) => verb.run(&owner()?).map(Exit::from),
            Self::Restore(restore) => restore.run(&owner()?).map(Exit::from),
            command => block_on(command.run(global)),
        }
    }

    async fn run(self, global: &Global) -> Result<Exit> {
        let operator = || Operator::open(global);
        let owner = || operator()?.owned();
        let console = || Console::open(global);
        Ok(match self {
            Self::Demo => demo::run().await?,
            Self::Up(up) => up.run(global).await?.into(),
            Self::New { directory, typescript, sdk } => {
                let create = if typescript {
                    vatkeep_vats::template::create_typescript
                } else {
                    vatkeep_vats::template::create
                };
                global.output().done(create(&directory, sdk.as_deref())?)?.into()
            }
            Self::Init(init) => init.run(global)?.into(),
            Self::Run(_) | Self::Archive(_) | Self::Restore(_) => {
                unreachable!("`main` runs these outside the runtime")
            }
            Self::Stop => kernel::stop(global).await?.into(),
            Self::Apply(apply) => {
                let mut owner = owner()?;
                let _turn = owner.take_turn().await;
                apply.run(&owner).await?
            }
            Self::Call(call) => call.run(global).await?,
            Self::Outcome(outcome) => outcome.run(global).await?,
            Self::Load(load) => load.run(global).await?,
            Self::Payroll(payroll) => payroll.run(global).await?,
            Self::Statement(statement) => statement.run(global).await?.into(),
            Self::Worker(verb) => verb.run(global).await?.into(),
            Self::Status => status::status(&console().await?).await?.into(),
            Self::Why(why) => why.run(&console().await?).await?,
            Self::Check => check::run(global).await?,
            Self::Audit(audit) => audit.run(&console().await?).await?,
            Self::Dashboard(dashboard) => dashboard.run(global).await?.into(),
            Self::Vat(verb) => verb.run(&console().await?).await?.into(),
            Self::Peer(verb) => verb.run(global).await?.into(),
            Self::Outbox(verb) => verb.run(&console().await?).await?.into(),
            Self::Promise(verb) => verb.run(&console().await?).await?.into(),
            Self::Object(verb) => verb.run(&console().await?).await?.into(),
            Self::DeadLetter(verb) => verb.run(&console().await?).await?,
            Self::Broken(verb) => verb.run(&console().await?).await?,
            Self::Action(verb) => verb.run(global).await?.into(),
            Self::Proof(verb) => verb.run(global).await?.into(),
            Self::Operator(verb) => verb.run(global).await?,
            Self::Url(verb) => verb.run(global).await?.into(),
            Self::Ref(verb) => verb.run(&console().await?).await?.into(),
            Self::Member(verb) => verb.run(&operator()?).await?.into(),
            Self::Key(verb) => verb.run(&owner()?).await?.into(),
            Self::Join(join) => join.run(&owner()?).await?.into(),
            Self::Charter(verb) => verb.run(&owner()?).await?,
            Self::Governor(verb) => verb.run(global.output())?.into(),
            Self::Copies(verb) => verb.run(&operator()?).await?.into(),
            Self::Backup { to, consent } => backup::run(global, &to, consent).await?.into(),
            Self::Move(verb) => verb.run(&owner()?)?.into(),
            Self::Incarnation(verb) => verb.run(&owner()?)?.into(),
        })
    }
}

fn report(global: &Global, error: &anyhow::Error) -> Exit {
    if error.downcast_ref::<std::io::Error>().is_some_and(|error| error.kind() == ErrorKind::BrokenPipe) {
        return Exit::Failure;
    }
    let typed = error.downcast_ref::<vatkeep_client::Error>();
    eprintln!("error: {}", explain(error).lines().map(output::printable).collect::<Vec<_>>().join("\n  "));
    if global.json {
        // Not through `json!`, which would round large integers in what a program threw.
        let detail = typed.and_then(|typed| serde_json::to_string(typed).ok());
        let detail = detail.unwrap_or_else(|| json!({ "message": explain(error) }).to_string());
        let _ = output::say!("{{\"error\":{detail}}}");
    }
    if typed.is_some_and(|it| it.effect == Effect::InDoubt) { Exit::Unfinished } else { Exit::Failure }
}

/// An error and its causes, without the code and effect where they would add nothing.
fn explain(error: &anyhow::Error) -> String {
    let cause =
        |cause: &(dyn std::error::Error + 'static)| match cause.downcast_ref::<vatkeep_client::Error>() {
            Some(typed)
                if matches!(typed.code, Code::AdminRefused | Code::Unavailable | Code::BadRequest)
                    && typed.effect == Effect::DidNotRun =>
            {
                typed.message.clone()
            }
            Some(typed) if typed.code == Code::NotLeader => format!("{}; run this there", typed.message),
            _ => cause.to_string(),
        };
    error.chain().map(cause).collect::<Vec<_>>().join(": ")
}

/// Ends at Ctrl-C or SIGTERM. From this call on, those no longer end the process by themselves.
fn shutdown() -> Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
