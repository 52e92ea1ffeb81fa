//! `action`: the record of who did what, and checking that it is whole.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use vatkeep_api::admin::{AdminAnswer, AdminRequest};
use vatkeep_kernel::admin::{Action, Command, Head, Page, RESTORED};
use vatkeep_node::Statement;

use crate::console::Console;
use crate::files;
use crate::operator::{Global, ask};
use crate::output::{cells, count, print_json, time};
use crate::paging::Pages;
use crate::proof::{Signer, signed_by};

/// More than any action takes.
const MAX_LINE_BYTES: u64 = 16 << 20;

#[derive(clap::Subcommand)]
pub enum ActionVerb {
    /// List them, oldest first
    List(Pages),
    /// Print them all as JSON Lines. The last has the kernel's signature
    Export,
    /// Check that none has been changed, added or removed
    Verify {
        /// An export, which is checked with no kernel. - is stdin
        file: Option<PathBuf>,
        #[command(flatten)]
        signer: Signer,
        /// Also check that it goes on from the action with this hash, which an earlier check printed
        #[arg(long, value_name = "HASH")]
        extends: Option<String>,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    #[serde(flatten)]
    action: Action,
    #[serde(skip_serializing_if = "Option::is_none")]
    signature: Option<String>,
}

impl ActionVerb {
    pub async fn run(self, global: &Global) -> Result<()> {
        match self {
            Self::Export => read_kernel(&Console::open(global).await?, |line| print_json(&line)).await,
            Self::List(pages) => {
                let console = Console::open(global).await?;
                let fetch = async |paging| ask!(console, Command::Actions { paging } => Actions);
                let row = |action: &Action| cells![action.id, time(action.at), action.by, action.what];
                pages.print(console.output, &["ID", "AT", "BY", "ACTION"], fetch, row).await
            }
            Self::Verify { file, signer, extends } => {
                let mut chain =
                    Chain { unseen: extends.map(|hash| hash.trim().to_lowercase()), ..Chain::default() };
                match &file {
                    Some(path) => read_file(path, |line| chain.take(line))
                        .with_context(|| path.display().to_string())?,
                    None => read_kernel(&Console::open(global).await?, |line| chain.take(line)).await?,
                }
                let restores = std::mem::take(&mut chain.restores);
                let verdict = match &restores[..] {
                    [] => "The record is whole".to_owned(),
                    ids => format!(
                        "The kernel was restored at the actions {ids:?}. What was done between each backup and its restore has no line, \
                         though a vat may have redone it.\nThe rest is unchanged"
                    ),
                };
                let (statement, head) = chain.finish()?;
                if file.is_some() || signer.is_given() {
                    signer.check(&statement)?;
                }
                global.output().either(
                    &json!({ "actions": head.id, "hash": head.hash, "restores": restores, "key": statement.key, "claims": statement.claims }),
                    format_args!("{verdict}: {}, ending in {}.\n{}", count(head.id, "action"), head.hash, signed_by(&statement)),
                )
            }
        }
    }
}

/// It ends where the record did when this began.
async fn read_kernel(console: &Console, mut take: impl FnMut(Line) -> Result<()>) -> Result<()> {
    let AdminAnswer::Signed(signature) = console.admin.exchange(AdminRequest::SignRecord).await? else {
        bail!("the node gave the wrong kind of answer");
    };
    let last = Head::deserialize(&Statement::read(&signature)?.claims["actions"])?.id;
    let fetch = async |paging| {
        let Page { mut rows, next } = ask!(console, Command::Actions { paging } => Actions)?;
        rows.retain(|action| action.id <= last);
        Ok(Page { rows, next: next.filter(|next| *next <= last) })
    };
    let line = |action: Action| Line { signature: (action.id == last).then(|| signature.clone()), action };
    Pages::ALL.walk(fetch, |rows| rows.into_iter().map(line).try_for_each(&mut take)).await.map(drop)
}

fn read_file(path: &Path, mut take: impl FnMut(Line) -> Result<()>) -> Result<()> {
    let mut file = BufReader::new(File::open(files::input(path))?);
    for number in 1u64.. {
        let mut bytes = Vec::new();
        if file.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut bytes)? == 0 {
            break;
        }
        let text = str::from_utf8(&bytes).ok().context("it is not UTF-8 text; save it as UTF-8")?;
        let text = text.trim_start_matches('\u{feff}').trim();
        if !text.is_empty() {
            take(
                serde_json::from_str(text)
                    .with_context(|| format!("line {number} is not a chained action"))?,
            )?;
        }
    }
    Ok(())
}

#[derive(Default)]
struct Chain {
    head: Head,
    /// On the last line so far.
    signature: Option<String>,
    unseen: Option<String>,
    /// The actions that may follow a gap.
    restores: Vec<u64>,
}

impl Chain {
    fn take(&mut self, Line { action: Action { id, at, by, what, hash }, signature }: Line) -> Result<()> {
        ensure!(self.signature.is_none(), "action {} has a signature, and is not the last", self.head.id);
        self.restores.extend((what == RESTORED).then_some(id));
        let expected = self.head.append(at, by, what);
        ensure!(id == expected.id, "action {} is missing, and {id} is in its place", expected.id);
        ensure!(hash == expected.hash, "action {id} has been changed");
        self.unseen.take_if(|unseen| *unseen == hash);
        self.signature = signature;
        Ok(())
    }

    fn finish(self) -> Result<(Statement, Head)> {
        let signature =
            self.signature.context("the record does not end with a signature, so it has been cut short")?;
        let statement = Statement::read(&signature).context("the record's last line")?;
        ensure!(statement.claims["actions"] == json!(self.head), "the record is not the one that was signed");
        if let Some(hash) = self.unseen {
            bail!(
                "no action has the hash {hash}: the record is another kernel's, was rewritten, or went back with a restore"
            );
        }
        Ok((statement, self.head))
    }
}
