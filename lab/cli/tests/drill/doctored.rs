//! The checker must notice each way in which a real, sound history is made wrong.

use std::sync::LazyLock;

use tempfile::TempDir;
use vatkeep_drill::{
    Checker, Report,
    history::{self, Answer, Entry, EscrowRecord, Event, Hit, LedgerRecord, Notice, Tables},
    plan::Operation,
    workload::{FaultKind, Kind},
};

use crate::{assert_sound, drill_in, fault, workload};

/// Its one fault does nothing, and is there for tests to turn into others.
static SOUND: LazyLock<Vec<Event>> = LazyLock::new(|| {
    let (dir, mut events) = (TempDir::new().unwrap(), Vec::new());
    let limits = "pass = { bystander_p99_ms = 60000, recovery_s = 0.5, max_refused_pct = 0, restart_s = 9 }";
    assert_sound(&drill_in(
        dir.path(),
        &workload(limits, &fault(2.0, "slow_disk", 3, "sync_ms = 0, for_s = 0.1")),
    ));
    history::read(&history::files_in(dir.path()).unwrap()[0], &mut events).unwrap();
    events
});

pub struct Doctor(pub Vec<Event>);

impl Doctor {
    pub fn judge(self) -> Report {
        let mut checker = Checker::default();
        checker.extend(self.0);
        checker.judge().unwrap()
    }

    pub fn find(&self, is_wanted: impl Fn(&Operation) -> bool) -> Operation {
        let wanted = |event: &Event| match event {
            Event::Request { op, .. } if is_wanted(op) => Some(op.clone()),
            _ => None,
        };
        self.0.iter().find_map(wanted).unwrap()
    }

    /// The record of the ledger that has one of the operation's legs.
    pub fn ledger(&mut self, op: &Operation, leg: usize) -> &mut LedgerRecord {
        let leg = op.legs[leg];
        let records =
            self.0.iter_mut().filter_map(|event| if let Event::Ledger(it) = event { Some(it) } else { None });
        records.into_iter().find(|it| (it.kernel, it.ledger) == (leg.kernel, leg.ledger)).unwrap()
    }

    pub fn escrow(&mut self, op: &Operation) -> &mut EscrowRecord {
        let records =
            self.0.iter_mut().filter_map(|event| if let Event::Escrow(it) = event { Some(it) } else { None });
        records.into_iter().find(|it| (it.kernel, it.escrow) == (op.origin, op.escrow)).unwrap()
    }

    /// As if its swaps had run on the test vat.
    fn with_receipts(&mut self) -> &mut Self {
        for event in &mut self.0 {
            match event {
                Event::Start(start) => start.hold_swaps = true,
                Event::Ledger(ledger) => ledger.receipts = ledger.entries.len() as u64,
                _ => {}
            }
        }
        self
    }

    /// As if these kernels had been wiped as the load ended.
    fn wipe(&mut self, kernels: &[usize]) {
        let Event::Start(start) = &mut self.0[0] else { panic!("a history begins with its start") };
        start.workload = start.workload.replace("pass = {", "pass = { state_loss = true,");
        start.workload.extend(kernels.iter().map(|kernel| fault(3.0, "wipe_disk", *kernel, "for_s = 0.1")));
        let hit = |(fault, &kernel)| Hit { fault, kind: FaultKind::WipeDisk, kernel, copies: vec![0] };
        self.0.extend((1..).zip(kernels).map(hit).map(|hit| Event::Fault { t: 3_000_000, hit }));
    }

    fn tables(&mut self, kernel: usize) -> &mut Tables {
        let records =
            self.0.iter_mut().filter_map(|event| if let Event::Tables(it) = event { Some(it) } else { None });
        records.into_iter().find(|it| it.kernel == kernel).unwrap()
    }

    /// Enters a leg in its ledger `times` times in all, and keeps the balance in step.
    pub fn apply(&mut self, op: &Operation, leg: usize, times: usize) {
        let (entry, ledger) = (entry(op, leg), self.ledger(op, leg));
        let before = ledger.entries.iter().filter(|other| **other == entry).count();
        ledger.entries.retain(|other| *other != entry);
        ledger.entries.extend(vec![entry; times]);
        ledger.balances[entry.2 as usize] += (times as i64 - before as i64) * entry.3;
    }

    pub fn answer(&mut self, op: &Operation, new: Answer) {
        for event in &mut self.0 {
            if let Event::Reply { id, answer, .. } = event
                && *id == op.id
            {
                *answer = new.clone();
            }
        }
    }

    pub fn answer_later(&mut self, op: &Operation, answer: Answer) {
        self.0.push(Event::Reply { t: 900_000_001, id: op.id, sent: 900_000_000, answer });
    }

    /// Makes every answer to the operations that `wanted` picks come this much later.
    pub fn delay(&mut self, by: i64, wanted: impl Fn(&Operation) -> bool) {
        let requests = self
            .0
            .iter()
            .filter_map(|event| if let Event::Request { op, .. } = event { Some(op) } else { None });
        let ids: Vec<u64> = requests.filter(|op| wanted(op)).map(|op| op.id).collect();
        for event in &mut self.0 {
            if let Event::Reply { t, id, .. } = event
                && ids.contains(id)
            {
                *t += by;
            }
        }
    }
}

fn entry(op: &Operation, leg: usize) -> Entry {
    Entry(op.id, leg, op.legs[leg].account, op.legs[leg].amount)
}

/// `edit` is also given the first operation of `kind`.
fn judge(kind: Kind, edit: impl FnOnce(&mut Doctor, &Operation)) -> Report {
    let mut doctor = Doctor(SOUND.clone());
    let op = doctor.find(|op| op.kind == kind);
    edit(&mut doctor, &op);
    doctor.judge()
}

fn is_missed(report: &Report, limit: &str) -> bool {
    report.missed_limits.iter().any(|it| it.starts_with(limit))
}

#[track_caller]
fn catches(violation: &str, kind: Kind, edit: impl FnOnce(&mut Doctor, &Operation)) {
    let report = judge(kind, edit);
    assert!(report.violations.iter().any(|found| found.contains(violation)), "{:#?}", report.violations);
    assert!(!report.pass);
}

#[test]
fn an_outcome_that_changes_or_goes_missing_is_caught() {
    let refunded = || Answer::Refunded("timed out".into());
    catches("1: an outcome changed", Kind::Swap, |it, op| it.answer_later(op, refunded()));
    catches("1: an outcome became open", Kind::Swap, |it, op| it.answer_later(op, Answer::Pending));
    catches("1: an accepted ID was forgotten", Kind::Swap, |it, op| it.answer_later(op, Answer::Unknown));
    catches("1: an operation never got an outcome", Kind::Swap, |it, op| it.answer(op, Answer::Pending));
    catches("1: the escrow's record differs", Kind::Swap, |it, op| it.answer(op, refunded()));
    catches("1: the escrow's record differs", Kind::Swap, |it, op| {
        it.escrow(op).committed.retain(|id| *id != op.id)
    });
    catches("1: a settlement committed though", Kind::Refund, |it, op| it.answer(op, Answer::Committed));
}

#[test]
fn money_that_moves_wrongly_is_caught() {
    catches("1: a committed settlement is half applied", Kind::MultiParty, |it, op| it.apply(op, 1, 0));
    catches("3: a leg was applied twice", Kind::Swap, |it, op| (0..2).for_each(|leg| it.apply(op, leg, 2)));
    catches("1: a settlement that did not commit moved", Kind::Refund, |it, op| it.apply(op, 0, 1));
    catches("2: money was not conserved", Kind::Swap, |it, op| it.ledger(op, 0).balances[0] += 1);
    catches("2: balances differ from the statement", Kind::Swap, |it, op| {
        it.ledger(op, 0).balances[0] += 1;
        it.ledger(op, 1).balances[0] -= 1;
    });
    catches("2: a ledger has an entry that no one asked for", Kind::Swap, |it, op| {
        it.ledger(op, 0).entries[0].3 += 1
    });
    catches("2: a hold remains", Kind::LongHold, |it, op| it.ledger(op, 0).holds.push(entry(op, 0)));
    catches("2: money is frozen with no hold", Kind::Swap, |it, op| it.ledger(op, 0).held = 5);
}

#[test]
fn a_message_that_is_lost_doubled_or_out_of_order_is_caught() {
    assert_eq!(judge(Kind::Swap, |it, _| _ = it.with_receipts()).violations, [""; 0]);
    catches("3: a receipt was lost", Kind::Swap, |it, op| it.with_receipts().ledger(op, 0).receipts -= 1);
    catches("3: a receipt came twice", Kind::Swap, |it, op| it.with_receipts().ledger(op, 0).receipts += 1);
    catches("3: a saved message was lost", Kind::Notice, |it, op| {
        it.ledger(op, 0).notices.retain(|it| it.0 != op.id)
    });
    catches("3: a message came twice", Kind::Notice, |it, op| {
        it.ledger(op, 0).notices.extend_from_within(..1)
    });
    catches("3: messages came out of order", Kind::Notice, |it, op| it.ledger(op, 0).notices.reverse());
    catches("3: a refused operation ran", Kind::Swap, |it, op| {
        it.answer(op, Answer::Refused(vatkeep_api::Code::Busy));
        it.0.push(Event::GaveUp { t: 0, id: op.id });
    });
}

#[test]
fn a_rejection_with_no_cause_is_caught() {
    let (code, effect) = (vatkeep_api::Code::PeerRestarted, vatkeep_api::Effect::Ran);
    let restarted = || Answer::Rejected { code, effect, state_lost: false, message: String::new() };
    catches("4: a promise was rejected for a restart that never was", Kind::OpenPromise, |it, op| {
        it.answer(op, restarted())
    });
    catches("4: an operation failed with no disk lost", Kind::Churn, |it, op| it.answer(op, restarted()));
    catches("4: standing references are miscounted", Kind::Swap, |it, op| it.escrow(op).standing.clear());
    catches("2: an account that had the money was declined", Kind::Swap, |it, op| {
        it.answer(op, Answer::Refunded("leg 0: insufficient funds".into()))
    });
    catches("4: a standing reference broke", Kind::Swap, |it, op| {
        it.escrow(op).standing[0].error = Some("gone".into())
    });
}

#[test]
fn a_lost_disk_excuses_no_wrong_book() {
    let after_losses = |violation, edit: fn(&mut Doctor, &Operation)| {
        catches(violation, Kind::Swap, |it, op| {
            it.wipe(&[op.origin, op.legs[0].kernel]);
            edit(it, op);
        })
    };
    let forget = |it: &mut Doctor, op: &Operation| {
        (0..2).for_each(|leg| it.apply(op, leg, 0));
        it.escrow(op).committed.retain(|id| *id != op.id);
    };
    after_losses("1: the escrow's record differs", forget);
    after_losses("1: the escrow's record differs", |it, op| {
        it.answer_later(op, Answer::Refunded(String::new()))
    });
    after_losses("1: a committed settlement is half applied", |it, op| it.apply(op, 0, 0));
    after_losses("1: a settlement was never finished", |it, op| it.escrow(op).unapplied.push(op.id));
    after_losses("2: money was not conserved", |it, op| it.ledger(op, 0).balances[0] += 1);
    after_losses("2: a hold remains", |it, op| it.ledger(op, 0).holds.push(entry(op, 0)));
    after_losses("2: a ledger lists the wrong conflicts", |it, op| {
        it.ledger(op, 0).conflicts.push("twice".into())
    });
    after_losses("4: a ledger never recovered", |it, op| {
        it.ledger(op, 0).unrecovered = Some("closed".into())
    });
    after_losses("4: an escrow never recovered", |it, op| it.escrow(op).unrecovered = Some("closed".into()));
    let lost_by_all = judge(Kind::Swap, |it, op| {
        it.wipe(&Vec::from_iter(op.kernels()));
        forget(it, op);
    });
    assert_eq!(lost_by_all.violations, [""; 0]);
}

#[test]
fn a_third_ledger_keeps_a_settlement_whole_through_the_loss_of_all_the_others() {
    let lose_all_but_the_last = |it: &mut Doctor| {
        let op = it
            .find(|op| op.legs.len() == 3 && op.kernels().filter(|it| *it == op.legs[2].kernel).count() == 1);
        it.wipe(&[op.origin, op.legs[0].kernel, op.legs[1].kernel]);
        it.escrow(&op).committed.retain(|id| *id != op.id);
        (0..2).for_each(|leg| it.apply(&op, leg, 0));
    };
    for violation in
        ["1: the escrow's record differs", "that did not commit moved", "2: money was not conserved"]
    {
        catches(violation, Kind::Swap, |it, _| lose_all_but_the_last(it));
    }
}

/// Whether an operation may end with an unmeasured outage, so many seconds after it began. A crash comes `before_s` before that.
fn excuses_an_outage(
    copies: usize,
    crash: &str,
    kind: Kind,
    is_its: bool,
    [before_s, after_s]: [i64; 2],
) -> bool {
    let report = judge(kind, |it, _| {
        let Event::Start(start) = &mut it.0[0] else { panic!("a history begins with its start") };
        start.copies = copies;
        start.workload += &fault(1.0, "crash", 3, &format!("for_s = 0.1{crash}"));
        start.workload = start.workload.replace("recovery_s = 0.5", "recovery_s = 20");
        let hit = Hit { fault: 1, kind: FaultKind::Crash, kernel: 3, copies: vec![0] };
        let op = it.find(|op| op.kind == kind && (op.origin == 3) == is_its);
        it.0.retain(|event| !matches!(event, Event::Fault { .. }));
        it.0.push(Event::Fault { t: op.at - before_s * 1_000_000, hit });
        let (code, effect) = (vatkeep_api::Code::Threw, vatkeep_api::Effect::Ran);
        let message = "the escrow could not measure an outage".into();
        it.answer(&op, Answer::Rejected { code, effect, state_lost: false, message });
        it.delay(after_s * 1_000_000, |other| other.id == op.id);
    });
    !report.violations.iter().any(|it| it.contains("failed with no disk lost"))
}

#[test]
fn machines_that_restart_excuse_an_unmeasured_outage_only_if_two_were_down_together() {
    let is_excused = |outages: [(usize, i64); 2]| {
        let report = judge(Kind::Swap, |it, op| {
            let Event::Start(start) = &mut it.0[0] else { panic!("a history begins with its start") };
            start.copies = 3;
            it.0.retain(|event| !matches!(event, Event::Fault { .. }));
            it.0.extend(outages.map(|(machine, after)| Event::Resumed {
                machine,
                since: op.at + after,
                t: op.at + after + 1000,
                kernels: vec![op.origin],
            }));
            let (code, effect) = (vatkeep_api::Code::Threw, vatkeep_api::Effect::Ran);
            let message = "the escrow could not measure an outage".into();
            it.answer(op, Answer::Rejected { code, effect, state_lost: false, message });
        });
        !report.violations.iter().any(|it| it.contains("failed with no disk lost"))
    };
    assert_eq!(
        [[(0, 0), (1, 500)], [(0, 0), (0, 500)], [(0, 0), (1, 2000)]].map(is_excused),
        [true, false, false]
    );
}

#[test]
fn a_lost_disk_excuses_an_overdraft_only_if_the_lines_times_show_that_there_was_none() {
    let is_overdrawn = |times: Option<[(u64, u64); 2]>| {
        let report = judge(Kind::Swap, |it, op| {
            it.wipe(&[op.legs[0].kernel]);
            let (ledger, Entry(id, leg, account, _)) = (it.ledger(op, 0), entry(op, 0));
            let first = ledger.entries.len();
            ledger.entries.extend([-1 << 60, 1 << 60].map(|amount| Entry(id, leg, account, amount)));
            ledger.recovered.extend((first..).zip(times.into_iter().flatten()));
        });
        report.violations.iter().any(|it| it.contains("an account was overdrawn"))
    };
    assert!(is_overdrawn(None) && is_overdrawn(Some([(5, 5), (6, 6)])));
    assert!(!is_overdrawn(Some([(6, 6), (5, 5)])) && !is_overdrawn(Some([(1, 9), (6, 6)])));
}

#[test]
fn only_another_clock_at_its_own_escrow_excuses_an_unmeasured_outage() {
    const ALL: &str = ", copy = 'all'";
    assert!(excuses_an_outage(3, ALL, Kind::Swap, true, [0, 0]));
    assert!(!excuses_an_outage(3, ALL, Kind::Swap, false, [0, 0]));
    assert!(!excuses_an_outage(3, ALL, Kind::Churn, true, [0, 0]));
    assert!(!excuses_an_outage(1, "", Kind::Swap, true, [0, 60]));
}

#[test]
fn a_failover_excuses_an_unmeasured_outage_only_near_the_timeout_and_a_later_hand_over_never() {
    assert!(excuses_an_outage(3, "", Kind::Swap, true, [0, 60]));
    assert!(!excuses_an_outage(3, "", Kind::Swap, true, [0, 0]));
    assert!(!excuses_an_outage(3, "", Kind::Swap, true, [10, 60]));
}

#[test]
fn a_message_that_is_declined_though_there_is_room_is_caught() {
    catches("4: a message failed with no disk lost", Kind::Notice, |it, op| {
        let (code, effect) = (vatkeep_api::Code::QueueFull, vatkeep_api::Effect::DidNotRun);
        it.escrow(op).failed_sends.push(history::FailedSend { id: op.id, code, effect });
    });
}

#[test]
fn tables_that_disagree_or_hold_garbage_are_caught() {
    catches("5: a reference came back as another", Kind::Churn, |it, op| it.answer(op, Answer::Value(1)));
    catches("5: imports and exports differ", Kind::Swap, |it, _| it.tables(0).peers[0].exports += 1);
    catches("5: imports and exports differ", Kind::Swap, |it, _| {
        it.tables(0).peers.iter_mut().find(|table| table.exports > 0).unwrap().export_digest.push('0')
    });
    catches("5: an import is garbage", Kind::Swap, |it, _| {
        it.tables(0).peers.iter_mut().for_each(|table| table.imports += 1);
        (1..4).for_each(|peer| {
            it.tables(peer).peers.iter_mut().filter(|it| it.peer == 0).for_each(|it| it.exports += 1)
        });
    });
    catches("5: an outbox is not empty", Kind::Swap, |it, _| it.tables(1).peers[0].outbox = 1);
    catches("5: garbage remains", Kind::Swap, |it, _| it.tables(2).rows.objects += 1);
    catches("5: calls or promises remain", Kind::Swap, |it, _| it.tables(2).rows.suspended_calls = 1);
}

#[test]
fn a_trace_of_a_thrown_or_undone_crank_is_caught() {
    catches("6: a crank that threw changed a balance", Kind::Throw, |it, op| it.apply(op, 1, 1));
    catches("6: a crank that threw left a hold", Kind::Throw, |it, op| {
        it.ledger(op, 1).holds.push(entry(op, 1))
    });
    catches("6: a crank that threw sent", Kind::Throw, |it, op| {
        it.escrow(op).notices.push(Notice(op.id, 0, 0, 0))
    });
    catches("6: a client saw what was later undone", Kind::Notice, |it, op| it.ledger(op, 0).notices.clear());
}

#[test]
fn a_history_with_parts_left_out_does_not_pass() {
    let without = |unwanted: fn(&Event) -> bool| {
        move |it: &mut Doctor, _: &Operation| it.0.retain(|event| !unwanted(event))
    };
    catches(
        "records could not be read",
        Kind::Swap,
        without(|event| matches!(event, Event::Ledger(it) if it.kernel == 1)),
    );
    catches("tables could not be read", Kind::Swap, without(|event| matches!(event, Event::Tables(_))));
    catches(
        "a planned fault never struck",
        Kind::Swap,
        without(|event| matches!(event, Event::Fault { .. })),
    );
    catches("objects were not counted", Kind::Swap, without(|event| matches!(event, Event::Baseline { .. })));
    catches("never finished", Kind::Swap, without(|event| matches!(event, Event::End { .. })));
    catches(
        "never sent",
        Kind::Swap,
        without(|event| matches!(event, Event::Request { op, .. } if op.id == 7)),
    );
}

#[test]
fn a_slow_answer_counts_against_bystanders_unless_a_fault_touched_it() {
    let near_fault = |op: &Operation| op.kind == Kind::Swap && (1_900_000..2_500_000).contains(&op.at);
    let uses_it = |op: &Operation| op.kernels().any(|kernel| kernel == 3);
    let at_planned_times = |it: &mut Doctor| {
        it.0.retain(|event| !matches!(event, Event::Fault { .. } | Event::Heal { .. }));
        it.0.push(Event::Fault {
            t: 2_000_000,
            hit: Hit { fault: 0, kind: FaultKind::SlowDisk, kernel: 3, copies: vec![0] },
        });
    };
    let touched = judge(Kind::Swap, |it, _| {
        at_planned_times(it);
        it.delay(100_000_000, |op| near_fault(op) && uses_it(op));
    });
    assert!(is_missed(&touched, "recovery_s") && !is_missed(&touched, "bystander"), "{touched}");
    let elsewhere = judge(Kind::Swap, |it, _| it.delay(100_000_000, |op| !uses_it(op)));
    assert!(is_missed(&elsewhere, "bystander_p99_ms"), "{elsewhere}");
}

#[test]
fn a_refund_that_was_not_called_for_is_an_infinite_wait_and_a_late_generator_voids_the_run() {
    let refunded = judge(Kind::Swap, |it, op| it.answer(op, Answer::Refunded("leg 0: QueueFull".into())));
    assert_eq!(refunded.max_wait_s.0, Some(f64::INFINITY));
    assert!(refunded.missed_limits.iter().any(|it| it.starts_with("max_refused_pct")));
    let late = judge(Kind::Swap, |it, _| {
        it.0.iter_mut().for_each(|event| {
            if let Event::Request { t, .. } = event {
                *t += 6000
            }
        });
    });
    assert!(late.void && !late.pass);
}

#[test]
fn a_limit_that_was_not_measured_is_missed_unless_the_command_line_waived_it() {
    let unmeasured = judge(Kind::Swap, |_, _| {});
    assert!(is_missed(&unmeasured, "restart_s: not measured") && !unmeasured.pass, "{unmeasured}");
    let waived = judge(Kind::Swap, |it, _| it.0.push(Event::Waived { limit: "restart_s".into() }));
    assert!(!is_missed(&waived, "restart_s") && waived.not_checked[0].starts_with("restart_s"), "{waived}");
}

#[test]
fn look_ups_that_fall_behind_void_the_run() {
    let with_look_ups_late_by = |late: i64| {
        judge(Kind::Swap, |it, _| {
            for event in &mut it.0 {
                match event {
                    Event::Request { t, op, .. } => *t = op.at,
                    Event::Ask { t, due: Some(due), .. } => *t = *due + late,
                    _ => {}
                }
            }
        })
    };
    assert!(!with_look_ups_late_by(4000).void && with_look_ups_late_by(6000).void);
    let none = judge(Kind::Swap, |it, _| it.0.retain(|event| !matches!(event, Event::Ask { .. })));
    assert!(is_missed(&none, "look_up_late_p99_ms"), "{none}");
}

#[test]
fn a_look_up_waits_from_its_scheduled_time_and_for_ever_if_it_has_no_answer() {
    let p99_ms = |doctor: fn(&mut i64, &mut i64)| {
        let report = judge(Kind::Swap, |it, _| {
            for event in &mut it.0 {
                if let Event::Ask { t, due: Some(due), .. } = event {
                    doctor(t, due);
                }
            }
        });
        report.look_up_p99_ms.0.unwrap()
    };
    assert_eq!((p99_ms(|_, due| *due -= 7_000_000) - p99_ms(|_, _| ())).round(), 7000.0);
    assert_eq!(p99_ms(|t, _| *t += 1), f64::INFINITY);
}

#[test]
fn the_report_says_how_long_a_fault_was_felt_after_its_end() {
    // Every answer takes a millisecond, but for those that the fault holds back until `until`.
    let held_until = |until: i64| {
        let report = judge(Kind::Swap, |it, _| {
            let mut answered = std::collections::HashMap::new();
            for event in &mut it.0 {
                match event {
                    Event::Fault { t, .. } => *t = 1_500_000,
                    Event::Heal { t, .. } => *t = 1_600_000,
                    Event::Heard { t, .. } => *t = 0,
                    Event::Request { op, .. } => {
                        let start = op.release.unwrap_or(op.at);
                        answered
                            .insert(op.id, if start < 1_500_000 { start } else { start.max(until) } + 1000);
                    }
                    Event::Reply { t, id, .. } => *t = answered[id],
                    _ => {}
                }
            }
        });
        (report.calm_after_s.0.unwrap(), report.commits_after_s.0.unwrap())
    };
    assert_eq!(held_until(0).0, 0.0);
    assert_eq!(held_until(2_500_000), (1.0, 0.901));
    assert_eq!(held_until(9_000_000), (f64::INFINITY, 7.401));
}

#[test]
fn an_outage_that_the_checker_is_told_of_touches_the_operations_in_it() {
    let judge_with = |outage: Option<&str>| {
        judge(Kind::Swap, |it, _| {
            it.0.retain(|event| !matches!(event, Event::Fault { .. } | Event::Heal { .. }));
            it.0.extend(outage.map(|text| Event::Outage(text.parse().unwrap())));
            it.delay(100_000_000, |op| op.kind == Kind::Swap && (1_000_000..2_000_000).contains(&op.at));
        })
    };
    assert!(is_missed(&judge_with(None), "bystander_p99_ms"));
    let told = judge_with(Some("0:1.9-2"));
    assert!(is_missed(&told, "recovery_s") && !is_missed(&told, "bystander"), "{told}");
    let is_slow: Vec<_> = told.phases.iter().map(|phase| phase.p99_ms.0 > Some(60_000.0)).collect();
    assert_eq!(is_slow, [false, true, false, false], "{:?}", told.phases);
}
