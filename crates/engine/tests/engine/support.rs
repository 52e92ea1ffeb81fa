//! Two engines with real kernels, whose syncs, dials and deliveries each happen when the test says so.

use std::collections::BTreeMap;

use vatkeep_abi::{
    AlarmId, CodeId, Delivery, End, Host, Key, MapId, NULL_BODY, Raise, Time, Value, ValueBuf, Vm,
};
use vatkeep_engine::{Action, Closing, ConnId, Engine, Options, Side};
use vatkeep_kernel::{
    Boot, ClientValue, Limits, Now, Recovery, Reply, Request, RequestId, Start, Storage,
    admin::{Answer, Command},
};
use vatkeep_wire::{Incarnation, KernelId, Protocol, Token};

pub const IDS: [KernelId; 2] = [KernelId([1; 8]), KernelId([2; 8])];

struct NoCheckpoint;

impl Storage for NoCheckpoint {
    fn get(&mut self, _: &[u8], _: &mut dyn FnMut(&[u8])) {}
    fn scan(&mut self, _: &[u8], _: &mut dyn FnMut(&[u8], &[u8]) -> bool) {}
}

/// Its root answers `make` with a new object and `promise` with a promise of one, keeps the arguments of the last `stow`, and answers every other call with `null`.
struct Echo;

impl Vm for Echo {
    fn load(&mut self, _: CodeId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn run(&mut self, _: CodeId, _: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        let null = Value { body: NULL_BODY, refs: &[] };
        match delivery {
            Delivery::Start { .. } | Delivery::Call { method: "make", .. } => {
                (End::Return(ValueBuf::reference(host.create(0, null).unwrap())), 1)
            }
            Delivery::Call { method: "promise", .. } => {
                let (promise, resolver) = host.open(None).unwrap();
                let object = host.create(0, null).unwrap();
                host.fulfil(resolver, Value { refs: &[object], ..null }).unwrap();
                (End::Return(Value { refs: &[promise], ..null }.to_buf()), 1)
            }
            Delivery::Call { target, method: "stow", args, .. } => {
                let (map, key) = (MapId { owner: target, number: 0 }, Key { object: None, bytes: b"key" });
                host.map_set(map, key, Some(args)).unwrap();
                (End::Return(null.to_buf()), 1)
            }
            Delivery::Call { target, method: "watch", .. } => {
                host.watch(target, target).unwrap();
                (End::Return(null.to_buf()), 1)
            }
            Delivery::Call { target, method: "chatter", .. } => {
                host.log(vatkeep_abi::Level::Info, &"x".repeat(1000));
                host.notify(target, "chatter", null, 0).unwrap();
                (End::Return(null.to_buf()), 1)
            }
            Delivery::Call { method: "alarm", .. } => {
                host.set_alarm(AlarmId { name: "late", subject: "it" }, "look", Raise::AfterMs(60_000))
                    .unwrap();
                (End::Return(null.to_buf()), 1)
            }
            _ => (End::Return(null.to_buf()), 1),
        }
    }
}

pub struct Member {
    pub engine: Engine,
    pub is_syncing: bool,
    pub records: Vec<usize>,
    pub replies: BTreeMap<RequestId, Reply>,
    pub dials_ms: Vec<u64>,
    pub closings: Vec<Closing>,
    pub give_ups: u32,
    /// The other engine's end of the object that this one calls.
    pub url: Token,
    /// The root of its own vat.
    pub own_url: Token,
}

pub struct World {
    pub members: [Member; 2],
    /// Each connection, as the two engines know it.
    wires: Vec<[ConnId; 2]>,
    /// Whether a dial connects by itself. If not, it hangs.
    pub is_reachable: bool,
    /// Whether a silent peer's machine takes what is written.
    pub is_delivering: bool,
    pub now_ms: u64,
    requests: u64,
}

pub fn now(ms: u64) -> Now {
    Now { wall: Time(1_000_000 + ms), steady_us: ms * 1000 }
}

pub fn no_arguments() -> ClientValue {
    ClientValue { body: vec![0x80], refs: Vec::new() }
}

impl World {
    /// Each holds a reference to the other's vat, and they have not yet met.
    pub fn new(options: Options) -> Self {
        Self::with_limits(options, Limits::default())
    }

    pub fn with_limits(options: Options, limits: Limits) -> Self {
        let members = [0, 1].map(|index| {
            let start = Start::NewIncarnation { after: Incarnation(0) };
            let boot = Boot { id: IDS[index], now: now(0), entropy: [index as u8; 32], key: [0; 32], start };
            let roster = [IDS[1 - index]];
            let recovery = Recovery::new(Box::new(NoCheckpoint), Box::new(Echo), limits, boot);
            let kernel = recovery.boot(&roster).unwrap();
            Member {
                engine: Engine::new(kernel, IDS[index], &roster, options, now(0), index as u64),
                is_syncing: true,
                records: Vec::new(),
                replies: BTreeMap::new(),
                dials_ms: Vec::new(),
                closings: Vec::new(),
                give_ups: 0,
                url: Token::default(),
                own_url: Token::default(),
            }
        });
        let mut world = Self {
            members,
            wires: Vec::new(),
            is_reachable: false,
            is_delivering: false,
            now_ms: 0,
            requests: 0,
        };
        for home in [0, 1] {
            let deploy = Command::Deploy { vat: "echo".into(), module: vec![0], args: no_arguments() };
            let Answer::Url(url) = world.command(home, deploy) else { panic!("no URL") };
            world.members[home].own_url = url;
            let Answer::Name(name) = world.command(home, Command::Share { url }) else { panic!("no name") };
            let Answer::Url(url) = world.command(1 - home, Command::Import { name }) else {
                panic!("no URL")
            };
            world.members[1 - home].url = url;
        }
        world
    }

    pub fn connected() -> Self {
        let mut world = Self::new(Options::default());
        world.is_reachable = true;
        world.run(2000);
        world
    }

    pub fn request(&mut self, member: usize, request: Request) -> RequestId {
        let id = self.queue(member, request);
        self.turn(member);
        id
    }

    /// Like `request`, but the kernel does no work yet.
    pub fn queue(&mut self, member: usize, request: Request) -> RequestId {
        self.requests += 1;
        self.members[member].engine.request(RequestId(self.requests), request);
        RequestId(self.requests)
    }

    fn command(&mut self, member: usize, command: Command) -> Answer {
        let id = self.request(member, Request::Admin(Box::new(command)));
        match self.members[member].replies.remove(&id) {
            Some(Reply::Admin(answer)) => answer.unwrap(),
            other => panic!("no answer: {other:?}"),
        }
    }

    /// A client of `member` calls the other's vat.
    pub fn call(&mut self, member: usize) -> RequestId {
        let target = self.members[member].url;
        self.request(
            member,
            Request::Call {
                target,
                method: "echo".into(),
                args: no_arguments(),
                key: None,
                predates_restore: false,
            },
        )
    }

    pub fn is_fulfilled(&self, member: usize, id: RequestId) -> bool {
        matches!(self.members[member].replies.get(&id), Some(Reply::Outcome(Ok(_))))
    }

    /// Returns the wire, unless the dialler no longer wants it.
    pub fn open(&mut self, dialler: usize) -> Option<[ConnId; 2]> {
        let dialled =
            self.members[dialler].engine.opened(IDS[1 - dialler], Side::Dialled, Protocol::NEWEST)?;
        let mut wire = [dialled; 2];
        wire[1 - dialler] =
            self.members[1 - dialler].engine.opened(IDS[dialler], Side::Accepted, Protocol::NEWEST)?;
        self.wires.push(wire);
        self.turn(dialler);
        Some(wire)
    }

    /// Takes a wire's bytes off it, for the test to deliver when it likes.
    pub fn intercept(&mut self, wire: [ConnId; 2], from: usize) -> Vec<u8> {
        let bytes = self.members[from].engine.outbound(wire[from]).to_vec();
        self.members[from].engine.wrote(wire[from], bytes.len());
        bytes
    }

    pub fn deliver(&mut self, wire: [ConnId; 2], to: usize, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.members[to].engine.received(wire[to], bytes);
            self.turn(to);
        }
    }

    pub fn carry(&mut self, wire: [ConnId; 2], from: usize) {
        let bytes = self.intercept(wire, from);
        self.deliver(wire, 1 - from, &bytes);
    }

    pub fn last_wire(&self) -> [ConnId; 2] {
        *self.wires.last().expect("there has been a connection")
    }

    /// Neither end hears of it.
    pub fn lose_wires(&mut self) {
        self.wires.clear();
    }

    /// No wire carries anything for this long.
    pub fn stall_wires(&mut self, ms: u64) {
        let wires = std::mem::take(&mut self.wires);
        self.run(ms);
        self.wires.extend(wires);
    }

    pub fn turn(&mut self, index: usize) {
        let member = &mut self.members[index];
        member.engine.set_time(now(self.now_ms));
        loop {
            member.engine.work(1000);
            member.records.extend(member.engine.seal().map(|record| record.bytes.len()));
            if member.is_syncing {
                member.engine.durable(member.records.len() as u64);
            }
            if !member.engine.is_ready() {
                break;
            }
        }
        while let Some(action) = self.members[index].engine.next_action() {
            let member = &mut self.members[index];
            match action {
                Action::Reply(id, reply) => drop(member.replies.insert(id, reply)),
                Action::Doubt(conn) if self.is_delivering => member.engine.excuse(conn),
                Action::GaveUp(_) => member.give_ups += 1,
                Action::Dial(_) => {
                    member.dials_ms.push(self.now_ms);
                    if self.is_reachable {
                        self.open(index);
                    }
                }
                Action::Close { why, .. } => member.closings.push(why),
                _ => {}
            }
        }
    }

    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms {
            self.now_ms += 1;
            for index in [0, 1] {
                if self.members[index].engine.wake_at().is_some_and(|at_us| at_us <= self.now_ms * 1000) {
                    self.turn(index);
                }
                self.members[index].engine.set_time(now(self.now_ms));
            }
            for wire in self.wires.clone() {
                self.carry(wire, 0);
                self.carry(wire, 1);
            }
        }
    }

    pub fn handshakes(&self) -> [u64; 2] {
        self.members.each_ref().map(|member| member.engine.counters().handshakes)
    }
}
