//! The least that a host must have, and a search of every state.

use std::{
    collections::{HashMap, hash_map::Entry},
    fmt::Debug,
    hash::Hash,
};

use vatkeep_settlement_core::{
    Kind, Why,
    escrow::{self, Attempt, Event, Failure, Head, Part, Site},
    ledger::{Books, Verdict},
};

pub const TIMEOUT_MS: u64 = 10_000;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub struct Reason(pub Kind);

pub const OTHER: Reason = Reason(Kind::Other);

impl From<Why<Self>> for Reason {
    fn from(why: Why<Self>) -> Self {
        match why {
            Why::Cancelled => Self(Kind::Cancelled),
            Why::Paid | Why::SaidPaid => Self(Kind::IdUsed),
            Why::Closed | Why::Unanswered => Self(Kind::Unavailable),
            Why::RepeatRefused(reason) => reason,
            _ => OTHER,
        }
    }
}

impl vatkeep_settlement_core::Reason for Reason {
    fn kind(&self) -> Kind {
        self.0
    }
}

/// A letter for each ledger: `p` pays and `r` receives. A capital is beside the escrow.
#[derive(Clone, Copy, Debug)]
pub struct Layout(pub &'static str);

impl Layout {
    pub fn is_remote(self, part: usize) -> bool {
        self.0.as_bytes()[part].is_ascii_lowercase()
    }
}

impl escrow::Terms for Layout {
    type Reason = Reason;
    /// Whether it is sound.
    type Owner = bool;
    type Witness = ();

    fn pays(&self, part: usize) -> bool {
        self.0.as_bytes()[part].eq_ignore_ascii_case(&b'p')
    }

    fn timeout_ms(&self) -> u64 {
        TIMEOUT_MS
    }

    fn submitted_ms(&self) -> u64 {
        0
    }

    fn site(&self, part: usize) -> Site {
        Site { is_beside: !self.is_remote(part), keeps_terms: true }
    }

    fn is_sound(owner: &bool) -> bool {
        *owner
    }
}

pub type Try = Attempt<Layout, Vec<Part>>;
pub type Objection = vatkeep_settlement_core::Objection<Reason, bool>;
pub type Answered = Result<Option<Objection>, Failure<Reason>>;

#[derive(Clone, PartialEq, Eq, Hash, Debug)]
pub struct Row {
    pub head: Head<Reason, bool, ()>,
    parts: Vec<u8>,
}

impl Row {
    pub fn of(attempt: Try) -> Self {
        let (_, head, parts) = attempt.into_stored();
        Self { head, parts: parts.into_iter().map(Part::to_byte).collect() }
    }

    pub fn open(&self, layout: Layout) -> Try {
        Attempt::resume(layout, self.head, self.parts.iter().copied().map(Part::from_byte).collect())
    }
}

pub fn begin(layout: Layout, has_when: bool) -> Try {
    begin_with(layout, Head::new(0, TIMEOUT_MS, has_when))
}

pub fn begin_waiting(layout: Layout) -> Try {
    begin_with(layout, Head { may_wait: true, ..Head::new(0, TIMEOUT_MS, false) })
}

fn begin_with(layout: Layout, head: Head<Reason, bool, ()>) -> Try {
    let (has_when, parts) = (head.has_when, vec![Part::default(); layout.0.len()]);
    let mut attempt = Attempt::begin(layout, head, parts);
    if attempt.is_inside() {
        attempt.apply(Event::NeedsWitness { has_mark: has_when });
    }
    attempt
}

pub fn heard(layout: Layout, part: usize, answer: Answered, is_vote: bool) -> Event<'static, Layout> {
    Event::Heard { part, answer, is_vote, is_remote: layout.is_remote(part) }
}

pub fn failure(is_busy: bool, is_lost: bool, may_have_run: bool) -> Failure<Reason> {
    Failure { is_busy, is_lost, may_have_run, is_shared: false, reason: OTHER }
}

/// A trap at a message that had other tries too.
pub fn shared_trap() -> Failure<Reason> {
    Failure { is_shared: true, ..failure(false, false, false) }
}

#[derive(Clone, Copy, PartialEq, Debug)]
pub struct Clock {
    pub now: u64,
    pub uncounted: u64,
}

pub const IN_TIME: Clock = Clock { now: 0, uncounted: 0 };
pub const LATE: Clock = Clock { now: TIMEOUT_MS + 1, uncounted: 0 };
pub const UNSURE: Clock = Clock { now: 0, uncounted: u64::MAX };

impl escrow::Clock for Clock {
    fn now(&self) -> u64 {
        self.now
    }

    fn uncounted_since(&self, _: u64) -> u64 {
        self.uncounted
    }

    fn wall_ms(&self) -> u64 {
        self.now.saturating_add(self.uncounted / 2)
    }
}

/// A ledger's answer to each question of the rules.
#[derive(Clone, Copy, Debug)]
pub struct Facts {
    pub is_open: bool,
    pub keys: Option<Objection>,
    pub has_mandate: bool,
    pub has_payers: bool,
    pub funds: Option<Objection>,
    pub is_screened: bool,
    pub is_behind_offers: bool,
    pub has_set_aside: bool,
}

pub const WILLING: Facts = Facts {
    is_open: true,
    keys: None,
    has_mandate: true,
    has_payers: true,
    funds: None,
    is_screened: false,
    is_behind_offers: false,
    has_set_aside: false,
};

impl Books for Facts {
    type Reason = Reason;
    type Owner = bool;

    fn is_open(&self) -> bool {
        self.is_open
    }

    fn check_keys(&mut self) -> Verdict<Self> {
        let closed = (!self.is_open).then_some(Objection::Refused(Reason(Kind::Unavailable)));
        closed.or(self.keys).map_or(Ok(()), Err)
    }

    fn check_mandate(&self) -> Result<(), Reason> {
        self.has_mandate.then_some(()).ok_or(Reason(Kind::NotAllowed))
    }

    fn check_payers(&self) -> Result<(), Reason> {
        self.has_payers.then_some(()).ok_or(OTHER)
    }

    fn set_aside(&mut self) -> Verdict<Self> {
        self.check_mandate().map_err(Objection::Declined)?;
        self.funds.map_or(Ok(()), Err).inspect(|()| self.has_set_aside = true)
    }

    fn is_screened(&self) -> bool {
        self.is_screened
    }

    fn is_behind_offers(&self) -> bool {
        self.is_behind_offers
    }
}

/// Every state that can follow `first`, each with the places of those that follow it at once. If `next` panics,
/// the way to that state is shown.
pub fn search<S: Clone + Eq + Hash + Debug>(first: S, next: impl Fn(&S) -> Vec<S>) -> Vec<(S, Vec<usize>)> {
    let mut places = HashMap::from([(first.clone(), 0)]);
    let (mut states, mut parents) = (vec![(first, Vec::new())], vec![0]);
    let mut at = 0;
    while at < states.len() {
        let followers = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| next(&states[at].0)));
        let Ok(followers) = followers else {
            let way = std::iter::successors(Some(at), |&at| (at > 0).then(|| parents[at]));
            panic!(
                "from the last state to the first: {:#?}",
                Vec::from_iter(way.map(|at| line(&states[at].0)))
            );
        };
        for state in followers {
            let place = match places.entry(state) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(new) => {
                    states.push((new.key().clone(), Vec::new()));
                    parents.push(at);
                    *new.insert(states.len() - 1)
                }
            };
            states[at].1.push(place);
        }
        states[at].1.sort_unstable();
        states[at].1.dedup();
        at += 1;
    }
    states
}

fn line(state: &impl Debug) -> String {
    format!("{state:?}")
}
