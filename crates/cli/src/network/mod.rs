//! `apply`: makes one kernel match its part of a network file.
//!
//! Every step first looks at what is there, so applying again changes nothing and an interrupted apply can be
//! repeated. It succeeds only if the kernel matches. It takes authority back, or undoes a change that was made by hand,
//! only once the operator has agreed, and it never upgrades or terminates a vat.

mod applied;
mod arguments;
mod bank;
mod by_name;
mod drift;
mod dropped;
mod enrol;
mod file;
mod given;
mod hub;
mod origin;
mod part;
mod restored;
mod scheme;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use applied::Applied;
pub use bank::{Seat, mandates_of};
use dropped::Wanted;
use file::{Kernel, NetworkFile};
use part::Part;
pub use scheme::{MANDATE, terms};
use serde::Serialize;
use vatkeep_client::Code;
use vatkeep_kernel::admin::Command;
use vatkeep_node::{History, Member, Roster};
use vatkeep_wire::KernelId;

use crate::layout::{NEEDS_COPIES, OneCopy};
use crate::members::leave_out_withdrawn;
use crate::operator::Operator;
use crate::output::{Consent, printable};
use crate::peer::{self, State};
use crate::{Exit, charter, vat};

#[derive(Default, clap::Args)]
pub struct Apply {
    file: PathBuf,
    /// Which of the kernel's copies this directory is, the first time
    #[arg(long, value_name = "NUMBER")]
    copy: Option<u64>,
    /// First join the network of this invitation, as `vatkeep join` does
    #[arg(long, value_name = "FILE")]
    invitation: Option<PathBuf>,
    /// Where first references are written and read. Default: references/ in the kernel's directory
    #[arg(long, value_name = "DIRECTORY")]
    references: Option<PathBuf>,
    /// The certificate authority of this kernel's client port, if it uses TLS
    #[arg(long, value_name = "FILE", env = "VATKEEP_CA")]
    ca: Option<PathBuf>,
    /// Take each vat that an earlier release deployed, and each reference that it wrote, as made from the file as it is now
    #[arg(long)]
    adopt: bool,
    /// Make this reference, though it may have been made before without a record, and revoked since
    #[arg(long, value_name = "NAME")]
    make: Vec<String>,
    /// Leave this reference, vat or bank in force though the file has dropped it, and stop tracking it; or leave what this vat has after a restore
    #[arg(long, value_name = "NAME")]
    keep: Vec<String>,
    #[command(flatten)]
    consent: Consent,
}

#[derive(Default, Serialize)]
struct Report {
    changed: Vec<String>,
    /// What someone must do before the next apply can finish.
    waiting: Vec<String>,
    /// The references of which no one can say whether they match the file.
    unchecked: BTreeSet<String>,
    /// Whether the operator agreed to each consequence.
    #[serde(skip)]
    answers: BTreeMap<String, bool>,
}

impl Report {
    /// What the operator does not agree to is waited for, and not asked again.
    fn confirm(&mut self, consent: Consent, consequence: &str) -> bool {
        let ask = || consent.ask(printable(&format!("{consequence}."))).is_ok();
        let agrees = *self.answers.entry(consequence.into()).or_insert_with(ask);
        let awaited = format!("{consequence}; to go ahead, apply with --yes.");
        if !agrees && !self.waiting.contains(&awaited) {
            self.waiting.push(awaited);
        }
        agrees
    }

    fn lines(&self) -> Vec<String> {
        let waiting = self.waiting.iter().map(|what| format!("Waiting: {what}"));
        self.changed.iter().cloned().chain(waiting).map(|line| printable(&line)).collect()
    }
}

impl Apply {
    pub async fn run(self, operator: &Operator) -> Result<Exit> {
        let mut report = Report::default();
        if let Err(error) = self.follow(operator, &mut report).await {
            report.lines().iter().for_each(|line| eprintln!("{line}"));
            return Err(error);
        }
        report.unchecked.iter().for_each(|line| eprintln!("{}", printable(line)));
        let lines = report.lines();
        operator
            .output
            .either(&report, if lines.is_empty() { "Nothing to change.".into() } else { lines.join("\n") })?;
        Ok(if report.waiting.is_empty() { Exit::Success } else { Exit::Unfinished })
    }

    /// The members that a file need not list: all, if it lists none, and otherwise those that governors speak for.
    fn others(&self, operator: &Operator, lists_some: bool) -> Result<Roster> {
        let history = match lists_some {
            true => History::read_to_replace(&operator.dir, &operator.config),
            false => Some(operator.history()?),
        };
        let Some(mut history) = history else { return Ok(Roster::new(Vec::new())) };
        if self.invitation.is_some() {
            history.charter = Some(charter::invited(operator, self.invitation.as_slice())?.into());
        }
        let mut roster = history.in_force();
        let is_seated = |id| history.charter.as_ref().is_some_and(|it| it.seats().contains_key(id));
        roster.members =
            Vec::from_iter(roster.members.iter().filter(|it| !lists_some || is_seated(&it.id)).cloned());
        Ok(roster)
    }

    async fn follow(&self, operator: &Operator, report: &mut Report) -> Result<()> {
        let mut file =
            NetworkFile::load(&self.file, |lists_some| self.others(operator, lists_some).map(Some))?;
        let (id, path) = (operator.config.id, self.file.display());
        let listed = file.kernels.iter().position(|kernel| kernel.id == id);
        let name = file.members.iter().find(|(_, its)| **its == id).map(|(name, _)| name.clone());
        let name = name.filter(|_| listed.is_some() || file.kernels.is_empty()).with_context(|| {
            format!("{path} has no kernel with this directory's ID, {id}; see `vatkeep member card`")
        })?;
        file.add_mandate_of(&name);
        let (kernel, base) =
            (listed.map(|it| &file.kernels[it]), self.file.parent().unwrap_or(Path::new("")));
        let own_vats = file.vats.iter().filter(|it| it.kernel == name);
        let mut modules =
            own_vats.map(|it| Ok((it, vat::module(&it.module, base)?))).collect::<Result<Vec<_>>>()?;
        // A directory comes before those that are enrolled at it.
        modules.sort_by_key(|(vat, _)| file.directory_of(vat).is_some());

        let _one_at_a_time =
            vatkeep_node::files::lock(&operator.dir.path().join("apply.lock"), std::fs::File::lock)?;
        if let Some(kernel) = kernel {
            OneCopy { is_accepted: kernel.copies == Some(1) }.remember(&operator.dir)?;
        }
        self.join(operator, kernel, report).await?;
        let wanted = Wanted::new(&file, &name);
        match kernel {
            Some(kernel) if !self.write_files(operator, &file, kernel, &wanted, report).await? => {
                return Ok(());
            }
            Some(_) => {}
            None => self.withdraw(operator, &wanted, report).await,
        }
        if !is_ready(operator, &file, &name, kernel.is_some(), report).await? {
            return Ok(());
        }
        Part::new(operator, self, &wanted, report).await?.follow(&file, &name, &modules).await?;
        for peer in peer::peers(operator).await?.iter().filter(|it| it.state == State::OffRoster) {
            eprintln!(
                "{0} is off the roster but still has ties, so a restored store would wait for it. If it has gone \
                 for good, run `vatkeep peer retire {0}`.",
                printable(&peer.name)
            );
        }
        Ok(())
    }

    async fn join(&self, operator: &Operator, kernel: Option<&Kernel>, report: &mut Report) -> Result<()> {
        if self.invitation.is_some() {
            let (before, invited) =
                (operator.history()?.charter, charter::invited(operator, self.invitation.as_slice())?);
            if before.as_deref() != Some(&invited) {
                let history = operator.history()?;
                if kernel.map_or(operator.config.copies.is_none(), |it| it.machines.len() == 1) {
                    let joined = charter::roster_under(&history, &invited);
                    let stated = OneCopy { is_accepted: kernel.is_some_and(|it| it.copies.is_some()) };
                    let checked = stated.check(operator, &history, &joined);
                    checked
                        .map_err(|_| anyhow!("{NEEDS_COPIES}; list three machines, or write `copies = 1`"))?;
                }
                charter::enter(operator, &invited, self.consent).await?;
                let verb = if before.is_some() { "Caught up with" } else { "Joined" };
                report.changed.push(format!("{verb} the network {}.", invited.network()));
            }
        }
        Ok(())
    }

    /// Revokes before anyone is let in or given anything. Whatever this leaves undone is tried again, and reported then.
    async fn withdraw(&self, operator: &Operator, wanted: &Wanted<'_>, report: &mut Report) {
        let waiting = report.waiting.len();
        if operator.is_running().await
            && let Ok(mut part) = Part::new(operator, self, wanted, report).await
        {
            drop(part.withdraw().await);
        }
        report.waiting.truncate(waiting);
    }

    /// Writes the roster and the config. Returns false if the operator has not agreed.
    async fn write_files(
        &self,
        operator: &Operator,
        file: &NetworkFile,
        kernel: &Kernel,
        wanted: &Wanted<'_>,
        report: &mut Report,
    ) -> Result<bool> {
        let (key, seen) =
            (operator.dir.key()?.public(), History::read_to_replace(&operator.dir, &operator.config));
        let mut roster = under_charter(seen.as_ref(), file.roster(), kernel.id);
        ensure!(
            roster.member(kernel.id).is_some_and(|own| own.keys.contains(&key)),
            "the file's `keys` for {} lack this directory's key, {key}",
            kernel.name
        );
        let (was, numbers) = (operator.config.copies.as_ref().map(|copies| copies.this), kernel.numbers());
        let copy = match (&numbers[..], was, self.copy) {
            ([only], None, _) => *only,
            ([_], ..) => {
                bail!("the file gives {} one copy, but this directory is one of several", kernel.name)
            }
            (_, Some(was), Some(asked)) if was != asked => bail!("this directory is already copy {was}"),
            (_, Some(copy), _) | (_, None, Some(copy)) => copy,
            _ => bail!("say with --copy which of {}'s copies {numbers:?} this directory is", kernel.name),
        };
        let config =
            file.configure(kernel, copy, &operator.config, seen.as_ref().map(History::in_force).as_ref());
        let config = config.with_context(|| format!("the file gives {} no copy {copy}", kernel.name))?;
        vatkeep_node::Copies::check_change(operator.config.copies.as_ref(), config.copies.as_ref())?;
        if let (Some(before), Some(after)) = (&operator.config.copies, &config.copies) {
            ensure!(
                before.listen == after.listen || !operator.is_running().await,
                "the file moves this copy to {}, so nothing was changed. Stop it, apply again, and start it",
                after.listen
            );
        }
        if config.copies.is_some() && file.spans_machines() && kernel.client_tls.is_none() {
            eprintln!(
                "Without `client_tls`, a client can reach only the copy on its own machine, which may not lead."
            );
        }

        let changes = plan_roster(seen.as_ref(), &mut roster, self.adopt, report)?;
        if let Some(seen) = &seen {
            let consequences =
                applied::consequences(&operator.dir, (seen, &operator.config), (&roster, &config))?;
            if consequences.iter().filter(|it| !report.confirm(self.consent, it)).count() > 0 {
                return Ok(false);
            }
        }
        self.withdraw(operator, wanted, report).await;
        let (has_new_roster, has_new_config) = (!changes.is_empty(), config != operator.config);
        let saved = operator
            .save(seen.as_ref(), has_new_roster.then_some(&roster), has_new_config.then_some(&config))
            .await;
        let unmade = roster.changes_since(&operator.roster_in_force().await?);
        if unmade.is_empty() {
            report.changed.extend(changes);
        }
        if saved.is_err() && operator.dir.config()? != operator.config {
            // The next start would fail on it.
            operator.save(None, None, Some(&operator.config)).await?;
        }
        saved?;
        ensure!(unmade.is_empty(), "this is not in force, so apply again: {}", unmade.join(" "));
        Applied::of(&roster, &config).save(&operator.dir)?;
        report.changed.extend(has_new_config.then(|| "Wrote kernel.toml.".into()));
        if has_new_roster && operator.is_running().await {
            let shortfall = operator.roster_shortfall().await;
            report.waiting.extend(shortfall.map(|shortfall| format!("{shortfall}.")));
        }
        Ok(true)
    }
}

/// Whether the kernel is running here, ready for its vats. If the file `has_configured` it, it must run as that says.
async fn is_ready(
    operator: &Operator,
    file: &NetworkFile,
    name: &String,
    has_configured: bool,
    report: &mut Report,
) -> Result<bool> {
    let config = operator.dir.config()?;
    // What the file has dropped shows only in the store.
    let has_work = operator.dir.may_have_run()?
        || file.vats.iter().any(|it| it.kernel == *name)
        || file.references.iter().any(|it| it.to.contains(name));
    let wait = match operator.admin.info().await {
        Err(_) if !has_work => return Ok(false),
        Err(_) => format!("start the kernel with `vatkeep run {}`", operator.dir.path().display()),
        Ok(info) if info.started_as.is_none() => "restart the kernel with this program".into(),
        Ok(info) if has_configured && info.started_as != Some(config.name_and_ports()) => {
            "restart the kernel".into()
        }
        Ok(_) => match operator.admin.kernel(Command::Given).await {
            Ok(_) => return Ok(true),
            Err(error) if error.code == Code::BadRequest => "restart the kernel with this program".into(),
            Err(error) if error.code == Code::NotLeader => {
                format!(
                    "go to the copy that leads, which alone can check vats and references ({})",
                    error.message
                )
            }
            // Copies have no leader until all three have started, nor just after one has become three.
            Err(error)
                if matches!(error.code, Code::Unavailable | Code::Interrupted | Code::AdminRefused) =>
            {
                format!("let the kernel come into service ({})", error.message)
            }
            Err(error) => return Err(error.into()),
        },
    };
    report.waiting.push(format!("{wait}, then apply again."));
    Ok(false)
}

/// Applies a file with no option, and prints nothing. Returns what it is waiting for.
pub async fn apply(file: &Path, operator: &Operator) -> Result<Vec<String>> {
    let mut report = Report::default();
    Apply { file: file.into(), ..Apply::default() }
        .follow(operator, &mut report)
        .await
        .map(|()| report.waiting)
}

/// Of the members that a charter speaks for, a file says only where this kernel is. It need not list the rest.
fn under_charter(history: Option<&History>, listed: Roster, us: KernelId) -> Roster {
    let Some((history, charter)) = history.and_then(|it| Some((it, it.charter.as_ref()?))) else {
        return listed;
    };
    let is_seated = |member: &Member| charter.seats().contains_key(&member.id);
    let mut members = history.in_force().members;
    members.retain(is_seated);
    if let Some((own, listed)) = members.iter_mut().find(|it| it.id == us).zip(listed.member(us)) {
        own.addresses.clone_from(&listed.addresses);
    }
    members.extend(listed.members.into_iter().filter(|member| !is_seated(member)));
    Roster::new(members)
}

/// The card that a file gives one of its kernels.
pub fn card(path: &Path, name: &str) -> Result<Member> {
    let found = NetworkFile::load(path, |_| Ok(None))?
        .roster()
        .members
        .into_iter()
        .find(|member| member.name == name);
    found.with_context(|| format!("{} has no kernel named {name}", path.display()))
}

/// The modules that a file gives a kernel from its operator's machine, each with its name in the file.
pub fn modules(path: &Path, id: vatkeep_wire::KernelId) -> Result<Vec<(String, Vec<u8>)>> {
    let (file, base) = (NetworkFile::load(path, |_| Ok(None))?, path.parent().unwrap_or(Path::new("")));
    let is_own = |vat: &&file::Vat| match file.kernels.is_empty() {
        true => base.join(&vat.module).exists(),
        false => file.members.get(&vat.kernel) == Some(&id),
    };
    let own = file.vats.iter().filter(is_own).filter(|it| !it.module.starts_with("example:"));
    own.map(|it| Ok((it.module.clone(), vat::module(&it.module, base)?))).collect()
}

/// Leaves out of `roster` the keys that no file can give. Returns what saving it would change, in words.
fn plan_roster(
    history: Option<&History>,
    roster: &mut Roster,
    is_adopting: bool,
    report: &mut Report,
) -> Result<Vec<String>> {
    if let Some(history) = history {
        let lacking: Vec<_> =
            history.withdrawn_in(roster).into_iter().map(|(name, _)| name.to_owned()).collect();
        leave_out_withdrawn(history, roster);
        for Member { name, .. } in
            roster.members.iter().filter(|it| it.keys.is_empty() && lacking.contains(&it.name))
        {
            report.waiting.push(format!(
                "every key that the file gives {name} has been withdrawn; list a new one, or see `vatkeep member set --add-key`."
            ));
        }
        for member in &mut roster.members {
            member.keys.retain(|_| !history.is_retired(member.id));
        }
    }
    let has_relapsed = history.is_some_and(|history| history.relapse.is_some());
    let before = history.map_or(Roster::new(Vec::new()), History::in_force);
    // An earlier release kept no note of what was withdrawn by hand.
    for member in roster.members.iter().filter(|_| is_adopting) {
        let was = before.member(member.id);
        if let Some(key) = member.keys.iter().find(|key| was.is_none_or(|was| !was.keys.contains(key))) {
            bail!(
                "the file lists {key} for {}, and the roster does not, so nothing was changed. If that key was withdrawn, take \
                 it out of the file. If it is to be admitted, apply once without --adopt",
                member.name
            );
        }
    }
    let mut changes = roster.changes_since(&before);
    if !changes.is_empty() || has_relapsed {
        changes.push(format!("Wrote the roster of {} members.", roster.members.len()));
    }
    Ok(changes)
}
