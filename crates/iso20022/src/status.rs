//! The pacs.002: how a payment stands, and a core's verdict on one.

use uuid::Uuid;
use vatkeep_client::{
    cores::{CorePayment, State, Verdict},
    payments::{Payment, PaymentOutcome},
};

use crate::{
    message::{Kind, Message, References},
    refusal::{Refusal, Result},
    values::{self, Money},
    xml::{Element, pieces},
};

const ACCEPTED: [&str; 5] = ["ACCP", "ACTC", "ACSP", "ACSC", "ACCC"];
/// The bank's limits.
const MOST_CODE_BYTES: usize = 35;
const MOST_REASON_BYTES: usize = 256;

/// ISO's code for each of the bank's and the escrow's.
fn iso_code(code: &str) -> Option<&str> {
    Some(match code {
        "expired" | "timed_out" => "AB01",
        "no_bank" | "no_core" => "CNOR",
        "insufficient_funds" => "AM04",
        "over_cap" | "over_limit" | "over_account_limit" | "overflow" => "AM23",
        "screened" => "RR04",
        "cancelled" | "by_operator" => "DS02",
        "not_allowed" => "AG01",
        "frozen" | "account_closed" | "no_account" | "hold_lost" | "busy" | "declined" => "ED05",
        "ledger_unavailable" | "refunded_before" => "ED05",
        _ => return None,
    })
}

fn is_iso_code(code: &str) -> bool {
    code.len() == 4 && code.bytes().all(|it| it.is_ascii_uppercase() || it.is_ascii_digit())
}

/// The two elements that can hold a reason's code, and how many characters each takes.
const PLACES: [(&str, usize); 2] = [("Rsn/Cd", 4), ("Rsn/Prtry", 35)];

/// The element that has a code, the code there, and its text. A bank of 3ff6ef27 does not say which are a core's,
/// but its own and the escrow's always have a reason.
fn read_reason<'a>(code: &'a str, reason: Option<&'a str>, by_core: bool) -> (&'static str, &'a str, String) {
    let (first, rest) = reason.and_then(|it| it.split_once('\n')).unwrap_or_default();
    for (path, most) in PLACES {
        let spelt = first.strip_prefix(path).and_then(|it| it.strip_prefix(' '));
        if let Some(whole) = spelt.filter(|it| it.starts_with(code) && values::fits(it, most)) {
            return (path, whole, rest.to_owned());
        }
    }
    let text = reason.unwrap_or_default();
    match iso_code(code).filter(|_| reason.is_some() && !by_core) {
        Some(iso) => (PLACES[0].0, iso, format!("{code}: {text}")),
        None => (PLACES[usize::from(!is_iso_code(code))].0, code, text.to_owned()),
    }
}

/// A code that [`read_reason`] would change is spelt out in the first line of its reason.
fn write_reason(path: &str, whole: &str, text: &str) -> Verdict {
    let whole = &whole.replace('\n', " ");
    let code = &whole[..whole.floor_char_boundary(MOST_CODE_BYTES)];
    let plain = declined(String::new(), code, text);
    let (read_path, read_code, _) = read_reason(code, Some(text), false);
    if (read_path, read_code) == (path, whole) {
        plain
    } else {
        declined(String::new(), code, &format!("{path} {whole}\n{text}"))
    }
}

/// A payment's ID in 35 characters, which is the same in each message about it.
pub fn system_reference(id: &str) -> String {
    match Uuid::try_parse(id) {
        _ if values::fits(id, 35) => id.to_owned(),
        Ok(uuid) => uuid.simple().to_string(),
        Err(_) => crate::message::lasting_id(&[id]),
    }
}

#[derive(Default)]
pub struct Status<'a> {
    /// `None` if it is not known.
    pub state: Option<State>,
    pub code: Option<&'a str>,
    pub reason: Option<&'a str>,
    pub by_core: bool,
    pub id: Option<&'a str>,
    pub amount: Option<i64>,
}

impl<'a> Status<'a> {
    pub fn of(CorePayment { state, id, amount, code, reason, by_core, .. }: &'a CorePayment) -> Self {
        let (code, reason) = (code.as_deref(), reason.as_deref());
        Self { state: Some(*state), code, reason, by_core: *by_core, id: Some(id), amount: Some(*amount) }
    }

    pub fn of_outcome(Payment { outcome, id, amount, code, reason, .. }: &'a Payment) -> Self {
        let state = match outcome {
            PaymentOutcome::Committed => Some(State::Committed),
            PaymentOutcome::Refunded => Some(State::Released),
            _ => None,
        };
        let (code, reason) = (code.as_deref(), reason.as_deref());
        Self { state, code, reason, by_core: false, id: Some(id), amount: Some(*amount) }
    }

    /// Whether it would be written otherwise if its code were a core's.
    pub fn needs_author(&self) -> bool {
        self.code.is_some_and(|it| read_reason(it, self.reason, true) != read_reason(it, self.reason, false))
    }

    pub fn write(&self, money: &Money, about: &References) -> String {
        self.write_as((&Uuid::new_v4().simple().to_string(), values::now_ms()), money, about)
    }

    pub fn write_as(&self, header: (&str, u64), money: &Money, about: &References) -> String {
        let status = match self.state {
            Some(State::Committed) => "ACSC",
            Some(State::Released) => "RJCT",
            Some(State::Accepted) => "ACSP",
            _ => "PDNG",
        };
        let code = self.code.or((status == "RJCT").then_some("ED05"));
        Kind::Status.write(
            header,
            |_| {},
            |out| {
                about.write_as_original(out);
                out.leaf("TxSts", status);
                if let Some(code) = code {
                    out.nest("StsRsnInf", |out| {
                        let (path, shown, text) = read_reason(code, self.reason, self.by_core);
                        out.prose(path, shown, 35);
                        pieces(&text, 105).for_each(|it| out.leaf("AddtlInf", it));
                    });
                }
                out.maybe("ClrSysRef", &self.id.map(system_reference));
                if let Some(amount) = self.amount.filter(|it| *it > 0 && Money::can_show(*it)) {
                    out.nest("OrgnlTxRef", |out| {
                        money.write(out, "IntrBkSttlmAmt", amount);
                        out.maybe("IntrBkSttlmDt", &about.day.map(|it| it.show()));
                    });
                }
            },
        )
    }
}

pub fn declined(key: String, code: &str, reason: &str) -> Verdict {
    let reason = &reason[..reason.floor_char_boundary(MOST_REASON_BYTES)];
    Verdict { key, code: Some(code.to_owned()), reason: (!reason.is_empty()).then(|| reason.to_owned()) }
}

/// It has no key yet. A status of the group counts if the transaction has none.
pub fn verdict(message: &Message) -> Result<Verdict> {
    let places = [(message.transaction()?, "TxSts"), (message.body.find("OrgnlGrpInfAndSts")?, "GrpSts")];
    let (mut statuses, mut reasons) = (Vec::new(), Vec::<&Element>::new());
    for (place, name) in places.into_iter().filter_map(|(place, name)| Some((place?, name))) {
        statuses.extend(place.text_at(name)?);
        reasons.extend(place.all("StsRsnInf"));
    }
    if !statuses.is_empty() && statuses.iter().all(|it| ACCEPTED.contains(it)) {
        return Ok(Verdict::default());
    }
    if statuses.first() != Some(&"RJCT") {
        let (said, accepted) = (statuses.join(" and "), ACCEPTED.join(", "));
        return Err(Refusal::unfit(
            "FF01",
            format!("a verdict is RJCT or one of {accepted}, not `{said:.20}`"),
        ));
    }
    let text =
        Vec::from_iter(reasons.iter().flat_map(|it| it.all("AddtlInf")).map(|it| &it.text[..])).join(" ");
    for (reason, (path, most)) in reasons.iter().flat_map(|it| PLACES.map(|place| (it, place))) {
        if let Some(code) = values::identifier(reason, path)? {
            // A code that is too long for ISO's list is its sender's own.
            return Ok(write_reason(
                if values::fits(&code, most) { path } else { PLACES[1].0 },
                &code,
                &text,
            ));
        }
    }
    Ok(write_reason(PLACES[0].0, "MS03", &text))
}
