//! Settlements, by what clients were told, what escrows recorded and what ledgers entered.

use std::collections::BTreeMap;

use crate::{
    Promise::Money,
    Verdict,
    record::{ACCOUNTS, Answer, Ask, Leg, Life, OPENING_BALANCE, Record, Request, Status},
};

/// What has become of each leg in the ledgers that still stand, by settlement and leg.
#[derive(Default)]
struct Legs<'a> {
    entered: BTreeMap<(&'a str, usize), Vec<Leg>>,
    held: BTreeMap<(&'a str, usize), bool>,
}

pub fn judge(record: &Record, verdict: &mut Verdict) {
    let mut legs = Legs::default();
    for life in record.lives.iter().filter(|life| !life.lost) {
        accounts(life, verdict);
        for entry in &life.statement {
            if let (Some(id), Some(leg)) = (&entry.id, entry.leg) {
                let entered = Leg { account: entry.account, amount: entry.amount };
                legs.entered.entry((id, leg)).or_default().push(entered);
            }
        }
        legs.held.extend(life.holds.iter().map(|it| ((&*it.id, it.leg), life.holds_in_doubt.contains(it))));
    }
    let statuses = record.lives.iter().flat_map(|life| &life.settlements);
    let statuses: BTreeMap<_, _> = statuses.map(|status| (&status.id, status)).collect();
    for request in &record.requests {
        if let Ask::Settle { id, legs: asked } = &request.ask {
            settlement(record, request, (id, asked), statuses.get(id).copied(), &mut legs, verdict);
        }
    }
    let example = || format!("{:?} {:?}", legs.entered, legs.held);
    verdict.require(
        Money,
        "no money moves unasked",
        legs.entered.is_empty() && legs.held.is_empty(),
        example,
    );
    if record.lives.iter().all(|life| !life.lost) {
        let total: i64 = record.lives.iter().flat_map(|life| &life.balances).map(|it| it.balance).sum();
        let opened = (record.kernels as u64 * ACCOUNTS) as i64 * OPENING_BALANCE;
        verdict.require(Money, "money is conserved", total == opened, || format!("{total}, not {opened}"));
    }
}

fn accounts(life: &Life, verdict: &mut Verdict) {
    for shown in &life.balances {
        let entries = life.statement.iter().filter(|it| it.account == shown.account && it.id.is_some());
        let balance = OPENING_BALANCE + entries.map(|entry| entry.amount).sum::<i64>();
        let holds = life.holds.iter().filter(|hold| hold.account == shown.account);
        let held: i64 = holds.map(|hold| -hold.amount.min(0)).sum();
        let right = (shown.balance, shown.held) == (balance, held) && balance >= held;
        let example = || format!("{shown:?}, not {balance} with {held} held");
        verdict.require(Money, "a balance is its entries, and is never overdrawn", right, example);
    }
}

fn settlement<'a>(
    record: &Record,
    request: &Request,
    (id, asked): (&'a str, &[Leg]),
    kept: Option<&Status>,
    legs: &mut Legs<'a>,
    verdict: &mut Verdict,
) {
    let answer = request.outcome().map(|it| &it.answer);
    let example = || format!("{id} at life {}, {asked:?}: told {answer:?}, kept {kept:?}", request.life);
    let escrow_lost = record.lives[request.life].lost;
    let is_lost =
        |leg: &Leg| record.lives.get((leg.account / ACCOUNTS) as usize).is_some_and(|life| life.lost);
    let told: Option<Status> = answer.and_then(|answer| match answer {
        Answer::Result(value) => serde_json::from_value(value.clone()).ok(),
        _ => None,
    });
    if request.was_refused() {
        verdict.require(Money, "a refused settlement leaves nothing", kept.is_none(), example);
    } else if !escrow_lost {
        let agrees = told.as_ref().is_some_and(|told| Some(told) == kept && told.outcome != "pending");
        verdict.require(Money, "a client is told what the escrow keeps", agrees, example);
    }
    // A lost escrow's books were read a moment before its last answers.
    let status = told.as_ref().or(kept);
    if let Some(status) = status.filter(|status| status.outcome == "refunded") {
        let reason = status.reason.as_deref().unwrap_or_default();
        let called_for =
            reason == "timed out" || reason.contains("insufficient") || asked.iter().any(is_lost);
        verdict.require(Money, "a refund has a cause", called_for, example);
    }
    if let Some(told) = &told {
        let explained = told.in_doubt.iter().all(|leg| asked.get(*leg).is_some_and(is_lost));
        let complete = explained && told.applied == told.in_doubt.is_empty();
        verdict.require(
            Money,
            "a leg is applied, or is listed because its ledger was lost",
            complete,
            example,
        );
    }
    let committed = status.is_some_and(|status| status.outcome == "committed");
    for (place, leg) in asked.iter().enumerate().filter(|(_, leg)| !is_lost(leg)) {
        let entered = legs.entered.remove(&(id, place)).unwrap_or_default();
        let example = || format!("leg {place} has {entered:?}; {}", example());
        if let Some(listed) = legs.held.remove(&(id, place)) {
            let excused = escrow_lost && listed && told.is_none() && entered.is_empty();
            verdict.require(
                Money,
                "money stays held only for a lost escrow, and is listed",
                excused,
                example,
            );
        } else if committed {
            verdict.require(Money, "a committed leg is entered once", entered == [*leg], example);
        } else {
            verdict.require(Money, "no other leg is entered", entered.is_empty(), example);
        }
    }
}
