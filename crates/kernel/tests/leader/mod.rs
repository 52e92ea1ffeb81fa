//! One kernel, with checkpoints that trail its log by several epochs.

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    rc::Rc,
};

use vatkeep_abi::{NULL_BODY, Time, Value, Vm};
use vatkeep_kernel::{
    Boot, ClientValue, Kernel, Limits, Now, Output, Recovery, Reply, Request, RequestId, Start, Storage,
    admin::{AdminError, Answer, Command},
};
use vatkeep_wire::{
    Incarnation, KernelId, Token,
    record::{self, Change},
};

pub const EPOCH_BYTES: usize = 1 << 20;
/// More than jobs wait for, and fewer than stall the kernel.
const LAG_EPOCHS: usize = 3;
pub const NULL: Value<'_> = Value { body: NULL_BODY, refs: &[] };

#[derive(Clone, Default)]
pub struct Checkpoint(pub Rc<RefCell<BTreeMap<Vec<u8>, Vec<u8>>>>);

impl Storage for Checkpoint {
    fn get(&mut self, key: &[u8], found: &mut dyn FnMut(&[u8])) {
        self.0.borrow().get(key).inspect(|value| found(value));
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.0.borrow().range(from.to_vec()..).all(|(key, value)| visit(key, value));
    }
}

pub struct Leader {
    pub kernel: Kernel,
    checkpoint: Checkpoint,
    /// The records since the checkpoint.
    log: VecDeque<Vec<u8>>,
    now: Now,
    replies: BTreeMap<RequestId, Reply>,
    pub logged: Vec<String>,
}

impl Leader {
    pub fn new<S: Storage + 'static>(vm: impl Vm + 'static, storage: impl FnOnce(Checkpoint) -> S) -> Self {
        Self::begin(vm, storage, Time(1), Incarnation(0))
    }

    pub fn begin<S: Storage + 'static>(
        vm: impl Vm + 'static,
        storage: impl FnOnce(Checkpoint) -> S,
        wall: Time,
        after: Incarnation,
    ) -> Self {
        let (checkpoint, now) = (Checkpoint::default(), Now { wall, ..Now::default() });
        let start = Start::NewIncarnation { after };
        let boot = Boot { id: KernelId([1; 8]), now, entropy: [1; 32], key: [0; 32], start };
        let limits = Limits { checkpoint_bytes: EPOCH_BYTES, ..Limits::default() };
        let recovery = Recovery::new(Box::new(storage(checkpoint.clone())), Box::new(vm), limits, boot);
        Self {
            kernel: recovery.boot(&[]).unwrap(),
            checkpoint,
            log: VecDeque::new(),
            now,
            replies: BTreeMap::new(),
            logged: Vec::new(),
        }
    }

    #[allow(dead_code, reason = "each test file has a copy of this module")]
    pub fn crash_and_restart(&mut self, vm: impl Vm + 'static) {
        self.start_again(vm, Start::Resume);
    }

    /// Its next start finds none of the rows that it has logged in this table.
    #[allow(dead_code, reason = "each test file has a copy of this module")]
    pub fn erase_table(&mut self, table: u8) {
        let mut writer = record::Writer::with_capacity(0);
        for change in self.log.iter().flat_map(|record| record::changes(record)) {
            if let Change::Put { key, .. } | Change::Create { key, .. } = change.unwrap()
                && key[0] == table
            {
                writer.push(Change::Delete { key });
            }
        }
        self.log.push_back(writer.finish(false));
    }

    pub fn start_again(&mut self, vm: impl Vm + 'static, start: Start) {
        let boot = Boot { id: KernelId([1; 8]), now: self.now, entropy: [2; 32], key: [0; 32], start };
        let limits = Limits { checkpoint_bytes: EPOCH_BYTES, ..Limits::default() };
        let mut recovery = Recovery::new(Box::new(self.checkpoint.clone()), Box::new(vm), limits, boot);
        self.log.iter().for_each(|record| recovery.replay(record).unwrap());
        self.kernel = recovery.boot(&[]).unwrap();
        self.turn();
    }

    /// Lets 10 ms pass.
    pub fn turn(&mut self) {
        self.now.steady_us += 10_000;
        self.kernel.set_time(self.now);
        self.kernel.work(1000);
        let sealed = self.kernel.seal();
        self.log.extend(sealed.record);
        self.trail_the_log();
        for output in sealed.outputs {
            match output {
                Output::Reply(id, reply) => {
                    self.kernel.reply_left(id);
                    self.replies.insert(id, reply);
                }
                Output::Log { text, .. } => self.logged.push(text),
                _ => {}
            }
        }
        while let Some(errand) = self.kernel.next_errand() {
            (errand.work)();
            self.kernel.errand_done(errand.id);
        }
    }

    fn submit(&mut self, request: Request) -> RequestId {
        let id = RequestId(self.now.steady_us);
        self.kernel.request(id, request);
        self.turn();
        id
    }

    pub fn reply_to(&mut self, id: RequestId) -> Reply {
        for _ in 0..1000 {
            if let Some(reply) = self.replies.remove(&id) {
                return reply;
            }
            self.turn();
        }
        panic!("there is no reply");
    }

    fn trail_the_log(&mut self) {
        while self.log.iter().filter(|record| record::ends_epoch(record)).count() > LAG_EPOCHS {
            let record = self.log.pop_front().unwrap();
            for change in record::changes(&record) {
                let rows = &mut self.checkpoint.0.borrow_mut();
                change.unwrap().apply_to(rows);
            }
            if record::ends_epoch(&record) {
                self.kernel.checkpointed();
            }
        }
    }

    pub fn deploy(&mut self, vat: &str) -> Token {
        let deploy = Command::Deploy { vat: vat.into(), module: vec![0], args: no_arguments() };
        let Ok(Answer::Url(root)) = self.command(deploy) else { panic!("no URL") };
        root
    }

    pub fn command(&mut self, command: Command) -> Result<Answer, AdminError> {
        let id = self.submit(Request::Admin(Box::new(command)));
        let Reply::Admin(answer) = self.reply_to(id) else { panic!("no answer") };
        *answer
    }

    pub fn begin_call(&mut self, target: Token, method: &str) -> RequestId {
        self.submit(Request::Call {
            target,
            method: method.into(),
            args: no_arguments(),
            key: None,
            predates_restore: false,
        })
    }

    pub fn end_call(&mut self, id: RequestId) {
        let reply = self.reply_to(id);
        assert!(matches!(reply, Reply::Outcome(Ok(_))), "{reply:?}");
    }

    pub fn call(&mut self, target: Token, method: &str) {
        let id = self.begin_call(target, method);
        self.end_call(id);
    }
}

fn no_arguments() -> ClientValue {
    ClientValue { body: vec![0x80], refs: Vec::new() }
}
