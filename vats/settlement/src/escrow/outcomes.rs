//! Outcomes in the order in which they were decided, and the reference that can only read them.

use vatkeep_sdk::prelude::*;

use super::{Escrow, Evidence, Label, Outcome, Status, book::Kept, tries::Near};
use crate::{
    Cause, Cursor, Page, SLICE_ROWS, Side,
    feed::{self, Stamp},
    party::Role,
};

/// A page of outcomes ends once it has this many legs, so that it fits in a message.
pub(super) const PAGE_LEGS: usize = 5000;
/// A call that waits also saves its page, which takes fuel.
const FOLLOWED_LEGS: usize = 2000;

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Decided {
    pub number: u64,
    pub at: Time,
    /// `None` for a settlement that version 0.3 began. Its `at` is then when this version first saw its outcome.
    pub submitted: Option<Time>,
    pub id: String,
    pub outcome: Outcome,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub code: Option<Cause>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// The name of another escrow that had committed it already.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settled_by: Option<String>,
    /// The legs that that one settled. Among `legs` they would be counted twice.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub settled_legs: Vec<Posting>,
    pub legs: Vec<Posting>,
    /// How many it has, whatever a filter leaves out.
    #[serde(default)]
    pub leg_count: u32,
    /// Under a filter by a ledger's name, the legs whose ledger has only a number. They may be that ledger's.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unplaced: Vec<Posting>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// The account whose own ID that is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payer: Option<Side>,
    /// The number of its try, which a recovery keeps. Only the vat beside the escrow is told.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attempt: Option<u64>,
}

/// A leg, as the escrow keeps it.
#[derive(Clone, PartialEq, Eq, Debug, serde::Serialize, serde::Deserialize)]
pub struct Posting {
    pub leg: u32,
    pub ledger: Label,
    pub account: u64,
    pub amount: i64,
}

impl vatkeep_sdk::Data for Posting {
    fn is_same(&self, copy: &Self) -> bool {
        self == copy
    }

    /// A name is never read as a number. A record would find that out by reading each leg of every page back.
    fn proves(&self, _: vatkeep_sdk::__private::Claim) -> bool {
        true
    }
}

#[record]
#[derive(Clone, Default, Debug)]
#[serde(deny_unknown_fields)]
pub struct Filter {
    /// Only this ledger's legs, and the settlements that have one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ledger: Option<Label>,
    /// Only what was decided then or later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub since: Option<Time>,
}

impl Escrow {
    pub(super) fn list_outcomes(
        &self,
        after: Option<&Cursor>,
        limit: Option<usize>,
        filter: &Filter,
        room: usize,
    ) -> Result<Page<Decided, Cursor>> {
        self.page_of_outcomes(after, limit, filter, room, false)
    }

    /// Each has its `attempt`.
    pub(super) fn list_tried(&self, after: Option<&Cursor>, limit: usize) -> Result<Page<Decided, Cursor>> {
        self.page_of_outcomes(after, Some(limit), &Filter::default(), PAGE_LEGS, true)
    }

    fn page_of_outcomes(
        &self,
        after: Option<&Cursor>,
        limit: Option<usize>,
        filter: &Filter,
        mut room: usize,
        has_attempts: bool,
    ) -> Result<Page<Decided, Cursor>> {
        let (start, mut near) = (self.outcomes.start(after, filter)?, Near::default());
        let limit = limit.or(Some(SLICE_ROWS));
        vatkeep_sdk::declare_items(crate::page_rows(limit).min((self.outcomes.feed.last() - start) as usize));
        let page = self.outcomes.feed.page_of(
            &self.outcomes,
            self.outcomes.from(start + 1),
            start,
            limit,
            |number, (settlement, Stamp { 0: at, .. }), rows| {
                if Some(at) < filter.since {
                    return true;
                }
                let Kept { status, submitted, mut legs, settled_by, reference, is_try, .. } = self
                    .look_up_near(settlement, &mut near)
                    .expect("a settlement outlasts its outcome's row");
                let leg_count = legs.len() as u32;
                room = room.saturating_sub(legs.len());
                let by_name = matches!(filter.ledger, Some(Label::Connected(_)));
                let unplaced: Vec<_> =
                    legs.extract_if(.., |leg| by_name && matches!(leg.ledger, Label::Direct(_))).collect();
                legs.retain(|leg| filter.ledger.as_ref().is_none_or(|ledger| *ledger == leg.ledger));
                if filter.ledger.is_none() || !legs.is_empty() || !unplaced.is_empty() {
                    let Status { id, outcome, code, reason, payer, .. } = status;
                    let settled_legs =
                        if settled_by.is_some() { std::mem::take(&mut legs) } else { Vec::new() };
                    rows.push(Decided {
                        number,
                        at,
                        submitted,
                        id,
                        outcome,
                        code,
                        reason,
                        settled_by,
                        settled_legs,
                        legs,
                        leg_count,
                        unplaced,
                        attempt: (has_attempts && is_try).then_some(settlement),
                        reference,
                        payer,
                    });
                }
                room > 0
            },
        );
        let is_whole = filter.ledger.is_none() && filter.since.is_none();
        Ok(if is_whole { page } else { Page { next: page.next.map(Cursor::filtered), ..page } })
    }
}

/// The part of an escrow that a back office needs. It can only read.
#[object]
pub struct EscrowReader {
    pub(super) escrow: Ref<Escrow>,
}

#[methods]
impl EscrowReader {
    pub fn outcomes(
        &self,
        this: Ref<Self>,
        after: Option<Cursor>,
        limit: Option<usize>,
        filter: Option<Filter>,
    ) -> Result<Page<Decided, Cursor>> {
        self.escrow.read(|escrow| {
            escrow.check_gift(this).and_then(|()| escrow.outcomes(after.clone(), limit, filter.clone()))
        })
    }

    /// As `outcomes`, but if there is nothing new it waits a while for something.
    pub async fn follow(
        this: Ref<Self>,
        after: Option<Cursor>,
        limit: Option<usize>,
        filter: Option<Filter>,
    ) -> Result<Page<Decided, Cursor>> {
        let (escrow, filter) = (this.read(|reader| reader.escrow), filter.unwrap_or_default());
        let news = |escrow: &mut Escrow| -> Result<_> {
            if !escrow.is_sure() {
                return Ok(None);
            }
            escrow.check_gift(this)?;
            let start = escrow.outcomes.start(after.as_ref(), &filter)?;
            Ok(escrow.outcomes.feed.news(start))
        };
        feed::wait_for(escrow.update(news)?).await;
        if !escrow.read(Escrow::is_sure) {
            return feed::nothing_yet(
                after.unwrap_or_else(|| escrow.read(|it| it.outcomes.feed.oldest(&it.outcomes))),
            )
            .await;
        }
        ensure!(this.is_own(), "this reference has been revoked");
        escrow.read(|escrow| {
            escrow
                .check_gift(this)
                .and_then(|()| escrow.list_outcomes(after.as_ref(), limit, &filter, FOLLOWED_LEGS))
        })
    }

    pub fn source(&self, this: Ref<Self>) -> Result<crate::Source> {
        self.escrow.read(|escrow| {
            escrow
                .check_gift(this)
                .map(|()| escrow.party().read(|party| party.source(escrow.outcomes.feed.horizon())))
        })
    }

    pub fn evidence(&self, this: Ref<Self>, id: String, payer: Option<Side>) -> Result<Option<Evidence>> {
        self.escrow.read(|escrow| {
            escrow.settlement_for(this, (&id, payer.as_ref()), || escrow.gather_evidence(&id, payer.as_ref()))
        })
    }

    pub fn status_of(&self, this: Ref<Self>, id: String, payer: Side) -> Result<Option<Status>> {
        self.escrow.read(|escrow| {
            escrow.settlement_for(this, (&id, Some(&payer)), || escrow.status_of(id.clone(), payer.clone()))
        })
    }

    pub fn status(&self, this: Ref<Self>, id: String) -> Result<Option<Status>> {
        self.escrow.read(|escrow| escrow.settlement_for(this, (&id, None), || escrow.status(id.clone())))
    }
}
