//! What a copy says about itself, to the others and to an operator.

use std::collections::BTreeSet;

use super::Running;
use crate::{
    CopyStatus, Output, Role, Status,
    core::Context,
    link::Link,
    measures::LAG_TICKS,
    members::{FOUR, PAIR, THREE, quorum},
    message::{Body, Extras, Outlook, Past, Report, Standing, Vitals},
    rejoin::Phase,
};

const LAST_RESORT: &str = "run `vatkeep stop`, `vatkeep backup FILE --yes` and `vatkeep restore FILE` at a copy whose store \
                           is intact, and start the others with empty stores";
const REFILL: &str = "If that copy's store or machine is lost, start an empty store under the same number";
const VOTED_OUT: &str = "is voted out until it has caught up. Meanwhile either of the other two comes back from a crash \
                         unaided, but it cannot stand in for either, so the kernel stops while one of them is away";

impl Running {
    pub(super) fn others(&self, context: &Context) -> BTreeSet<u64> {
        let config = &context.config;
        let unheard = self.rejoin.unheard(&self.own(context));
        let all = self.history.possible().1.into_iter().chain(config.wanted.iter().copied()).chain(unheard);
        all.filter(|&copy| copy != config.this).collect()
    }

    pub(super) fn report_to_all(&mut self, context: &mut Context) {
        self.others(context).into_iter().for_each(|copy| self.report_to(context, copy));
    }

    /// A busy leader gets its report as the answer to its next pulse, so long as those come.
    pub(super) fn report_at_tick(&mut self, context: &mut Context) {
        for copy in self.others(context) {
            let is_recent = self.links.get(&copy).is_some_and(|it| context.tick <= it.reported_at_tick + 1);
            if !(is_recent && self.has_busy_leader() && copy == self.node.raft.leader_id) {
                self.report_to(context, copy);
            }
        }
    }

    pub(super) fn report_to(&mut self, context: &mut Context, copy: u64) {
        let (store, raft, trouble) = (self.store(), &self.node.raft, self.trouble(context));
        let (link, members) = (self.links.get(&copy), self.history.possible());
        let offer = self.offer(context, copy);
        let clocks_us = link.and_then(|link| link.clocks_us);
        let vitals = Vitals {
            trouble,
            notice_taken: link.map_or(0, |link| link.notice_taken),
            leads: self.leads(),
            clock_us: context.now_us,
            echo_us: clocks_us.map(|(theirs, ours)| theirs + (context.now_us - ours)),
            commit_us: offer.map(|offer| offer.commit_us),
            silence_beats: self.watch.silences.longest_beats,
            jitter_us: self.jitter.us,
            durable: self.position(raft.raft_log.persisted),
            voters: self.history.possible_voters(),
            own_pledge: context.pledge,
            // With other members, a later process of that copy could have joined without meeting this one.
            kept_pledge: link
                .and_then(|link| link.kept_pledge)
                .filter(|kept| kept.1 == members.0)
                .map(|kept| kept.0),
        };
        let report = Report {
            term: raft.term,
            last: store.last(),
            committed: self.position(raft.raft_log.committed),
            members,
            joined: self.has_joined() && trouble.is_none(),
            original: !store.is_empty() && !store.is_copied(),
            keep_from: self.keep_from,
            vitals,
            standing: Standing {
                incarnation: self.tickets.as_ref().and_then(|tickets| tickets.incarnation),
                has_booted: self.tickets.as_ref().is_some_and(|tickets| tickets.has_booted),
                doubts_history: self.doubts_history(context),
                may_found: context.config.may_found,
                keeps_pledge: link.is_some_and(|link| link.parting.is_some()),
                incarnation_to_end: context
                    .config
                    .incarnation_to_end
                    .filter(|_| !context.is_incarnation_settled),
                owed_index: self.commits.ago(LAG_TICKS),
            },
            outlook: Some(Outlook {
                delay_us: offer.map_or(0, |offer| offer.delay_us),
                distance_us: offer.map_or(0, |offer| offer.distance_us),
                loss_ppm: offer.map_or(0, |offer| offer.loss_ppm),
                is_preferred: self.is_preferred(context),
                hears_nothing: link.is_some_and(|link| link.hears_nothing(context.tick)),
                has_four_voters: self.history.has_four_voters(),
            }),
            extras: Some(Extras { has_archive: context.config.has_archive, has_joined: self.has_joined() }),
            past: Some(Past {
                record_age: self.freshness.age(context.now_us),
                digest: self.history.guarded_since().and(store.digest_at(store.last().index)),
                has_stayed_up: context.has_stayed_up,
                stalls: self.forbearance.seen(),
                pairing: self.history.pairing(),
                absent: self.absent_voter(context),
                misses_a_voter: self.misses_a_voter(context),
            }),
            arrival: self.receiving.arrival().filter(|it| it.lineage == self.lineage).cloned(),
            vouches: self.is_as_left(context) || self.rejoin.vouches_to(copy, store.last()),
            stored_format: store.format(),
            is_calm: self.calm.told,
            expects_pulses: self.has_busy_leader(),
            clocks: super::freshness::own_clocks(context),
            lapse: self.lapse(context),
            holds_trial: self.leads() && self.is_on_trial(),
            stall_beats: self.forbearance.of_self.longest_beats,
        };
        self.send(context, copy, Body::Report(Box::new(report)));
        self.links.entry(copy).and_modify(|link| link.reported_at_tick = context.tick);
    }

    pub(super) fn redial_the_silent(&self, context: &mut Context) {
        let tick = context.tick;
        let is_silent =
            |link: &Link| link.hears_nothing(tick) || link.outlook().is_some_and(|it| it.hears_nothing);
        let silent = self.links.iter().filter(|(_, link)| is_silent(link));
        context.outputs.extend(silent.map(|(&to, _)| Output::Redial { to }));
    }

    /// At each tick.
    pub(super) fn note_commits(&mut self, context: &Context) {
        let committed = self.node.raft.raft_log.committed;
        self.commits.add(committed);
        let away = self.links.values_mut().filter(|link| !link.is_reachable(context.tick));
        away.for_each(|link| link.missed_index = committed);
    }

    /// A copy that never restarted has no rejoining to do, however far behind it has fallen.
    fn owed_index(&self) -> u64 {
        let ours = self.links.values().filter(|link| link.holds == self.lineage);
        let theirs = ours.filter_map(|link| Some(link.standing()?.owed_index));
        theirs.fold(self.commits.ago(LAG_TICKS), u64::max)
    }

    pub fn status(&self, context: &Context) -> Status {
        let (config, raft, owed) = (&context.config, &self.node.raft, self.owed_index());
        let has_caught_up = |link: &Link| {
            link.vitals().is_none_or(|vitals| vitals.durable.index >= owed.max(link.missed_index))
        };
        let committed = raft.raft_log.committed;
        let describe = |number: u64| {
            let (link, is_this) = (self.links.get(&number), number == config.this);
            let trouble = if is_this { self.trouble(context) } else { link.and_then(Link::trouble) };
            CopyStatus {
                number,
                voter: self.history.current.voters.contains(&number),
                reachable: is_this || link.is_some_and(|link| link.is_reachable(context.tick)),
                sound: if is_this {
                    self.has_joined()
                        && trouble.is_none()
                        && raft.raft_log.persisted >= owed
                        && self.store().is_whole()
                } else {
                    link.is_some_and(|link| link.is_sound(context.tick) && has_caught_up(link))
                },
                trouble,
                has_archive: match is_this {
                    true => Some(config.has_archive),
                    false => link.and_then(|link| Some(link.report.as_ref()?.extras?.has_archive)),
                },
                filling: match is_this {
                    true => self.receiving.filling(),
                    false => link.and_then(|link| Some(link.arrival()?.filling)),
                },
                behind: raft
                    .prs()
                    .get(number)
                    .filter(|_| self.leads())
                    .map(|it| committed.saturating_sub(it.matched)),
            }
        };
        let reachable = self.links.values().filter(|link| link.is_reachable(context.tick));
        let requests = reachable.filter_map(|link| link.standing()?.incarnation_to_end);
        let mut numbers = self.others(context);
        numbers.insert(config.this);
        let mut status = Status {
            this: config.this,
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
            waiting_for: self.rejoin.unheard(&self.own(context)),
            incarnation_to_end: requests.max().filter(|_| !context.is_incarnation_settled),
            is_first_log: self.lineage.is_some_and(super::lineage::is_first),
            has_stayed_up: context.has_stayed_up || self.links.values().any(Link::has_stayed_up),
            ..Status::default()
        };
        status.alarm = self.alarm(context, &status);
        status
    }

    /// The one of three copies that does not vote. A newcomer that is being filled is in the same position.
    fn voted_out(&self, status: &Status) -> Option<u64> {
        let is_pair_of_three = status.copies.len() == THREE && self.history.current.voters.len() == PAIR;
        status.copies.iter().find(|copy| is_pair_of_three && !copy.voter).map(|copy| copy.number)
    }

    /// The other voter, if a third copy is voted out.
    fn partner_of_three<'a>(&self, status: &'a Status) -> Option<&'a CopyStatus> {
        self.voted_out(status).filter(|&copy| copy != status.this)?;
        status.copies.iter().find(|copy| copy.voter && copy.number != status.this)
    }

    fn alarm(&self, context: &Context, status: &Status) -> Option<String> {
        let (wanted, also_lost) = (&context.config.wanted, self.rejoin.also_lost(&self.own(context)));
        let list = |copies: Vec<u64>| copies.iter().map(u64::to_string).collect::<Vec<_>>().join(" and ");
        let is_foreign = |copy: &u64| self.links.get(copy).is_some_and(|link| link.foreign);
        let foreign: Vec<u64> = status.copies.iter().map(|copy| copy.number).filter(is_foreign).collect();
        let is_sound_voter = |copy: &&CopyStatus| copy.sound && copy.voter;
        let sound = status.copies.iter().filter(is_sound_voter).count();
        // A newcomer must hear from every member, and cannot reach one that is not on its list.
        let is_in_the_way = |copy: &&CopyStatus| {
            let is_awaited = status.waiting_for.contains(&copy.number);
            wanted.len() >= PAIR && !wanted.contains(&copy.number) && (is_awaited || is_sound_voter(copy))
        };
        let in_the_way: Vec<u64> =
            status.copies.iter().filter(is_in_the_way).map(|copy| copy.number).collect();
        let stop_it = (!in_the_way.is_empty()).then(|| {
            format!(
                "copy {} is not on this copy's list; stop it if it is being replaced, or else correct the list",
                list(in_the_way)
            )
        });
        let (size, in_words) = match wanted.len() {
            PAIR => (PAIR, "two"),
            FOUR.. => (FOUR, "four"),
            _ => (THREE, "three"),
        };
        let is_pair = status.copies.len() == PAIR;
        let partner = self.partner_of_three(status);
        let missed_partner = partner.filter(|it| !it.reachable && status.leader.is_none());
        let is_refused = |copy: &u64| self.links.get(copy).is_some_and(|link| link.is_refused(context.tick));
        let refused: Vec<u64> = status.copies.iter().map(|copy| copy.number).filter(is_refused).collect();
        Some(if !refused.is_empty() {
            format!(
                "copy {} runs an earlier program, which cannot read this kernel's store, and takes no part; upgrade it",
                list(refused)
            )
        } else if !foreign.is_empty() {
            format!(
                "copy {} holds a different store; move aside whichever is not the kernel's",
                list(foreign)
            )
        } else if self.damaged {
            let unsound = status.copies.iter().filter(|copy| !copy.sound && copy.number != status.this);
            let unsound = list(unsound.map(|copy| copy.number).collect());
            format!(
                "it will be erased and refilled once copy {unsound} is sound. If that cannot be, {LAST_RESORT}"
            )
        } else if !also_lost.is_empty() {
            format!(
                "copy {} has lost its store too, so the one that is left may lack records that were confirmed. Bring \
                 either store back, or {LAST_RESORT}",
                list(also_lost)
            )
        } else if let Some(CopyStatus { number, .. }) = missed_partner {
            format!(
                "the third copy is voted out, so the kernel needs copy {number}, and has stopped. {REFILL}"
            )
        } else if is_pair && !status.waiting_for.is_empty() {
            format!("this copy has restarted, and needs copy {}. {REFILL}", list(status.waiting_for.clone()))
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
        } else if status.leader.is_none() && self.rejoin.forked_term == Some(self.store().last().term) {
            format!(
                "a leader went back in time, and the copies that answer cannot tell which of its records were \
                 confirmed. Bring back any that is away, or {LAST_RESORT}"
            )
        } else if let Some(copy) = self.awaited_holder(context).filter(|_| self.is_leaderless()) {
            format!(
                "copy {copy} has restarted with records that this one lacks, and the election waits for those. If this \
                 lasts, let that copy reach both others, or stop it"
            )
        } else if self.leads() && self.awaits_second_disk(context) {
            "the kernel serves once the other copies have been filled from this one. If only one can be had, list \
             just the two with `vatkeep copies set`"
                .into()
        } else if sound < size {
            let explain = |copy: &CopyStatus| match copy.trouble {
                Some(trouble) => format!("copy {}: {trouble}", copy.number),
                None if copy.reachable => format!("copy {} is catching up", copy.number),
                None => format!("copy {} is away", copy.number),
            };
            let trade =
                self.voted_out(status).map(|copy| format!(". Copy {copy} {VOTED_OUT}")).unwrap_or_default();
            let others = status.copies.iter().filter(|copy| !is_sound_voter(copy)).map(explain);
            match others.collect::<Vec<_>>().join("; ") {
                none if none.is_empty() => format!("the kernel has only {sound} of {in_words} copies"),
                some if is_pair && status.leader.is_none() => {
                    format!("the kernel needs both of its copies, and has stopped; {some}. {REFILL}")
                }
                some if sound < quorum(size) && status.leader.is_none() => format!(
                    "the kernel is down to {sound} of {in_words} copies, and has stopped; {some}. If no {} copy can be \
                     made sound, {LAST_RESORT}",
                    if size == FOUR { "third" } else { "second" }
                ),
                some => format!("the kernel is down to {sound} of {in_words} copies; {some}{trade}"),
            }
        } else {
            stop_it?
        })
    }
}
