//! A copy must be able to talk to one of release 0.5.0. `released.hex` is what that release wrote for every kind of
//! message, a line each. Never record it again: add to the format instead.

use vatkeep_store::Kind;

use super::*;

const AT: Position = Position { index: 300, term: 4 };
const PLEDGE: Pledge = Pledge { term: 5, last: AT };

fn report(trouble: Trouble) -> Body {
    let vitals = Vitals {
        trouble: Some(trouble),
        notice_taken: 6,
        leads: true,
        clock_us: 7,
        echo_us: Some(8),
        commit_us: Some(9),
        silence_beats: 10,
        jitter_us: 11,
        durable: Position { index: 299, term: 4 },
        voters: [1, 2].into(),
        own_pledge: Some(PLEDGE),
        kept_pledge: Some(Pledge { term: 12, ..PLEDGE }),
    };
    Body::Report(Box::new(Report {
        term: 5,
        last: AT,
        committed: Position { index: 298, term: 3 },
        members: (Position { index: 2, term: 1 }, [1, 2, 3].into()),
        joined: true,
        original: false,
        keep_from: 13,
        vitals,
        standing: Standing {
            incarnation: Some(15),
            has_booted: true,
            doubts_history: false,
            may_found: true,
            keeps_pledge: false,
            incarnation_to_end: Some(16),
            owed_index: 297,
        },
        outlook: None,
        extras: None,
        past: None,
        arrival: None,
        vouches: false,
        stored_format: 0,
        is_calm: false,
        clocks: None,
        lapse: None,
        expects_pulses: false,
        holds_trial: false,
        stall_beats: 0,
    }))
}

fn raft(msg_type: MessageType) -> Body {
    let entry = |kind| to_raft(Entry { position: AT, kind, data: "data".into() });
    Body::Raft(RaftMessage::new(
        eraftpb::Message {
            msg_type,
            term: 5,
            log_term: 4,
            index: 299,
            commit: 298,
            commit_term: 3,
            reject: true,
            reject_hint: 14,
            context: "context".into(),
            entries: [Kind::Record, Kind::Members].into_iter().map(entry).collect(),
            ..Default::default()
        },
        None,
    ))
}

fn envelopes() -> Vec<Envelope> {
    use MessageType::*;
    use Trouble::*;
    let piece = |content| Body::Piece(Piece { transfer: (5, 1), number: 2, content });
    let question = Question { transfer: (5, 1), sent: 4 };
    let mut bodies = vec![
        Body::Knock,
        piece(Content::Rows("rows".into())),
        piece(Content::End { position: AT, members: "members".into(), digest: 0 }),
        Body::PieceTaken { transfer: (5, 1), next: 3 },
        Body::Notice { number: 6, bytes: "notice".into() },
        Body::Pulse(Pulse { term: 5, is_promised: true, unheard_beats: 7 }),
        Body::Echo,
        Body::Parting(PLEDGE),
        Body::Leaving,
        Body::Asking(question),
        Body::Answer { question, is_open: true },
    ];
    bodies.extend([Full, Failing, Hung, Damaged, Stuck, Unfit, Expired].map(report));
    bodies
        .extend([MsgAppend, MsgAppendResponse, MsgHeartbeat, MsgHeartbeatResponse, MsgTimeoutNow].map(raft));
    bodies.extend(
        [MsgRequestPreVote, MsgRequestPreVoteResponse, MsgRequestVote, MsgRequestVoteResponse].map(raft),
    );
    let (stamp, echo) =
        (Stamp { session: 1 << 60, met: 1, exchanges: 0 }, Stamp { session: 1 << 61, met: 2, exchanges: 0 });
    let lineage = Some(Lineage { founder: 1, number: 1 << 62 });
    let seal = |body| Envelope {
        version: VERSION,
        from: 2,
        to: 3,
        stamp,
        echo,
        lineage,
        body,
        format: SHARED_FORMAT,
        may_wait: false,
        hearsay: None,
    };
    bodies.into_iter().map(seal).collect()
}

#[test]
fn every_message_is_written_and_read_as_release_0_5_0_did() {
    let (lines, envelopes) = (include_str!("released.hex").lines(), envelopes());
    assert_eq!(lines.clone().count(), envelopes.len());
    for (line, envelope) in lines.zip(envelopes) {
        let (released, written) = (hex::decode(line).unwrap(), envelope.encode());
        let added = written.strip_prefix(&released[..]).unwrap();
        assert!(added.iter().all(|&byte| byte == 0));
        assert_eq!(Envelope::decode(&released).unwrap().encode(), written);
    }
}

#[test]
fn every_message_shows_which_format_its_sender_reads() {
    let format_of = |bytes: &[u8]| Envelope::decode(bytes).unwrap().format;
    for (line, envelope) in include_str!("released.hex").lines().zip(envelopes()) {
        let written = Envelope { format: 5, ..envelope }.encode();
        assert_eq!(format_of(&hex::decode(line).unwrap()), 3);
        let stated_at = written.iter().rposition(|&byte| byte != 0).unwrap();
        assert_eq!(format_of(&written[..stated_at]), 4);
        assert_eq!(format_of(&written), 5);
    }
}
