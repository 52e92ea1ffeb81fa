//! Sets the escrows' and ledgers' own records against each other and against what clients were told.

use foldhash::{HashMap, HashSet};

use super::{Findings, Run, Track};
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

pub fn check(run: &Run, findings: &mut Findings) {
    let mut seen = vec![Seen::default(); run.tracks.len()];
    let mut listed_in_doubt = HashSet::default();
    for kernel in 0..run.workload.kernels {
        let escrows = (0..run.workload.escrows()).all(|escrow| run.escrows.contains_key(&(kernel, escrow)));
        let ledgers = (0..run.workload.ledgers()).all(|ledger| run.ledgers.contains_key(&(kernel, ledger)));
        let vanished = !run.vanished.is_empty() && run.faults.may_differ(kernel);
        findings.require(escrows && ledgers || vanished, 0, "records could not be read", || {
            format!("kernel {kernel}")
        });
    }
    for record in run.escrows.values() {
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
        for entry in &record.in_doubt {
            let excused = leg_of(run, entry).is_some_and(|place| run.faults.excuses_any(&run.tracks[place]));
            findings.require(excused, 1, "an escrow lists a wrong leg as in doubt", || format!("{entry:?}"));
            listed_in_doubt.insert((entry.0, entry.1));
        }
    }
    for record in run.ledgers.values() {
        statement(run, record, &mut seen, findings);
        holds(run, record, findings);
        let example = || format!("ledger {:?}", (record.kernel, record.ledger));
        findings.require(!record.is_behind, 4, "a ledger never finished reading its holds", example);
    }
    // For each ledger, the receipts that must have come.
    let mut receipts = HashMap::<_, u64>::default();
    for (track, seen) in run.tracks.iter().zip(&seen).filter(|(track, _)| track.op.kind.is_settlement()) {
        settlement(run, track, seen, &listed_in_doubt, findings);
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
    if !run.faults.any_may_differ() {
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

fn statement(run: &Run, record: &LedgerRecord, seen: &mut [Seen], findings: &mut Findings) {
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
            let unlimited = workload.has_hot_account() && (record.ledger, *account) == (0, 0);
            findings.require(*balance >= 0 || unlimited, 2, "an account was overdrawn", example);
        }
    }
    let adds_up = record.balances.iter().map(|balance| i128::from(*balance)).eq(balances);
    findings.require(adds_up, 2, "balances differ from the statement", || format!("ledger {here:?}"));
}

fn holds(run: &Run, record: &LedgerRecord, findings: &mut Findings) {
    let example = |entry: &Entry| format!("{entry:?} in ledger {:?}", (record.kernel, record.ledger));
    for hold in &record.holds {
        match leg_of(run, hold).map(|place| &run.tracks[place]) {
            Some(track) if run.faults.excuses(track, record.kernel) => {}
            Some(track) if run.faults.excuses(track, track.op.origin) => {
                let listed = record.in_doubt.contains(hold);
                findings.require(listed, 2, "a hold whose escrow was lost is not listed", || example(hold));
            }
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

fn settlement(
    run: &Run,
    track: &Track,
    seen: &Seen,
    listed: &HashSet<(u64, usize)>,
    findings: &mut Findings,
) {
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
    if run.faults.excuses(track, op.origin) || !run.escrows.contains_key(&(op.origin, op.escrow)) {
        return;
    }
    let (told, doubted) = match track.answer() {
        Some(Answer::Committed) => (Some(Decision::Committed), &[][..]),
        Some(Answer::Refunded(_)) => (Some(Decision::Refunded), &[][..]),
        Some(Answer::InDoubt { decision, legs }) => (Some(*decision), &legs[..]),
        _ => (None, &[][..]),
    };
    findings.require(seen.decision != Some(Decision::Pending), 1, "a settlement was never decided", example);
    if track.gave_up.is_some() {
        findings.require(seen.decision.is_none(), 3, "a refused operation ran", example);
    } else if track.outcome.is_some() {
        findings.require(seen.decision == told, 1, "the escrow's record differs from its answer", example);
    }
    let all_listed = doubted.iter().all(|leg| listed.contains(&(op.id, *leg)));
    findings.require(all_listed, 1, "a leg in doubt is not listed by its escrow", example);
    for (place, leg) in op.legs.iter().enumerate() {
        let applied = seen.legs_applied.get(place).is_some_and(|times| *times > 0);
        if seen.decision == Some(Decision::Committed) {
            let unread = !run.ledgers.contains_key(&(leg.kernel, leg.ledger));
            let fine = applied || unread || run.faults.excuses(track, leg.kernel);
            findings.require(fine, 1, "a committed settlement is half applied", example);
        } else if op.kind == Kind::Throw {
            findings.require(!applied, 6, "a crank that threw changed a balance", example);
        } else {
            findings.require(!applied, 1, "a settlement that did not commit moved money", example);
        }
    }
}
