//! Orders for a running kernel's disk: one line of JSON each way on each connection.

use std::{
    io::{BufRead, BufReader, Write},
    os::unix::net::{UnixListener, UnixStream},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use nix::sys::signal::{Signal, raise};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt};
use vatkeep_api::admin::SocketName;

use crate::disk::{Counts, FaultyDisk};

const SOCKET: &str = "faults.sock";

#[derive(Serialize, Deserialize)]
enum Order {
    Count,
    SyncDelay(Duration),
    Full(bool),
    Room(Option<u64>),
    Hung(bool),
    Detached(bool),
    Image(PathBuf),
    LosePower,
    Tear(u64),
}

/// The disk of a kernel that was started with [`crate::Faults::args`]. A paused kernel answers when it wakes.
#[derive(Clone, Debug)]
pub struct Control {
    socket: PathBuf,
}

impl Control {
    pub fn new(kernel_dir: impl AsRef<Path>) -> Self {
        Self { socket: kernel_dir.as_ref().join(SOCKET) }
    }

    pub async fn counts(&self) -> Result<Counts> {
        self.order(Order::Count).await
    }

    pub async fn set_sync_delay(&self, delay: Duration) -> Result<()> {
        self.order(Order::SyncDelay(delay)).await.map(drop)
    }

    pub async fn set_full(&self, full: bool) -> Result<()> {
        self.order(Order::Full(full)).await.map(drop)
    }

    /// Lets the store grow by only this much more. Unlike a full disk, this one gives back what the store frees.
    pub async fn set_room(&self, bytes: Option<u64>) -> Result<()> {
        self.order(Order::Room(bytes)).await.map(drop)
    }

    /// While hung, every read, write and sync waits, and nothing is in the page cache.
    pub async fn set_hung(&self, hung: bool) -> Result<()> {
        self.order(Order::Hung(hung)).await.map(drop)
    }

    /// While detached, a sync takes only its added delay and does not reach the real disk. So a kernel that only makes
    /// load can stand for one on another machine, without queueing at the disk of the kernel under test.
    pub async fn set_detached(&self, detached: bool) -> Result<()> {
        self.order(Order::Detached(detached)).await.map(drop)
    }

    /// Copies the store's files, as they were at one instant, into a new directory. The kernel runs on meanwhile.
    pub async fn save_image(&self, to: &Path) -> Result<()> {
        self.order(Order::Image(std::path::absolute(to)?)).await.map(drop)
    }

    /// Undoes every unsynced write and freezes the process, so that it closes no connection. Kill it afterwards.
    pub async fn lose_power(&self) -> Result<Counts> {
        self.order(Order::LosePower).await
    }

    /// The same, but of each 64 sectors, those whose bits are set in `pattern` keep what was written.
    pub async fn tear(&self, pattern: u64) -> Result<Counts> {
        self.order(Order::Tear(pattern)).await
    }

    async fn order(&self, order: Order) -> Result<Counts> {
        let exchange = async {
            let mut socket = tokio::net::UnixStream::connect(&SocketName::of(&self.socket)?.path).await?;
            socket.write_all(format!("{}\n", serde_json::to_string(&order)?).as_bytes()).await?;
            let mut line = String::new();
            tokio::io::BufReader::new(socket).read_line(&mut line).await?;
            serde_json::from_str::<Result<Counts, String>>(&line)?.map_err(|error| anyhow!(error))
        };
        exchange.await.with_context(|| format!("an order to {} failed", self.socket.display()))
    }
}

/// The store's lock is held, so a socket that is already there is a dead process's.
pub fn serve(dir: &Path, disk: Arc<FaultyDisk>) -> Result<()> {
    let path = dir.join(SOCKET);
    let _ = std::fs::remove_file(&path);
    let listener = UnixListener::bind(&SocketName::of(&path)?.path)?;
    std::thread::Builder::new().name("faults".into()).spawn(move || {
        for socket in listener.incoming().flatten() {
            let disk = disk.clone();
            // An image takes a while, and power may be lost meanwhile.
            std::thread::spawn(move || obey(&socket, &disk));
        }
    })?;
    Ok(())
}

fn obey(mut socket: &UnixStream, disk: &FaultyDisk) -> Result<()> {
    let mut line = String::new();
    BufReader::new(socket).read_line(&mut line)?;
    let order = serde_json::from_str(&line)?;
    let mut result = Ok(());
    match &order {
        Order::Count => {}
        Order::SyncDelay(delay) => disk.set_sync_delay(*delay),
        Order::Full(full) => disk.set_full(*full),
        Order::Room(bytes) => disk.set_room(*bytes),
        Order::Hung(hung) => disk.set_hung(*hung),
        Order::Detached(detached) => disk.set_detached(*detached),
        Order::Image(to) => result = disk.save_image(to),
        Order::LosePower => result = disk.lose_power(),
        Order::Tear(pattern) => result = disk.lose_power_but_for(|sector| pattern >> (sector % 64) & 1 == 1),
    }
    let answer = result.map(|()| disk.counts()).map_err(|error| error.to_string());
    socket.write_all(format!("{}\n", serde_json::to_string(&answer)?).as_bytes())?;
    if matches!(order, Order::LosePower | Order::Tear(_)) && answer.is_ok() {
        raise(Signal::SIGSTOP)?;
    }
    Ok(())
}
