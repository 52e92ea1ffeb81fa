//! Everything that can happen next: clients, timers, the network, operators and losses.

use std::collections::HashMap;

use crate::{
    beside::Errand,
    protocol::{Model, Rule},
    scenarios::Mode,
    state::{Record::*, *},
};

#[derive(Clone, Copy, PartialEq)]
pub enum Action {
    Submit {
        slot: usize,
        t: usize,
    },
    /// A timeout, or a `when` that settles.
    Decide {
        slot: usize,
        t: usize,
        end: Record,
    },
    Errand {
        slot: usize,
        t: usize,
        ledger: usize,
        errand: Errand,
    },
    Greet {
        slot: usize,
        to: usize,
    },
    Deliver(Stream),
    /// The absent party is up again.
    Return,
    /// A window passes, so that the directory refuses every store that lacks this try's end.
    Age(usize),
    Prune {
        slot: usize,
        t: usize,
    },
    Connect {
        escrow: usize,
        ledger: usize,
    },
    /// The process answers a restored directory.
    Answer(usize),
    LoseDirectory,
    /// The party comes back on any store that it ever had. The old process may run on.
    Lose {
        party: usize,
        store: Store,
        runs_on: bool,
    },
}

/// Numbers each set of stores, so that a state need hold only the number.
pub struct Backups {
    sets: Vec<Vec<Store>>,
    numbers: HashMap<Vec<Store>, u32>,
    grown: HashMap<([u8; 4], Store), u32>,
}

impl Backups {
    pub fn new() -> Self {
        Self { sets: vec![Vec::new()], numbers: HashMap::new(), grown: HashMap::new() }
    }

    fn get(&self, number: [u8; 4]) -> &[Store] {
        &self.sets[u32::from_le_bytes(number) as usize]
    }

    fn only(&mut self, number: [u8; 4], stays: impl Fn(&Store) -> bool) -> [u8; 4] {
        let stores = Vec::from_iter(self.get(number).iter().copied().filter(stays));
        stores.into_iter().fold([0; 4], |set, it| self.add(set, it))
    }

    fn add(&mut self, number: [u8; 4], store: Store) -> [u8; 4] {
        if let Some(known) = self.grown.get(&(number, store)) {
            return known.to_le_bytes();
        }
        let mut set = self.get(number).to_vec();
        if let Err(at) = set.binary_search(&store) {
            set.insert(at, store);
        }
        let grown = *self.numbers.entry(set).or_insert_with_key(|set| {
            self.sets.push(set.clone());
            self.sets.len() as u32 - 1
        });
        self.grown.insert((number, store), grown);
        grown.to_le_bytes()
    }
}

impl Model<'_> {
    /// Every party is open in epoch 1. Its oldest backup is an empty store.
    pub fn start(&self, backups: &mut Backups) -> World {
        let mut w = World::empty();
        (w.directory.ties, w.directory.epochs) = (self.first_ties(), [1; PARTIES]);
        for (party, all) in w.directory.ties.into_iter().enumerate() {
            let known = std::array::from_fn(|it| all.has(it) as u8);
            let process = Process { name: party as u8, epoch: 1, known, open: true, ..Process::default() };
            w.slots[party] = Process { gave: all, got: all, ..process };
            w.ghost.backups[party] = backups.add([0; 4], Store::default());
        }
        w
    }

    pub fn first_ties(&self) -> [Set; PARTIES] {
        let mut ties = [Set::default(); PARTIES];
        for &(escrow, ledger) in self.scenario.ties {
            ties[escrow].add(ledger);
            ties[ledger].add(escrow);
        }
        ties
    }

    /// The ledger that must be lost next, since the escrow at its kernel just was.
    pub fn half_lost(&self, w: &World) -> Option<usize> {
        self.scenario.kernels.iter().find(|it| w.slots[it.0].epoch > w.slots[it.1].epoch).map(|it| it.1)
    }

    pub fn actions(&self, w: &World, backups: &Backups, out: &mut Vec<Action>) {
        let first = out.len();
        let next = (0..self.scenario.requests.len()).find(|&t| w.tries[t].epoch == 0);
        for (slot, me) in w.slots.iter().enumerate().filter(|(_, it)| it.epoch != 0) {
            for (to, other) in w.slots.iter().enumerate().filter(|_| !w.is_crowded()) {
                // A greeting may reach any process of a counterparty, unless its sender knows that one to be replaced.
                let known = me.known[other.name as usize];
                let is_due = known != 0 && other.epoch >= known && me.epoch > other.known[me.name as usize];
                let stream = ([me.name, me.epoch], [other.name, other.epoch], true);
                if is_due && !other.is_asking && !w.messages().iter().any(|it| it.stream() == stream) {
                    out.push(Action::Greet { slot, to });
                }
            }
            if w.directory.unheard.has(me.name as usize) {
                out.push(Action::Answer(slot));
            }
            if me.is_recovered() || !self.keeps(Rule::RecoveryStopsPruning) {
                out.extend(
                    w.aged.iter().filter(|&t| me.store.get(t) > Held).map(|t| Action::Prune { slot, t }),
                );
            }
            if is_ledger(me.name as usize) || !me.open {
                continue;
            }
            if let Some(t) =
                next.filter(|&t| me.gave.covers(self.ledgers(t)) && !self.is_too_old(me.store, t))
                && self.scenario.requests[t].at.contains(&(me.name as usize))
            {
                out.push(Action::Submit { slot, t });
            }
            for t in 0..TRIES {
                let due = |ledger| {
                    Some(Action::Errand { slot, t, ledger, errand: self.errand(w, slot, t, ledger)? })
                };
                out.extend(self.keepers(me.name, t).iter().filter_map(due));
            }
            for t in (0..TRIES).filter(|&t| me.store.records[t] == Held && !me.doubts.has(t)) {
                out.push(Action::Decide { slot, t, end: Refunded });
                if me.yes[t] == self.ledgers(t) {
                    out.push(Action::Decide { slot, t, end: Committed });
                }
            }
        }
        for queue in w.messages().chunk_by(|a, b| a.stream() == b.stream()) {
            out.push(Action::Deliver(queue[0].stream()));
        }
        for &(escrow, ledger) in self.scenario.later_ties {
            if w.slots[escrow].known[ledger] == 0 && !w.slots[escrow].is_asking && !w.slots[ledger].is_asking
            {
                out.push(Action::Connect { escrow, ledger });
            }
        }
        for t in (0..TRIES).filter(|&t| self.scenario.prunes && !w.aged.has(t)) {
            let has_end = |party: usize| w.slots[party].store.records[t] > Held;
            let escrow = w.tries[t].escrow as usize;
            // A ledger that never held it keeps no record of a drop.
            let never_held = |ledger: usize| {
                w.slots[ledger].store.records[t] == Nothing
                    && w.slots[escrow].store.records[t] != Committed
                    && w.slots[ledger].is_recovered()
                    && w.messages().iter().all(|it| it.to[0] as usize != ledger)
            };
            if has_end(escrow) && self.ledgers(t).iter().all(|it| has_end(it) || never_held(it)) {
                out.push(Action::Age(t));
            }
        }
        if w.ghost.is_down {
            out.push(Action::Return);
            let is_up = |party: usize| !self.scenario.absent.contains(&party);
            let can_be = |action: &Action| match *action {
                Action::Submit { slot, .. } | Action::Decide { slot, .. } => is_up(slot),
                Action::Greet { slot, to } | Action::Errand { slot, ledger: to, .. } => {
                    is_up(slot) && is_up(to)
                }
                Action::Deliver((from, to, _)) => is_up(from[0] as usize) && is_up(to[0] as usize),
                _ => true,
            };
            let listed = out.split_off(first);
            out.extend(listed.into_iter().filter(can_be));
        }
        let is_calm = w.slots[..PARTIES].iter().all(Process::is_recovered) && w.directory.unheard.is_empty();
        let must_wait = self.scenario.in_turn && !is_calm;
        if w.ghost.directory_losses < self.scenario.directory_losses && !must_wait {
            out.push(Action::LoseDirectory);
        }
        let victims = if let Some(ledger) = self.half_lost(w) {
            out.truncate(first);
            Set::of([ledger])
        } else if must_wait {
            Set::default()
        } else {
            Set::of(
                self.scenario
                    .losses
                    .get(w.ghost.losses as usize)
                    .copied()
                    .unwrap_or_default()
                    .iter()
                    .copied(),
            )
        };
        let has_room = w.slots[PARTIES..][..self.scenario.run_on].iter().any(|it| it.epoch == 0);
        for party in victims.iter() {
            let [own, spared] = [w.ghost.backups[party], w.ghost.spared[party]].map(|it| backups.get(it));
            for &store in own.iter().chain(spared.iter().filter(|it| !own.contains(it))) {
                if self.scenario.moves && store != w.slots[party].store {
                    continue;
                }
                out.push(Action::Lose { party, store, runs_on: false });
                if has_room {
                    out.push(Action::Lose { party, store, runs_on: true });
                }
            }
        }
    }

    pub fn apply(&self, before: &World, action: Action, backups: &mut Backups) -> World {
        let mut w = *before;
        match action {
            Action::Submit { slot, t } => self.begin(&mut w, slot, t),
            Action::Decide { slot, t, end } => self.decide(&mut w, slot, t, end),
            Action::Errand { slot, t, ledger, errand } => self.run_errand(&mut w, slot, t, ledger, errand),
            Action::Greet { slot, to } => self.greet(&mut w, slot, to),
            Action::Deliver(stream @ (_, to, _)) => {
                let message = w.take(w.messages().iter().position(|it| it.stream() == stream).unwrap());
                let slot = w.slot_of(to).unwrap();
                self.deliver(&mut w, slot, message);
                self.advance(&mut w, slot);
            }
            Action::Connect { escrow, ledger } => {
                for (slot, other) in [(escrow, ledger), (ledger, escrow)] {
                    w.directory.ties[slot].add(other);
                    if w.ghost.directory_losses > 0
                        && !w.directory.heard.has(slot)
                        && self.keeps(Rule::CallerJoinsRollCall)
                    {
                        w.directory.unheard.add(slot);
                    }
                    w.slots[slot].learn(other, before.slots[other].epoch);
                }
                self.advance(&mut w, ledger);
            }
            Action::Answer(slot) => self.answer_roll_call(&mut w, slot),
            Action::LoseDirectory => self.lose_directory(&mut w),
            Action::Age(t) => self.age(&mut w, t, backups),
            Action::Prune { slot, t } => w.slots[slot].store.pruned.add(t),
            Action::Return => w.ghost.is_down = false,
            Action::Lose { party, store, runs_on } => self.lose(&mut w, party, store, runs_on, backups),
        }
        self.sweep(&mut w);
        w.ghost = self.observe(&w, before, matches!(action, Action::Lose { .. }));
        let to_come = &self.scenario.losses[w.ghost.losses as usize..];
        let is_listed = |party: usize| to_come.iter().any(|victims| victims.contains(&party));
        let sources = if self.keeps(Rule::DirectoryHasBranches) { PARTIES } else { SLOTS };
        for slot in (0..sources).filter(|&slot| before.slots[slot].epoch != 0) {
            let (party, store) = (before.slots[slot].name as usize, w.slots[slot].store);
            let goes_too = self.scenario.kernels.iter().any(|it| it.1 == party && is_listed(it.0));
            if !(is_listed(party) || goes_too || self.half_lost(&w) == Some(party)) {
                (w.ghost.backups[party], w.ghost.spared[party]) = Default::default();
                w.slots[party].is_tentative = false;
            } else if store != before.slots[slot].store {
                w.ghost.backups[party] = backups.add(w.ghost.backups[party], store);
            }
        }
        w
    }

    fn age(&self, w: &mut World, t: usize, backups: &mut Backups) {
        w.aged.add(t);
        let escrow = Some(w.tries[t].escrow as usize).filter(|_| self.keeps(Rule::FloorCoversTheEscrow));
        for party in self.ledgers(t).iter().chain(escrow) {
            let own = w.slots[party].store.records[t];
            for set in [&mut w.ghost.backups[party], &mut w.ghost.spared[party]] {
                *set = backups.only(*set, |it| it.records[t] > Held || it.records[t] == own);
            }
        }
    }

    /// Unless greetings are slow, one arrives as it is sent.
    fn greet(&self, w: &mut World, slot: usize, to: usize) {
        let (me, other) = (w.slots[slot], w.slots[to]);
        if self.scenario.slow_greetings {
            return w.post(Message {
                from: [me.name, me.epoch],
                to: [other.name, other.epoch],
                ..Message::default()
            });
        }
        w.slots[to].learn(me.name as usize, me.epoch);
        self.advance(w, to);
    }

    fn lose(&self, w: &mut World, party: usize, store: Store, runs_on: bool, backups: &mut Backups) {
        let old = w.slots[party];
        w.ghost.is_down |= w.ghost.losses == 0 && !self.scenario.absent.is_empty();
        w.ghost.losses += self.half_lost(w).is_none() as u8;
        w.ghost.hit.add(party);
        if !self.keeps(Rule::LossBeginsAnEpoch) {
            return w.slots[party].store = store;
        }
        if runs_on {
            *w.slots[PARTIES..].iter_mut().find(|it| it.epoch == 0).unwrap() = old;
        }
        if self.keeps(Rule::DirectoryHasBranches) {
            if !old.is_tentative {
                w.ghost.spared[party] = w.ghost.backups[party];
            } else if backups.get(w.ghost.spared[party]).contains(&store) {
                w.ghost.backups[party] = w.ghost.spared[party];
            }
            w.ghost.backups[party] = backups.only(w.ghost.backups[party], |it| it.precedes(store));
        }
        w.slots[party] =
            Process { name: old.name, epoch: old.epoch + 1, store, is_asking: true, ..Process::default() };
        w.slots[party].is_tentative = true;
        self.begin_epoch(w, party);
    }

    /// Discards what can have no effect any more.
    fn sweep(&self, w: &mut World) {
        for at in (0..w.sent as usize).rev() {
            let message = w.network[at];
            let is_void = w.slot_of(message.to).map(|slot| &w.slots[slot]).is_none_or(|receiver| {
                let is_fenced = message.from[1] < receiver.known[message.from[0] as usize];
                is_fenced && self.keeps(Rule::Fence)
            });
            if is_void {
                w.take(at);
            }
        }
    }

    pub fn describe(&self, w: &World, action: Action) -> String {
        let label = |[name, epoch]: [u8; 2]| format!("{}{epoch}", NAMES[name as usize]);
        let who = |slot: usize| label([w.slots[slot].name, w.slots[slot].epoch]);
        let list = |records: Records| format!("{:?}", &records[..self.scenario.requests.len()]);
        match action {
            Action::Submit { slot, t } => {
                let request = &self.scenario.requests[t];
                let mode =
                    if request.mode == Mode::Plain { String::new() } else { format!(", {:?}", request.mode) };
                format!("{} begins try {t}: ID {}, legs {:?}{mode}", who(slot), request.id, request.legs)
            }
            Action::Decide { slot, t, end } => format!("{} ends try {t}: {end:?}", who(slot)),
            Action::Errand { slot, t, ledger, errand } => {
                format!("{} and {}: {errand:?} try {t}", who(slot), who(ledger))
            }
            Action::Greet { slot, to } => format!("{} greets {}", who(slot), who(to)),
            Action::Age(t) => format!("a window passes since try {t} ended"),
            Action::Prune { slot, t } => format!("{} prunes try {t}", who(slot)),
            Action::Answer(slot) => format!("{} answers the roll call", who(slot)),
            Action::LoseDirectory => "the directory is lost, and comes back".into(),
            Action::Return => "the absent party returns".into(),
            Action::Connect { escrow, ledger } => format!("{} is connected to {}", who(escrow), who(ledger)),
            Action::Lose { party, store, runs_on } => {
                let fate = if runs_on { "runs on, and is replaced" } else { "is lost, and comes back" };
                format!("{} {fate} with {}", who(party), list(store.records))
            }
            Action::Deliver(stream @ (from, to, _)) => {
                let it = w.messages().iter().find(|it| it.stream() == stream).unwrap();
                let missing = Vec::from_iter(it.missing.iter().map(|party| NAMES[party]));
                let body = match it.kind {
                    Kind::Hello => String::new(),
                    Kind::Report => list(it.records),
                    Kind::Book => format!("{}, lacking {missing:?}", list(it.records)),
                    Kind::Heard => format!("all but {missing:?}"),
                    Kind::Reserve => format!("try {}", it.number),
                    Kind::Vote | Kind::End | Kind::Refund => {
                        format!("try {}: {:?}", it.number, it.records[0])
                    }
                };
                format!("{} -> {}: {:?} {body}", label(from), label(to), it.kind)
            }
        }
    }
}
