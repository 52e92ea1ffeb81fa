//! Every release sends these bytes, and stored outboxes hold them. `released.hex` is what 0.1.0 wrote for every kind of
//! frame and entry, a line each, and `released-2.hex` is what 0.4.0 wrote for those of version 2. Never record either
//! again: add to the protocol instead.

use vatkeep_abi::{Code, Effect, Rejection};
use vatkeep_link::{Decoder, Frame, Greeting, PREFACE, Serial};
use vatkeep_wire::{
    Ack, Batch, Entry, Export, Hello, Incarnation, KernelId, Mark, Name, Passed, Payload, Question, Receipt,
    Reference, ReplyTo, Tag, Target,
    reconcile::{Digest, Reconcile, Scope},
    record,
    trace::{Fact, Lane, Party, Seed, Trace},
};

const TAG: Tag = Tag(*b"sixteen tag byte");
const MARK: Mark = Mark { branch: 1 << 60, position: 300, proof: TAG };
const OBJECT: Export = Export { number: 70_000, tag: TAG };
const PARTY: Party = Party { id: KernelId(*b"kernelid"), incarnation: Incarnation(1 << 40) };
const NAME: Name = Name { home: PARTY.id, incarnation: PARTY.incarnation, number: 9, tag: TAG };
const RECEIPT: Receipt = Receipt { vat: 2, label: 3, proof: *b"receipts" };

fn calls() -> Vec<Entry<'static>> {
    let refs = [
        Reference::Mine(OBJECT),
        Reference::Yours(OBJECT),
        Reference::Third { name: NAME, pin: 4, has_met: false },
        Reference::Promise(Passed { number: 5, origin: NAME, hops: 1, alias: TAG }),
    ];
    let value = || Payload { body: b"body", refs: refs.into_iter().collect() };
    let call = |target, reply| Entry::Call { target, method: "pay", args: value(), reply, hops: 1 };
    let error = |effect| Rejection { data: vec![7], ..Rejection::new(Code::Threw, effect, "no") };
    vec![
        call(Target::Object(OBJECT), ReplyTo::OneWay(RECEIPT)),
        call(Target::Promise(Question::Passed(5)), ReplyTo::Result(6)),
        Entry::Resolve { question: Question::Passed(5), outcome: Ok(value()), keep: true },
        Entry::Resolve { question: Question::Result(6), outcome: Err(error(Effect::Ran)), keep: false },
        Entry::Failed { receipt: RECEIPT, method: "pay", error: error(Effect::DidNotRun) },
        Entry::Failed { receipt: RECEIPT, method: "pay", error: error(Effect::InDoubt) },
        Entry::Finish(Question::Result(6)),
        Entry::Forget(5),
        Entry::Drop { object: OBJECT, seen: 8 },
        Entry::Claim(OBJECT),
        Entry::Claimed { claim: 10, found: true },
        Entry::Release { pin: 4 },
        Entry::Ping,
    ]
}

fn codes() -> [Code; 17] {
    use Code::*;
    let restarted = PeerRestarted { state_lost: true };
    [
        Threw,
        Trapped,
        OutOfFuel,
        OutOfMemory,
        NoSuchMethod,
        BadArguments,
        NoSuchObject,
        BadTarget,
        Revoked,
        VatTerminated,
        Overdue,
        Abandoned,
        Cycle,
        restarted,
        PeerRetired,
        OutboxFull,
        QueueFull,
    ]
}

fn comparisons() -> [Reconcile; 7] {
    let mut digest = Digest::default();
    digest.change(OBJECT, true);
    [
        Reconcile::Marker { id: 1, scope: Scope::Total },
        Reconcile::Marker { id: 1, scope: Scope::Range { from: 2, upto: 3, list: true } },
        Reconcile::Echo { id: 1, upto: 3, digest, rows: vec![OBJECT] },
        Reconcile::Missing(vec![OBJECT]),
        Reconcile::Unknown(vec![OBJECT]),
        Reconcile::Audit { id: 4 },
        Reconcile::Report { id: 4, compared: 5, difference_count: 6, differences: vec!["odd".into()] },
    ]
}

fn traces() -> [Trace; 5] {
    let seeds =
        [Seed::Object { number: 1, proof: 2 }, Seed::Promise { asker: PARTY, question: Question::Result(6) }];
    let facts = vec![
        Fact::Is { seed: seeds[0], node: 1 },
        Fact::Held { node: 1, holds: 2 },
        Fact::Anchored { node: 3 },
        Fact::Waits { node: 4, any: true },
        Fact::Edge { from: 1, to: 3 },
        Fact::Exported { node: 1, holder: PARTY, mention: 5 },
        Fact::Remote { node: 4, home: PARTY, seed: seeds[1], sent: 6, received: 7 },
        Fact::Truncated,
    ];
    [
        Trace::Explore { id: 9, begins: Some(Lane::Patient), limit: 1 << 16, seeds: seeds.to_vec() },
        Trace::Found { id: 9, facts, more: true },
        Trace::Confirm { id: 9 },
        Trace::Confirmed { id: 9, changed: vec![3], received: vec![(PARTY, 6)] },
        Trace::Lost { id: 9 },
    ]
}

fn entries() -> Vec<Entry<'static>> {
    let mut entries = calls();
    entries.extend(codes().map(|code| Entry::Gone { object: OBJECT, code }));
    entries.extend(comparisons().map(Entry::Reconcile));
    entries.extend(traces().map(Entry::Trace));
    entries.push(Entry::Relay { ahead: vec![PARTY], behind: vec![], trace: Trace::Lost { id: 9 } });
    entries
}

fn frames() -> [Frame; 9] {
    let (incarnation, knows) = (PARTY.incarnation, Incarnation(2));
    let hello = Hello { incarnation, knows, received: 3, acknowledged: 4, mark: Some(MARK), probe: true };
    let mut entries = Vec::new();
    record::put_sized(&mut entries, &[1; 200]);
    [
        Frame::Greeting(Greeting { hello, serial: Serial { boot: 5, number: 6 }, window_bytes: 7 }),
        Frame::Batch { batch: Batch { first: 8, count: 1, mark: MARK, entries: entries.into() }, backlog: 9 },
        Frame::Ack(Ack { received: 8, mark: MARK }),
        Frame::Credit { limit: 10 },
        Frame::Need { limit: 11 },
        Frame::Forfeit { bytes: 12 },
        Frame::Ping,
        Frame::Pong,
        Frame::Goodbye("idle".into()),
    ]
}

#[test]
fn every_frame_and_entry_is_written_and_read_as_the_first_release_did() {
    let (preface, rest) = include_str!("released.hex").split_once('\n').unwrap();
    assert_eq!(hex::decode(preface).unwrap(), PREFACE);
    compare(rest, frames().into(), entries());
}

#[test]
fn what_version_2_added_is_written_and_read_as_its_release_did() {
    let frames = vec![Frame::Timed { at_us: 1 << 40 }, Frame::Echo { at_us: 1 << 41 }];
    let expired = Entry::Expired { result: 6, refs: [Reference::Mine(OBJECT)].into_iter().collect() };
    // Only release 0.4 sent the first.
    compare(include_str!("released-2.hex").split_once('\n').unwrap().1, frames, vec![expired]);
}

fn compare(released: &str, frames: Vec<Frame>, entries: Vec<Entry<'_>>) {
    let mut lines = released.lines().map(|line| hex::decode(line).unwrap());
    let mut decoder = Decoder::default();
    assert_eq!(decoder.next(&mut &PREFACE[..], u64::MAX).unwrap(), None);

    for frame in frames {
        let (released, mut written) = (lines.next().unwrap(), Vec::new());
        frame.encode(&mut written);
        assert_eq!(written, released, "{frame:?}");
        assert_eq!(decoder.next(&mut &released[..], u64::MAX).unwrap(), Some(frame));
    }
    for entry in entries {
        let (released, mut written) = (lines.next().unwrap(), Vec::new());
        record::append(&mut written, &entry);
        assert_eq!(written, released, "{entry:?}");
        assert_eq!(Entry::decode(&released), Some(entry));
    }
    assert_eq!(lines.next(), None);
}
