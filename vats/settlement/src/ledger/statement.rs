//! The statement, and the reference that can only read it.

use std::collections::BTreeMap;

use vatkeep_sdk::prelude::*;

use super::{Balance, ConnectionNo, EscrowNo, Ledger, Summary, dates::Recovered, lines::declare_lines};
use crate::{
    Cursor, Page, SLICE_ROWS, Side,
    feed::{self, Row, Stamp},
    id::Id,
    is_default,
    party::{Role, Tie},
};

#[record(compact)]
#[derive(Default)]
pub(super) struct Change {
    pub account: u64,
    pub amount: i64,
    pub balance: i64,
    pub id: Option<Id>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leg: Option<u32>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub at: Stamp,
    #[serde(default, skip_serializing_if = "is_default")]
    pub escrow: EscrowNo,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub note: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub legs: Option<u32>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub connection: ConnectionNo,
    /// The payee of a debit, or the payer of a credit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub other: Option<Side>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// This ledger's name, if that is not its connection's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub named: Option<String>,
    /// When it first happened, if a recovery gave it back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dated: Option<Time>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovered: Option<Recovered>,
}

impl Change {
    /// Version 0.7 gave such a line only a date.
    pub fn is_put_back(&self) -> bool {
        self.recovered.is_some() || self.dated.is_some() && self.id.is_some()
    }
}

impl Row for Change {
    fn stamp(&self) -> Stamp {
        self.at
    }

    fn only(at: Stamp) -> Self {
        Self { at, ..Self::default() }
    }
}

/// Those of the escrows and the connections that a page has met.
#[derive(Default)]
pub(super) struct Names(BTreeMap<(EscrowNo, ConnectionNo), (Option<String>, Option<Tie>)>);

impl Names {
    pub fn of(
        &mut self,
        ledger: &Ledger,
        escrow: EscrowNo,
        connection: ConnectionNo,
    ) -> (Option<&String>, Option<&Tie>) {
        let (name, tie) = self.0.entry((escrow, connection)).or_insert_with(|| {
            (
                ledger.escrow_names.name(escrow),
                (connection > 0).then(|| ledger.connections.tie_of(connection)),
            )
        });
        (name.as_ref(), tie.as_ref())
    }
}

impl Ledger {
    pub(super) fn list_entries(
        &self,
        after: Option<&Cursor>,
        limit: Option<usize>,
    ) -> Result<Page<Entry, Cursor>> {
        let lines = self.lines.reading();
        let (start, mut names) = (self.feed.start(&lines, after)?, Names::default());
        declare_lines(self.feed.last().saturating_sub(start).min(crate::page_rows(limit) as u64));
        let following = lines.lines_from(start + 1, crate::page_rows(limit));
        Ok(self.feed.page_of(&lines, following, start, limit, |number, change, rows| {
            rows.push(self.entry_of(number, change, &mut names));
            true
        }))
    }

    pub(super) fn entry_of(&self, number: u64, change: Change, names: &mut Names) -> Entry {
        let is_put_back = change.is_put_back();
        let Change {
            account,
            amount,
            balance,
            id,
            leg,
            legs,
            note,
            escrow,
            at,
            connection,
            other,
            reference,
            named,
            dated,
            recovered,
        } = change;
        let may_be_redated = id.is_none() && dated.is_none();
        let latest =
            may_be_redated.then(|| self.party().read(|party| party.latest_date_of(number))).flatten();
        let between = match recovered {
            Some(Recovered::Between(since, until)) => Some((since, until)),
            _ => latest.filter(|latest| *latest < at.0).map(|latest| (Time(0), latest)),
        };
        let balance = (!is_put_back && between.is_none()).then_some(balance);
        let dated = dated.or(latest.map(|it| it.min(at.0)));
        let (at, id) = (dated.or(Some(at.0)).filter(|at| at.0 > 0), id.map(String::from));
        let (escrow, tie) = names.of(self, escrow, connection);
        let escrow = escrow.cloned();
        let own = tie.map(|(_, ledger)| Side { ledger: named.unwrap_or_else(|| ledger.clone()), account });
        let escrow_address = tie.map(|(address, _)| address.clone());
        let (payer, payee) = if amount < 0 { (own, other) } else { (other, own) };
        Entry {
            number,
            at,
            between,
            account,
            amount,
            balance,
            id,
            leg,
            legs,
            escrow,
            escrow_address,
            note,
            payer,
            payee,
            reference,
        }
    }
}

/// One line of the statement.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Entry {
    pub number: u64,
    /// `None` for a line that version 0.3 wrote.
    pub at: Option<Time>,
    /// If a restore lost its time, so that `at` is a guess: the earliest and the latest that it can have had.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub between: Option<(Time, Time)>,
    pub account: u64,
    pub amount: i64,
    /// The account's balance afterwards. `None` for a line of a recovery, which may be out of its order.
    pub balance: Option<i64>,
    /// The settlement; `None` for an opening balance.
    pub id: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leg: Option<u32>,
    /// How many legs its settlement has, if its escrow said.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub legs: Option<u32>,
    /// The name of the escrow whose ID that is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub escrow: Option<String>,
    /// Two escrows may have one name, and may give one name to two ledgers. `None` before version 0.6.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub escrow_address: Option<String>,
    /// The operator's reason for an adjustment, before version 0.6.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub note: Option<String>,
    /// One of these two is the line's own account. The other is left out if the settlement has several in this currency.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payer: Option<Side>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payee: Option<Side>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
}

/// The part of a ledger that a back office needs. It can only read.
#[object]
pub struct LedgerReader {
    pub(super) ledger: Ref<Ledger>,
}

#[methods]
impl LedgerReader {
    pub fn statement(
        &self,
        this: Ref<Self>,
        after: Option<Cursor>,
        limit: Option<usize>,
    ) -> Result<Page<Entry, Cursor>> {
        self.look(this, |ledger| ledger.statement(after.clone(), limit))
    }

    /// As `statement`, but if there is nothing new it waits a while for something.
    pub async fn follow(
        this: Ref<Self>,
        after: Option<Cursor>,
        limit: Option<usize>,
    ) -> Result<Page<Entry, Cursor>> {
        let ledger = this.read(|reader| reader.ledger);
        let news = |ledger: &mut Ledger| -> Result<_> {
            if !ledger.is_sure() {
                return Ok(None);
            }
            ledger.party().read(|party| party.check_gift(this))?;
            let start = ledger.feed.start(&ledger.lines.reading(), after.as_ref())?;
            Ok(ledger.feed.news(start))
        };
        feed::wait_for(ledger.update(news)?).await;
        if !ledger.read(Ledger::is_sure) {
            return feed::nothing_yet(
                after.unwrap_or_else(|| ledger.read(|it| it.feed.oldest(&it.lines.reading()))),
            )
            .await;
        }
        // It may have been revoked meanwhile.
        ensure!(this.is_own(), "this reference has been revoked");
        this.read(|reader| reader.statement(this, after.clone(), limit.or(Some(SLICE_ROWS))))
    }

    pub fn balance(&self, this: Ref<Self>, account: u64) -> Result<Balance> {
        self.look(this, |ledger| ledger.check_open().and_then(|()| ledger.balance(account)))
    }

    pub fn balances(
        &self,
        this: Ref<Self>,
        after: Option<u64>,
        limit: Option<usize>,
    ) -> Result<Page<Balance, u64>> {
        self.look(this, |ledger| ledger.check_open().map(|()| ledger.balances(after, limit)))
    }

    pub fn summary(&self, this: Ref<Self>) -> Result<Summary> {
        self.look(this, |ledger| ledger.check_open().map(|()| ledger.summary()))
    }

    pub fn source(&self, this: Ref<Self>) -> Result<crate::Source> {
        self.look(this, |ledger| Ok(ledger.party().read(|party| party.source(ledger.feed.horizon()))))
    }

    /// Every method reads by way of this, since a restore may have brought back a reader that was revoked.
    pub(super) fn look<R: vatkeep_sdk::Data>(
        &self,
        this: Ref<Self>,
        look: impl Fn(&Ledger) -> Result<R> + Sync,
    ) -> Result<R> {
        self.ledger.read(|ledger| {
            ledger.party().read(|party| party.check_gift(this))?;
            look(ledger)
        })
    }
}
