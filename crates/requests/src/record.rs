//! The record of actions, and the names that it and listings give to URLs.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use vatkeep_abi::Time;
use vatkeep_wire::{KernelId, Token};

/// The first action after a restore.
pub const RESTORED: &str = "start on a backup or a copy of the store";
/// Comes before the IDs of URLs that a remote operator has been given.
pub const SHOWN: &str = "was shown ";
/// Comes before the IDs of URLs that had already ended when they were to be taken back.
pub const ENDED: &str = "let no restore revive ";
/// Comes before the IDs of URLs that were taken back with all that was made with them.
pub const ENDED_SOURCES: &str = "take back what was made with ";
/// Comes before the IDs of URLs that were spared, or whose descendants were, when their source was taken back.
pub const KEPT: &str = "make an exception of ";
/// Comes before the key of an operator who may have been given a lower role that a restore has hidden.
pub const LOWERED: &str = "find that a lower role may have left URLs with ";
/// Comes before an operator's key, the number of its changes and its role, if nothing outside the store lists those changes.
pub const UNLISTED: &str = "find no list of the earlier roles of ";
/// Comes before an operator's key and the number of its changes, once all that they had has been taken back or kept.
pub const SETTLED: &str = "settle the URLs of ";
/// These come before the number of an object that only another backup may have, and the rest of what closes it there.
pub const SHARED_LOST: &str = "share the lost object ";
pub const CLOSED_LOST: &str = "close the lost object ";
/// These come before an object's number.
pub const SHARED: &str = "share object ";
pub const CLOSED: &str = "close the reference to object ";
pub const REOPENED: &str = "reopen the reference to object ";

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Action {
    /// From 1, with no gaps.
    pub id: u64,
    pub at: Time,
    /// This and the hash are empty from a kernel before 0.6.
    #[serde(default)]
    pub by: String,
    pub what: String,
    /// Of this action and all before it.
    #[serde(default)]
    pub hash: String,
}

/// The last action of a record. The default is that of an empty one.
#[derive(Clone, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub struct Head {
    pub id: u64,
    pub hash: String,
}

impl Head {
    /// Moves on to the next action. `docs/reference/audit.md` specifies the hash.
    pub fn append(&mut self, at: Time, by: String, what: String) -> Action {
        self.id += 1;
        let mut hasher = blake3::Hasher::new();
        for part in [&self.hash, &self.id.to_string(), &at.0.to_string(), &by, &what] {
            hasher.update(&(part.len() as u64).to_be_bytes()).update(part.as_bytes());
        }
        self.hash = hasher.finalize().to_string();
        Action { id: self.id, at, by, what, hash: self.hash.clone() }
    }
}

/// Names a URL without giving its use: the token's first three bytes, by which its row is found, and five of its hash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct UrlId(pub u64);

impl UrlId {
    const HASH_BITS: u32 = 40;

    pub fn of(token: Token) -> Self {
        let word = |bytes: &[u8]| u64::from_be_bytes(*bytes.first_chunk().expect("both are longer"));
        let hash = word(blake3::hash(&token.0).as_bytes()) >> (64 - Self::HASH_BITS);
        Self(word(&token.0) >> Self::HASH_BITS << Self::HASH_BITS | hash)
    }

    /// Where it is in a listing. Several URLs may share a place.
    pub fn place(self) -> u64 {
        self.0 >> Self::HASH_BITS
    }

    /// The least token at a place, unless that is past the last.
    pub fn first_at(place: u64) -> Option<Token> {
        place.checked_mul(1 << Self::HASH_BITS).map(|id| Self(id).stand_in())
    }

    /// Takes the place of a root's token in an operator's own requests, and means nothing in any other.
    pub fn stand_in(self) -> Token {
        Token((u128::from(self.0) << 64).to_be_bytes())
    }
}

impl fmt::Display for UrlId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "url:{:016x}", self.0)
    }
}

impl FromStr for UrlId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let digits = text.strip_prefix("url:").filter(|digits| digits.len() == 16);
        let id = digits.and_then(|digits| u64::from_str_radix(digits, 16).ok());
        id.map(Self).ok_or("a URL's ID is `url:` and 16 hex digits")
    }
}

impl From<UrlId> for String {
    fn from(id: UrlId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for UrlId {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct UrlInfo {
    pub id: UrlId,
    /// `root`, `object`, `promise`, `broken`, `lost` or `revoked`.
    pub kind: String,
    /// The local ID of the object or promise.
    pub local: Option<u64>,
    pub vat: Option<String>,
    pub peer: Option<KernelId>,
    /// `None` if it is pinned or revoked.
    pub lease_s: Option<u64>,
    /// It was pinned after a backup that has been restored.
    #[serde(default)]
    pub is_recalled: bool,
}

/// Cuts short each run of 32 or more hex digits after `prefix`, as in a URL, a shared reference or a recovery key.
pub fn without_secrets(mut text: &str, prefix: &str) -> String {
    const SHOWN: usize = 6;
    let mut safe = String::with_capacity(text.len());
    while let Some(start) = text.find(|c: char| c.is_ascii_hexdigit()) {
        let (before, rest) = text.split_at(start);
        let (run, after) = rest.split_at(rest.find(|c: char| !c.is_ascii_hexdigit()).unwrap_or(rest.len()));
        safe += before;
        let is_secret = run.len() >= 32 && safe.ends_with(prefix);
        safe.extend(if is_secret { [&run[..SHOWN], "…"] } else { [run, ""] });
        text = after;
    }
    safe + text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moving_text_between_the_fields_of_an_action_changes_its_hash() {
        let hash = |by: &str, what: &str| Head::default().append(Time(1), by.into(), what.into()).hash;
        assert_ne!(hash("ab", "c"), hash("a", "bc"));
    }

    #[test]
    fn a_token_is_cut_to_no_more_than_its_id_shows() {
        let token = Token([0xab; 16]);
        let (url, id) = (format!("é /v1/refs/{token}/pay 12"), UrlId::of(token));
        assert_eq!(without_secrets(&url, "/v1/refs/"), "é /v1/refs/ababab…/pay 12");
        assert_eq!(without_secrets(&token.to_string(), ""), "ababab…");
        assert_eq!(without_secrets(&token.to_string(), "/v1/refs/"), token.to_string());
        assert_eq!((id.to_string().parse(), id.place()), (Ok(id), 0xababab));
    }
}
