//! Huge pages once the kernel thread is busy, chosen by `X`: a (advise the heap), c (collapse it once), or d (keep
//! collapsing each range that is half resident). `watch` ran as a task on the kernel thread. See ../../memory.md.
use rustix::time::{ClockId, clock_gettime};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{sync::Notify, time::sleep};

pub(crate) async fn watch(turned: Arc<Notify>) {
    let mode = std::env::var("X").unwrap_or_default();
    let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let _ = turned;
    loop {
        let (a, t) = (cpu(), Instant::now());
        sleep(Duration::from_millis(250)).await;
        if (cpu() - a) * 7 > t.elapsed() {
            break;
        }
    }
    std::thread::spawn(move || {
        for line in std::fs::read_to_string("/proc/self/maps").unwrap().lines() {
            let w: Vec<_> = line.split_whitespace().collect();
            let (a, b) = w[0].split_once('-').unwrap();
            let (a, b) = (usize::from_str_radix(a, 16).unwrap(), usize::from_str_radix(b, 16).unwrap());
            if w[1] == "rw-p" && w.len() <= 6 && w[4] == "0" && b - a >= 512 << 20 {
                if mode.contains('a') {
                    unsafe { libc::madvise(a as _, b - a, libc::MADV_HUGEPAGE) };
                }
                if mode.contains('d') {
                    loop {
                        const H: usize = 2 << 20;
                        let a = a.next_multiple_of(H);
                        let n = (b - a) / H;
                        let mut v = vec![0u8; n * 512];
                        unsafe { libc::mincore(a as _, n * H, v.as_mut_ptr()) };
                        let (t, mut k, mut worst) = (Instant::now(), 0, Duration::ZERO);
                        for (i, c) in v.chunks(512).enumerate() {
                            if c.iter().filter(|x| **x & 1 == 1).count() >= 256 {
                                let t = Instant::now();
                                unsafe { libc::madvise((a + i * H) as _, H, 25) };
                                let e = t.elapsed();
                                if e.as_micros() > 50 {
                                    k += 1;
                                    worst = worst.max(e);
                                }
                            }
                        }
                        eprintln!(
                            "collapse {k} in {:?} worst {worst:?} {}",
                            t.elapsed(),
                            std::fs::read_to_string("/proc/self/smaps_rollup")
                                .unwrap()
                                .lines()
                                .filter(|l| l.starts_with("Anon"))
                                .collect::<String>()
                        );
                        std::thread::sleep(Duration::from_millis(500));
                    }
                }
                if mode.contains('c') {
                    let t = Instant::now();
                    let r = unsafe { libc::madvise(a as _, b - a, 25) };
                    eprintln!("collapse {r} {:?} {}", t.elapsed(), std::io::Error::last_os_error());
                }
            }
        }
    });
}
