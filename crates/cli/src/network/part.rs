//! One kernel's vats and references.

use std::collections::BTreeMap;
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use vatkeep_client::{Admin, Code, Error, Ref, Trust};
use vatkeep_kernel::admin::Command;
use vatkeep_wire::Name;

use super::Report;
use super::file::{self, NetworkFile, Reference};
use super::origin::{Source, Standing};
use crate::files;
use crate::operator::Operator;

const MAKE_ANOTHER: &str = "remove it from the file, or rename it to make another";

pub struct Part<'a> {
    pub operator: &'a Operator,
    pub exchange: PathBuf,
    pub trust: Option<Trust>,
    pub adopt: bool,
    pub to_make: &'a [String],
    /// Vats' roots and references, by name, as they are made.
    pub held: BTreeMap<&'a str, Ref>,
    pub report: &'a mut Report,
}

impl<'a> Part<'a> {
    pub async fn make(
        &mut self,
        file: &'a NetworkFile,
        kernel: &String,
        vats: &[(&'a file::Vat, Vec<u8>)],
    ) -> Result<()> {
        for reference in file.references.iter().filter(|it| it.kernel != *kernel && it.to.contains(kernel)) {
            self.take(file, reference).await.with_context(|| format!("reference {}", reference.name))?;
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
                if self.adopt && existing.is_some() {
                    let command =
                        Command::AdoptArguments { vat: name.into(), args: Admin::arguments(&args)? };
                    self.operator.admin.kernel(command).await?;
                }
                let root = if existing.is_some_and(|it| it.code != blake3::hash(module).to_hex().as_str()) {
                    let module = &vat.module;
                    self.wait(format!(
                        "the vat {name} runs other code than {module}; see `vatkeep vat upgrade`."
                    ));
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
                self.held.insert(name, root.with_context(|| format!("vat {name}"))?);
                if existing.is_none() {
                    self.report.changed.push(deployed(name));
                }
            }
            for reference in file.references.iter().filter(|it| it.kernel == *kernel) {
                self.give(reference).await.with_context(|| format!("reference {}", reference.name))?;
            }
            if self.held.len() == before {
                break;
            }
        }
        for (vat, _) in vats {
            if let Err(name) = vat.args.resolve(&self.held) {
                self.report.waiting.push(format!("the vat {} needs {name}.", vat.name));
            }
        }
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
            self.report
                .waiting
                .push(format!("ask {home}'s operator for {}, then apply again.", path.display()));
            return Ok(());
        };
        let is_home = file.kernels.iter().any(|it| it.name == *home && it.id == name.home);
        ensure!(is_home, "{} names an object that is not {home}'s", path.display());
        let admin = &self.operator.admin;
        let before = admin.status().await?.rows.imports;
        let imported = match admin.import(name).await {
            // Its giver may be unable to make another until it has one of this kernel's.
            Err(error) if error.code == Code::AdminRefused => {
                let (path, why) = (path.display(), error.message);
                self.wait(format!(
                    "{path} cannot be imported ({why}); if that lasts, ask {home}'s operator for a new one."
                ));
                return Ok(());
            }
            imported => imported?,
        };
        self.held.insert(&reference.name, imported);
        if admin.status().await?.rows.imports > before {
            self.report.changed.push(format!("Imported {} from {home}.", reference.name));
        }
        Ok(())
    }

    /// Does nothing if the reference is already held, or needs something that is not.
    async fn give(&mut self, reference: &'a Reference) -> Result<()> {
        let (None, Some(&root), Ok(args)) = (
            self.held.get(&*reference.name),
            self.held.get(&*reference.vat),
            reference.args.resolve(&self.held),
        ) else {
            return Ok(());
        };
        let (admin, written) = (&self.operator.admin, self.read(reference)?);
        let status = admin.status().await?;
        let current = written.filter(|name| (name.home, name.incarnation) == (status.id, status.incarnation));
        let mut source = Source::find(self.operator, reference, root, args).await?;
        let (label, path) = (&reference.name, self.path(reference));
        let may_exist = source.is_vat_older() || (written.is_some() && !self.has_deployed(&reference.vat));
        let name = match (source.standing(), &reference.method) {
            (Standing::Made(name), _) => name,
            (Standing::Revoked, _) => {
                self.wait(format!("{label} has been revoked; {MAKE_ANOTHER}."));
                return Ok(());
            }
            // To call again could undo a revocation, or a change that was made by hand.
            (Standing::Unknown, Some(method)) if may_exist && !self.to_make.contains(label) => {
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
                    Some((name, imported)) if self.adopt => {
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
                if self.report.waiting.contains(&pending) {
                    return Ok(());
                }
                let made = match source.make(self.trust.clone(), self.to_make.contains(label)).await {
                    Err(error)
                        if error.downcast_ref().is_some_and(|it: &Error| it.code == Code::TimedOut) =>
                    {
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
        if written != Some(name) {
            DirBuilder::new().recursive(true).mode(0o700).create(&self.exchange)?;
            files::write_secret(&path, &format!("{name}\n"))?;
            let mut line = format!("Wrote {}.", path.display());
            if !reference.to.is_empty() {
                line += &format!(" Send it privately to {}.", reference.to.join(", "));
            }
            if current.is_some() {
                line += " Whoever has the earlier one can use it until its vat revokes it.";
            }
            self.report.changed.push(line);
        }
        self.held.insert(label, admin.import(name).await?);
        Ok(())
    }

    fn has_deployed(&self, vat: &str) -> bool {
        self.report.changed.contains(&deployed(vat))
    }

    fn wait(&mut self, what: String) {
        if !self.report.waiting.contains(&what) {
            self.report.waiting.push(what);
        }
    }
}

fn deployed(vat: &str) -> String {
    format!("Deployed {vat}.")
}
