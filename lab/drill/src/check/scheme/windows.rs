//! Each payment is in one window, and the positions are the sums of those.

use std::collections::BTreeMap;

use super::{Findings, Paid, Run};
use crate::history::{Event, Netted, Window};

pub fn check(run: &Run, paid: &Paid, findings: &mut Findings) {
    let workload = &run.workload;
    // A hub that is gone has taken its windows with it.
    if run.kernels().any(|kernel| run.faults.is_gone(kernel)) {
        return;
    }
    let mut windows = BTreeMap::<_, &Window>::new();
    for event in &run.others {
        let Event::Window(window) = event else { continue };
        let first = *windows.entry(window.number).or_insert(window);
        findings.require(first.positions == window.positions, 7, "a closed window changed", || {
            format!("{first:?}, then {window:?}")
        });
        let sum: i128 = window.positions.values().map(|net| i128::from(*net)).sum();
        findings.require(sum == 0, 7, "positions do not sum to zero", || format!("{window:?}"));
    }
    for number in workload.windows() {
        findings.require(windows.contains_key(&number), 0, "a window was never closed", || {
            format!("window {number}")
        });
    }
    // For each leg: how many windows list it, and the last of them.
    let mut listed = vec![[(0_u8, 0); 2]; run.tracks.len()];
    for (&bank, record) in &run.banks {
        for &Netted { number, ref payments } in &record.netted {
            let here = || format!("window {number}, for the bank at kernel {bank}");
            for &(id, amount) in payments {
                let leg = usize::from(amount > 0);
                let is_its = |place: &usize| {
                    let leg = run.tracks[*place].op.legs[leg];
                    (leg.kernel, leg.amount) == (bank, amount)
                };
                match run.place(id).filter(is_its) {
                    Some(place) => listed[place][leg] = (listed[place][leg].0.saturating_add(1), number),
                    None => findings.add(7, "a window has a payment that no one made", || {
                        format!("{amount} for operation {id} in {}", here())
                    }),
                }
            }
            let sum: i64 = payments.iter().map(|(_, amount)| amount).sum();
            let net = windows.get(&number).map(|it| it.positions.get(&bank).copied().unwrap_or(0));
            let example = || format!("{}: {net:?}, and not {sum}", here());
            findings.require(
                net.is_none_or(|net| net == sum),
                7,
                "a position is not the sum of its payments",
                example,
            );
        }
        let Some(ledger) = run.ledgers.get(&(bank, 0)) else { continue };
        let gain: i64 = ledger.balances.iter().map(|balance| balance - workload.opening_balance).sum();
        let net: i64 = windows.values().filter_map(|window| window.positions.get(&bank)).sum();
        let example = || format!("the bank at kernel {bank} has gained {gain}, and its positions are {net}");
        findings.require(gain == net, 7, "positions differ from a ledger", example);
    }
    for ((track, is_paid), [debit, credit]) in run.tracks.iter().zip(paid).zip(listed) {
        if track.op.legs.iter().all(|leg| run.banks.contains_key(&leg.kernel)) {
            let example =
                || format!("{:?}, paid: {is_paid}; times and window: {debit:?}, {credit:?}", track.op);
            let is_right = debit == credit && debit.0 == u8::from(*is_paid);
            findings.require(
                is_right,
                7,
                "a payment is not in exactly one window, or an unpaid one is",
                example,
            );
        }
    }
}
