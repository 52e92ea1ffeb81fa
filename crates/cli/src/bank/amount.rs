//! Amounts as people write them, in a currency's main unit. Ledgers count its smallest.

use anyhow::{Context, Result, bail, ensure};
use iso_currency::Currency;

#[derive(clap::Args)]
pub struct Notation {
    /// How many decimal places the ledger's unit has. Default: its currency's, by ISO 4217
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(0..=18))]
    decimals: Option<u8>,
    /// What stands before the decimals
    #[arg(long, value_name = "MARK", value_parser = [".", ","])]
    decimal_mark: Option<String>,
}

#[derive(Clone)]
pub struct Money {
    currency: Option<String>,
    pub decimals: usize,
    pub mark: Option<char>,
}

impl Notation {
    pub fn of(&self, currency: Option<String>) -> Result<Money> {
        let usual = || Currency::from_code(currency.as_deref()?)?.exponent();
        let decimals = self.decimals.map(u16::from).or_else(usual);
        let decimals = decimals.context(
            "the ledger has no currency of ISO 4217; give --decimals, which is 0 for its smallest unit",
        )?;
        Ok(Money {
            currency,
            decimals: decimals.into(),
            mark: self.decimal_mark.as_ref().and_then(|it| it.chars().next()),
        })
    }
}

/// The digits of a number with this decimal mark: those before it, and those after.
fn digits(text: &str, mark: char) -> Option<(String, &str)> {
    let (whole, fraction) = text.split_once(mark).unwrap_or((text, ""));
    let groups = Vec::from_iter(whole.split(|it: char| it.is_whitespace() || ".,'’".contains(it)));
    // In India, all groups but the last have two digits.
    let is_grouped = match groups[..] {
        [first, ref middle @ .., last] => {
            let all = |digits: usize| middle.iter().all(|it| it.len() == digits);
            (1..=3).contains(&first.len()) && !first.starts_with('0') && last.len() == 3 && (all(3) || all(2))
        }
        _ => true,
    };
    let whole = groups.concat();
    let has_digits = !whole.is_empty() && whole.bytes().chain(fraction.bytes()).all(|it| it.is_ascii_digit());
    (is_grouped && has_digits).then_some((whole, fraction.trim_end_matches('0')))
}

impl Money {
    pub fn currency(&self) -> &str {
        self.currency.as_deref().unwrap_or_default()
    }

    pub fn parse(&self, cell: &str) -> Result<i64> {
        let amount = self.parse_balance(cell)?;
        ensure!(amount > 0, "the amount `{cell}` is zero");
        Ok(amount)
    }

    /// With no currency's code or symbol.
    fn bare(&self, cell: &str) -> String {
        let symbol = Currency::from_code(self.currency()).map(|it| it.symbol().symbol).unwrap_or_default();
        let bare = |text, sign| {
            str::strip_prefix(text, sign).or(str::strip_suffix(text, sign)).unwrap_or(text).trim()
        };
        let text = bare(bare(cell.trim(), self.currency()), &symbol[..]);
        // After a symbol, a mark with no digit before it may end an abbreviation, as in `kr.500`.
        if cell.trim().starts_with(['.', ',']) { format!("0{text}") } else { text.to_owned() }
    }

    /// It may be zero.
    pub fn parse_balance(&self, cell: &str) -> Result<i64> {
        let text = &self.bare(cell);
        let reading = |mark: char| digits(text, mark).filter(|_| self.mark.is_none_or(|own| own == mark));
        let (whole, fraction) = match (reading('.'), reading(',')) {
            (Some(one), Some(other)) if one != other => {
                bail!("the amount `{cell}` can be read in two ways; give --decimal-mark")
            }
            (Some(only), _) | (_, Some(only)) => only,
            (None, None) => bail!(
                "`{cell}` is no positive amount, such as {}",
                self.label(1234 * 10_i128.pow(self.decimals as u32))
            ),
        };
        ensure!(
            fraction.len() <= self.decimals,
            "the amount `{cell}` has more than {} decimal places",
            self.decimals
        );
        let amount = format!("0{whole}{fraction:0<width$}", width = self.decimals).parse().ok();
        amount.with_context(|| format!("the amount `{cell}` is too large"))
    }

    /// Whether either decimal mark that is allowed makes it an amount.
    pub fn may_read(&self, cell: &str) -> bool {
        let text = self.bare(cell);
        // This is asked of each row, and an error is dear.
        let marks = ['.', ',']
            .into_iter()
            .filter(|mark| digits(&text, *mark).is_some_and(|it| it.1.len() <= self.decimals));
        marks
            .map(|mark| self.mark.or(Some(mark)))
            .any(|mark| Self { mark, ..self.clone() }.parse(cell).is_ok())
    }

    pub fn show(&self, amount: i128) -> String {
        let mut text = format!("{:0width$}", amount.unsigned_abs(), width = self.decimals + 1);
        if self.decimals > 0 {
            text.insert(text.len() - self.decimals, self.mark.unwrap_or('.'));
        }
        if amount < 0 { format!("-{text}") } else { text }
    }

    pub fn label(&self, amount: i128) -> String {
        format!("{} {}", self.show(amount), self.currency()).trim_end().to_owned()
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn money(currency: &str, mark: Option<&str>) -> Money {
        Notation { decimals: None, decimal_mark: mark.map(Into::into) }.of(Some(currency.into())).unwrap()
    }

    #[test]
    fn an_amount_is_read_exactly_or_refused() {
        let euros = money("EUR", None);
        for text in
            ["1234.5", "1,234.50", "1.234,50", "1 234,5", "1\u{202f}234,50 €", "€1,234.50", "EUR 1'234.5000"]
        {
            assert_eq!(euros.parse(text).unwrap(), 123_450, "{text}");
        }
        for text in [
            "1.234",
            "1,000",
            "-5",
            "(5)",
            "0",
            "",
            "$5",
            "5 USD",
            "1.2E+3",
            "0.001",
            "12,34.5",
            "1.2.3",
            "92233720368547758.08",
        ] {
            assert!(euros.parse(text).is_err(), "{text}");
        }
        for (currency, text) in [("PEN", "S/.930"), ("DKK", "kr.500"), ("KES", "Ksh.500"), ("EUR", "EUR .50")]
        {
            assert!(money(currency, None).parse(text).is_err(), "{text}");
        }
        assert_eq!(euros.parse(".5").unwrap(), 50);
        assert_eq!(euros.parse("12,34,567").unwrap(), 123_456_700);
        assert_eq!(money("EUR", Some(",")).parse("1.234").unwrap(), 123_400);
        assert_eq!(money("KWD", Some(".")).parse("1.234").unwrap(), 1234);
        assert_eq!(money("JPY", None).parse("500").unwrap(), 500);
        assert_eq!([euros.show(-5), money("JPY", None).show(500)], ["-0.05", "500"]);
    }
}
