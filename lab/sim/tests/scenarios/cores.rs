//! A kernel logs the same records however many threads run its vats, and in whatever order.
//!
//! The oracle's vats share one memory, so this has vats that share nothing, on real threads. Each mixes all that it reads into what it does next.

mod mixer;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, RwLock, mpsc},
};

use vatkeep_kernel::{
    Boot, Chore, ClientValue, Crew, Kernel, Limits, Meter, Now, Output, Recovery, Reply, Request, RequestId,
    Start, Stint, Storage, Tools,
    admin::{Answer, Command, Counters},
};
use vatkeep_wire::{
    Incarnation, KernelId,
    record::{self, Change},
};

use self::mixer::Mixer;

const VATS: usize = 9;

#[derive(Clone, Default)]
struct Checkpoint(Arc<RwLock<BTreeMap<Vec<u8>, Vec<u8>>>>);

impl Storage for Checkpoint {
    fn get(&mut self, key: &[u8], found: &mut dyn FnMut(&[u8])) {
        self.0.read().unwrap().get(key).inspect(|value| found(value));
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.0.read().unwrap().range(from.to_vec()..).all(|(key, value)| visit(key, value));
    }
}

/// The scheduler would otherwise go by how long the work took.
struct Stopped;

impl Meter for Stopped {
    fn lap_ns(&mut self) -> u64 {
        0
    }
}

/// With no threads it runs nothing, and so leaves every task to the kernel.
struct Threads(usize, fastrand::Rng, Checkpoint, mpsc::Sender<Chore>);

impl Crew for Threads {
    fn threads(&mut self) -> usize {
        7
    }

    fn run(&mut self, work: &mut Vec<Stint>, _: usize, _: Tools<'_>) {
        let Self(threads @ 1.., rng, checkpoint, _) = self else { return };
        rng.shuffle(work);
        let each = work.len().div_ceil(*threads);
        std::thread::scope(|scope| {
            for share in work.chunks_mut(each) {
                scope.spawn(|| {
                    let mut tools =
                        Tools { vm: &mut Mixer, storage: &mut checkpoint.clone(), meter: &mut Stopped };
                    share.iter_mut().for_each(|it| it.run(&mut tools));
                });
            }
        });
    }

    /// They race with the kernel, unless there is only one thread.
    fn offer(&mut self, chores: Vec<Chore>, _: usize) {
        chores.into_iter().filter(|_| self.0 > 1).for_each(|chore| self.3.send(chore).unwrap());
    }

    fn is_free(&self) -> bool {
        true
    }
}

type Rows = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

fn rows(record: &[u8]) -> Rows {
    let row = |change| match change {
        Change::Put { key, value } | Change::Create { key, value } => (key.to_vec(), Some(value.to_vec())),
        Change::Delete { key } => (key.to_vec(), None),
        Change::DeleteRange { from, to } => (from.to_vec(), Some(to.to_vec())),
    };
    record::changes(record).map(Result::unwrap).map(row).collect()
}

#[derive(Default)]
struct Machine {
    checkpoint: Checkpoint,
    tail: VecDeque<Vec<u8>>,
    now: Now,
    requests: u64,
    records: Vec<Vec<u8>>,
    replies: Vec<Reply>,
}

impl Machine {
    fn boot(&self, start: Start, threads: usize) -> Kernel {
        let boot = Boot {
            id: KernelId([1; 8]),
            now: self.now,
            entropy: [self.requests as u8; 32],
            key: [0; 32],
            start,
        };
        let limits =
            Limits { checkpoint_bytes: 192 << 10, suspect_ms: 20, open_promise_ms: 100, ..Limits::default() };
        let mut recovery = Recovery::new(Box::new(self.checkpoint.clone()), Box::new(Mixer), limits, boot);
        self.tail.iter().for_each(|record| recovery.replay(record).unwrap());
        let mut kernel = recovery.boot(&[]).unwrap();
        kernel.set_meter(Box::new(Stopped));
        let (sender, chores) = mpsc::channel();
        std::thread::spawn(|| chores.into_iter().for_each(Chore::run));
        let rng = fastrand::Rng::with_seed(threads as u64);
        kernel.set_crew(Box::new(Threads(threads, rng, self.checkpoint.clone(), sender)));
        kernel
    }

    fn request(&mut self, kernel: &mut Kernel, request: Request) {
        self.requests += 1;
        kernel.request(RequestId(self.requests), request);
    }

    fn turn(&mut self, kernel: &mut Kernel) {
        self.now.steady_us += 10_000;
        kernel.set_time(self.now);
        kernel.work(1000);
        let sealed = kernel.seal();
        self.records.extend(sealed.record.clone());
        self.tail.extend(sealed.record);
        for output in sealed.outputs {
            if let Output::Reply(id, reply) = output {
                kernel.reply_left(id);
                self.replies.push(reply);
            }
        }
        while self.tail.iter().filter(|record| record::ends_epoch(record)).count() > 1 {
            let record = self.tail.pop_front().unwrap();
            for (key, value) in rows(&record) {
                let mut stored = self.checkpoint.0.write().unwrap();
                stored.remove(&key);
                stored.extend(value.map(|value| (key, value)));
            }
            if record::ends_epoch(&record) {
                kernel.checkpointed();
            }
        }
    }

    fn told(&self) -> String {
        format!("{:?}", self.replies)
    }

    fn command(&mut self, kernel: &mut Kernel, command: Command) -> Answer {
        self.request(kernel, Request::Admin(Box::new(command)));
        self.turn(kernel);
        let Some(Reply::Admin(answer)) = self.replies.pop() else { panic!("there is no answer") };
        answer.unwrap()
    }
}

/// Half-way, the store moves to a machine with the second number of threads.
fn run(threads: [usize; 2]) -> (Machine, Counters) {
    let (mut machine, mut rng) = (Machine::default(), fastrand::Rng::with_seed(0));
    let mut kernel = machine.boot(Start::NewIncarnation { after: Incarnation(0) }, threads[0]);
    let roots = Vec::from_iter((0..VATS).map(|nth| {
        let args = ClientValue { body: vec![0x80], refs: Vec::new() };
        let deploy = Command::Deploy { vat: format!("vat-{nth}"), module: vec![0], args };
        let Answer::Url(root) = machine.command(&mut kernel, deploy) else { panic!("there is no URL") };
        root
    }));
    for turn in 0..200 {
        if turn == 100 {
            kernel = machine.boot(Start::Resume, threads[1]);
        }
        // No batch is filled, since its bytes are only estimated, and in another way for an adopted crank.
        for _ in 0..rng.usize(..16) {
            let [target, friend] = [(); 2].map(|()| roots[rng.usize(..VATS).min(rng.usize(..VATS))]);
            let args = ClientValue { body: mixer::body(3, rng.u64(..)), refs: vec![friend] };
            machine.request(
                &mut kernel,
                Request::Call { target, method: "mix".into(), args, key: None, predates_restore: false },
            );
        }
        machine.turn(&mut kernel);
    }
    (machine, kernel.status().counters)
}

#[test]
fn any_number_of_threads_in_any_order_log_what_the_kernel_alone_would() {
    let (first, counted) = run([1, 1]);
    assert!(
        counted.cranks_run_ahead > counted.cranks / 2 && counted.cranks_left_by_stints > 0,
        "{counted:?}"
    );
    assert!(first.records.iter().filter(|record| record::ends_epoch(record)).count() > 3);

    for threads in [[2, 7], [7, 1]] {
        let (other, _) = run(threads);
        assert!(other.records == first.records && other.told() == first.told(), "on {threads:?}");
    }
    // It caches other rows, so those of a record may come in another order.
    let (alone, counted) = run([0, 0]);
    let differs = alone.records.iter().zip(&first.records).position(|(one, other)| rows(one) != rows(other));
    assert_eq!((differs, counted.cranks_run_ahead), (None, 0));
    assert!(alone.told() == first.told());
}
