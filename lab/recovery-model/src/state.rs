//! The state of a small network: two escrows, three ledgers with one account each, and three tries.

pub const E: usize = 0;
pub const F: usize = 1;
pub const A: usize = 2;
pub const B: usize = 3;
pub const C: usize = 4;
pub const NAMES: [&str; PARTIES] = ["E", "F", "A", "B", "C"];
pub const PARTIES: usize = 5;
/// Slot `n` is the newest process of party `n`. The last two are for replaced processes that still run.
pub const SLOTS: usize = PARTIES + 2;
pub const TRIES: usize = 3;
/// In a set of witnesses.
pub const DIRECTORY: usize = PARTIES;
const IN_FLIGHT: usize = 48;

pub fn is_ledger(party: usize) -> bool {
    party >= A
}

/// A set of parties, tries or records.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(transparent)]
pub struct Set(u8);

impl Set {
    pub fn of(items: impl IntoIterator<Item = usize>) -> Self {
        Self(items.into_iter().fold(0, |bits, item| bits | 1 << item))
    }
    pub fn has(self, item: usize) -> bool {
        self.0 >> item & 1 == 1
    }
    pub fn add(&mut self, item: usize) {
        self.0 |= 1 << item;
    }
    pub fn remove(&mut self, item: usize) {
        self.0 &= !(1 << item);
    }
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }
    pub fn meets(self, other: Set) -> bool {
        self.0 & other.0 != 0
    }
    pub fn covers(self, other: Set) -> bool {
        self.0 & other.0 == other.0
    }
    pub fn iter(mut self) -> impl Iterator<Item = usize> + Clone {
        std::iter::from_fn(move || {
            (self.0 != 0).then(|| self.0.trailing_zeros() as usize).inspect(|&it| self.remove(it))
        })
    }
}

/// What a party has of a try. At an escrow `Held` means undecided.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Debug)]
#[repr(u8)]
pub enum Record {
    #[default]
    Nothing,
    /// Only in a report: a hold that counts as no vote.
    Lapsed,
    Held,
    Committed,
    Refunded,
    Dropped,
    /// A ledger has refunded it by itself.
    Declined,
}

pub type Records = [Record; TRIES];
/// An epoch for each party, or 0 for one that is no counterparty.
pub type Epochs = [u8; PARTIES];

/// What a backup keeps.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(C)]
pub struct Store {
    /// Those of pruned tries stay here for the checker, and for the balance.
    pub records: Records,
    pub pruned: Set,
    /// The deals to which it knows that the ledger beside their escrow has agreed.
    pub marks: Set,
    /// An escrow's: who has the end of each try that has no ledger elsewhere.
    pub witnesses: [Set; TRIES],
    /// For each counterparty whose records it has yet to get, one more than the first try that it may lack.
    pub lacks_from: [u8; PARTIES],
}

impl Store {
    pub fn get(self, t: usize) -> Record {
        if self.pruned.has(t) { Record::Nothing } else { self.records[t] }
    }

    /// A party fetches only the tries after its last, and the ends of those that it has open.
    pub fn asks_for(self, t: usize, from: usize) -> bool {
        self.records[t] == Record::Held || (1..=t as u8 + 1).contains(&self.lacks_from[from])
    }

    /// A record only ever goes from nothing, to held, to one end. So this orders the stores of one history.
    pub fn precedes(self, later: Store) -> bool {
        later.pruned.covers(self.pruned)
            && later.marks.covers(self.marks)
            && self
                .records
                .iter()
                .zip(later.records)
                .all(|(&it, then)| it == then || it <= Record::Held && it < then)
    }
}

/// A party in one epoch. Epoch 0 is an empty slot.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Process {
    pub name: u8,
    pub epoch: u8,
    pub store: Store,
    pub known: Epochs,
    /// It has been restored, and the directory has not answered. Until then it greets no one.
    pub is_asking: bool,
    /// Its epoch has given up no newer store yet.
    pub is_tentative: bool,
    /// An escrow is once it has its epoch.
    pub open: bool,
    /// Whose present epoch has been sent our report or book, and whose we have.
    pub gave: Set,
    pub got: Set,
    /// An escrow's: who has not yet reported to this epoch, and the earlier tries that wait for them.
    pub awaits: Set,
    pub doubts: Set,
    /// An escrow's: each ledger's first report, which of those were whole, and who has said yes to each try.
    pub reports: [Records; PARTIES],
    pub were_whole: Set,
    pub yes: [Set; TRIES],
    /// An escrow's: who has put each try off.
    pub put_off: [Set; TRIES],
    /// An escrow's: the restored ledgers that have yet to say whether each deal's hold stands.
    pub revived: [Set; TRIES],
    /// An escrow's: the ledgers that are told whenever `awaits` shrinks.
    pub listeners: Set,
    /// A ledger's, for each escrow: whose records it may still lack. It is whole for that escrow if there is no one.
    pub missing: [Set; A],
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Debug)]
#[repr(u8)]
pub enum Kind {
    #[default]
    Hello,
    Report,
    Book,
    /// Another ledger has reported.
    Heard,
    Reserve,
    /// Its record is `Held` for yes, `Declined`, `Dropped` for a refusal, or `Nothing` if it is put off.
    Vote,
    End,
    /// An end with the try's share.
    Refund,
}

impl Kind {
    pub fn is_end(self) -> bool {
        matches!(self, Self::End | Self::Refund)
    }
}

#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Message {
    /// A name and an epoch each.
    pub from: [u8; 2],
    pub to: [u8; 2],
    pub kind: Kind,
    /// A try's number. In a report, whether the ledger is whole.
    pub number: u8,
    pub records: Records,
    pub missing: Set,
    pub marks: Set,
}

impl Message {
    /// Each stream is delivered in order.
    pub fn stream(&self) -> Stream {
        (self.from, self.to, self.kind == Kind::Hello)
    }
}

pub type Stream = ([u8; 2], [u8; 2], bool);

/// What only the checker knows. No rule reads it.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Ghost {
    pub losses: u8,
    pub directory_losses: u8,
    /// The parties that have ever lost state.
    pub hit: Set,
    /// The ends that each try has ever been given.
    pub ends: [Set; TRIES],
    /// The tries that have had an end of which no party kept a record.
    pub forgotten: Set,
    /// The tries of which a client could have been told so.
    pub said_committed: Set,
    pub said_refunded: Set,
    pub said_funded: Set,
    /// The tries that an open ledger has been told to debit with no hold.
    pub unheld: Set,
    /// The ledgers that have opened without an absentee's records of debits.
    pub hasty: Set,
    pub is_down: bool,
    /// A running ledger has changed an end.
    pub is_reversed: bool,
    /// A ledger has applied a commit that it had pruned.
    pub is_reapplied: bool,
    /// For each party, the number of the set of all the stores that it has had.
    pub backups: [[u8; 4]; PARTIES],
    /// The same up to its last confirmed epoch, while a later one is tentative.
    pub spared: [[u8; 4]; PARTIES],
}

/// The parts of a try that never change. Real records and messages carry them.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Try {
    pub escrow: u8,
    pub epoch: u8,
    /// The number of its hold at each payer's ledger: that ledger's epoch, and a count.
    pub holds: [[u8; 2]; PARTIES],
}

#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Directory {
    pub epochs: Epochs,
    pub ties: [Set; PARTIES],
    /// Who has yet to answer its roll call since its own loss, and who has.
    pub unheard: Set,
    pub heard: Set,
    /// The ends of deals that their escrows have logged.
    pub ends: Records,
    /// What it has as a witness: the ends of tries, and the deals that are funded.
    pub facts: Records,
    pub marks: Set,
}

#[derive(Clone, Copy)]
#[repr(C)]
pub struct World {
    pub slots: [Process; SLOTS],
    pub tries: [Try; TRIES],
    pub directory: Directory,
    /// The tries whose ends all their parties had a whole window ago.
    pub aged: Set,
    pub ghost: Ghost,
    pub sent: u8,
    /// Sorted by stream, and then in the order sent.
    pub network: [Message; IN_FLIGHT],
}

impl World {
    pub fn empty() -> Self {
        let (slots, tries, directory, aged, ghost) = Default::default();
        Self { slots, tries, directory, aged, ghost, sent: 0, network: [Message::default(); IN_FLIGHT] }
    }

    pub fn messages(&self) -> &[Message] {
        &self.network[..self.sent as usize]
    }

    pub fn slot_of(&self, [name, epoch]: [u8; 2]) -> Option<usize> {
        self.slots.iter().position(|it| it.name == name && it.epoch == epoch)
    }

    pub fn post(&mut self, message: Message) {
        if self.slot_of(message.to).is_some() {
            let at = self.messages().partition_point(|it| it.stream() <= message.stream());
            self.network.copy_within(at..self.sent as usize, at + 1);
            self.network[at] = message;
            self.sent += 1;
        }
    }

    pub fn take(&mut self, at: usize) -> Message {
        let message = self.network[at];
        self.network.copy_within(at + 1..self.sent as usize, at);
        self.sent -= 1;
        message
    }

    pub fn is_crowded(&self) -> bool {
        self.sent as usize > IN_FLIGHT / 2
    }

    pub fn fingerprint(&self) -> u64 {
        const { assert!(align_of::<World>() == 1) };
        let used = std::mem::offset_of!(World, network) + size_of_val(self.messages());
        // SAFETY: every field is made of single bytes, so there is no padding.
        let bytes = unsafe { std::slice::from_raw_parts((&raw const *self).cast::<u8>(), used) };
        let mut hasher = std::hash::DefaultHasher::new();
        std::hash::Hasher::write(&mut hasher, bytes);
        std::hash::Hasher::finish(&hasher)
    }
}
