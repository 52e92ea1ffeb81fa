//! A loop inside one step never returns to the simulator, and may allocate until the machine has no memory left.
//! This ends the process first, and names the seed.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

/// A seed normally takes a tenth of a second and a few megabytes.
const MOST_TIME: Duration = Duration::from_secs(300);
const MOST_GROWTH_KIB: u64 = 4 << 20;

/// When each seed that is running began.
pub struct Watchdog(Arc<Mutex<BTreeMap<u64, Instant>>>);

/// Zero where there is no `/proc`.
fn resident_kib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"));
    line.and_then(|kib| kib.trim().parse().ok()).unwrap_or(0)
}

impl Watchdog {
    pub fn start() -> Self {
        let running = Arc::new(Mutex::new(BTreeMap::<u64, Instant>::new()));
        let (watched, most_kib) = (Arc::downgrade(&running), resident_kib() + MOST_GROWTH_KIB);
        std::thread::spawn(move || {
            while let Some(running) = watched.upgrade() {
                let running = running.lock().expect("nothing panics under this lock").clone();
                if let Some((seed, began)) = running.into_iter().min_by_key(|(_, began)| *began)
                    && (began.elapsed() > MOST_TIME || resident_kib() > most_kib)
                {
                    eprintln!(
                        "seed {seed} failed: it ran away, and had taken {:.0?} and {} MiB",
                        began.elapsed(),
                        resident_kib() >> 10
                    );
                    std::process::exit(1);
                }
                std::thread::sleep(Duration::from_millis(200));
            }
        });
        Self(running)
    }

    pub fn watch<T>(&self, seed: u64, run: impl FnOnce() -> T) -> T {
        let running = || self.0.lock().expect("nothing panics under this lock");
        running().insert(seed, Instant::now());
        let result = run();
        running().remove(&seed);
        result
    }
}
