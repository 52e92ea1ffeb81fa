//! The numbers that load control is tuned by. The bounds on what a kernel holds are in [`crate::limits`].

// Telling overload from a burst.

/// A delay stands if the queue holds this much work, and has not shrunk at so many checks in a row.
pub(super) const TARGET_US: u64 = 500_000;
pub(super) const CHECK_US: u64 = 250_000;
pub(super) const STANDING_CHECKS: u32 = 4;
/// A call that waited longer for its turn would have too little left of the 60 s in which it must settle.
pub(super) const LONGEST_US: u64 = 20_000_000;
/// A gap this long between two signs of service is no stall.
pub(super) const USUAL_GAP_US: u64 = 25_000;
/// A queue with a standing delay is kept to this much work, until there has been nothing to refuse for `TARGET_US`.
pub(super) const KEPT_US: u64 = 100_000;
/// An entry that took longer than this met a cut or a queue.
pub(super) const LONGEST_ROUND_TRIP_US: u64 = 1_000_000;
/// A window widens only while a queue stands, and takes so many round trips over it.
pub(super) const WIDENING_TRIPS: u64 = 6;

const _: () = assert!(KEPT_US < TARGET_US && TARGET_US < LONGEST_US);

// Cranks that do the work of many calls.

/// What each item may take without making its crank a costly one.
pub(crate) const CALL_NS: u64 = 30_000;
/// A crank that takes longer than so many may holds up others, whatever it declares.
pub(crate) const MOST_ALLOWED_CALLS: u64 = 1024;
/// For a crank that declares nothing: one call may write this many entries, and each of the next so many counts as another.
pub(crate) const OWN_WRITES: u64 = 4;
pub(crate) const WRITES_PER_CALL: u64 = 2;
pub(crate) const MOST_GUESSED_CALLS: u64 = 256;
/// What a stream's entry takes, unless that has been measured.
pub(crate) const PLAIN_ENTRY_NS: u64 = 4000;

// The door.

/// Once requests wait this long, those that begin nothing, such as repeats, are answered as they come. A call that has
/// waited less is never refused for the queue's delay.
pub(crate) const SLOW_US: u64 = 20_000;
/// A door that was full counts as full for this long.
pub(crate) const FULL_US: u64 = 500_000;
/// A full door's room is at least this, since repeats and look-ups on their way to it will take no place there.
pub(crate) const LEAST_FULL_ROOM: u64 = 1024;
/// A line is short below this share of the door's places.
pub(crate) const SHORT_LINE_SHARE: u64 = 128;

/// A vat that turns calls back gets no more from the door for this long for each, which is ten times what one costs, up to a limit.
pub(crate) const SHUT_PER_CALL_US: u64 = 200;
pub(crate) const LONGEST_SHUT_US: u64 = 50_000;

/// Clients are a crowd once this many of their calls are under way.
pub(crate) const CROWD_CALLS: u64 = 256;
/// They are none while the kernel answers this many of its peers' calls for each that they begin. Their calls are then
/// slow because of others' work, and yielding would starve them and shorten no queue.
pub(crate) const ANSWERS_PER_CALL: u64 = 8;
/// They are stuck while over this share of their recent calls have yet to end.
pub(crate) const STUCK_SHARE: u64 = 4;

// Shares of an overloaded door.

/// A flood of look-ups gets one place for this many that a flood of payments gets.
pub(super) const LOOK_UP_WEIGHT: u64 = 4;
/// A call counts as one more for each so many bytes.
pub(super) const BYTES_PER_ITEM: usize = 4 << 10;
/// How many places there are beyond the floods' room, for flows that keep within their share.
pub(super) const RESERVE: u64 = 1024;
/// Flows' leads are forgotten once there are this many.
pub(super) const KEPT_FLOWS: usize = 1 << 14;

// Turns on the kernel's thread.

/// How long a source runs before the next is chosen. A step is never interrupted.
pub(crate) const TURN_NS: u64 = 60_000;
/// A backlog keeps its lane until it has been served this much more than the next. Passing among 300 peers at every
/// turn would make each batch log, acknowledge and grant credit to dozens of them.
pub(crate) const RUN_NS: u64 = 1_000_000;
/// A queue that holds this much work cannot be served promptly.
pub(crate) const FLOOD_NS: u64 = 60_000_000;
/// Nor can others be, beside steps that take this long.
pub(crate) const COSTLY_NS: u64 = 300_000;

// Which lane a source is in.

/// Eviction from the row cache gets one part of the thread for this many that turns get, or fewer once it is behind.
pub(crate) const TURNS_PER_EVICTION: u64 = 24;
pub(crate) const TURNS_PER_LATE_EVICTION: u64 = 4;
/// A peer that is back this soon with no more than this, as after a failover at either end, is still a live one. Callers
/// have not stopped needing it, and would add to its backlog faster than a peer that is catching up may clear one.
pub(crate) const BRIEF_ABSENCE_MS: u64 = 2500;
pub(crate) const BRIEF_ABSENCE_ENTRIES: u64 = 4096;
/// How long a crowd may be stuck before it yields to any backlog, and the break that starts that time again.
pub(crate) const STUCK_US: u64 = 4_000_000;
pub(crate) const UNSTUCK_US: u64 = 2_000_000;
/// A stream that may have answers goes first once its entries wait this long.
pub(crate) const OVERDUE_US: u64 = 1_000_000;

// Backlogs that may miss their 60 s.

pub(crate) const LATENESS_SAMPLE_US: u64 = 1_000_000;
/// A drain is late once its entries alone would take it this far. Batches and other calls have the rest of the 60 s.
pub(crate) const DRAIN_AIM_US: u64 = 40_000_000;
/// Less work than this is no backlog.
pub(crate) const BACKLOG_US: u64 = 200_000;
/// A backlog that is back within this long was only hidden by a reset or a stall, and its drain goes on.
pub(crate) const BACKLOG_RESET_US: u64 = 12_000_000;
/// An entry that will have no answer, such as a drop, need only be sent. This many of them cost as much as one that is taken.
pub(crate) const SENT_PER_TAKEN: u64 = 8;

// A vat's queue.

/// A vat sheds the calls that have waited this long.
pub(crate) const SHED_US: u64 = 30_000_000;
/// A crank that is charged no more than this, reads and host calls included, takes about as much of a checkpoint as a refusal.
pub(crate) const LIGHT_TASK_BYTES: u64 = 2048;
/// Past this wait, calls that have begun may overtake.
pub(crate) const DELAYED_US: u64 = 500_000;
/// A brief queue ends within these times: from now, and from when a backlog began to fill it.
pub(crate) const BRIEF_QUEUE_US: (u64, u64) = (20_000_000, 45_000_000);
/// Arrivals are timed to within this.
pub(crate) const ARRIVAL_GRAIN_US: u64 = 100_000;
/// The time before one task counts for at most this, so that a pause sheds little. It is longer than any throttle for fuel.
pub(crate) const LONGEST_TASK_US: u64 = 5_000_000;

// Throttling a vat.

/// A vat that passes a crank's limits is throttled for this many times what that cost, so a loop takes a small share of the time.
pub(crate) const DELAY_FACTOR: u64 = 20;
/// But for at most this, shared among the tasks in its queue, whose promises must still settle in time. All the delays ahead of the
/// thousandth add up to 30 s.
pub(crate) const LONGEST_DELAY_US: u64 = 4_000_000;
pub(crate) const SEQUEL_ENTRIES: u64 = 16;
/// The delay for each entry added to a crowded outbox: several times what it takes to drain one.
pub(crate) const DELAY_PER_ENTRY_US: u64 = 20;
pub(crate) const BYTES_PER_DELAY_US: u64 = 64;
/// A vat's queue is long if it would wait over this, were each task to earn the same delay. The vat is then throttled only
/// while checkpoints are behind, and for this share of the time: a full outbox's 4 GiB then earn 17 s.
pub(crate) const LONGEST_QUEUE_DELAY_US: u64 = 2_000_000;
pub(crate) const LONG_QUEUE_SHARE: u64 = 4;

// An outbox.

/// Answers from several peers reach their calls out of order, and cost this many times as much.
pub(crate) const SCATTER_FACTOR: u64 = 3;
/// Once an entry has waited longer than a call's span, the call needs the wait to be within this share of it. The
/// clients that were refused meanwhile all come back at once, and would otherwise queue up to the whole span again.
pub(crate) const WARY_SHARE: u64 = 4;
/// How long an outbox shows as full after it has refused a call for its delay.
pub(crate) const SHOWN_FULL_US: u64 = 2_000_000;
/// A link that is cut in silence still counts as up for 0.9 s, with the default settings.
pub(crate) const SILENT_CUT_US: u64 = 1_500_000;

// What a waiting call will cost to finish.

/// A crank longer than a plain one is likely to set off more calls and drops: one for each so much fuel, up to a limit.
pub(crate) const PLAIN_FUEL: u64 = 30_000;
pub(crate) const FUEL_PER_SEQUEL: u64 = 500;
pub(crate) const MOST_SEQUELS: u64 = 10;
/// One message may carry many calls' work, each with a row that its answers will change. Each such row costs so many entries.
pub(crate) const ENTRIES_PER_ROW: u64 = 10;
/// A call may write so many rows for itself. A wake-up at a group's end works only for others.
pub(crate) const OWN_ROWS: usize = 8;
/// Fuel past that of the sequels is also charged for itself. So much fuel takes about as long as an entry does.
pub(crate) const FUEL_PER_ENTRY: u64 = 40_000;
/// As for a timeout, the answers, and the answers to what follows from them.
pub(crate) const WAKINGS: u64 = 3;
pub(crate) const DEAR_FUEL: u64 = 100_000;
pub(crate) const MOST_DEAR_METHODS: usize = 64;

// What operators are shown.

/// The thread's load is measured over at least this long.
pub(super) const GAUGE_US: u64 = 5_000_000;
