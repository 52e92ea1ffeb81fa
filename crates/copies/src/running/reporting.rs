//! What a copy says about itself, to the others and to an operator.

use std::collections::BTreeSet;

use super::Running;
use crate::{
    CopyStatus, Role, Status,
    core::Context,
    link::Link,
    message::{Body, Report, Vitals},
    rejoin::Phase,
};

impl Running {
    pub(super) fn others(&self, context: &Context) -> BTreeSet<u64> {
        let config = &context.config;
        let unheard = self.rejoin.waiting_for(config.this, &config.wanted, self.history.possible());
        let all = self.history.possible().1.into_iter().chain(config.wanted.iter().copied()).chain(unheard);
        all.filter(|&copy| copy != config.this).collect()
    }

    pub(super) fn report_to_all(&mut self, context: &mut Context) {
        self.others(context).into_iter().for_each(|copy| self.report_to(context, copy));
    }

    pub(super) fn report_to(&mut self, context: &mut Context, copy: u64) {
        let (store, raft, trouble) = (self.store(), &self.node.raft, self.trouble(context));
        let notice_taken = self.links.get(&copy).map_or(0, |link| link.notice_taken);
        let report = Report {
            term: raft.term,
            last: store.last(),
            committed: self.position(raft.raft_log.committed),
            members: self.history.possible(),
            joined: self.has_joined() && trouble.is_none(),
            original: !store.is_empty() && !store.is_copied(),
            keep_from: self.keep_from,
            vitals: Some(Vitals { trouble, notice_taken }),
        };
        self.send(context, copy, Body::Report(report));
    }

    pub fn status(&self, context: &Context) -> Status {
        let (config, raft) = (&context.config, &self.node.raft);
        let committed = raft.raft_log.committed;
        let describe = |number: u64| {
            let (link, is_this) = (self.links.get(&number), number == config.this);
            let trouble = if is_this { self.trouble(context) } else { link.and_then(Link::trouble) };
            CopyStatus {
                number,
                voter: self.history.current.voters.contains(&number),
                reachable: is_this || link.is_some_and(|link| link.is_reachable(context.tick)),
                sound: if is_this {
                    self.has_joined() && trouble.is_none()
                } else {
                    link.is_some_and(|link| link.is_sound(context.tick))
                },
                trouble,
                behind: raft
                    .prs()
                    .get(number)
                    .filter(|_| self.leads())
                    .map(|it| committed.saturating_sub(it.matched)),
            }
        };
        let mut numbers = self.others(context);
        numbers.insert(config.this);
        let mut status = Status {
            role: match self.rejoin.phase {
                _ if self.damaged => Role::Down,
                Phase::Joined if self.leads() => Role::Leader,
                Phase::Joined => Role::Follower,
                _ => Role::Rejoining,
            },
            leader: Some(raft.leader_id).filter(|&leader| leader != raft::INVALID_ID),
            term: raft.term,
            last_index: raft.raft_log.last_index(),
            committed_index: committed,
            copies: numbers.into_iter().map(describe).collect(),
            waiting_for: self.rejoin.waiting_for(config.this, &config.wanted, self.history.possible()),
            ..Status::default()
        };
        status.alarm = self.alarm(&status, &config.wanted);
        status
    }

    fn alarm(&self, status: &Status, wanted: &[u64]) -> Option<String> {
        let list = |copies: Vec<u64>| copies.iter().map(u64::to_string).collect::<Vec<_>>().join(" and ");
        let foreign: Vec<u64> =
            self.links.iter().filter(|(_, link)| link.foreign).map(|(&copy, _)| copy).collect();
        let is_sound_voter = |copy: &&CopyStatus| copy.sound && copy.voter;
        let sound = status.copies.iter().filter(is_sound_voter).count();
        // A newcomer must hear from every member, and cannot reach one that is not on its list.
        let is_in_the_way = |copy: &&CopyStatus| {
            let is_awaited = status.waiting_for.contains(&copy.number);
            wanted.len() >= 3 && !wanted.contains(&copy.number) && (is_awaited || is_sound_voter(copy))
        };
        let in_the_way: Vec<u64> =
            status.copies.iter().filter(is_in_the_way).map(|copy| copy.number).collect();
        let stop_it = (!in_the_way.is_empty()).then(|| {
            format!(
                "copy {} is not on this copy's list; stop it if it is being replaced, or else correct the list",
                list(in_the_way)
            )
        });
        Some(if !foreign.is_empty() {
            format!(
                "copy {} holds a different store; move aside whichever is not the kernel's",
                list(foreign)
            )
        } else if !status.waiting_for.is_empty() {
            format!(
                "this copy has restarted and cannot rejoin until copy {} answers; if that one is gone and this \
                 disk is intact, override the wait{}",
                list(status.waiting_for.clone()),
                stop_it.map(|text| format!(" ({text})")).unwrap_or_default()
            )
        } else if self.lineage.is_none() {
            "no copy has the kernel's store, or two have different ones; restore one, or start a new incarnation".into()
        } else if self.receiving.is_open() {
            "this copy is receiving a checkpoint".into()
        } else if sound < 3 {
            let explain = |copy: &CopyStatus| match copy.trouble {
                Some(trouble) => format!("copy {}: {trouble}", copy.number),
                None if copy.reachable => format!("copy {} is catching up", copy.number),
                None => format!("copy {} is away", copy.number),
            };
            let others = status.copies.iter().filter(|copy| !is_sound_voter(copy)).map(explain);
            match others.collect::<Vec<_>>().join("; ") {
                none if none.is_empty() => format!("the kernel has only {sound} of three copies"),
                some => format!("the kernel is down to {sound} of three copies; {some}"),
            }
        } else {
            stop_it?
        })
    }
}
