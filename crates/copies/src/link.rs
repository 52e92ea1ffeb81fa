//! One copy's view of another, which tells that copy's present process from its earlier ones.
//!
//! A copy that restarts may have forgotten what it acknowledged, so nothing that it said before may count afterwards,
//! however late it arrives. Its disk cannot be trusted to number its restarts. Instead each message must echo the
//! receiver's current stamp, and the stamp changes whenever a new session is met. A dead session never learns the
//! new stamp, so it is never heard again.
//!
//! A copy that is resumed from a snapshot of its memory keeps its session. So a stamp also counts its exchanges: the times
//! that it has gone there and back. Any copy that has had two since the snapshot then drops what the resumed one says,
//! and echoes a stamp that it has yet to give. Two copies that seldom talk learn each other's stamps by [`Hearsay`].

use serde::{Deserialize, Serialize};
use vatkeep_store::Position;

use crate::{
    Config, Trouble,
    arrival::Arrival,
    core::BEATS_PER_TICK,
    measures::{Delays, Losses, Times},
    message::{Body, Envelope, Lineage, Outlook, Past, Pledge, Report, Stamp, Standing, VERSION, Vitals},
    rejoin::recency,
    running::Leeway,
    service::Service,
};

/// A copy that has been silent for this long is reported as unreachable.
const SILENT_TICKS: u64 = 30;

/// Each message among three copies tells its receiver how far the exchanges with the third have got. So a copy that is
/// resumed is found out by one that has heard from *either* of the others since, and not only from itself.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Hearsay {
    pub third: u64,
    /// The sender's stamp for the third, and the third's for the sender.
    #[serde(with = "whole")]
    pub senders: Stamp,
    #[serde(with = "whole")]
    pub thirds: Stamp,
    /// The receiver's for the third, as far as the sender has heard.
    #[serde(with = "whole")]
    pub receivers: Stamp,
}

/// For a stamp with its exchanges.
mod whole {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::Stamp;

    pub fn serialize<S: Serializer>(stamp: &Stamp, to: S) -> Result<S::Ok, S::Error> {
        (stamp, stamp.exchanges).serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Stamp, D::Error> {
        <(Stamp, u64)>::deserialize(from).map(|(stamp, exchanges)| Stamp { exchanges, ..stamp })
    }
}

#[derive(Default)]
pub(crate) struct Link {
    pub ours: Stamp,
    pub theirs: Stamp,
    /// A third copy, and the latest stamp that this one is said to have had for it.
    pub said: (u64, Stamp),
    pub heard_at_beat: Option<u64>,
    /// When its present session was first heard.
    pub met_at_tick: Option<u64>,
    /// When anything last came from it, even part of a long message. A stale one shows only that it does not hear us.
    pub stirred_at_tick: u64,
    /// When this copy, as its leader, last sent it anything that shows so.
    pub led_at_beat: u64,
    /// Since when that has asked for an answer, and nothing has come.
    pub unanswered_since_tick: Option<u64>,
    pub leeway: Leeway,
    /// As it last reported, or was last told.
    pub expects_pulses: bool,
    /// Its last pulse said that no one had answered, so it stays alert until the next.
    pub is_alerted: bool,
    pub reported_at_tick: u64,
    /// The newest that its present session reads.
    pub format: u32,
    /// When it was last ignored for reading too old a format, unless it has been heard since.
    pub refused_at_tick: Option<u64>,
    /// From its present session.
    pub report: Option<Report>,
    /// As it last reported, or said as the leader, in any session.
    pub committed_index: u64,
    /// The most recent entry that it has reported as committed, since any other copy last restarted. An operator may have
    /// had that one go on without it.
    pub committed: (u64, u64),
    /// The least recent end that its present session has reported of its log, or nothing once that has led.
    pub came_back_with: Option<(u64, u64)>,
    /// The lineage of its entries if it has any, and [`Report::original`]. These three are as it last reported, in any
    /// session.
    pub holds: Option<Lineage>,
    pub is_original: bool,
    pub is_empty: bool,
    /// The index of the oldest checkpoint that it has some rows of. This too is from any session.
    pub filled_from: Option<u64>,
    /// What had been committed when it was last out of reach.
    pub missed_index: u64,
    /// Its log is of another lineage.
    pub foreign: bool,
    pub notice_taken: u64,
    /// Its clock in its last report, and ours when that came.
    pub clocks_us: Option<(u64, u64)>,
    pub round_trips: Times,
    pub delays: Delays,
    pub worst: crate::service::Worst,
    pub losses: Losses,
    /// What its present session said as it stopped, and where our log had last changed the members by then.
    pub parting: Option<(Pledge, Position)>,
    /// The same from the session before. One that has met us may promise more, so no later one is given this.
    pub kept_pledge: Option<(Pledge, Position)>,
}

#[derive(PartialEq, Eq)]
pub(crate) enum Verdict {
    /// Drop it, and knock.
    Stale,
    /// Forget all that the sender acknowledged or reported before.
    NewSession,
    Current,
}

impl Link {
    pub fn new(session: u64) -> Self {
        Self { ours: Stamp { session, ..Stamp::default() }, ..Self::default() }
    }

    pub fn admit(&mut self, envelope: &Envelope, beat: u64) -> Verdict {
        // Its sender may not have had the latest count yet, but has had the one before.
        let is_recent = (envelope.echo.exchanges..=envelope.echo.exchanges.saturating_add(1))
            .contains(&self.ours.exchanges);
        let is_current = envelope.stamp.session == self.theirs.session;
        if !envelope.echo.is_like(self.ours) || (is_current && !is_recent) {
            return Verdict::Stale;
        }
        (self.stirred_at_tick, self.unanswered_since_tick) = (beat / BEATS_PER_TICK, None);
        (self.heard_at_beat, self.format, self.refused_at_tick) = (Some(beat), envelope.format, None);
        if is_current {
            self.theirs = self.echo_for(envelope);
            self.ours.exchanges = envelope.echo.exchanges + 1;
            return Verdict::Current;
        }
        (self.ours.met, self.ours.exchanges) = (self.ours.met + 1, 0);
        (self.theirs, self.came_back_with) = (envelope.stamp, None);
        self.met_at_tick = Some(beat / BEATS_PER_TICK);
        (self.notice_taken, self.clocks_us, self.kept_pledge) = (0, None, self.parting.take());
        Verdict::NewSession
    }

    /// From now on that session takes nothing that it is sent, since none echoes its stamp.
    pub fn disown(&mut self) {
        (self.ours.met, self.ours.exchanges) = (self.ours.met + 1, 0);
        (self.theirs, self.heard_at_beat, self.came_back_with, self.parting, self.kept_pledge) =
            Default::default();
    }

    pub fn is_refused(&self, now_tick: u64) -> bool {
        self.refused_at_tick.is_some_and(|tick| now_tick - tick <= SILENT_TICKS)
    }

    pub fn note_log(&mut self, report: &Report) {
        let last = if report.vitals.leads { (0, 0) } else { recency(report.last) };
        self.came_back_with = Some(self.came_back_with.map_or(last, |before| before.min(last)));
        self.committed = self.committed.max(recency(report.committed));
    }

    /// Whether the other copy has had a stamp that this session has yet to give.
    pub fn is_from_lost_future(&self, envelope: &Envelope) -> bool {
        envelope.echo.is_later_than(self.ours)
    }

    pub fn note_said(&mut self, third: u64, stamp: Stamp) {
        if self.said.0 != third || !self.said.1.is_later_than(stamp) {
            self.said = (third, stamp);
        }
    }

    /// The latest stamp that is known of the session which sent it.
    pub fn echo_for(&self, envelope: &Envelope) -> Stamp {
        if self.theirs.is_later_than(envelope.stamp) { self.theirs } else { envelope.stamp }
    }

    /// For a message that has waited since it was sealed. One for another session stays stale.
    pub fn freshen(&self, envelope: &mut Envelope) {
        if envelope.echo.is_like(self.theirs) {
            envelope.echo = self.theirs;
        }
    }

    pub fn envelope(&self, config: &Config, to: u64, lineage: Option<Lineage>, body: Body) -> Envelope {
        let (from, format) = (config.this, config.format);
        let (stamp, echo, may_wait, hearsay) = (self.ours, self.theirs, false, None);
        Envelope { version: VERSION, from, to, stamp, echo, lineage, body, format, may_wait, hearsay }
    }

    pub fn heard_within(&self, ticks: u64, now_tick: u64) -> bool {
        self.heard_at_beat.is_some_and(|beat| now_tick - beat / BEATS_PER_TICK <= ticks)
    }

    pub fn is_reachable(&self, now_tick: u64) -> bool {
        self.heard_within(SILENT_TICKS, now_tick) && !self.foreign
    }

    pub fn hears_nothing(&self, now_tick: u64) -> bool {
        now_tick - self.stirred_at_tick > SILENT_TICKS
    }

    pub fn vitals(&self) -> Option<&Vitals> {
        Some(&self.report.as_ref()?.vitals)
    }

    pub fn standing(&self) -> Option<Standing> {
        Some(self.report.as_ref()?.standing)
    }

    pub fn outlook(&self) -> Option<Outlook> {
        self.report.as_ref()?.outlook
    }

    /// The service that it would give as the leader.
    pub fn offer(&self) -> Option<Service> {
        let Outlook { distance_us, delay_us, loss_ppm, .. } = self.outlook()?;
        Some(Service { distance_us, commit_us: self.vitals()?.commit_us?, delay_us, loss_ppm })
    }

    pub fn past(&self) -> Option<Past> {
        self.report.as_ref()?.past
    }

    pub fn arrival(&self) -> Option<&Arrival> {
        self.report.as_ref()?.arrival.as_ref()
    }

    pub fn has_stayed_up(&self) -> bool {
        !self.foreign && self.past().is_some_and(|it| it.has_stayed_up)
    }

    pub fn is_preferred(&self) -> bool {
        self.outlook().is_some_and(|outlook| outlook.is_preferred)
    }

    pub fn trouble(&self) -> Option<Trouble> {
        self.vitals()?.trouble
    }

    /// It would vote, and its store can be relied on.
    pub fn is_sound(&self, now_tick: u64) -> bool {
        self.is_reachable(now_tick) && self.report.as_ref().is_some_and(|report| report.joined)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn from(session: u64, echo: Stamp) -> Envelope {
        let stamp = Stamp { session, ..Stamp::default() };
        Envelope {
            version: VERSION,
            from: 2,
            to: 1,
            stamp,
            echo,
            lineage: None,
            body: Body::Knock,
            format: 0,
            may_wait: false,
            hearsay: None,
        }
    }

    #[test]
    fn a_late_message_from_before_a_restart_is_stale_once_the_new_session_is_met() {
        let mut link = Link::new(1);
        assert!(link.admit(&from(20, link.ours), 0) == Verdict::NewSession);
        let late = from(20, link.ours);
        assert!(link.admit(&late, 0) == Verdict::Current);
        assert!(link.admit(&from(21, link.ours), 0) == Verdict::NewSession);
        assert!(link.admit(&late, 0) == Verdict::Stale);
    }
}
