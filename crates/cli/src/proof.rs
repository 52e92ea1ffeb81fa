//! `proof`: a kernel's signed word on how a settlement ended, and checking that with no kernel.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use vatkeep_abi::Time;
use vatkeep_api::admin::{AdminAnswer, AdminRequest};
use vatkeep_client::{Address, Ref, Trust};
use vatkeep_node::{PublicKey, Statement};

use crate::console::Console;
use crate::files;
use crate::operator::Global;
use crate::output::{printable, time};

const PATIENCE: Duration = Duration::from_secs(90);

#[derive(clap::Subcommand)]
pub enum ProofVerb {
    /// Have the escrow's kernel sign a settlement's outcome
    Get {
        /// The URL of an escrow, its desk or its reader; or, for the kernel in --dir, a vat's name. - is stdin
        target: String,
        id: String,
        /// The paying account, if the ID is its own, as that of a bank's payment is
        #[arg(long, value_name = "LEDGER:ACCOUNT")]
        payer: Option<String>,
        /// The certificate authority of an https kernel, in PEM
        #[arg(long, value_name = "FILE", env = "VATKEEP_CA")]
        ca: Option<PathBuf>,
    },
    /// Check a proof, with no kernel, and print what it says
    Verify {
        /// - is stdin
        file: PathBuf,
        #[command(flatten)]
        signer: Signer,
    },
}

/// Who must have signed.
#[derive(clap::Args)]
pub struct Signer {
    /// The card of the kernel that must have signed it
    #[arg(long, value_name = "FILE", conflicts_with = "key")]
    card: Option<PathBuf>,
    /// The public key that must have signed it
    #[arg(long)]
    key: Option<PublicKey>,
}

impl Signer {
    pub fn is_given(&self) -> bool {
        self.card.is_some() || self.key.is_some()
    }

    pub fn check(&self, Statement { key, claims }: &Statement) -> Result<()> {
        ensure!(self.is_given(), "anyone can sign, so say who must have: give --card FILE or --key KEY");
        let is_expected = match &self.card {
            Some(path) => {
                let card = crate::members::read_card(path)?;
                card.keys.contains(key) && claims["iss"] == json!(card.id)
            }
            None => self.key == Some(*key),
        };
        ensure!(
            is_expected,
            "it was signed by {key}, which is not that kernel's key; after a rotation, give the key of that time"
        );
        Ok(())
    }
}

fn text(value: &Value) -> String {
    printable(&value.as_str().map_or_else(|| value.to_string(), Into::into))
}

pub fn signed_by(Statement { key, claims }: &Statement) -> String {
    let at = time(Time(claims["iat"].as_u64().unwrap_or(0).saturating_mul(1000)));
    format!("Kernel {} signed this at {at}, with {key}.", text(&claims["iss"]))
}

/// Such as `inv-1 was refunded (leg 0: insufficient funds)`.
pub fn outcome(settlement: &Value) -> String {
    let status = &settlement["status"];
    let reason = status.get("reason").map(|reason| format!(" ({})", text(reason))).unwrap_or_default();
    let payer = status
        .get("payer")
        .map(|it| format!(" of account {} at {}", it["account"], text(&it["ledger"])))
        .unwrap_or_default();
    format!("{}{payer} was {}{reason}", text(&status["id"]), text(&status["outcome"]))
}

pub fn leg(leg: &Value) -> String {
    format!(
        "  Leg {}, {} in account {} at {}",
        leg["leg"],
        leg["amount"],
        leg["account"],
        text(&leg["ledger"])
    )
}

pub async fn by_name(console: &Console, vat: &str, id: &str, payer: Option<String>) -> Result<String> {
    match console.admin.exchange(AdminRequest::Prove { vat: vat.into(), id: id.into(), payer }).await? {
        AdminAnswer::Signed(proof) => Ok(proof),
        _ => bail!("the node gave the wrong kind of answer"),
    }
}

#[derive(serde::Deserialize)]
#[serde(rename_all = "snake_case")]
enum Answer {
    Proof(String),
    Error(vatkeep_client::Error),
}

async fn by_url(url: &str, id: &str, payer: Option<&str>, trust: Option<Trust>) -> Result<String> {
    let (address, target): (Address, Ref) = (url.parse()?, url.parse()?);
    let url = reqwest::Url::parse_with_params(
        &format!("{}/proof", target.url(&address)),
        [("id", id)].into_iter().chain(payer.map(|it| ("payer", it))),
    )?;
    let http = vatkeep_node::http_client(&url, trust.map(|trust| trust.0))?;
    let fetch = async { http.get(url).timeout(PATIENCE).send().await?.bytes().await };
    let body = fetch
        .await
        .map_err(reqwest::Error::without_url)
        .with_context(|| format!("cannot reach {address}"))?;
    match serde_json::from_slice(&body).with_context(|| format!("{address} is not a kernel"))? {
        Answer::Proof(proof) => Ok(proof),
        Answer::Error(error) => bail!("{}: {}", error.code, error.message),
    }
}

impl ProofVerb {
    pub async fn run(self, global: &Global) -> Result<()> {
        match self {
            Self::Get { target, id, payer, ca } => {
                let proof = match files::secret(&target)? {
                    url if url.contains("://") => {
                        by_url(
                            &url,
                            &id,
                            payer.as_deref(),
                            ca.as_deref().map(Trust::from_pem_file).transpose()?,
                        )
                        .await?
                    }
                    vat => by_name(&Console::open(global).await?, &vat, &id, payer).await?,
                };
                global.output().either(&json!({ "proof": proof }), &proof)
            }
            Self::Verify { file, signer } => {
                let saved = files::read_text(&file)?;
                let bare = match serde_json::from_str(&saved) {
                    Ok(Answer::Proof(proof)) => proof,
                    _ if files::is_json(&saved) => {
                        bail!("{} has something other than a proof", file.display())
                    }
                    _ => saved,
                };
                // Mail may have broken it into lines.
                let proof: String = bare.split_whitespace().collect();
                let statement = Statement::read(&proof).with_context(|| file.display().to_string())?;
                signer.check(&statement)?;
                let settlement =
                    statement.claims.get("settlement").context("it is not about a settlement")?;
                let mut lines =
                    vec![format!("{} by the vat {}.", outcome(settlement), text(&statement.claims["vat"]))];
                lines.extend(settlement["legs"].as_array().into_iter().flatten().map(leg));
                lines.push(signed_by(&statement));
                global.output().either(&statement.claims, lines.join("\n"))
            }
        }
    }
}
