//! One kernel's vats and references.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use vatkeep_client::{Admin, Client, Code, Error, Options, Ref, Trust};
use vatkeep_kernel::admin::{Command, PeerInfo, VatInfo};
use vatkeep_wire::Name;

use super::dropped::{Pass, Wanted};
use super::file::{self, NetworkFile, Reference};
use super::given::{self, Call, Given};
use super::origin::{Source, Standing};
use super::scheme::MANDATE_REFERENCE;
use super::{Apply, Report};
use crate::files;
use crate::operator::{Operator, ask};

const MAKE_ANOTHER: &str = "remove it from the file, or rename it to make another";
const MOST_ROUNDS: usize = 8;
/// A call may wait for a peer that is away.
const CALL_PATIENCE: Duration = Duration::from_secs(20);

pub struct Part<'a> {
    pub operator: &'a Operator,
    pub apply: &'a Apply,
    pub client: Client,
    pub wanted: &'a Wanted<'a>,
    pub given: Given,
    pub report: &'a mut Report,
    exchange: PathBuf,
    /// Vats' roots and references, by name, as they are made.
    pub held: BTreeMap<&'a str, Ref>,
    /// The references that broke when their giver was restored, and what to say if one is still needed.
    lost: BTreeMap<&'a str, String>,
    /// The references that have been made again for their drift.
    pub mended: BTreeSet<&'a str>,
    pub failed: BTreeSet<String>,
    /// Whether the kernel's hub is known to have the file's other hubs.
    pub is_linked: bool,
}

impl<'a> Part<'a> {
    pub async fn new(
        operator: &'a Operator,
        apply: &'a Apply,
        wanted: &'a Wanted<'a>,
        report: &'a mut Report,
    ) -> Result<Self> {
        let exchange = apply.references.clone().unwrap_or_else(|| operator.dir.path().join("references"));
        let trust = apply.ca.as_deref().map(Trust::from_pem_file).transpose()?;
        let address = operator.address().await?;
        let client = Client::with_options(&[address], Options { trust, timeout: Some(CALL_PATIENCE) });
        let given = Given::load(operator, &exchange).await?;
        Ok(Self {
            operator,
            apply,
            client,
            wanted,
            given,
            report,
            exchange,
            held: BTreeMap::new(),
            lost: BTreeMap::new(),
            mended: BTreeSet::new(),
            failed: BTreeSet::new(),
            is_linked: false,
        })
    }

    /// Takes back what the file has dropped, as far as that shows before anything is made.
    pub async fn withdraw(&mut self) -> Result<()> {
        self.announce().await?;
        let running = self.operator.admin.vats().await?;
        self.take_back(Pass::First).await?;
        let wanted = self.wanted;
        for vat in running.iter().filter_map(|it| wanted.vats.get(&it.name)) {
            self.open_by_name(vat, Pass::First).await;
        }
        self.given.save(self.operator).await
    }

    /// It ends with a round that changes nothing, since one change may have undone another.
    pub async fn follow(
        &mut self,
        file: &'a NetworkFile,
        kernel: &String,
        vats: &[(&'a file::Vat, Vec<u8>)],
    ) -> Result<()> {
        self.announce().await?;
        for _ in 0..MOST_ROUNDS {
            let before = self.report.changed.len();
            self.held.clear();
            self.make(file, kernel, vats).await?;
            if file.has_hub_at(kernel) {
                self.run_hub(file).await;
            }
            if let Some(bank) = file.bank_at(kernel) {
                self.run_bank(file, bank).await;
            }
            self.take_back(Pass::Later).await?;
            if self.report.changed.len() == before {
                self.review(file, vats.iter().map(|it| it.0)).await?;
                return self.given.save(self.operator).await;
            }
        }
        self.wait("the kernel kept changing while this ran; apply again.".into());
        Ok(())
    }

    async fn make(
        &mut self,
        file: &'a NetworkFile,
        kernel: &String,
        vats: &[(&'a file::Vat, Vec<u8>)],
    ) -> Result<()> {
        for reference in file.references.iter().filter(|it| it.kernel != *kernel && it.to.contains(kernel)) {
            let item = format!("the reference {}", reference.name);
            self.attempt(item, async |part| part.take(file, reference).await).await;
        }
        let running = self.operator.admin.vats().await?;
        loop {
            let before = self.held.len();
            for (vat, module) in vats {
                let name = vat.name.as_str();
                let (false, Ok(args)) = (self.held.contains_key(name), vat.args.resolve(&self.held)) else {
                    continue;
                };
                let existing = running.iter().find(|it| it.name == name);
                let deploy = async |part: &mut Self| part.deploy(file, vat, module, args, existing).await;
                self.attempt(format!("the vat {name}"), deploy).await;
            }
            for reference in file.references.iter().filter(|it| it.kernel == *kernel) {
                let item = format!("the reference {}", reference.name);
                self.attempt(item, async |part| part.give(reference).await).await;
            }
            if self.held.len() == before {
                break;
            }
        }
        for (name, complaint) in std::mem::take(&mut self.lost) {
            let is_user = |it: &&Reference| it.kernel == *kernel && it.args.names().contains(&name);
            let users = Vec::from_iter(file.references.iter().filter(is_user));
            if users.is_empty()
                || !users.iter().all(|it| self.held.contains_key(&*it.name))
                || vats.iter().any(|(vat, _)| vat.args.names().contains(&name))
            {
                self.wait(complaint);
            }
        }
        for (vat, _) in vats {
            if let Err(name) = vat.args.resolve(&self.held) {
                self.wait(format!("the vat {} needs {name}.", vat.name));
            }
        }
        Ok(())
    }

    async fn deploy(
        &mut self,
        file: &NetworkFile,
        vat: &'a file::Vat,
        module: &[u8],
        args: serde_json::Value,
        existing: Option<&VatInfo>,
    ) -> Result<()> {
        let name = vat.name.as_str();
        if self.apply.adopt && existing.is_some() {
            let command = Command::AdoptArguments { vat: name.into(), args: Admin::arguments(&args)? };
            self.operator.admin.kernel(command).await?;
        }
        let root = if existing.is_some_and(|it| it.code != blake3::hash(module).to_hex().as_str()) {
            let module = &vat.module;
            self.wait(format!("the vat {name} runs other code than {module}; see `vatkeep vat upgrade`."));
            self.operator.admin.root(name).await
        } else {
            match self.operator.admin.deploy(name, module, &args).await {
                Err(error) if existing.is_some() && error.code == Code::AdminRefused => {
                    self.wait(format!("{}.", error.message));
                    self.operator.admin.root(name).await
                }
                deployed => deployed,
            }
        };
        let root = root?;
        self.held.insert(name, root);
        if existing.is_none() {
            self.report.changed.push(deployed(name));
        }
        if let Some(directory) = self.directory_of(file, vat, root).await? {
            self.enrol(name, root, &directory).await?;
        }
        self.open_by_name(vat, Pass::Later).await;
        Ok(())
    }

    fn path(&self, reference: &Reference) -> PathBuf {
        self.exchange.join(format!("{}.ref", reference.name))
    }

    fn read(&self, reference: &Reference) -> Result<Option<Name>> {
        let path = self.path(reference);
        let read = || files::read_text(&path)?.parse().with_context(|| path.display().to_string());
        path.try_exists()?.then(read).transpose()
    }

    async fn take(&mut self, file: &NetworkFile, reference: &'a Reference) -> Result<()> {
        let (path, home) = (self.path(reference), &reference.kernel);
        let Some(name) = self.read(reference)? else {
            self.wait(format!("ask {home}'s operator for {}, then apply again.", path.display()));
            return Ok(());
        };
        let is_home = file.members[home] == name.home;
        ensure!(is_home, "{} names an object that is not {home}'s", path.display());
        let admin = &self.operator.admin;
        let before = admin.status().await?.rows.imports;
        let imported = match admin.import(name).await {
            // Its giver may be unable to make another until it has one of this kernel's.
            Err(error) if error.code == Code::AdminRefused => {
                let (path, why) = (path.display(), error.message);
                let complaint = format!(
                    "{path} cannot be imported ({why}); if that lasts, ask {home}'s operator for a new one."
                );
                let is_restored =
                    |it: &PeerInfo| it.id == name.home && it.incarnation > name.incarnation && !it.retired;
                match admin.peers().await?.iter().any(is_restored) {
                    true => _ = self.lost.insert(&reference.name, complaint),
                    false => self.wait(complaint),
                }
                return Ok(());
            }
            imported => imported?,
        };
        self.held.insert(&reference.name, imported);
        let is_new = self.given.taken.insert(reference.name.clone(), imported) != Some(imported);
        if is_new && admin.status().await?.rows.imports > before {
            self.report.changed.push(format!("Imported {} from {home}.", reference.name));
        }
        Ok(())
    }

    /// Holds what was made from a reference that has been lost, if its vat says that it works without that.
    async fn keep_survivor(&mut self, reference: &'a Reference) -> Result<()> {
        if !reference.args.names().iter().any(|name| self.lost.contains_key(name)) {
            return Ok(());
        }
        let held = self.held.iter().map(|(name, it)| (*name, Some(*it)));
        let args = reference.args.resolve(&held.chain(self.lost.keys().map(|name| (*name, None))).collect());
        let origin = given::origin(self.operator, &reference.name).await?;
        let (Some(&root), Some(method), Ok(serde_json::Value::Array(mut args)), Some(url), None) =
            (self.held.get(&*reference.vat), &reference.method, args, origin.url, origin.calling)
        else {
            return Ok(());
        };
        args.insert(0, serde_json::json!(Ref(url)));
        let works = given::identify(self.operator, Ref(url)).await?.is_some_and(|it| !it.is_broken);
        if works && self.client.read(root, &format!("outlasts_{method}"), &args).await.unwrap_or(false) {
            self.held.insert(&reference.name, Ref(url));
        }
        Ok(())
    }

    /// Does nothing if the reference is already held, or needs something that is not.
    async fn give(&mut self, reference: &'a Reference) -> Result<()> {
        self.keep_survivor(reference).await?;
        let (None, Some(&root), Ok(args)) = (
            self.held.get(&*reference.name),
            self.held.get(&*reference.vat),
            reference.args.resolve(&self.held),
        ) else {
            return Ok(());
        };
        if self.awaits_its_log(&reference.vat, root).await? {
            return Ok(());
        }
        let (admin, written) = (&self.operator.admin, self.read(reference)?);
        let status = admin.status().await?;
        let current = written.filter(|name| (name.home, name.incarnation) == (status.id, status.incarnation));
        let mut source = Source::find(self.operator, reference, root, args).await?;
        let (label, path) = (&reference.name, self.path(reference));
        let may_exist = source.is_vat_older() || (written.is_some() && !self.has_deployed(&reference.vat));
        let standing = match source.standing() {
            Standing::Revoked if self.is_another_mandate(label, &source) => Standing::Stale,
            standing => standing,
        };
        let standing = match standing {
            Standing::Made(_) if self.is_to_be_mended(reference, &source).await? => Standing::Stale,
            Standing::Stale | Standing::Unknown if !self.may_call(reference, &source).await? => return Ok(()),
            standing => standing,
        };
        let was_made = matches!(standing, Standing::Made(_));
        let name = match (standing, &reference.method) {
            (Standing::Made(name), _) => name,
            (Standing::Revoked, _) => {
                if !self.follow_successor(label, source.root).await? {
                    self.wait(format!("{label} has been revoked; {MAKE_ANOTHER}."));
                }
                return Ok(());
            }
            // To call again could undo a revocation, or a change that was made by hand.
            (Standing::Unknown, Some(method)) if may_exist && !self.apply.make.contains(label) => {
                let imported = match current {
                    Some(name) => Some((name, admin.import(name).await)),
                    None => None,
                };
                match imported {
                    Some((_, Err(error))) if error.code == Code::AdminRefused => {
                        let why = error.message;
                        self.wait(format!("{label} no longer works ({why}); {MAKE_ANOTHER}."));
                        return Ok(());
                    }
                    Some((name, imported)) if self.apply.adopt => {
                        source.adopt(imported?).await?;
                        self.report.changed.push(format!("Adopted {label}."));
                        name
                    }
                    _ => {
                        let keep = match (current, written) {
                            (Some(_), _) => {
                                " To keep it, if the file has not changed since, apply with --adopt.".into()
                            }
                            (None, Some(_)) => String::new(),
                            (None, None) => {
                                format!(" To keep it, put it in {} and apply with --adopt.", path.display())
                            }
                        };
                        self.wait(format!(
                            "{label} may have been made before, but the kernel has no record of that.{keep} To have \
                             `{method}` called, which could undo a revocation, apply with --make {label}."
                        ));
                        return Ok(());
                    }
                }
            }
            (Standing::Unknown | Standing::Stale, method) => {
                let (vat, called) = (&reference.vat, method.as_deref().unwrap_or_default());
                let pending = format!(
                    "for {label}, {vat}.{called} has not ended; see `vatkeep status` for a peer that is away, then apply again."
                );
                if self.report.waiting.contains(&pending) || !self.may_replace(reference, &source).await? {
                    return Ok(());
                }
                let made = match source.make(self, self.apply.make.contains(label)).await {
                    Err(error) if has_timed_out(&error) => {
                        self.wait(pending);
                        return Ok(());
                    }
                    made => made?,
                };
                let Some(name) = made else {
                    self.wait(format!(
                        "for {label}, a call may have run or may still be open, at a URL that has since been revoked. \
                         Once `vatkeep vat calls` shows that it is not open, to have `{called}` called, apply with \
                         --make {label}."
                    ));
                    return Ok(());
                };
                self.report
                    .changed
                    .extend(method.iter().map(|method| format!("Called {vat}.{method} for {label}.")));
                name
            }
        };
        self.given.calls.insert(label.clone(), Call::new(reference, source.args));
        // Unlike an import, this works once the reference is closed.
        let url = match name.home == status.id {
            true => Ref(ask!(self.operator, Command::UrlOf { object: name.number } => UrlOf)?
                .context("it has gone")?),
            false => admin.import(name).await?,
        };
        if written != Some(name) {
            if was_made {
                // The record must say who has had it.
                admin.share(url).await?;
            }
            DirBuilder::new().recursive(true).mode(0o700).create(&self.exchange)?;
            files::write_secret(&path, &format!("{name}\n"))?;
            let mut line = format!("Wrote {}.", path.display());
            if !reference.to.is_empty() {
                line += &format!(" Send it privately to {}.", reference.to.join(", "));
            }
            self.report.changed.push(line);
        }
        self.held.insert(label, url);
        Ok(())
    }

    /// No file can rename a bank's reference, so a mandate of another name makes another. Its ledger refuses one that is revoked.
    fn is_another_mandate(&self, label: &str, source: &Source<'_>) -> bool {
        label == MANDATE_REFERENCE
            && self.given.calls.get(label).is_some_and(|it| it.args[0] != source.args[0])
    }

    /// An item that fails is waited for, and not tried again. The others go on.
    pub async fn attempt(&mut self, item: String, step: impl AsyncFnOnce(&mut Self) -> Result<()>) {
        if !self.failed.contains(&item)
            && let Err(error) = step(self).await
        {
            self.fail(item, &error);
        }
    }

    /// For a call that needs another kernel. If that is not ready, the item is waited for, and not tried again.
    pub fn is_done(&mut self, item: &str, remedy: &str, answer: Result<(), Error>) -> Result<bool> {
        match answer {
            Err(error) if matches!(error.code, Code::Threw | Code::TimedOut) => {
                let why = error.message.trim_end_matches("; repeat this later");
                self.wait(format!("{item} has not worked ({why}); {remedy}, then apply again."));
                self.failed.insert(item.into());
                Ok(false)
            }
            answer => Ok(answer.map(|()| true)?),
        }
    }

    pub fn fail(&mut self, item: String, error: &anyhow::Error) {
        self.wait(format!("{item} failed ({error:#}); put that right, then apply again."));
        self.failed.insert(item);
    }

    pub fn confirm(&mut self, consequence: &str) -> bool {
        self.report.confirm(self.apply.consent, consequence)
    }

    pub fn has_deployed(&self, vat: &str) -> bool {
        self.report.changed.contains(&deployed(vat))
    }

    pub fn wait(&mut self, what: String) {
        if !self.report.waiting.contains(&what) {
            self.report.waiting.push(what);
        }
    }
}

fn has_timed_out(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|it: &Error| it.code == Code::TimedOut)
}

fn deployed(vat: &str) -> String {
    format!("Deployed {vat}.")
}
