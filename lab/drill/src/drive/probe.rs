//! The disk's own sync time. It shares no code with the kernel.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::Path,
    sync::Barrier,
    thread,
    time::{Duration, Instant},
};

const BLOCK: usize = 4096;
const BLOCKS: usize = 64;
const SPAN: Duration = Duration::from_millis(400);
const LEAST_SYNCS: usize = 10;

/// Each writer overwrites and syncs one block after another of its own zero-filled file.
pub fn sync_p99_ms(dir: &Path, writers: usize) -> io::Result<f64> {
    let files = (0..writers).map(|_| tempfile::tempfile_in(dir)).collect::<io::Result<Vec<_>>>()?;
    let filled = Barrier::new(writers);
    let write = |file: &File| {
        let ready = file.write_all_at(&[0; BLOCK * BLOCKS], 0).and_then(|()| file.sync_all());
        filled.wait();
        ready?;
        let (began, mut times) = (Instant::now(), Vec::new());
        while began.elapsed() < SPAN || times.len() < LEAST_SYNCS {
            let before = Instant::now();
            file.write_all_at(&[1; BLOCK], (times.len() % BLOCKS * BLOCK) as u64)?;
            file.sync_data()?;
            times.push(before.elapsed());
        }
        Ok(times)
    };
    let times: io::Result<Vec<_>> = thread::scope(|scope| {
        let threads: Vec<_> = files.iter().map(|file| scope.spawn(|| write(file))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a writer does not panic")).collect()
    });
    let mut times = times?.concat();
    times.sort_unstable();
    Ok(times[(times.len() * 99).div_ceil(100) - 1].as_secs_f64() * 1e3)
}
