//! The settlement account's lines: each as a camt.054, and a period's as a camt.053.

use vatkeep_client::{
    cores::{CoreRow, Direction},
    payments::Period,
};

use crate::{
    Worker,
    composed::{self, write_holder, write_remittance},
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
    after: Option<String>,
}

impl Place {
    fn parse(text: &str) -> Option<Self> {
        let [number, before, balance, after] = text.splitn(4, '_').collect::<Vec<_>>().try_into().ok()?;
        let (number, after) =
            (number.parse().ok().filter(|it| (2..99_999).contains(it))?, Some(after.to_owned()));
        Some(Self {
            number,
            before: before.parse().ok().filter(|it| *it > 0)?,
            balance: balance.parse().ok()?,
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

    /// An opening balance has no ID. `rest` ends its details.
    fn write_entry(
        &self,
        out: &mut Writer,
        (id, amount, at): (Option<&str>, i64, Option<u64>),
        bank: &str,
        rest: impl FnOnce(&mut Writer),
    ) {
        out.nest("Ntry", |out| {
            self.money.write(out, "Amt", amount);
            out.leaf("CdtDbtInd", side(amount));
            out.leaf("Sts/Cd", "BOOK");
            out.maybe("BookgDt/DtTm", &at.map(show_time));
            out.maybe("ValDt/Dt", &at.map(|it| Day::of(it).show()));
            // Other banks may use the same ID.
            out.maybe("AcctSvcrRef", &id.map(|id| lasting_id(&[side(amount), bank, id])));
            out.nest("BkTxCd/Domn", |out| {
                out.leaf("Cd", "PMNT");
                out.nest("Fmly", |out| {
                    out.leaf("Cd", if amount < 0 { "ICDT" } else { "RCDT" });
                    out.leaf(
                        "SubFmlyCd",
                        if id.is_some_and(|it| it.starts_with("return~")) { "RRTN" } else { "OTHR" },
                    );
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

    pub(crate) fn notify(&self, row: &CoreRow) -> String {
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
                out.nest("RltdPties", |out| {
                    write_holder(out, "Dbtr", "/Pty", &details.payer);
                    write_holder(out, "Cdtr", "/Pty", &details.payee);
                });
            }
            self.write_other_bank(out, amount, &row.bank);
            row.details.iter().for_each(|it| write_remittance(out, it));
            out.prose("AddtlTxInf", row.reference.as_deref().unwrap_or_default(), 500);
        };
        Writer::document("camt.054.001.08", "BkToCstmrDbtCdtNtfctn", |out| {
            write_header(out, &id, row.at, |_| {});
            out.nest("Ntfctn", |out| {
                out.leaf("Id", &id);
                self.write_account(out);
                self.write_entry(out, (Some(&row.id), amount, Some(row.at)), &row.bank, details);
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
                after: None,
            },
        };
        let Place { number, before, mut after, .. } = place;
        // This also stops the ledger from dating another line within the period.
        let closing = self.core.balance_at(before - 1).await?;
        let (mut entries, mut count, mut balance) = (Writer::default(), 0, place.balance);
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
                self.write_entry(&mut entries, (id, line.amount, line.at), bank, |out| {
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
        Ok((document, after.map(|after| format!("{}_{before}_{balance}_{after}", number + 1))))
    }
}
