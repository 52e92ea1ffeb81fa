//! A kernel whose checkpoints always trail its log by several epochs, as a leader's do while a copy is being sent one
//! after another.

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    rc::Rc,
};

use vatkeep_abi::{CodeId, Delivery, End, Host, Key, MapId, NULL_BODY, Time, Value, ValueBuf, Vm};
use vatkeep_kernel::{
    Boot, ClientValue, Kernel, Limits, Now, Output, Recovery, Reply, Request, RequestId, Start, Storage,
    admin::{Answer, Command},
};
use vatkeep_wire::{
    Incarnation, KernelId, Token,
    record::{self, Change},
};

const EPOCH_BYTES: usize = 1 << 20;
/// More than jobs wait for, and fewer than stall the kernel.
const LAG_EPOCHS: usize = 3;
const NULL: Value<'_> = Value { body: NULL_BODY, refs: &[] };

#[derive(Clone, Default)]
struct Checkpoint(Rc<RefCell<BTreeMap<Vec<u8>, Vec<u8>>>>);

impl Storage for Checkpoint {
    fn get(&mut self, key: &[u8], found: &mut dyn FnMut(&[u8])) {
        self.0.borrow().get(key).inspect(|value| found(value));
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.0.borrow().range(from.to_vec()..).all(|(key, value)| visit(key, value));
    }
}

struct Litterer;

impl Vm for Litterer {
    fn load(&mut self, _: CodeId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn run(&mut self, _: CodeId, _: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        let Delivery::Call { target, method, .. } = delivery else {
            return (End::Return(ValueBuf::reference(host.create(0, NULL).unwrap())), 1);
        };
        match method {
            "write" => host.write(target, Value { body: &[0; EPOCH_BYTES / 8], refs: &[] }).unwrap(),
            "leave a map" => {
                let map = MapId { owner: host.create(0, NULL).unwrap(), number: 0 };
                for number in 0..4000u32 {
                    host.map_set(map, Key { object: None, bytes: &number.to_be_bytes() }, Some(NULL))
                        .unwrap();
                }
            }
            _ => (0..4000).for_each(|_| _ = host.create(0, NULL).unwrap()),
        }
        (End::Return(NULL.to_buf()), 1)
    }
}

struct Leader {
    kernel: Kernel,
    checkpoint: Checkpoint,
    /// The records since the checkpoint.
    log: VecDeque<Vec<u8>>,
    now: Now,
}

impl Leader {
    fn new() -> Self {
        let (checkpoint, now) = (Checkpoint::default(), Now { wall: Time(1), ..Now::default() });
        let start = Start::NewIncarnation { after: Incarnation(0) };
        let boot = Boot { id: KernelId([1; 8]), now, entropy: [1; 32], key: [0; 32], start };
        let limits = Limits { checkpoint_bytes: EPOCH_BYTES, ..Limits::default() };
        let recovery = Recovery::new(Box::new(checkpoint.clone()), Box::new(Litterer), limits, boot);
        Self { kernel: recovery.boot(&[]).unwrap(), checkpoint, log: VecDeque::new(), now }
    }

    fn ask(&mut self, request: Request) -> Reply {
        self.kernel.request(RequestId(self.now.steady_us), request);
        for _ in 0..1000 {
            self.now.steady_us += 10_000;
            self.kernel.set_time(self.now);
            self.kernel.work(1000);
            let sealed = self.kernel.seal();
            self.log.extend(sealed.record);
            self.trail_the_log();
            for output in sealed.outputs {
                if let Output::Reply(_, reply) = output {
                    return reply;
                }
            }
        }
        panic!("there is no reply");
    }

    fn trail_the_log(&mut self) {
        while self.log.iter().filter(|record| record::is_cut(record)).count() > LAG_EPOCHS {
            let record = self.log.pop_front().unwrap();
            for change in record::changes(&record) {
                let rows = &mut self.checkpoint.0.borrow_mut();
                match change.unwrap() {
                    Change::Put { key, value } | Change::Create { key, value } => {
                        rows.insert(key.into(), value.into())
                    }
                    Change::Delete { key } => rows.remove(key),
                };
            }
            if record::is_cut(&record) {
                self.kernel.checkpointed();
            }
        }
    }

    fn call(&mut self, target: Token, method: &str) {
        let reply =
            self.ask(Request::Call { target, method: method.into(), args: no_arguments(), key: None });
        assert!(matches!(reply, Reply::Outcome(Ok(_))), "{reply:?}");
    }
}

fn no_arguments() -> ClientValue {
    ClientValue { body: vec![0x80], refs: Vec::new() }
}

#[test]
fn jobs_and_collection_end_while_other_work_keeps_checkpoints_behind() {
    for litter in ["leave a map", "leave objects"] {
        let mut leader = Leader::new();
        let deploy = Command::Deploy { vat: "litterer".into(), module: vec![0], args: no_arguments() };
        let Reply::Admin(answer) = leader.ask(Request::Admin(Box::new(deploy))) else { panic!("no answer") };
        let Ok(Answer::Url(root)) = *answer else { panic!("no URL") };
        (0..100).for_each(|_| leader.call(root, "write"));

        leader.call(root, litter);
        assert!(!leader.kernel.status().jobs.is_empty());
        (0..200).for_each(|_| leader.call(root, "write"));

        let rows = leader.kernel.status().rows;
        assert_eq!((rows.objects, rows.map_entries), (1, 0), "{litter}");
    }
}
