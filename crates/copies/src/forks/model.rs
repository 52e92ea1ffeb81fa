//! Visits every state of a small log, beside one copy that goes back to any state that it has had, any number of times.
//!
//! That copy, number 0, needs no state: it acknowledges everything, votes for everyone, stands with any log that was ever
//! written, and as a leader writes every branch. Whatever a leader has sent may arrive at any later time, or never. After
//! the terms that are played, each state is tried with one more election. Set `FORK_MODEL_TERMS=3` for a longer run.

use foldhash::HashSet;

use super::*;

const FORGETFUL: usize = 0;
const MOST_TERMS: usize = 3;
/// By term.
const MOST_ENTRIES: [usize; MOST_TERMS + 1] = [0, 2, 1, 1];

/// Four bits an entry, the last lowest: its term, and one of two values.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log(u16);

impl Log {
    fn len(self) -> u32 {
        (u16::BITS - self.0.leading_zeros()).div_ceil(4)
    }

    fn term(self) -> usize {
        usize::from(self.0 & 0xf) >> 1
    }

    fn last(self) -> Position {
        Position { index: self.len().into(), term: self.term() as u64 }
    }

    fn with(self, term: usize, value: u16) -> Self {
        Self(self.0 << 4 | (term as u16) << 1 | value)
    }

    fn first(self, entries: u32) -> Self {
        Self(self.0.unbounded_shr(4 * self.len().saturating_sub(entries)))
    }

    fn holds(self, other: Self) -> bool {
        self.first(other.len()) == other
    }

    fn without_values(self) -> Self {
        Self(self.0 & 0xeeee)
    }

    fn beside(self, other: Self) -> Likeness {
        match self.holds(other) {
            true => Likeness::Same,
            false if self.len() < other.len() => Likeness::Absent,
            false => Likeness::Differs,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Debug)]
enum Without {
    Nothing,
    DigestsOfEntries,
    KeepingALeadersEntries,
    ProofsForReads,
    WeighingVotes,
    Witnesses,
    RivalsVotes,
}

/// One that forgets nothing.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Sound {
    term: u8,
    log: Log,
    /// By term: for whom, and with what log.
    votes: [Option<(u8, Log)>; MOST_TERMS + 1],
    acknowledged: [Log; MOST_TERMS + 1],
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    /// Copy 1 is the first.
    sound: [Sound; 4],
    confirmed: Log,
}

struct Model {
    copies: usize,
    without: Without,
    /// By term, from 1.
    candidates: Vec<&'static [usize]>,
}

/// Every log that a leader has had, and which copy that was.
type Written = Vec<(Log, usize)>;

impl Model {
    /// `forker` is the copy that has forked the last term of `log`, if any has.
    fn wins(&self, log: Log, votes: impl Iterator<Item = (usize, Log)>, forker: Option<usize>) -> bool {
        let (mut agreeing, mut witnesses, mut rivals) = (0, 0, 0);
        for (voter, theirs) in votes {
            let likeness = match self.without {
                Without::WeighingVotes => log.without_values().beside(theirs.without_values()),
                _ => log.beside(theirs),
            };
            let vote = weigh(log.last(), 0, theirs.last(), likeness);
            let is_witness = Some(voter) != forker || self.without == Without::Witnesses;
            agreeing += usize::from(vote == Vote::Agrees);
            witnesses += usize::from(vote == Vote::Agrees && is_witness);
            rivals += usize::from(vote == Vote::Rival && self.without != Without::RivalsVotes);
        }
        let counted = if rivals_count(self.copies, witnesses, forker.is_some()) { rivals } else { 0 };
        agreeing + counted >= quorum(self.copies)
    }

    fn sound<'a>(&self, state: &'a State) -> impl Iterator<Item = (usize, &'a Sound)> + Clone + use<'a> {
        (1..self.copies).zip(&state.sound)
    }

    /// The logs with which this candidate wins, given the sound copies' votes for it.
    fn winning(
        &self,
        candidate: usize,
        votes: impl Iterator<Item = (usize, Log)> + Clone,
        written: &Written,
    ) -> Vec<Log> {
        let mut logs: Vec<Log> = match candidate {
            FORGETFUL => written.iter().map(|it| it.0).chain([Log::default()]).collect(),
            _ => votes.clone().filter(|vote| vote.0 == candidate).map(|vote| vote.1).collect(),
        };
        logs.retain(|&log| {
            let forker = written.iter().find(|it| it.0.term() == log.term() && it.1 == FORGETFUL);
            self.wins(log, votes.clone().chain([(FORGETFUL, Log::default())]), forker.map(|it| it.1))
        });
        logs
    }

    fn written(&self, state: &State) -> Written {
        let mut written = Written::new();
        for (term, candidates) in (1..).zip(&self.candidates) {
            let earlier = written.clone();
            for &candidate in *candidates {
                let votes = self.sound(state).filter_map(|(number, copy)| {
                    copy.votes[term]
                        .filter(|vote| usize::from(vote.0) == candidate)
                        .map(|vote| (number, vote.1))
                });
                let mut logs = self.winning(candidate, votes, &earlier);
                for _ in 0..MOST_ENTRIES[term] {
                    let values = || 0..=u16::from(candidate == FORGETFUL);
                    logs = logs.iter().flat_map(|log| values().map(|value| log.with(term, value))).collect();
                    written.extend(logs.iter().map(|&log| (log, candidate)));
                }
            }
        }
        written
    }

    /// The copy is sent the start of its leader's log.
    fn take(&self, mut copy: Sound, sent: Log) -> Sound {
        let term = usize::from(copy.term);
        let seems_held = copy.log.holds(sent)
            || (self.without == Without::DigestsOfEntries
                && copy.log.without_values().holds(sent.without_values()));
        if !seems_held {
            if !sent.holds(copy.log)
                && copy.log.term() == term
                && self.without != Without::KeepingALeadersEntries
            {
                return copy;
            }
            copy.log = sent;
        }
        if sent.term() == term && !copy.acknowledged[term].holds(sent) {
            copy.acknowledged[term] = sent;
        }
        copy
    }

    fn is_quorum(&self, state: &State, helps: impl Fn(&Sound) -> bool) -> bool {
        1 + self.sound(state).filter(|(_, copy)| helps(copy)).count() >= quorum(self.copies)
    }

    fn judge(&self, state: &State, written: &Written) -> Result<(), &'static str> {
        let votes = self.sound(state).map(|(number, copy)| (number, copy.log));
        let mut winners =
            (0..self.copies).flat_map(|candidate| self.winning(candidate, votes.clone(), written));
        if winners.any(|log| !log.holds(state.confirmed)) {
            return Err("a leader lacks a confirmed record");
        }
        for &(log, leader) in written.iter().filter(|it| !it.0.holds(state.confirmed)) {
            let is_caught = |copy: &Sound| {
                let is_looked_for = leader != FORGETFUL || self.without != Without::ProofsForReads;
                is_looked_for && copy.log.term() == log.term() && log.beside(copy.log).is_lacking()
            };
            if self.is_quorum(state, |copy| usize::from(copy.term) == log.term() && !is_caught(copy)) {
                return Err("a read is stale");
            }
        }
        Ok(())
    }

    fn successors(&self, state: &State, written: &Written) -> Result<Vec<State>, &'static str> {
        let mut successors = Vec::new();
        for (number, &copy) in self.sound(state) {
            let mut changed = Vec::new();
            for (term, candidates) in (1..).zip(&self.candidates).skip(copy.term.into()) {
                for &candidate in *candidates {
                    let mut voter = Sound { term, ..copy };
                    voter.votes[usize::from(term)] = Some((candidate as u8, copy.log));
                    changed.push(voter);
                }
            }
            for (log, _) in written.iter().filter(|it| it.0.term() == usize::from(copy.term)) {
                changed.extend((1..=log.len()).map(|entries| self.take(copy, log.first(entries))));
            }
            changed.sort_unstable();
            changed.dedup();
            for after in changed.into_iter().filter(|after| *after != copy) {
                let (mut next, term) = (*state, usize::from(after.term));
                next.sound[number - 1] = after;
                let starts =
                    (1..=after.acknowledged[term].len()).map(|it| after.acknowledged[term].first(it));
                for log in starts.filter(|log| log.term() == term && !state.confirmed.holds(*log)) {
                    if self.is_quorum(&next, |copy| copy.acknowledged[term].holds(log)) {
                        let follows = Some(log).filter(|log| log.holds(next.confirmed));
                        next.confirmed = follows.ok_or("two histories are confirmed")?;
                    }
                }
                successors.push(next);
            }
        }
        Ok(successors)
    }

    /// Returns how many states there are.
    fn explore(&self) -> Result<usize, &'static str> {
        // Copies that never stand differ only in their numbers.
        let alike = self.candidates.concat().into_iter().max().unwrap_or(0)..self.copies - 1;
        let (mut seen, mut unvisited) = (HashSet::default(), vec![State::default()]);
        while let Some(state) = unvisited.pop() {
            let written = self.written(&state);
            self.judge(&state, &written)?;
            for mut next in self.successors(&state, &written)? {
                next.sound[alike.clone()].sort_unstable();
                if seen.insert(next) {
                    unvisited.push(next);
                }
            }
        }
        Ok(seen.len())
    }
}

/// With each choice of a candidate for each term, and then with two in one term.
fn check(copies: usize, without: Without) -> Result<usize, &'static str> {
    let choices: [&[&[usize]]; MOST_TERMS] = [&[&[0], &[1]], &[&[2], &[1], &[0]], &[&[2], &[1], &[0]]];
    let terms = std::env::var("FORK_MODEL_TERMS").map_or(2, |terms| terms.parse().unwrap());
    let mut plays = vec![Vec::new()];
    for choices in &choices[..terms] {
        plays = plays.iter().flat_map(|play| choices.iter().map(|&it| [&play[..], &[it]].concat())).collect();
    }
    plays.extend([vec![&[0, 1][..]], vec![&[1], &[0, 1]], vec![&[0], &[1, 2]]]);
    plays.into_iter().map(|candidates| Model { copies, without, candidates }.explore()).sum()
}

#[test]
fn four_copies_lose_nothing_and_answer_no_stale_read() {
    let states = check(4, Without::Nothing).unwrap();
    println!("{states} states");
    assert!(states > 100_000);
}

#[test]
fn three_copies_lose_a_record_and_so_do_five() {
    for copies in [3, 5] {
        assert_eq!(check(copies, Without::Nothing), Err("a leader lacks a confirmed record"));
    }
}

#[test]
fn four_copies_need_each_rule() {
    use Without::*;
    for without in [DigestsOfEntries, KeepingALeadersEntries, ProofsForReads, WeighingVotes, Witnesses] {
        println!("without {without:?}, {}", check(4, without).unwrap_err());
    }
}

#[test]
fn four_copies_on_two_branches_can_elect_one_but_not_without_the_rivals_votes() {
    let root = Log::default().with(1, 0);
    let branch = |value| [root.with(1, value), root.with(1, value).with(1, 0)];
    let logs = [[Log::default(), root], branch(0), branch(1)].concat();
    let is_ever_stuck = |without| {
        let model = Model { copies: 4, without, candidates: Vec::new() };
        (0..logs.len().pow(4)).any(|choice| {
            let held = [0, 1, 2, 3].map(|copy| logs[choice / logs.len().pow(copy) % logs.len()]);
            !held.into_iter().any(|log| {
                let votes = held.into_iter().enumerate().filter(|&(_, its)| its == log || !its.holds(log));
                model.wins(log, votes, Some(FORGETFUL))
            })
        })
    };
    assert_eq!([Without::Nothing, Without::RivalsVotes].map(is_ever_stuck), [false, true]);
}
