//! `governor`: a governor's key and signature. These need no kernel, so the key can stay on a machine with no network.

use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use serde_json::json;
use vatkeep_charter::{Change, Refusal};
use vatkeep_node::{Key, files};

use super::papers;
use crate::output::{Consent, Output, count, printable};

#[derive(clap::Subcommand)]
pub enum GovernorVerb {
    /// Make a private key in a new file, and print its public key
    New { key: PathBuf },
    /// Print a private key's public key
    Show { key: PathBuf },
    /// Show a proposal, and add a signature to its file
    Sign {
        proposal: PathBuf,
        /// The governor's private key
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        #[command(flatten)]
        consent: Consent,
    },
}

impl GovernorVerb {
    pub fn run(self, output: Output) -> Result<()> {
        let print = |key: Key| output.either(&json!({ "key": key.public() }), key.public());
        match self {
            Self::New { key: path } => {
                ensure!(path.as_path() != "-", "a private key is never printed; name a file");
                ensure!(!files::exists(&path)?, "{} already exists", path.display());
                let key = Key::generate();
                key.save(&path).and_then(|()| print(key))
            }
            Self::Show { key } => print(Key::load(&key)?),
            Self::Sign { proposal: path, key, consent } => {
                ensure!(path.as_path() != "-", "the signature goes into the proposal's file, so name one");
                let (key, proposal) = (Key::load(&key)?, papers::read_proposal(std::slice::from_ref(&path))?);
                proposal.check_form().map_err(|why| anyhow!(why))?;
                ensure!(
                    proposal.change().author().is_none(),
                    "this is a member's own change, and no proposal"
                );
                ensure!(proposal.has_true_signatures(), Refusal::FalseSignature);
                let network = proposal.statement.network.unwrap_or(proposal.statement.digest());
                let mut lines =
                    vec![format!("In the network {network}, this is to"), format!("  {}", proposal.change())];
                match proposal.change() {
                    Change::Found { members, .. } => {
                        lines.extend(members.iter().map(|it| format!("    {it}")))
                    }
                    Change::Appoint { upholds, .. } => lines.push(format!(
                        "It upholds {}, and any other lapses.",
                        count(upholds.len() as u64, "decision")
                    )),
                    _ => {}
                }
                consent.ask(Vec::from_iter(lines.iter().map(|line| printable(line))).join("\n"))?;
                let signed = proposal.signed_by(&key);
                let signatures = count(signed.signatures.len() as u64, "signature");
                papers::write(&path, signed)?;
                output.done(format_args!("{} has {signatures}.", path.display()))
            }
        }
    }
}
