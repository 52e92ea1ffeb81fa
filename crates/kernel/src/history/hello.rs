//! Making hellos, and judging those of peers.
//!
//! True evidence of our own rollback fences us at once. Only our own mark is such evidence, so no one peer's lie can fence us.

use std::cmp::{Ordering, Reverse};

use vatkeep_wire::{Hello, Incarnation, KernelId};

use super::{History, HistoryStep, marks::MarkCheck};
use crate::{
    LinkError,
    admin::Mode,
    peers::Peers,
    state::{Given, PairRow},
};

/// Which incarnation of the peer a hello is from, unless the two kernels' histories rule out a link.
pub(crate) enum Verdict {
    Latest,
    Later,
    Refused(LinkError),
}

fn violation(text: &str) -> Verdict {
    Verdict::Refused(LinkError::Violation(text.to_owned()))
}

impl History {
    pub(crate) fn greet(&self, peers: &Peers, peer: KernelId) -> Hello {
        let row = peers.live(peer).map(|pair| &peers[pair].row);
        let shown = row.filter(|row| row.mark.is_some()).or_else(|| self.ended_pair_to_show(peers, peer));
        Hello {
            incarnation: self.identity.incarnation,
            knows: shown.map_or(self.members.latest(peer), |row| row.incarnation),
            received: row.map_or(0, |row| row.received),
            acknowledged: row.map_or(0, |row| row.acknowledged),
            mark: shown.and_then(|row| row.mark),
            probe: self.only_probes(),
        }
    }

    /// Until the live pair has a mark, the peer may not have read our greeting, so it is shown the newest mark of an ended
    /// one. That shows it that it has been rolled back, or has a predecessor that it may not know of.
    ///
    /// The predecessor itself must be told whom we know, and a store that awaits confirmation must say so.
    fn ended_pair_to_show<'a>(&self, peers: &'a Peers, peer: KernelId) -> Option<&'a PairRow> {
        let known = self.members.known.get(&peer)?;
        let rows = peers.pairs.iter().map(|pair| &pair.row);
        let newest =
            rows.filter(|row| row.peer == peer && row.mark.is_some()).max_by_key(|row| row.incarnation);
        newest.filter(|row| row.incarnation == known.row.latest || self.is_running() && !known.was_ended_one)
    }

    /// The members that may have seen more of this incarnation than its store has, the last to be given a mark first.
    /// That includes those which the store has never met.
    pub fn witnesses(&self) -> Vec<KernelId> {
        if !self.is_running() || self.succession.is_new {
            return Vec::new();
        }
        let given = |peer: &KernelId| self.db.given.peek(peer).expect("the table stays in memory");
        let mut members = Vec::from_iter(self.members.current());
        members.sort_by_cached_key(|peer| Reverse(given(peer).as_deref().and_then(Given::newest)));
        members
    }
}

impl HistoryStep<'_> {
    pub fn judge(&mut self, peer: KernelId, theirs: Hello) -> Verdict {
        self.note_greeted(peer);
        if self.own.is_fenced() {
            return Verdict::Refused(LinkError::Fenced);
        }
        if !self.own.members.is_member(peer) {
            return Verdict::Refused(LinkError::Stranger);
        }
        if theirs.incarnation == Incarnation(0) {
            return violation("its hello names no incarnation");
        }
        if let Some(known) = self.own.members.known.get_mut(&peer) {
            known.was_ended_one = theirs.incarnation < known.row.latest;
        }
        let check = match (theirs.knows.cmp(&self.own.identity.incarnation), theirs.mark) {
            (Ordering::Greater, _) => return Verdict::Refused(self.hear_of_successor(peer, theirs)),
            (Ordering::Less, Some(mark)) => self.check_predecessor(peer, theirs.knows, mark),
            (Ordering::Equal, Some(mark)) => self.check_mark(peer, mark),
            (_, None) => MarkCheck::InHistory,
        };
        let (knows, theirs, known) = (theirs.knows, theirs.incarnation, self.own.members.latest(peer));
        match check {
            MarkCheck::Forged => violation("it handed back a mark that we never made"),
            MarkCheck::OutsideHistory => {
                self.set_mode(Mode::Fenced { by: peer });
                Verdict::Refused(LinkError::Fenced)
            }
            _ if theirs < known => Verdict::Refused(LinkError::EndedIncarnation { theirs, known }),
            _ if self.own.members.has_retired_us(peer, theirs) => Verdict::Refused(LinkError::HasRetiredUs),
            MarkCheck::InHistory => {
                self.greet_if_unknown_to(peer, knows);
                if theirs > known { Verdict::Later } else { Verdict::Latest }
            }
        }
    }
}
