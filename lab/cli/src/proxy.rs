//! `vatkeep-lab proxy`: one route, shaped by flags and broken by words on standard input.

use std::{net::SocketAddr, num::NonZero, time::Duration};

use anyhow::{Context, Result};
use vatkeep_proxy::{End, Proxy, Shape};

const CLIENT: End = End(0);
const SERVER: End = End(1);

const WORDS: &str = "\
While it runs, type one word a line:
  cut        silently hold back both directions
  cut-in     the same, only towards --to
  cut-out    the same, only from --to
  reset      reset the present connections
  down       reset them, and each new one
  heal       end every fault
  bytes      print the bytes sent each way";

#[derive(Debug, clap::Args)]
#[command(after_help = WORDS)]
pub struct Args {
    /// Where to listen. Port 0 picks a free one.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// Where to forward to.
    #[arg(long, value_name = "ADDRESS")]
    to: SocketAddr,
    /// Added to each round trip.
    #[arg(long, default_value = "0", value_parser = milliseconds)]
    rtt_ms: Duration,
    /// A uniform extra of up to this much on each round trip.
    #[arg(long, default_value = "0", value_parser = milliseconds)]
    jitter_ms: Duration,
    /// Cap each direction of each connection.
    #[arg(long)]
    bytes_per_s: Option<NonZero<u64>>,
    /// Deliver in pieces of 1 to this many bytes.
    #[arg(long)]
    split_bytes: Option<NonZero<usize>>,
}

fn milliseconds(text: &str) -> Result<Duration, &'static str> {
    let within_a_day = text.parse().ok().filter(|ms| (0.0..=86_400_000.0).contains(ms));
    within_a_day
        .map(|ms: f64| Duration::from_secs_f64(ms / 1e3))
        .ok_or("give milliseconds, from 0 to a day's")
}

/// Answers each word with one line. It runs on when standard input ends.
pub fn run(args: Args) -> Result<()> {
    let proxy = Proxy::start(2)?;
    proxy.shape_all(Shape {
        bytes_per_s: args.bytes_per_s.map(NonZero::get),
        split_bytes: args.split_bytes.map(NonZero::get),
        ..Shape::half_of(args.rtt_ms, args.jitter_ms)
    });
    let address = proxy.route(args.listen, args.to, Some(CLIENT), SERVER);
    println!("listening on {}", address.with_context(|| format!("cannot listen on {}", args.listen))?);
    let mut faults = Vec::new();
    for line in std::io::stdin().lines() {
        let mut answer = "ok".to_owned();
        match line?.trim() {
            "cut" => faults.push(proxy.cut(CLIENT, SERVER)),
            "cut-in" => faults.push(proxy.cut_one_way(CLIENT, SERVER)),
            "cut-out" => faults.push(proxy.cut_one_way(SERVER, CLIENT)),
            "down" => faults.push(proxy.refuse(CLIENT, SERVER)),
            "reset" => proxy.reset(CLIENT, SERVER),
            "heal" => faults.clear(),
            "bytes" => {
                answer = format!("in {} out {}", proxy.bytes(CLIENT, SERVER), proxy.bytes(SERVER, CLIENT))
            }
            _ => answer = "unknown; the words are cut, cut-in, cut-out, reset, down, heal and bytes".into(),
        }
        println!("{answer}");
    }
    loop {
        std::thread::park();
    }
}
