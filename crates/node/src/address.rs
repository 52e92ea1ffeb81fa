//! Hosts, addresses and URLs as people type them.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use crate::Member;

/// A name, an IPv4 address, or an IPv6 address in brackets.
pub fn is_host(host: &str) -> bool {
    if let Some(inner) = host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
        return inner.parse::<Ipv6Addr>().is_ok();
    }
    let mut labels = host.strip_suffix('.').unwrap_or(host).split('.');
    let is_label = |label: &str| {
        !label.is_empty() && label.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c))
    };
    // The system's resolver reads these as addresses, some in octal.
    let is_number = |label: &str| match label.to_ascii_lowercase().strip_prefix("0x") {
        Some(digits) => digits.chars().all(|c| c.is_ascii_hexdigit()),
        None => label.chars().all(|c| c.is_ascii_digit()),
    };
    host.parse::<Ipv4Addr>().is_ok() || labels.clone().all(is_label) && !labels.all(is_number)
}

fn is_address(address: &str) -> bool {
    address.rsplit_once(':').is_some_and(|(host, port)| {
        port.parse::<u16>().is_ok_and(|port| port > 0)
            && (is_host(host) || address.parse::<SocketAddr>().is_ok())
    })
}

pub(crate) fn check_url(url: &str) -> Result<(), String> {
    let host = url.strip_prefix("http://").or(url.strip_prefix("https://"));
    // Client libraries keep only the host and port.
    match host.map(|host| host.trim_end_matches('/')) {
        Some(host) if is_host(host) || is_address(host) => Ok(()),
        _ => Err(format!("{url:?} is not http://HOST:PORT or https://HOST:PORT, with no path")),
    }
}

/// For a name or an address that is new. One member's mistake in a stored roster must not keep a kernel from starting.
pub fn check_member(member: &Member, before: Option<&Member>) -> anyhow::Result<()> {
    let Member { name, addresses, .. } = member;
    let is_kept = before.is_some_and(|before| before.name == *name);
    anyhow::ensure!(is_kept || name.trim() == name, "the name {name:?} begins or ends with a space");
    for address in addresses {
        anyhow::ensure!(
            is_address(address) || before.is_some_and(|before| before.addresses.contains(address)),
            "{address:?} is not HOST:PORT, with one name or IP address; IPv6 needs brackets"
        );
    }
    Ok(())
}
