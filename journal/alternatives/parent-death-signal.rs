//! Compares two ways to tie a child to its parent. See ../local-networks.md.
//!
//!     rustc -O --edition 2024 parent-death-signal.rs && ./parent-death-signal

use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

unsafe extern "C" {
    fn prctl(option: i32, signal: u64) -> i32;
}

fn with_death_signal() -> Child {
    let (pr_set_pdeathsig, sigkill) = (1, 9);
    let ask = move || {
        unsafe { prctl(pr_set_pdeathsig, sigkill) };
        Ok(())
    };
    unsafe { Command::new("/bin/sleep").arg("5").pre_exec(ask).spawn().unwrap() }
}

fn in_a_group() -> Child {
    Command::new("/bin/sleep").arg("5").process_group(0).spawn().unwrap()
}

fn median(spawn: fn() -> Child) -> Duration {
    let time = |_| {
        let began = Instant::now();
        let mut child = spawn();
        let took = began.elapsed();
        child.kill().and_then(|()| child.wait()).unwrap();
        took
    };
    let mut times: Vec<_> = (0..31).map(time).collect();
    times.sort();
    times[15]
}

fn main() {
    for mib in [0, 256, 2048] {
        let _heap = std::hint::black_box(vec![1u8; mib << 20]);
        println!("{mib} MiB: death signal {:?}, group {:?}", median(with_death_signal), median(in_a_group));
    }
    let mut child = std::thread::spawn(with_death_signal).join().unwrap();
    println!("a child started by a thread that then ended: {}", child.wait().unwrap());
}
