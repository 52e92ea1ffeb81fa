//! A delaying proxy as two tokio tasks for each direction, beside `vatkeep-proxy` and no proxy.
//! Prints the median round trip of 200 bytes, and the proxy's CPU time for each.

use std::{
    fs,
    io::{Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    thread,
    time::{Duration, Instant},
};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::tcp::{OwnedReadHalf, OwnedWriteHalf},
};
use vatkeep_proxy::{End, Proxy, Shape};

fn pump(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, delay: Duration) {
    let (queue, mut held) = tokio::sync::mpsc::channel::<(Instant, Vec<u8>)>(1024);
    tokio::spawn(async move {
        let mut buffer = vec![0; 64 << 10];
        while let Ok(length @ 1..) = from.read(&mut buffer).await {
            let _ = queue.send((Instant::now() + delay, buffer[..length].to_vec())).await;
        }
    });
    tokio::spawn(async move {
        while let Some((due, bytes)) = held.recv().await {
            if !delay.is_zero() {
                tokio::time::sleep_until(due.into()).await;
            }
            let _ = to.write_all(&bytes).await;
        }
    });
}

fn proxy_cpu_ns() -> u64 {
    let tasks = fs::read_dir("/proc/self/task").unwrap().map(|task| task.unwrap().path());
    let ours = tasks.filter(|task| fs::read_to_string(task.join("comm")).is_ok_and(|name| name == "proxy\n"));
    ours.map(|task| fs::read_to_string(task.join("schedstat")).unwrap().split(' ').next().unwrap().parse::<u64>().unwrap())
        .sum()
}

fn measure(name: &str, address: SocketAddr) {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_nodelay(true).unwrap();
    let (mut bytes, mut times, cpu, began) = ([0; 200], Vec::new(), proxy_cpu_ns(), Instant::now());
    while began.elapsed() < Duration::from_secs(1) {
        let before = Instant::now();
        stream.write_all(&bytes).unwrap();
        stream.read_exact(&mut bytes).unwrap();
        times.push(before.elapsed());
    }
    times.sort();
    let cpu_us = (proxy_cpu_ns() - cpu) as f64 / 1e3 / times.len() as f64;
    println!("{name}: median {} us, proxy CPU {cpu_us:.1} us", times[times.len() / 2].as_micros());
}

fn main() {
    let echo = TcpListener::bind("127.0.0.1:0").unwrap();
    let upstream = echo.local_addr().unwrap();
    thread::spawn(move || {
        for mut stream in echo.incoming().flatten() {
            let mut bytes = [0; 200];
            while stream.read_exact(&mut bytes).and_then(|()| stream.write_all(&bytes)).is_ok() {}
        }
    });
    measure("no proxy", upstream);
    for round_trip in [Duration::ZERO, Duration::from_millis(1)] {
        let proxy = Proxy::start(2).unwrap();
        proxy.shape_all(Shape::half_of(round_trip, Duration::ZERO));
        let address = proxy.route("127.0.0.1:0".parse().unwrap(), upstream, Some(End(0)), End(1)).unwrap();
        measure(&format!("vatkeep-proxy, {round_trip:?}"), address);
        drop(proxy);

        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).thread_name("proxy").enable_all().build().unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap();
        runtime.spawn(async move {
            let (near, far) = (listener.accept().await.unwrap().0, tokio::net::TcpStream::connect(upstream).await.unwrap());
            [&near, &far].iter().for_each(|stream| stream.set_nodelay(true).unwrap());
            let ((near_in, near_out), (far_in, far_out)) = (near.into_split(), far.into_split());
            pump(near_in, far_out, round_trip / 2);
            pump(far_in, near_out, round_trip / 2);
        });
        measure(&format!("tokio, {round_trip:?}"), address);
    }
}
