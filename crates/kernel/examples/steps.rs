//! Two kernels with no disk, link or sandbox, for counting the instructions of their steps under `cachegrind`.
//!
//! `steps echo COUNT IN_FLIGHT` makes awaited calls between two vats. `steps hold COUNT IN_FLIGHT` makes clients' calls with keys,
//! each of which passes an object, is returned another, and calls that. `steps gather COUNT IN_FLIGHT` makes clients' calls that are
//! left open, as an escrow leaves them, until one call for all of them is answered. With one in flight, each message has a batch of its own.

use vatkeep_abi::{
    CodeId, Deadline, Delivery, End, Handle, Host, Key, MapId, NULL_BODY, REF_BODY, Time, Until, Value,
    ValueBuf, Vm,
};
use vatkeep_kernel::{
    Boot, ClientValue, Kernel, Limits, Now, Output, Recovery, Reply, Request, RequestId, Start, Storage,
    admin::{Answer, Command},
};
use vatkeep_wire::{Incarnation, KernelId, Token};

const IDS: [KernelId; 2] = [KernelId([1; 8]), KernelId([2; 8])];
const NULL: Value<'_> = Value { body: NULL_BODY, refs: &[] };
const ECHOES_PER_REQUEST: u8 = 100;

struct Empty;

impl Storage for Empty {
    fn get(&mut self, _: &[u8], _: &mut dyn FnMut(&[u8])) {}
    fn scan(&mut self, _: &[u8], _: &mut dyn FnMut(&[u8], &[u8]) -> bool) {}
}

#[derive(Default)]
struct Program {
    gathered: u64,
}

impl Vm for Program {
    fn load(&mut self, _: CodeId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn run(&mut self, _: CodeId, _: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        let null = || (End::Return(ValueBuf { body: NULL_BODY.into(), refs: Vec::new() }), 1);
        let (target, method, argument, left) = match delivery {
            Delivery::Start { .. } | Delivery::Call { method: "reserve", .. } => {
                return (End::Return(ValueBuf::reference(host.create(0, NULL).unwrap())), 1);
            }
            Delivery::Call { method: "echo", args, .. } => {
                (args.refs[0], "ping", None, ECHOES_PER_REQUEST - 1)
            }
            Delivery::Call { method: "hold", args, .. } => {
                (args.refs[0], "reserve", host.create(0, NULL).ok(), 1)
            }
            Delivery::Call { method: "gather", target, args, .. } => {
                let (answer, resolver) = host.open(Some(Deadline::Wall(Time(u64::MAX)))).unwrap();
                let (map, bytes) = (MapId { owner: target, number: 0 }, &self.gathered.to_be_bytes());
                host.map_set(
                    map,
                    Key { object: None, bytes },
                    Some(Value { body: REF_BODY, refs: &[resolver] }),
                )
                .unwrap();
                if self.gathered == 0 {
                    host.write(target, args).and_then(|()| host.wake_at_group_end(target)).unwrap();
                }
                self.gathered += 1;
                return (End::Return(ValueBuf::reference(answer)), 1);
            }
            Delivery::GroupEnd { target, state, .. } => {
                let promises = vec![host.call(state.refs[0], "ping", NULL).unwrap()];
                return wait(ValueBuf { body: Vec::new(), refs: vec![target] }, promises);
            }
            Delivery::Resume { state: Value { body: [], refs }, .. } => {
                for number in 0..std::mem::take(&mut self.gathered) {
                    let (map, key) = (
                        MapId { owner: refs[0], number: 0 },
                        Key { object: None, bytes: &number.to_be_bytes() },
                    );
                    let resolver = host.map_get(map, key).unwrap().unwrap().refs[0];
                    host.fulfil(resolver, NULL).and_then(|_| host.map_set(map, key, None)).unwrap();
                }
                return null();
            }
            Delivery::Resume { state: Value { body: &[left @ 1..=u8::MAX], refs }, .. } => {
                (refs[0], "ping", None, left - 1)
            }
            _ => return null(),
        };
        let args =
            if argument.is_some() { Value { body: REF_BODY, refs: argument.as_slice() } } else { NULL };
        let result = host.call(target, method, args).unwrap();
        let state =
            ValueBuf { body: vec![left], refs: vec![if argument.is_some() { result } else { target }] };
        wait(state, vec![result])
    }
}

fn wait(state: ValueBuf, promises: Vec<Handle>) -> (End, u64) {
    (End::Wait { state, promises, until: Until::All, deadline: None, label: String::new() }, 1)
}

struct Network {
    kernels: [Kernel; 2],
    requests: u64,
}

impl Network {
    fn new() -> Self {
        let mut kernels = [0, 1].map(|nth| {
            let (now, start) =
                (Now { wall: Time(1), steady_us: 0 }, Start::NewIncarnation { after: Incarnation(0) });
            let boot = Boot { id: IDS[nth], now, entropy: [nth as u8; 32], key: [0; 32], start };
            let recovery =
                Recovery::new(Box::new(Empty), Box::new(Program::default()), Limits::default(), boot);
            let mut kernel = recovery.boot(&IDS).unwrap();
            kernel.seal();
            kernel
        });
        let hellos = [0, 1].map(|nth| kernels[nth].greet(IDS[1 - nth]));
        for nth in [0, 1] {
            kernels[nth].connect(IDS[1 - nth], hellos[nth], hellos[1 - nth]).unwrap();
        }
        Self { kernels, requests: 0 }
    }

    fn ask(&mut self, nth: usize, request: impl Fn(u64) -> Request, count: u64) -> Vec<Reply> {
        for _ in 0..count {
            self.requests += 1;
            self.kernels[nth].request(RequestId(self.requests), request(self.requests));
        }
        let mut replies = Vec::new();
        while replies.len() < count as usize {
            [0, 1].into_iter().for_each(|nth| self.turn(nth, &mut replies));
        }
        replies
    }

    fn turn(&mut self, nth: usize, replies: &mut Vec<Reply>) {
        let [kernel, peer] = self.kernels.get_disjoint_mut([nth, 1 - nth]).unwrap();
        kernel.work(1_000_000);
        for output in kernel.seal().outputs {
            match output {
                Output::Ack(_, ack) => peer.acknowledge(IDS[nth], ack).unwrap(),
                Output::Reply(id, reply) => {
                    kernel.reply_left(id);
                    replies.push(reply);
                }
                other => panic!("{other:?}"),
            }
        }
        while let Some(batch) = kernel.outgoing(IDS[1 - nth], 1 << 20) {
            peer.receive(IDS[nth], batch).unwrap();
        }
    }

    fn command(&mut self, nth: usize, command: &Command) -> Answer {
        let reply = self.ask(nth, |_| Request::Admin(command.clone().into()), 1).pop();
        let Some(Reply::Admin(answer)) = reply else { panic!("{reply:?}") };
        answer.unwrap()
    }

    fn url(&mut self, nth: usize, command: &Command) -> Token {
        let Answer::Url(url) = self.command(nth, command) else { panic!("it gives a URL") };
        url
    }
}

fn main() {
    let [_, method, count, in_flight] = &Vec::from_iter(std::env::args())[..] else {
        panic!("usage: steps echo|hold|gather COUNT IN_FLIGHT")
    };
    let [count, in_flight] = [count, in_flight].map(|text| text.parse::<u64>().expect("it is a number"));
    let per_round = in_flight * if method == "echo" { ECHOES_PER_REQUEST.into() } else { 1 };
    let mut network = Network::new();
    let no_args = ClientValue { body: NULL_BODY.into(), refs: Vec::new() };
    let deploy = Command::Deploy { vat: "vat".into(), module: Vec::new(), args: no_args };
    let [target, url] = [0, 1].map(|nth| network.url(nth, &deploy));
    let Answer::Name(name) = network.command(1, &Command::Share { url }) else { panic!("it gives a name") };
    let args = ClientValue { body: REF_BODY.into(), refs: vec![network.url(0, &Command::Import { name })] };
    for _ in 0..count / per_round {
        let call = |id: u64| Request::Call {
            predates_restore: false,
            target,
            method: method.clone(),
            args: args.clone(),
            key: Some(id.to_string()),
        };
        assert!(network.ask(0, call, in_flight).iter().all(|reply| matches!(reply, Reply::Outcome(Ok(_)))));
    }
    for counters in network.kernels.map(|mut kernel| kernel.status().counters) {
        let [cranks, look_ups, rows, bytes] =
            [counters.cranks, counters.row_look_ups, counters.rows_logged, counters.record_bytes]
                .map(|all| all as f64 / count as f64);
        println!("{cranks:.1} cranks, {look_ups:.1} look-ups, {rows:.1} rows, {bytes:.0} bytes");
    }
}
