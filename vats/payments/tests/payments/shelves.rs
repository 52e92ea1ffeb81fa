//! A bank's lines and a hub's payments in their thousands, against the listings of the ledger and the escrow.

use std::collections::BTreeMap;

use crate::*;

const ACCOUNTS: u64 = 200;

impl Scheme<'_> {
    /// Half of them are to one account. IDs come again from other payers, and some settlements have three legs, or are refunded.
    pub fn settle_many(&self, numbers: std::ops::Range<u64>) {
        let Centre { escrow, tellers, .. } = self.centre;
        let settling = Vec::from_iter(numbers.map(|nth| {
            let (payer, payee) =
                (10 + nth % ACCOUNTS, if nth % 2 == 0 { 10 } else { 10 + nth * 7 % ACCOUNTS });
            let amount = if nth % 31 == 0 { i64::MAX / 4 } else { 2 + nth as i64 % 5 };
            let mut legs = vec![Leg::new(tellers[0], payer, -amount), Leg::new(tellers[1], payee, amount)];
            if nth % 11 == 0 {
                legs[1].amount -= 1;
                legs.push(Leg::new(tellers[1 + nth as usize % 2], 11, 1));
            }
            let terms = Settlement::new(id_of(nth), legs);
            escrow.settle(Settlement { id_per_payer: true, reference: Some(format!("no. {nth}")), ..terms })
        }));
        settling.into_iter().for_each(|it| _ = it.wait().unwrap());
    }

    /// The ledger's lines from this number on, by account.
    pub fn lines_at_ledger(&self, bank: usize, first: u64) -> BTreeMap<u64, Vec<Line>> {
        let (mut lines, mut after) = (BTreeMap::<_, Vec<_>>::new(), None);
        loop {
            let page = self.ledgers[bank].statement(after, None).wait().unwrap();
            for entry in page.rows.iter().filter(|it| it.number >= first) {
                let line: Line = serde_json::from_value(serde_json::to_value(entry).unwrap()).unwrap();
                lines.entry(line.account).or_default().push(line);
            }
            if page.more != Some(true) {
                return lines;
            }
            after = page.next;
        }
    }

    pub fn lines_at_bank(&self, bank: usize, account: u64, period: Period, limit: usize) -> Vec<Line> {
        let (mut lines, mut after) = (Vec::new(), None);
        loop {
            let page = self.banks[bank].statement(account, Some(period), after, Some(limit)).wait().unwrap();
            lines.extend(page.rows);
            after = page.next;
            if !page.more {
                return lines;
            }
        }
    }
}

fn id_of(nth: u64) -> String {
    if nth.is_multiple_of(3) {
        format!("{nth:08x}-0000-4000-8000-00000000abcd")
    } else {
        format!("bill-{}", nth / 100)
    }
}

pub fn busy_scheme(world: &World) -> Scheme<'_> {
    let scheme = Scheme::new(world);
    scheme.ledgers.iter().for_each(|it| _ = it.open_accounts(10, ACCOUNTS, 1_000_000, None).wait().unwrap());
    scheme
}

#[test]
fn statements_balances_and_returns_agree_with_the_ledger_through_a_wrong_clock_a_restore_and_pruning() {
    let world = World::new();
    let scheme = busy_scheme(&world);
    let (bank, mut backups, mut times) = (scheme.banks[1], Vec::new(), Vec::new());
    for round in 0..12 {
        world.skew_clock(scheme.kernels[1], if round == 4 { -50_000 } else { 0 });
        match round {
            7 => backups = scheme.back_up(SOUTH),
            8 => scheme.restore(&backups),
            _ => {}
        }
        scheme.settle_many(round * 500..(round + 1) * 500);
        world.advance(A_WHILE);
        times.push(Time(world.now().0 - 1));
    }
    for (account, lines) in scheme.lines_at_ledger(1, 0).iter().filter(|it| *it.0 < 24) {
        assert_eq!(scheme.lines_at_bank(1, *account, Period::default(), 333), *lines);
        let (since, before) = (lines[lines.len() / 4].at, lines[lines.len() * 3 / 4].at);
        let within = lines.iter().filter(|it| (since..before).contains(&it.at));
        assert!(scheme.lines_at_bank(1, *account, Period { since, before }, 333).iter().eq(within));
        for time in [times[0], times[5], times[7], times[9]] {
            let sum = lines.iter().filter(|it| it.at <= Some(time)).map(|it| it.amount).sum();
            assert_eq!(bank.balance_at(*account, time).wait(), Ok(sum));
        }
    }

    let give_back = |nth: u64, payer: Option<u64>| {
        let payer = payer.map(|account| Side { ledger: "north".into(), account });
        let terms = Return { payment: id_of(nth), account: 10, payer, ..Return::default() };
        bank.return_payment(terms).wait().map(|it| (it.payee.account, it.amount)).map_err(code)
    };
    assert_eq!([give_back(6, None), give_back(6, None)], [Ok((16, 3)), Ok((16, 3))]);
    assert!(give_back(5002, None).unwrap_err().contains("several have paid"));
    assert_eq!(
        [give_back(5002, Some(12)), give_back(5002, Some(9))],
        [Ok((12, 4)), Err("error: no_payment".into())]
    );

    let all = scheme.lines_at_ledger(1, 0);
    let before = all[&10][all[&10].len() * 5 / 6].at.unwrap();
    while !bank.prune(before).wait().unwrap() {}
    let first = all.values().flatten().filter(|it| it.at >= Some(before)).map(|it| it.number).min().unwrap();
    for (account, lines) in scheme.lines_at_ledger(1, first).iter().filter(|it| *it.0 < 24) {
        assert_eq!(scheme.lines_at_bank(1, *account, Period::default(), 333), *lines);
    }
    assert_eq!([give_back(12, None), give_back(5994, None)], [Err("error: too_old".into()), Ok((204, 6))]);
}

#[test]
fn windows_list_and_find_each_commit_once_until_they_are_pruned() {
    let world = World::new();
    let scheme = busy_scheme(&world);
    let Centre { hub, escrow, .. } = scheme.centre;
    for window in 1..=3 {
        scheme.settle_many((window - 1) * 1500..window * 1500);
        hub.close_window(window).wait().unwrap();
    }
    let (mut expected, mut after) = (BTreeMap::<_, Vec<Netted>>::new(), None);
    for _ in 0..5 {
        let page = escrow.outcomes(after, Some(1000), None).wait().unwrap();
        for row in page.rows.iter().filter(|it| it.outcome == settlement::Outcome::Committed) {
            let window = 1 + row.reference.as_ref().unwrap()[4..].parse::<u64>().unwrap() / 1500;
            let payer = row.payer.as_ref().map(|it| Side { ledger: it.ledger.clone(), account: it.account });
            for (bank, name) in NAMES.into_iter().enumerate() {
                let own = row.legs.iter().filter(|it| it.ledger == settlement::Label::Connected(name.into()));
                let amount = own.map(|it| i128::from(it.amount)).reduce(|sum, it| sum + it);
                let netted = amount.map(|amount| Netted { id: row.id.clone(), amount, payer: payer.clone() });
                expected.entry((window, bank)).or_default().extend(netted);
            }
        }
        after = page.next;
    }
    for pruned in 0..3 {
        while !hub.prune(pruned).wait().unwrap() {}
        for (&(window, bank), rows) in &expected {
            for Netted { id, payer, .. } in rows.iter().step_by(97) {
                let expected =
                    if window > pruned { Ok(Some(window)) } else { Err("error: too_old".to_owned()) };
                assert_eq!(hub.window_of(id, payer).wait().map_err(code), expected);
            }
            if window <= pruned {
                assert!(scheme.banks[bank].window_payments(window, None, None).wait().is_err());
                continue;
            }
            let first =
                scheme.banks[bank].window_payments(window, None, Some(rows.len() / 2)).wait().unwrap();
            let rest = scheme.banks[bank].window_payments(window, first.next, Some(1000)).wait().unwrap();
            assert_eq!([first.rows, rest.rows].concat(), *rows);
            let net = scheme.banks[bank].window(Some(window)).wait().unwrap().positions[0].net;
            assert_eq!(net, rows.iter().map(|it| it.amount).sum());
        }
    }
    let windows = [4497, 4464].map(|nth| hub.window_of(id_of(nth), None).wait().map_err(code));
    assert_eq!(windows, [Ok(Some(3)), Err("error: too_old".into())]);
    assert!(hub.window_of(id_of(4499), None).wait().is_err());
}
