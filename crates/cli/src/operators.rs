//! `operator`: who may give commands from another machine.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use vatkeep_api::admin::{AdminAnswer, AdminRequest};
use vatkeep_api::operators::{Pass, Role};
use vatkeep_client::Admin;
use vatkeep_node::{Access, Key, Passes, PublicKey};

use crate::Exit;
use crate::console::Console;
use crate::operator::{Global, Operator};
use crate::output::cells;
use crate::shown::Shown;

#[derive(clap::Subcommand)]
pub enum OperatorVerb {
    /// At your own machine: make your private key, and print the public one
    Keygen { file: PathBuf },
    /// Let the holder of a key give commands, or change their role. A lower one revokes the URLs that they were shown
    Add {
        name: String,
        key: PublicKey,
        /// viewer, auditor, operator or admin
        #[arg(long)]
        role: Role,
        #[command(flatten)]
        shown: Shown,
    },
    /// Refuse an operator's keys for good, end the commands that they are running, and revoke the URLs that they were shown
    Withdraw {
        /// A name, or just one key
        operator: String,
        #[command(flatten)]
        shown: Shown,
    },
    /// List the operators, withdrawn ones too
    List,
    /// Print the file that operators give to --remote. It holds nothing secret
    Access {
        /// Where they reach each copy's `admin_listen`
        #[arg(value_name = "HOST:PORT", required = true)]
        addresses: Vec<String>,
    },
}

impl OperatorVerb {
    pub async fn run(self, global: &Global) -> Result<Exit> {
        let (output, known) = (global.output(), async || merge(global, Vec::new()).await.map(|(all, _)| all));
        let (changes, shown, done) = match self {
            Self::Keygen { file } => {
                ensure!(!file.exists(), "{} already exists", file.display());
                let key = Key::generate();
                key.save(&file)?;
                return output.either(&json!({ "key": key.public() }), key.public()).map(Exit::from);
            }
            Self::Access { addresses } => {
                return access(&Operator::open(global)?, addresses).await.map(Exit::from);
            }
            Self::List => {
                let mut all = known().await?;
                all.sort_by_cached_key(|pass| (pass.withdrawn, pass.name.clone()));
                let role = |it: &Pass| if it.withdrawn { "withdrawn".into() } else { it.role.to_string() };
                return output
                    .rows(&["NAME", "ROLE", "KEY"], &all, |it| cells![it.name, role(it), it.key])
                    .map(Exit::from);
            }
            Self::Add { name, key, role, mut shown } => {
                let mut may_be_lowered = false;
                let mut pass = Pass { name, key: key.to_string(), role, changes: 0, withdrawn: false };
                if let Some(was) = known().await?.into_iter().find(|it| it.key == pass.key) {
                    ensure!(!was.withdrawn, "that key has been withdrawn for good; make a new one");
                    ensure!(was.name == pass.name, "that key is {}'s", was.name);
                    pass.changes = was.changes.saturating_add(1);
                    shown.is_lowered = role < was.role;
                    may_be_lowered = shown.is_lowered || role < Role::Admin && was.changes > 0;
                }
                (
                    vec![pass.clone()],
                    may_be_lowered.then_some(shown),
                    format!("{} has the role {role}.", pass.name),
                )
            }
            Self::Withdraw { operator, shown } => {
                let mut passes = known().await?;
                passes.retain(|pass| pass.name == operator || pass.key.eq_ignore_ascii_case(&operator));
                ensure!(!passes.is_empty(), "there is no operator {operator}; see `vatkeep operator list`");
                passes.iter_mut().for_each(|pass| pass.withdrawn = true);
                (passes, Some(shown), format!("Withdrew {operator}."))
            }
        };
        let unfinished =
            |text: String| output.either(&json!({ "unfinished": text }), &text).map(|()| Exit::Unfinished);
        if let Some(why) = merge(global, changes.clone()).await?.1 {
            return unfinished(format!(
                "It is in force at this copy, but {why}. Repeat it until it succeeds."
            ));
        }
        if let Some(shown) = shown
            && (global.remote.is_set() || global.kernel()?.0.may_have_run()?)
            && let Err(why) = async { shown.revoke(&Console::open(global).await?, &changes).await }.await
        {
            return unfinished(format!(
                "It is in force, but URLs that they were shown may still work, so repeat this: {why:#}."
            ));
        }
        output.done(done).map(Exit::from)
    }
}

/// Returns the list with these changes, and why they may not last.
async fn merge(global: &Global, changes: Vec<Pass>) -> Result<(Vec<Pass>, Option<String>)> {
    match Console::open(global).await?.admin.exchange(AdminRequest::Operators(changes.clone())).await {
        Ok(AdminAnswer::Operators { all, shortfall }) => Ok((all, shortfall)),
        Ok(_) => bail!("the node gave the wrong kind of answer"),
        Err(error) if !Admin::found_no_kernel(&error) => Err(error.into()),
        Err(_) if changes.is_empty() => Ok((Passes::load(&global.kernel()?.0)?.all, None)),
        Err(_) => {
            let Operator { dir, config, .. } = Operator::open(global)?;
            let _stopped = dir.lock().context("the kernel is starting; try again")?;
            Passes::new(changes).map_err(|mistake| anyhow::anyhow!(mistake.problem))?.save(&dir)?;
            let is_alone = config.copies.is_none() || !dir.may_have_run()?;
            Ok((
                Passes::load(&dir)?.all,
                (!is_alone).then(|| "the others will hear of it only once this one runs".into()),
            ))
        }
    }
}

async fn access(operator: &Operator, addresses: Vec<String>) -> Result<()> {
    let mut roster = operator.roster_in_force().await?;
    let own = crate::members::own(operator, &mut roster)?;
    let access = Access::new(own.name.clone(), own.keys.clone(), addresses)?;
    if operator.config.admin_listen.is_none() {
        eprintln!(
            "The port is closed until you put `admin_listen = \"IP:PORT\"` at the top of kernel.toml, and restart."
        );
    }
    operator.output.either(&access, toml::to_string(&access)?.trim_end())
}
