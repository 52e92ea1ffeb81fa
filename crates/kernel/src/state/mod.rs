//! Everything that a kernel stores, and where.
//!
//! A row's key is its table's tag, then the key's parts, big-endian. Its value is postcard. Tag 0 is [`Meta`].

mod absences;
mod budget;
mod cache;
mod changes;
mod chunk;
mod footprints;
mod found;
mod frozen;
mod ids;
mod imports;
mod key;
mod lent;
mod many;
mod maps;
mod misses;
mod ranges;
mod reader;
mod rows;
mod scan;
mod small;
mod table;
mod tail;
#[cfg(test)]
mod tests;
mod tombstones;
mod unsorted;

use std::rc::Rc;

use vatkeep_abi::CodeId;
use vatkeep_wire::{Export, KernelId, Question, Token};

use crate::admin::Action;

pub(crate) use cache::Place;
pub(crate) use chunk::Chunk;
pub(crate) use footprints::{Footprints, Print};
pub(crate) use found::Found;
pub(crate) use ids::*;
pub(crate) use key::{Key, key_via};
pub(crate) use lent::{Lent, Reads};
pub(crate) use many::EXPECTED_ROWS;
pub use maps::Chore;
pub(crate) use maps::{LentMaps, MAPS_TAG, MapReads, Maps, Writes};
pub(crate) use misses::Misses;
pub(crate) use reader::{Cold, Reader};
pub(crate) use rows::*;
pub(crate) use small::Body;
pub(crate) use table::{AnyTable, Backing, Row, Table};
pub(crate) use tail::Tail;
pub(crate) use unsorted::Scope;

/// The version of this layout and of the types in [`rows`].
/// It only adds to the one before, which therefore reads as it is.
pub(crate) const FORMAT: u32 = 5;
pub(crate) const META_KEY: &[u8] = &[0];
/// Each table's count of rows, in the last record of an epoch. From format 5.
pub(crate) const COUNTS_KEY: &[u8] = &[0, 2];
pub(crate) const BATCHES_TAG: u8 = 77;

/// An owner, the number of one of its maps, the key's object or zero, and the key's bytes.
pub(crate) type MapKey = (ObjectId, u32, ObjectId, Tail);
/// When it is due, in milliseconds, and a number to tell timers apart.
pub(crate) type TimerKey = (u64, u64);
/// A URL and an idempotency key.
pub(crate) type OutcomeKey = (Token, Tail);
/// The key of each of a batch's items.
pub(crate) type ItemKeys = std::sync::Arc<[Option<OutcomeKey>]>;
/// Those that are owed come first.
pub(crate) type SequelKey = (SequelStage, PairId, PromiseId);
/// A hash of an [`OutcomeKey`].
pub(crate) type KeyHash = [u8; 16];
/// A vat, the place of a name among those of its alarms, and a subject.
pub(crate) type AlarmKey = (VatId, u8, Tail);

/// Rows that are neighbours in their table: an owner, and a number among that owner's families.
pub(crate) type Family = (u64, u32);

pub(crate) fn set_bits(mut bits: u128) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = bits.trailing_zeros() as usize;
        bits &= bits.checked_sub(1)?;
        Some(lowest)
    })
}

/// One owner's tables. Through this they can only be logged, replayed and evicted.
pub(crate) trait Group {
    fn table(&mut self, tag: u8) -> Option<&mut dyn AnyTable>;
}

/// Every owner's.
pub(crate) struct AllTables<'a>(pub [&'a mut dyn Group; 8]);

impl AllTables<'_> {
    pub fn get(&mut self, tag: u8) -> Option<&mut dyn AnyTable> {
        self.0.iter_mut().find_map(|group| group.table(tag))
    }

    /// They are in the order of their tags, from 1.
    pub fn nth(&mut self, nth: usize) -> &mut dyn AnyTable {
        self.get(nth as u8 + 1).expect("tags have no gaps")
    }

    pub fn for_each(&mut self, mut visit: impl FnMut(&mut dyn AnyTable)) {
        (0..TABLES).for_each(|nth| visit(self.nth(nth)));
    }

    pub fn sum(&mut self, figure: impl Fn(&mut dyn AnyTable) -> usize) -> usize {
        (0..TABLES).map(|nth| figure(self.nth(nth))).sum()
    }
}

/// One owner's tables. Only that owner has the group, and it may lend others what the group is read as. One in
/// brackets has a type of its own.
macro_rules! tables {
    ($group:ident $([$own_tag:ident $own:ident: $own_type:ty])?, read as $rows:ident; $($(#[$doc:meta])* $tag:literal $name:ident: $key:ty => $value:ty,
        ordered $ordered:literal $(, $option:ident($($argument:expr)?))?;)+) => {
        tables! { $group $([$own_tag $own: $own_type])?; $($(#[$doc])* $tag $name: $key => $value, ordered $ordered $(, $option($($argument)?))?;)+ }

        #[expect(dead_code, reason = "no one else reads some of the tables")]
        pub(crate) struct $rows<'a> {
            $(pub $name: Reader<'a, $key, $value>,)+
            $(pub $own: crate::step::ReadOnly<'a, $own_type>,)?
        }

        impl $group {
            pub fn rows(&mut self) -> $rows<'_> {
                $rows { $($name: self.$name.reader(),)+ $($own: (&mut self.$own).into(),)? }
            }
        }
    };
    ($group:ident $([$own_tag:ident $own:ident: $own_type:ty])?; $($(#[$doc:meta])* $tag:literal $name:ident: $key:ty => $value:ty,
        ordered $ordered:literal $(, $option:ident($($argument:expr)?))?;)+) => {
        pub(crate) struct $group {
            $($(#[$doc])* pub $name: Table<$key, $value>,)+
            $(pub $own: $own_type,)?
        }

        impl $group {
            pub const COUNT: usize = [$($tag,)+ $($own_tag)?].len();

            pub fn new(backing: &Rc<Backing>) -> Self {
                Self {
                    $($name: Table::<$key, $value>::new($tag, $ordered, backing)$(.$option($($argument)?))?,)+
                    $($own: <$own_type>::new(backing),)?
                }
            }
        }

        impl Group for $group {
            fn table(&mut self, tag: u8) -> Option<&mut dyn AnyTable> {
                match tag {
                    $($tag => Some(&mut self.$name),)+
                    $($own_tag => Some(&mut self.$own),)?
                    _ => None,
                }
            }
        }
    };
}

pub(crate) const TABLES: usize = KernelTables::COUNT
    + PairTables::COUNT
    + OperatorTables::COUNT
    + GraphTables::COUNT
    + VatTables::COUNT
    + ClientTables::COUNT
    + TimerTables::COUNT
    + HistoryTables::COUNT;

/// Those that change most often come first.
macro_rules! all_tables {
    ($owners:expr) => {
        $crate::state::AllTables([
            $owners.peers.tables(),
            $owners.graph.tables(),
            $owners.vats.tables(),
            $owners.history.tables(),
            $owners.clients.tables(),
            $owners.timers.tables(),
            $owners.operator.tables(),
            &mut $owners.db,
        ])
    };
}
pub(crate) use all_tables;

tables! {
    GraphTables;
    7 objects: ObjectId => Object, ordered false, numbered();
    9 promises: PromiseId => Promise, ordered false, numbered();
    /// What lost a hold and has not been looked at yet.
    29 released: Slot => (), ordered false, numbered();
    /// What may be on a garbage cycle, and the uptime in milliseconds since when.
    31 suspects: Slot => u64, ordered false, numbered();
    /// Promises that may wait on themselves, likewise.
    32 waiters: Slot => u64, ordered false, numbered();
    /// The counts of large nodes, where those have changed since the node was written.
    51 counts: Slot => Recount, ordered false, numbered();
    68 loans: Borrower => Loan, ordered false;
    /// The bodies that promises have left to the keys that borrow them, and how many keys borrow each promise's.
    70 bodies: PromiseId => Body, ordered false, numbered();
    71 body_keys: PromiseId => u64, ordered false, numbered();
}

tables! {
    VatTables [MAPS_TAG maps: Maps], read as VatRows;
    3 codes: CodeNo => CodeId, ordered false;
    4 modules: CodeNo => serde_bytes::ByteBuf, ordered false;
    5 vats: VatId => VatRow, ordered false;
    /// Deliveries that were still waiting for their vat when a batch was sealed.
    6 tasks: (VatId, u64) => Task, ordered false;
    /// A promise's listeners after its first.
    10 listeners: (PromiseId, Listener) => (), ordered true;
    /// Calls waiting for a promise.
    11 behind: (PromiseId, u32) => CallBehind, ordered false;
    12 suspended: CallId => Suspended, ordered false, numbered();
    /// Promises left open with no stated deadline, which a restart rejects.
    13 volatile: PromiseId => (), ordered false, numbered();
    /// A target and its watcher.
    16 watches: (ObjectId, ObjectId) => (), ordered true;
    40 alarm_kinds: VatId => Vec<AlarmKind>, ordered false;
    /// Alarms that wait for their time.
    41 pending_alarms: AlarmKey => AlarmTimer, ordered false;
    42 raised_alarms: AlarmKey => (), ordered true;
    /// What earlier steps had no room for, oldest first.
    52 consequences: u64 => Consequence, ordered true;
    /// Who must wait for room on the disk before a long value is made: for the pair, or with the last of all IDs, for the store.
    66 withheld: (PairId, Listener) => (), ordered true;
    /// For each batch that has open items.
    77 batches: PromiseId => ItemKeys, ordered false, numbered();
}

tables! {
    ClientTables, read as ClientRows;
    26 urls: Token => Url, ordered false;
    /// Only what was stored before format 3.
    27 outcomes: OutcomeKey => Recorded, ordered false;
    /// The URLs of objects that operators imported by name.
    28 introductions: ObjectId => Token, ordered false, numbered();
    49 keys: KeyHash => KeyRow, ordered false;
    /// How many calls with keys are open at each URL.
    56 open_calls: Token => u64, ordered false;
    /// At 0, the promises from before format 4 that `open_calls` has yet to count.
    63 uncounted: u8 => std::ops::Range<PromiseId>, ordered false;
    64 url_keys: Token => UrlKeys, ordered false;
}

tables! {
    TimerTables;
    /// Deadlines that programs stated, by the wall clock.
    14 deadlines: TimerKey => Timer, ordered true, numbered();
    /// The kernel's own timers, by its uptime.
    15 expiries: TimerKey => Timer, ordered true, numbered();
    /// The ends of programs' spans, by the steady clock.
    43 spans: TimerKey => Timer, ordered true, numbered();
}

tables! {
    HistoryTables;
    /// One row, at 0.
    1 identity: u8 => Identity, ordered false;
    2 branches: u32 => Branch, ordered false;
    17 peers: KernelId => PeerRow, ordered false;
    /// At 0, the latest incarnation of this kernel that a peer has shown it.
    46 successor: u8 => vatkeep_wire::Incarnation, ordered false;
    /// At 0, the mark of this history. A history that began before format 4 has none, and goes by its incarnation.
    /// At 1, the last ID that was given out before it began.
    50 history: u8 => u64, ordered false;
    /// The later incarnation of this kernel that each member says, with no proof, that it knows.
    54 disputes: KernelId => vatkeep_wire::Incarnation, ordered true;
    /// The marks of a peer's last connection that has ended. Until then its pair has them.
    59 given: KernelId => Given, ordered false;
    /// The last incarnation of each peer to say that it has retired this kernel.
    67 retired_us: KernelId => vatkeep_wire::Incarnation, ordered false;
    /// The last reservation that a copied store of each peer made here.
    73 contests: KernelId => ContestRow, ordered false;
}

tables! {
    PairTables, read as PairReaders;
    18 pairs: PairId => SavedPair, ordered false;
    /// Keyed by the number of each chunk's first entry.
    19 outbox: (PairId, u64) => Chunk, ordered false;
    20 exports: (PairId, ObjectId) => ExportRow, ordered false, numbered();
    21 imports: (PairId, Export) => ObjectId, ordered false;
    /// Promises that we owe a peer, or that it may still send calls to.
    22 answers: (PairId, Question) => Answer, ordered false,
        appended(|(pair, question)| (pair.0.into(), matches!(question, Question::Passed(_)).into()));
    /// Promises that a peer passed to us.
    23 passed: (PairId, u64) => PromiseId, ordered false;
    /// Imports that we hold for the taker of a handoff.
    24 pins: (PairId, u64) => ObjectId, ordered false;
    /// Our unanswered claims, by their numbers in the stream to the home.
    25 claims: (PairId, u64) => Claim, ordered false;
    /// Imports that a home says we should have rows for.
    33 missing: (PairId, Export) => Missing, ordered false;
    34 dead_letters: u64 => Letter, ordered false;
    35 breaks: u64 => Breaks, ordered false;
    /// Broken references that are in no peer table, by name and by ID.
    37 strays: vatkeep_wire::Name => ObjectId, ordered false,
        appended(|name| (u64::from_le_bytes(name.home.0), name.incarnation.0 as u32));
    38 stray_names: ObjectId => Stray, ordered false, numbered();
    /// Promises that a peer has passed, by the alias that it gave, for as long as anything holds them.
    39 relays: (PairId, [u8; 16]) => PromiseId, ordered false;
    /// Only what was stored in format 3. Nothing reads it.
    45 met: KernelId => vatkeep_abi::Moment, ordered false;
    /// A peer's marker that we have taken and not yet echoed: its ID, and the first and last number of its range.
    48 markers: PairId => (u64, u64, u64), ordered true;
    /// Settled promises that were passed by a step with no room for their values, and the numbers that they have.
    53 sequels: SequelKey => u64, ordered true;
    /// The latest promises of peers that were rejected for want of room, and which room that was.
    55 turned_away: (PairId, Question) => vatkeep_abi::Code, ordered false;
    60 surcharges: PairId => Surcharge, ordered false;
    /// Imports whose first claim is unanswered.
    61 unconfirmed: ObjectId => Unconfirmed, ordered false, numbered();
    /// The bytes that the pair's link can drain in time, once it has been timed.
    62 drainable: PairId => Drainable, ordered false;
    /// Pairs that have carried a call with an expiry.
    65 watched: PairId => (), ordered false;
    /// Only release 0.6 stored these, and nothing reads them.
    72 versions: PairId => u8, ordered false;
}

tables! {
    OperatorTables, read as OperatorRows;
    /// Only until the first boot in format 5, which chains them.
    36 earlier_actions: u64 => EarlierAction, ordered false;
    74 actions: u64 => Action, ordered false;
    /// One row, at 0.
    75 head: u8 => crate::admin::Head, ordered false;
    /// What the module of each root lists as routine. Past all roots, who made each recorded call that is open.
    76 routines: ObjectId => String, ordered false;
    /// At 0, the changes to the roster that the kernel's copies share; at 1, what `apply` has given; at 2, what the
    /// record of actions has of the node's files. The kernel reads inside none of those. At 3, the closed references; at 4,
    /// a row while URLs are suspended; at 5, the pinned URLs that a restore lost; at 6, the boots that lacked a list of URLs.
    47 roster: u8 => serde_bytes::ByteBuf, ordered false;
    /// Hashes of the arguments that a vat was deployed with, and last upgraded with.
    57 installs: (VatId, u8) => [u8; 32], ordered false;
    /// Where each reference of a network file came from, by the hash of its name.
    58 origins: [u8; 32] => crate::admin::Origin, ordered false;
}

tables! {
    KernelTables, read as KernelRows;
    30 jobs: u64 => Job, ordered true;
    /// One row, at 0.
    44 anchor: u8 => Anchor, ordered false;
    /// One row, at 0.
    69 strain: u8 => Strain, ordered false;
}

impl HistoryTables {
    /// They have no owner until the log has been replayed.
    pub fn tables(&mut self) -> &mut dyn Group {
        self
    }
}
