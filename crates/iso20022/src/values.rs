//! Amounts, dates and identifiers, as XML Schema spells them.

use jiff::{Timestamp, civil::Date, tz::Offset};
use uuid::{Uuid, Variant};

use crate::{
    refusal::{Refusal, Result},
    xml::{Element, SPACE, Writer, is_char},
};

pub const DAY_MS: u64 = 86_400_000;
/// In an amount.
const MOST_DIGITS: usize = 18;

pub fn now_ms() -> u64 {
    Timestamp::now().as_millisecond() as u64
}

pub fn show_time(ms: u64) -> String {
    format!("{:.3}", Timestamp::from_millisecond(ms as i64).unwrap_or(Timestamp::MAX))
}

/// Days since the Unix epoch.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug)]
pub struct Day(pub u64);

impl Day {
    pub fn of(ms: u64) -> Self {
        Self(ms / DAY_MS)
    }

    pub fn start_ms(self) -> u64 {
        self.0 * DAY_MS
    }

    pub fn show(self) -> String {
        show_time(self.start_ms())[..10].to_owned()
    }
}

/// What follows a beginning of that shape, in which a 0 stands for any digit.
fn after<'a>(text: &'a str, shape: &str) -> Option<&'a str> {
    let (head, rest) = text.split_at_checked(shape.len())?;
    let fits = |(it, shape): (u8, u8)| if shape == b'0' { it.is_ascii_digit() } else { it == shape };
    head.bytes().zip(shape.bytes()).all(fits).then_some(rest)
}

fn is_zone(text: &str) -> bool {
    let offset = text.strip_prefix(['+', '-']).filter(|it| after(it, "00:00") == Some(""));
    matches!(text, "" | "Z") || offset.is_some_and(|it| it <= "14:00" && &it[3..] < "60")
}

/// A day before 1970 counts as its first.
fn day_and_rest(text: &str) -> Option<(Day, &str)> {
    let (text, rest) = (text, after(text, "0000-00-00")?);
    let date = text[..10].parse::<Date>().ok().filter(|it| it.year() > 0)?;
    let ms = Offset::UTC.to_timestamp(date.into()).map_or(i64::MAX, |it| it.as_millisecond());
    Some((Day::of(ms.max(0) as u64), rest))
}

pub fn is_time(text: &str) -> bool {
    let Some(rest) = after(text, "00:00:00") else { return false };
    let zone = match rest.strip_prefix('.') {
        Some(fraction) if after(fraction, "0").is_none() => return false,
        Some(fraction) => fraction.trim_start_matches(|it: char| it.is_ascii_digit()),
        None => rest,
    };
    (&text[..2] < "24" && &text[3..5] < "60" && &text[6..8] < "60"
        || &text[..8] == "24:00:00" && zone == rest)
        && is_zone(zone)
}

pub fn date(text: &str) -> Option<Day> {
    day_and_rest(text.trim_matches(SPACE)).filter(|it| is_zone(it.1)).map(|it| it.0)
}

/// The day as it is written, whatever its zone.
pub fn date_time(text: &str) -> Option<Day> {
    let (day, rest) = day_and_rest(text.trim_matches(SPACE))?;
    rest.strip_prefix('T').is_some_and(is_time).then_some(day)
}

/// Of two that [`date_time`] takes. A core may drop a fraction of a second or a zone, or give the time in another zone.
pub fn is_one_time(one: &str, other: &str) -> bool {
    let second = |it: &str| it.parse::<Timestamp>().ok().map(|it| it.as_second());
    second(one).zip(second(other)).map_or(one[..19] == other[..19], |(one, other)| one == other)
}

pub fn fits(text: &str, most: usize) -> bool {
    (1..=most).contains(&text.chars().count()) && text.chars().all(is_char)
}

pub fn is_uetr(text: &str) -> bool {
    let is_random = |it: Uuid| it.get_version_num() == 4 && it.get_variant() == Variant::RFC4122;
    text.len() == 36 && !text.contains(char::is_uppercase) && Uuid::try_parse(text).is_ok_and(is_random)
}

/// By ISO 13616: its country's length and form, and its check digits.
pub fn is_iban(text: &str) -> bool {
    has_ibans_shape(text)
        && text.parse::<iban::Iban>().is_ok_and(|it| iban::IbanLike::electronic_str(&it) == text)
}

/// As much as a schema checks.
pub fn has_ibans_shape(text: &str) -> bool {
    let bytes = text.as_bytes();
    (5..=34).contains(&bytes.len())
        && bytes.iter().all(u8::is_ascii_alphanumeric)
        && bytes[..2].iter().all(u8::is_ascii_uppercase)
        && bytes[2..4].iter().all(u8::is_ascii_digit)
}

/// A field that may be left out. `what` is what it must be otherwise.
pub fn field<'a, T>(
    parent: &'a Element,
    path: &str,
    what: &str,
    read: impl FnOnce(&'a str) -> Option<T>,
) -> Result<Option<T>> {
    let Some(text) = parent.text_at(path)? else { return Ok(None) };
    read(text)
        .map(Some)
        .ok_or_else(|| Refusal::malformed(format!("`{path}` must be {what}, not `{text:.60}`")))
}

pub fn identifier(parent: &Element, path: &str) -> Result<Option<String>> {
    field(parent, path, "1 to 35 characters", |it| fits(it, 35).then(|| it.to_owned()))
}

pub fn day(parent: &Element, path: &str) -> Result<Option<Day>> {
    field(parent, path, "a date such as 2027-01-31", date)
}

/// Its sign, and its digits on each side of the point, without the zeros that say nothing.
pub struct Decimal<'a> {
    pub is_negative: bool,
    pub whole: &'a str,
    pub fraction: &'a str,
}

impl<'a> Decimal<'a> {
    pub fn parse(text: &'a str) -> Option<Self> {
        let text = text.trim_matches(SPACE);
        let digits = text.strip_prefix(['+', '-']).unwrap_or(text);
        let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        let mut all = whole.bytes().chain(fraction.bytes()).peekable();
        (all.peek().is_some() && all.all(|it| it.is_ascii_digit())).then_some(())?;
        let (whole, fraction) = (whole.trim_start_matches('0'), fraction.trim_end_matches('0'));
        Some(Self { is_negative: text.starts_with('-') && (whole, fraction) != ("", ""), whole, fraction })
    }
}

/// A ledger's currency, whose smallest unit it counts.
pub struct Money {
    pub currency: String,
    decimals: usize,
}

impl Money {
    pub fn of(currency: &str) -> Option<Self> {
        let decimals = iso_currency::Currency::from_code(currency)?.exponent()?.into();
        Some(Self { currency: currency.to_owned(), decimals })
    }

    /// Of an element that has no currency.
    pub fn count(&self, Element { name, text, .. }: &Element) -> Result<i64> {
        let (decimals, currency) = (self.decimals, &self.currency);
        let wrong = |code, why: &str| Refusal::unfit(code, format!("`{name}` is `{text:.40}`, which {why}"));
        let number = Decimal::parse(text).filter(|it| !it.is_negative);
        let Decimal { whole, fraction, .. } =
            number.ok_or_else(|| wrong("AM12", "is no amount such as 1234.56"))?;
        if fraction.len() > decimals {
            return Err(wrong("AM12", &format!("has a fraction of the smallest unit of {currency}")));
        }
        if whole.len() + decimals > MOST_DIGITS {
            return Err(wrong("AM02", "is too large"));
        }
        match format!("0{whole}{fraction:0<decimals$}").parse().expect("it has only digits, and few") {
            0 => Err(wrong("AM01", "is zero")),
            amount => Ok(amount),
        }
    }

    pub fn read(&self, amount: &Element) -> Result<i64> {
        match amount.attribute("Ccy") {
            Some(currency) if currency == self.currency => self.count(amount),
            other => {
                let (name, other) = (&amount.name, other.unwrap_or("no currency"));
                Err(Refusal::unfit(
                    "AM03",
                    format!("`{name}` is in {other:.20}, and the bank in {}", self.currency),
                ))
            }
        }
    }

    pub fn can_show(amount: i64) -> bool {
        amount.unsigned_abs() < 10_u64.pow(MOST_DIGITS as u32)
    }

    /// Without its sign.
    pub fn write(&self, out: &mut Writer, name: &str, amount: i64) {
        let mut digits = format!("{:01$}", amount.unsigned_abs(), self.decimals + 1);
        if self.decimals > 0 {
            digits.insert(digits.len() - self.decimals, '.');
        }
        out.tagged(name, &[("Ccy", &self.currency)], |out| out.0 += &digits);
    }
}
