//! Having the directory drop [struck](super::strike) acts. It cannot read its pages, so the party seals their range anew.
//!
//! A new page must begin where one of the directory's does. The party knows that of the pages that it has rewritten, which
//! come before the *tail*. If it is ever in doubt, all of the log is the tail again. The first stale page always goes first.

use vatkeep_sdk::prelude::*;

use super::Party;
use crate::directory::{LogPage, Rewritten};

#[record(compact)]
#[derive(Default, PartialEq)]
pub(super) struct Rewriting {
    tail: u64,
    /// The number after the last struck act.
    end: u64,
    /// Where the next page must end, if the directory had too many in its place.
    limit: Option<u64>,
    /// While a page is on its way: the first act that has been struck since it was sealed.
    struck_since: Option<u64>,
    /// The directory has failed, or is too old. The next prune tries again.
    is_paused: bool,
}

impl Party {
    /// The ends and the starts of the known pages, from the one that has this act.
    fn pages_from(&self, number: u64) -> impl Iterator<Item = (u64, u64)> {
        self.pages.iter_after(Some(&number)).take_while(|(end, _)| *end <= self.rewriting.tail)
    }

    pub(super) fn mark_stale(&mut self, number: u64) {
        let first = self.pages_from(number).next().map_or(self.rewriting.tail, |(_, first)| first);
        self.stale_pages.insert(&first, &());
        let it = &mut self.rewriting;
        (it.end, it.struck_since) = (it.end.max(number + 1), it.struck_since.map(|it| it.min(number)));
    }

    /// For when the directory may have other pages than the party thinks.
    pub(super) fn forget_pages(&mut self) {
        self.rewriting = Rewriting { end: self.rewriting.end, ..Rewriting::default() };
        if self.rewriting.end > 0 {
            self.stale_pages.insert(&0, &());
        }
    }

    /// Returns whether there is something to send.
    pub(super) fn resume_rewriting(&mut self) -> bool {
        self.rewriting.is_paused = false;
        self.has_stale_page()
    }

    pub(super) fn has_stale_page(&self) -> bool {
        self.rewriting.end > 0
            && !self.rewriting.is_paused
            && self.directory.is_some()
            && self.stale_pages.iter().next().is_some()
    }

    /// The first stale page, with as many of the next as fit, and whether that makes it full.
    pub(super) fn next_rewrite(&mut self) -> Option<(LogPage, bool)> {
        if self.rewriting.struck_since.is_some() {
            self.forget_pages();
        }
        let Rewriting { tail, end, limit, .. } = self.rewriting;
        if !self.has_stale_page() || self.counts.recorded < end || self.is_alone {
            return None;
        }
        let first = self.stale_pages.iter().next()?.0.min(tail);
        let most = limit.unwrap_or(end).min(end);
        let fits = self.end_of_page(first, most);
        let whole = self.pages_from(first).map(|(end, _)| end).take_while(|end| *end <= fits).last();
        let end = whole.filter(|_| fits < tail).unwrap_or(fits);
        self.rewriting.struck_since = Some(u64::MAX);
        Some((self.seal(first, end), fits < most))
    }

    pub(super) fn end_rewrite(&mut self, page: &LogPage, is_full: bool, answer: &Result<Rewritten>) {
        let (first, end) = (page.first, page.end());
        let Some(struck_since) = self.rewriting.struck_since.take() else { return };
        self.rewriting.limit = None;
        match answer {
            Ok(Rewritten::Done) => {}
            Ok(Rewritten::TooMany { until }) if (first + 1..end).contains(until) => {
                (self.rewriting.tail, self.rewriting.limit) = (first, Some(*until));
                return self.stale_pages.insert(&first, &());
            }
            _ => {
                self.forget_pages();
                return self.rewriting.is_paused = true;
            }
        }
        let is_within = self.pages_from(end - 1).next().is_some_and(|(its, _)| its == end);
        for (its, _) in Vec::from_iter(self.pages.iter_after(Some(&first)).take_while(|it| it.0 <= end)) {
            self.pages.remove(&its);
        }
        for (its, ()) in Vec::from_iter(self.stale_pages.iter_from(&first).take_while(|it| it.0 < end)) {
            self.stale_pages.remove(&its);
        }
        if is_within || is_full {
            self.pages.insert(&end, &first);
        }
        if !is_within {
            self.rewriting.tail = if is_full { end } else { first };
            if end < self.rewriting.end {
                self.stale_pages.insert(&self.rewriting.tail, &());
            }
        }
        if struck_since < end {
            self.stale_pages.insert(&first, &());
        }
    }
}
