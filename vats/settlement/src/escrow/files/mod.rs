//! Files of payments: one account pays many, in one submission.
//!
//! Each item is a settlement of its own, whose ID is the file's, a slash and its place. So a file can be sent again, to any
//! escrow, and pays nothing twice.

mod logged;
mod paying;

pub(super) use logged::FileAct;
pub(super) use paying::Step;
use vatkeep_sdk::prelude::*;

use super::{Escrow, Leg, Outcome, Teller, terms::check_reference};
use crate::{
    Cause, DEFAULT_TIMEOUT_MS, Page, feed,
    packing::{pack, unpack},
    page_rows,
    party::{Role, recorded},
    wire::MAX_LEGS,
};

const MAX_ID_BYTES: usize = 120;
const MAX_ITEMS: u32 = 10_000_000;
/// Items are kept and begun so many at a time. Another client may wait for such a crank, so it takes under a millisecond.
const CHUNK_ITEMS: usize = 43;

#[record]
#[derive(Clone, Debug)]
#[serde(deny_unknown_fields)]
pub struct PaymentFile {
    pub id: String,
    pub payer: Payer,
    /// The payees' tellers.
    pub ledgers: Vec<Ref<Teller>>,
    pub items: Vec<Payment>,
    /// For a file that comes in parts: how many items it has in all, and the place of the first of these.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub count: Option<u32>,
    #[serde(default, deserialize_with = "crate::or_default", skip_serializing_if = "crate::is_default")]
    pub first: u32,
    /// For each item, from when it is begun.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u64>,
}

#[record]
#[derive(Clone, Copy, Debug)]
#[serde(deny_unknown_fields)]
pub struct Payer {
    pub ledger: Ref<Teller>,
    pub account: u64,
}

/// A place in `ledgers`, an account there, an amount, and a reference.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Payment(pub usize, pub u64, pub i64, #[serde(default)] pub Option<String>);

#[record]
#[derive(Clone, PartialEq, Eq, Debug, Default)]
pub struct FileStatus {
    pub id: String,
    pub count: u32,
    pub received: u32,
    pub committed: u32,
    pub refunded: u32,
    /// Those that came to no outcome here. An earlier sending of the file may have paid them.
    pub refused: u32,
    pub done: bool,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct ItemOutcome {
    pub item: u32,
    /// It has none if it was refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outcome: Option<Outcome>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub code: Option<Cause>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

/// What all the parts of a file must agree on.
#[record(compact)]
#[derive(Clone, PartialEq)]
struct Header {
    payer: (String, u64),
    ledgers: Vec<String>,
    count: u32,
    timeout_ms: u64,
}

/// Only its escrow ever holds it.
#[object(name = "File", compact)]
pub struct File {
    /// Each chunk's items, and how each has ended, by the place of its last.
    items: Map<u32, Bytes>,
    ends: Map<u32, Bytes>,
    /// One row.
    header: Map<u8, Header>,
    /// The payer's, as it was last submitted. To revoke it stops the file.
    teller: Ref<Teller>,
    status: FileStatus,
    pace: paying::Pace,
    /// All who follow wait on this one promise.
    news: Option<(Promise<()>, Resolver<()>)>,
    /// The payees' tellers by place, as they were last submitted. Version 0.6 kept none.
    #[map(name = "payees")]
    payees: Map<u32, Ref<Teller>>,
    /// One row, if its counts have the outcomes of earlier sendings. Version 0.6 counted those again, chunk by chunk.
    #[map(name = "has_all_counts")]
    has_all_counts: Map<u8, ()>,
    /// One row, unless version 0.6 took it.
    #[map(name = "sending")]
    sending: Map<u8, logged::Sending>,
    /// The refusals that the log has given back, by pass and item.
    #[map(name = "refusals")]
    refusals: Map<(u32, u32), Bytes>,
    /// One row, if the escrow may have forgotten some of its items before it came.
    #[map(name = "is_too_old")]
    is_too_old: Map<u8, ()>,
}

#[methods]
impl File {
    /// The chunks that have items from `first` on, each with the place of its own first.
    fn chunks_from(&self, first: u32) -> impl Iterator<Item = (u32, Vec<Payment>)> {
        self.items.iter_from(&first).map(|(last, row)| {
            let items: Vec<Payment> = unpack(&row);
            (last + 1 - items.len() as u32, items)
        })
    }

    fn receive(&mut self, first: u32, items: &[Payment]) -> Result<()> {
        let FileStatus { id, received, .. } = &self.status;
        ensure!(first <= *received, "the file `{id}` has {received} items so far; send the next ones first");
        let (known, new) = items.split_at(items.len().min((received - first) as usize));
        let kept = self
            .chunks_from(first)
            .flat_map(|(own, items)| items.into_iter().skip(first.saturating_sub(own) as usize));
        ensure!(
            known.iter().zip(kept).all(|(given, kept)| *given == kept),
            "the ID `{id}` was used for a file with other items"
        );
        for chunk in new.chunks(CHUNK_ITEMS) {
            self.status.received += chunk.len() as u32;
            self.items.insert(&(self.status.received - 1), &pack(&chunk));
        }
        Ok(())
    }

    /// The items from `first` on, up to one that has yet to end.
    fn ended_from(&self, first: u32) -> impl Iterator<Item = ItemOutcome> {
        let rows = self.ends.iter_from(&first).flat_map(|(last, row)| {
            let ends: Vec<Option<paying::Ending>> = unpack(&row);
            (last + 1 - ends.len() as u32..).zip(ends)
        });
        let rows = rows.skip_while(move |(item, _)| *item < first).zip(first..);
        rows.map_while(|((item, end), wanted)| {
            Some(end.filter(|end| item == wanted && self.pace.is_final(item, end))?.show(item))
        })
    }
}

/// The files that it has taken.
#[section]
#[derive(Default)]
pub(super) struct Files {
    #[map(name = "files")]
    by_id: Map<String, Ref<File>>,
    #[map(name = "done_files")]
    done: Map<(Time, String), ()>,
}

impl Files {
    pub fn status(&self, id: &str) -> Option<FileStatus> {
        self.by_id.get(id).map(|file| file.read(|file| file.status.clone()))
    }

    /// Lets go of a file that was done by then. Returns whether there was none.
    pub fn forget_one(&mut self, horizon: Time) -> bool {
        let Some((key, ())) = self.done.iter().next().filter(|((at, _), ())| *at <= horizon) else {
            return true;
        };
        self.done.remove(&key);
        if self.status(&key.1).is_some_and(|status| status.done) {
            self.by_id.remove(&key.1);
        }
        false
    }
}

/// The outcomes of the items after the first `after`, in order. If the next has yet to end, it waits a while for that.
pub(super) async fn outcomes(
    escrow: Ref<Escrow>,
    id: &str,
    after: Option<u32>,
    limit: Option<usize>,
) -> Result<Page<ItemOutcome, u32>> {
    let file =
        escrow.read(|escrow| escrow.files.by_id.get(id)).ok_or_else(|| format!("there is no file `{id}`"))?;
    let first = after.unwrap_or(0);
    let news = file.update(|file| {
        file.news.take_if(|(news, _)| news.settled().is_some());
        let must_wait = first < file.status.count && file.ended_from(first).next().is_none();
        must_wait.then(|| file.news.get_or_insert_with(Promise::open).0)
    });
    feed::wait_for(news).await;
    let page = file.read(|file| {
        let rows: Vec<_> = file.ended_from(first).take(page_rows(limit)).collect();
        let next = Some(first + rows.len() as u32).filter(|next| *next < file.status.count);
        Page { rows, next, more: None }
    });
    // No ledger keeps a refusal.
    if page.rows.iter().any(|it| it.outcome.is_none()) {
        recorded(escrow).await?;
    }
    Ok(page)
}

pub(super) async fn show(escrow: Ref<Escrow>, status: Option<FileStatus>) -> Result<Option<FileStatus>> {
    if status.as_ref().is_some_and(|it| it.refused > 0) {
        recorded(escrow).await?;
    }
    Ok(status)
}

/// To store a part is one long crank. So the sender of the next is kept back, and other clients catch up in between.
#[tails]
pub(super) async fn answer(escrow: Ref<Escrow>, status: FileStatus, items: usize) -> Result<FileStatus> {
    const ITEMS_PER_MS: usize = 40;
    let ms = if status.received < status.count { items / ITEMS_PER_MS } else { 0 };
    tail!(Escrow::answer_after(escrow, ms as u64, status))
}

impl Escrow {
    pub(super) fn take_file(
        &mut self,
        this: Ref<Self>,
        given: &PaymentFile,
        is_operator: bool,
    ) -> Result<FileStatus> {
        let PaymentFile { id, payer, ledgers, items, count, first, timeout_ms } = given;
        if !self.is_sure() {
            return Err(Cause::LedgerUnavailable.refusal("the escrow was restored, and is still closed"));
        }
        let end = u64::from(*first) + items.len() as u64;
        let count = count.map_or(end, u64::from);
        ensure!((1..=MAX_ID_BYTES).contains(&id.len()), "a file's ID must be 1 to {MAX_ID_BYTES} bytes");
        ensure!((1..=MAX_ITEMS.into()).contains(&count), "a file has 1 to {MAX_ITEMS} items");
        ensure!(end <= count, "these items go past the file's `count` of {count}");
        ensure!(ledgers.len() <= MAX_LEGS, "a file has at most {MAX_LEGS} `ledgers`");
        for (item, Payment(ledger, _, amount, reference)) in (*first..).zip(items) {
            ensure!(*ledger < ledgers.len(), "item {item}: `ledgers` has no place {ledger}");
            ensure!(*amount > 0, "item {item}: its amount must be above zero");
            check_reference(reference.as_deref()).map_err(|error| format!("item {item}: {error}"))?;
        }
        let name = |teller, amount| {
            self.ledger_of(this, &Leg::new::<Teller>(teller, payer.account, amount), is_operator)
        };
        let header = Header {
            payer: (name(payer.ledger, -1)?, payer.account),
            ledgers: ledgers.iter().map(|teller| name(*teller, 1)).collect::<Result<_>>()?,
            count: count as u32,
            timeout_ms: timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS),
        };
        let is_new = !self.files.by_id.contains(id);
        let file = match self.files.by_id.get(id) {
            Some(file) => file,
            None => self.check_currencies(&header).map(|()| self.open_file(id, &header, payer.ledger))?,
        };
        let (status, known, is_anew) = file.update(|it| -> Result<_> {
            ensure!(
                it.header.get(&0).as_ref() == Some(&header),
                "the ID `{id}` was used for a file with other terms"
            );
            let known = it.status.received;
            it.receive(*first, items)?;
            it.teller = payer.ledger;
            (0..).zip(ledgers).for_each(|(place, teller)| it.payees.insert(&place, teller));
            let is_anew = *first == 0 && it.begin_anew();
            it.go_on(this, file);
            Ok((it.status.clone(), known, is_anew))
        })?;
        self.log_sending(file, given, header, is_new, is_anew);
        self.log_items(id, known, items.get((known - first) as usize..).unwrap_or_default());
        Ok(status)
    }

    fn check_currencies(&self, header: &Header) -> Result<()> {
        let currency = self.connections.get(&header.payer.0)?.currency;
        for ledger in &header.ledgers {
            ensure!(
                self.connections.get(ledger)?.currency == currency,
                "`{ledger}` is in another currency than the payer"
            );
        }
        Ok(())
    }

    fn open_file(&mut self, id: &str, header: &Header, teller: Ref<Teller>) -> Ref<File> {
        let status = FileStatus { id: id.to_owned(), count: header.count, ..FileStatus::default() };
        let (items, ends, pace, payees) = Default::default();
        let file = Ref::new(File {
            items,
            ends,
            header: Map::new(),
            teller,
            status,
            pace,
            news: None,
            payees,
            has_all_counts: Map::new(),
            sending: Map::new(),
            refusals: Map::new(),
            is_too_old: Map::new(),
        });
        file.update(|file| file.header.insert(&0, header));
        if self.retention.check(&crate::id::Id::of(id)).is_err() {
            file.update(|file| file.is_too_old.insert(&0, &()));
        }
        self.files.by_id.insert(id, &file);
        file
    }
}
