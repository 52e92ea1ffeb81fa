//! What version 0.6 ended within the escrow's kernel, and so gave no [witness](crate::escrow::witnessed).
//!
//! An upgrade puts all of that in the log, the latest first, and nothing is forgotten meanwhile. Each slice waits until the directory
//! has the one before, so other acts are not held up. The log also names the last outcome that it may lack, and a store from before
//! that waits for its operator. What the escrow has pruned is fetched from the ledgers beside it, if they still have it.

use vatkeep_sdk::{granted, prelude::*};

use crate::{
    SLICE_ROWS,
    escrow::{Act, Courier, Escrow, Task, attempt::Try},
    ledger::{LedgerAgent, LedgerAgentCalls},
    party::{GRANT, Role, pause, recorded},
    resync::{Paged, Reported, Said, read_report, weight},
    wire::End,
};

/// The rows of `has_witnesses` which say that an upgrade has begun this, and that it is not done.
pub(in crate::escrow) const SOUGHT: u8 = 1;
const UNLOGGED: u8 = 2;

/// How far the logging has come.
#[record]
#[derive(Clone, Copy)]
pub(in crate::escrow) struct Walk {
    /// The last outcome that had been pruned when it began. The terms of any such may be gone.
    pruned: u64,
    /// The latest outcome that is left to log, and then the last exported one that has been logged.
    outcome: u64,
    exported: Option<(Time, u64)>,
}

/// Logs one slice. Returns what is left to do.
pub(in crate::escrow) async fn log_inside(this: Ref<Escrow>, walk: Option<Walk>) -> Option<Task> {
    if !has_turn(this).await {
        return Some(Task::LogInside(walk));
    }
    this.update(|escrow| escrow.log_inside_slice(walk))
}

/// The same, for the tries after this one that only the ledger has. It waits until that has been upgraded too.
pub(in crate::escrow) async fn log_pruned(this: Ref<Escrow>, ledger: String, after: u64) -> Option<Task> {
    if !has_turn(this).await {
        return Some(Task::LogPruned(ledger, after));
    }
    let address =
        this.read(|it| it.links.find(&ledger).filter(|it| !it.standing.is_gone).map(|it| it.address))?;
    let page = granted::<LedgerAgent>(&address, GRANT).kept_after(&ledger, after).await;
    match page.and_then(|page| this.read(|escrow| escrow.log_pruned_page(&ledger, &page))) {
        Ok(last) => Some(Task::LogPruned(ledger, last?)),
        Err(_) => {
            pause(u32::BITS).await;
            Some(Task::LogPruned(ledger, after))
        }
    }
}

/// Waits until the directory has the log so far, or else pauses. A restored store may yet be told that the log has them all.
async fn has_turn(this: Ref<Escrow>) -> bool {
    let has_turn = this.read(Escrow::is_sure) && recorded(this).await.is_ok();
    if has_turn {
        sleep(Duration::ZERO).await
    } else {
        pause(u32::BITS).await
    }
    has_turn
}

impl Escrow {
    /// After an upgrade. Version 0.7 named the last such outcome, and logged none.
    pub(in crate::escrow) fn begin_seeking_inside(&mut self) {
        if self.witnesses.upgrades.contains(&SOUGHT) {
            return;
        }
        self.witnesses.upgrades.insert(&SOUGHT, &());
        if self.witnesses.last_of_0_6() == 0 {
            return;
        }
        let beside = self.links.after(None).filter(|(_, link)| !link.is_remote).map(|(name, _)| name);
        let beside = Vec::from_iter(beside);
        if !beside.is_empty() {
            self.witnesses.upgrades.insert(&UNLOGGED, &());
            self.log_inside_slice(None).into_iter().for_each(|rest| Courier::spawn(self.this(), rest));
        }
        for ledger in beside.into_iter().filter(|it| self.books.forgotten.contains(it)) {
            Courier::spawn(self.this(), Task::LogPruned(ledger, 0));
        }
    }

    pub(in crate::escrow) fn is_logging_inside(&self) -> bool {
        self.witnesses.upgrades.contains(&UNLOGGED)
    }

    /// The log has them all, but for any up to this outcome.
    pub(in crate::escrow) fn replay_inside_logged(&mut self, left_out: u64) {
        self.witnesses.state.lacks_inside = self.outcomes.feed.last() < left_out;
        self.witnesses.upgrades.remove(&UNLOGGED);
    }

    fn log_inside_slice(&mut self, walk: Option<Walk>) -> Option<Task> {
        if !self.is_logging_inside() || !self.is_sure() {
            return self.is_logging_inside().then_some(Task::LogInside(walk));
        }
        let mut walk = walk.unwrap_or_else(|| {
            self.log(&Act::LastInside(self.outcomes.feed.last()));
            Walk { pruned: self.outcomes.feed.pruned(), outcome: self.outcomes.feed.last(), exported: None }
        });
        let mut load = 0;
        while load < SLICE_ROWS {
            let (at, number) = if walk.outcome > self.outcomes.feed.pruned() {
                let (number, stamp) =
                    self.outcomes.from(walk.outcome).next().expect("it has not been pruned");
                walk.outcome -= 1;
                (stamp.0, number)
            } else if let Some((key, ())) = self.outcomes.exported.iter_after(walk.exported.as_ref()).next() {
                *walk.exported.insert(key)
            } else {
                self.log(&Act::InsideLogged(walk.pruned));
                self.witnesses.upgrades.remove(&UNLOGGED);
                return None;
            };
            let found = (number <= self.witnesses.last_of_0_6()).then(|| self.attempt(number)).flatten();
            load += found.as_ref().map_or(1, |it| weight(it.leg_count as usize, it.stored_bytes));
            found.inspect(|attempt| self.log_if_ended_inside(number, attempt, at));
        }
        Some(Task::LogInside(Some(walk)))
    }

    /// Returns where to go on from.
    fn log_pruned_page(&self, ledger: &str, page: &[u8]) -> Result<Option<u64>> {
        let (Paged { entries: rows, dates, .. }, secret) = (read_report(page)?, self.secret());
        let most = self.witnesses.last_of_0_6().min(self.books.forgotten.get(ledger).unwrap_or(0));
        for Reported { number, said, id, sealed } in &rows {
            let end = match *said {
                Said::Ended(end, tag) if tag == secret.tag(*number, end) => end,
                Said::Declined => End::Refunded,
                _ => continue,
            };
            if *number <= most
                && end != End::Dropped
                && !self.tries.contains(*number)
                && let Some(terms) = secret.unseal(*number, id, sealed).map(|terms| self.located(terms))
                && terms.parts.iter().all(|it| it.is_beside)
                // A payer's ledger uses up the ID as it declines. Otherwise the try may have been dropped.
                && (matches!(said, Said::Ended(..)) || terms.parts.iter().any(|it| it.ledger == ledger && it.pays()))
            {
                let at = dates.get(number).map_or(terms.submitted, |it| it.at);
                let logged = self.unknown_try(*number, id.clone(), terms).attempt.for_log();
                self.log(&Act::Facts(at, vec![(*number, Some(end), logged)]));
            }
        }
        Ok(rows.last().map(|it| it.number).filter(|last| *last < most))
    }

    pub(super) fn log_if_ended_inside(&self, number: u64, attempt: &Try, at: Time) {
        if matches!(attempt.end(), Some(End::Committed | End::Refunded))
            && attempt.witnessed.is_none()
            && self.located(attempt.terms.clone()).parts.iter().all(|it| it.is_beside)
        {
            self.log(&Act::Facts(at, vec![(number, attempt.end(), attempt.for_log())]));
        }
    }
}
