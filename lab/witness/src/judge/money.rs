//! Settlements, by what clients were told, what escrows recorded and what ledgers entered.

use std::collections::BTreeMap;

use crate::{
    Promise::Money,
    Verdict,
    record::{
        ACCOUNTS, Answer, Ask, BY_HAND, FaultKind, Leg, Life, OPENING_BALANCE, Record, Request, Status,
    },
};

const DROPPED: &str = "this try moved nothing, and may be repeated";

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
        if let Ask::Settle { id, legs: asked, .. } = &request.ask {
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
        back_offices(record, verdict);
        let total: i64 = record.lives.iter().flat_map(|life| &life.balances).map(|it| it.balance).sum();
        let opened = (record.kernels as u64 * ACCOUNTS) as i64 * OPENING_BALANCE;
        verdict.require(Money, "money is conserved", total == opened, || format!("{total}, not {opened}"));
    }
}

/// Followers' copies, and mandates' positions. No kernel has been lost, so a life's number is its kernel's.
fn back_offices(record: &Record, verdict: &mut Verdict) {
    let asked = BTreeMap::from_iter(record.requests.iter().filter_map(|request| match &request.ask {
        Ask::Settle { id, legs, .. } => Some((id, legs)),
        _ => None,
    }));
    let mut nets = BTreeMap::<_, i64>::new();
    for life in &record.lives {
        let Some((statement, outcomes)) = &life.followed else { return };
        let whole = *statement == life.statement
            && statement.iter().zip(1..).all(|(entry, number)| entry.number == number && entry.at.is_some())
            && outcomes.iter().zip(1..).all(|(decided, number)| decided.number == number)
            && outcomes.len() == life.settlements.len();
        verdict.require(Money, "a follower gets each row once, and none is undone", whole, || {
            format!("kernel {}", life.kernel)
        });
        let kept = BTreeMap::from_iter(life.settlements.iter().map(|status| (&status.id, &status.outcome)));
        for decided in outcomes {
            let legs =
                Vec::from_iter(decided.legs.iter().map(|it| Leg { account: it.account, amount: it.amount }));
            let is_true =
                asked.get(&decided.id) == Some(&&legs) && kept.get(&decided.id) == Some(&&decided.outcome);
            verdict.require(Money, "an escrow lists each outcome with its legs", is_true, || {
                format!("{decided:?}")
            });
            for leg in legs.iter().filter(|_| decided.outcome == "committed") {
                *nets.entry(((leg.account / ACCOUNTS) as usize, life.kernel.to_string())).or_default() +=
                    leg.amount;
            }
        }
    }
    for (life, position) in
        record.lives.iter().flat_map(|life| life.mandates.iter().map(move |it| (life, it)))
    {
        let net = nets.get(&(life.kernel, position.name.clone())).copied().unwrap_or_default();
        let right = (position.net, position.held, position.incoming) == (net, 0, 0);
        verdict.require(Money, "a mandate's position is the sum of its legs", right, || {
            format!("{position:?}, not {net}")
        });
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

fn answered_ms(request: &Request) -> u64 {
    request.outcome().map_or(u64::MAX, |it| it.answered_ms)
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
    // An answer at the decision promises only the outcome. The escrow's books must show the rest in the end.
    let is_early = matches!(request.ask, Ask::Settle { early: true, .. })
        && told.as_ref().is_some_and(|told| !told.applied && told.in_doubt.is_empty());
    let told = match (told, kept) {
        (Some(told), Some(kept)) if is_early && !escrow_lost => {
            Some(Status { applied: kept.applied, in_doubt: kept.in_doubt.clone(), ..told })
        }
        (told, _) => told,
    };
    let home = record.lives[request.life].kernel;
    let unrepaired = |kernel, from_ms| record.unrepaired(kernel, from_ms, answered_ms(request));
    let [is_restored, has_been_restored] =
        [request.began_ms(), 0].map(|from_ms| unrepaired(home, from_ms).any(|kind| kind != FaultKind::Wipe));
    let said = |text| matches!(answer, Some(Answer::Error(error)) if error.message.contains(text));
    let is_closed = |leg: &Leg| {
        unrepaired(record.lives[(leg.account / ACCOUNTS) as usize].kernel, request.began_ms())
            .next()
            .is_some()
    };
    let met_a_closed_ledger = asked.iter().any(is_closed)
        && ["has not called `reopen`", "has not been connected again"].into_iter().any(said);
    // What a restored escrow lists with no decision, the operator releases.
    let is_listed = (is_restored || has_been_restored && asked.iter().any(is_lost))
        && told.as_ref().is_some_and(|it| it.outcome == "pending" && it.in_doubt.len() == asked.len());
    let told = if is_listed { None } else { told };
    if is_listed {
        let is_released = kept.is_some_and(|kept| {
            (&*kept.outcome, kept.reason.as_deref(), kept.in_doubt.len()) == ("refunded", Some(BY_HAND), 0)
        });
        // A try whose payer holds nothing is dropped, and so leaves no record.
        let is_released = is_released || kept.is_none();
        verdict.require(
            Money,
            "a ruling ends what a restored escrow lists",
            is_released || escrow_lost,
            example,
        );
    } else if is_restored && said("has not been connected again") {
        verdict.require(Money, "a restored escrow keeps nothing of what it refuses", kept.is_none(), example);
    } else if met_a_closed_ledger {
        verdict.require(
            Money,
            "a settlement that meets a closed ledger leaves nothing",
            kept.is_none(),
            example,
        );
    } else if said(DROPPED) {
        let cannot_answer = |leg: &Leg| {
            let kernel = record.lives[(leg.account / ACCOUNTS) as usize].kernel;
            is_lost(leg) || record.was_full(|it| it == kernel, request.began_ms(), answered_ms(request))
        };
        // A ledger of 0.5 cannot confirm a refund.
        let awaits_upgrade = said("has no method `refund`")
            && record.faults.iter().any(|fault| fault.kind == FaultKind::NewProgram);
        let is_right = kept.is_none()
            && (awaits_upgrade || asked.iter().any(|leg| leg.amount < 0 && cannot_answer(leg)));
        verdict.require(Money, "a try is dropped only if a payer's ledger cannot answer", is_right, example);
    } else if request.was_refused() {
        verdict.require(Money, "a refused settlement leaves nothing", kept.is_none(), example);
    } else if !escrow_lost {
        let agrees = told.as_ref().is_some_and(|told| Some(told) == kept && told.outcome != "pending");
        verdict.require(Money, "a client is told what the escrow keeps", agrees, example);
    }
    // A lost escrow's books were read a moment before its last answers.
    let status = told.as_ref().or(kept);
    let refund = status.filter(|status| status.outcome == "refunded");
    // A try that is dropped gives the reason for which it would otherwise have been refunded.
    let doubt = match answer {
        Some(Answer::Error(error)) if said(DROPPED) && !met_a_closed_ledger => Some(&*error.message),
        _ => None,
    };
    if let Some(reason) = refund.map(|status| status.reason.as_deref().unwrap_or_default()).or(doubt) {
        let has_leg_at =
            |kernel| asked.iter().any(|leg| record.lives[(leg.account / ACCOUNTS) as usize].kernel == kernel);
        let declined =
            reason.contains("disk") && record.was_full(has_leg_at, request.began_ms(), answered_ms(request));
        let called_for = reason == "timed out"
            || doubt.is_some() && reason.contains("timed out, and")
            || declined
            || is_listed
            || reason.contains("insufficient")
            || asked.iter().any(is_lost);
        verdict.require(Money, "a refund has a cause", called_for, example);
    }
    let outcome = if is_listed { kept.map(|_| "refunded") } else { told.as_ref().map(|told| &*told.outcome) };
    if let Some(outcome) = outcome.filter(|_| !escrow_lost) {
        // A pruned ID's status is its error's data.
        let again = request.repeat.as_ref().and_then(|answer| match answer {
            Answer::Error(error) => error.data.as_ref(),
            other => other.result(),
        });
        let same = again.is_some_and(|again| again["outcome"] == outcome);
        let example = || format!("{:?}; {}", request.repeat, example());
        verdict.require(Money, "an ID that is repeated under a new key has its outcome", same, example);
    }
    if let Some(told) = &told {
        let explained = told.in_doubt.iter().all(|leg| asked.get(*leg).is_some_and(is_lost));
        let complete = explained && told.applied == told.in_doubt.is_empty() || is_early && escrow_lost;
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
            let excused = escrow_lost && listed && (told.is_none() || is_early) && entered.is_empty();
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
