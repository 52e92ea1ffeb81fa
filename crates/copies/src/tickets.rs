//! One tenure's tickets. Each is durable once its index is committed, and a barrier also needs a round of
//! heartbeats, begun after it was asked for, to show that no other copy had been elected by then.

use std::collections::VecDeque;

pub(crate) struct Tickets {
    pub tenure: u64,
    pub term: u64,
    pub space_low: bool,
    /// The index of the tenure's first record with content, which is its kernel's boot.
    pub first_record: Option<u64>,
    /// That record is committed.
    pub has_booted: bool,
    /// See [`crate::Core::set_incarnation`].
    pub incarnation: Option<u64>,
    last: u64,
    /// The last that the kernel has been told is written.
    written: u64,
    waiting: VecDeque<Waiting>,
}

struct Waiting {
    ticket: u64,
    index: u64,
    confirmed: bool,
}

impl Tickets {
    pub fn new(tenure: u64, term: u64) -> Self {
        Self {
            tenure,
            term,
            space_low: false,
            first_record: None,
            has_booted: false,
            incarnation: None,
            last: 0,
            written: 0,
            waiting: VecDeque::new(),
        }
    }

    /// A record needs no round: committing it proves the same.
    pub fn issue(&mut self, index: u64, needs_round: bool) -> u64 {
        self.last += 1;
        self.waiting.push_back(Waiting { ticket: self.last, index, confirmed: !needs_round });
        self.last
    }

    pub fn confirm(&mut self, tenure: u64, ticket: u64) {
        if tenure == self.tenure
            && let Ok(place) = self.waiting.binary_search_by_key(&ticket, |waiting| waiting.ticket)
        {
            self.waiting[place].confirmed = true;
        }
    }

    /// Call it when this copy has synced all that it has. Returns the last ticket, once, if it is not yet durable.
    pub fn note_written(&mut self) -> Option<u64> {
        let is_news = std::mem::replace(&mut self.written, self.last) != self.last;
        (is_news && !self.waiting.is_empty()).then_some(self.last)
    }

    /// The newest ticket that has become durable. It speaks for all before it.
    pub fn release(&mut self, committed: u64) -> Option<u64> {
        let covered = self.waiting.partition_point(|waiting| waiting.index <= committed);
        let newest = self.waiting.range(..covered).rposition(|waiting| waiting.confirmed)?;
        self.waiting.drain(..=newest).next_back().map(|waiting| waiting.ticket)
    }
}
