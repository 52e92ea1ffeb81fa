//! How the machines of a drill learn of each other's first references, and that a phase has ended.
//!
//! Each machine posts entries on its own board, and others read them. A board cannot be written to or told to do
//! anything from outside. A reader sends a password and a key in one line, and gets the entry once it is posted.

use std::{
    collections::BTreeMap, fs::File, io::Write, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration,
};

use anyhow::{Context, Result};
use futures::future::{join_all, select_all};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::{files::despite_lack_of_files, machines::Machine};

const RETRY: Duration = Duration::from_millis(200);
/// A machine that lost power closes nothing, so a reader asks again after this long.
const ASK_AGAIN: Duration = Duration::from_secs(5);
const HERE: &str = "here";
const LEFT: &str = "left";

type Entries = BTreeMap<String, String>;

pub struct Board {
    entries: Arc<watch::Sender<Entries>>,
    addresses: Vec<SocketAddr>,
    place: usize,
    password: String,
    /// Where entries are saved, so that a machine that is started again still has them.
    file: Option<PathBuf>,
    /// The machines that this one's kernels and clients deal with, less those that have missed a meeting.
    neighbours: Mutex<Vec<usize>>,
}

impl Board {
    pub async fn open(machine: &Machine, file: PathBuf, neighbours: Vec<usize>) -> Result<Self> {
        let file = machine.spread.is_some().then_some(file);
        let saved = file.as_ref().filter(|file| file.exists()).map(std::fs::read).transpose()?;
        let entries = saved.map(|bytes| serde_json::from_slice(&bytes)).transpose()?.unwrap_or_default();
        let secret = machine.spread.as_ref().map_or([0; 32], |spread| spread.secret);
        let board = Self {
            entries: Arc::new(watch::Sender::new(entries)),
            addresses: (0..machine.placement.machines)
                .filter_map(|other| machine.board_address(other))
                .collect(),
            place: machine.place,
            password: blake3::keyed_hash(&secret, b"board").to_string(),
            file,
            neighbours: Mutex::new(neighbours),
        };
        if let Some(address) = machine.board_address(machine.place).map(|address| machine.listen_on(address))
        {
            let listener =
                TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
            tokio::spawn(serve(listener, board.entries.clone(), board.password.clone()));
        }
        board.post(HERE, &true);
        Ok(board)
    }

    pub fn post(&self, key: &str, value: &impl Serialize) {
        let value = serde_json::to_string(value).expect("entries are plain data");
        self.entries.send_modify(|entries| drop(entries.insert(key.into(), value)));
    }

    pub async fn save(&self) -> Result<()> {
        despite_lack_of_files(|| self.write()).await
    }

    fn write(&self) -> Result<()> {
        let Some(path) = &self.file else { return Ok(()) };
        let mut file = tempfile::NamedTempFile::new_in(path.parent().expect("the file is in a directory"))?;
        file.write_all(&serde_json::to_vec(&*self.entries.borrow())?)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(File::open(path.parent().expect("the file is in a directory"))?.sync_all()?)
    }

    pub fn get<T: DeserializeOwned>(&self, key: &str) -> Option<T> {
        serde_json::from_str(self.entries.borrow().get(key)?).ok()
    }

    /// Waits for an entry to be posted here or by one of `machines`, and keeps a copy here.
    pub async fn read<T: DeserializeOwned>(
        &self,
        machines: impl Iterator<Item = usize>,
        key: &str,
    ) -> Result<T> {
        let places = std::iter::once(self.place).chain(machines.filter(|machine| *machine != self.place));
        let (value, ..) = select_all(places.map(|machine| Box::pin(self.wait(machine, key)))).await;
        self.entries.send_if_modified(|entries| entries.insert(key.into(), value.clone()).is_none());
        Ok(serde_json::from_str(&value)?)
    }

    /// Says that this machine has got this far, and waits until its neighbours have. One that is slow is waited for,
    /// since its clients may still be paying. One that does not answer from `deadline` on is taken to be gone.
    pub async fn meet(&self, point: &str, deadline: Instant) {
        self.post(point, &true);
        let neighbours = self.neighbours.lock().clone();
        let waits = neighbours.iter().map(async |machine| {
            tokio::select! {
                _ = self.wait(*machine, point) => true,
                () = self.until_gone(*machine, deadline) => false,
            }
        });
        let came = join_all(waits).await;
        let (present, absent): (Vec<_>, Vec<_>) =
            neighbours.into_iter().zip(came).partition(|(_, came)| *came);
        for (machine, _) in absent {
            eprintln!("Machine {machine} has not said `{point}`; going on without it.");
        }
        *self.neighbours.lock() = present.into_iter().map(|(machine, _)| machine).collect();
    }

    async fn until_gone(&self, machine: usize, deadline: Instant) {
        sleep(deadline.saturating_duration_since(Instant::now() + ASK_AGAIN)).await;
        while timeout(ASK_AGAIN, self.wait(machine, HERE)).await.is_ok() {
            sleep(ASK_AGAIN / 5).await;
        }
    }

    /// Keeps this machine's kernels up until no neighbour needs them.
    pub async fn leave(&self, patience: Duration) {
        self.post(LEFT, &true);
        let neighbours = self.neighbours.lock().clone();
        let _ =
            timeout(patience, join_all(neighbours.into_iter().map(|machine| self.ask(machine, LEFT)))).await;
    }

    async fn wait(&self, machine: usize, key: &str) -> String {
        if machine == self.place {
            return posted(&self.entries, key).await;
        }
        loop {
            match timeout(ASK_AGAIN, self.ask(machine, key)).await {
                Ok(Ok(value)) => return value,
                _ => sleep(RETRY).await,
            }
        }
    }

    async fn ask(&self, machine: usize, key: &str) -> Result<String> {
        let mut socket = TcpStream::connect(self.addresses[machine]).await?;
        socket.write_all(format!("{} {key}\n", self.password).as_bytes()).await?;
        let mut line = String::new();
        BufReader::new(socket).read_line(&mut line).await?;
        Ok(line.strip_suffix('\n').context("the board closed")?.into())
    }
}

async fn posted(entries: &watch::Sender<Entries>, key: &str) -> String {
    let mut news = entries.subscribe();
    news.wait_for(|entries| entries.contains_key(key)).await.expect("the sender is held")[key].clone()
}

async fn serve(listener: TcpListener, entries: Arc<watch::Sender<Entries>>, password: String) {
    loop {
        let Ok((mut socket, _)) = listener.accept().await else {
            sleep(RETRY).await;
            continue;
        };
        let (entries, password) = (entries.clone(), password.clone());
        tokio::spawn(async move {
            let mut line = String::new();
            timeout(ASK_AGAIN, BufReader::new((&mut socket).take(256)).read_line(&mut line))
                .await
                .ok()?
                .ok()?;
            let key = line.trim_end().strip_prefix(&password)?.strip_prefix(' ')?;
            let value = tokio::select! {
                value = posted(&entries, key) => value,
                _ = socket.read_u8() => return None,
            };
            socket.write_all(format!("{value}\n").as_bytes()).await.ok()
        });
    }
}
