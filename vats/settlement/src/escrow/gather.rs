//! Tries that wait for the end of their commit group, so that they can share messages.
//!
//! That takes one more crank, and comes too late to refuse a client for a full link. So a settlement that came alone, as a vat's
//! call does, is gathered only if it is likely to have company: each of its ledgers has just taken a reserve, and some have yet to be
//! voted on. A batch of them is gathered unless it fills its messages.

use vatkeep_sdk::{declare_items, prelude::*};

use super::{
    Escrow,
    attempt::{Part, Try},
    courier::{Courier, Task},
    flight::{Aloft, Flight},
    links::hash_of,
    round::{InHand, Round},
    tries::Near,
};

/// How long a link that has taken a reserve is expected to take more. Then a try goes alone to each ledger.
const TRUST: Duration = Duration::from_millis(60);
/// What one message has at most, unless it is one try. It takes a ledger about a millisecond.
const MOST_LEGS: usize = 200;
/// A ledger reads and stores so much of a try's ID and terms for the cost of a leg.
const LEG_BYTES: usize = 160;
/// Of memos and notes.
const MOST_BYTES: usize = 128 << 10;
/// A flight may have so many times that, if it is spread over enough ledgers.
const MOST_MESSAGES: usize = 5;
/// What a ledger stores at most for a try's end and for each of its lines, but for their texts.
const END_BYTES: usize = 56;
const LINE_BYTES: usize = 32;
/// A full disk lets a message add 16 KiB, and the rows take some of that.
const MOST_STORED_BYTES: usize = 14 << 10;
const LEDGER_PLACES: usize = 61;
/// With so many, a shared message would save less than it costs to store and read them again.
const TRIES_PER_LEDGER: usize = 10;

#[record(packed)]
#[derive(Default)]
pub(super) struct Gathering {
    /// A bit for each ledger that has taken a reserve lately. Names may share one.
    warm: u64,
    warm_until: Moment,
    /// The same for those that have a reserve in the queue, which no later one may overtake.
    queued: u64,
    /// The newest run of numbers in the queue. The others are in a map.
    first: u64,
    count: u32,
    has_more: bool,
}

fn ledger_place(name: &[u8]) -> usize {
    hash_of(name) as usize % LEDGER_PLACES
}

fn ledger_bits(attempt: &Try) -> u64 {
    (0..attempt.parts().len()).fold(0, |bits, part| bits | 1 << ledger_place(attempt.ledger_bytes(part)))
}

/// What its commit adds to any one ledger, at most. A line may have three ledgers' names.
fn stored_bytes(attempt: &Try) -> usize {
    let most = |size: fn(&Part) -> usize| attempt.terms.parts.iter().map(size).max().unwrap_or(0);
    let texts = attempt.id.as_bytes().len() + attempt.terms.reference.as_ref().map_or(0, String::len);
    END_BYTES + texts + 3 * most(|part| part.name().len()) + LINE_BYTES * most(|part| part.moves.len())
}

/// Fills a round up to what one crank may send.
#[derive(Default)]
pub(super) struct Load {
    pub round: Round,
    near: Near,
    weight: Weight,
}

/// What a round is for, and so how much it may have.
#[derive(Default)]
enum Purpose {
    #[default]
    Slice,
    /// With its load at each ledger. Names may share a place.
    Flight(Box<[u16; LEDGER_PLACES]>),
    /// A full disk may have refused its ends. So what they add to it must be little enough, and this is the sum.
    Drain(usize),
}

#[derive(Default)]
pub(super) struct Weight {
    purpose: Purpose,
    /// In bytes, of which a leg counts for at least [`LEG_BYTES`].
    load: usize,
    bytes: usize,
}

impl Weight {
    pub fn of_flight() -> Self {
        Self { purpose: Purpose::Flight(Box::new([0; _])), ..Self::default() }
    }

    /// Returns false if it is now too much. A try that has finished still counts a little.
    pub fn add(&mut self, next: Option<&Try>) -> bool {
        const MOST_LOAD: usize = MOST_LEGS * LEG_BYTES;
        let texts = next.map_or(0, |it| it.id.as_bytes().len() + it.terms.packed().len());
        let (legs, parts) = next.map_or((1, 1), |it| (it.leg_count as usize, it.parcels.len()));
        let (is_first, each) = (self.load == 0, texts.max(legs.div_ceil(parts) * LEG_BYTES));
        self.bytes += next.map_or(0, |it| it.memo_bytes() + it.parcels.len() * it.note.len());
        let (mut times, mut has_room) = (1, true);
        match (&mut self.purpose, next) {
            (Purpose::Flight(shares), _) => {
                times = MOST_MESSAGES;
                for (attempt, part) in
                    next.iter().flat_map(|it| (0..it.parcels.len()).map(move |part| (it, part)))
                {
                    let share = &mut shares[ledger_place(attempt.ledger_bytes(part))];
                    *share = share.saturating_add(each.try_into().unwrap_or(u16::MAX));
                    has_room &= usize::from(*share) <= MOST_LOAD;
                }
            }
            (Purpose::Drain(stored), Some(attempt)) => {
                *stored += stored_bytes(attempt);
                has_room = *stored <= MOST_STORED_BYTES;
            }
            _ => {}
        }
        self.load += (legs * LEG_BYTES).max(2 * texts);
        is_first || has_room && self.load <= times * MOST_LOAD && self.bytes <= times * MOST_BYTES
    }
}

impl Load {
    pub fn for_draining() -> Self {
        Self { weight: Weight { purpose: Purpose::Drain(0), ..Weight::default() }, ..Self::default() }
    }

    /// Returns false if it does not fit.
    pub fn add(&mut self, escrow: &Escrow, number: u64) -> bool {
        if self.weight.load > 0 && is_spent() {
            return false;
        }
        let count = self.round.len();
        let next = escrow.add_open(number, &mut self.near, &mut self.round);
        let fits = self.weight.add(next);
        match next {
            Some(attempt) if fits => escrow.read_ahead(number, attempt, false),
            _ => self.round.truncate(count),
        }
        fits
    }
}

/// The tries that wait to share messages.
#[section]
#[derive(Default)]
#[serde(transparent)]
pub(super) struct Queue {
    gathering: Gathering,
    /// Runs of tries that wait for the end of the commit group: the first, and how many.
    #[map(name = "queue")]
    runs: Map<u64, u32>,
}

impl Queue {
    /// Whether a new try is to wait for others. If not, its reserves must be sent now.
    pub fn has_company(&mut self, attempt: &Try) -> bool {
        let (bits, now, gathering) = (ledger_bits(attempt), Moment::now(), &mut self.gathering);
        if now > gathering.warm_until {
            (gathering.warm, gathering.warm_until) = (0, now + TRUST);
        }
        let has_company = bits & !gathering.warm == 0 || bits & gathering.queued != 0;
        gathering.warm |= if has_company { 0 } else { bits };
        has_company
    }

    /// Whether these tries fill messages by themselves, and would overtake no reserve in the queue.
    pub fn needs_no_company(&self, round: &Round) -> bool {
        let ledgers = || round.iter().fold(0, |bits, it| bits | ledger_bits(&it.attempt));
        round.len() >= TRIES_PER_LEDGER
            && round.len() >= TRIES_PER_LEDGER * ledgers().count_ones() as usize
            && !self.would_be_overtaken(round)
    }

    fn would_be_overtaken(&self, round: &Round) -> bool {
        let overtakes =
            |it: &InHand| it.attempt.end().is_none() && ledger_bits(&it.attempt) & self.gathering.queued != 0;
        self.gathering.queued != 0 && round.iter().any(overtakes)
    }

    pub fn push(&mut self, this: Ref<Escrow>, number: u64) {
        let Gathering { first, count, .. } = self.gathering;
        if count == 0 {
            this.wake_at_group_end();
        } else if number == first + u64::from(count) {
            self.gathering.count += 1;
            return;
        } else {
            self.keep_run(first, count);
        }
        (self.gathering.first, self.gathering.count) = (number, 1);
    }

    fn keep_run(&mut self, first: u64, count: u32) {
        self.runs.insert(&first, &self.runs.get(&first).unwrap_or(0).max(count));
        self.gathering.has_more = true;
    }

    /// The oldest run.
    fn take_run(&mut self) -> Option<(u64, u32)> {
        let kept = self.gathering.has_more.then(|| self.runs.iter().next()).flatten();
        self.gathering.has_more = kept.is_some();
        kept.inspect(|(first, _)| _ = self.runs.remove(first))
            .or_else(|| Some((self.gathering.first, std::mem::take(&mut self.gathering.count))))
            .filter(|(_, count)| *count > 0)
    }
}

impl Escrow {
    /// A client that waits for each answer has no company.
    pub(super) fn note_votes(&mut self, round: &Round) {
        if round.last().is_some_and(|it| it.number == self.counts.admitted) && round.len() == 1 {
            self.queue.gathering.warm = 0;
        }
    }

    /// Queues the tries that owe a message.
    pub(super) fn gather(&mut self, this: Ref<Self>, round: &Round) {
        for InHand { number, attempt } in round.iter().filter(|it| it.attempt.owes_anything()) {
            if attempt.end().is_none() {
                self.queue.gathering.queued |= ledger_bits(attempt);
            }
            self.queue.push(this, *number);
        }
    }

    /// Sends what has been gathered, or the oldest of it.
    pub(super) fn flush(&mut self, this: Ref<Self>) -> Option<Flight> {
        let (mut load, mut is_empty) = (Load { weight: Weight::of_flight(), ..Load::default() }, true);
        while is_empty && let Some((first, count)) = self.queue.take_run() {
            declare_items((count as usize).min(MOST_MESSAGES * MOST_LEGS / 2));
            if let Some(taken) = (0..count).find(|nth| !load.add(self, first + u64::from(*nth))) {
                self.queue.keep_run(first + u64::from(taken), count - taken);
                Courier::spawn(this, Task::Flush);
                is_empty = false;
            }
        }
        let mut round = load.round;
        if !round.is_sorted_by(|one, other| one.number < other.number) {
            round.sort_by_cached_key(|it| it.number);
            round.dedup_by_key(|it| it.number);
        }
        if is_empty {
            self.queue.gathering.queued = 0;
        }
        if round.len() == 1 {
            self.queue.gathering.warm = 0;
        }
        let facts = self.take_facts(this, &mut round);
        let flight = self.launch(this, round, None);
        self.begin_search(this, facts);
        flight
    }

    /// Sends what these tries owe, in a new flight.
    pub(super) fn launch(
        &mut self,
        this: Ref<Self>,
        mut round: Round,
        draining: Option<&str>,
    ) -> Option<Flight> {
        round.retain(|it| self.recovery.may_decide(it.number));
        self.advance(&mut round);
        let (sent, _) = self.post(this, &mut round, draining);
        self.put_down(&mut round);
        Aloft::of(&round, sent).into_flight(this, &round)
    }
}
