//! Tests a trade's books. The ledgers' lines say what was paid, and all that anyone was told must agree with them.
//!
//! An answer is excused only if its escrow lost it, together with every ledger that need have known.

use std::collections::{BTreeMap, BTreeSet};

use super::books::{Books, Escrow, Ledger, Payment, Span, name};
use crate::{
    Promise::{Alarms, Keys, Money},
    Verdict,
    lateness::may_be_late,
    record::{ACCOUNTS, Answer, Leg, OPENING_BALANCE},
};

const DEFAULT_TIMEOUT_MS: u64 = 60_000;

/// By its name, each entered leg of a payment, with its place.
type Entered<'a> = BTreeMap<&'a str, Vec<(Option<usize>, Leg)>>;

/// Longer than any settlement's timeout.
const OPEN_MS: u64 = 10_000;

fn overlap(one: &Span, other: &Span) -> bool {
    one.start() <= other.end() && other.start() <= one.end()
}

pub fn judge(books: &Books) -> Verdict {
    let (mut verdict, mut entered) = (Verdict::default(), Entered::new());
    for line in books.ledgers.iter().flat_map(|ledger| &ledger.followed) {
        let Some(id) = line.id.as_deref().map(name) else { continue };
        entered.entry(id).or_default().push((line.leg, Leg { account: line.account, amount: line.amount }));
        verdict.require(Money, "no money moves unasked", books.payments.contains_key(id), || {
            format!("{line:?}")
        });
    }
    // By account, the credits that may have been spent and then lost.
    let mut undone = BTreeMap::<u64, i64>::new();
    for (id, payment) in &books.payments {
        let mut legs = entered.get(&**id).cloned().unwrap_or_default();
        legs.sort_by_key(|(place, _)| *place);
        let example = || format!("{id} has {legs:?}: {payment:?}, with the losses {:?}", books.losses);
        let is_whole = legs.iter().copied().eq((0..).map(Some).zip(payment.legs.iter().copied()));
        verdict.require(
            Money,
            "an ID is paid whole and once, or not at all",
            is_whole || legs.is_empty(),
            example,
        );
        books.judge_outcomes(payment, !legs.is_empty(), &mut verdict, example);
        books.judge_calls(payment, !legs.is_empty(), &mut verdict, example);
        for leg in payment.legs.iter().filter(|leg| legs.is_empty() && books.may_be_undone(payment, leg)) {
            *undone.entry(leg.account).or_default() += leg.amount.max(0);
        }
    }
    books.escrows.iter().for_each(|escrow| judge_escrow(escrow, &entered, &mut verdict));
    books.ledgers.iter().for_each(|ledger| books.judge_ledger(ledger, &undone, &mut verdict));
    let total: i64 = books.ledgers.iter().flat_map(|ledger| &ledger.balances).map(|it| it.balance).sum();
    let opened = super::LEDGERS as i64 * ACCOUNTS as i64 * OPENING_BALANCE;
    verdict.require(Money, "money is conserved", total == opened, || format!("{total}, not {opened}"));
    verdict.require(Alarms, "no alarm or difference is left", books.alarms.is_empty(), || {
        books.alarms.join("; ")
    });
    crate::judge::logs(&books.complaints, &mut verdict);
    verdict
}

fn judge_escrow(escrow: &Escrow, entered: &Entered, verdict: &mut Verdict) {
    let truth = |id| if entered.contains_key(name(id)) { "committed" } else { "refunded" };
    for status in &escrow.settlements {
        let is_true = status.outcome == truth(&status.id) && status.applied && status.in_doubt.is_empty();
        verdict.require(Money, "an escrow ends each settlement as its ledgers do", is_true, || {
            format!("{status:?}")
        });
    }
    let mut listed = BTreeSet::new();
    for row in &escrow.followed {
        let is_true = row.outcome == truth(&row.id) && listed.insert(&row.id);
        verdict.require(Money, "an escrow lists each true outcome once", is_true, || format!("{row:?}"));
    }
    let is_whole = escrow.followed.ends_with(&escrow.outcomes)
        && escrow.followed.iter().zip(1..).all(|(row, number)| row.number == number)
        && escrow.settlements.iter().all(|status| listed.contains(&status.id));
    verdict.require(Money, "a follower ends with every outcome", is_whole, String::new);
}

impl Books {
    fn was_lost(&self, kernel: usize, span: &Span) -> bool {
        self.losses.iter().any(|(loser, lost)| *loser == kernel && overlap(lost, span))
    }

    /// Whether a try was dropped for time that a takeover at its escrow may have hidden.
    fn may_have_been_late(&self, payment: &Payment, span: &Span, answer: &Answer) -> bool {
        let faults = self.faults.iter().filter(|it| it.0 == payment.escrow && overlap(&it.1, span));
        let successions = Vec::from_iter(faults.map(|(_, _, succession)| *succession));
        let timeout_ms = payment.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS);
        answer.is_dropped_as_late()
            && self.takeovers.iter().any(|(kernel, at_ms)| *kernel == payment.escrow && span.contains(at_ms))
            && may_be_late(&successions, span.end() - span.start(), timeout_ms)
    }

    /// Whether the leg's ledger may have applied it, and lost that together with its escrow.
    fn may_be_undone(&self, payment: &Payment, leg: &Leg) -> bool {
        let tries = payment.tries.iter().map(|(span, _)| *span.start());
        tries
            .chain([payment.began_ms])
            .map(|from_ms| from_ms..=from_ms + OPEN_MS)
            .any(|span| self.was_lost(payment.escrow, &span) && self.was_lost(leg.kernel(), &span))
    }

    fn judge_outcomes(
        &self,
        payment: &Payment,
        is_paid: bool,
        verdict: &mut Verdict,
        example: impl Fn() -> String,
    ) {
        let statuses = payment.tries.iter().filter_map(|(span, answer)| {
            let status =
                if let Answer::Error(error) = answer { error.data.as_ref()? } else { answer.result()? };
            Some((span, status["outcome"].as_str()?, status["applied"] == true))
        });
        let rulings = payment.rulings.iter().map(|(span, outcome)| (span, &**outcome, false));
        for (span, outcome, is_applied) in statuses.chain(rulings) {
            let span = payment.began_ms..=*span.end();
            let (is_forgotten, mut legs) = (self.was_lost(payment.escrow, &span), payment.legs.iter());
            let is_lost = |leg: &Leg| self.was_lost(leg.kernel(), &span);
            if outcome == "committed" {
                let is_excused =
                    is_forgotten && if is_applied { legs.all(is_lost) } else { legs.any(is_lost) };
                verdict.require(Money, "what is called committed is paid", is_paid || is_excused, &example);
            } else if outcome == "refunded" {
                let has_payer = payment.legs.iter().any(|leg| leg.amount < 0);
                let is_excused = is_forgotten
                    && payment.tries.len() > 1
                    && legs.filter(|leg| leg.amount < 0 || !has_payer).any(is_lost);
                verdict.require(
                    Money,
                    "what is called refunded is not paid",
                    !is_paid || is_excused,
                    &example,
                );
            }
        }
        if let Some(kernel) = payment.asked_at {
            // A reply that a restore took away is repeated, and then does not count.
            let is_agreed = payment.replies.iter().any(|(_, agrees)| *agrees)
                || self.was_lost(kernel, &(payment.began_ms..=payment.began_ms + OPEN_MS));
            verdict.require(
                Money,
                "nothing is paid unless its question is answered",
                !is_paid || is_agreed,
                &example,
            );
            let is_one = payment.replies.iter().rev().skip(1).all(|(span, _)| self.was_lost(kernel, span));
            verdict.require(Money, "only one reply to a question counts", is_one, &example);
        }
    }

    fn judge_calls(
        &self,
        payment: &Payment,
        is_paid: bool,
        verdict: &mut Verdict,
        example: impl Fn() -> String,
    ) {
        for (place, (span, answer)) in payment.tries.iter().enumerate() {
            let is_in_outage = self.outages.iter().any(|it| overlap(it, &(payment.began_ms..=*span.end())));
            if let Answer::Error(error) = answer {
                let is_disowned = error.message.contains("other ledgers")
                    || error.data.as_ref().is_some_and(|data| data["code"] == "id_used");
                verdict.require(Money, "a true repeat is not called another payment", !is_disowned, &example);
            }
            let has_cause = match answer.code() {
                Some("Threw") if self.may_have_been_late(payment, span, answer) => {
                    !is_paid
                        || payment.tries.iter().any(|(span, it)| !self.may_have_been_late(payment, span, it))
                }
                Some("Threw") => is_in_outage || self.is_tight || place > 0,
                Some("UnknownUrl") => is_in_outage && payment.asked_at.is_some(),
                _ => answer.result().is_some(),
            };
            verdict.require(
                Money,
                "a new settlement fails only in an outage, or for room",
                has_cause,
                &example,
            );
        }
        for (span, first, again) in &payment.look_ups {
            let is_one = first == again || self.was_lost(payment.escrow, span);
            verdict.require(Keys, "a key has one outcome", is_one, &example);
        }
        if payment.lost_when {
            let has_cause = payment.asked_at.is_some()
                && payment.tries.iter().any(|(span, _)| self.was_lost(payment.escrow, span));
            verdict.require(Alarms, "only a restore leaves a deal without its `when`", has_cause, &example);
        }
        if let Some(span) = &payment.denial {
            verdict.require(
                Money,
                "only a restore loses an open deal",
                self.was_lost(payment.escrow, span),
                &example,
            );
        }
    }

    fn judge_ledger(&self, ledger: &Ledger, undone: &BTreeMap<u64, i64>, verdict: &mut Verdict) {
        let lines = &ledger.followed;
        let is_whole = lines.ends_with(&ledger.statement)
            && lines.iter().zip(1..).all(|(it, number)| it.number == number);
        verdict.require(Money, "a follower ends with every line", is_whole, String::new);
        verdict
            .require(Money, "no money stays held", ledger.holds.is_empty(), || format!("{:?}", ledger.holds));
        for shown in &ledger.balances {
            let sum: i64 = lines.iter().filter(|it| it.account == shown.account).map(|it| it.amount).sum();
            let is_right = shown.balance == sum && sum >= -undone.get(&shown.account).unwrap_or(&0);
            let claim = "a balance is its lines, and is overdrawn only by credits that were lost";
            verdict.require(Money, claim, is_right, || format!("{shown:?}, not {sum}"));
        }
        for position in &ledger.mandates {
            let is_its = |id: &str| {
                self.payments.get(name(id)).is_some_and(|it| it.escrow.to_string() == position.name)
            };
            let net: i64 =
                lines.iter().filter(|it| it.id.as_deref().is_some_and(is_its)).map(|it| it.amount).sum();
            let is_right = (position.net, position.held, position.incoming) == (net, 0, 0);
            let claim = "a mandate's position is the sum of its legs";
            verdict.require(Money, claim, is_right, || format!("{position:?}, not {net}"));
        }
        for conflict in &ledger.conflicts {
            let has_cause = undone
                .iter()
                .any(|(it, lost)| *lost > 0 && *conflict == format!("account {it} is overdrawn"));
            verdict.require(Money, "only a lost credit leaves a conflict", has_cause, || conflict.clone());
        }
    }
}
