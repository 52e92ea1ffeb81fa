//! `dead-letter` and `broken`: the lists that a kernel keeps for its operator.

use anyhow::Result;
use vatkeep_kernel::admin::{Break, Command, DeadLetter};

use crate::Exit;
use crate::console::Console;
use crate::operator::ask;
use crate::output::{Consent, cells, or_dash, time};
use crate::paging::{Pages, export};
use crate::status::wait_until_cleared;

#[derive(clap::Subcommand)]
pub enum DeadLetterVerb {
    /// List them, oldest first
    List(Pages),
    /// Print them all as JSON Lines, with their arguments
    Export,
    /// Delete those that have been exported, to free their space
    Delete {
        /// The ID of the last one to delete
        #[arg(long)]
        through: u64,
        #[command(flatten)]
        consent: Consent,
    },
}

impl DeadLetterVerb {
    pub async fn run(self, operator: &Console) -> Result<Exit> {
        let exit = wait_until_cleared(operator).await?;
        let fetch =
            async |export, paging| ask!(operator, Command::DeadLetters { export, paging } => DeadLetters);
        match self {
            Self::Delete { through, consent } => {
                consent.ask(format_args!(
                    "This deletes dead letter {through} and all before it. Only an export will say what they were."
                ))?;
                operator.admin.kernel(Command::DeleteDeadLetters { through }).await?;
                wait_until_cleared(operator).await?;
                operator.output.done(format_args!("The dead letters through {through} were deleted."))
            }
            Self::Export => export(async |paging| fetch(true, paging).await).await,
            Self::List(pages) => {
                let heads = &["ID", "AT", "PEER", "INCARNATION", "KIND", "METHOD", "ERROR", "EFFECT"];
                let row = |letter: &DeadLetter| {
                    cells![
                        letter.id,
                        time(letter.at),
                        operator.name(letter.peer),
                        letter.incarnation,
                        letter.entry.kind,
                        or_dash(letter.entry.method.as_ref()),
                        letter.error.code.name(),
                        letter.error.effect,
                    ]
                };
                pages.print(operator.output, heads, async |paging| fetch(false, paging).await, row).await
            }
        }?;
        Ok(exit)
    }
}

#[derive(clap::Subcommand)]
pub enum BrokenVerb {
    /// List them, oldest first
    List(Pages),
}

impl BrokenVerb {
    pub async fn run(self, operator: &Console) -> Result<Exit> {
        let Self::List(pages) = self;
        let exit = wait_until_cleared(operator).await?;
        let fetch = async |paging| ask!(operator, Command::Breaks { paging } => Breaks);
        let row = |it: &Break| {
            cells![it.id, time(it.at), operator.name(it.peer), it.incarnation, it.kind, it.local]
        };
        pages
            .print(operator.output, &["ID", "AT", "PEER", "INCARNATION", "KIND", "LOCAL ID"], fetch, row)
            .await?;
        Ok(exit)
    }
}
