//! The process's log, and its end on a panic.
//!
//! Standard error may be a full pipe or a file on a hung disk, so one thread writes it and no other ever waits for it.
//! Lines that do not fit in the queue are dropped, and counted in the log itself.

use std::{
    backtrace::{Backtrace, BacktraceStatus},
    io::{self, Write},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{SyncSender, sync_channel},
    },
    thread,
    time::{Duration, Instant},
};

use tracing::{Event, Level};
pub use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::{
    Registry,
    fmt::{
        FmtContext, FormatEvent, FormatFields,
        format::{DefaultFields, Writer},
    },
};
use vatkeep_api::REFS_PATH;
use vatkeep_kernel::without_secrets;

const QUEUED_LINES: usize = 4096;
/// How long a process that is ending waits for its last lines.
const FLUSH_PATIENCE: Duration = Duration::from_secs(1);

/// Dropping it waits a moment for the lines that are queued.
pub struct Log(Arc<Queue>);

struct Queue {
    lines: SyncSender<Vec<u8>>,
    unwritten: Arc<AtomicU64>,
    dropped: Arc<AtomicU64>,
}

impl Log {
    /// From now on a panic in any thread is logged, and aborts the process. A kernel that had lost a thread or a task
    /// would go on looking alive, and never be restarted or replaced.
    pub fn start(level: LevelFilter) -> io::Result<Self> {
        Self::start_as(level, false)
    }

    /// With `is_json`, each line is an object.
    pub fn start_as(level: LevelFilter, is_json: bool) -> io::Result<Self> {
        let (lines, queued) = sync_channel::<Vec<u8>>(QUEUED_LINES);
        let queue = Arc::new(Queue { lines, unwritten: Arc::default(), dropped: Arc::default() });
        let (unwritten, dropped) = (queue.unwritten.clone(), queue.dropped.clone());
        thread::Builder::new().name("log".into()).spawn(move || {
            for line in queued {
                // There is nowhere to report that the log cannot be written.
                let _ = io::stderr()
                    .write_all(without_secrets(&String::from_utf8_lossy(&line), REFS_PATH).as_bytes());
                if unwritten.fetch_sub(1, Relaxed) == 1
                    && let count @ 1.. = dropped.swap(0, Relaxed)
                {
                    tracing::error!("{count} lines are missing from this log, which was not being read");
                }
            }
        })?;
        let logger = tracing_subscriber::fmt().with_writer(queue.clone()).with_max_level(level);
        let logger = logger.with_target(false).log_internal_errors(false);
        if is_json {
            logger.event_format(Json).init()
        } else {
            logger.init()
        }

        let last_words = queue.clone();
        std::panic::set_hook(Box::new(move |panic| {
            let trace =
                Some(Backtrace::capture()).filter(|trace| trace.status() == BacktraceStatus::Captured);
            let (thread, trace) =
                (thread::current(), trace.map(|trace| trace.to_string()).unwrap_or_default());
            let text = format!("thread '{}' {panic}\n{trace}", thread.name().unwrap_or_default());
            let text = format!("{text}the kernel stopped on a bug; nothing unsynced has left it");
            last_words.push(if is_json { json_line(&Level::ERROR, &text) } else { text + "\n" }.as_bytes());
            last_words.wait();
            std::process::abort();
        }));
        Ok(Self(queue))
    }
}

struct Json;

fn json_line(level: &Level, message: &str) -> String {
    let timestamp = vatkeep_archive::Time::now().to_string();
    format!(
        "{}\n",
        serde_json::json!({ "timestamp": timestamp, "level": level.as_str(), "message": message })
    )
}

impl FormatEvent<Registry, DefaultFields> for Json {
    fn format_event(
        &self,
        context: &FmtContext<'_, Registry, DefaultFields>,
        mut to: Writer<'_>,
        event: &Event<'_>,
    ) -> std::fmt::Result {
        let mut message = String::new();
        context.format_fields(Writer::new(&mut message), event)?;
        to.write_str(&json_line(event.metadata().level(), &message))
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        self.0.wait();
    }
}

impl Queue {
    fn push(&self, line: &[u8]) {
        self.unwritten.fetch_add(1, Relaxed);
        if self.lines.try_send(line.to_vec()).is_err() {
            self.dropped.fetch_add(1, Relaxed);
            self.unwritten.fetch_sub(1, Relaxed);
        }
    }

    fn wait(&self) {
        let began = Instant::now();
        while self.unwritten.load(Relaxed) > 0 && began.elapsed() < FLUSH_PATIENCE {
            thread::sleep(Duration::from_millis(1));
        }
    }
}

/// The subscriber writes each line whole.
impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::{os::unix::process::ExitStatusExt, process::Command};

    use super::*;

    /// It runs itself again as the process that panics.
    #[test]
    fn a_panic_in_a_task_that_no_one_awaits_stops_the_process() {
        const CHILD: &str = "VATKEEP_TEST_PANICS";
        if std::env::var_os(CHILD).is_some() {
            let _log = Log::start(LevelFilter::INFO).unwrap();
            let runtime = tokio::runtime::Runtime::new().unwrap();
            runtime.spawn(async { panic!("planted") });
            return thread::sleep(Duration::from_secs(20));
        }
        let mut child = Command::new(std::env::current_exe().unwrap());
        let ran = child
            .arg("a_panic_in_a_task")
            .env(CHILD, "1")
            .current_dir(std::env::temp_dir())
            .output()
            .unwrap();
        assert_eq!(ran.status.signal(), Some(rustix::process::Signal::ABORT.as_raw()));
        assert!(String::from_utf8_lossy(&ran.stderr).contains("planted"));
    }
}
