//! The settlement account's lines: each as a camt.054, and a period's as a camt.053.

use vatkeep_client::{
    cores::{CoreRow, Direction},
    payments::Period,
    settlement::Party,
};

use crate::{
    Worker,
    composed::{self, write_holders, write_remittance},
    message::{lasting_id, write_header},
    refusal::{Refusal, Result},
    status::system_reference,
    values::{Day, now_ms, show_time},
    xml::Writer,
};

/// A page of a statement ends once it has so many.
const PAGE_ENTRIES: usize = 10_000;

/// Where a page of a statement begins.
struct Place {
    number: u32,
    /// A period that has not ended is cut short by its first page.
    before: u64,
    balance: i64,
    legs: Legs,
    after: Option<String>,
}

/// What is known of an entry from its row of the feed, and also from its line.
#[derive(Clone, Copy)]
struct Entry<'a> {
    /// An opening balance has none.
    id: Option<&'a str>,
    amount: i64,
    at: Option<u64>,
    /// The other one.
    bank: &'a str,
    /// The paying one, or zero if several have paid.
    account: u64,
    earlier_legs: u32,
}

impl Entry<'_> {
    /// An ID is its paying account's own. Up to `upgraded` that account was left out, and a reference never changes.
    fn reference(&self, upgraded: u64) -> Option<String> {
        let Self { amount, bank, account, earlier_legs, .. } = *self;
        let first = [side(amount), bank, self.id?];
        let is_enough = self.at.is_none_or(|it| it <= upgraded) || amount < 0 && earlier_legs == 0;
        let rest = format!("{account} {amount} {earlier_legs}");
        Some(if is_enough { lasting_id(&first) } else { lasting_id(&[&lasting_id(&first), &rest]) })
    }

    /// A return has the family of the payment that it reverses.
    fn codes(&self) -> [&'static str; 2] {
        let is_return = self.id.is_some_and(|it| it.starts_with("return~"));
        [
            if (self.amount < 0) != is_return { "ICDT" } else { "RCDT" },
            if is_return { "RRTN" } else { "OTHR" },
        ]
    }
}

/// Counts a statement's lines as the bank counts `earlier_legs`. Of the last credit and the last debit, it has what tells them
/// from other settlements' lines, and their counts.
#[derive(Clone, Copy, Default)]
struct Legs([(u64, u32); 2]);

impl Legs {
    fn count(&mut self, id: Option<&str>, other: Option<&Party>, amount: i64) -> u32 {
        let hash = blake3::hash(format!("{:?}", (id, other.map(|it| (&it.ledger, it.account)))).as_bytes());
        let shared = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"));
        let last = &mut self.0[usize::from(amount < 0)];
        *last = (shared, if last.0 == shared { last.1.saturating_add(1) } else { 0 });
        last.1
    }

    fn show(self) -> String {
        self.0.map(|(shared, count)| format!(".{shared}.{count}")).concat()
    }

    fn parse(text: &str) -> Option<Self> {
        let mut numbers = text.split('.');
        let mut next = || Some((numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?));
        Some(Self([next()?, next()?]))
    }
}

impl Place {
    fn parse(text: &str) -> Option<Self> {
        let [number, before, balance, after] = text.splitn(4, '_').collect::<Vec<_>>().try_into().ok()?;
        let (balance, legs) = balance.split_once('.').unwrap_or((balance, "0.0.0.0"));
        let (number, after) =
            (number.parse().ok().filter(|it| (2..99_999).contains(it))?, Some(after.to_owned()));
        Some(Self {
            number,
            before: before.parse().ok().filter(|it| *it > 0)?,
            balance: balance.parse().ok()?,
            legs: Legs::parse(legs)?,
            after,
        })
    }
}

fn side(amount: i64) -> &'static str {
    if amount < 0 { "DBIT" } else { "CRDT" }
}

impl Worker {
    fn write_account(&self, out: &mut Writer) {
        out.nest("Acct", |out| {
            out.leaf("Id/Othr/Id", &self.account.to_string());
            out.leaf("Ccy", &self.money.currency);
        });
    }

    /// Asks again for as long as the bank has yet to be upgraded.
    pub(crate) async fn upgraded(&self) -> Result<u64> {
        if let Some(time) = self.upgraded.get() {
            return Ok(*time);
        }
        match self.core.upgraded().await {
            Err(error) if error.code == vatkeep_client::Code::NoSuchMethod => Ok(u64::MAX),
            time => Ok(time.map(|time| *self.upgraded.get_or_init(|| time))?),
        }
    }

    /// `rest` ends its details.
    fn write_entry(&self, out: &mut Writer, entry: Entry, upgraded: u64, rest: impl FnOnce(&mut Writer)) {
        let (Entry { amount, at, .. }, [family, kind]) = (entry, entry.codes());
        out.nest("Ntry", |out| {
            self.money.write(out, "Amt", amount);
            out.leaf("CdtDbtInd", side(amount));
            out.leaf("Sts/Cd", "BOOK");
            out.maybe("BookgDt/DtTm", &at.map(show_time));
            out.maybe("ValDt/Dt", &at.map(|it| Day::of(it).show()));
            out.maybe("AcctSvcrRef", &entry.reference(upgraded));
            out.nest("BkTxCd/Domn", |out| {
                out.leaf("Cd", "PMNT");
                out.nest("Fmly", |out| {
                    out.leaf("Cd", family);
                    out.leaf("SubFmlyCd", kind);
                });
            });
            out.nest("NtryDtls/TxDtls", rest);
        });
    }

    fn write_other_bank(&self, out: &mut Writer, amount: i64, bank: &str) {
        self.settings.agents.write(
            out,
            if amount < 0 { "RltdAgts/CdtrAgt" } else { "RltdAgts/DbtrAgt" },
            bank,
        );
    }

    pub(crate) fn notify(&self, row: &CoreRow, upgraded: u64) -> String {
        let amount = if row.direction == Direction::In { row.amount } else { -row.amount };
        let (id, about) =
            (lasting_id(&[&row.key, "entry"]), composed::references(&row.key, row.details.as_ref()));
        let details = |out: &mut Writer| {
            out.nest("Refs", |out| {
                out.maybe("MsgId", &about.message);
                out.maybe("InstrId", &about.instruction);
                out.maybe("EndToEndId", &about.end_to_end);
                out.maybe("UETR", &about.uetr);
                out.maybe("TxId", &about.transaction);
                out.leaf("ClrSysRef", &system_reference(&row.id));
            });
            if let Some(details) = &row.details {
                out.nest("RltdPties", |out| write_holders(out, "/Pty", details, |_| {}));
            }
            self.write_other_bank(out, amount, &row.bank);
            row.details.iter().for_each(|it| write_remittance(out, it));
            out.prose("AddtlTxInf", row.reference.as_deref().unwrap_or_default(), 500);
        };
        let (bank, account, earlier_legs) = (&row.bank, row.account, row.earlier_legs.unwrap_or(0));
        let entry = Entry { id: Some(&row.id), amount, at: Some(row.at), bank, account, earlier_legs };
        Writer::document("camt.054.001.08", "BkToCstmrDbtCdtNtfctn", |out| {
            write_header(out, &id, row.at, |_| {});
            out.nest("Ntfctn", |out| {
                out.leaf("Id", &id);
                self.write_account(out);
                self.write_entry(out, entry, upgraded, details);
            });
        })
    }

    /// One page, and the next one's place. The last is given only if the entries lead to the ledger's own closing balance.
    pub(crate) async fn statement(
        &self,
        since: u64,
        before: u64,
        page: Option<&str>,
    ) -> Result<(String, Option<String>)> {
        let place = match page {
            Some(page) => Place::parse(page).ok_or_else(|| Refusal::malformed("that is no `page`"))?,
            None if since == 0 || since >= before.min(now_ms()) => {
                return Err(Refusal::unfit("DT01", "the period is empty, or has yet to begin"));
            }
            None => Place {
                number: 1,
                before: before.min(now_ms()),
                balance: self.core.balance_at(since - 1).await?,
                legs: Legs::default(),
                after: None,
            },
        };
        let Place { number, before, mut after, .. } = place;
        // This also stops the ledger from dating another line within the period.
        let closing = self.core.balance_at(before - 1).await?;
        let (mut entries, mut count, mut balance) = (Writer::default(), 0, place.balance);
        let (upgraded, mut legs) = (self.upgraded().await?, place.legs);
        while count < PAGE_ENTRIES {
            let page = self
                .core
                .statement(Period { since: Some(since), before: Some(before) }, after.as_deref())
                .await?;
            if page.whole_since.is_some_and(|it| it > since) {
                return Err(Refusal::new(410, "DT01", "the bank has pruned lines of that period"));
            }
            for line in page.rows.iter().filter(|it| it.amount != 0) {
                (count, balance) = (count + 1, balance.wrapping_add(line.amount));
                let other = if line.amount < 0 { &line.payee } else { &line.payer };
                let (id, bank) = (line.id.as_deref(), other.as_ref().map_or("", |it| &it.ledger));
                let account =
                    if line.amount < 0 { self.account } else { other.as_ref().map_or(0, |it| it.account) };
                let earlier_legs = legs.count(id, other.as_ref(), line.amount);
                let entry = Entry { id, amount: line.amount, at: line.at, bank, account, earlier_legs };
                self.write_entry(&mut entries, entry, upgraded, |out| {
                    out.maybe("Refs/ClrSysRef", &id.map(system_reference));
                    self.write_other_bank(out, line.amount, bank);
                    let reference = line.reference.as_deref().filter(|it| !it.ends_with("~details"));
                    out.prose("AddtlTxInf", reference.unwrap_or_default(), 500);
                });
            }
            after = page.next;
            if after.is_none() {
                break;
            }
        }
        if after.is_none() && balance != closing {
            let why = "its lines do not lead to its closing balance, since a restore or a clock has dated some out of order";
            return Err(Refusal::new(409, "NARR", format!("{why}; ask for a longer period")));
        }
        let id = lasting_id(&[&self.account.to_string(), &since.to_string(), &before.to_string()]);
        let balances = [
            (if number == 1 { "OPBD" } else { "ITBD" }, place.balance, since),
            (if after.is_none() { "CLBD" } else { "ITBD" }, balance, before - 1),
        ];
        let document = Writer::document("camt.053.001.08", "BkToCstmrStmt", |out| {
            write_header(out, &lasting_id(&[&id, &number.to_string()]), now_ms(), |_| {});
            out.nest("Stmt", |out| {
                out.leaf("Id", &id);
                out.nest("StmtPgntn", |out| {
                    out.leaf("PgNb", &number.to_string());
                    out.leaf("LastPgInd", &after.is_none().to_string());
                });
                out.nest("FrToDt", |out| {
                    out.leaf("FrDtTm", &show_time(since));
                    out.leaf("ToDtTm", &show_time(before - 1));
                });
                self.write_account(out);
                for (kind, amount, at) in balances {
                    out.nest("Bal", |out| {
                        out.leaf("Tp/CdOrPrtry/Cd", kind);
                        self.money.write(out, "Amt", amount);
                        out.leaf("CdtDbtInd", side(amount));
                        out.leaf("Dt/DtTm", &show_time(at));
                    });
                }
                out.0 += &entries.0;
            });
        });
        Ok((document, after.map(|after| format!("{}_{before}_{balance}{}_{after}", number + 1, legs.show()))))
    }
}
