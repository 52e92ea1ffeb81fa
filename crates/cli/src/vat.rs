//! `vat`: deploying, upgrading and ending vats, and their suspended calls and logs.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use vatkeep_api::admin::AdminRequest;
use vatkeep_client::node::{LogLine, NodeAnswer, NodeCommand};
use vatkeep_kernel::admin::{CallInfo, Command, Page, Paging, VatInfo};

use crate::call::Arguments;
use crate::console::Console;
use crate::operator::ask;
use crate::output::{Consent, cells, comes, or_dash, print_json, printable, say, time};
use crate::paging::Pages;
use crate::remote::{sent_folder, sent_module};

#[derive(clap::Subcommand)]
pub enum VatVerb {
    /// Start a vat and print its root's URL. Repeating it changes nothing
    Deploy(Code),
    /// Swap a vat's code, keeping its objects, references and promises. A failure changes nothing
    Upgrade(Code),
    /// List the vats
    List,
    /// Print the URL of a vat's root
    Url { name: String },
    /// Print the lines that vats have logged lately
    Logs {
        name: Option<String>,
        /// Keep printing new lines
        #[arg(short, long)]
        follow: bool,
    },
    /// List suspended calls, oldest first
    Calls {
        name: Option<String>,
        /// Only those that trapped or are on old code
        #[arg(long)]
        stuck: bool,
        #[command(flatten)]
        pages: Pages,
    },
    /// Run a trapped call's last crank again
    Retry { call: u64 },
    /// Hand a suspended call to the cancel handler of its vat's current code
    Cancel {
        call: u64,
        #[command(flatten)]
        consent: Consent,
    },
    /// End a vat and delete its state
    Terminate {
        name: String,
        #[command(flatten)]
        consent: Consent,
    },
}

#[derive(clap::Args)]
pub struct Code {
    name: String,
    /// A .wasm or .ts file, or example:escrow, example:ledger, example:directory, example:questions, example:bank,
    /// example:hub or example:screen
    module: String,
    #[command(flatten)]
    arguments: Arguments,
}

/// The bytes of the module that `source` names. A relative path starts at `base`.
pub fn module(source: &str, base: &Path) -> Result<Vec<u8>> {
    match source.strip_prefix("example:") {
        Some("escrow") => Ok(vatkeep_vats::ESCROW.to_vec()),
        Some("ledger") => Ok(vatkeep_vats::LEDGER.to_vec()),
        Some("directory") => Ok(vatkeep_vats::DIRECTORY.to_vec()),
        Some("questions") => Ok(vatkeep_vats::QUESTIONS.to_vec()),
        Some("bank") => Ok(vatkeep_vats::BANK.to_vec()),
        Some("hub") => Ok(vatkeep_vats::HUB.to_vec()),
        Some("screen") => Ok(vatkeep_vats::SCREEN.to_vec()),
        Some(_) => bail!(
            "there is no {source}; the examples are example:escrow, example:ledger, example:directory, example:questions, \
             example:bank, example:hub and example:screen"
        ),
        None if let Some(folder) = sent_folder() => {
            std::fs::read(folder.join(sent_module(source))).with_context(|| format!("{source} was not sent"))
        }
        None if vatkeep_typescript::is_source(source.as_ref()) => {
            vatkeep_typescript::build(&base.join(source))
        }
        None => {
            let path = base.join(source);
            std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))
        }
    }
}

impl VatVerb {
    pub async fn run(self, operator: &Console) -> Result<()> {
        let (admin, output) = (&operator.admin, operator.output);
        match self {
            Self::Deploy(code) => {
                let module = module(&code.module, "".as_ref())?;
                operator.print_url(admin.deploy(&code.name, &module, &code.arguments.json()?).await?).await
            }
            Self::Upgrade(Code { name, module: source, arguments }) => {
                admin.upgrade(&name, &module(&source, "".as_ref())?, &arguments.json()?).await?;
                eprintln!(
                    "Calls that were suspended finish on the old code: `vatkeep vat calls {name} --stuck`."
                );
                output.done(format_args!("Upgraded {name}."))
            }
            Self::List => {
                let heads = &["NAME", "CODE", "ROOT", "QUEUED", "CRANKS", "ROLLED BACK", "SLOW", "STOPPED"];
                output.rows(heads, &admin.vats().await?, |vat: &VatInfo| {
                    let (code, slow) = (format!("{:.12}", vat.code), if vat.slow { "yes" } else { "no" });
                    let stopped = if vat.stopped { "until `vat upgrade`" } else { "no" };
                    cells![vat.name, code, vat.root, vat.queued, vat.cranks, vat.rolled_back, slow, stopped]
                })
            }
            Self::Url { name } => {
                let root = admin.root(&name).await?;
                // A kernel of an earlier release keeps no such record.
                drop(admin.exchange(AdminRequest::Note(format!("see the URL of vat {name}"))).await);
                operator.print_url(root).await
            }
            Self::Logs { name, follow } => logs(operator, name, follow).await,
            Self::Calls { name, stuck, pages } => {
                let fetch = async |paging| calls(operator, name.clone(), stuck, paging).await;
                pages
                    .print(output, &["ID", "VAT", "METHOD", "CODE", "DEADLINE", "STATE"], fetch, call_row)
                    .await
            }
            Self::Retry { call } => {
                admin.kernel(Command::RetryCall { id: call }).await?;
                output.done(format_args!("Call {call} will run again."))
            }
            Self::Cancel { call, consent } => {
                consent.ask(format_args!(
                    "Call {call} will not finish. Its vat's cancel handler decides what its caller is told."
                ))?;
                admin.kernel(Command::CancelCall { id: call }).await?;
                output.done(format_args!("Call {call} was handed to the cancel handler."))
            }
            Self::Terminate { name, consent } => terminate(operator, name, consent).await,
        }
    }
}

async fn calls(
    operator: &Console,
    vat: Option<String>,
    stuck: bool,
    paging: Paging,
) -> Result<Page<CallInfo>> {
    ask!(operator, Command::Calls { vat, stuck, paging } => Calls)
}

fn call_row(call: &CallInfo) -> Vec<String> {
    let state = match (&call.trapped, &call.waits_on[..]) {
        (Some(trap), _) => format!("trapped: {trap}"),
        (None, []) => "sleeping".into(),
        (None, [only]) => format!("waits on promise {only}"),
        (None, [first, ..]) => format!("waits on promise {first} and others"),
    };
    let code = if call.old_code { "old" } else { "current" };
    cells![call.id, call.vat, call.label, code, or_dash(call.deadline.filter(comes).map(time)), state]
}

async fn existing(operator: &Console, name: &str) -> Result<VatInfo> {
    let found = operator.admin.vats().await?.into_iter().find(|vat| vat.name == name);
    found.with_context(|| format!("there is no vat named {name}; see `vatkeep vat list`"))
}

async fn terminate(operator: &Console, name: String, consent: Consent) -> Result<()> {
    const COUNTED: u64 = 1000;
    let queued = existing(operator, &name).await?.queued;
    let fetch = async |paging| calls(operator, Some(name.clone()), false, paging).await;
    let suspended = Pages::first(COUNTED).collect(fetch).await?.len() as u64;
    let or_more = if suspended >= COUNTED { " or more" } else { "" };
    consent.ask(format_args!(
        "This deletes all the state of the vat {name}, and breaks every reference to its objects.\n\
         Its {suspended}{or_more} suspended and {queued} queued calls are rejected as VatTerminated."
    ))?;
    operator.admin.kernel(Command::Terminate { vat: name.clone() }).await?;
    operator.output.done(format_args!("Terminated {name}."))
}

async fn logs(operator: &Console, vat: Option<String>, follow: bool) -> Result<()> {
    let mut from = 0;
    loop {
        let command = NodeCommand::Logs { vat: vat.clone(), from, limit: 1000 };
        let NodeAnswer::Logs(lines) = operator.admin.node(command).await? else {
            bail!("the node gave the wrong kind of answer");
        };
        for line @ LogLine { at, vat, level, text, .. } in &lines {
            if operator.output.json {
                print_json(line)?;
            } else {
                say!("{} {level:?} {}: {}", time(*at), printable(vat), printable(text))?;
            }
        }
        match (lines.last(), &vat) {
            (Some(last), _) => from = last.number + 1,
            _ if follow => tokio::time::sleep(Duration::from_millis(250)).await,
            // A vat that has ended may have left lines, so its name is checked only when there are none.
            (None, Some(name)) if from == 0 => return existing(operator, name).await.map(drop),
            (None, _) => return Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use vatkeep_abi::Time;

    use super::*;

    #[test]
    fn a_call_that_waits_until_never_is_listed_with_no_deadline() {
        let shown = |ms| {
            let (vat, label, deadline) = ("shop".into(), "buy".into(), Some(Time(ms)));
            let call =
                CallInfo { id: 1, vat, label, old_code: false, waits_on: vec![], deadline, trapped: None };
            call_row(&call).remove(4)
        };
        assert_eq!(shown(0), "1970-01-01T00:00:00Z");
        assert_eq!(shown(u64::MAX - 1), "-");
    }
}
