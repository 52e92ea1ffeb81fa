//! `load`: opens the accounts of a file, each with its own balance, and sets their aliases.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, de::IntoDeserializer};
use serde_json::json;
use vatkeep_client::{
    Client, Code, Ref,
    payments::{Alias, Bank, Reveal},
};
use vatkeep_spelling::{key, skeleton};

use super::{
    Refusal,
    amount::{Money, Notation},
    insist,
    table::{Form, MAX_TEXT_BYTES, Table, account_number, check_currency, with_plain_breaks},
};
use crate::call::Target;
use crate::operator::Global;
use crate::output::{Consent, printable, with_progress};
use crate::{Exit, files};

/// As many aliases as a bank takes in one call.
const ROWS_PER_CALL: usize = 1000;
const CALLS_AT_ONCE: usize = 8;
/// No more is sent once so many rows have been refused, and no more are printed.
const MOST_PROBLEMS: usize = 1000;
const SPREADSHEET_ERRORS: [&str; 7] = ["#DIV/0!", "#N/A", "#NAME?", "#NULL!", "#NUM!", "#REF!", "#VALUE!"];

#[derive(clap::Args)]
pub struct Load {
    #[command(flatten)]
    ledger: Target,
    /// CSV with the column `account`, and `balance`, or `alias` and `name`, or all of them
    file: PathBuf,
    /// The bank beside that ledger, which keeps the aliases: its URL, or its vat's name
    #[arg(long, value_name = "BANK")]
    bank: Option<String>,
    #[command(flatten)]
    notation: Notation,
    #[command(flatten)]
    consent: Consent,
}

struct Accounts<'a>(&'a Money);

struct Row {
    account: u64,
    /// With none, the account must be open.
    balance: Option<i64>,
    alias: Option<Alias>,
    has_reveal: bool,
}

impl Form for Accounts<'_> {
    type Row = Row;
    const COLUMNS: &'static [&'static str] = &["account", "balance", "currency", "alias", "name", "reveal"];
    const NEEDED: &'static str = "`account`, and `balance` or `alias`";
    const AMOUNT: &'static str = "balance";
    const EXACT: &'static [&'static str] = &["account", "alias", "name", "reveal"];

    fn is_header(has: impl Fn(&str) -> bool) -> bool {
        has("account") && (has("balance") || has("alias"))
    }

    fn money(&self) -> &Money {
        self.0
    }

    fn row(&self, cells: &[&str]) -> Result<Row> {
        let [account, balance, currency, alias, name, reveal] = cells.try_into()?;
        let account = account_number(account)?;
        ensure!(account < u64::MAX, "account numbers must be below 2^64 - 1");
        ensure!(!balance.is_empty() || !alias.is_empty(), "it has neither a balance nor an alias");
        check_currency(currency, self.0)?;
        let balance = (!balance.is_empty()).then(|| self.0.parse_balance(balance)).transpose()?;
        let alias = (!alias.is_empty()).then(|| alias_of(account, alias, name, reveal)).transpose()?;
        Ok(Row { account, balance, alias, has_reveal: !reveal.is_empty() })
    }
}

fn alias_of(account: u64, alias: &str, name: &str, reveal: &str) -> Result<Alias> {
    ensure!(!name.is_empty(), "an alias needs its holder's `name`");
    ensure!(!key(alias).is_empty(), "its alias has no character that shows");
    ensure!(
        key(alias).len().max(name.len()) <= MAX_TEXT_BYTES,
        "an alias or a name is at most {MAX_TEXT_BYTES} bytes"
    );
    let is_rounded = alias.to_uppercase().contains("E+") && alias.replace(',', ".").parse::<f64>().is_ok();
    ensure!(!is_rounded, "a spreadsheet has rounded the alias `{alias}`; format that column as text");
    let is_guarded = alias.starts_with(['\'', '=']) || SPREADSHEET_ERRORS.contains(&alias);
    ensure!(
        !is_guarded,
        "a spreadsheet has changed the alias `{alias}`; format that column as text, and paste it again"
    );
    let reveal = match reveal {
        "" => Reveal::default(),
        _ => Reveal::deserialize(reveal.to_lowercase().into_deserializer())
            .map_err(|error: serde::de::value::Error| anyhow!("`reveal`: {error}"))?,
    };
    Ok(Alias { alias: alias.to_owned(), account, name: name.to_owned(), reveal, moved_from: None })
}

/// A line, and what is wrong with it.
type Problem = (u64, String);

/// The rows of a file, of which no two contradict each other.
#[derive(Default)]
struct Reading {
    rows: Vec<(u64, Row)>,
    problems: Vec<Problem>,
    /// The first line that gives each account's balance, and the place of the first row with each alias's skeleton.
    balances: HashMap<u64, (u64, i64)>,
    holders: HashMap<String, usize>,
}

impl Reading {
    fn of(table: &Table<'_, Accounts<'_>>) -> Self {
        let mut reading = Self::default();
        for (line, row) in table.rows() {
            if let Err(error) = row.and_then(|row| reading.add(line, row)) {
                reading.problems.push((line, error.to_string()));
            }
        }
        // Calls go side by side, so any of an account's rows may be the one that opens it.
        for (_, row) in reading.rows.iter_mut().filter(|(_, row)| row.balance.is_none()) {
            row.balance = reading.balances.get(&row.account).map(|&(_, balance)| balance);
        }
        reading
    }

    fn add(&mut self, line: u64, row: Row) -> Result<()> {
        if let Some(balance) = row.balance {
            let (first, its) = *self.balances.entry(row.account).or_insert((line, balance));
            ensure!(its == balance, "line {first} gives account {} another balance", row.account);
        }
        if let Some(Alias { alias, account, name, reveal, .. }) = &row.alias {
            let place = *self.holders.entry(skeleton(&key(alias))).or_insert(self.rows.len());
            if let Some((first, Row { alias: Some(its), .. })) = self.rows.get(place) {
                let other = its.account;
                ensure!(
                    other == *account,
                    "line {first} gives `{alias}` to account {other}; aliases that look alike are one"
                );
                ensure!(
                    (&its.name, its.reveal) == (name, *reveal),
                    "line {first} gives `{alias}` another `name` or `reveal`"
                );
            }
        }
        self.rows.push((line, row));
        Ok(())
    }
}

/// An alias that its account has had already, and which the bank has left as it is.
#[derive(Deserialize)]
struct Kept {
    place: usize,
    holder: Option<(String, Reveal)>,
}

impl Kept {
    fn difference(&self, rows: &[(u64, &Alias, bool)]) -> Option<Problem> {
        let &(line, row, has_reveal) = rows.get(self.place)?;
        let change = match &self.holder {
            None => "has been removed",
            Some((name, _)) if *name != row.name => "has another name",
            Some((_, reveal)) if has_reveal && *reveal != row.reveal => "has another `reveal`",
            Some(_) => return None,
        };
        Some((line, format!("`{}` {change}, and stays so; to change that, call `set_aliases`", row.alias)))
    }
}

struct Loading<'a> {
    ledger: (Client, Ref),
    bank: Option<Bank>,
    money: &'a Money,
    loaded: Cell<usize>,
    problems: RefCell<Vec<Problem>>,
}

impl Loading<'_> {
    fn has_given_up(&self) -> bool {
        self.problems.borrow().len() >= MOST_PROBLEMS
    }

    async fn send(&self, rows: &[(u64, Row)]) -> Result<()> {
        if self.has_given_up() {
            return Ok(());
        }
        let (client, ledger) = (self.ledger.0.repeatable(), self.ledger.1);
        let listed = Vec::from_iter(rows.iter().map(|(_, row)| (row.account, row.balance)));
        let others: Vec<(u64, Option<i64>)> =
            insist(async || client.call(ledger, "open_listed", &(&listed,)).await).await?;
        let (others, mut aliases) = (HashMap::<_, _>::from_iter(others), Vec::new());
        for (line, Row { account, alias, has_reveal, .. }) in rows {
            let why = match (others.get(account), alias) {
                (None, Some(alias)) => {
                    aliases.push((*line, alias, *has_reveal));
                    continue;
                }
                (None, None) => {
                    self.loaded.update(|it| it + 1);
                    continue;
                }
                (Some(None), _) => format!("account {account} is not open; give its `balance`"),
                (Some(&Some(held)), alias) => format!(
                    "account {account} was open already, and keeps its balance of {}{}",
                    self.money.label(held.into()),
                    if alias.is_some() {
                        "; to set its alias all the same, leave its `balance` empty"
                    } else {
                        ""
                    }
                ),
            };
            self.problems.borrow_mut().push((*line, why));
        }
        self.add_aliases(&aliases).await
    }

    /// A bank sets all of a call's aliases or none, so a call that it refuses is sent again in halves.
    async fn add_aliases(&self, rows: &[(u64, &Alias, bool)]) -> Result<()> {
        let Some(Bank(client, bank)) = self.bank.as_ref().filter(|_| !rows.is_empty()) else { return Ok(()) };
        let mut parts = vec![rows];
        while let Some(rows) = parts.pop().filter(|_| !self.has_given_up()) {
            let aliases = Vec::from_iter(rows.iter().map(|(_, alias, _)| alias));
            let add =
                async || client.repeatable().call::<Vec<Kept>>(*bank, "add_aliases", &(&aliases,)).await;
            match insist(add).await {
                Ok(kept) => {
                    let changed = Vec::from_iter(kept.iter().filter_map(|it| it.difference(rows)));
                    self.loaded.update(|it| it + rows.len() - changed.len());
                    self.problems.borrow_mut().extend(changed);
                }
                Err(error) if error.code == Code::NoSuchMethod => {
                    bail!("--bank must be a bank of version 0.8 or later")
                }
                Err(error) if Refusal::of(&error).is_none_or(|it| it.code != "alias_taken") => {
                    return Err(error.into());
                }
                Err(_) if rows.len() > 1 => parts.extend(rows.chunks(rows.len().div_ceil(2)).rev()),
                Err(_) => {
                    let (line, Alias { alias, .. }, _) = rows[0];
                    let why = format!(
                        "`{alias}`, or an alias that looks like it, leads to another account; remove that first"
                    );
                    self.problems.borrow_mut().push((line, why));
                }
            }
        }
        Ok(())
    }
}

#[derive(Deserialize)]
struct Summary {
    currency: Option<String>,
}

impl Load {
    async fn open_bank(&self, global: &Global, (client, ledger): &(Client, Ref)) -> Result<Bank> {
        let bank = self.bank.as_ref().context("the file has aliases; give the ledger's bank as --bank")?;
        let (bank_client, bank, _) = self.ledger.beside(bank).open(global, None).await?;
        let bank = Bank(bank_client, bank);
        let own: String = client.read(*ledger, "address", &()).await?;
        let its: String = bank
            .0
            .read(bank.1, "ledger_address", &())
            .await
            .context("--bank must be a bank of version 0.8 or later")?;
        ensure!(own == its, "that bank's ledger is {its}, and not {own}");
        Ok(bank)
    }

    pub async fn run(self, global: &Global) -> Result<Exit> {
        let text = with_plain_breaks(&files::read_text(&self.file)?);
        let (client, ledger, _) = self.ledger.open(global, None).await?;
        let summary: Summary = client.read(ledger, "summary", &()).await.context("that is no ledger")?;
        let (ledger, money) = ((client, ledger), self.notation.of(summary.currency)?);
        let form = Accounts(&money);
        let table = Table::of(&form, &text).with_context(|| self.file.display().to_string())?;
        if let ignored @ [_, ..] = &table.ignored()[..] {
            eprintln!("These columns are ignored: {}.", printable(&ignored.join(", ")));
        }
        let Reading { rows, mut problems, balances, holders } = Reading::of(&table);
        let (all, mut loaded) = (rows.len() + problems.len(), 0);
        ensure!(all > 0, "{} has no accounts", self.file.display());
        let total: i128 = balances.values().map(|&(_, balance)| i128::from(balance)).sum();
        if problems.is_empty() {
            let bank = if holders.is_empty() { None } else { Some(self.open_bank(global, &ledger).await?) };
            self.consent.ask(format_args!(
                "Accounts to open, unless they are open: {}, with {} in all. Aliases to set: {}.",
                balances.len(),
                money.label(total),
                holders.len()
            ))?;
            let loading =
                Loading { ledger, bank, money: &money, loaded: Cell::new(0), problems: RefCell::default() };
            let calls = stream::iter(rows.chunks(ROWS_PER_CALL)).map(|rows| loading.send(rows));
            let progress = async || format!("{} of {all} rows", loading.loaded.get());
            let sent =
                with_progress(calls.buffer_unordered(CALLS_AT_ONCE).try_collect::<()>(), progress).await;
            (loaded, problems) = (loading.loaded.get(), loading.problems.take());
            sent.with_context(|| {
                format!("{loaded} of {all} rows are loaded; send the file again for the rest")
            })?;
            problems.sort_unstable();
        }

        let shown = problems.iter().take(MOST_PROBLEMS);
        let mut summary =
            String::from_iter(shown.map(|(line, why)| format!("line {line}: {}\n", printable(why))));
        if problems.len() >= MOST_PROBLEMS {
            summary += "Other rows may be wrong too.\n";
        }
        summary += &format!("Loaded {loaded} of {all}.");
        let listed =
            Vec::from_iter(problems.iter().map(|(line, why)| json!({ "line": line, "reason": why })));
        let report = json!({
            "rows": all, "loaded": loaded, "accounts": balances.len(), "total": money.show(total), "aliases": holders.len(),
            "problems": listed,
        });
        global.output().either(&report, summary)?;
        Ok(if problems.is_empty() { Exit::Success } else { Exit::Failure })
    }
}
