//! `call`, `outcome`, `url` and `ref`: using references, and passing the first one to another kernel.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow};
use serde_json::json;
use vatkeep_abi::REF_KEY;
use vatkeep_api::REFS_PATH;
use vatkeep_client::{Address, Client, Effect, Json, Options, Ref, Trust, new_key};
use vatkeep_kernel::admin::{Command, UrlInfo};
use vatkeep_wire::Name;

use crate::console::Console;
use crate::operator::{Global, ask};
use crate::output::{Consent, cells, or_dash, printable, say, span};
use crate::paging::Pages;
use crate::{Exit, files, lost_urls};

/// The arguments of a call, a deploy or an upgrade.
#[derive(clap::Args)]
pub struct Arguments {
    /// Each is one JSON value, such as 5, '"text"' or '{"$ref": "URL"}'
    #[arg(value_name = "ARGUMENT", allow_negative_numbers = true)]
    values: Vec<String>,
    /// Read the arguments from a file that holds a JSON array; - is stdin
    #[arg(long, value_name = "FILE", conflicts_with = "values")]
    args_file: Option<PathBuf>,
}

impl Arguments {
    pub fn json(&self) -> Result<Json> {
        if let Some(path) = &self.args_file {
            let parsed = files::read_text(path)?.parse::<Json>();
            return parsed.map_err(|error| anyhow!("{}: {}", path.display(), error.message));
        }
        let parse = |(index, text): (usize, &String)| {
            text.parse::<Json>().map_err(|error| {
                anyhow!("argument {}: {}. Text needs its quotes, as in '\"text\"'", index + 1, error.message)
            })
        };
        Ok(Json::of(&self.values.iter().enumerate().map(parse).collect::<Result<Vec<_>>>()?)?)
    }
}

/// A reference, and how to reach its kernel.
#[derive(Clone, clap::Args)]
pub struct Target {
    /// A capability URL; or, for the kernel in --dir, a token or a vat's name. - is stdin
    target: String,
    /// Give up waiting after this long. A call carries on
    #[arg(long, default_value_t = 90, value_name = "SECONDS")]
    timeout: u64,
    /// The certificate authority of an https kernel, in PEM
    #[arg(long, value_name = "FILE", env = "VATKEEP_CA")]
    ca: Option<PathBuf>,
    /// Another copy's client address, in case the URL's is down at the start. It may be repeated
    #[arg(long, value_name = "URL")]
    also_at: Vec<Address>,
}

impl Target {
    /// Another reference of the same kernel.
    pub fn beside(&self, target: &str) -> Self {
        Self { target: target.to_owned(), ..self.clone() }
    }

    /// `key` is one that the user has given, which may have been used before.
    pub async fn open(&self, global: &Global, key: Option<&str>) -> Result<(Client, Ref, Address)> {
        let text = files::secret(&self.target)?;
        let (mut earlier, mut others) = (None, &[][..]);
        let (address, mut target): (Address, Ref) = if text.contains("://") && !global.remote.is_set() {
            others = &self.also_at;
            (text.parse()?, text.parse()?)
        } else {
            let console = Console::open(global).await?;
            let patient = console.admin.clone().awaiting_a_leader(Duration::from_secs(self.timeout));
            let target = match text.parse() {
                Ok(token) => token,
                Err(error) if text.contains("://") => {
                    return Err(anyhow::Error::new::<vatkeep_client::Error>(error));
                }
                Err(_) => patient.stand_in(&text, false).await?,
            };
            if key.is_some() && text.parse::<Ref>().is_err() {
                earlier = Some(patient.stand_in(&text, true).await?).filter(|url| *url != target);
            }
            (console.address().await?, target)
        };
        let trust = self.ca.as_deref().map(Trust::from_pem_file).transpose()?;
        let options = Options { timeout: Some(Duration::from_secs(self.timeout)), trust };
        let client = Client::with_options(&[std::slice::from_ref(&address), others].concat(), options);
        if let Some((earlier, key)) = earlier.zip(key)
            && client.outcome::<Json>(target, key).await.is_err_and(|error| !error.is_outcome())
        {
            eprintln!(
                "A key belongs to one URL, and this vat's was revoked lately. For a key that was not used before that, \
                 give the URL from `vatkeep vat url` in place of the name."
            );
            target = earlier;
        }
        Ok((client, target, address))
    }
}

#[derive(clap::Args)]
pub struct Call {
    #[command(flatten)]
    target: Target,
    method: String,
    #[command(flatten)]
    arguments: Arguments,
    /// The idempotency key: repeating a call with it gives the same outcome and runs nothing
    #[arg(long)]
    key: Option<String>,
    /// The method changes nothing: send no key, so that nothing is stored, and repeat it freely
    #[arg(long, conflicts_with = "key")]
    read: bool,
}

impl Call {
    pub async fn run(self, global: &Global) -> Result<Exit> {
        let arguments = self.arguments.json()?;
        let (client, target, address) = self.target.open(global, self.key.as_deref()).await?;
        if self.read {
            return print_outcome(global, client.read(target, &self.method, &arguments).await?, &address);
        }
        let key = self.key.clone().unwrap_or_else(new_key);
        let outcome = match self.key {
            Some(_) => client.call_with_key(target, &self.method, &arguments, &key).await,
            None => client.call_with_unused_key(target, &self.method, &arguments, &key).await,
        };
        if outcome.as_ref().is_err_and(|error| {
            error.effect == Effect::InDoubt
                && !error.is_outcome()
                && error.code != vatkeep_client::Code::KeyLost
        }) {
            eprintln!(
                "The call may have run. To learn its outcome, repeat it with --key {}",
                printable(&key)
            );
        }
        print_outcome(global, outcome?, &address)
    }
}

#[derive(clap::Args)]
pub struct Outcome {
    #[command(flatten)]
    target: Target,
    /// The call's idempotency key. Without it, the target must be a promise
    key: Option<String>,
    /// Wait until it settles
    #[arg(long)]
    wait: bool,
}

impl Outcome {
    pub async fn run(self, global: &Global) -> Result<Exit> {
        let (client, target, address) = self.target.open(global, self.key.as_deref()).await?;
        let outcome = match (&self.key, self.wait) {
            (Some(key), true) => Some(client.await_outcome(target, key).await?),
            (Some(key), false) => client.outcome(target, key).await?,
            (None, true) => Some(client.await_promise(target).await?),
            (None, false) => client.promise(target).await?,
        };
        match outcome {
            Some(result) => print_outcome(global, result, &address),
            None => global.output().either(&json!({ "pending": true }), "pending").map(|()| Exit::Unfinished),
        }
    }
}

fn print_outcome(global: &Global, result: Json, address: &Address) -> Result<Exit> {
    // A stream gives bare tokens. This opening cannot occur inside a JSON string, where quotes are escaped.
    let opening = format!("{{\"{REF_KEY}\":\"");
    let result = result.as_str().replace(&opening, &format!("{opening}{address}{REFS_PATH}"));
    // Not through `json!`, which would round integers past 64 bits.
    if global.json { say!("{{\"result\":{result}}}") } else { say!("{result}") }?;
    Ok(Exit::Success)
}

#[derive(clap::Subcommand)]
pub enum UrlVerb {
    /// List them by their IDs, which give no one their use
    List(Pages),
    /// Keep a URL past its lease, until it is revoked. An ID from `url list` will do as the target
    Pin(Target),
    /// Serve clients again, after a restore that could not tell which URLs had been revoked or pinned
    Keep {
        /// Also pin every URL that has a lease, in case it was pinned after the backup
        #[arg(long)]
        pin: bool,
        #[command(flatten)]
        consent: Consent,
    },
    /// List the pinned URLs that a restore has lost, whose holders need new ones
    Lost(Pages),
    /// Empty that list, once you have replaced them
    Dismiss(Consent),
    /// End one URL and let go of its reference. An ID from `url list` will do as the target
    Revoke {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        consent: Consent,
    },
}

impl UrlVerb {
    pub async fn run(self, global: &Global) -> Result<()> {
        const LOSS: &str =
            "Everyone who holds this URL loses it. If nothing else holds its object, that is collected.";
        match self {
            Self::List(pages) => {
                let console = Console::open(global).await?;
                let fetch = async |paging| ask!(console, Command::Urls { paging } => Urls);
                let row = |url: &UrlInfo| {
                    let lease = url.local.map(|_| url.lease_s.map_or("pinned".into(), span));
                    let peer = url.peer.map(|peer| console.name(peer));
                    cells![
                        url.id,
                        url.kind,
                        or_dash(url.local),
                        or_dash(url.vat.as_ref()),
                        or_dash(peer),
                        or_dash(lease)
                    ]
                };
                pages
                    .print(console.output, &["ID", "KIND", "LOCAL ID", "VAT", "PEER", "LEASE"], fetch, row)
                    .await
            }
            Self::Revoke { target, consent } if target.target.starts_with("url:") => {
                let (id, console) =
                    (target.target.parse().map_err(anyhow::Error::msg)?, Console::open(global).await?);
                consent.ask(LOSS)?;
                console.admin.kernel(Command::RevokeUrl { id }).await?;
                console.output.done("Revoked.")
            }
            Self::Keep { pin, consent } => keep_urls(&Console::open(global).await?, pin, &consent).await,
            Self::Lost(pages) => lost_urls::list(&Console::open(global).await?, pages).await,
            Self::Dismiss(consent) => lost_urls::dismiss(&Console::open(global).await?, consent).await,
            Self::Pin(target) if target.target.starts_with("url:") => {
                let id = target.target.parse().map_err(anyhow::Error::msg)?;
                let console = Console::open(global).await?;
                console.admin.kernel(Command::PinUrl { id }).await?;
                console.output.done("Pinned.")
            }
            Self::Pin(target) => {
                let (client, url, _) = target.open(global, None).await?;
                client.pin(url).await?;
                global.output().done("Pinned.")
            }
            Self::Revoke { target, consent } => {
                let (client, url, _) = target.open(global, None).await?;
                consent.ask(LOSS)?;
                client.revoke(url).await?;
                global.output().done("Revoked.")
            }
        }
    }
}

async fn keep_urls(console: &Console, pins: bool, consent: &Consent) -> Result<()> {
    if !ask!(console, Command::Status => Status)?.are_urls_suspended {
        return console.output.done("No URL is suspended.");
    }
    let all = crate::shown::all_urls(console).await?;
    let leased = Vec::from_iter(all.iter().filter(|url| url.lease_s.is_some()).map(|url| url.id));
    let leases = match pins {
        true => "Each will be pinned.",
        false => "Each ends with it, even if it was pinned after the backup, unless you pin it or add --pin.",
    };
    consent.ask(format_args!(
        "Every URL in `vatkeep url list` will work again, even one that was revoked after the backup.\n\
         End those first with `vatkeep url revoke ID`, and repeat any `operator withdraw` of that time.\n\
         URLs that have a lease: {}. {leases}",
        leased.len()
    ))?;
    for id in leased.into_iter().filter(|_| pins) {
        console.admin.kernel(Command::PinUrl { id }).await?;
    }
    console.admin.kernel(Command::KeepUrls).await?;
    eprintln!("{}", lost_urls::MAY_BE_MORE);
    console.output.done("Clients are served again.")
}

#[derive(clap::Subcommand)]
pub enum RefVerb {
    /// Print the reference that another kernel's operator can import. It is a secret
    Share {
        /// A capability URL or token of this kernel, or a vat's name. - is stdin
        target: String,
        /// Open it again, if a withdrawal closed it. The string that the operator had will work too
        #[arg(long)]
        reopen: bool,
    },
    /// Take a reference that its home's operator shared, and print a pinned URL for it
    Import {
        /// vatkeep:HOME:INCARNATION:NUMBER:TAG, or - to read it from stdin
        reference: String,
    },
}

impl RefVerb {
    pub async fn run(self, operator: &Console) -> Result<()> {
        match self {
            Self::Share { target, reopen } => {
                let url = operator.reference(&files::secret(&target)?).await?;
                if reopen && let Some(object) = ask!(operator, Command::Identify { url: url.0 } => Object)? {
                    operator.admin.kernel(Command::SetClosed { object: object.id, is_closed: false }).await?;
                }
                let name = operator.admin.share(url).await?.to_string();
                operator.output.either(&json!({ "reference": name }), &name)
            }
            Self::Import { reference } => {
                let text = files::secret(&reference)?;
                operator.print_url(operator.admin.import(text.parse::<Name>()?).await?).await
            }
        }
    }
}
