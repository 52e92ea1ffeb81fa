//! The order of this kernel's incarnations, and what it does when a peer knows a later one than its own.
//!
//! A number is chosen once, at an operator's request, above every number that is known then. A kernel that hears of a
//! higher one stops. It cannot tell having been replaced from having begun on a machine with a slow clock, since a
//! machine may be suspended for any time unawares, so only its operator may put it ahead again.

use std::collections::BTreeSet;

use vatkeep_abi::Time;
use vatkeep_wire::{Hello, Incarnation, KernelId, Mark};

use super::{History, HistoryStep, marks::MarkCheck};
use crate::{
    LinkError,
    admin::Mode,
    mail::ToKernel,
    secrets::Secrets,
    state::{HistoryTables, Identity},
};

/// How far an unproved word raises the next incarnation's number, so that no lie can use up the rest.
const MOST_BELIEVED: u64 = 1 << 48;
/// Two machines with slow clocks may begin from one backup, and should not both take the next number.
const SPREAD: u64 = 1 << 16;
/// So many members' unproved words stop a kernel.
const WITNESSES: u64 = 2;

#[derive(Default)]
pub(super) struct Succession {
    /// Peers that have said, since boot, that this incarnation has ended, or is not the first.
    has_spoken: BTreeSet<KernelId>,
    /// One of the stored disputes.
    dispute: Option<(KernelId, Incarnation)>,
    /// This boot began the incarnation.
    pub is_new: bool,
    /// Members that are dialled until they have a link, or refuse one.
    ungreeted: BTreeSet<KernelId>,
}

/// Numbers a new incarnation above `earlier`, and above those that peers have told of.
pub(super) fn succeed(
    db: &mut HistoryTables,
    earlier: Incarnation,
    wall: Time,
    secrets: &mut Secrets,
) -> Incarnation {
    let mut earlier = earlier.max(db.successor.get(&0).copied().unwrap_or_default()).0;
    let most = earlier.max(wall.0).saturating_add(MOST_BELIEVED);
    for peer in db.disputes.keys(&KernelId::default(), usize::MAX, |_| true) {
        earlier = earlier.max(db.disputes.remove(&peer).map_or(0, |later| later.0.min(most)));
    }
    let least = if earlier < wall.0 { wall.0 } else { earlier.saturating_add(secrets.random() % SPREAD) };
    Incarnation(least.saturating_add(1))
}

impl History {
    /// Whether the member is to be dialled even if nothing is at stake with it.
    pub(crate) fn has_yet_to_greet(&self, peer: KernelId) -> bool {
        self.succession.ungreeted.contains(&peer)
    }

    /// A member that says, with no proof, that it knows a later incarnation of this kernel.
    pub fn dispute(&self) -> Option<(KernelId, Incarnation)> {
        self.succession.dispute
    }
}

impl HistoryStep<'_> {
    pub fn greet_every_member(&mut self) {
        self.own.succession.ungreeted = self.own.members.roster().iter().copied().collect();
        self.mail.kernel.push_back(ToKernel::NewMode);
    }

    pub fn note_greeted(&mut self, peer: KernelId) {
        self.own.succession.ungreeted.remove(&peer);
    }

    /// A member lets in our earlier incarnation until it has had a link with this one. A probe tells it nothing.
    pub(super) fn greet_if_unknown_to(&mut self, peer: KernelId, knows: Incarnation) {
        if knows < self.own.identity.incarnation && (knows > Incarnation(0) || !self.own.is_first()) {
            self.own.succession.ungreeted.insert(peer);
        }
    }

    /// A peer says that our incarnation has ended. We stop for good if it shows a mark that the later one made with
    /// our store's secret or our key. The later one may share neither, so its word is saved in any case.
    pub(super) fn hear_of_successor(&mut self, peer: KernelId, theirs: Hello) -> LinkError {
        let (later, is_news) = (theirs.knows, self.own.succession.has_spoken.insert(peer));
        let is_proved = theirs.mark.is_some_and(|mark| {
            self.own.is_mark_of(later, mark)
                || is_news && mark.branch == self.secrets.vouched(mark.branch, self.own.identity.id, later)
        });
        if is_proved {
            self.alarm(format!(
                "peer {peer} knows incarnation {later} of this kernel, and refuses this store's earlier one, {}; bring \
                 the newer store or, if there is none, start a new incarnation",
                self.own.identity.incarnation
            ));
            self.own.db.successor.put(0, later);
            self.set_mode(Mode::Fenced { by: peer });
        } else if self.own.db.disputes.get(&peer) != Some(&later) {
            self.own.db.disputes.put(peer, later);
            self.weigh_disputes();
        }
        LinkError::Superseded(later)
    }

    /// A store that began as the kernel's first has no earlier incarnation. If a peer shows a mark that one made with
    /// our key, the directory has gone back to before its first start, and no operator asked for this incarnation.
    pub(super) fn check_predecessor(
        &mut self,
        peer: KernelId,
        earlier: Incarnation,
        mark: Mark,
    ) -> MarkCheck {
        let is_proved = self.own.is_first()
            && self.own.succession.has_spoken.insert(peer)
            && mark.branch == self.secrets.vouched(mark.branch, self.own.identity.id, earlier);
        if is_proved { MarkCheck::OutsideHistory } else { MarkCheck::InHistory }
    }

    /// The peer has been retired, or has taken this incarnation for the latest after all.
    pub fn drop_dispute(&mut self, peer: KernelId) {
        if self.own.db.disputes.remove(&peer).is_some() {
            self.weigh_disputes();
        }
    }

    /// Words fence a kernel only while they stand, so that retiring a liar undoes its lie.
    pub(super) fn weigh_disputes(&mut self) {
        let first = self.own.db.disputes.keys(&KernelId::default(), 1, |_| true).pop();
        self.own.succession.dispute = first.and_then(|peer| Some((peer, *self.own.db.disputes.get(&peer)?)));
        let saved = self.own.db.identity.get(&0).map(|Identity { mode, .. }| mode.clone());
        let mode = match (saved.expect("the first boot saves it"), self.own.dispute()) {
            (Mode::Running | Mode::Unconfirmed { .. }, Some((by, _)))
                if self.own.db.disputes.len() >= WITNESSES =>
            {
                Mode::Fenced { by }
            }
            (saved, _) => saved,
        };
        if self.own.identity.mode != mode {
            self.enter(mode);
        }
    }
}
