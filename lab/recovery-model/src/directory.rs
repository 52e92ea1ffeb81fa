//! Amendment 1: what the directory gives a restored party, and how it recovers from its own loss.

use crate::{
    protocol::{Model, Rule, counterparties},
    state::{Record::*, *},
};

impl Model<'_> {
    /// It comes back on its oldest backup, which knows only the parties that had a tie at the start.
    pub fn lose_directory(&self, w: &mut World) {
        let ties = self.first_ties();
        let unheard = Set::of((0..PARTIES).filter(|&it| !ties[it].is_empty()));
        w.directory = Directory { epochs: [1; PARTIES], ties, unheard, heard: Set::default(), ..w.directory };
        w.ghost.directory_losses += 1;
        w.slots.iter_mut().for_each(|it| it.is_tentative = false);
        w.ghost.spared = Default::default();
    }

    /// Gives up every newer store. Returns whether the process may act, as one that was replaced before that may not.
    pub fn confirm(&self, w: &mut World, slot: usize, rule: Rule) -> bool {
        if slot < PARTIES && self.keeps(rule) {
            // Parties at one kernel share a backup, which is of no use once either is refused.
            let kernel = self.scenario.kernels.iter().find(|it| it.0 == slot || it.1 == slot);
            for party in kernel.map_or([slot; 2], |it| [it.0, it.1]) {
                (w.slots[party].is_tentative, w.ghost.spared[party]) = Default::default();
            }
        }
        slot < PARTIES || !w.slots[slot].is_tentative
    }

    /// The roll call reaches any process of a party, also one that was replaced, or that waits for its epoch.
    pub fn answer_roll_call(&self, w: &mut World, slot: usize) {
        let (me, directory) = (w.slots[slot], &mut w.directory);
        let party = me.name as usize;
        directory.unheard.remove(party);
        directory.heard.add(party);
        if !me.is_asking {
            directory.epochs[party] = directory.epochs[party].max(me.epoch);
        }
        for other in counterparties(me.known).iter() {
            directory.ties[party].add(other);
            directory.ties[other].add(party);
            if self.keeps(Rule::RollCallHasOthersEpochs) {
                directory.epochs[other] = directory.epochs[other].max(me.known[other]);
            }
            if !directory.heard.has(other) && self.keeps(Rule::RollCallFollowsTies) {
                directory.unheard.add(other);
            }
        }
        (0..PARTIES).for_each(|party| self.begin_epoch(w, party));
    }

    /// An open directory gives the epoch, the counterparties and their epochs.
    pub fn begin_epoch(&self, w: &mut World, party: usize) {
        let (me, directory) = (&mut w.slots[party], &mut w.directory);
        if !me.is_asking || !directory.unheard.is_empty() && self.keeps(Rule::RestoredDirectoryIsClosed) {
            return;
        }
        (me.is_asking, directory.epochs[party]) = (false, me.epoch);
        let all =
            if self.keeps(Rule::DirectoryHasTies) { directory.ties[party] } else { self.first_ties()[party] };
        for other in all.iter() {
            me.known[other] = if self.keeps(Rule::DirectoryHasEpochs) { directory.epochs[other] } else { 1 };
            if me.store.lacks_from[other] == 0 || !self.keeps(Rule::GapIsStored) {
                let is_theirs = |t: usize| !is_ledger(party) || w.tries[t].escrow as usize == other;
                let last = (0..TRIES).rfind(|&t| is_theirs(t) && me.store.records[t] != Nothing);
                me.store.lacks_from[other] = last.map_or(1, |t| t as u8 + 2);
            }
        }
        if is_ledger(party) {
            all.iter().for_each(|escrow| me.missing[escrow].add(escrow));
        } else {
            (me.open, me.awaits) = (true, all);
            me.doubts = Set::of((0..TRIES).filter(|&t| me.store.records[t] == Held));
            if self.keeps(Rule::LoggedFactIsReplayed) {
                self.replay_facts(w, party);
            }
        }
        self.advance(w, party);
    }
}
