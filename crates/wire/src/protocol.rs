//! Versions of the peer protocol. The two ends of a connection agree on one in its TLS handshake, by ALPN.

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug)]
pub enum Protocol {
    /// Since release 0.6.
    V3 = 3,
}

impl Protocol {
    pub const NEWEST: Self = Self::V3;
    /// In the order of preference.
    pub const ALL: [Self; 1] = [Self::V3];

    pub fn alpn_name(self) -> Vec<u8> {
        format!("vatkeep/{}", self as u16).into_bytes()
    }

    /// The name for a connection that its dialler only offers. The other end greets first if it has a use for it, and
    /// otherwise hangs up.
    pub fn offer_name(self) -> Vec<u8> {
        format!("vatkeep-offer/{}", self as u16).into_bytes()
    }

    /// The version for the name that a TLS handshake chose, and whether that was an offer's.
    pub fn agreed(alpn_name: &[u8]) -> Option<(Self, bool)> {
        let named = |name: fn(Self) -> Vec<u8>| Self::ALL.into_iter().find(|it| name(*it) == alpn_name);
        let offered = named(Self::offer_name);
        Some((offered.or(named(Self::alpn_name))?, offered.is_some()))
    }
}
