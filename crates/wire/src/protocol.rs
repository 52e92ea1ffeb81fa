//! Versions of the peer protocol. The two ends of a connection agree on one in its TLS handshake, by ALPN.
//!
//! A version only adds frames and entries. An outbox holds only entries of the first, and anything later is made as it
//! is sent, so a peer may come back with another version at any time.

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug)]
pub enum Protocol {
    /// What a peer that offers no version speaks.
    V1 = 1,
    /// Adds [`crate::Entry::Expired`], and the frames `Known`, `Timed` and `Echo`.
    V2,
}

impl Protocol {
    pub const NEWEST: Self = Self::V2;
    /// In the order of preference.
    pub const ALL: [Self; 2] = [Self::V2, Self::V1];

    pub fn alpn_name(self) -> Vec<u8> {
        format!("vatkeep/{}", self as u16).into_bytes()
    }

    /// The name for a connection that its dialler only offers. The other end greets first if it has a use for it, and
    /// otherwise hangs up.
    pub fn offer_name(self) -> Vec<u8> {
        format!("vatkeep-offer/{}", self as u16).into_bytes()
    }

    /// The version for the name that a TLS handshake chose, if it chose one, and whether that was an offer's.
    pub fn agreed(alpn_name: Option<&[u8]>) -> (Self, bool) {
        let named =
            |name: fn(Self) -> Vec<u8>| Self::ALL.into_iter().find(|it| Some(&name(*it)[..]) == alpn_name);
        let offered = named(Self::offer_name);
        (offered.or(named(Self::alpn_name)).unwrap_or(Self::V1), offered.is_some())
    }
}
