//! Which calls ran, how often and in what order.

use std::collections::BTreeMap;

use super::{Call, DECLINED, Facts, Seen};
use crate::{
    Promise::{AtomicCranks, Backpressure, Delivery, NothingEarly, Settling},
    Verdict,
    record::{Deed, End},
};

/// Sends whose order is promised.
#[derive(PartialEq, Eq, PartialOrd, Ord, Debug)]
enum Lane {
    Stream(u64),
    Pair { from_life: usize },
    Promise { sender: u64, errand: usize },
}

/// The send that passes a promise on has no label, so one report of its decline could otherwise excuse many.
fn declines_suffice(facts: &Facts, verdict: &mut Verdict) {
    let mut unheard = BTreeMap::<_, Vec<_>>::new();
    for (&id, call) in &facts.calls {
        if let Some(to) = call.sender.and_then(|(_, _, errand)| errand.tell)
            && let Some(told) = facts.find(id, |deed| *deed == Deed::Told)
            && !facts.is_lost(told)
            && !facts.lost_during(call, to)
            && facts.find(id, |deed| matches!(deed, Deed::Overheard(_))).is_none()
        {
            unheard.entry(told.life).or_default().push(id);
        }
    }
    for (life, ids) in unheard {
        let declines =
            facts.about(0).filter(|it| (it.life, it.line.deed) == (life, Deed::Failed(DECLINED))).count();
        let example = || format!("life {life} had {declines} declines for {ids:?}");
        verdict.require(
            Settling,
            "a promise that is passed on settles there too",
            ids.len() <= declines,
            example,
        );
    }
}

pub fn judge(facts: &Facts, verdict: &mut Verdict) {
    for (id, seen) in facts.lines.iter().flat_map(|(id, lines)| lines.iter().map(move |seen| (id, seen))) {
        let example = || format!("{seen:?}");
        let failed_at_once = facts.calls.get(id).is_some_and(|call| matches!(call.plan.end, End::Fail(_)));
        let trace = match seen.line.deed {
            Deed::Ran { .. } | Deed::Compared { .. } => failed_at_once,
            deed => deed == Deed::Doomed,
        };
        verdict.require(AtomicCranks, "a crank that fails leaves no write or message", !trace, example);
        if let Deed::Refused { resumed } = seen.line.deed {
            let has_room = !resumed || facts.has_expiry(*id);
            verdict.require(Backpressure, "a call that has begun has room to finish", has_room, example);
        }
        if *id != 0 {
            verdict.require(
                Delivery,
                "only what was asked for happens",
                facts.calls.contains_key(id),
                example,
            );
        }
    }
    declines_suffice(facts, verdict);
    let mut lanes = BTreeMap::<_, Vec<_>>::new();
    for call in facts.calls.values() {
        once(facts, call, verdict);
        if let (Some(ran), Some((lane, place))) = (facts.ran(call.plan.id), lane(facts, call)) {
            lanes.entry((lane, ran.life)).or_default().push((place, ran.place, call));
        }
    }
    for ((lane, _), mut runs) in lanes {
        runs.sort_by_key(|(sent, ..)| *sent);
        let claim = match lane {
            Lane::Stream(_) => "a client's calls run in line order",
            Lane::Pair { .. } => "a vat's calls run in the order sent",
            Lane::Promise { .. } => "calls on a promise keep their order across its resolution",
        };
        for [(_, ran, first), (_, ran_next, next)] in runs.array_windows() {
            let example = || format!("{} ran after {}", facts.story(first), facts.story(next));
            verdict.require(Delivery, claim, ran < ran_next, example);
        }
    }
}

/// The call's lane, and its place there.
fn lane(facts: &Facts, call: &Call) -> Option<(Lane, u64)> {
    let Some((sender, place, errand)) = call.sender else {
        let mut admitted = call.request.calls().filter(|it| !it.answer.is_refusal());
        let (stream, line) = admitted.next()?.line?;
        return admitted.next().is_none().then_some((Lane::Stream(stream), line));
    };
    let sent = facts.find(call.plan.id, |deed| *deed == Deed::Sent)?;
    if errand.via.is_empty() {
        return Some((Lane::Pair { from_life: sent.life }, sent.place as u64));
    }
    let relays_stand = errand.via.iter().all(|kernel| !facts.lost_during(call, *kernel));
    relays_stand.then_some((Lane::Promise { sender, errand: place }, sent.place as u64))
}

fn once(facts: &Facts, call: &Call, verdict: &mut Verdict) {
    let (id, example) = (call.plan.id, || facts.story(call));
    let count = |wanted: fn(&Deed) -> bool| facts.about(id).filter(|seen| wanted(&seen.line.deed)).count();
    let (runs, ran) = (count(|deed| matches!(deed, Deed::Ran { .. })), facts.ran(id));
    if let Some(ran) = ran {
        verdict.require(Delivery, "no call runs twice", runs == 1, example);
        let at_target = facts.record.lives[ran.life].kernel == call.kernel;
        verdict.require(Delivery, "a call runs at its target", at_target, example);
    }
    let Some((sender, _, errand)) = call.sender else {
        if call.request.was_refused() {
            verdict.require(Backpressure, "a refused request never runs", runs == 0, example);
        }
        return;
    };
    let sent = facts.find(id, |deed| *deed == Deed::Sent);
    let refused = count(|deed| matches!(deed, Deed::Refused { .. }));
    if refused > 0 {
        verdict.require(Backpressure, "a refused send never runs", runs == 0, example);
    } else if runs > 0 {
        verdict.require(NothingEarly, "a send that arrives has been saved", sent.is_some(), example);
    }
    if facts.ran(sender).is_some_and(|sender| !facts.is_lost(sender)) {
        let sends = count(|deed| *deed == Deed::Sent) + refused;
        verdict.require(Delivery, "a suspended call goes on, and repeats nothing", sends == 1, example);
    }
    if sent.is_none_or(|sent| facts.is_lost(sent)) {
        return;
    }
    if errand.one_way {
        let reports = count(|deed| matches!(deed, Deed::Failed(_)));
        // A lost kernel's diary lacks its last runs. It excuses no silence about a send that cannot have succeeded.
        let may_have_run = runs > 0 || facts.lost_during(call, call.kernel);
        let told = reports == 1 || reports == 0 && may_have_run && call.plan.end == End::Return;
        verdict.require(Delivery, "a one-way send runs, or its sender is told once", told, example);
        return;
    }
    let heard = count(|deed| matches!(deed, Deed::Heard(_))) == 1;
    verdict.require(Settling, "a call's result settles once", heard, example);
    if let (Some(told), Some(to)) = (facts.find(id, |deed| *deed == Deed::Told), errand.tell)
        && !facts.lost_during(call, to)
    {
        // The send that passes it on has no label.
        let is_declined = |report: Seen| {
            (report.life, report.line.deed) == (told.life, Deed::Failed(DECLINED))
                && facts.record.was_full(|full| full == to, told.line.at_ms, report.line.at_ms)
        };
        let times = count(|deed| matches!(deed, Deed::Overheard(_)));
        let overheard = times == 1 || times == 0 && facts.about(0).any(is_declined);
        verdict.require(Settling, "a promise that is passed on settles there too", overheard, example);
    }
}
