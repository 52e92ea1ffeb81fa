//! What was said of money while it moved. The final statements fix one order, and every earlier answer must fit that
//! order and real time. A rebuilt ledger has its lines in another order, so a record with wipes is passed over.

use std::{collections::BTreeMap, ops::RangeInclusive};

use serde_json::Value;
use vatkeep_abi::Effect::DidNotRun;

use crate::{
    Promise::Money,
    Verdict,
    record::{Answer, Ask, Balance, Entry, FaultKind, Form, Leg, Record, Request, Status, Try},
};

/// How far a status says that a settlement has come.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Unknown,
    Pending,
    Decided,
    Applied,
}

fn stage(status: &Value) -> Stage {
    match status["outcome"].as_str() {
        None => Stage::Unknown,
        Some("pending") => Stage::Pending,
        Some(_) if status["applied"] == true => Stage::Applied,
        Some(_) => Stage::Decided,
    }
}

/// Every status that was given for a settlement.
fn statuses(request: &Request) -> impl Iterator<Item = (&Try, &Value)> {
    let tries = request.tries.iter().chain(&request.glances);
    let tries = tries.filter(|it| matches!(it.form, Form::Call | Form::LookUp | Form::Status));
    tries.filter_map(|tried| Some((tried, tried.answer.result()?)))
}

fn applied_ms(request: &Request) -> u64 {
    let applied = statuses(request).filter(|(_, status)| stage(status) == Stage::Applied);
    applied.map(|(tried, _)| tried.answered_ms).min().unwrap_or(u64::MAX)
}

/// When the ledger had heard of all that the escrow did before that time, since it had applied a later commit.
fn heard_ms(record: &Record, life: usize, ledger: usize, done_ms: u64) -> u64 {
    let is_later = |it: &&Request| {
        matches!(&it.ask, Ask::Settle { legs, .. } if legs.iter().any(|leg| leg.kernel() == ledger))
            && it.life == life
            && it.began_ms() > done_ms
            && statuses(it).any(|(_, status)| status["outcome"] == "committed")
    };
    record.requests.iter().filter(is_later).map(applied_ms).min().unwrap_or(u64::MAX)
}

/// One ledger's statement, and what clients knew of it when.
struct Ledger<'a> {
    lines: &'a [Entry],
    /// For each line, the sum of its account's lines up to it.
    sums: Vec<i64>,
    /// For each line, when it or a later one was known to be there.
    known_ms: Vec<u64>,
    /// For each line, when it and every earlier one had been asked for.
    asked_ms: Vec<u64>,
    /// By account, each leg's amount and the longest that it can have been on hold.
    holds: BTreeMap<u64, Vec<(i64, RangeInclusive<u64>)>>,
}

pub fn judge(record: &Record, verdict: &mut Verdict) {
    if record.wipes().next().is_some() {
        return;
    }
    let settlements = BTreeMap::from_iter(record.requests.iter().filter_map(|request| match &request.ask {
        Ask::Settle { id, .. } => Some((id, request)),
        _ => None,
    }));
    let mut ledgers =
        Vec::from_iter(record.lives.iter().map(|life| Ledger::new(&life.statement, &settlements)));
    for request in settlements.values().filter(|request| !request.was_refused()) {
        let Ask::Settle { legs, early, .. } = &request.ask else { continue };
        // An error does not wait for the holds' end if it is early, or if a restore has parted escrow and ledger.
        let has_waited =
            |it: &Try| !early && record.unrepaired(request.began_ms(), it.answered_ms).count() == 0;
        for leg in legs {
            let freed_ms = match request.outcome().map(|it| (it, &it.answer)) {
                Some((it, Answer::Error(error))) if error.effect == DidNotRun || has_waited(it) => {
                    it.answered_ms
                }
                Some((it, Answer::Error(_))) => heard_ms(record, request.life, leg.kernel(), it.answered_ms),
                _ => applied_ms(request),
            };
            let holds = ledgers[leg.kernel()].holds.entry(leg.account).or_default();
            holds.push((leg.amount, request.began_ms()..=freed_ms));
        }
    }
    let kept =
        BTreeMap::from_iter(record.lives.iter().flat_map(|life| &life.settlements).map(|it| (&it.id, it)));
    for (kernel, ledger) in ledgers.iter().enumerate() {
        let faults = record.faults.iter().filter(|it| it.kernel == kernel);
        let recoveries = faults
            .filter(|it| matches!(it.kind, FaultKind::Move | FaultKind::Restore))
            .map(|it| it.from_ms..=it.put_right_ms.unwrap_or(it.until_ms));
        ledger.judge_lines(&Vec::from_iter(recoveries), verdict);
    }
    for request in settlements.values() {
        let Ask::Settle { id, legs, timeout_ms, .. } = &request.ask else { continue };
        for glance in &request.glances {
            match (glance.form, glance.answer.result()) {
                (Form::Status, Some(shown)) => {
                    judge_status(request, kept.get(id).copied(), glance, shown, verdict)
                }
                (Form::Balance, Some(shown)) => {
                    ledgers[legs[0].kernel()].judge_balance(glance, shown, verdict)
                }
                (Form::Summary, Some(shown)) => {
                    ledgers[legs[0].kernel()].judge_summary(glance, shown, verdict)
                }
                _ => {}
            }
        }
        judge_reason(request, legs, *timeout_ms, &ledgers, verdict);
    }
}

fn judge_status(
    request: &Request,
    kept: Option<&Status>,
    glance: &Try,
    shown: &Value,
    verdict: &mut Verdict,
) {
    let example = || format!("{glance:?}, beside {:?}", Vec::from_iter(statuses(request)));
    let earlier = statuses(request).filter(|(tried, _)| tried.answered_ms < glance.sent_ms);
    let least = earlier.map(|(_, status)| stage(status)).max().unwrap_or(Stage::Unknown);
    // A try is pending until it is dropped, and then unknown again.
    let is_fresh = stage(shown) >= least || least == Stage::Pending && kept.is_none();
    verdict.require(Money, "a status is never older than an earlier one", is_fresh, example);
    if stage(shown) >= Stage::Decided {
        let stands = kept.is_some_and(|kept| {
            shown["outcome"] == kept.outcome
                && (shown["reason"].as_str() == kept.reason.as_deref() || shown["pruned"] == true)
        });
        verdict.require(Money, "an outcome that was shown never changes", stands, example);
    }
}

fn judge_reason(request: &Request, legs: &[Leg], timeout_ms: u64, ledgers: &[Ledger], verdict: &mut Verdict) {
    let Some(outcome) = request.outcome() else { return };
    let Some(reason) = outcome.answer.result().and_then(|status| status["reason"].as_str()) else { return };
    let (span, example) =
        (request.began_ms()..=outcome.answered_ms, || format!("{legs:?}: {:?}", request.tries));
    if reason == "timed out" {
        let is_due = *span.end() >= span.start() + timeout_ms;
        verdict.require(Money, "no settlement times out early", is_due, example);
    } else if reason.contains("insufficient") {
        let is_true = legs.iter().enumerate().any(|(place, leg @ &Leg { account, amount })| {
            let ledger = &ledgers[leg.kernel()];
            reason == format!("leg {place}: insufficient funds in account {account}")
                && amount < 0
                && ledger.balances(account, &span).iter().any(|it| *it < ledger.most_held(account, &span).0)
        });
        verdict.require(Money, "funds that are called insufficient can have been", is_true, example);
    }
}

impl<'a> Ledger<'a> {
    fn new(lines: &'a [Entry], settlements: &BTreeMap<&String, &Request>) -> Self {
        let times = |line: &Entry| match line.id.as_ref().and_then(|id| settlements.get(id)) {
            Some(request) => (request.began_ms(), applied_ms(request)),
            None => (0, 0),
        };
        let (mut asked_ms, mut known_ms): (Vec<_>, Vec<_>) = lines.iter().map(times).unzip();
        (1..lines.len()).for_each(|next| asked_ms[next] = asked_ms[next].max(asked_ms[next - 1]));
        (1..lines.len()).rev().for_each(|next| known_ms[next - 1] = known_ms[next].min(known_ms[next - 1]));
        let mut balances = BTreeMap::<_, i64>::new();
        let add = |line: &Entry| {
            let balance = balances.entry(line.account).or_default();
            *balance += line.amount;
            *balance
        };
        Self { lines, sums: lines.iter().map(add).collect(), known_ms, asked_ms, holds: BTreeMap::new() }
    }

    /// How many lines the statement can have had at some time in the span.
    fn lengths(&self, span: &RangeInclusive<u64>) -> RangeInclusive<usize> {
        self.known_ms.partition_point(|it| it < span.start())
            ..=self.asked_ms.partition_point(|it| it <= span.end())
    }

    /// Every balance that the account can have had in the span.
    fn balances(&self, account: u64, span: &RangeInclusive<u64>) -> Vec<i64> {
        let (least, most) = self.lengths(span).into_inner();
        let is_its = |place: &usize| self.lines[*place].account == account;
        let later = (least..most).filter(is_its);
        (0..least).rfind(is_its).into_iter().chain(later).map(|place| self.sums[place]).collect()
    }

    /// The most that the account can have had held, and incoming, in the span.
    fn most_held(&self, account: u64, span: &RangeInclusive<u64>) -> (i64, i64) {
        let holds = self.holds.get(&account).into_iter().flatten();
        let open = holds.filter(|(_, open)| open.start() <= span.end() && span.start() <= open.end());
        open.fold((0, 0), |(held, incoming), &(amount, _)| (held - amount.min(0), incoming + amount.max(0)))
    }

    /// A line that a recovery wrote states no balance.
    fn judge_lines(&self, recoveries: &[RangeInclusive<u64>], verdict: &mut Verdict) {
        for (place, line) in self.lines.iter().enumerate() {
            let (sum, example) = (self.sums[place], || format!("{line:?}"));
            let may_be_recovered = recoveries
                .iter()
                .any(|it| self.asked_ms[place] <= *it.end() && *it.start() <= self.known_ms[place]);
            let adds_up = line.balance.map_or(may_be_recovered, |balance| balance == sum) && sum >= 0;
            verdict.require(Money, "each line has its balance, and none is overdrawn", adds_up, example);
            let is_in_turn = self.asked_ms[place] <= self.known_ms[place];
            verdict.require(Money, "lines are in the order of real time", is_in_turn, example);
        }
    }

    fn judge_balance(&self, glance: &Try, shown: &Value, verdict: &mut Verdict) {
        let (span, example) = (glance.sent_ms..=glance.answered_ms, || format!("{glance:?}"));
        let shown = serde_json::from_value::<Balance>(shown.clone()).ok();
        let is_fresh =
            shown.as_ref().is_some_and(|it| self.balances(it.account, &span).contains(&it.balance));
        verdict.require(Money, "a balance that is read is one of that time", is_fresh, example);
        let has_cause = shown.is_some_and(|shown| {
            let (held, incoming) = self.most_held(shown.account, &span);
            (0..=held.min(shown.balance)).contains(&shown.held) && (0..=incoming).contains(&shown.incoming)
        });
        verdict.require(Money, "only open settlements hold money", has_cause, example);
    }

    fn judge_summary(&self, glance: &Try, shown: &Value, verdict: &mut Verdict) {
        let is_fresh = shown["entries"].as_u64().map(|it| it as usize).is_some_and(|length| {
            self.lengths(&(glance.sent_ms..=glance.answered_ms)).contains(&length)
                && shown["total"] == self.lines[..length].iter().map(|line| line.amount).sum::<i64>()
        });
        verdict
            .require(Money, "a summary that is read is one of that time", is_fresh, || format!("{glance:?}"));
    }
}
