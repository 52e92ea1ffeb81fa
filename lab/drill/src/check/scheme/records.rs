//! The hubs' escrows have finished, and each bank's statements are its ledger's.

use super::{Findings, Run};
use crate::history::Entry;

pub fn escrows(run: &Run, findings: &mut Findings) {
    let is_any_gone = run.kernels().any(|kernel| run.faults.is_gone(kernel));
    for record in run.escrows.values().filter(|_| !is_any_gone) {
        let example = |id| format!("operation {id} at kernel {}", record.kernel);
        for id in record.pending.iter().chain(&record.unapplied) {
            findings.add(1, "a settlement was never finished", || example(id));
        }
    }
}

pub fn statements(run: &Run, findings: &mut Findings) {
    for &bank in &run.workload.roles.banks {
        let Some(ledger) = run.ledgers.get(&(bank, 0)) else { continue };
        let Some(record) = run.banks.get(&bank).filter(|it| it.statements.len() == ledger.balances.len())
        else {
            findings.add(0, "records could not be read", || format!("the bank at kernel {bank}"));
            continue;
        };
        let mut lines = vec![Vec::new(); ledger.balances.len()];
        for &Entry(id, _, account, amount) in &ledger.entries {
            lines.get_mut(account as usize).into_iter().for_each(|lines| lines.push((id, amount)));
        }
        for (account, (shown, lines)) in record.statements.iter().zip(lines).enumerate() {
            let example = || {
                let same = shown.lines.iter().zip(&lines).take_while(|(one, other)| one == other).count();
                let (its, due) = (shown.lines.get(same), lines.get(same));
                format!(
                    "account {account} at kernel {bank} has {its:?} for {due:?}, and ends at {:?}",
                    shown.balance
                )
            };
            // A line that a recovery gave back has no balance.
            let ends_right =
                shown.balance.map_or(run.faults.may_differ(bank), |it| it == ledger.balances[account]);
            findings.require(
                shown.lines == lines && ends_right,
                7,
                "a statement differs from its ledger",
                example,
            );
        }
    }
}
