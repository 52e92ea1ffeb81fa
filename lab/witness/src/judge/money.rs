//! Settlements, by what clients were told, what escrows recorded and what ledgers entered.
//!
//! The books must be exact after lost disks too. Only a settlement that every party has lost may be undone.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    Promise::Money,
    Verdict,
    lateness::{Succession, may_be_late},
    record::{ACCOUNTS, Answer, Ask, FaultKind, Leg, Life, OPENING_BALANCE, Record, Request, Status},
};

/// What the ledgers that still stand have entered, by settlement and leg.
type Entered<'a> = BTreeMap<(&'a str, usize), Vec<Leg>>;

struct Settlement<'a> {
    record: &'a Record,
    request: &'a Request,
    id: &'a str,
    legs: &'a [Leg],
    is_early: bool,
    home: usize,
    /// By the escrow that stands at the end.
    kept: Option<&'a Status>,
}

pub fn judge(record: &Record, verdict: &mut Verdict) {
    let (mut entered, mut statuses) = (Entered::new(), BTreeMap::new());
    let living = Vec::from_iter(record.lives.iter().filter(|life| !life.lost));
    for life in &living {
        for entry in &life.statement {
            if let (Some(id), Some(leg)) = (&entry.id, entry.leg) {
                entered
                    .entry((id, leg))
                    .or_default()
                    .push(Leg { account: entry.account, amount: entry.amount });
            }
        }
        for status in &life.settlements {
            let is_first = statuses.insert(&*status.id, status).is_none();
            let is_over = is_first && status.applied && status.in_doubt.is_empty();
            verdict
                .require(Money, "an escrow finishes each settlement once", is_over, || format!("{status:?}"));
        }
        verdict.require(Money, "no money stays held", life.holds.is_empty(), || format!("{:?}", life.holds));
    }
    // By account, the credits that may have been undone. By ledger and escrow, what was entered.
    let (mut undone, mut nets) = (BTreeMap::<_, i64>::new(), BTreeMap::<_, i64>::new());
    for request in &record.requests {
        let Ask::Settle { id, legs, early, .. } = &request.ask else { continue };
        let (home, kept) = (record.lives[request.life].kernel, statuses.remove(&**id));
        let settlement = Settlement { record, request, id, legs, is_early: *early, home, kept };
        settlement.judge_answer(verdict);
        let applied = settlement.judge_legs(&mut entered, verdict);
        for (place, (leg, is_applied)) in legs.iter().zip(applied).enumerate() {
            if is_applied {
                *nets.entry((leg.kernel(), home.to_string())).or_default() += leg.amount;
            } else if leg.amount > 0 && settlement.was_undone(place) {
                *undone.entry(leg.account).or_default() += leg.amount;
            }
        }
    }
    let example = || format!("{entered:?} {statuses:?}");
    verdict.require(Money, "no money moves unasked", entered.is_empty() && statuses.is_empty(), example);
    for life in &living {
        accounts(life, &undone, verdict);
        for position in &life.mandates {
            let net = nets.get(&(life.kernel, position.name.clone())).copied().unwrap_or_default();
            let right = (position.net, position.held, position.incoming) == (net, 0, 0);
            verdict.require(Money, "a mandate's position is the sum of its legs", right, || {
                format!("{position:?}, not {net}")
            });
        }
    }
    back_offices(record, verdict);
    let total: i64 = living.iter().flat_map(|life| &life.balances).map(|it| it.balance).sum();
    let opened = (record.kernels as u64 * ACCOUNTS) as i64 * OPENING_BALANCE;
    verdict.require(Money, "money is conserved", total == opened, || format!("{total}, not {opened}"));
}

/// Followers' copies.
fn back_offices(record: &Record, verdict: &mut Verdict) {
    let asked = BTreeMap::from_iter(record.requests.iter().filter_map(|request| match &request.ask {
        Ask::Settle { id, legs, .. } => Some((id, legs)),
        _ => None,
    }));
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
        }
    }
}

fn accounts(life: &Life, undone: &BTreeMap<u64, i64>, verdict: &mut Verdict) {
    let mut overdrafts = BTreeSet::new();
    for shown in &life.balances {
        let entries = life.statement.iter().filter(|it| it.account == shown.account && it.id.is_some());
        let balance = OPENING_BALANCE + entries.map(|entry| entry.amount).sum::<i64>();
        let least = -undone.get(&shown.account).unwrap_or(&0);
        let right = (shown.balance, shown.held) == (balance, 0) && balance >= least;
        let example = || format!("{shown:?}, not {balance}");
        verdict.require(Money, "a balance is its entries, and is never overdrawn", right, example);
        overdrafts.extend((balance < 0).then(|| format!("account {} is overdrawn", shown.account)));
    }
    // An overdraft stays listed once it has been made good.
    let may_be_listed =
        |conflict: &String| undone.keys().any(|it| *conflict == format!("account {it} is overdrawn"));
    let right =
        overdrafts.iter().all(|it| life.conflicts.contains(it)) && life.conflicts.iter().all(may_be_listed);
    let example = || format!("{:?}, with {overdrafts:?}", life.conflicts);
    verdict.require(
        Money,
        "a ledger lists the overdrafts that a loss leaves, and no other conflict",
        right,
        example,
    );
}

impl<'a> Settlement<'a> {
    fn answer(&self) -> Option<&Answer> {
        self.request.outcome().map(|it| &it.answer)
    }

    fn example(&self) -> String {
        let Self { id, request, legs, kept, .. } = self;
        format!("{id} at life {}, {legs:?}: told {:?}, kept {kept:?}", request.life, self.answer())
    }

    fn span_ms(&self) -> (u64, u64) {
        (self.request.began_ms(), self.request.outcome().map_or(u64::MAX, |it| it.answered_ms))
    }

    fn was_recovering(&self, kernel: usize) -> bool {
        let (from_ms, until_ms) = self.span_ms();
        self.record.unrepaired(from_ms, until_ms).any(|fault| fault.kernel == kernel)
    }

    /// Whether it was open while its escrow's store was moved or restored, or while another copy took over.
    fn may_have_been_late(&self) -> bool {
        let (from_ms, until_ms) = self.span_ms();
        let was_open = |at_ms| (from_ms..=until_ms).contains(&at_ms);
        let faults = self.record.faults.iter();
        let mut faults =
            faults.filter(|it| it.kernel == self.home && it.from_ms <= until_ms && from_ms <= it.until_ms);
        if self.record.takeovers.iter().any(|&(kernel, at_ms)| kernel == self.home && was_open(at_ms)) {
            let Ask::Settle { timeout_ms, .. } = self.request.ask else { return false };
            let successions = Vec::from_iter(faults.filter_map(Succession::of));
            may_be_late(&successions, until_ms - from_ms, timeout_ms)
        } else {
            faults.any(|it| {
                matches!(it.kind, FaultKind::Move | FaultKind::Restore) && it.dead_ms.is_some_and(was_open)
            })
        }
    }

    fn was_full(&self) -> bool {
        let (from_ms, until_ms) = self.span_ms();
        self.record.was_full(|full| self.legs.iter().any(|leg| leg.kernel() == full), from_ms, until_ms)
    }

    /// For each later wipe of its escrow, the kernels that were without their state at some time before that had recovered.
    fn joint_losses(&self, is_loss: fn(FaultKind) -> bool) -> impl Iterator<Item = BTreeSet<usize>> {
        let wipes = self.record.unrepaired(self.request.began_ms(), u64::MAX);
        let is_lost = self.record.lives[self.request.life].lost;
        wipes.filter(move |it| is_lost && (it.kind, it.kernel) == (FaultKind::Wipe, self.home)).map(
            move |wipe| {
                let together = self.record.unrepaired(wipe.from_ms, wipe.put_right_ms.unwrap_or(u64::MAX));
                together.filter(|it| is_loss(it.kind)).map(|it| it.kernel).collect()
            },
        )
    }

    fn joint_wipes(&self) -> impl Iterator<Item = BTreeSet<usize>> {
        self.joint_losses(|kind| kind == FaultKind::Wipe)
    }

    fn may_be_forgotten(&self) -> bool {
        self.joint_wipes().any(|lost| self.legs.iter().all(|leg| lost.contains(&leg.kernel())))
    }

    /// Whether its ledger had applied this leg, and lost that together with the escrow.
    fn was_undone(&self, place: usize) -> bool {
        let kernel = self.legs[place].kernel();
        let lives = self.record.lives.iter().filter(|life| life.lost && life.kernel == kernel);
        let mut lines = lives.flat_map(|life| &life.statement);
        self.joint_wipes().any(|lost| lost.contains(&kernel))
            && self.kept.is_none()
            && lines.any(|line| (line.id.as_deref(), line.leg) == (Some(self.id), Some(place)))
    }

    fn judge_answer(&self, verdict: &mut Verdict) {
        let (example, is_lost) = (|| self.example(), self.record.lives[self.request.life].lost);
        // A ledger's word may show a rebuilt escrow a refund that it could not call one.
        let left_nothing = self.kept.is_none_or(|kept| is_lost && kept.outcome == "refunded");
        match self.answer() {
            _ if self.request.was_refused() => {
                verdict.require(Money, "a refused settlement leaves nothing", self.kept.is_none(), example)
            }
            Some(Answer::Error(error)) => {
                let data = error.data.as_ref().filter(|data| data["repeat"] == true);
                let has_cause = match data.and_then(|data| data["code"].as_str()) {
                    Some("ledger_unavailable") => {
                        self.was_recovering(self.home)
                            || self.legs.iter().any(|leg| self.was_recovering(leg.kernel()))
                    }
                    Some("under_way") => self.was_recovering(self.home),
                    Some("busy") if error.message.contains("could not measure an outage") => {
                        self.may_have_been_late()
                    }
                    Some("busy") => error.message.contains("disk") && self.was_full(),
                    _ => false,
                };
                let claim = "a try is dropped only if a party cannot answer, and leaves nothing";
                verdict.require(Money, claim, has_cause && left_nothing, example);
            }
            Some(Answer::Result(told)) if let Ok(told) = serde_json::from_value(told.clone()) => {
                self.judge_status(&told, is_lost, verdict)
            }
            other => verdict.require(
                Money,
                "a client is told what the escrow keeps",
                is_lost && other.is_none(),
                example,
            ),
        }
    }

    fn judge_status(&self, told: &Status, is_lost: bool, verdict: &mut Verdict) {
        let example = || self.example();
        let has_excuse = |leg: &usize| {
            self.was_recovering(self.home)
                || self.legs.get(*leg).is_some_and(|leg| self.was_recovering(leg.kernel()))
        };
        // An answer at the decision promises only the outcome.
        let is_decided = told.outcome != "pending";
        let complete = told.in_doubt.iter().all(has_excuse)
            && (told.applied == told.in_doubt.is_empty() || self.is_early && is_decided && !told.applied);
        verdict.require(
            Money,
            "a leg is applied, or is listed because its ledger was lost",
            complete,
            example,
        );

        let stands = match (self.kept, &*told.outcome) {
            (_, "pending") => !told.in_doubt.is_empty(),
            (Some(kept), _) if is_lost => kept.outcome == told.outcome,
            (Some(kept), _) => {
                (&kept.id, &kept.outcome, &kept.reason) == (&told.id, &told.outcome, &told.reason)
            }
            // Only its payers' ledgers need have had it.
            (None, "refunded") => self
                .joint_wipes()
                .any(|lost| self.legs.iter().all(|leg| leg.amount >= 0 || lost.contains(&leg.kernel()))),
            (None, _) => {
                let shares_a_loss =
                    |lost: BTreeSet<_>| self.legs.iter().any(|leg| lost.contains(&leg.kernel()));
                let was_applied = self.record.lives[self.request.life]
                    .settlements
                    .iter()
                    .any(|it| it.id == self.id && it.applied);
                let was_only_decided = self.is_early && !told.applied && !was_applied;
                self.may_be_forgotten() || was_only_decided && self.joint_losses(|_| true).any(shares_a_loss)
            }
        };
        verdict.require(Money, "a client is told what the escrow keeps", stands, example);

        if told.outcome == "refunded" {
            let reason = told.reason.as_deref().unwrap_or_default();
            let called_for = reason == "timed out"
                || reason.contains("insufficient")
                || reason.contains("has lost the reason") && self.was_recovering(self.home);
            verdict.require(Money, "a refund has a cause", called_for, example);
        }
        if let Some(kept) = self.kept.filter(|_| !is_lost) {
            // A pruned ID's status is its error's data.
            let again = self.request.repeat.as_ref().and_then(|answer| match answer {
                Answer::Error(error) => error.data.as_ref(),
                other => other.result(),
            });
            let same = again.is_some_and(|again| again["outcome"] == kept.outcome);
            let example = || format!("{:?}; {}", self.request.repeat, example());
            verdict.require(Money, "an ID that is repeated under a new key has its outcome", same, example);
        }
    }

    /// Returns which are entered.
    fn judge_legs(&self, all: &mut Entered<'a>, verdict: &mut Verdict) -> Vec<bool> {
        let was_refunded =
            self.answer().and_then(Answer::result).is_some_and(|it| it["outcome"] == "refunded");
        let is_committed = !was_refunded && self.kept.is_some_and(|kept| kept.outcome == "committed");
        let mut judge = |(place, leg): (usize, &Leg)| {
            let entered = all.remove(&(self.id, place)).unwrap_or_default();
            let example = || format!("leg {place} has {entered:?}; {}", self.example());
            if is_committed {
                verdict.require(Money, "a committed leg is entered once", entered == [*leg], example);
            } else {
                verdict.require(Money, "no other leg is entered", entered.is_empty(), example);
            }
            !entered.is_empty()
        };
        self.legs.iter().enumerate().map(&mut judge).collect()
    }
}
