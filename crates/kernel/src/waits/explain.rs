//! The table of waits, in words.

use super::{Reason, Waits};
use crate::{admin::Blocked, peers::Peers, schedule::Source, vats::Vats};

/// A hub may have a line for each of hundreds of peers, and a status must stay short.
const MOST_LINES: usize = 32;

impl Waits {
    /// Those that are likely to last come first.
    pub fn explain(&self, vats: &Vats, peers: &Peers) -> Vec<Blocked> {
        let is_there = |source| !matches!(source, Source::Peer(pair) if peers[pair].link.is_none());
        let mut blocked = Vec::from_iter(self.blocked().filter(|(source, _)| is_there(*source)));
        blocked.sort_by_key(|(_, reason)| (!reason.may_never_end(), *reason == Reason::Rows));
        let describe =
            |(source, reason)| Blocked { what: name(source, vats, peers), waits_for: cause(reason, vats) };
        blocked.into_iter().take(MOST_LINES).map(describe).collect()
    }
}

fn name(source: Source, vats: &Vats, peers: &Peers) -> String {
    String::from(match source {
        Source::Peer(pair) => return format!("the stream from peer {}", peers[pair].row.peer),
        Source::Vat(vat) => return format!("vat {}", vats[vat].row.name),
        Source::Clients => "the next request of a client",
        Source::Timers => "the next timer",
        Source::Consequences => "the rest of a large step",
        Source::Withheld => "a call that had no room to resume",
        Source::Released => "collection",
        Source::Jobs => "the next job",
        Source::Cycles => "the search for cycles",
        Source::Recount => "an audit",
    })
}

fn cause(reason: Reason, vats: &Vats) -> String {
    String::from(match reason {
        Reason::Rows => "a read from the disk",
        Reason::Module => "its module to be compiled",
        Reason::Aside => "a long crank of its own",
        Reason::Rumour => "it to show that its incarnation is the latest",
        Reason::Host { .. } => "this machine to be able to run it",
        Reason::Throttle { .. } => "the end of a throttle, since it passed a limit or flooded a queue",
        Reason::Room { bytes } | Reason::RoomForAnswer { bytes, .. } => {
            return format!("room on the disk for {bytes} bytes");
        }
        Reason::Vat { vat, .. } => return format!("vat {} to work off its queue", vats[vat].row.name),
        Reason::Full { vat, .. } => return format!("vat {} to have room for more calls", vats[vat].row.name),
        Reason::Debt => "that peer to acknowledge its answers",
        Reason::Pace => "a peer to run what it was last sent",
        Reason::Checkpoint => "a checkpoint",
        Reason::Operator => "`vatkeep vat upgrade`",
    })
}
