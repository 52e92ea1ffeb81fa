//! Seeded lives of one kernel's lists, through pins, revocations, backups, new machines, earlier releases and restores.
//!
//! A restore must never bring a revoked URL back in silence. And it must give a pinned one again, unless a machine was lost
//! or release 0.7 has run since that pin.

use std::collections::{BTreeMap, BTreeSet};

use super::{Coverage, Line, encode};

#[derive(Clone, Copy, PartialEq, Default)]
enum Release {
    V0_7,
    Early0_8,
    #[default]
    This,
}

#[derive(Clone, Default)]
struct Store {
    history: Vec<u64>,
    doubts: Vec<u64>,
    live: BTreeSet<u64>,
    /// The pins that it has listed or has been told of.
    had: BTreeSet<u64>,
    release: Release,
    /// Those that are live only because an operator has kept them.
    kept: BTreeSet<u64>,
}

#[derive(Clone, Default)]
struct Machine {
    list: String,
    lines: Vec<String>,
}

struct Pin {
    boot: u64,
    doubts: Vec<u64>,
    /// No list that could have its revocation is lost.
    must_return: bool,
    /// Earlier boots that no list named any more, so that nothing can show them to be earlier.
    forgotten: Vec<u64>,
}

#[derive(Default)]
struct Life {
    seed: u64,
    drawn: u64,
    machines: Vec<Machine>,
    leader: usize,
    turn: u64,
    /// The leader knows the list of each copy.
    has_met_all: bool,
    /// No other copy was away as it began.
    has_read_all: bool,
    boots: Vec<u64>,
    store: Store,
    backups: Vec<Store>,
    pins: BTreeMap<u64, Pin>,
    revoked: BTreeSet<u64>,
    /// How many pins had to come back though their restore lacked a list, and how many restores lacked none after a loss.
    tally: [u64; 2],
    has_lost_a_machine: bool,
}

impl Life {
    fn number(&mut self) -> u64 {
        self.drawn += 1;
        let hash = blake3::hash([self.seed, self.drawn].map(u64::to_le_bytes).as_flattened());
        u64::from_le_bytes(*hash.as_bytes().first_chunk().unwrap())
    }

    fn below(&mut self, end: usize) -> usize {
        self.number() as usize % end
    }

    fn add(&mut self, to: usize, lines: &[String]) {
        let own = &mut self.machines[to].lines;
        own.extend(Vec::from_iter(lines.iter().filter(|line| !own.contains(line)).cloned()));
    }

    /// The leader lists it, and any follower may miss it.
    fn spread(&mut self, lines: impl IntoIterator<Item = Line>) {
        let lines = Vec::from_iter(lines.into_iter().map(|line| encode([line])));
        for to in 0..self.machines.len() {
            if to == self.leader || self.below(3) == 0 {
                self.add(to, &lines);
            }
        }
    }

    fn fetch(&mut self, to: usize, from: usize) {
        self.add(to, &self.machines[from].lines.clone());
    }

    fn coverage(&self) -> Coverage {
        let mut coverage = Coverage::default();
        self.machines[self.leader]
            .lines
            .iter()
            .for_each(|line| coverage.take(serde_json::from_str(line).unwrap()));
        coverage
    }

    fn has(&self, line: Line) -> bool {
        self.machines[self.leader].lines.contains(&encode([line]))
    }

    fn this_boot(&self) -> u64 {
        *self.store.history.last().unwrap()
    }

    fn meet(&mut self, is_whole: bool) {
        let mut lists = BTreeMap::new();
        for copy in 0..self.machines.len() {
            let is_met = is_whole || copy == self.leader || self.below(2) == 0;
            lists.insert(copy as u64, is_met.then(|| self.machines[copy].list.clone()));
        }
        self.has_met_all = lists.values().all(Option::is_some);
        self.turn += 1;
        self.spread([Line::Beside { boot: self.this_boot(), turn: self.turn, lists }]);
    }

    fn boot(&mut self, boot: u64, settles: Vec<u64>, is_restored: bool) {
        let (history, list) = (self.store.history.clone(), Some(self.machines[self.leader].list.clone()));
        self.store.history.push(boot);
        self.boots.push(boot);
        match self.store.release {
            Release::V0_7 => self.pins.values_mut().for_each(|pin| pin.must_return = false),
            Release::Early0_8 => self.spread([Line::Led { boot, list, settles, previous: None }]),
            Release::This => {
                let previous = history.last().copied();
                let is_whole = self.below(3) > 0;
                (0..self.machines.len()).filter(|_| is_whole).for_each(|from| self.fetch(self.leader, from));
                let ended = self.coverage().newly_ended(boot, &history);
                self.spread([Line::Led { boot, list, settles, previous }, Line::After { boot, ended }]);
                self.has_read_all = is_whole;
                let inherits = self.has_met_all && !is_restored;
                self.meet(is_whole);
                // A copy that no boot has met may have led, on a machine that is now lost.
                if !self.has_met_all && !inherits {
                    self.pins.values_mut().for_each(|pin| pin.must_return = false);
                }
            }
        }
        // A brief boot takes no census.
        if is_restored || self.below(3) > 0 {
            if history.last().is_some_and(|last| !self.has(Line::Listed(*last))) {
                self.spread([Line::Follows { boot, ends: history.iter().map(|boot| (*boot, 0)).collect() }]);
            }
            self.spread([Line::Listed(boot)]);
        }
    }

    fn new_machine(&mut self, copy: usize) {
        let (process, list) = (self.number(), self.number().to_string());
        // It may be given an old copy of its list, as after a move.
        let kept = self.below(self.machines[copy].lines.len() + 1);
        self.machines[copy].lines.truncate(kept);
        self.machines[copy].list = list.clone();
        // An early 0.8 relies on each copy's having heard of the others.
        let line = [encode([Line::KeptBy { process, list }])];
        let several = if self.machines.len() > 1 { self.machines.len() } else { 0 };
        (0..several).for_each(|to| {
            if to == copy || self.store.release != Release::This {
                self.add(to, &line);
            }
        });
    }

    fn lose_machine(&mut self, copy: usize) {
        self.new_machine(copy);
        (self.has_lost_a_machine, self.has_met_all) = (true, false);
        self.pins.values_mut().for_each(|pin| pin.must_return = false);
    }

    fn fail_over(&mut self) {
        self.leader = self.below(self.machines.len());
        let boot = self.number();
        self.boot(boot, Vec::new(), false);
    }

    fn restore(&mut self) {
        let (backup, boot) = (self.below(self.backups.len()), self.number());
        (self.store, self.leader) = (self.backups[backup].clone(), self.below(self.machines.len()));
        (0..self.machines.len()).for_each(|from| self.fetch(self.leader, from));
        if self.store.release == Release::V0_7 && self.below(3) == 0 {
            return self.boot(boot, Vec::new(), true);
        }
        self.store.release = Release::This;
        let (mut coverage, history) = (self.coverage(), self.store.history.clone());
        let unlisted = coverage.unlisted(&history, &self.machines.iter().map(|it| it.list.clone()).collect());
        coverage.take(Line::Lacked(boot, unlisted.clone()));
        self.tally[1] += u64::from(unlisted.is_empty() && self.has_lost_a_machine);

        let listed =
            BTreeSet::from_iter(self.revoked.iter().copied().filter(|url| self.has(revocation(*url))));
        self.store.live = &self.store.live - &listed;
        if unlisted.is_empty() {
            let back = &(&self.store.live & &self.revoked) - &self.store.kept;
            assert!(back.is_empty(), "seed {}: a revoked URL works, and none is suspended", self.seed);
        } else {
            self.store.doubts.push(boot);
            self.store.kept = self.store.live.clone();
        }
        for (&url, pin) in &self.pins {
            let standing = coverage.standing(Some(pin.boot), &history);
            let is_new = self.has(deed(url)) && !self.store.had.contains(&url);
            self.store.had.extend((is_new && !standing.is_void).then_some(url));
            if !is_new || listed.contains(&url) {
                continue;
            }
            let is_harmless = |doubt| pin.doubts.contains(doubt) || standing.excused.contains(doubt);
            if !standing.is_void && self.store.doubts.iter().all(is_harmless) {
                assert!(!self.revoked.contains(&url), "seed {}: a revoked URL is given again", self.seed);
                self.store.live.insert(url);
                self.tally[0] += u64::from(!unlisted.is_empty());
            } else {
                let must_return = pin.must_return
                    && !pin.forgotten.iter().any(|boot| history.contains(boot) || unlisted.contains(boot));
                assert!(!must_return, "seed {}: a pinned URL has died", self.seed);
            }
        }
        self.boot(boot, unlisted, true);
    }

    fn step(&mut self) {
        let (copy, other) = (self.below(self.machines.len()), self.below(self.machines.len()));
        match self.below(12) {
            0 | 1 => self.fail_over(),
            2 => self.backups.push(self.store.clone()),
            3 => self.fetch(copy, other),
            4 if self.below(2) == 0 => {
                self.lose_machine(copy);
                if copy == self.leader {
                    self.fail_over();
                } else if self.store.release == Release::This && self.below(2) == 0 {
                    self.meet(true);
                }
            }
            5 if self.store.release != Release::This => {
                let is_early = self.store.release == Release::V0_7 && self.below(2) == 0;
                self.store.release =
                    if is_early && self.pins.is_empty() { Release::Early0_8 } else { Release::This };
                self.fail_over();
            }
            6 | 7 if self.store.release == Release::This => {
                let (url, doubts) = (self.number(), self.store.doubts.clone());
                let text = self.machines[self.leader].lines.concat();
                let forgotten =
                    self.boots.iter().copied().filter(|boot| !text.contains(&boot.to_string())).collect();
                self.pins.insert(
                    url,
                    Pin {
                        boot: self.this_boot(),
                        doubts,
                        forgotten,
                        must_return: self.has_met_all && self.has_read_all,
                    },
                );
                self.store.live.insert(url);
                self.store.had.insert(url);
                self.spread([deed(url)]);
            }
            8 if self.store.release == Release::V0_7 => {
                // It withdraws the operator who made any URL, and loses that line. Its boot is listed, or no one could know.
                let unknown = Vec::from_iter(self.pins.keys().copied());
                if let Some(&url) = unknown.get(self.below(unknown.len() + 1)) {
                    self.revoked.insert(url);
                    let line = [encode([Line::Listed(self.this_boot())])];
                    (0..self.machines.len()).for_each(|to| self.add(to, &line));
                }
            }
            8 | 9 if !self.store.live.is_empty() => {
                let nth = self.below(self.store.live.len());
                let url = *self.store.live.iter().nth(nth).unwrap();
                self.store.live.remove(&url);
                self.revoked.insert(url);
                self.spread([revocation(url)]);
            }
            10 => self.restore(),
            _ => {}
        }
    }
}

fn deed(url: u64) -> Line {
    Line::Deed(url.to_string())
}

fn revocation(url: u64) -> Line {
    Line::Revoked(vec![super::UrlId(url)])
}

#[test]
fn a_pinned_url_outlives_a_restore_unless_a_list_that_could_have_its_revocation_is_lost() {
    let mut tally = [0; 2];
    for seed in 0..3000 {
        let copies = [1, 3, 3][seed as usize % 3];
        let mut life = Life { seed, machines: vec![Machine::default(); copies], ..Life::default() };
        life.store.release = [Release::V0_7, Release::Early0_8, Release::This][life.below(3)];
        (0..copies).for_each(|copy| life.new_machine(copy));
        life.fail_over();
        life.backups.push(life.store.clone());
        (0..50).for_each(|_| life.step());
        tally = [0, 1].map(|nth| tally[nth] + life.tally[nth]);
    }
    assert!(tally.iter().all(|count| *count > 100), "{tally:?}");
}
