//! Identity and collection: what the actors saw of their coins, and what was left once they had dropped them all.

use vatkeep_abi::{Code, Effect};

use super::{DECLINED, Facts};
use crate::{
    Promise::Identity,
    Verdict,
    record::{Deed, Outcome},
};

pub fn judge(facts: &Facts, verdict: &mut Verdict) {
    let record = facts.record;
    for seen in facts.lines.values().flatten() {
        let example = || format!("{seen:?}");
        // A coin can pass through any kernel, and one that is lost may have held the only claim to it.
        let may_be_broken = |name| {
            let minted_ms = facts.calls.get(&name).map_or(0, |call| call.request.began_ms());
            record.wipes().any(|wipe| wipe.from_ms <= seen.line.at_ms && minted_ms <= wipe.until_ms)
        };
        let was_declined = |name| {
            let (asker, home) = (facts.calls.get(&seen.line.id), facts.calls.get(&name));
            asker
                .zip(home)
                .is_some_and(|(asker, home)| facts.full_during(asker, home.kernel, seen.line.at_ms))
        };
        let is_broken = |outcome| {
            matches!(
                outcome,
                Outcome::Rejected(Code::PeerRestarted { state_lost: true } | Code::NoSuchObject, _)
            )
        };
        match seen.line.deed {
            Deed::Compared { name, shelved, equal, keyed } if name == shelved => {
                let same = equal && keyed == Some(name);
                verdict.require(Identity, "one object is equal, and one key, by any route", same, example);
            }
            Deed::Compared { equal, keyed, .. } => {
                verdict.require(Identity, "two objects are never equal", !equal && keyed.is_none(), example);
            }
            Deed::Asked { name, answer } => {
                let refused = answer == Outcome::Rejected(Code::OutboxFull, Effect::DidNotRun)
                    || answer == DECLINED && was_declined(name);
                let works =
                    answer == Outcome::Value(name) || refused || is_broken(answer) && may_be_broken(name);
                verdict.require(
                    Identity,
                    "a reference that was passed on reaches its object",
                    works,
                    example,
                );
            }
            // Coins' own sends, and those that pass a promise on, have no label.
            Deed::Failed(outcome) if seen.line.id == 0 => {
                let excused = is_broken(outcome) && record.any_lost_by(seen.line.at_ms)
                    || outcome == DECLINED && record.was_full(|_| true, 0, seen.line.at_ms);
                verdict.require(Identity, "an object that is held is not collected", excused, example);
            }
            _ => {}
        }
    }
    let example = || format!("{:?}", record.differences);
    verdict.require(Identity, "no audit finds a difference", record.differences.is_empty(), example);
    let after_losses = record.wipes().next().is_some();
    for (kernel, tables) in record.tables.iter().enumerate() {
        let example =
            || format!("kernel {kernel}: {:?}, {} differences", tables.rows, tables.differences_found);
        let tidy = tables.is_tidy(after_losses);
        verdict.require(Identity, "nothing is left once traffic stops, cycles included", tidy, example);
        verdict.require(Identity, "no two tables ever differ", tables.differences_found == 0, example);
        let kept = after_losses || tables.rows.dead_letters == 0;
        verdict.require(crate::Promise::GivingUp, "only a lost disk makes dead letters", kept, example);
        for peer in (0..record.kernels).filter(|peer| *peer != kernel) {
            let ours = tables.peers[peer].as_ref().map(|it| (it.exports, &it.export_digest));
            let theirs = record.tables[peer].peers[kernel].as_ref().map(|it| (it.imports, &it.import_digest));
            let example =
                || format!("kernel {kernel} exports {ours:?}, and kernel {peer} imports {theirs:?}");
            verdict.require(
                Identity,
                "every export matches an import",
                ours.is_some() && ours == theirs,
                example,
            );
        }
    }
}
