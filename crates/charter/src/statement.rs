//! What can be signed. A digest covers a statement's postcard encoding, so variants and fields keep their order for ever.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use serde::{Deserialize, Serialize};
use vatkeep_wire::KernelId;

use crate::{Digest, PublicKey, Signature, Signer};

const MOST_GOVERNORS: usize = 32;
/// The governors that leave, those that come, and those of a rival appointment.
const MOST_SIGNATURES: usize = 3 * MOST_GOVERNORS;
const MOST_ADDRESSES: usize = 16;
const MOST_ADDRESS_BYTES: usize = 260;
const MOST_KEYS: usize = 64;

/// One entry of a roster, which is also that member's card.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// Outlasts the name, the keys and the addresses.
    pub id: KernelId,
    pub name: String,
    /// Two while a key is being replaced. With none, the member is locked out but keeps its references.
    pub keys: Vec<PublicKey>,
    /// `HOST:PORT` of each copy's peer port. All are dialled at once, and the one that leads answers. With none,
    /// the member is never dialled.
    pub addresses: Vec<String>,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Governors {
    /// How many must sign.
    pub quorum: u32,
    /// By name.
    pub keys: BTreeMap<String, PublicKey>,
    /// The address of the directory vat that they provide.
    pub directory: Option<String>,
}

/// Governors read the name, so a change does nothing unless the ID has that name.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Subject {
    pub id: KernelId,
    pub name: String,
}

/// A member that speaks for itself, with a key that descends from its admission of this generation.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Author {
    pub id: KernelId,
    pub generation: u32,
    pub key: PublicKey,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Change {
    /// Term 0, and admissions of generation 0.
    Found {
        governors: Governors,
        members: Vec<Member>,
    },
    /// Ends the power of earlier governors. Of their decisions, only those that it `upholds` still count.
    Appoint {
        term: u32,
        governors: Governors,
        upholds: BTreeSet<Digest>,
    },
    /// A later generation replaces all the keys and addresses of earlier ones. Its drafter had `seen` this many of the member's own changes.
    Admit {
        member: Member,
        generation: u32,
        seen: u32,
        withdrawn: BTreeSet<PublicKey>,
    },
    Suspend {
        member: Subject,
    },
    /// It ends only the suspensions that it names, so a replay cannot end a later one.
    Reinstate {
        member: Subject,
        lifts: BTreeSet<Digest>,
    },
    Expel {
        member: Subject,
    },
    /// The new key signs too, so no member can claim another's.
    AddKey {
        by: Author,
        key: PublicKey,
    },
    /// Of the keys that the `withdrawn` ones have added, only the `heirs` stand. The addresses count while their author's key does.
    Revise {
        by: Author,
        version: u32,
        addresses: Vec<String>,
        withdrawn: BTreeSet<PublicKey>,
        heirs: BTreeSet<PublicKey>,
    },
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Statement {
    /// Only a founding has none.
    pub network: Option<Digest>,
    /// Tells apart two decisions that say the same.
    pub nonce: u32,
    pub change: Change,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signed {
    pub statement: Statement,
    #[serde(default)]
    pub signatures: BTreeMap<PublicKey, Signature>,
}

impl Statement {
    pub fn digest(&self) -> Digest {
        let bytes = postcard::to_stdvec(self).expect("it is plain data");
        Digest(blake3::derive_key("vatkeep charter statement 1", &bytes))
    }
}

fn message(digest: Digest) -> Vec<u8> {
    [&b"vatkeep charter\n"[..], &digest.0].concat()
}

impl Signed {
    /// With no signature yet.
    pub fn new(network: Option<Digest>, nonce: u32, change: Change) -> Self {
        Self { statement: Statement { network, nonce, change }, signatures: BTreeMap::new() }
    }

    pub fn change(&self) -> &Change {
        &self.statement.change
    }

    pub fn signed_by(mut self, key: &dyn Signer) -> Self {
        self.signatures.insert(key.public(), key.sign(&message(self.statement.digest())));
        self
    }

    pub fn has_true_signatures(&self) -> bool {
        let message = message(self.statement.digest());
        self.signatures.iter().all(|(key, signature)| key.verifies(&message, signature))
    }

    /// Bounds what one member can make every kernel store, and refuses governors who could never act.
    pub fn check_form(&self) -> Result<(), String> {
        let require = |holds: bool, problem: String| holds.then_some(()).ok_or(problem);
        let most = if self.change().author().is_some() { 2 } else { MOST_SIGNATURES };
        require(self.signatures.len() <= most, format!("it has over {most} signatures"))?;
        if let Some(Governors { quorum, keys, .. }) = self.change().governors() {
            let count = keys.len();
            require(count <= MOST_GOVERNORS, format!("a network has at most {MOST_GOVERNORS} governors"))?;
            require(BTreeSet::from_iter(keys.values()).len() == count, "two governors have one key".into())?;
            let problem = format!("the quorum must be from 1 to the number of governors, which is {count}");
            require((1..=count).contains(&(*quorum as usize)), problem)?;
        }
        if let Change::Revise { addresses, withdrawn, heirs, .. } = self.change() {
            require(
                addresses.len() <= MOST_ADDRESSES
                    && addresses.iter().all(|it| it.len() <= MOST_ADDRESS_BYTES),
                format!(
                    "a member has at most {MOST_ADDRESSES} addresses, of {MOST_ADDRESS_BYTES} bytes each"
                ),
            )?;
            let problem = format!("withdraw at most {MOST_KEYS} keys at once");
            require(withdrawn.len().max(heirs.len()) <= MOST_KEYS, problem)?;
        }
        Ok(())
    }
}

impl Governors {
    /// The names of those whose signatures it bears, true or not.
    pub fn among<'a>(&'a self, signed: &Signed) -> Vec<&'a str> {
        let signers = self.keys.iter().filter(|(_, key)| signed.signatures.contains_key(key));
        signers.map(|(name, _)| name.as_str()).collect()
    }

    pub fn have_passed(&self, signed: &Signed) -> bool {
        self.keys.values().filter(|key| signed.signatures.contains_key(key)).count() >= self.quorum as usize
    }
}

impl Change {
    pub fn governors(&self) -> Option<&Governors> {
        match self {
            Self::Found { governors, .. } | Self::Appoint { governors, .. } => Some(governors),
            _ => None,
        }
    }

    pub(crate) fn term(&self) -> Option<u32> {
        match self {
            Self::Found { .. } => Some(0),
            Self::Appoint { term, .. } => Some(*term),
            _ => None,
        }
    }

    pub fn author(&self) -> Option<Author> {
        match self {
            Self::AddKey { by, .. } | Self::Revise { by, .. } => Some(*by),
            _ => None,
        }
    }

    /// The one member that it is about.
    pub fn member(&self) -> Option<KernelId> {
        match self {
            Self::Admit { member, .. } => Some(member.id),
            Self::Suspend { member } | Self::Reinstate { member, .. } | Self::Expel { member } => {
                Some(member.id)
            }
            _ => self.author().map(|by| by.id),
        }
    }

    /// Whether it is a decision of governors about a member.
    pub(crate) fn is_decision(&self) -> bool {
        self.term().is_none() && self.author().is_none()
    }

    /// The cards that it admits, and their generation.
    pub fn cards(&self) -> (&[Member], u32) {
        match self {
            Self::Found { members, .. } => (members, 0),
            Self::Admit { member, generation, .. } => (std::slice::from_ref(member), *generation),
            _ => (&[], 0),
        }
    }

    /// Those that may speak because of it.
    pub(crate) fn new_authors(&self) -> Vec<Author> {
        if let Self::AddKey { by, key } = *self {
            return vec![Author { key, ..by }];
        }
        let (cards, generation) = self.cards();
        cards.iter().flat_map(|it| it.keys.iter().map(|&key| Author { id: it.id, generation, key })).collect()
    }
}

fn list<T: ToString>(items: impl IntoIterator<Item = T>) -> String {
    format!("[{}]", Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(", "))
}

impl fmt::Display for Member {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({}) at {} with {}", self.name, self.id, list(&self.addresses), list(&self.keys))
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.name, self.id)
    }
}

impl fmt::Display for Governors {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let keys = list(self.keys.iter().map(|(name, key)| format!("{name}={key}")));
        write!(f, "any {} of {keys}", self.quorum)?;
        self.directory.iter().try_for_each(|directory| write!(f, ", with the directory {directory}"))
    }
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Found { governors, members } => {
                write!(f, "found a network of {}, governed by {governors}", members.len())
            }
            Self::Appoint { term, governors, .. } => write!(f, "appoint for term {term} {governors}"),
            Self::Admit { member, generation, withdrawn, .. } => {
                let verb = if *generation == 0 { "admit" } else { "replace every key of the member" };
                write!(f, "{verb} {member}")?;
                withdrawn.first().map_or(Ok(()), |_| write!(f, ", and withdraw {}", list(withdrawn)))
            }
            Self::Suspend { member } => write!(f, "suspend {member}"),
            Self::Reinstate { member, .. } => write!(f, "reinstate {member}"),
            Self::Expel { member } => write!(f, "expel {member} for good"),
            Self::AddKey { by, key } => write!(f, "add the key {key} to {}", by.id),
            Self::Revise { by, addresses, withdrawn, .. } if withdrawn.is_empty() => {
                write!(f, "move {} to {}", by.id, list(addresses))
            }
            Self::Revise { by, addresses, withdrawn, .. } => {
                write!(f, "withdraw {} from {} at {}", list(withdrawn), by.id, list(addresses))
            }
        }
    }
}
