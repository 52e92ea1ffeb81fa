//! Where one copy of a kernel listens for clients.

use std::{fmt, net::SocketAddr, str::FromStr};

use vatkeep_api::{Code, Error};

/// Read from `http://HOST:PORT`, `https://HOST:PORT`, `HOST:PORT` or a whole capability URL.
#[derive(Clone, PartialEq, Eq, Hash, Debug)]
pub struct Address {
    pub(crate) tls: bool,
    /// An IPv6 address is in brackets.
    pub(crate) host: String,
    pub(crate) port: u16,
    pub(crate) admin: Option<crate::Admin>,
}

impl Address {
    /// Has requests go by way of `admin`, in its operator's name.
    #[must_use]
    pub fn through(self, admin: &crate::Admin) -> Self {
        Self { admin: Some(admin.clone()), ..self }
    }

    pub(crate) fn bare_host(&self) -> &str {
        self.host.trim_matches(['[', ']'])
    }
}

impl FromStr for Address {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        // The text may hold a token, so the message does not repeat it.
        let bad = || {
            Error::refused(Code::BadRequest, "a kernel's address is http://HOST:PORT or https://HOST:PORT")
        };
        let uri: http::Uri = text.trim().parse().map_err(|_| bad())?;
        let (tls, default_port) = match uri.scheme_str() {
            Some("https") => (true, Some(443)),
            Some("http") => (false, Some(80)),
            None => (false, None),
            Some(_) => return Err(bad()),
        };
        let host = uri.host().filter(|host| !host.is_empty()).ok_or_else(bad)?;
        let names_no_port = uri.authority().is_some_and(|authority| authority.as_str() == host);
        let port = if names_no_port { default_port } else { uri.port_u16() }.ok_or_else(bad)?;
        Ok(Self { tls, host: host.to_owned(), port, admin: None })
    }
}

/// Plain HTTP at this socket address.
impl From<SocketAddr> for Address {
    fn from(socket: SocketAddr) -> Self {
        let host = if socket.is_ipv6() { format!("[{}]", socket.ip()) } else { socket.ip().to_string() };
        Self { tls: false, host, port: socket.port(), admin: None }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}://{}:{}", if self.tls { "https" } else { "http" }, self.host, self.port)
    }
}
