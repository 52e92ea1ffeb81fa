//! What a bank's own systems are told that no statement shows: each request that comes, and the end of each request and
//! queued payment. A follower gets each at least once.

use vatkeep_sdk::prelude::*;

use super::{Payment, RequestStatus, parse_cursor};
use crate::{Bell, Page, SLICE_ROWS, messages::Outcome};

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Notice {
    pub number: u64,
    pub at: Time,
    /// One from an account of this bank.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payment: Option<Payment>,
    /// One that this bank has made.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request: Option<RequestStatus>,
    /// How often an order on the same terms was refused before this one was.
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "refused_before")]
    pub refused_before: Option<u32>,
}

/// As a [`Page`].
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct NoticePage {
    pub rows: Vec<Notice>,
    pub next: Option<String>,
    pub more: bool,
    /// If the cursor was past what a restore kept: the number after which rows come anew.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_shared: Option<u64>,
    /// That row's time, or zero if no row is shared. It is left out if the row has been pruned.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_shared_at: Option<Time>,
}

#[object]
#[derive(Default)]
pub struct Notices {
    rows: Map<u64, Notice>,
    /// The last row of each history that has written or shown any.
    ends: Map<u64, u64>,
    /// How often each order has been refused, by its deadline and a digest of its other terms.
    #[map(name = "refusals")]
    refusals: Map<(Time, u64), u32>,
    last: u64,
    news: Bell,
    /// Tells its histories from those of a vat whose place it has taken. Version 0.6 left it at zero.
    #[serde(default, rename = "identity")]
    identity: u64,
    /// The time of the last row that version 0.6 wrote, or zero, once a later version has written one.
    #[serde(default, rename = "upgraded")]
    upgraded: Option<Time>,
    /// Version 0.7 had written no row by then.
    #[serde(default, rename = "has_skipped_0_7")]
    has_skipped_0_7: bool,
}

/// As a ledger's reader gives it.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Source {
    pub address: String,
    pub upgraded: Option<Time>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub left_0_6: Option<Time>,
    /// A bank always gives it, which tells it from one of 0.7.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub latest: Option<Time>,
    /// If the bank has run version 0.6: whether a restore may ever have taken back a notice.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub was_restored: Option<bool>,
}

#[methods]
impl Notices {}

/// The end of each cursor.
fn signature() -> String {
    format!("{:016x}", crate::digest(&vatkeep_sdk::address()))
}

pub(super) fn own_cursor(history: u64, number: u64) -> String {
    format!("{history}-{number}.{}", signature())
}

/// A history and a number.
pub(super) fn parse_own_cursor(cursor: &str) -> Result<(u64, u64)> {
    match cursor.split_once('.') {
        Some((_, whose)) if whose != signature() => {
            Err(crate::refusal("bad_cursor", "this cursor is not of this bank's notices"))
        }
        Some((place, _)) => parse_cursor(place),
        None => parse_cursor(cursor),
    }
}

impl Notices {
    pub(super) fn new() -> Self {
        Self { identity: random(), ..Self::default() }
    }

    pub(super) fn are_from_0_6(&self) -> bool {
        self.identity == 0
    }

    /// Stands for this vat in this history.
    pub(super) fn history(&self) -> u64 {
        self.identity ^ incarnation()
    }

    fn upgraded(&self) -> Time {
        self.upgraded.or_else(|| Some(self.rows.get(&self.last)?.at)).unwrap_or_default()
    }

    pub(super) fn source(&self) -> Source {
        let upgraded = Some(self.upgraded()).filter(|it| it.0 > 0);
        let left_0_6 = upgraded.filter(|_| self.has_skipped_0_7 || self.upgraded.is_none());
        let upgraded = left_0_6.map_or(upgraded, |_| Some(Time::NEVER));
        let latest = Some(self.time_of(self.last).unwrap_or_else(now));
        let was_restored = self.are_from_0_6().then(vatkeep_sdk::kernel_may_have_lost_state);
        Source { address: vatkeep_sdk::address(), upgraded, left_0_6, latest, was_restored }
    }

    fn time_of(&self, number: u64) -> Option<Time> {
        if number == 0 { Some(Time(0)) } else { self.rows.get(&number).map(|row| row.at) }
    }

    pub(super) fn add(&mut self, payment: Option<&Payment>, request: Option<&RequestStatus>) {
        self.has_skipped_0_7 |= self.upgraded.is_none();
        self.upgraded = Some(self.upgraded());
        self.last += 1;
        let refused = payment.filter(|it| it.outcome == Outcome::Refused);
        let refused_before = refused.and_then(|it| self.count_refusal(it));
        let (payment, request) = (payment.cloned(), request.cloned());
        let notice = Notice { number: self.last, at: now(), payment, request, refused_before };
        self.rows.insert(&self.last, &notice);
        self.ends.insert(&self.history(), &self.last);
        self.news.ring();
    }

    /// Returns how many came before, if any did.
    fn count_refusal(
        &mut self,
        Payment { id, account, payee, amount, deadline, .. }: &Payment,
    ) -> Option<u32> {
        let terms = crate::digest(&format!("{account}\n{amount}\n{}\n{}\n{id}", payee.account, payee.ledger));
        let key = (deadline.unwrap_or_default(), terms);
        let before = self.refusals.get(&key);
        self.refusals.insert(&key, &before.map_or(1, |it| it + 1));
        before
    }

    pub(super) fn listen(&mut self) -> Promise<()> {
        self.news.listen()
    }

    /// A cursor is a history and a number. A restore uses numbers again, so it counts only as far as that history is kept.
    /// Also returns whether the cursor's own row was lost.
    fn start(&mut self, after: Option<&str>) -> Result<(u64, bool)> {
        if !self.ends.contains(&self.history()) {
            self.ends.insert(&self.history(), &self.last);
        }
        let (history, number) = after.map_or(Ok((0, 0)), parse_own_cursor)?;
        let start = self.ends.get(&history).filter(|_| after.is_some()).map(|end| number.min(end));
        let pruned = self.rows.iter().next().map_or(self.last, |(first, _)| first - 1);
        match start {
            Some(start) if start < pruned => Err(crate::refusal(
                "too_old",
                format!("the notices after {start}, up to {pruned}, have been pruned"),
            )),
            _ => Ok((start.unwrap_or(pruned), start.unwrap_or(0) < number)),
        }
    }

    /// Returns whether there was nothing to delete.
    pub(super) fn prune(&mut self, before: Time) -> bool {
        let old =
            Vec::from_iter(self.rows.iter().take_while(|(_, row)| row.at < before).take(SLICE_ROWS).sliced());
        old.iter().for_each(|(number, _)| _ = self.rows.remove(number));
        old.is_empty() && self.refusals.remove_range(&(Time(0), 0), &(before, 0), SLICE_ROWS) == 0
    }
}

pub(super) async fn follow(
    notices: Ref<Notices>,
    after: Option<&str>,
    limit: Option<usize>,
) -> Result<NoticePage> {
    let (start, is_lost) = notices.update(|notices| notices.start(after))?;
    if let Some(news) =
        notices.update(|notices| (start == notices.last && !is_lost).then(|| notices.listen()))
    {
        _ = news.await;
    }
    Ok(notices.read(|notices| {
        let Page { rows, next, more } = Page::of(notices.rows.iter_after(Some(&start)), limit);
        NoticePage {
            last_shared: is_lost.then_some(start),
            last_shared_at: is_lost.then(|| notices.time_of(start)).flatten(),
            rows,
            next: Some(own_cursor(notices.history(), next.unwrap_or(notices.last))),
            more,
        }
    }))
}
