//! A long chain of promises that follow one another.

mod leader;

use std::time::Duration;

use leader::{Leader, NULL};
use rustix::time::{ClockId, clock_gettime};
use vatkeep_abi::{
    CodeId, Deadline, Delivery, End, Fault, Handle, Host, Key, Level, MapId, Moment, ValueBuf, Vm,
};

const LINKS_PER_CALL: usize = 1000;

struct Chainer;

fn key(bytes: &[u8]) -> Key<'_> {
    Key { object: None, bytes }
}

fn perform(host: &mut dyn Host, root: Handle, method: &str) -> Result<(), Fault> {
    let map = MapId { owner: root, number: 0 };
    let keep = |host: &mut dyn Host, name: &[u8], what| {
        host.map_set(map, key(name), Some(ValueBuf::reference(what).as_value()))
    };
    let kept = |host: &mut dyn Host, name: &[u8]| {
        Ok::<_, Fault>(host.map_get(map, key(name))?.expect("it was kept").refs[0])
    };
    let deadline = Some(Deadline::Steady(Moment(host.moment().0 + 3_600_000)));
    match method {
        "begin a chain" => {
            let (first, resolver) = host.open(deadline)?;
            keep(host, b"first", first)?;
            keep(host, b"resolver", resolver)
        }
        "lengthen it" => {
            let mut resolver = kept(host, b"resolver")?;
            for _ in 0..LINKS_PER_CALL {
                let (next, next_resolver) = host.open(deadline)?;
                host.fulfil(resolver, ValueBuf::reference(next).as_value())?;
                resolver = next_resolver;
            }
            keep(host, b"resolver", resolver)
        }
        "send" => {
            let first = kept(host, b"first")?;
            (0..1000).try_for_each(|_| host.notify(first, "arrive", NULL, 0).map(drop))
        }
        "end it" => {
            let resolver = kept(host, b"resolver")?;
            host.fulfil(resolver, ValueBuf::reference(root).as_value()).map(drop)
        }
        "arrive" => {
            host.log(Level::Info, "arrived");
            Ok(())
        }
        _ => panic!("there is no method {method}"),
    }
}

impl Vm for Chainer {
    fn load(&mut self, _: CodeId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn run(&mut self, _: CodeId, _: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        let Delivery::Call { target, method, .. } = delivery else {
            return (End::Return(ValueBuf::reference(host.create(0, NULL).unwrap())), 1);
        };
        perform(host, target, method).unwrap();
        (End::Return(NULL.to_buf()), 1)
    }
}

/// By this thread's own time, which a crowded machine does not add to.
fn time_of(work: impl FnOnce()) -> Duration {
    let began = clock_gettime(ClockId::ThreadCPUTime);
    work();
    (clock_gettime(ClockId::ThreadCPUTime) - began).try_into().unwrap()
}

#[test]
fn calls_to_the_head_of_a_long_chain_of_promises_do_not_each_walk_it() {
    let mut leader = Leader::new(Chainer, |checkpoint| checkpoint);
    let root = leader.deploy("chainer");
    let making = time_of(|| {
        leader.call(root, "begin a chain");
        (0..100).for_each(|_| leader.call(root, "lengthen it"));
    });

    let sending = time_of(|| leader.call(root, "send"));

    // One walk takes a small part of the making, and one for each call takes it dozens of times over.
    assert!(sending < 5 * making, "{sending:?} to send, and {making:?} to make");
    leader.begin_call(root, "end it");
    (0..10).for_each(|_| leader.turn());
    assert_eq!(leader.logged.len() as u64 + leader.kernel.status().queued, 1000);
}
