//! Payrolls whose meaning is known, saved well and badly.

use fastrand::Rng;

use super::{
    super::{amount::tests::money, table::SEPARATORS},
    *,
};

const SEEDS: u64 = 3000;
const EXTRAS: [&str; 4] = ["team", "cost centre", "tax", "note"];
const TITLES: [&str; 4] = ["Wages, May", "Batch,Date,Amount", "The \"final\" run; amount due", ""];

#[derive(Debug, PartialEq)]
struct Meant {
    to: Payee,
    amount: i64,
    reference: Option<String>,
}

/// One way to save a file wrongly.
#[derive(Clone, Copy, PartialEq)]
enum Slip {
    None,
    NoQuotes,
    NoEmptyEnds,
    LongerRows,
}

struct Payroll {
    random: Rng,
    separator: char,
    gap: &'static str,
    slip: Slip,
}

impl Payroll {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.random.usize(..choices.len())]
    }

    /// Most of these hold numbers that could be taken for an amount or an account.
    fn text(&mut self) -> String {
        let words = ["70310", "850", "50", "86,40", "1.50", "Invoices 12", "3\" pipe", "Żółć", "x@west"];
        let parts = Vec::from_iter((0..self.random.usize(..4)).map(|_| self.pick(&words)));
        let gap = self.pick(&["", " "]);
        parts.join(&format!("{}{gap}", self.separator))
    }

    fn amount(&mut self, cents: i64) -> String {
        let (group, mark) =
            self.pick(&[("", '.'), ("", ','), (",", '.'), (".", ','), (" ", ','), ("'", '.')]);
        let mut whole = (cents / 100).to_string();
        for place in (1..whole.len()).rev().skip(2).step_by(3) {
            whole.insert_str(place, group);
        }
        if cents % 100 == 0 && group.is_empty() && self.random.bool() {
            return whole;
        }
        format!("{whole}{mark}{:02}{}", cents % 100, self.pick(&["", "", " €", " EUR"]))
    }

    fn line(&mut self, cells: &[String]) -> String {
        let write = |cell: &String| {
            let needs_quotes = cell.contains([self.separator, '"']);
            match self.slip != Slip::NoQuotes && (needs_quotes || self.random.u8(..8) == 0) {
                true => format!("\"{}\"", cell.replace('"', "\"\"")),
                false => cell.clone(),
            }
        };
        Vec::from_iter(cells.iter().map(write)).join(&format!("{}{}", self.separator, self.gap))
    }

    fn row(&mut self, number: u64, heads: &[&str]) -> (String, Meant) {
        let most = self.pick(&[999, 99_999, 99_999_999]);
        let (amount, reference) = (self.random.i64(1..most) * self.pick(&[1, 100]), self.text());
        let to = match heads.contains(&"to") {
            true => Payee::Alias(format!("p{number}@south-2")),
            false => Payee::Account(Party { ledger: "south-2".into(), account: 1000 + number }),
        };
        let mut cells = Vec::from_iter(heads.iter().map(|head| match *head {
            "to" => format!("p{number}@south-2"),
            "bank" => "south-2".into(),
            "account" => (1000 + number).to_string(),
            "amount" => self.amount(amount),
            "reference" => reference.clone(),
            _ if self.random.bool() => String::new(),
            _ => self.text(),
        }));
        match self.slip {
            Slip::NoEmptyEnds => while cells.pop_if(|cell| cell.is_empty()).is_some() {},
            Slip::LongerRows => cells.push(String::new()),
            Slip::None | Slip::NoQuotes => {}
        }
        (self.line(&cells), Meant { to, amount, reference: Some(reference).filter(|text| !text.is_empty()) })
    }
}

fn generate(seed: u64, slip: Slip) -> (String, Vec<Meant>) {
    let mut file = Payroll { random: Rng::with_seed(seed), separator: ',', gap: "", slip };
    (file.separator, file.gap) = (file.pick(&SEPARATORS), file.pick(&["", " "]));
    let payee = file.pick(&[&["to"][..], &["bank", "account"]]);
    let mut heads = [payee, &["amount", "reference"], &EXTRAS[..file.random.usize(..=EXTRAS.len())]].concat();
    file.random.shuffle(&mut heads);

    let mut lines = Vec::from_iter((0..file.random.u8(..3)).map(|_| file.pick(&TITLES).to_owned()));
    lines.push(file.line(&Vec::from_iter(heads.iter().map(|head| head.to_string()))));
    let (rows, meant): (Vec<_>, _) =
        (0..file.random.u64(1..4)).map(|number| file.row(number, &heads)).unzip();
    lines.extend(rows);
    let end = file.pick(&["\n", "\r\n", "\r"]);
    (lines.join(end) + end, meant)
}

/// What the file would pay. One bad row stops them all.
fn paid(text: &str) -> Result<Vec<Meant>> {
    let money = &money("EUR", None);
    let sheet = Sheet { id: "may", kernel: "k", payer: 1, money, allows_unchecked_names: false };
    let meant = |Order { to, amount, reference, .. }| Meant { to, amount, reference };
    sheet.read(text)?.rows.into_iter().map(|(_, order)| order.map(meant)).collect()
}

#[test]
fn a_payroll_that_is_saved_well_pays_what_it_means() {
    let mut doubted = 0;
    for seed in 0..SEEDS {
        let (text, meant) = generate(seed, Slip::None);
        match paid(&text) {
            Err(error) if error.to_string().contains("may be one amount") => doubted += 1,
            paid => assert_eq!(paid.expect(&text), meant, "{text}"),
        }
    }
    assert!(doubted < SEEDS / 100, "{doubted}");
}

#[test]
fn a_payroll_that_is_saved_badly_pays_what_it_means_or_nothing() {
    for slip in [Slip::NoQuotes, Slip::NoEmptyEnds, Slip::LongerRows] {
        for seed in 0..SEEDS {
            let (text, meant) = generate(seed, slip);
            assert!(paid(&text).ok().is_none_or(|paid| paid == meant), "{text}");
        }
    }
}

#[test]
fn a_payroll_that_is_cut_anywhere_pays_no_other_payee_or_amount() {
    for seed in 0..SEEDS / 10 {
        let (text, meant) = generate(seed, Slip::None);
        for (end, _) in text.char_indices() {
            for (paid, meant) in paid(&text[..end]).unwrap_or_default().iter().zip(&meant) {
                assert_eq!((&paid.to, paid.amount), (&meant.to, meant.amount), "{}", &text[..end]);
            }
        }
    }
}
