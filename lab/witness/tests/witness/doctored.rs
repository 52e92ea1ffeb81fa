//! Each doctoring makes one change to the record of a sound run, and names the claim that must then break.

use serde_json::{Value, json};
use vatkeep_abi::{Code, Effect};
use vatkeep_witness::{
    Verdict,
    record::{
        ACCOUNTS, Answer, Ask, Deed, End, Errand, Error, Fault, FaultKind, Form, Hold, Leg, Line,
        OPENING_BALANCE, Outcome, Plan, Record, Request, Try,
    },
};

pub type Doctoring<T = Record> = (&'static str, fn(&mut T));

pub fn catch_all<T: Clone>(sound: &T, judge: fn(&T) -> Verdict, doctorings: &[Doctoring<T>]) {
    for (claim, doctor) in doctorings {
        let mut record = sound.clone();
        doctor(&mut record);
        let broken = judge(&record).broken();
        assert!(broken.contains(claim), "`{claim}` held; these broke: {broken:?}");
    }
}

pub const ANY_RECORD: &[Doctoring] = &[
    ("the record is whole", |it| drop(it.lives.pop())),
    ("no call runs twice", |it| {
        let again = line(it, |deed| matches!(deed, Deed::Ran { .. })).clone();
        it.lives[0].diary.push(again);
    }),
    ("only what was asked for happens", |it| line(it, |deed| *deed == Deed::Sent).id = u64::MAX),
    ("a one-way send runs, or its sender is told once", |it| {
        erase(it, |deed| matches!(deed, Deed::Failed(_)))
    }),
    ("a vat's calls run in the order sent", |it| swap_runs(it, |errand| errand.via.is_empty())),
    ("calls on a promise keep their order across its resolution", |it| {
        swap_runs(it, |errand| !errand.via.is_empty())
    }),
    ("a client's calls run in line order", |it| {
        it.requests
            .iter_mut()
            .flat_map(|it| &mut it.tries)
            .flat_map(|it| &mut it.line)
            .for_each(|it| it.1 = !it.1);
    }),
    ("a send that arrives has been saved", |it| erase(it, |deed| *deed == Deed::Sent)),
    ("a crank that fails leaves no write or message", |it| {
        line(it, |deed| *deed == Deed::Told).deed = Deed::Doomed
    }),
    ("a refused send never runs", |it| replace(it, Deed::Sent, Deed::Refused { resumed: false })),
    ("a call that has begun has room to finish", |it| {
        replace(it, Deed::Sent, Deed::Refused { resumed: true })
    }),
    ("a call's result settles once", |it| erase(it, is_fulfilled)),
    ("a result is that of the call's one run", |it| {
        line(it, is_fulfilled).deed = Deed::Heard(Outcome::Value(1))
    }),
    ("all who hold a promise see one outcome", |it| {
        line(it, |deed| matches!(deed, Deed::Overheard(_))).deed = Deed::Overheard(Outcome::Value(1));
    }),
    ("\"did not run\" is true", |it| line(it, is_fulfilled).deed = heard(Code::QueueFull, Effect::DidNotRun)),
    ("\"ran\" is true", |it| {
        replace(it, heard(Code::Threw, Effect::DidNotRun), heard(Code::Threw, Effect::Ran))
    }),
    ("only a lost disk leaves doubt", |it| {
        line(it, is_fulfilled).deed = heard(Code::Overdue, Effect::InDoubt)
    }),
    ("only a lost disk leaves doubt", doubt_a_call_that_no_copy_held),
    ("only a lost disk leaves doubt", |it| {
        replace(it, heard(Code::Threw, Effect::DidNotRun), heard(Code::Threw, Effect::InDoubt));
    }),
    ("only a lost disk breaks a call", |it| line(it, is_fulfilled).deed = heard(STATE_LOST, Effect::InDoubt)),
    ("a dropped resolver gives Abandoned", |it| {
        replace(it, heard(Code::Abandoned, Effect::Ran), heard(Code::Overdue, Effect::Ran));
    }),
    ("Overdue comes only after the deadline", |it| {
        line(it, |deed| *deed == heard(Code::Overdue, Effect::Ran)).at_ms = 0
    }),
    ("PeerRestarted comes only after a restart", |it| {
        replace(
            it,
            heard(Code::Overdue, Effect::Ran),
            heard(Code::PeerRestarted { state_lost: false }, Effect::Ran),
        );
        it.faults.clear();
    }),
    ("a program that resolves too late is told so", |it| {
        replace(it, Deed::Resolved { in_time: false }, Deed::Resolved { in_time: true });
    }),
    ("one object is equal, and one key, by any route", |it| {
        let split = Deed::Compared { name: 1, shelved: 1, equal: false, keyed: None };
        line(it, |deed| matches!(deed, Deed::Compared { .. })).deed = split;
    }),
    ("two objects are never equal", |it| {
        let merged = Deed::Compared { name: 1, shelved: 9, equal: true, keyed: Some(9) };
        line(it, |deed| matches!(deed, Deed::Compared { .. })).deed = merged;
    }),
    ("a reference that was passed on reaches its object", |it| {
        let answer = Outcome::Rejected(Code::NoSuchObject, Effect::DidNotRun);
        line(it, |deed| matches!(deed, Deed::Asked { .. })).deed = Deed::Asked { name: 1, answer };
    }),
    ("nothing is left once traffic stops, cycles included", |it| it.tables[0].rows.objects += 1),
    ("every export matches an import", |it| it.tables[0].peers[1].as_mut().unwrap().exports += 1),
    ("only a lost disk makes dead letters", |it| it.tables[0].rows.dead_letters = 1),
    ("a key has one outcome", |it| tried(committed(it), Form::LookUp).answer = Answer::Result(json!(0))),
    ("an outcome can be looked up after every fault", |it| {
        tried(committed(it), Form::LookUp).answer = Answer::Pending(true);
    }),
    ("a key cannot be used for another call", |it| {
        tried(committed(it), Form::Reuse).answer = Answer::Result(json!(0));
    }),
    ("a client has its outcome within 60 s of the last fault", |it| {
        let late_ms = it.calm_ms + 60_001;
        committed(it).tries.iter_mut().for_each(|tried| tried.answered_ms = late_ms);
    }),
    ("a refusal is recorded only if the call was pending", |it| {
        let request = committed(it);
        request.glances.clear();
        tell_all(request, &error("Busy", true))
    }),
    ("a refused settlement leaves nothing", |it| tell_all(committed(it), &Answer::Unsent)),
    ("what a client has read is never undone", |it| {
        it.lives[0].diary.iter_mut().for_each(|line| line.at_ms += 1)
    }),
    ("a read is never older than an earlier one", |it| {
        let is_read =
            |it: &&Request| matches!((&it.ask, &it.tries[0].answer), (Ask::Peek, Answer::Result(_)));
        let mut stale = it.requests.iter().find(is_read).unwrap().clone();
        (stale.tries[0].sent_ms, stale.tries[0].answered_ms) = (u64::MAX, u64::MAX);
        it.requests.push(stale);
    }),
    ("a read sees every call that had been answered", |it| {
        let reads = it.requests.iter_mut().filter(|it| matches!(it.ask, Ask::Peek));
        reads.for_each(|read| tell_all(read, &Answer::Result(json!(null))));
    }),
    ("a call is withdrawn only after its own expiry", |it| {
        replace(it, heard(Code::Threw, Effect::DidNotRun), heard(Code::Overdue, Effect::DidNotRun));
    }),
    ("an ID that is repeated under a new key has its outcome", |it| committed(it).repeat = None),
    ("a follower gets each row once, and none is undone", |it| {
        drop(it.lives[0].followed.as_mut().unwrap().0.pop())
    }),
    ("an escrow lists each outcome with its legs", |it| {
        it.lives[0].followed.as_mut().unwrap().1[0].legs[0].amount += 1
    }),
    ("a mandate's position is the sum of its legs", |it| it.lives[0].mandates[0].net += 1),
    ("only a full disk or a long wait turns a call away", |it| {
        replace(it, heard(Code::Threw, Effect::DidNotRun), heard(Code::QueueFull, Effect::DidNotRun));
        it.faults.retain(|fault| fault.kind != FaultKind::FullDisk);
    }),
    ("only a full disk declines a call", |it| {
        replace(it, heard(Code::Cycle, Effect::Ran), heard(Code::QueueFull, Effect::Ran));
        it.faults.retain(|fault| fault.kind != FaultKind::FullDisk);
    }),
    ("money is conserved", |it| it.lives[0].balances[0].balance += 1),
    ("a committed leg is entered once", |it| drop(it.lives[0].statement.pop())),
    ("a committed leg is entered once", |it| {
        let again = it.lives[0].statement.last().unwrap().clone();
        it.lives[0].statement.push(again);
    }),
    ("a client is told what the escrow keeps", |it| it.lives[0].settlements[0].outcome = "pending".into()),
    ("no other leg is entered", refund_a_committed_settlement),
    ("a refund has a cause", refund_a_committed_settlement),
    ("no log tells of a panic, a violation, a repair or a needless fence", |it| {
        it.complaints.push("panicked".into())
    }),
    ("a sound request is only ever asked to come again", |it| {
        committed(it).tries[0].answer = error("UnknownUrl", false)
    }),
    ("a key that was not read is in doubt", |it| committed(it).tries[0].answer = error("Unavailable", true)),
    ("a key has one outcome", |it| show(it, Form::LookUp, |_| Answer::Result(json!(0)))),
    ("no look-up or repeat is older than an outcome", |it| show(it, Form::LookUp, |_| Answer::Pending(true))),
    ("no look-up or repeat is older than an outcome", |it| show(it, Form::Call, |_| error("Busy", true))),
    ("a key that was pending is known", |it| show(it, Form::LookUp, |_| error("UnknownKey", false))),
    ("a status is never older than an earlier one", |it| {
        show(it, Form::Status, |_| Answer::Result(Value::Null))
    }),
    ("an outcome that was shown never changes", |it| show(it, Form::Status, with("outcome", "refunded"))),
    ("a balance that is read is one of that time", |it| {
        show(it, Form::Balance, with("balance", OPENING_BALANCE))
    }),
    ("only open settlements hold money", |it| show(it, Form::Balance, with("held", 1))),
    ("a summary that is read is one of that time", |it| {
        let opening = json!({"entries": ACCOUNTS, "total": ACCOUNTS as i64 * OPENING_BALANCE});
        show(it, Form::Summary, |_| Answer::Result(opening.clone()))
    }),
    ("each line has its balance, and none is overdrawn", |it| {
        *it.lives[0].statement[0].balance.get_or_insert(0) += 1
    }),
    // A move does not excuse a line that was known before it.
    ("each line has its balance, and none is overdrawn", |it| {
        let (kind, kernel, from_ms) = (FaultKind::Move, it.lives[0].kernel, it.requests[0].began_ms());
        it.faults.push(Fault { kind, kernel, from_ms, dead_ms: None, until_ms: from_ms, put_right_ms: None });
        it.lives[0].statement[0].balance = None;
    }),
    ("lines are in the order of real time", |it| it.lives[0].statement[ACCOUNTS as usize..].reverse()),
    ("no settlement times out early", |it| refund_all(it, |_| "timed out".into())),
    ("no settlement times out early", |it| {
        let request = committed(it);
        let (Ask::Settle { timeout_ms, .. }, began_ms) = (request.ask.clone(), request.began_ms()) else {
            return;
        };
        tell_all(request, &Answer::Result(json!({"reason": "timed out"})));
        request.tries[0].answered_ms = began_ms + timeout_ms - 1;
    }),
    ("a try is dropped only if a party cannot answer, and leaves nothing", |it| {
        it.copies = 3;
        it.faults.retain(|fault| fault.put_right_ms.is_none());
        it.requests.retain(|it| it.outcome().is_some_and(|it| it.answer.result().is_some()));
        drop_a_try(it, "the escrow could not measure an outage");
    }),
    ("a try is dropped only if a party cannot answer, and leaves nothing", |it| {
        drop_at_a_takeover(it, FaultKind::Stop, 500)
    }),
    ("a try is dropped only if a party cannot answer, and leaves nothing", |it| {
        drop_at_a_takeover(it, FaultKind::Kill, 3_600_000)
    }),
    ("only open settlements hold money", |it| {
        let request = drop_a_try(it, "");
        let Ask::Settle { legs, .. } = &request.ask else { return };
        let shown = json!({"account": legs[0].account, "balance": 0, "held": 0, "incoming": legs[0].amount});
        let (sent_ms, answered_ms, answer) = (u64::MAX - 1, u64::MAX - 1, Answer::Result(shown));
        request.glances.push(Try { form: Form::Balance, sent_ms, answered_ms, line: None, answer });
    }),
    ("a refusal has its cause", |it| {
        committed(it).tries[0].answer = saying("the kernel's disk is full", error("Busy", true));
        it.faults.retain(|fault| fault.kind != FaultKind::FullDisk);
    }),
    ("the repeat of a call that has begun is not refused", |it| {
        for request in it.requests.iter_mut().filter(|it| matches!(it.ask, Ask::Act(_))) {
            let Some(pending) = request.glances.iter().rfind(|it| it.answer == Answer::Pending(true)) else {
                continue;
            };
            let (sent_ms, answer) = (pending.answered_ms + 1, error("Busy", true));
            request.glances.push(Try { form: Form::Call, sent_ms, answered_ms: sent_ms, line: None, answer });
        }
    }),
    ("funds that are called insufficient can have been", |it| {
        refund_all(it, |legs| {
            let payer = legs.iter().position(|leg| leg.amount < 0);
            payer.map_or(String::new(), |it| {
                format!("leg {it}: insufficient funds in account {}", legs[it].account)
            })
        })
    }),
];

pub const AFTER_LOSSES: &[Doctoring] = &[
    ("a one-way send runs, or its sender is told once", |it| {
        // A receiver's loss excuses no silence about a send that fails.
        let wipe = it.faults.iter_mut().find(|it| it.kind == FaultKind::Wipe).unwrap();
        wipe.until_ms = u64::MAX;
        let lost = wipe.kernel;
        let plans =
            it.requests.iter().filter_map(|it| if let Ask::Act(plan) = &it.ask { Some(plan) } else { None });
        let errands = plans.flat_map(|plan| &plan.errands).filter(|errand| errand.to == lost);
        let ids: Vec<u64> = errands.flat_map(|errand| &errand.plans).map(|plan| plan.id).collect();
        for life in &mut it.lives {
            life.diary.retain(|line| !(matches!(line.deed, Deed::Failed(_)) && ids.contains(&line.id)));
        }
    }),
    ("only a lost disk breaks a call", |it| {
        it.faults.iter_mut().filter(|it| it.kind == FaultKind::Wipe).for_each(|wipe| wipe.until_ms = 0);
    }),
    ("a call's result settles once", |it| {
        erase(it, |deed| matches!(deed, Deed::Heard(Outcome::Rejected(..))))
    }),
    ("\"did not run\" is true", |it| line(it, is_fulfilled).deed = heard(STATE_LOST, Effect::DidNotRun)),
    ("a committed leg is entered once", |it| it.lives.iter_mut().for_each(|life| life.statement.clear())),
    ("a client is told what the escrow keeps", |it| {
        // As if the heirs had got nothing back.
        let lost: Vec<_> =
            it.lives.iter().filter(|life| life.lost).flat_map(|life| life.settlements.clone()).collect();
        it.lives
            .iter_mut()
            .filter(|life| !life.lost)
            .for_each(|life| life.settlements.retain(|it| !lost.contains(it)));
    }),
    ("money is conserved", |it| it.lives.last_mut().unwrap().balances[0].balance += 1),
    ("a mandate's position is the sum of its legs", |it| it.lives.last_mut().unwrap().mandates[0].net += 1),
    ("no money stays held", |it| {
        it.lives.last_mut().unwrap().holds.push(Hold { id: "left".into(), leg: 0, account: 0, amount: -1 })
    }),
    ("an escrow finishes each settlement once", |it| {
        it.lives.last_mut().unwrap().settlements[0].applied = false
    }),
    ("a ledger lists the overdrafts that a loss leaves, and no other conflict", |it| {
        it.lives.last_mut().unwrap().conflicts.push("paid twice".into())
    }),
    ("a dead letter's effect is true", |it| bury_what_was_answered(it, Effect::DidNotRun)),
    ("a dead letter's sender was told the same, and no more", |it| {
        bury_what_was_answered(it, Effect::InDoubt)
    }),
];

const STATE_LOST: Code = Code::PeerRestarted { state_lost: true };

fn bury_what_was_answered(record: &mut Record, effect: Effect) {
    for life in &mut record.lives {
        let answered = life.diary.iter().filter(|line| is_fulfilled(&line.deed));
        life.dead_letters.extend(answered.map(|line| (line.id, effect)));
    }
}

fn heard(code: Code, effect: Effect) -> Deed {
    Deed::Heard(Outcome::Rejected(code, effect))
}

fn is_fulfilled(deed: &Deed) -> bool {
    matches!(deed, Deed::Heard(Outcome::Value(_)))
}

fn lines(record: &mut Record) -> impl Iterator<Item = &mut Line> {
    record.lives.iter_mut().flat_map(|life| &mut life.diary)
}

fn line(record: &mut Record, wanted: impl Fn(&Deed) -> bool) -> &mut Line {
    lines(record).find(|line| wanted(&line.deed)).expect("every run has such a line")
}

fn erase(record: &mut Record, wanted: impl Fn(&Deed) -> bool) {
    record.lives.iter_mut().for_each(|life| life.diary.retain(|line| !wanted(&line.deed)));
}

fn replace(record: &mut Record, old: Deed, new: Deed) {
    lines(record).filter(|line| line.deed == old).for_each(|line| line.deed = new);
}

/// Swaps the runs of the first two sends of one errand.
fn swap_runs(record: &mut Record, wanted: fn(&Errand) -> bool) {
    let is_run = |line: &Line, plan: &Plan| line.id == plan.id && matches!(line.deed, Deed::Ran { .. });
    let plans =
        record.requests.iter().filter_map(|it| if let Ask::Act(plan) = &it.ask { Some(plan) } else { None });
    for errand in plans.flat_map(|plan| &plan.errands).filter(|errand| wanted(errand)) {
        let diary = &mut record.lives[errand.to].diary;
        let mut runs = errand.plans.iter().filter(|plan| plan.end == End::Return);
        let mut next = || runs.find_map(|plan| diary.iter().position(|line| is_run(line, plan)));
        if let (Some(first), Some(second)) = (next(), next()) {
            return diary.swap(first, second);
        }
    }
}

fn committed(record: &mut Record) -> &mut Request {
    let has = |request: &&mut Request| {
        request
            .outcome()
            .is_some_and(|it| matches!(&it.answer, Answer::Result(it) if it["outcome"] == "committed"))
    };
    record.requests.iter_mut().find(has).expect("every run has such a settlement")
}

fn tried(request: &mut Request, form: Form) -> &mut Try {
    request.tries.iter_mut().find(|tried| tried.form == form).expect("every key is asked about again")
}

fn doubt_a_call_that_no_copy_held(record: &mut Record) {
    let deaths = Vec::from_iter(record.faults.iter().filter_map(|fault| fault.dead_ms));
    let is_clear = |request: &&mut Request| {
        let thrown = request.outcome().filter(|tried| tried.answer.code() == Some("Threw"));
        let spans_a_death = |until_ms| deaths.iter().any(|it| (request.began_ms()..=until_ms).contains(it));
        matches!(request.ask, Ask::Act(_)) && thrown.is_some_and(|tried| !spans_a_death(tried.answered_ms))
    };
    for tried in &mut record.requests.iter_mut().find(is_clear).expect("some call throws").tries {
        if let Answer::Error(error) = &mut tried.answer {
            error.effect = Effect::InDoubt;
        }
    }
}

pub fn error(code: &str, retry: bool) -> Answer {
    let (code, effect) = (code.into(), Effect::DidNotRun);
    Answer::Error(Error { code, effect, message: String::new(), retry, state_lost: None, data: None })
}

fn saying(message: &str, answer: Answer) -> Answer {
    let Answer::Error(error) = answer else { return answer };
    Answer::Error(Error { message: message.into(), ..error })
}

/// Adds a try of a large credit with a short timeout, which its escrow drops as `busy` before its ledger has heard.
fn drop_a_try<'a>(record: &'a mut Record, why: &str) -> &'a mut Request {
    let legs = vec![Leg { account: 0, amount: 1 << 40 }];
    let ask = Ask::Settle { id: "dropped".into(), legs, early: true, timeout_ms: 500 };
    let mut request = Request { ask, glances: Vec::new(), ..committed(record).clone() };
    let (code, data) = ("Threw".into(), Some(json!({"code": "busy", "repeat": true})));
    let error =
        Error { code, effect: Effect::Ran, message: why.into(), retry: false, state_lost: None, data };
    tell_all(&mut request, &Answer::Error(error));
    record.requests.push(request);
    record.requests.last_mut().expect("it was just added")
}

/// The only fault, and a takeover, come while the try is open.
fn drop_at_a_takeover(record: &mut Record, kind: FaultKind, timeout: u64) {
    let request = drop_a_try(record, "the escrow could not measure an outage");
    let Ask::Settle { timeout_ms, .. } = &mut request.ask else { return };
    *timeout_ms = timeout;
    let (life, at_ms) = (request.life, request.began_ms());
    let kernel = record.lives[life].kernel;
    let fault = Fault { kind, kernel, from_ms: at_ms, dead_ms: None, until_ms: at_ms, put_right_ms: None };
    (record.copies, record.faults, record.takeovers) = (3, vec![fault], vec![(kernel, at_ms)]);
}

/// Replaces each result that an onlooker got in this form.
fn show(record: &mut Record, form: Form, answer: impl Fn(Value) -> Answer) {
    for glance in record.requests.iter_mut().flat_map(|it| &mut it.glances).filter(|it| it.form == form) {
        if let Answer::Result(shown) = &mut glance.answer {
            glance.answer = answer(shown.take());
        }
    }
}

fn with(field: &str, value: impl Into<Value> + Copy) -> impl Fn(Value) -> Answer {
    move |mut shown| {
        shown[field] = value.into();
        Answer::Result(shown)
    }
}

fn refund_all(record: &mut Record, reason: fn(&[Leg]) -> String) {
    for request in &mut record.requests {
        if let Ask::Settle { legs, .. } = &request.ask {
            let refund = json!({"id": "", "outcome": "refunded", "applied": true, "reason": reason(legs)});
            tell_all(request, &Answer::Result(refund));
        }
    }
}

fn tell_all(request: &mut Request, answer: &Answer) {
    request.tries.iter_mut().for_each(|tried| tried.answer = answer.clone());
}

fn refund_a_committed_settlement(record: &mut Record) {
    let refund = json!({"id": "", "outcome": "refunded", "applied": true});
    tell_all(committed(record), &Answer::Result(refund));
}
