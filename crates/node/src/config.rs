//! `kernel.toml`: what one process needs to know about itself. It is read at start-up; `[copies]`, the roster and the
//! key are also read at each reload.

use std::{
    net::{IpAddr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::Result;
use serde::{Deserialize, Serialize, Serializer};
pub use vatkeep_engine::Settings as LinkSettings;
use vatkeep_kernel::Limits;
use vatkeep_wire::KernelId;

use crate::address::check_url;
use crate::files::{self, Mistake};
use crate::{ArchiveSettings, LEAST_MEMORY_BYTES, Memory};

pub(crate) const FORMAT_VERSION: u32 = 1;
const MAX_NAME_BYTES: usize = 64;

/// Relative paths start at the kernel's directory.
#[derive(Clone, PartialEq, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    #[serde(default = "format_version")]
    pub version: u32,
    pub id: KernelId,
    pub name: String,
    pub peer_listen: SocketAddr,
    /// Must be a loopback address unless `client_tls` is set.
    pub client_listen: SocketAddr,
    /// What capability URLs start with, if clients do not reach `client_listen` directly.
    pub client_url: Option<String>,
    /// Where named operators connect, over mutual TLS. Without it, only the directory's owner gives commands.
    pub admin_listen: Option<SocketAddr>,
    /// Where health and metrics are served, over plain HTTP. The client port then has no metrics.
    pub monitor_listen: Option<SocketAddr>,
    /// The OpenTelemetry collector that takes spans, as OTLP over HTTP.
    pub traces_url: Option<String>,
    /// The local address that peers and copies are dialled from.
    pub dial_from: Option<IpAddr>,
    #[serde(default = "default_roster")]
    pub roster: PathBuf,
    /// Where compiled modules are kept. Kernels of one owner may share it.
    #[serde(default = "default_code_cache")]
    pub code_cache: PathBuf,
    /// What the kernel may grow to. See [`Memory::new`] for the default.
    pub memory_bytes: Option<u64>,
    /// The most cores that run vats at once. By default, a busy kernel takes most of those that its process may use.
    pub vat_cores: Option<std::num::NonZeroUsize>,
    /// What busy kernels may add to a settlement's wait, to take less CPU for each. By default it follows the round trips.
    pub spare_wait_ms: Option<u8>,
    pub client_tls: Option<ClientTls>,
    pub copies: Option<Copies>,
    pub archive: Option<ArchiveSettings>,
    #[serde(default, skip_serializing_if = "is_default", serialize_with = "changed_keys")]
    pub limits: Limits,
    #[serde(default, skip_serializing_if = "is_default", serialize_with = "changed_keys")]
    pub links: LinkSettings,
    #[serde(default, skip_serializing_if = "is_default", serialize_with = "changed_keys")]
    pub clients: vatkeep_gateway::Limits,
}

/// PEM files for the client port.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientTls {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

/// The processes that hold this kernel. All have the same `id`, and keys that the roster lists under it.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Copies {
    /// The number of this process's copy.
    pub this: u64,
    /// Where the other copies reach this one.
    pub listen: SocketAddr,
    /// The copies that should lead whenever they can. Each heeds only whether its own file names it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub prefer: Vec<u64>,
    /// Every copy, this one included.
    #[serde(rename = "member")]
    pub members: Vec<CopyMember>,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CopyMember {
    /// From 1.
    pub number: u64,
    /// `HOST:PORT` of its `copies.listen`.
    pub address: String,
    /// Where clients are redirected while it leads, as `http://HOST:PORT`.
    pub client_url: String,
}

pub(crate) fn format_version() -> u32 {
    FORMAT_VERSION
}

fn default_roster() -> PathBuf {
    "roster.toml".into()
}

pub(crate) fn default_code_cache() -> PathBuf {
    "cache".into()
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Leaves out the keys that have their defaults, so that those follow whichever release reads the file.
fn changed_keys<T: Default + Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
    let table = |value: &T| toml::Table::try_from(value).map_err(serde::ser::Error::custom);
    let (mut keys, defaults) = (table(value)?, table(&T::default())?);
    keys.retain(|key, value| defaults.get(key) != Some(value));
    keys.serialize(to)
}

impl Config {
    /// All that a network file sets and a reload does not take in.
    pub fn name_and_ports(&self) -> String {
        let Self { name, peer_listen, client_listen, .. } = self;
        let mut text = format!(
            "{name}, for peers at {peer_listen}, for clients at {client_listen} as {}",
            self.client_url()
        );
        text.extend(
            self.client_tls
                .iter()
                .map(|it| format!(" with {} and {}", it.certificate.display(), it.key.display())),
        );
        text
    }

    pub fn new(
        id: KernelId,
        name: impl Into<String>,
        peer_listen: SocketAddr,
        client_listen: SocketAddr,
    ) -> Self {
        Self {
            version: FORMAT_VERSION,
            id,
            name: name.into(),
            peer_listen,
            client_listen,
            client_url: None,
            admin_listen: None,
            monitor_listen: None,
            traces_url: None,
            dial_from: None,
            roster: default_roster(),
            code_cache: default_code_cache(),
            memory_bytes: None,
            vat_cores: None,
            spare_wait_ms: None,
            client_tls: None,
            copies: None,
            archive: None,
            limits: Limits::default(),
            links: LinkSettings::default(),
            clients: vatkeep_gateway::Limits::default(),
        }
    }

    pub fn load(path: &Path) -> Result<Self> {
        let text = files::read_text(path)?;
        let config: Self = files::parse_toml(path, &text)?;
        config.check().map_err(|mistake| mistake.locate(path, &text))?;
        Ok(config)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        self.stage(path)?.commit()
    }

    pub fn stage(&self, path: &Path) -> Result<files::Replacement> {
        self.check()?;
        files::Replacement::of_shared(path, toml::to_string(self)?.as_bytes(), 0o644)
    }

    pub fn memory(&self) -> Memory {
        Memory::new(self.memory_bytes)
    }

    /// What capability URLs start with.
    pub fn client_url(&self) -> String {
        let scheme = if self.client_tls.is_some() { "https" } else { "http" };
        let url = self.client_url.clone().unwrap_or_else(|| format!("{scheme}://{}", self.client_listen));
        url.trim_end_matches('/').to_owned()
    }

    pub fn check(&self) -> Result<(), Mistake> {
        check_version(self.version)?;
        check_name(&self.name).map_err(|problem| Mistake::new("name", problem))?;
        if !self.client_listen.ip().is_loopback() && self.client_tls.is_none() {
            let problem =
                "capability URLs are secrets, so an address other than loopback needs `[client_tls]`";
            return Err(Mistake::new("client_listen", problem));
        }
        if let Some(url) = &self.client_url {
            check_url(url).map_err(|problem| Mistake::new("client_url", problem))?;
        }
        if let Some(url) = &self.traces_url {
            check_url(url).map_err(|problem| Mistake::new("traces_url", problem))?;
        }
        self.links.check().map_err(|(key, problem)| Mistake::new(format!("links.{key}"), problem))?;
        if let Some(bytes @ ..LEAST_MEMORY_BYTES) = self.memory_bytes {
            return Err(Mistake::new("memory_bytes", format!("{bytes} is less than {LEAST_MEMORY_BYTES}")));
        }
        if let Some(key) = self.clients.key_at_zero() {
            return Err(Mistake::new(format!("clients.{key}"), "must be at least 1"));
        }
        check_limits(&self.limits)?;
        self.archive.as_ref().map_or(Ok(()), ArchiveSettings::check)?;
        self.copies.as_ref().map_or(Ok(()), Copies::check)
    }
}

impl Copies {
    /// The copies that were preferred `before` still are, if they stay.
    pub fn new(this: u64, listen: SocketAddr, members: Vec<CopyMember>, before: Option<&Self>) -> Self {
        let was_preferred = |number: &u64| before.is_some_and(|before| before.prefer.contains(number));
        Self {
            this,
            listen,
            prefer: members.iter().map(|member| member.number).filter(was_preferred).collect(),
            members,
        }
    }

    pub fn numbers(&self) -> Vec<u64> {
        self.members.iter().map(|member| member.number).collect()
    }

    /// A newcomer must hear from every member, and the removal of one that it cannot reach takes two that stay.
    pub fn check_change(before: Option<&Self>, after: Option<&Self>) -> Result<()> {
        let Some((before, after)) = before.map(Self::numbers).zip(after.map(Self::numbers)) else {
            return Ok(());
        };
        let missing = |from: &[u64], of: &[u64]| of.iter().filter(|number| !from.contains(number)).count();
        anyhow::ensure!(
            missing(&after, &before) < 2 || missing(&before, &after) == 0,
            "replace one copy at a time"
        );
        anyhow::ensure!(
            before.len() > 2 || missing(&after, &before) == 0 || missing(&before, &after) == 0,
            "a pair needs both of its copies to change its list, so replace its machine under the same number"
        );
        Ok(())
    }

    fn check(&self) -> Result<(), Mistake> {
        for (index, member) in self.members.iter().enumerate() {
            let mistake =
                |key: &str, problem: String| Mistake::new(format!("copies.member.{index}.{key}"), problem);
            if member.number == 0 || self.members[..index].iter().any(|other| other.number == member.number) {
                return Err(mistake("number", "each copy needs a number of its own, from 1".into()));
            }
            check_address(&member.address).map_err(|problem| mistake("address", problem))?;
            check_url(&member.client_url).map_err(|problem| mistake("client_url", problem))?;
        }
        if let Some(number) = self.prefer.iter().find(|number| !self.numbers().contains(number)) {
            return Err(Mistake::new("copies.prefer", format!("no `[[copies.member]]` has number {number}")));
        }
        if self.members.iter().all(|member| member.number != self.this) {
            return Err(Mistake::new(
                "copies.this",
                format!("no `[[copies.member]]` has number {}", self.this),
            ));
        }
        Ok(())
    }
}

/// Outside its range, a limit would refuse or stall everything, or overflow the sums that it is part of.
fn check_limits(limits: &Limits) -> Result<(), Mistake> {
    const ANY: u64 = i64::MAX as u64;
    const THOUSAND_YEARS_MS: u64 = 1000 * 366 * 86_400_000;
    let ranges = [
        ("peer_outbox_entries", limits.peer_outbox_entries, 1..=ANY),
        ("peer_outbox_bytes", limits.peer_outbox_bytes, 1..=ANY),
        ("kernel_outbox_entries", limits.kernel_outbox_entries, 1..=ANY),
        ("kernel_outbox_bytes", limits.kernel_outbox_bytes, 1..=ANY),
        ("short_outbox_entries", limits.short_outbox_entries, 0..=1 << 40),
        ("open_requests", limits.open_requests as u64, 1..=ANY),
        ("crank_fuel", limits.crank_fuel, 1..=ANY),
        ("crank_bytes", limits.crank_bytes as u64, 1..=ANY),
        ("open_promise_ms", limits.open_promise_ms, 0..=THOUSAND_YEARS_MS),
        ("outcome_retention_ms", limits.outcome_retention_ms, 0..=THOUSAND_YEARS_MS),
        ("lease_ms", limits.lease_ms, 0..=THOUSAND_YEARS_MS),
        ("checkpoint_bytes", limits.checkpoint_bytes as u64, 1..=1 << 30),
        ("slice_rows", limits.slice_rows as u64, 1..=1 << 20),
        ("suspect_ms", limits.suspect_ms, 0..=THOUSAND_YEARS_MS),
    ];
    match ranges.into_iter().find(|(_, value, range)| !range.contains(value)) {
        Some((key, value, range)) => Err(Mistake::new(
            format!("limits.{key}"),
            format!("{value} is not from {} to {}", range.start(), range.end()),
        )),
        None => Ok(()),
    }
}

pub(crate) fn check_version(version: u32) -> Result<(), Mistake> {
    if version != FORMAT_VERSION {
        return Err(Mistake::new(
            "version",
            format!("this program reads version {FORMAT_VERSION}, not {version}"),
        ));
    }
    Ok(())
}

pub(crate) fn check_name(name: &str) -> Result<(), String> {
    if name.is_empty() || name.len() > MAX_NAME_BYTES || name.contains(char::is_control) {
        return Err(format!("a name has 1 to {MAX_NAME_BYTES} bytes and no control characters"));
    }
    Ok(())
}

pub(crate) fn check_address(address: &str) -> Result<(), String> {
    let is_host = |host: &str| !host.is_empty() && !host.contains(|c: char| c == '/' || c.is_whitespace());
    match address.rsplit_once(':') {
        Some((host, port)) if is_host(host) && port.parse::<u16>().is_ok_and(|port| port > 0) => Ok(()),
        _ => Err(format!("{address:?} is not HOST:PORT")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_saved_file_names_only_the_limits_that_were_changed() {
        let address = "127.0.0.1:7400".parse().unwrap();
        let mut config = Config::new(KernelId::default(), "k", address, address);
        config.limits.peer_outbox_entries = 10;
        let text = toml::to_string(&config).unwrap();
        assert!(text.ends_with("[limits]\npeer_outbox_entries = 10\n"), "{text}");
        assert_eq!(toml::from_str::<Config>(&text).unwrap(), config);
    }
}
