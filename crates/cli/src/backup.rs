//! `backup`: one file with a kernel's store, from whichever copy leads, or from a stopped one.

use std::io::{IsTerminal, Write};
use std::path::Path;

use anyhow::{Result, bail, ensure};
use tokio::runtime::Handle;
use vatkeep_api::admin::{AdminAnswer, AdminRequest};
use vatkeep_client::node::{NodeAnswer, NodeCommand, NodeInfo};
use vatkeep_client::{Admin, Code, Exchange};

use crate::console::Console;
use crate::kernel::{is_empty, stopped};
use crate::operator::{Global, Operator};
use crate::output::{Consent, size, with_progress};

pub async fn run(global: &Global, to: &Path, consent: Consent) -> Result<()> {
    let is_piped = to == "-";
    ensure!(is_piped || !to.exists(), "{} already exists", to.display());
    ensure!(
        !is_piped || !std::io::stdout().is_terminal(),
        "a backup is not text; send it to a file or a pipe"
    );
    let admin = Console::open(global).await?.admin;
    let copying = async || match admin.node(NodeCommand::Info).await {
        Ok(NodeAnswer::Info(NodeInfo { backup: Some(progress), .. })) => progress,
        _ => "still copying the store".into(),
    };
    match admin.begin(&AdminRequest::Backup).await {
        Ok((first, rest)) => with_progress(receive(first, rest, to), copying).await?,
        // A kernel that has yet to be restarted with this program writes the file itself.
        Err(error) if error.code == Code::BadRequest && !is_piped => {
            with_progress(admin.node(NodeCommand::Backup { to: std::path::absolute(to)? }), copying).await?;
            ensure!(
                to.exists(),
                "the kernel wrote {} where only it can see it, as in a private /tmp",
                to.display()
            );
            eprintln!("This kernel's release does not encrypt its backups.");
        }
        Err(error) if Admin::found_no_kernel(&error) && !is_piped => {
            let operator = Operator::open(global)?.owned()?;
            ensure!(!stopped(&operator).and_then(|_lock| is_empty(&operator))?, "the store is empty");
            if operator.config.copies.is_some() {
                consent.ask("This copy is stopped, so it may lack what the other two have confirmed. If one leads, back up there.")?;
            }
            let (dir, to) = (operator.dir.clone(), to.to_owned());
            with_progress(
                tokio::task::spawn_blocking(move || vatkeep_node::backup_stopped(&dir, &to)),
                copying,
            )
            .await??;
        }
        Err(error) => return Err(error.into()),
    }
    eprintln!(
        "It cannot be restored without the kernel's present key.pem. Keep that elsewhere, with kernel.toml and roster.*."
    );
    if is_piped {
        return Ok(());
    }
    global.output().done(format_args!("Backed up {} to {}.", size(to.metadata()?.len()), to.display()))
}

async fn receive(mut answer: AdminAnswer, mut rest: Exchange, to: &Path) -> Result<()> {
    let (runtime, to) = (Handle::current(), to.to_owned());
    let copy = move |file: &mut dyn Write| loop {
        match answer {
            AdminAnswer::Output(part) => file.write_all(&part)?,
            AdminAnswer::Node(_) => return Ok(file.flush()?),
            _ => bail!("the node gave the wrong kind of answer"),
        }
        answer = runtime.block_on(rest.answer())?;
    };
    let save = move || match to == Path::new("-") {
        true => copy(&mut std::io::stdout()),
        false => vatkeep_node::write_backup(&to, |mut file| copy(&mut file)),
    };
    tokio::task::spawn_blocking(save).await?
}
