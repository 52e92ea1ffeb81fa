//! Sets the escrows' and ledgers' own records against each other and against what clients were told.
//!
//! A lost disk excuses nothing here unless every party that could give a settlement back has lost it too.

use foldhash::HashMap;

use super::{Findings, Run, Track, scheme};
use crate::{
    history::{Answer, Decision, Entry, LedgerRecord},
    workload::Kind,
};

/// What the vats recorded of one settlement.
#[derive(Clone, Default)]
struct Seen {
    decision: Option<Decision>,
    legs_applied: Vec<u8>,
}

type Credits = HashMap<(usize, usize, u64), i128>;

pub fn check(run: &Run, findings: &mut Findings) {
    let mut seen = vec![Seen::default(); run.tracks.len()];
    let is_any_gone = run.kernels().any(|kernel| run.faults.is_gone(kernel));
    let awaits_what_is_gone = |kernel| {
        let is_needed = |other| {
            run.directory == Some(other)
                || run.workload.settles_at(kernel, other)
                || run.workload.settles_at(other, kernel)
        };
        run.kernels().any(|other| run.faults.is_gone(other) && is_needed(other))
    };
    for kernel in 0..run.workload.kernels {
        let escrows = (0..run.workload.escrows()).all(|escrow| run.escrows.contains_key(&(kernel, escrow)));
        let ledgers = (0..run.workload.ledgers()).all(|ledger| run.ledgers.contains_key(&(kernel, ledger)));
        let vanished = !run.vanished.is_empty() && run.faults.may_differ(kernel);
        findings.require(escrows && ledgers || vanished, 0, "records could not be read", || {
            format!("kernel {kernel}")
        });
    }
    for record in run.escrows.values() {
        let example = || format!("escrow {:?}: {:?}", (record.kernel, record.escrow), record.unrecovered);
        findings.require(
            record.unrecovered.is_none() || awaits_what_is_gone(record.kernel),
            4,
            "an escrow never recovered",
            example,
        );
    }
    // A payment by name may be known to several escrows, or to none.
    let by_name = run.workload.scheme.is_some();
    for record in run.escrows.values().filter(|_| !by_name) {
        let lists = [
            (Decision::Committed, &record.committed),
            (Decision::Refunded, &record.refunded),
            (Decision::Pending, &record.pending),
        ];
        for (decision, id) in
            lists.iter().flat_map(|(decision, ids)| ids.iter().map(move |id| (*decision, *id)))
        {
            let submitted_here = |place: &usize| {
                let op = &run.tracks[*place].op;
                op.kind.is_settlement() && (op.origin, op.escrow) == (record.kernel, record.escrow)
            };
            let example = || format!("operation {id} at kernel {}", record.kernel);
            match run.place(id).filter(submitted_here) {
                Some(place) if seen[place].decision.is_none() => seen[place].decision = Some(decision),
                Some(_) => findings.add(1, "an escrow has two outcomes for one ID", example),
                None => findings.add(1, "an escrow has a settlement that no one gave it", example),
            }
        }
        for id in &record.unapplied {
            let excused = run.track(*id).is_some_and(|track| run.faults.needs_what_is_gone(track));
            findings.require(excused, 1, "a settlement was never finished", || format!("operation {id}"));
        }
    }
    // By account, the credits that its own ledger may have applied, and that every party has lost.
    let mut forgotten = Credits::default();
    // The same, with those that a repeat has paid again since.
    let mut once_forgotten = Credits::default();
    for (track, seen) in run.tracks.iter().zip(&seen) {
        let may_be_undone = !track.op.kind.calls_for_refund() && run.faults.may_be_forgotten(track);
        for leg in track.op.legs.iter().filter(|leg| may_be_undone && run.faults.excuses(track, leg.kernel)) {
            let (account, credit) = ((leg.kernel, leg.ledger, leg.account), i128::from(leg.amount.max(0)));
            *once_forgotten.entry(account).or_default() += credit;
            if seen.decision != Some(Decision::Committed) {
                *forgotten.entry(account).or_default() += credit;
            }
        }
    }
    for record in run.ledgers.values() {
        statement(run, record, &mut seen, &forgotten, findings);
        running_balances(run, record, &once_forgotten, findings);
        holds(run, record, findings);
        let example = || format!("ledger {:?}: {:?}", (record.kernel, record.ledger), record.unrecovered);
        findings.require(
            record.unrecovered.is_none() || awaits_what_is_gone(record.kernel),
            4,
            "a ledger never recovered",
            example,
        );
    }
    if by_name {
        let applied = |place: usize| seen[place].legs_applied.first_chunk().copied().unwrap_or_default();
        scheme::check(run, applied, findings);
    }
    // For each ledger, the receipts that must have come.
    let mut receipts = HashMap::<_, u64>::default();
    for (track, seen) in
        run.tracks.iter().zip(&seen).filter(|(track, _)| track.op.kind.is_settlement() && !by_name)
    {
        settlement(run, track, seen, findings);
        if run.has_receipts
            && seen.decision == Some(Decision::Committed)
            && !track.op.kernels().any(|kernel| run.faults.excuses_message(track, kernel))
        {
            track.op.legs.iter().for_each(|leg| *receipts.entry((leg.kernel, leg.ledger)).or_default() += 1);
        }
    }
    for (place, record) in &run.ledgers {
        let (due, got) = (receipts.get(place).copied().unwrap_or(0), record.receipts);
        let example = || format!("ledger {place:?} has {got} receipts for {due} commits");
        findings.require(got >= due, 3, "a receipt was lost", example);
        findings.require(got <= record.entries.len() as u64, 3, "a receipt came twice", example);
    }
    if !is_any_gone {
        let balances = run.ledgers.values().flat_map(|record| &record.balances);
        let gain: i128 =
            balances.map(|balance| i128::from(*balance) - i128::from(run.workload.opening_balance)).sum();
        findings.require(gain == 0, 2, "money was not conserved", || format!("the total changed by {gain}"));
    }
}

/// The place of the operation that has exactly this leg.
fn leg_of(run: &Run, Entry(id, leg, account, amount): &Entry) -> Option<usize> {
    run.place(*id).filter(|place| {
        let op = &run.tracks[*place].op;
        op.kind.is_settlement()
            && op.legs.get(*leg).is_some_and(|leg| (leg.account, leg.amount) == (*account, *amount))
    })
}

fn statement(
    run: &Run,
    record: &LedgerRecord,
    seen: &mut [Seen],
    forgotten: &Credits,
    findings: &mut Findings,
) {
    let (workload, here) = (&run.workload, (record.kernel, record.ledger));
    let mut balances = vec![i128::from(workload.opening_balance); workload.accounts_per_ledger as usize];
    for entry @ Entry(_, leg, account, amount) in &record.entries {
        let example = || format!("{entry:?} in ledger {here:?}");
        let belongs_here = |place: &usize| {
            let leg = run.tracks[*place].op.legs[*leg];
            (leg.kernel, leg.ledger) == here
        };
        match leg_of(run, entry).filter(belongs_here) {
            Some(place) => {
                seen[place].legs_applied.resize(run.tracks[place].op.legs.len(), 0);
                seen[place].legs_applied[*leg] = seen[place].legs_applied[*leg].saturating_add(1);
            }
            None => findings.add(2, "a ledger has an entry that no one asked for", example),
        }
        if let Some(balance) = balances.get_mut(*account as usize) {
            *balance += i128::from(*amount);
        }
    }
    let mut overdrafts = Vec::new();
    for (account, balance) in
        (0..).zip(&balances).filter(|(account, it)| **it < 0 && !is_unlimited(run, record, *account))
    {
        let credit = forgotten.get(&(record.kernel, record.ledger, account)).unwrap_or(&0);
        let example = || format!("account {account} in ledger {here:?} has {balance}");
        findings.require(balance + credit >= 0, 2, "an account was overdrawn", example);
        overdrafts.push(format!("account {account} is overdrawn"));
    }
    overdrafts.sort_unstable();
    let example = || format!("ledger {here:?} lists {:?}, and not {overdrafts:?}", record.conflicts);
    findings.require(record.conflicts == overdrafts, 2, "a ledger lists the wrong conflicts", example);
    let adds_up = record.balances.iter().map(|balance| i128::from(*balance)).eq(balances);
    findings.require(adds_up, 2, "balances differ from the statement", || format!("ledger {here:?}"));
}

fn is_unlimited(run: &Run, record: &LedgerRecord, account: u64) -> bool {
    run.workload.has_hot_account() && (record.ledger, account) == (0, 0)
}

/// A recovery writes its lines escrow by escrow, so those go by their times. Where a time is in doubt, a credit comes first.
fn in_first_order(record: &LedgerRecord) -> Vec<usize> {
    let is_recovered = |place: &usize| record.recovered.contains_key(place);
    let turn = |place: &usize| {
        let is_debit = record.entries[*place].3 < 0;
        record.recovered.get(place).map(|&(since, until)| (if is_debit { until } else { since }, is_debit))
    };
    let mut places = Vec::from_iter(0..record.entries.len());
    for run in places.chunk_by_mut(|one, next| is_recovered(one) && is_recovered(next)) {
        run.sort_by_key(turn);
    }
    places
}

fn running_balances(run: &Run, record: &LedgerRecord, forgotten: &Credits, findings: &mut Findings) {
    let here = (record.kernel, record.ledger);
    let mut balances = HashMap::<u64, i128>::default();
    for place in in_first_order(record) {
        let entry @ &Entry(id, _, account, amount) = &record.entries[place];
        let balance = balances.entry(account).or_insert(run.workload.opening_balance.into());
        *balance += i128::from(amount);
        // Any other debit was checked against the books as they are now.
        let may_predate_the_loss = record.recovered.contains_key(&place)
            || run.track(id).is_some_and(|track| run.faults.excuses(track, record.kernel));
        let credit = forgotten.get(&(record.kernel, record.ledger, account));
        let credit = credit.filter(|_| may_predate_the_loss).unwrap_or(&0);
        let is_fine = *balance + credit >= 0 || amount >= 0 || is_unlimited(run, record, account);
        findings.require(is_fine, 2, "an account was overdrawn", || format!("{entry:?} in ledger {here:?}"));
    }
}

fn holds(run: &Run, record: &LedgerRecord, findings: &mut Findings) {
    let example = |entry: &Entry| format!("{entry:?} in ledger {:?}", (record.kernel, record.ledger));
    for hold in &record.holds {
        match leg_of(run, hold).map(|place| &run.tracks[place]) {
            Some(track) if run.faults.needs_what_is_gone(track) => {}
            Some(track) if track.op.kind == Kind::Throw && hold.1 == 1 => {
                findings.add(6, "a crank that threw left a hold", || example(hold));
            }
            _ => findings.add(2, "a hold remains", || example(hold)),
        }
    }
    let held: u64 = record.holds.iter().map(|hold| hold.3.unsigned_abs()).sum();
    let example = || {
        format!("ledger {:?} sets aside {} for holds of {held}", (record.kernel, record.ledger), record.held)
    };
    findings.require(held == record.held, 2, "money is frozen with no hold", example);
}

fn settlement(run: &Run, track: &Track, seen: &Seen, findings: &mut Findings) {
    let op = &track.op;
    let example = || {
        let (answer, applied) = (track.answer(), &seen.legs_applied);
        format!(
            "{op:?}: the client got {answer:?}, the escrow has {:?}, legs applied {applied:?}",
            seen.decision
        )
    };
    findings.require(
        seen.legs_applied.iter().all(|times| *times <= 1),
        3,
        "a leg was applied twice",
        example,
    );
    if run.faults.needs_what_is_gone(track) || !run.escrows.contains_key(&(op.origin, op.escrow)) {
        return;
    }
    findings.require(seen.decision != Some(Decision::Pending), 1, "a settlement was never decided", example);
    let has_lost = |kernel| run.faults.excuses(track, kernel);
    for called in track.called.into_iter().flatten() {
        // Only the payer's ledger need have had a refund, so a repeat may commit.
        let may_be_forgotten = run.faults.may_be_forgotten(track)
            || called == Decision::Refunded
                && track.answer() != Some(&Answer::Committed)
                && has_lost(op.origin)
                && has_lost(op.legs[0].kernel);
        let stands = seen.decision == Some(called) || may_be_forgotten;
        findings.require(stands, 1, "the escrow's record differs from its answer", example);
    }
    // A kernel that has lost a call's key refuses or fails its repeat, whatever became of the call.
    match track.answer().filter(|_| track.gave_up.is_none()) {
        _ if has_lost(op.origin) => {}
        None if track.gave_up.is_some() => {
            findings.require(seen.decision.is_none(), 3, "a refused operation ran", example)
        }
        Some(Answer::Rejected { .. } | Answer::Value(_)) => findings.require(
            seen.decision.is_none(),
            1,
            "the escrow's record differs from its answer",
            example,
        ),
        _ => {}
    }
    for (place, leg) in op.legs.iter().enumerate() {
        let applied = seen.legs_applied.get(place).is_some_and(|times| *times > 0);
        if seen.decision == Some(Decision::Committed) {
            let unread = !run.ledgers.contains_key(&(leg.kernel, leg.ledger));
            findings.require(applied || unread, 1, "a committed settlement is half applied", example);
        } else if op.kind == Kind::Throw {
            findings.require(!applied, 6, "a crank that threw changed a balance", example);
        } else {
            findings.require(!applied, 1, "a settlement that did not commit moved money", example);
        }
    }
}
