//! Two calls with one key, which wait at the door on different streams.

#[allow(dead_code)]
mod leader;

use leader::Leader;
use vatkeep_abi::{CodeId, Delivery, End, Host, ValueBuf, Vm};
use vatkeep_kernel::{ClientValue, Refusal, Reply, Request, RequestId, StreamId};

const FIRST_TRY: &[u8] = b"\x81\xa2\x61a\x01\x61b\x02";

struct Echo;

impl Vm for Echo {
    fn load(&mut self, _: CodeId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn run(&mut self, _: CodeId, _: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        let result = match delivery {
            Delivery::Call { args, .. } => ValueBuf { body: args.body.into(), refs: Default::default() },
            _ => ValueBuf::reference(host.create(0, leader::NULL).unwrap()),
        };
        (End::Return(result), 1)
    }
}

/// The replies to a first try that waits behind a burst, and to a second with these arguments.
fn replies(second_try: &[u8]) -> [Result<Vec<u8>, Refusal>; 2] {
    let mut leader = Leader::new(Echo, |checkpoint| checkpoint);
    let target = leader.deploy("echo");
    let mut call = |stream, id, body: &[u8], key: Option<&str>| {
        let args = ClientValue { body: body.into(), refs: Vec::new() };
        let request = Request::Call {
            target,
            method: "echo".into(),
            args,
            key: key.map(Into::into),
            predates_restore: false,
        };
        leader.kernel.request_on(StreamId(stream), RequestId(id), request);
    };
    (10..50).for_each(|id| call(1, id, b"\x80", None));
    call(1, 1, FIRST_TRY, Some("k"));
    call(2, 2, second_try, Some("k"));
    [1, 2].map(|id| match leader.reply_to(RequestId(id)) {
        Reply::Outcome(Ok(value)) => Ok(value.body),
        Reply::Refused(refusal) => Err(refusal),
        other => panic!("{other:?}"),
    })
}

#[test]
fn a_repeat_with_another_spelling_shares_the_answer_of_its_waiting_first_try() {
    assert_eq!(replies(b"\x81\xa2\x61b\x02\x61a\x01"), [Ok(FIRST_TRY.into()), Ok(FIRST_TRY.into())]);
}

#[test]
fn another_call_does_not_take_the_key_of_one_that_waits() {
    assert_eq!(replies(b"\x81\x07"), [Ok(FIRST_TRY.into()), Err(Refusal::KeyReused)]);
}
