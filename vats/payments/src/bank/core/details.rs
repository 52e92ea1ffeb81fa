//! What a payment says of its customers, and the reference by which its settlement stands for that.

use vatkeep_sdk::prelude::*;

use crate::refusal;

/// In all its texts and its data.
const MOST_BYTES: usize = 8192;
/// A ledger knows it too, and reads the deadline before it.
const ENDING: &str = "~details";

#[record]
#[derive(Clone, PartialEq, Eq, Debug, Default)]
#[serde(deny_unknown_fields)]
pub struct Party {
    /// As its bank's core knows it, such as an IBAN.
    pub account: String,
    pub name: String,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug, Default)]
#[serde(deny_unknown_fields)]
pub struct Details {
    pub payer: Party,
    pub payee: Party,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub end_to_end_id: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub remittance: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data: Option<Bytes>,
    /// The ID of the payment that this one returns. Only `return_payment` sets it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub return_of: Option<String>,
}

/// The form that is sent, stored and hashed, so it may never change. An [`Origin`] follows it, unless it is *bare*.
#[derive(serde::Serialize, serde::Deserialize)]
struct Packed<'a>(#[serde(borrow)] [&'a str; 4], [Option<&'a str>; 3], Option<Data<'a>>);

#[derive(serde::Serialize, serde::Deserialize)]
struct Data<'a>(#[serde(with = "serde_bytes")] &'a [u8]);

impl Packed<'_> {
    fn check(&self) -> Result<()> {
        let Self(parties @ [payer, _, payee, _], [end_to_end_id, remittance, return_of], data) = self;
        ensure!(!payer.is_empty() && !payee.is_empty(), "details need both accounts");
        ensure!(return_of.map_or(0, str::len) <= crate::MAX_ID_BYTES, "`return_of` is no ID");
        let texts = parties.iter().chain(end_to_end_id).chain(remittance).map(|text| text.len());
        match texts.sum::<usize>() + data.as_ref().map_or(0, |it| it.0.len()) {
            0..=MOST_BYTES => Ok(()),
            bytes => {
                Err(refusal("too_large", format!("details have at most {MOST_BYTES} bytes, not {bytes}")))
            }
        }
    }
}

/// Tells the paying bank from any other. It is hashed with the details, so two banks' orders never have the same terms.
pub(super) type Origin = [u8; 8];

pub(super) fn own_origin() -> Origin {
    crate::digest(&vatkeep_sdk::address()).to_le_bytes()
}

/// The bare part of details that are sound, and their origin.
pub(super) fn split_origin(packed: &[u8]) -> (&[u8], Option<Origin>) {
    let origin = crate::parts::unpack_first::<Packed>(packed).1;
    (&packed[..packed.len() - origin.len()], origin.try_into().ok())
}

impl Details {
    /// They are bare.
    pub(super) fn pack(&self) -> Result<Bytes> {
        let Self { payer, payee, end_to_end_id, remittance, data, return_of } = self;
        let packed = Packed(
            [&payer.account, &payer.name, &payee.account, &payee.name],
            [end_to_end_id, remittance, return_of].map(Option::as_deref),
            data.as_deref().map(|it| Data(it)),
        );
        packed.check().map(|()| super::pack(&packed))
    }

    /// For what another bank has packed.
    pub(super) fn are_sound(packed: &[u8], may_have_origin: bool) -> bool {
        let fits = |rest: &[u8]| rest.is_empty() || may_have_origin && rest.len() == size_of::<Origin>();
        matches!(postcard::take_from_bytes::<Packed>(packed), Ok((it, rest)) if fits(rest) && it.check().is_ok())
    }

    pub(super) fn unpack(packed: &[u8]) -> Self {
        let Packed([payer, payer_name, payee, payee_name], texts, data) = super::unpack(packed);
        let party = |account: &str, name: &str| Party { account: account.to_owned(), name: name.to_owned() };
        let [end_to_end_id, remittance, return_of] = texts.map(|it| it.map(str::to_owned));
        let (payer, payee, data) =
            (party(payer, payer_name), party(payee, payee_name), data.map(|it| Bytes::from(it.0)));
        Self { payer, payee, end_to_end_id, remittance, data, return_of }
    }
}

/// The first half of a BLAKE3 hash.
pub(super) type Hash = (u64, u64);

pub(super) fn hash_of(bytes: &[u8]) -> Hash {
    split(u128::from_be_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("it has 32 bytes")))
}

fn split(number: u128) -> Hash {
    ((number >> 64) as u64, number as u64)
}

pub(super) fn parse_hash(digits: &str) -> Option<Hash> {
    u128::from_str_radix(digits, 16).ok().filter(|_| digits.len() == 32).map(split)
}

/// The escrow keeps it, both lines show it, and every recovery gives it back.
pub(super) fn reference((high, low): Hash, Time(deadline): Time) -> String {
    format!("{high:016x}{low:016x}~{deadline}{ENDING}")
}

pub(super) fn parse_reference(reference: &str) -> Option<(Hash, Time)> {
    let (hash, deadline) = reference.strip_suffix(ENDING)?.split_once('~')?;
    Some((parse_hash(hash)?, Time(deadline.parse().ok()?)))
}

pub(in crate::bank) fn check_reference(reference: Option<&str>) -> Result<()> {
    ensure!(!reference.is_some_and(|it| it.ends_with(ENDING)), "a reference cannot end in `{ENDING}`");
    Ok(())
}
