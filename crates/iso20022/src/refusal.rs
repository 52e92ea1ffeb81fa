//! Why a message was not taken, and the admi.002 that says so.

use serde::Deserialize;
use vatkeep_client::{Code, Effect, Error};

use crate::{values, xml::Writer};

pub type Result<T, E = Refusal> = std::result::Result<T, E>;

#[derive(Clone, Debug)]
pub struct Refusal {
    /// HTTP's.
    pub status: u16,
    /// One of ISO's reason codes.
    pub code: &'static str,
    pub text: String,
}

/// The data of a shipped vat's error.
#[derive(Deserialize)]
struct Data {
    code: String,
    repeat: bool,
}

pub fn bank_code(error: &Error) -> Option<String> {
    Some(error.data.as_ref()?.decode::<Data>().ok()?.code)
}

impl Refusal {
    pub const TRY_AGAIN: u16 = 503;

    pub fn new(status: u16, code: &'static str, text: impl Into<String>) -> Self {
        Self { status, code, text: text.into() }
    }

    pub fn malformed(text: impl Into<String>) -> Self {
        Self::new(400, "FF01", text)
    }

    /// Of a sound message that cannot be carried out.
    pub fn unfit(code: &'static str, text: impl Into<String>) -> Self {
        Self::new(422, code, text)
    }

    pub fn for_now(text: impl Into<String>) -> Self {
        Self::new(Self::TRY_AGAIN, "AB07", text)
    }

    /// For a failure after the bank has taken the message, which only the bank's own answer may refuse.
    pub fn in_doubt(self) -> Self {
        Self::for_now(self.text)
    }

    pub fn write(&self, message_id: Option<&str>) -> String {
        Writer::document("admi.002.001.01", "admi.002.001.01", |out| {
            out.leaf("RltdRef/Ref", message_id.unwrap_or("NOTPROVIDED"));
            out.nest("Rsn", |out| {
                out.leaf("RjctgPtyRsn", self.code);
                out.leaf("RjctnDtTm", &values::show_time(values::now_ms()));
                out.prose("RsnDesc", &self.text, 350);
            });
        })
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        let data = error.data.as_ref().and_then(|it| it.decode::<Data>().ok());
        match data {
            // Whatever its code, the call may have run.
            _ if error.effect == Effect::InDoubt => Self::for_now(error.message),
            Some(Data { repeat: true, .. }) => Self::for_now(error.message),
            Some(Data { code, .. }) => {
                let (status, iso) = match &code[..] {
                    "id_used" | "paid_before" => (409, "AM05"),
                    "too_old" => (410, "DT01"),
                    "too_large" => (413, "FF01"),
                    "no_payment" => (422, "NOOR"),
                    "exceeds_payment" => (422, "AM09"),
                    "not_allowed" => (403, "AG01"),
                    _ => (422, "NARR"),
                };
                Self::new(status, iso, format!("{code}: {}", error.message))
            }
            None => match error.code {
                Code::Threw | Code::BadArguments => Self::unfit("NARR", error.message),
                Code::Revoked | Code::UrlRevoked | Code::UnknownUrl | Code::NoSuchMethod => Self::new(
                    403,
                    "AG01",
                    format!("the bank refuses the worker's reference: {}", error.message),
                ),
                _ => Self::for_now(error.message),
            },
        }
    }
}
