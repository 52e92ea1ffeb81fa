//! Banks and hubs under faults, and each way in which such a history can be made wrong.

use std::sync::LazyLock;

use tempfile::TempDir;
use vatkeep_drill::{
    history::{self, Answer, BankRecord, Entry, Event, Hit, Netted, Window, return_id},
    plan::{Leg, Operation, Plan, micros},
    workload::{FaultKind, Kind, Workload},
};

use crate::{assert_sound, doctored::Doctor, drill_in, fault, sound_drill};

/// Two hubs, three banks and four seconds of every call.
pub fn scheme(top: &str, rest: &str) -> String {
    format!(
        r#"name = "small scheme"
        kernels = 5
        programs_per_kernel = 2
        accounts_per_ledger = 10
        opening_balance = 1000000
        {top}
        time = {{ setup_s = 60, load_s = 4, drain_s = 40, audit_s = 30 }}
        scheme = {{ hubs = [0, 1], banks = [2, 3, 4], window_s = 1 }}
        link = [{{ a = [0, 1], b = [2, 3, 4], rtt_ms = 1, jitter_ms = 1 }}]
        client = {{ retry_after_ms = 300, max_retries = 2, duplicate_pct = 20, old_status_per_s = 50 }}

        [[stream]]
        name = "payments"
        origin = [2, 3, 4]
        targets = [2, 3, 4]
        rate = [[0, 150], [4, 150]]
        mix = {{ pay = 55, return = 30, no_funds = 5, wrong_name = 5, no_alias = 5 }}
        {rest}"#
    )
}

#[test]
fn banks_and_hubs_that_are_killed_cut_off_moved_and_restored_break_no_invariant() {
    let faults = [
        fault(0.3, "crash", 2, "for_s = 0.2"),
        fault(0.6, "power_loss", 0, "for_s = 0.2"),
        fault(1.2, "cut", 3, "peers = [1], for_s = 1"),
        fault(1.3, "move", 3, "for_s = 1.5"),
        fault(1.5, "backup", 4, ""),
        fault(1.8, "backup", 0, ""),
        fault(2.4, "restore_old_disk", 4, "for_s = 0.1"),
        fault(3.2, "restore_old_disk", 0, "for_s = 0.1"),
    ];
    sound_drill(&scheme("pass = { state_loss = true }", &faults.concat()));
}

static SOUND: LazyLock<Vec<Event>> = LazyLock::new(|| {
    let (dir, mut events) = (TempDir::new().unwrap(), Vec::new());
    assert_sound(&drill_in(dir.path(), &scheme("pass = { max_wait_s = 60 }", "")));
    history::read(&history::files_in(dir.path()).unwrap()[0], &mut events).unwrap();
    events
});

impl Doctor {
    fn bank(&mut self, kernel: usize) -> &mut BankRecord {
        let records =
            self.0.iter_mut().filter_map(|it| if let Event::Bank(it) = it { Some(it) } else { None });
        records.into_iter().find(|it| it.kernel == kernel).unwrap()
    }

    /// The list that has a leg of this payment.
    fn netted(&mut self, op: &Operation, leg: usize) -> &mut Netted {
        let lists = &mut self.bank(op.legs[leg].kernel).netted;
        lists.iter_mut().find(|it| it.payments.iter().any(|(id, _)| *id == op.id)).unwrap()
    }

    /// Each answer to the close of the window that has this payment.
    fn closes(&mut self, op: &Operation) -> Vec<&mut Window> {
        let number = self.netted(op, 0).number;
        let windows =
            self.0.iter_mut().filter_map(|it| if let Event::Window(it) = it { Some(it) } else { None });
        windows.filter(|it| it.number == number).collect()
    }

    fn was_told(&self, op: u64, wanted: impl Fn(&Answer) -> bool) -> bool {
        self.0.iter().any(|it| matches!(it, Event::Reply { id, answer, .. } if *id == op && wanted(answer)))
    }

    fn apply_both(&mut self, op: &Operation, times: usize) {
        (0..2).for_each(|leg| self.apply(op, leg, times));
    }
}

fn declined(code: &str) -> Answer {
    Answer::Declined(code.into())
}

/// `edit` is also given the first operation of `kind`.
#[track_caller]
fn catches(violation: &str, kind: Kind, edit: impl FnOnce(&mut Doctor, &Operation)) {
    let mut doctor = Doctor(SOUND.clone());
    let op = doctor.find(|op| op.kind == kind);
    edit(&mut doctor, &op);
    let report = doctor.judge();
    assert!(report.violations.iter().any(|found| found.contains(violation)), "{:#?}", report.violations);
}

#[test]
fn a_payment_that_is_made_twice_in_part_or_to_another_account_is_caught() {
    catches("an ID was paid twice", Kind::Pay, |it, op| it.apply_both(op, 2));
    catches("a payment is half applied", Kind::Pay, |it, op| it.apply(op, 1, 0));
    catches("confirmed is not in the books", Kind::Pay, |it, op| it.apply_both(op, 0));
    catches("an entry that no one asked for", Kind::Pay, |it, op| {
        let entries = &mut it.ledger(op, 1).entries;
        entries.iter_mut().find(|entry| entry.0 == op.id).unwrap().2 ^= 1;
    });
    catches("an answer names another account", Kind::Pay, |it, op| {
        let to = Leg { account: op.legs[1].account ^ 1, ..op.legs[1] };
        it.answer(op, Answer::Paid { account: op.legs[0].account, to })
    });
    catches("must be declined moved money", Kind::WrongName, |it, op| it.apply_both(op, 1));
    catches("was declined moved money", Kind::Pay, |it, op| it.answer(op, declined("no_alias")));
    catches("was declined moved money", Kind::Pay, |it, op| it.answer(op, Answer::Refunded("frozen".into())));
    catches("never finished", Kind::Pay, |it, op| it.escrow(op).pending.push(op.id));
}

#[test]
fn a_banks_answer_that_is_wrong_changes_or_never_comes_is_caught() {
    let (no_funds, wrong) = (|| Answer::Refunded("insufficient_funds".into()), "got the wrong answer");
    let paid = |op: &Operation| Answer::Paid { account: op.legs[0].account, to: op.legs[1] };
    catches("an outcome changed", Kind::Pay, |it, op| it.answer_later(op, no_funds()));
    catches("an outcome changed", Kind::Pay, |it, op| it.answer_later(op, declined("paid_before")));
    catches("an outcome changed", Kind::NoFunds, |it, op| it.answer_later(op, paid(op)));
    catches("an outcome became open", Kind::Pay, |it, op| it.answer_later(op, Answer::Pending));
    catches("an accepted ID was forgotten", Kind::NoFunds, |it, op| it.answer_later(op, Answer::Unknown));
    catches("never got an outcome", Kind::Pay, |it, op| it.answer(op, Answer::Again("unavailable".into())));
    catches(wrong, Kind::Pay, |it, op| it.answer(op, no_funds()));
    catches(wrong, Kind::Pay, |it, op| it.answer(op, Answer::Refunded("timed_out".into())));
    catches(wrong, Kind::WrongName, |it, op| it.answer(op, paid(op)));
    catches(wrong, Kind::WrongName, |it, op| it.answer(op, declined("no_alias")));
    catches(wrong, Kind::NoAlias, |it, op| it.answer(op, declined("no_bank")));
}

#[test]
fn a_return_that_is_too_large_or_wrongly_declined_is_caught() {
    catches("returns exceed their payment", Kind::Return, |it, _| {
        let op = it.find(|op| it.was_told(op.id, |answer| *answer == declined("exceeds_payment")));
        for (place, leg) in op.legs.iter().enumerate() {
            let entry = Entry(return_id(op.returns.unwrap()), place, leg.account, leg.amount);
            it.ledger(&op, place).entries.push(entry);
        }
    });
    for code in ["no_payment", "part_missing", "exceeds_payment"] {
        catches("got the wrong answer", Kind::Return, |it, op| {
            // As if the payment had ended at once, and this had moved nothing.
            it.delay(-900_000_000, |other| other.id == op.returns.unwrap().payment);
            let parts =
                |entry: &Entry| entry.0 % (1 << 44) == op.returns.unwrap().payment && entry.0 >> 44 > 0;
            (0..2).for_each(|leg| it.ledger(op, leg).entries.retain(|entry| !parts(entry)));
            it.answer(op, declined(code));
        });
    }
}

#[test]
fn a_statement_or_a_window_that_differs_from_the_ledgers_is_caught() {
    let (differs, account) = ("a statement differs", |op: &Operation| op.legs[0].account as usize);
    catches(differs, Kind::Pay, |it, op| _ = it.bank(op.origin).statements[account(op)].lines.pop());
    catches(differs, Kind::Pay, |it, op| it.bank(op.origin).statements[account(op)].lines.reverse());
    catches(differs, Kind::Pay, |it, op| it.bank(op.origin).statements[account(op)].balance = Some(-1));
    catches("could not be read", Kind::Pay, |it, _| it.0.retain(|event| !matches!(event, Event::Bank(_))));
    catches("was never closed", Kind::Pay, |it, _| it.0.retain(|event| !matches!(event, Event::Window(_))));
    catches("a closed window changed", Kind::Pay, |it, op| {
        let changed = Window { positions: Default::default(), ..it.closes(op)[0].clone() };
        it.0.push(Event::Window(changed));
    });
    for violation in
        ["do not sum to zero", "is not the sum of its payments", "positions differ from a ledger"]
    {
        catches(violation, Kind::Pay, |it, op| {
            it.closes(op).into_iter().for_each(|window| *window.positions.entry(op.origin).or_default() += 1)
        });
    }
    let (not_one, debit) = ("not in exactly one window", |op: &Operation| (op.id, op.legs[0].amount));
    catches(not_one, Kind::Pay, |it, op| it.netted(op, 0).payments.retain(|(id, _)| *id != op.id));
    catches(not_one, Kind::Pay, |it, op| it.netted(op, 0).payments.push(debit(op)));
    catches(not_one, Kind::Pay, |it, op| it.netted(op, 0).number += 1);
    catches(not_one, Kind::NoFunds, |it, op| it.bank(op.origin).netted[0].payments.push(debit(op)));
    catches("a payment that no one made", Kind::Pay, |it, op| it.netted(op, 0).payments.push((op.id, -5000)));
}

/// Whether a bank is caught that has forgotten a payment at `at_s`. It is backed up at `backup_s`, rolled back at 30 s,
/// started at 31 s and given a new incarnation at 35 s. Each of the `hubs` is down for 2 s from `down_s`.
fn is_caught_forgetting(backup_s: f64, at_s: f64, hubs: &[usize], down_s: f64) -> bool {
    let mut doctor = Doctor(SOUND.clone());
    let op = doctor.find(|op| op.kind == Kind::Pay);
    let Event::Start(start) = &mut doctor.0[0] else { panic!("a history begins with its start") };
    start.workload = start.workload.replace("pass = {", "pass = { state_loss = true,");
    let mut faults = vec![
        (FaultKind::Backup, backup_s, "backup", op.origin, ""),
        (FaultKind::RestoreOldDisk, 30.0, "restore_old_disk", op.origin, "for_s = 1"),
    ];
    faults.extend(hubs.iter().map(|hub| (FaultKind::Crash, down_s, "crash", *hub, "for_s = 2")));
    start
        .workload
        .extend(faults.iter().map(|&(_, at_s, kind, kernel, rest)| fault(at_s, kind, kernel, rest)));
    for (fault, &(kind, at_s, _, kernel, _)) in faults.iter().enumerate() {
        doctor.0.push(Event::Fault { t: micros(at_s), hit: Hit { fault, kind, kernel, copies: vec![0] } });
    }
    doctor.0.push(Event::Relinked { t: micros(35.0), kernel: op.origin });
    doctor.0.push(Event::Reply {
        t: micros(at_s),
        id: op.id,
        sent: micros(at_s) - 1,
        answer: Answer::Unknown,
    });
    doctor.judge().violations.iter().any(|found| found.contains("was forgotten"))
}

#[test]
fn a_restored_bank_may_forget_only_while_no_peer_can_fence_it() {
    assert!(!is_caught_forgetting(0.0, 34.0, &[0, 1], 30.0));
    assert!(is_caught_forgetting(0.0, 34.0, &[], 30.0), "both hubs answer");
    assert!(is_caught_forgetting(0.0, 34.0, &[0], 30.0), "one hub that saw its work answers");
    assert!(is_caught_forgetting(0.0, 34.0, &[0, 1], 33.0), "they go only after its first second");
    assert!(is_caught_forgetting(0.0, 34.0, &[0, 1], 28.2), "they are back before it starts");
    assert!(is_caught_forgetting(0.0, 36.0, &[0, 1], 30.0), "it has a new incarnation");
    assert!(is_caught_forgetting(29.0, 34.0, &[0, 1], 30.0), "its backup has the payment");
}

#[test]
fn a_decline_that_was_called_for_is_a_wait_like_any_other() {
    assert!(Doctor(SOUND.clone()).judge().max_wait_s.0 < Some(60.0));
    let mut doctor = Doctor(SOUND.clone());
    doctor.delay(61_000_000, |op| op.kind == Kind::NoAlias);
    assert!(doctor.judge().missed_limits.iter().any(|limit| limit.starts_with("max_wait_s")));
}

/// The shares of operations that use the busiest ledger and that are declined, and of its legs on one account.
fn skew(workload: &Workload, busiest: usize) -> [f64; 3] {
    let operations = Vec::from_iter(Plan::new(workload).take(100_000));
    let legs = Vec::from_iter(operations.iter().flat_map(|op| &op.legs).filter(|it| it.kernel == busiest));
    let declined = operations.iter().filter(|op| op.kind.calls_for_refund()).count();
    let hot = legs.iter().filter(|leg| leg.account == 0).count();
    [legs.len() as f64 / 1e5, declined as f64 / 1e5, hot as f64 / legs.len() as f64]
}

#[test]
fn the_national_workloads_by_name_have_the_rates_skew_and_limits_of_their_twins() {
    for names in [["national-by-name", "national-peak"], ["cluster-by-name", "cluster-national"]] {
        let [by_name, twin] = names.map(|name| {
            let path = format!("{}/../../workloads/{name}.toml", env!("CARGO_MANIFEST_DIR"));
            Workload::parse(&std::fs::read_to_string(path).unwrap(), None, None).unwrap()
        });
        let terms = |it: &Workload| {
            let streams = it.streams.iter().map(|it| (&it.get_ref().rate, it.get_ref().pass));
            let sizes = (it.copies, it.accounts_per_ledger, it.time, it.client);
            format!("{:?}", (Vec::from_iter(streams), &it.pass, sizes))
        };
        assert_eq!(terms(&by_name), terms(&twin));
        let (ours, theirs) = (skew(&by_name, by_name.roles.banks[0]), skew(&twin, 0));
        assert!((0..3).all(|it| (ours[it] - theirs[it]).abs() < 0.02), "{ours:?} {theirs:?}");
    }
}
