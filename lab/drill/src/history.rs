//! What a drill saw, as JSON Lines. Each machine writes its own file, which opens with [`Event::Start`].
//!
//! Times are microseconds since the start of load. All the events of one operation are in one file, in order. No
//! event holds a token or a key.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{BufRead, BufReader, BufWriter, Read, Write},
    path::{Path, PathBuf},
    sync::mpsc::{self, Sender},
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use vatkeep_api::{Code, Effect};
use vatkeep_kernel::admin::RowCounts;
pub use vatkeep_rig::examples::Decision;

use crate::{
    plan::{Leg, Micros, Operation, Part, micros},
    workload::FaultKind,
};

pub const VERSION: u32 = 2;
pub const FAULTS: &str = "faults";

#[derive(Clone, PartialEq, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Start(Start),
    /// The command line asked to leave this limit unmeasured, or to leave out the [`FAULTS`].
    Waived {
        limit: String,
    },
    /// The disk's own sync time, before the run.
    Probe {
        sync_p99_ms: f64,
    },
    /// `finished` is false if the drill gave up waiting.
    Phase {
        phase: Phase,
        took_s: f64,
        finished: bool,
    },
    /// The first try. `late` marks one that a machine sent after it had been started again.
    Request {
        t: Micros,
        op: Operation,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        late: bool,
    },
    /// Another try under the same ID.
    Retry {
        t: Micros,
        id: u64,
    },
    /// A look-up of the ID's status. One of those that `old_status_per_s` asks for says when it was `due`.
    Ask {
        t: Micros,
        id: u64,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        due: Option<Micros>,
    },
    /// The answer to the try or look-up that went out at `sent`.
    Reply {
        t: Micros,
        id: u64,
        sent: Micros,
        answer: Answer,
    },
    /// The client stopped trying: its last try was refused, and no earlier one was accepted.
    GaveUp {
        t: Micros,
        id: u64,
    },
    /// A client that follows a ledger program's notices saw these IDs, from this place in its list on.
    Heard {
        t: Micros,
        kernel: usize,
        ledger: usize,
        first: usize,
        ids: Vec<u64>,
    },
    /// The load was ended early, as asked. Operations due from `t` on were not sent.
    Stopped {
        t: Micros,
    },
    Fault {
        t: Micros,
        hit: Hit,
    },
    Heal {
        t: Micros,
        hit: Hit,
    },
    /// A machine was started again. Its kernels had been down since about `since`.
    Resumed {
        #[serde(default)]
        machine: usize,
        t: Micros,
        since: Micros,
        kernels: Vec<usize>,
    },
    Outage(Outage),
    /// From process start, on an intact disk, until that process has stored a new crank.
    Restart {
        kernel: usize,
        took_s: f64,
    },
    /// Of a kernel's lead, during the load and the drain.
    Moves {
        kernel: usize,
        count: u64,
    },
    FailedWrites {
        kernel: usize,
        count: u64,
    },
    /// Whether a kernel on a restored disk had stopped by the end of load.
    Fence {
        kernel: usize,
        fenced: bool,
    },
    /// This machine's clients have new references to a lost kernel's next incarnation. In a scheme, a restored one has begun that.
    Relinked {
        t: Micros,
        kernel: usize,
    },
    /// After `Relinked`, a wiped kernel's ledgers have opened and this machine's escrows know it, or their time for that is up.
    Reopened {
        t: Micros,
        kernel: usize,
    },
    /// A process ended by itself, or the drill could not do its own part.
    Trouble {
        t: Micros,
        what: String,
    },
    /// A kernel's objects once its programs run, before it has any link.
    Baseline {
        kernel: usize,
        objects: u64,
    },
    Escrow(Box<EscrowRecord>),
    Ledger(Box<LedgerRecord>),
    Tables(Box<Tables>),
    /// The answer to a close, or to its repeat.
    Window(Window),
    Bank(Box<BankRecord>),
    /// One copy of a kernel: its peak, and its CPU time during load and drain.
    Usage {
        kernel: usize,
        max_rss_mib: f64,
        cpu_s: f64,
    },
    /// Bytes that kernels sent to peers during load and drain, in this run or in its twin without faults.
    Wire {
        bytes: u64,
        twin: bool,
    },
    End {
        machine: usize,
    },
}

#[derive(Clone, PartialEq, Debug, Serialize, Deserialize)]
pub struct Start {
    pub version: u32,
    pub workload: String,
    pub seed: u64,
    pub copies: usize,
    pub machine: usize,
    pub machines: usize,
    /// How many kernels have machines of their own.
    #[serde(default)]
    pub alone: usize,
    /// Swaps ran on the test vat, which sends a receipt for each committed leg.
    #[serde(default)]
    pub hold_swaps: bool,
    /// The kernel that has the directory. There is none with the test vat or another release's.
    pub directory: Option<usize>,
    /// How many of a scheme's hubs were used.
    #[serde(default)]
    pub hubs: Option<usize>,
    /// Tells one run's histories from another's.
    pub run: u64,
}

/// A machine was cut off, paused or gone. Only whoever did that knows, so `check` is told of it.
#[derive(Clone, Copy, PartialEq, Debug, Serialize, Deserialize)]
pub struct Outage {
    pub machine: usize,
    pub from: Micros,
    pub until: Micros,
}

impl std::str::FromStr for Outage {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parts = text.split_once(':').and_then(|(machine, span)| Some((machine, span.split_once('-')?)));
        let (machine, (from, until)) =
            parts.context("give a machine and seconds of load, as in 3:120-180")?;
        let (from, until): (f64, f64) = (from.parse()?, until.parse()?);
        ensure!(
            from <= until && until < 1e9,
            "the earlier time comes first, and both count from the start of load"
        );
        Ok(Self { machine: machine.parse()?, from: micros(from), until: micros(until) })
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    Setup,
    Drain,
    Audit,
}

/// One fault on one kernel.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Hit {
    /// Its place among the file's faults.
    pub fault: usize,
    pub kind: FaultKind,
    pub kernel: usize,
    pub copies: Vec<usize>,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Committed,
    Refunded(String),
    /// Decided, but these legs' ledgers never confirmed it.
    InDoubt {
        decision: Decision,
        legs: Vec<usize>,
    },
    /// A notice's number, an open promise's value, or how many of a churn's references matched.
    Value(u64),
    Rejected {
        code: Code,
        effect: Effect,
        state_lost: bool,
        message: String,
    },
    /// A bank says that this account has paid that leg.
    Paid {
        account: u64,
        to: Leg,
    },
    /// The code of a bank's error, which says not to repeat the call.
    Declined(String),
    /// The rest are not outcomes. The ID is known, and open.
    Pending,
    /// The ID is not known.
    Unknown,
    /// The kernel turned this try away.
    Refused(Code),
    /// The kernel could not be reached, or the connection broke.
    Lost(Code),
    /// A bank's error, which says to repeat the call under a new key.
    Again(String),
    /// The same, for backpressure further on.
    Shed(String),
}

impl Answer {
    /// What it promises of a settlement.
    pub fn decision(&self) -> Option<Decision> {
        match self {
            Self::Committed | Self::Paid { .. } => Some(Decision::Committed),
            Self::Refunded(_) => Some(Decision::Refunded),
            Self::InDoubt { decision, .. } => Some(*decision).filter(|it| *it != Decision::Pending),
            _ => None,
        }
    }

    /// A 429, or a call that the library shed, whether or not it is in doubt.
    pub fn is_backpressure(&self) -> bool {
        matches!(
            self,
            Self::Refused(Code::Busy | Code::OutboxFull | Code::QueueFull)
                | Self::Lost(Code::Busy)
                | Self::Shed(_)
        )
    }

    pub fn is_outcome(&self) -> bool {
        !matches!(
            self,
            Self::Pending | Self::Unknown | Self::Refused(_) | Self::Lost(_) | Self::Again(_) | Self::Shed(_)
        )
    }
}

/// One leg, in a vat's own records: `[id, leg, account, amount]`.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Entry(pub u64, pub usize, pub u64, pub i64);

/// One message, in its receiver's records: `[id, origin, escrow, number]`.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Notice(pub u64, pub usize, pub usize, pub u64);

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct FailedSend {
    pub id: u64,
    pub code: Code,
    pub effect: Effect,
}

/// The references that a program still holds from before load, for one peer, and what their home said of a sample.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Standing {
    pub peer: usize,
    pub held: u64,
    pub error: Option<String>,
}

/// What an escrow program said after the drain.
#[derive(Clone, PartialEq, Debug, Default, Serialize, Deserialize)]
pub struct EscrowRecord {
    pub kernel: usize,
    pub escrow: usize,
    pub committed: Vec<u64>,
    pub refunded: Vec<u64>,
    pub pending: Vec<u64>,
    /// Those that some ledger has yet to confirm.
    pub unapplied: Vec<u64>,
    /// What it says of its recovery, unless that is over.
    pub unrecovered: Option<String>,
    pub failed_sends: Vec<FailedSend>,
    /// Only a crank that then throws sends these.
    pub notices: Vec<Notice>,
    pub standing: Vec<Standing>,
}

/// What a ledger program said after the drain.
#[derive(Clone, PartialEq, Debug, Default, Serialize, Deserialize)]
pub struct LedgerRecord {
    pub kernel: usize,
    pub ledger: usize,
    pub balances: Vec<i64>,
    /// The sum of what its accounts have set aside or expect.
    pub held: u64,
    /// Its statement, after the opening balances.
    pub entries: Vec<Entry>,
    /// By its place in `entries`, the earliest and the latest time of each line that a recovery wrote.
    #[serde(default)]
    pub recovered: BTreeMap<usize, (u64, u64)>,
    pub receipts: u64,
    pub holds: Vec<Entry>,
    pub notices: Vec<Notice>,
    pub unrecovered: Option<String>,
    pub conflicts: Vec<String>,
}

/// What stands for a return's ID in vats' records, where a payment's is its operation's number.
pub fn return_id(Part { payment, part }: Part) -> u64 {
    u64::from(part) << 44 | payment
}

/// A closed window, as one hub gave it.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Window {
    pub hub: usize,
    pub number: u64,
    /// By the bank's kernel.
    pub positions: BTreeMap<usize, i64>,
}

/// What a bank said after the drain.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct BankRecord {
    pub kernel: usize,
    /// By account.
    pub statements: Vec<Statement>,
    pub netted: Vec<Netted>,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Statement {
    /// Each ID and amount, after the opening balance.
    pub lines: Vec<(u64, i64)>,
    /// That of its last line.
    pub balance: Option<i64>,
}

/// The ID and amount of each of one bank's payments in one window.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Netted {
    pub number: u64,
    pub payments: Vec<(u64, i64)>,
}

/// A kernel's listing of its tables after the drain.
#[derive(Clone, PartialEq, Debug, Default, Serialize, Deserialize)]
pub struct Tables {
    pub kernel: usize,
    pub rows: RowCounts,
    pub peers: Vec<PeerTable>,
    /// How many entries an audit compared with the peers', and what it found.
    pub compared: u64,
    pub differences: Vec<String>,
}

#[derive(Clone, PartialEq, Debug, Default, Serialize, Deserialize)]
pub struct PeerTable {
    pub peer: usize,
    pub imports: u64,
    pub exports: u64,
    pub import_digest: String,
    pub export_digest: String,
    pub outbox: u64,
}

/// Takes events from any thread, and never blocks it on the disk.
#[derive(Clone)]
pub struct Recorder(Sender<Option<Event>>);

/// The thread behind a [`Recorder`].
pub struct Recording<T> {
    recorder: Recorder,
    thread: JoinHandle<Result<T>>,
}

impl Recorder {
    pub fn record(&self, event: Event) {
        // Tasks that outlast the recording have nothing more to add.
        let _ = self.0.send(Some(event));
    }
}

impl<T: Extend<Event> + Send + 'static> Recording<T> {
    /// Appends each event to `file`, if there is one, and gives it to `sink`.
    pub fn start(file: Option<&Path>, mut sink: T) -> Result<Self> {
        let open = |path: &Path| {
            let file = File::options().create(true).append(true).open(path);
            file.with_context(|| format!("cannot write {}", path.display())).map(BufWriter::new)
        };
        let mut file = file.map(open).transpose()?;
        let (sender, events) = mpsc::channel::<Option<Event>>();
        let thread = thread::Builder::new().name("history".into()).spawn(move || {
            let mut open = true;
            while open {
                // Waking for each event would cost the load generator a system call for each.
                thread::sleep(Duration::from_millis(20));
                loop {
                    match events.try_recv() {
                        Ok(Some(event)) => {
                            if let Some(file) = &mut file {
                                serde_json::to_writer(&mut *file, &event)?;
                                file.write_all(b"\n")?;
                            }
                            sink.extend([event]);
                        }
                        Err(mpsc::TryRecvError::Empty) => break,
                        Ok(None) | Err(mpsc::TryRecvError::Disconnected) => break open = false,
                    }
                }
                file.as_mut().map(Write::flush).transpose().context("cannot write the history")?;
            }
            Ok(sink)
        })?;
        Ok(Self { recorder: Recorder(sender), thread })
    }

    pub fn recorder(&self) -> Recorder {
        self.recorder.clone()
    }

    pub fn finish(self) -> Result<T> {
        let _ = self.recorder.0.send(None);
        self.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

/// The name of a machine's history. Each time that the machine is started again, it begins another part.
pub fn file_name(machine: usize, part: usize) -> String {
    format!("history-{machine:04}-{part:02}.jsonl")
}

/// The histories directly in `dir`, plain or gzipped, in order of machine and part.
pub fn files_in(dir: &Path) -> Result<Vec<PathBuf>> {
    let entries = std::fs::read_dir(dir).with_context(|| format!("cannot read {}", dir.display()))?;
    let mut files = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    files.retain(|path| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        name.starts_with("history") && name.trim_end_matches(".gz").ends_with(".jsonl")
    });
    files.sort();
    Ok(files)
}

/// A last line that its writer never finished is left out.
pub fn read(path: &Path, sink: &mut impl Extend<Event>) -> Result<()> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let bytes: Box<dyn Read> = match path.extension().is_some_and(|extension| extension == "gz") {
        true => Box::new(flate2::read::MultiGzDecoder::new(file)),
        false => Box::new(file),
    };
    let (mut reader, mut line) = (BufReader::with_capacity(1 << 20, bytes), String::new());
    for number in 1.. {
        line.clear();
        let place = || format!("{}, line {number}", path.display());
        if reader.read_line(&mut line).with_context(place)? == 0 {
            break;
        }
        match serde_json::from_str(line.trim_start_matches('\u{feff}')) {
            Ok(Event::Start(start)) if start.version != VERSION => {
                bail!(
                    "{}: the history has version {}, and this program reads {VERSION}",
                    place(),
                    start.version
                )
            }
            Ok(event) if number == 1 && !matches!(event, Event::Start(_)) => {
                bail!("{}: a history opens with a `start` event", place())
            }
            Ok(event) => sink.extend([event]),
            Err(_) if !line.ends_with('\n') => break,
            Err(error) => return Err(error).with_context(place),
        }
    }
    Ok(())
}
