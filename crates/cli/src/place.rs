//! Where one copy of a kernel runs: a host, and three ports in a row for peers, clients and the other copies.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use vatkeep_node::CopyMember;

pub const DEFAULT_PORT: u16 = 7400;
pub const PORTS: u16 = 3;

#[derive(Clone, derive_more::Display)]
#[display("{host}:{port}")]
pub struct Place {
    /// In brackets, if it is an IPv6 address.
    pub host: String,
    pub port: u16,
}

impl Place {
    pub fn new(host: &str, port: u16) -> Result<Self> {
        ensure!((1..=u16::MAX - PORTS).contains(&port), "port {port} cannot be used, with the two after it");
        let host = host.trim();
        if let Ok(ip) = host.trim_matches(['[', ']']).parse::<Ipv6Addr>() {
            return Ok(Self { host: format!("[{ip}]"), port });
        }
        ensure!(vatkeep_node::is_host(host), "{host:?} is not a host name or an IP address");
        Ok(Self { host: host.to_ascii_lowercase(), port })
    }

    /// The host may be a name or lie behind a translator, so any but loopback means every interface.
    pub fn listen_ip(&self) -> IpAddr {
        match self.host.trim_matches(['[', ']']).parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ if self.host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        }
    }

    pub fn is_loopback(&self) -> bool {
        self.listen_ip().is_loopback()
    }

    pub fn listen_for_peers(&self) -> SocketAddr {
        (self.listen_ip(), self.port).into()
    }

    /// Without TLS, only the same machine may be a client.
    pub fn listen_for_clients(&self, tls: bool) -> SocketAddr {
        let ip = Some(self.listen_ip()).filter(|ip| tls || ip.is_loopback());
        (ip.unwrap_or(Ipv4Addr::LOCALHOST.into()), self.port + 1).into()
    }

    pub fn listen_for_copies(&self) -> SocketAddr {
        (self.listen_ip(), self.port + 2).into()
    }

    pub fn client_url(&self, tls: bool) -> String {
        if tls {
            format!("https://{}:{}", self.host, self.port + 1)
        } else {
            format!("http://{}", self.listen_for_clients(tls))
        }
    }

    pub fn gives_client_url(&self, url: &str) -> bool {
        [false, true].into_iter().any(|tls| self.client_url(tls) == url)
    }

    pub fn of_copy(copy: &CopyMember) -> Option<Self> {
        let Self { host, port } = copy.address.parse().ok()?;
        Some(Self { host, port: port.checked_sub(2)? })
    }

    pub fn copy(&self, number: u64, tls: bool) -> CopyMember {
        CopyMember {
            number,
            address: format!("{}:{}", self.host, self.port + 2),
            client_url: self.client_url(tls),
        }
    }
}

impl FromStr for Place {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parts = text.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
        let (host, port) = parts.with_context(|| format!("{text:?} is not HOST:PORT"))?;
        Self::new(host, port)
    }
}
