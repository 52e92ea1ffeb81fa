//! Giving commands from another machine.
//!
//! Most run here, and only their requests cross. One that needs the kernel's directory is run there whole. The files that its
//! arguments name are sent with it, and the kernel can neither ask for others nor write anywhere else.

use std::any::TypeId;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::ArgMatches;
use clap::parser::ValueSource;
use vatkeep_api::admin::{AdminAnswer, AdminRequest};
use vatkeep_api::operators::{Invocation, SentFile};
use vatkeep_client::{Admin, Code, Dial, Dialling, Error};
use vatkeep_node::{Access, Door, Key, PublicKey, gather, scatter};

use crate::output::{printable, say};

/// The kernel keeps this argument's path, so it names a file at the kernel's machine.
const KEPT_PATH: &str = "ca";

#[derive(clap::Args)]
pub struct Remote {
    /// Give the command to the kernel in this file, from `operator access`, and not to the one in --dir
    #[arg(long = "remote", global = true, env = "VATKEEP_REMOTE", value_name = "FILE", display_order = 102)]
    access_file: Option<PathBuf>,
    /// With --remote: your private key, from `operator keygen`
    #[arg(long, global = true, env = "VATKEEP_IDENTITY", value_name = "FILE", display_order = 103)]
    identity: Option<PathBuf>,
    /// With --remote: the one copy to connect to
    #[arg(long, global = true, value_name = "HOST:PORT", display_order = 104)]
    via: Option<String>,
}

#[derive(Debug, derive_more::Display)]
#[display("this command needs the kernel's directory")]
pub struct NeedsDirectory;

struct Dialler(Door, String);

impl Dial for Dialler {
    fn dial(&self) -> Dialling<'_> {
        let failure = |why| Error::refused(Code::Unavailable, format!("cannot reach {}: {why}", self.1));
        Box::pin(async move { self.0.open().await.map_err(failure) })
    }
}

pub fn admin(identity: &Key, name: &str, keys: &[PublicKey], addresses: Vec<String>) -> Admin {
    Admin::remote(&format!("{name}'s admin port"), Dialler(Door::new(identity, keys, addresses), name.into()))
}

impl Remote {
    pub fn is_set(&self) -> bool {
        self.access_file.is_some()
    }

    pub fn access(&self) -> Result<Option<(Access, Key)>> {
        let Some(path) = &self.access_file else {
            ensure!(self.via.is_none(), "--via needs --remote");
            return Ok(None);
        };
        let identity = self
            .identity
            .as_ref()
            .context("--remote needs your key: give --identity FILE, or set VATKEEP_IDENTITY")?;
        Ok(Some((Access::load(path)?, Key::load(identity)?)))
    }

    pub fn admin(&self) -> Result<Option<Admin>> {
        let Some((access, identity)) = self.access()? else { return Ok(None) };
        let [kernel] = &access.kernels[..] else {
            bail!("only `dashboard` takes an access file that has several kernels")
        };
        let addresses = self.via.clone().map_or_else(|| kernel.addresses.clone(), |via| vec![via]);
        Ok(Some(admin(&identity, &kernel.name, &kernel.keys, addresses).following_the_lead(true)))
    }

    /// Fails if it matters which copy this command reaches, and that is left to chance.
    pub fn check_copy_is_chosen(&self, command: &str) -> Result<()> {
        const FOR_ONE_COPY: [&str; 9] = [
            "stop",
            "key prepare",
            "key switch",
            "key rotate",
            "key saved",
            "copies set",
            "copies force-join",
            "archive set",
            "archive unset",
        ];
        if FOR_ONE_COPY.contains(&command)
            && self.via.is_none()
            && let Some((access, _)) = self.access()?
        {
            let has_one = access.kernels.iter().all(|kernel| kernel.addresses.len() == 1);
            ensure!(has_one, "`{command}` acts on one copy; choose it with --via HOST:PORT");
        }
        Ok(())
    }
}

/// Where the files are that were sent with this command, if the kernel is running it for someone elsewhere.
pub fn sent_folder() -> Option<PathBuf> {
    std::env::var_os(Invocation::FOLDER_VARIABLE).map(Into::into)
}

/// The name in that folder of a network file's module.
pub fn sent_module(source: &str) -> String {
    blake3::hash(source.as_bytes()).to_string()
}

/// The command that was typed, down to its verb.
pub struct Typed<'a> {
    /// Such as `member add`.
    pub name: String,
    definition: &'a clap::Command,
    matches: &'a ArgMatches,
}

/// A path that an argument names.
struct Mirrored {
    here: PathBuf,
    /// In the command's folder.
    name: String,
    /// It is a directory, or is not there yet.
    may_be_written: bool,
}

impl<'a> Typed<'a> {
    pub fn new(mut definition: &'a clap::Command, mut matches: &'a ArgMatches) -> Self {
        let mut words = Vec::new();
        while let Some((word, rest)) = matches.subcommand() {
            (definition, matches) = (definition.find_subcommand(word).expect("it was matched"), rest);
            words.push(word);
        }
        Self { name: words.join(" "), definition, matches }
    }

    pub fn has(&self, argument: &str) -> bool {
        self.matches.value_source(argument) == Some(ValueSource::CommandLine)
    }

    pub fn inherits(&self, argument: &str) -> bool {
        self.matches.value_source(argument) == Some(ValueSource::EnvVariable)
    }

    fn pack(&self, json: bool) -> Result<(Invocation, Vec<Mirrored>)> {
        let mut sent =
            Invocation { command: self.name.clone(), number: fastrand::u64(..), ..Invocation::default() };
        let (mut positional, mut paths) = (vec!["--".to_owned()], Vec::new());
        sent.arguments.extend(json.then(|| "--json".into()));
        for argument in
            self.definition.get_arguments().filter(|it| !it.is_global_set() && self.has(it.get_id().as_str()))
        {
            let is_path = argument.get_value_parser().type_id() == TypeId::of::<PathBuf>()
                && argument.get_id() != KEPT_PATH;
            for value in self.matches.get_raw(argument.get_id().as_str()).into_iter().flatten() {
                let mut text = value.to_string_lossy().into_owned();
                if value == "-" {
                    std::io::stdin().read_to_end(&mut sent.stdin)?;
                } else if is_path {
                    let (here, name) = (PathBuf::from(value), format!("{:04}", paths.len()));
                    sent.files.extend(gather(&here, name.as_ref())?);
                    ensure!(
                        !sent.files.iter().any(has_private_key),
                        "{text} has a private key, which is never sent"
                    );
                    text = format!("{}/{name}", sent.folder());
                    paths.push(Mirrored { may_be_written: here.is_dir() || !here.exists(), here, name });
                }
                match argument.get_long() {
                    Some(flag) if argument.get_action().takes_values() => {
                        sent.arguments.push(format!("--{flag}={text}"))
                    }
                    Some(flag) => sent.arguments.push(format!("--{flag}")),
                    None => positional.push(text),
                }
            }
        }
        sent.arguments.extend(positional);
        for name in Invocation::VARIABLES.into_iter().filter(|_| self.name == "archive set") {
            sent.variables.push((name.into(), std::env::var(name).unwrap_or_default()));
        }
        Ok((sent, paths))
    }

    /// Returns its exit code.
    pub async fn run_there(&self, admin: &Admin, json: bool) -> Result<u8> {
        let (mut sent, paths) = self.pack(json)?;
        if self.name == "apply" {
            let file = self.matches.get_one::<PathBuf>("file").expect("it is required");
            for (source, module) in crate::network::modules(file, admin.info().await?.id)? {
                sent.files.push(SentFile { path: sent_module(&source).into(), bytes: Some(module.into()) });
            }
        }
        let folder = sent.folder();
        let as_typed = |line: Vec<u8>| {
            let rename = |line: String, path: &Mirrored| {
                line.replace(&format!("{folder}/{}", path.name), &path.here.to_string_lossy())
            };
            paths.iter().fold(printable(&String::from_utf8_lossy(&line)), rename)
        };
        let (mut answer, mut rest) = admin.begin(&AdminRequest::Run(sent)).await?;
        loop {
            match answer {
                AdminAnswer::Output(line) => say!("{}", as_typed(line))?,
                AdminAnswer::Advice(line) => eprintln!("{}", as_typed(line)),
                AdminAnswer::Exited { code, files } => {
                    for path in paths.iter().filter(|path| path.may_be_written) {
                        scatter(&files, Path::new(&path.name), &path.here)?;
                    }
                    return Ok(code);
                }
                _ => bail!("the node gave the wrong kind of answer"),
            }
            answer = rest.answer().await?;
        }
    }
}

fn has_private_key(file: &SentFile) -> bool {
    file.bytes.as_ref().is_some_and(|bytes| String::from_utf8_lossy(bytes).contains("PRIVATE KEY-----"))
}
