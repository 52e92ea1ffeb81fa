//! Moving a single copy's store to another disk or machine.

use anyhow::Result;
use serde_json::json;
use vatkeep_node::Moving;

use crate::operator::Operator;

#[derive(clap::Subcommand)]
pub enum MoveVerb {
    /// At the target, once it has a copy of the stopped kernel's directory: print a claim
    Claim,
    /// At the source: give the store up to that claim for good, and print a grant
    Grant { claim: String },
    /// At the target: take the source's place at the next start
    Finish { grant: String },
    /// At either end: give the move up. A store that is not the original then starts as a backup
    Cancel,
}

impl MoveVerb {
    pub fn run(self, operator: &Operator) -> Result<()> {
        let (moving, output) = (Moving::open(&operator.dir)?, operator.output);
        let print = |name: &str, text: String| output.either(&json!({ name: text }), text);
        match self {
            Self::Claim => print("claim", moving.claim()?),
            Self::Grant { claim } => print("grant", moving.grant(&claim)?),
            Self::Finish { grant } => {
                moving.finish(&grant)?;
                output.done("The store has moved here. Start the kernel.")
            }
            Self::Cancel if moving.cancel()? => output.done("The store will start as a backup does."),
            Self::Cancel => output.done("The store is the original, and will carry on."),
        }
    }
}
