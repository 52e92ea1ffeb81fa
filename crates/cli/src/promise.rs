//! `promise` and `object`: what something is waiting for, and what keeps it alive.

use anyhow::Result;
use vatkeep_kernel::admin::{Command, PromiseInfo};

use crate::console::Console;
use crate::operator::ask;
use crate::output::{cells, comes, or_dash, printable, span, time};
use crate::paging::Pages;

const HEADS: &[&str] = &["ID", "AGE", "VAT", "PEER", "DEADLINE", "WAITS FOR"];

#[derive(clap::Subcommand)]
pub enum PromiseVerb {
    /// List unsettled promises, oldest first
    List {
        /// Only the ten oldest
        #[arg(long, conflicts_with_all = ["from", "limit", "all"])]
        oldest: bool,
        #[command(flatten)]
        pages: Pages,
    },
    /// Show a promise and the chain that it waits on
    Show { id: u64 },
}

impl PromiseVerb {
    pub async fn run(self, operator: &Console) -> Result<()> {
        let row = |promise: &PromiseInfo| {
            cells![
                promise.id,
                span(promise.age_s),
                or_dash(promise.vat.as_ref()),
                or_dash(promise.peer.map(|peer| operator.name(peer))),
                or_dash(promise.deadline.filter(comes).map(time)),
                promise.waits_for,
            ]
        };
        match self {
            Self::List { oldest, pages } => {
                let fetch = async |paging| ask!(operator, Command::Promises { paging } => Promises);
                if oldest { Pages::first(10) } else { pages }.print(operator.output, HEADS, fetch, row).await
            }
            Self::Show { id } => {
                let chain = ask!(operator, Command::Promise { id } => Promises)?.rows;
                operator.output.rows(HEADS, &chain, row)?;
                if let Some(peer) = chain.iter().rev().find_map(|promise| promise.peer) {
                    let name = operator.name(peer);
                    eprintln!("The chain goes on at {name}: see `vatkeep peer show {name}`.");
                }
                Ok(())
            }
        }
    }
}

#[derive(clap::Subcommand)]
pub enum ObjectVerb {
    /// Show the path that keeps an object alive, from a root down to it
    Why { id: u64 },
}

impl ObjectVerb {
    pub async fn run(self, operator: &Console) -> Result<()> {
        let Self::Why { id } = self;
        let path = ask!(operator, Command::Why { object: id } => Path)?;
        let steps: Vec<_> = path.iter().map(|step| printable(step)).collect();
        operator.output.either(&serde_json::json!({ "path": path }), steps.join("\n  -> "))
    }
}
