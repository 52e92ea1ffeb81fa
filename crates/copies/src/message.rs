//! What copies say to each other. Each message is the postcard encoding of one [`Envelope`].
//!
//! Copies of two releases work together during an upgrade. A copy ignores a kind of message that it does not know, and
//! any bytes after those that it does, so the format grows only by new kinds and by what follows an envelope.

#[cfg(test)]
mod released;

use std::collections::BTreeSet;

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};
use vatkeep_store::{Age, Clocks, Entry, Position, SHARED_FORMAT, Share};

use crate::{
    Trouble,
    arrival::Arrival,
    encode,
    forks::Proof,
    link::Hearsay,
    members::Pairing,
    raft_log::{from_raft, to_raft},
};

pub(crate) const VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub version: u8,
    pub from: u64,
    pub to: u64,
    /// The sender's stamp for the receiver.
    pub stamp: Stamp,
    /// The receiver's stamp for the sender, as far as the sender knows. See `link`.
    pub echo: Stamp,
    pub lineage: Option<Lineage>,
    pub body: Body,
    /// The sender's [`crate::Config::format`]. It follows the exchanges.
    #[serde(skip)]
    pub format: u32,
    /// From a leader to its reserve, which need not sync or answer yet. It follows all else but the hearsay.
    #[serde(skip)]
    pub may_wait: bool,
    #[serde(skip)]
    pub hearsay: Option<Hearsay>,
}

/// Programs of this format send their exchanges, but not their format. Earlier ones send neither.
const UNSTATED_FORMAT: u32 = 4;

impl Envelope {
    pub fn encode(&self) -> Bytes {
        let end = (self.stamp.exchanges, self.echo.exchanges, self.format.saturating_sub(UNSTATED_FORMAT));
        let aside = (self.may_wait, self.hearsay);
        match &self.body {
            Body::Report(report) => encode(&(
                self,
                report.outlook,
                report.extras,
                report.past,
                &report.arrival,
                end,
                report.vouches,
                report.stored_format,
                aside,
                (report.is_calm, report.expects_pulses, report.holds_trial, report.stall_beats),
                report.clocks,
                report.lapse,
            )),
            Body::Raft(message) => encode(&(self, message.proof, end, aside)),
            Body::Piece(Piece { content: Content::End { digest, .. }, .. }) => {
                encode(&(self, digest, end, aside))
            }
            _ => encode(&(self, end, aside)),
        }
    }

    /// Whether it acknowledges all the entries that the other does, to the same session.
    pub fn supersedes(&self, other: &Self) -> bool {
        let (Body::Raft(ours), Body::Raft(theirs)) = (&self.body, &other.body) else { return false };
        let covers = |(ours, theirs): ((u64, u64), (u64, u64))| ours.0 == theirs.0 && ours.1 >= theirs.1;
        self.to == other.to
            && self.stamp.is_like(other.stamp)
            && self.echo.is_like(other.echo)
            && ours.acknowledged().zip(theirs.acknowledged()).is_some_and(covers)
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut envelope, mut rest) = postcard::take_from_bytes::<Self>(bytes).ok()?;
        match &mut envelope.body {
            Body::Report(report) => {
                (report.outlook, report.extras, report.past, report.arrival) =
                    (take(&mut rest), take(&mut rest), take(&mut rest), take(&mut rest))
            }
            Body::Raft(message) => message.proof = take(&mut rest),
            Body::Piece(Piece { content: Content::End { digest, .. }, .. }) => *digest = take(&mut rest),
            _ => {}
        }
        let least_format = if rest.is_empty() { SHARED_FORMAT } else { UNSTATED_FORMAT };
        (envelope.stamp.exchanges, envelope.echo.exchanges) = take(&mut rest);
        envelope.format = least_format.saturating_add(take(&mut rest));
        if let Body::Report(report) = &mut envelope.body {
            (report.vouches, report.stored_format) = (take(&mut rest), take(&mut rest));
        }
        (envelope.may_wait, envelope.hearsay) = take(&mut rest);
        if let Body::Report(report) = &mut envelope.body {
            (report.is_calm, report.expects_pulses, report.holds_trial, report.stall_beats) = take(&mut rest);
            (report.clocks, report.lapse) = (take(&mut rest), take(&mut rest));
        }
        Some(envelope)
    }
}

/// The next of the fields that follow an envelope. An earlier release may not have sent it.
fn take<'a, T: Deserialize<'a> + Default>(rest: &mut &'a [u8]) -> T {
    let field;
    (field, *rest) = postcard::take_from_bytes(rest).unwrap_or_default();
    field
}

#[derive(Clone, Copy, PartialEq, Eq, Default, Serialize, Deserialize)]
pub(crate) struct Stamp {
    /// Random, and new each time that the copy opens its store.
    pub session: u64,
    /// How many sessions of the other copy this one has met.
    pub met: u64,
    /// How often the last of those has echoed this count. It follows the envelope. A copy of 0.7 leaves it at zero.
    #[serde(skip)]
    pub exchanges: u64,
}

impl Stamp {
    /// Whether they differ in no more than their exchanges.
    pub fn is_like(self, other: Self) -> bool {
        (self.session, self.met) == (other.session, other.met)
    }

    /// Whether one session gave both, and this one after that.
    pub fn is_later_than(self, other: Self) -> bool {
        self.session == other.session && (self.met, self.exchanges) > (other.met, other.exchanges)
    }
}

/// Where a log began. Indexes and terms can be compared only between logs of one lineage.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// The only voter until the log says otherwise.
    pub founder: u64,
    pub number: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Body {
    /// Answers a message with a stale echo, and says nothing but its envelope.
    Knock,
    /// Sent every few ticks, and at once to a session that has just been met.
    Report(Box<Report>),
    Raft(RaftMessage),
    Piece(Piece),
    /// Every piece before `next` has been taken.
    PieceTaken {
        transfer: TransferId,
        next: u64,
    },
    /// The sender's notice. Each of its process has a higher number than the last.
    Notice {
        number: u64,
        bytes: Bytes,
    },
    Pulse(Pulse),
    /// Answers a pulse from a leader that has not heard from its followers.
    Echo,
    /// The last word of a process that stops cleanly.
    Parting(Pledge),
    /// It is looking for a copy to give that to.
    Leaving,
    /// Asks which pieces have been taken. It arrives after all that were sent before it, unless they were lost.
    Asking(Question),
    /// Whether the checkpoint is still wanted.
    Answer {
        question: Question,
        is_open: bool,
    },
    /// See [`crate::Core::send_errand`].
    Errand(Bytes),
    /// From a copy that knows of no leader and cannot stand. It is sent again at each report that shows a need.
    Loan(Loan),
}

/// Entries that follow the last that the two logs seem to share.
#[derive(Serialize, Deserialize)]
pub(crate) struct Loan {
    /// Of the sender's last entry. Its log is the start of that term's leader's.
    pub term: u64,
    pub after: Position,
    pub digest: Option<u64>,
    pub entries: Vec<Entry>,
    /// In the sender's log.
    pub committed: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Question {
    pub transfer: TransferId,
    /// How many pieces had been sent, repeats included.
    pub sent: u64,
}

/// From a busy leader to its followers.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Pulse {
    pub term: u64,
    /// Something will follow at every beat, until a pulse says otherwise.
    pub is_promised: bool,
    /// For how long it has heard from no follower.
    pub unheard_beats: u64,
}

/// All that a copy has promised: it has voted in no later term, and nothing more recent was confirmed with its help.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Pledge {
    pub term: u64,
    pub last: Position,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Report {
    pub term: u64,
    pub last: Position,
    pub committed: Position,
    /// Where the sender's log last changes the members, and every copy that may belong at that point.
    pub members: (Position, BTreeSet<u64>),
    /// It has finished rejoining, and has no trouble.
    pub joined: bool,
    /// Its store holds something, and is not marked as a backup or a copy of the files.
    pub original: bool,
    /// A leader keeps its log from here on for a slow copy. Followers do too, in case they lead next.
    pub keep_from: u64,
    #[serde(with = "present")]
    pub vitals: Vitals,
    #[serde(with = "present")]
    pub standing: Standing,
    /// It follows the envelope.
    #[serde(skip)]
    pub outlook: Option<Outlook>,
    /// It follows that. A copy of 0.6 sends none.
    #[serde(skip)]
    pub extras: Option<Extras>,
    /// It follows those. A copy of 0.7 sends none.
    #[serde(skip)]
    pub past: Option<Past>,
    /// And so does this.
    #[serde(skip)]
    pub arrival: Option<Arrival>,
    /// See [`crate::rejoin::Rejoin::vouches_to`] and [`crate::Core::stop_token`]. It follows the sender's format.
    #[serde(skip)]
    pub vouches: bool,
    /// Its store's, so it ignores any program that reads less. It follows that. Earlier releases leave it at zero.
    #[serde(skip)]
    pub stored_format: u32,
    /// It needs no report at each tick. It follows the hearsay.
    #[serde(skip)]
    pub is_calm: bool,
    /// See [`Pulse::is_promised`].
    #[serde(skip)]
    pub expects_pulses: bool,
    /// It leads, and wants every link measured at each tick.
    #[serde(skip)]
    pub holds_trial: bool,
    /// The longest that it has lately been held up, in any role.
    #[serde(skip)]
    pub stall_beats: u64,
    /// Its machine's, and the age of that reading.
    #[serde(skip)]
    pub clocks: Option<(Clocks, Age)>,
    /// An entry that [ends tokens](crate::members::Tokens::Lapsing), and the least time since it was committed.
    #[serde(skip)]
    pub lapse: Option<(Position, u64)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Past {
    /// Of the last record in the sender's log.
    pub record_age: Age,
    /// Of that whole log, if it is guarded against forks.
    pub digest: Option<u64>,
    /// See [`crate::Status::has_stayed_up`].
    pub has_stayed_up: bool,
    pub stalls: Stalls,
    pub pairing: Pairing,
    /// A voter that the sender would have voted out. See [`crate::Config::absent_ticks`].
    pub absent: Option<u64>,
    /// There is a voter that it does not hear.
    pub misses_a_voter: bool,
}

/// The longest that the sender has lately seen end well: of a leader that was replaced for it, and its own as a follower.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Stalls {
    pub leader_beats: u64,
    pub follower_beats: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Extras {
    pub has_archive: bool,
    /// It has finished rejoining, whatever its trouble.
    pub has_joined: bool,
}

impl Report {
    pub fn has_joined(&self) -> bool {
        self.extras.map_or(self.joined, |it| it.has_joined)
    }

    /// No trouble puts what it has stored in doubt.
    pub fn is_disk_usable(&self) -> bool {
        self.vitals.trouble.is_none_or(|trouble| trouble == Trouble::Full || !trouble.is_of_disk())
    }

    pub fn is_intact(&self) -> bool {
        self.has_joined() && self.is_disk_usable()
    }

    /// See [`Outlook::hears_nothing`].
    pub fn hears_nothing(&self) -> bool {
        self.outlook.is_some_and(|it| it.hears_nothing)
    }
}

/// For a field that is written as an option, and is always there.
mod present {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_some(value)
    }

    pub fn deserialize<'a, T: Deserialize<'a>, D: Deserializer<'a>>(from: D) -> Result<T, D::Error> {
        Option::deserialize(from)?.ok_or_else(|| D::Error::custom("a field is absent"))
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Outlook {
    /// See [`crate::service::Service`].
    pub distance_us: u64,
    pub delay_us: u64,
    pub loss_ppm: u64,
    pub is_preferred: bool,
    /// Nothing has come from the receiver for a while. See [`crate::Output::Redial`].
    pub hears_nothing: bool,
    /// See [`crate::members::History::has_four_voters`].
    pub has_four_voters: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// See [`crate::Core::set_incarnation`].
    pub incarnation: Option<u64>,
    /// The sender leads, and its kernel's boot is committed.
    pub has_booted: bool,
    /// It knows of too many stores that were copied or restored.
    pub doubts_history: bool,
    /// See [`crate::Config::may_found`].
    pub may_found: bool,
    /// The sender has the pledge of the receiver's present process.
    pub keeps_pledge: bool,
    /// See [`crate::Config::incarnation_to_end`].
    pub incarnation_to_end: Option<u64>,
    /// A copy that lacks this entry has not caught up.
    pub owed_index: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Vitals {
    pub trouble: Option<Trouble>,
    /// The number of the receiver's notice that the sender has.
    pub notice_taken: u64,
    pub leads: bool,
    /// The sender's clock; and the receiver's in its last report, plus the time that the sender has held that.
    pub clock_us: u64,
    pub echo_us: Option<u64>,
    /// About how long a commit would take if the sender led.
    pub commit_us: Option<u64>,
    /// The longest silence that it has lately had from a leader.
    pub silence_beats: u64,
    /// See [`crate::measures::Jitter`].
    pub jitter_us: u64,
    /// The end of what it has synced.
    pub durable: Position,
    /// Those of the members that may vote.
    pub voters: BTreeSet<u64>,
    /// What the sender had promised, if it has lost its store to damage.
    pub own_pledge: Option<Pledge>,
    /// What the receiver's last process said as it stopped.
    pub kept_pledge: Option<Pledge>,
}

/// A term, and a count within it.
pub(crate) type TransferId = (u64, u64);

/// Part of a checkpoint, for a copy that needs entries which the leader's log no longer has.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub transfer: TransferId,
    pub number: u64,
    pub content: Content,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Content {
    Rows(Bytes),
    End {
        position: Position,
        members: Bytes,
        /// It follows the envelope.
        #[serde(skip)]
        digest: u64,
    },
    /// The first piece, and the others but the last, for a copy that is not of 0.7.
    Start {
        origin: Origin,
        from: Bytes,
    },
    Part {
        packed: Bytes,
        share: Share,
    },
}

/// A checkpoint, but for its rows.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub position: Position,
    pub digest: u64,
    pub members: Bytes,
}

/// The fields of Raft's messages that we use.
#[derive(Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    kind: u8,
    term: u64,
    log_term: u64,
    index: u64,
    commit: u64,
    commit_term: u64,
    reject: bool,
    reject_hint: u64,
    context: Bytes,
    entries: Vec<Entry>,
    /// It follows the envelope.
    #[serde(skip)]
    pub proof: Option<Proof>,
}

/// The order is part of the format. Proposals are missing because only a leader's own kernel makes them.
const KINDS: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgTimeoutNow,
];

impl RaftMessage {
    pub fn new(message: eraftpb::Message, proof: Option<Proof>) -> Self {
        let kind = KINDS.iter().position(|&kind| kind == message.msg_type);
        Self {
            kind: kind.expect("we use no feature of Raft that sends another kind") as u8,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: message.commit,
            commit_term: message.commit_term,
            reject: message.reject,
            reject_hint: message.reject_hint,
            context: message.context,
            entries: message.entries.iter().map(from_raft).collect(),
            proof,
        }
    }

    /// The term and the last index of the entries that it acknowledges.
    fn acknowledged(&self) -> Option<(u64, u64)> {
        let is_answer = KINDS.get(usize::from(self.kind)) == Some(&MessageType::MsgAppendResponse);
        (is_answer && !self.reject).then_some((self.term, self.index))
    }

    pub fn open(self, from: u64, to: u64) -> Option<eraftpb::Message> {
        Some(eraftpb::Message {
            msg_type: *KINDS.get(usize::from(self.kind))?,
            from,
            to,
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.reject,
            reject_hint: self.reject_hint,
            context: self.context,
            entries: self.entries.into_iter().map(to_raft).collect(),
            ..Default::default()
        })
    }
}
