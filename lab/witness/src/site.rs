//! A network of real kernels on faulty disks, with a proxy on every link, and what its operator can do.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::Path,
    process::Output,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use serde::{
    Deserialize,
    de::{DeserializeOwned, IgnoredAny},
};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};
use vatkeep_abi::Effect;
use vatkeep_client::Ref;
use vatkeep_faulty::{Control, Faults};
use vatkeep_kernel::admin::{self, Command, OutboxEntry, Paging};
use vatkeep_local::{Network, Options, Program, Slot};
use vatkeep_node::{Config, Dir};
use vatkeep_proxy::{End, Ends, Proxy, source_ip};

use crate::{
    record::{Answer, Form, Line, random_id},
    stream::Door,
};

pub const ACTOR: &[u8] = include_bytes!("../../../crates/vats/wasm/witness.wasm");
/// The contract's limit on settling, which also bounds every other wait.
pub const LIMIT: Duration = Duration::from_secs(60);

pub struct Site {
    pub network: Network,
    pub proxy: Proxy,
    doors: Vec<Door>,
}

/// What runs the kernels.
#[derive(Clone, Copy)]
pub enum Runner<'a> {
    /// This program, whose `kernel` command runs a kernel on a faulty disk.
    Faulty(&'a Path),
    /// Any program with a `run` command, on a plain disk, until [`Site::install`] replaces it.
    Installed(&'a Path),
}

#[derive(Deserialize)]
struct Numbered {
    id: u64,
}

/// A capability URL.
#[derive(Clone, Debug)]
pub struct Url {
    pub kernel: usize,
    pub token: Ref,
}

impl Url {
    pub fn argument(&self) -> Value {
        json!({"$ref": self.token.0.to_string()})
    }

    /// The URL of a reference in a result from this one's kernel.
    pub fn beside(&self, reference: &Value) -> Result<Self> {
        let token = reference["$ref"].as_str().context("the result is no reference")?.parse()?;
        Ok(Self { kernel: self.kernel, token: Ref(token) })
    }

    pub fn call(&self, method: &str, args: Value, key: Option<&str>) -> Value {
        json!({"op": "call", "ref": self.token.0.to_string(), "method": method, "args": args, "key": key})
    }

    pub fn look_up(&self, key: &str) -> Value {
        json!({"op": "outcome", "ref": self.token.0.to_string(), "key": key})
    }
}

/// Asks until there is an answer.
pub async fn until<T, F: Future<Output = Option<T>>>(what: &str, ask: impl Fn() -> F) -> Result<T> {
    let answer = async {
        loop {
            match ask().await {
                Some(answer) => return answer,
                None => sleep(Duration::from_millis(20)).await,
            }
        }
    };
    timeout(LIMIT, answer).await.with_context(|| format!("waited {LIMIT:?} for {what}"))
}

impl Site {
    pub async fn start(
        runner: Runner<'_>,
        kernels: usize,
        copies: usize,
        configure: impl Fn(&mut Config),
    ) -> Result<Self> {
        let program = match runner {
            Runner::Faulty(program) => Program::new(program, &["kernel"]),
            Runner::Installed(_) => Program::new("/bin/sh", &["-c", r#"exec "$0/program" run "$0""#]),
        };
        let options = Options { copies, ..Options::new(program, kernels) };
        let mut site =
            Self { network: Network::create(options)?, proxy: Proxy::start(1)?, doors: Vec::new() };
        let (network, any_port) = (&site.network, SocketAddr::from((Ipv4Addr::LOCALHOST, 0)));
        for slot in network.slots() {
            let (addresses, end) = (network.addresses(slot), site.end(slot));
            network.advertise(slot, site.proxy.route(any_port, addresses.peer, None, end)?);
            for other in site.slots(slot.kernel).filter(|other| *other != slot) {
                network.route(other, slot, site.proxy.route(any_port, addresses.copies, None, end)?);
            }
            if let Runner::Installed(program) = runner {
                site.install(slot, program)?;
            } else {
                // Slow syncs widen the window in which something could leave early. Quick ones take another path.
                let sync_delay_us = 3000 * u64::from(end.0 % 2);
                network.set_args(slot, Faults { power_loss: true, sync_delay_us, full: false }.args());
            }
            network.configure(slot, |config| {
                config.dial_from = Some(source_ip(end));
                configure(config);
            })?;
        }
        let door = |kernel| Door::new(site.slots(kernel).map(|slot| network.addresses(slot).client));
        site.doors = (0..kernels).map(door).collect();
        site.network.start_all().await?;
        Ok(site)
    }

    /// Chooses the program for the slot's next start.
    pub fn install(&self, slot: Slot, program: &Path) -> Result<()> {
        let dir = self.network.dir(slot);
        let program = program.canonicalize().with_context(|| program.display().to_string())?;
        std::os::unix::fs::symlink(program, dir.join("next-program"))?;
        Ok(std::fs::rename(dir.join("next-program"), dir.join("program"))?)
    }

    pub fn slots(&self, kernel: usize) -> impl Iterator<Item = Slot> + use<> {
        (0..self.network.copies()).map(move |copy| Slot { kernel, copy })
    }

    pub fn end(&self, slot: Slot) -> End {
        End((slot.kernel * self.network.copies() + slot.copy) as u32)
    }

    pub fn ends(&self, kernel: usize) -> Ends {
        self.slots(kernel).map(|slot| self.end(slot)).collect()
    }

    pub fn disk(&self, slot: Slot) -> Control {
        Control::new(self.network.dir(slot))
    }

    pub fn door(&self, kernel: usize) -> &Door {
        &self.doors[kernel]
    }

    pub async fn restart(&self, slot: impl Into<Slot>) -> Result<()> {
        let slot = slot.into();
        self.network.kill(slot);
        self.network.start(slot)?;
        self.network.ready(slot.kernel).await.map(drop)
    }

    /// Loses a kernel's only disk, and starts it again from nothing.
    pub async fn wipe(&self, kernel: usize) -> Result<()> {
        self.network.wipe(kernel)?;
        self.network.new_incarnation(kernel)?;
        self.restart(kernel).await
    }

    /// Kills a kernel, and puts copies of its store's files in their place.
    pub fn copy_store(&self, slot: impl Into<Slot> + Copy) -> Result<()> {
        self.network.kill(slot);
        let (store, copy) = (self.network.store_dir(slot), self.network.dir(slot).join("copy"));
        self.network.save_disk(slot, &copy)?;
        std::fs::remove_dir_all(&store)?;
        Ok(std::fs::rename(copy, store)?)
    }

    pub fn restore(&self, slot: impl Into<Slot> + Copy, backup: &Path) -> Result<()> {
        self.network.wipe(slot)?;
        vatkeep_node::restore(&Dir::new(self.network.dir(slot)), backup)
    }

    /// Runs the `vatkeep` that lies beside `program`, in a copy's directory.
    pub async fn vatkeep(&self, program: &Path, slot: impl Into<Slot>, line: &str) -> Result<Output> {
        let mut command = tokio::process::Command::new(program.with_file_name("vatkeep"));
        command.arg("-d").arg(self.network.dir(slot)).args(line.split(' '));
        command.output().await.context("this needs the program `vatkeep`, so build that too")
    }

    /// From its next start the copy has a roster of its own, as it would on its own machine.
    pub fn part_roster(&self, slot: Slot) -> Result<()> {
        std::fs::copy(self.network.root().join("roster.toml"), self.network.dir(slot).join("roster.toml"))?;
        self.network.configure(slot, |config| config.roster = "roster.toml".into())
    }

    /// Replaces one of three copies by an empty one. That has its ports, so it is told apart only by its number.
    pub async fn replace_copy(&self, old: Slot) -> Result<()> {
        let (network, mut gone, mut new) = (&self.network, 0, 0);
        network.wipe(old)?;
        for slot in [old].into_iter().chain(self.slots(old.kernel).filter(|slot| *slot != old)) {
            network.configure(slot, |config| {
                let copies = config.copies.as_mut().expect("there are three");
                if slot == old {
                    (gone, new) = (copies.this, copies.members[2].number + 1);
                    copies.this = new;
                }
                copies.members.iter_mut().filter(|it| it.number == gone).for_each(|it| it.number = new);
                copies.members.sort_by_key(|member| member.number);
            })?;
            network.reload(slot);
        }
        network.start(old)?;
        let replaced = || async {
            let copies = network.admin(old).info().await.ok()?.copies?.copies;
            (copies.len() == 3 && copies.iter().any(|copy| copy.number == new)).then_some(())
        };
        until("the old copy to be removed", replaced).await
    }

    /// Repeats an operator's command until it works, which an election can make necessary.
    pub async fn operate<T, F: Future<Output = Result<T>>>(&self, command: impl Fn() -> F) -> Result<T> {
        let last_error = Mutex::new(String::new());
        let once =
            || async { command().await.map_err(|error| *last_error.lock() = format!("{error:#}")).ok() };
        until("a command", once).await.with_context(|| last_error.lock().clone())
    }

    /// Each edition is the same code with another custom section.
    pub async fn upgrade_actor(&self, kernel: usize, edition: u8) -> Result<()> {
        self.upgrade(kernel, "actor", &[ACTOR, &[0, 3, 1, b'e', edition]].concat()).await
    }

    pub async fn upgrade(&self, kernel: usize, vat: &str, module: &[u8]) -> Result<()> {
        self.operate(|| async { Ok(self.network.operator(kernel).await?.upgrade(vat, module, &()).await?) })
            .await
    }

    pub async fn deploy(&self, kernel: usize, name: &str, module: &[u8]) -> Result<Url> {
        self.deploy_with(kernel, name, module, json!([])).await
    }

    pub async fn deploy_with(&self, kernel: usize, name: &str, module: &[u8], args: Value) -> Result<Url> {
        let token = self.operate(|| self.network.deploy(kernel, name, module, args.clone())).await?;
        Ok(Url { kernel, token: Ref(token) })
    }

    pub async fn deploy_actor(&self, kernel: usize) -> Result<Url> {
        self.deploy(kernel, "actor", ACTOR).await
    }

    pub async fn introduce(&self, url: &Url, kernel: usize) -> Result<Url> {
        let token = self.operate(|| self.network.introduce(url.kernel, url.token.0, kernel)).await?;
        Ok(Url { kernel, token: Ref(token) })
    }

    /// Puts `other` in the actor's cast.
    pub async fn meet(&self, actor: &Url, other: &Url) -> Result<()> {
        let met = self.introduce(other, actor.kernel).await?;
        self.get(actor, "meet", json!([other.kernel, met.argument()])).await
    }

    /// Repeats a request that may be repeated, until a kernel answers it.
    pub async fn ask(&self, kernel: usize, request: &Value) -> Result<Answer> {
        self.ask_until(kernel, request, |it| !it.is_passing()).await
    }

    pub async fn ask_until(
        &self,
        kernel: usize,
        request: &Value,
        is_final: impl Fn(&Answer) -> bool,
    ) -> Result<Answer> {
        let tries = AtomicUsize::new(0);
        let ask = || async {
            let skip = tries.fetch_add(1, Relaxed);
            Some(self.door(kernel).send(skip, Form::Call, request).await.answer).filter(&is_final)
        };
        until(&format!("kernel {kernel} to answer {request}"), ask).await
    }

    pub async fn get<T: DeserializeOwned>(&self, url: &Url, method: &str, args: Value) -> Result<T> {
        match self.ask(url.kernel, &url.call(method, args, None)).await? {
            Answer::Result(value) => serde_json::from_value(value).with_context(|| method.to_owned()),
            other => bail!("`{method}` at kernel {} got {other:?}", url.kernel),
        }
    }

    /// Calls once, under a new key.
    pub async fn call(&self, url: &Url, method: &str, args: Value) -> Result<Answer> {
        self.ask(url.kernel, &url.call(method, args, Some(&random_id(&mut fastrand::Rng::new())))).await
    }

    /// As `get`, for a method that must not run twice.
    pub async fn change(&self, url: &Url, method: &str, args: Value) -> Result<Value> {
        match self.call(url, method, args).await? {
            Answer::Result(value) => Ok(value),
            other => bail!("`{method}` at kernel {} got {other:?}", url.kernel),
        }
    }

    /// Gives an escrow a ledger's mandate, as `docs/reference/operations.md` does. Returns the teller.
    pub async fn connect(&self, escrow: &Url, ledger: &Url, terms: &Value) -> Result<Url> {
        let mandate = self.get_url(ledger, "mandate", json!([escrow.kernel.to_string(), terms])).await?;
        let mandate = self.introduce(&mandate, escrow.kernel).await?;
        let teller = self.change(escrow, "connect", json!([ledger.kernel.to_string(), mandate.argument()]));
        escrow.beside(&teller.await?)
    }

    /// The status and the whole reply that a copy gives one plain HTTP request.
    pub async fn http(&self, slot: impl Into<Slot>, request: &str, body: &str) -> Result<(u16, String)> {
        let (address, length) = (self.network.addresses(slot).client, body.len());
        let head = format!("Host: {address}\r\nConnection: close\r\nContent-Length: {length}");
        let (mut socket, mut reply) = (TcpStream::connect(address).await?, String::new());
        socket.write_all(format!("{request} HTTP/1.1\r\n{head}\r\n\r\n{body}").as_bytes()).await?;
        timeout(LIMIT, socket.read_to_string(&mut reply)).await??;
        Ok((reply.split(' ').nth(1).context("a status")?.parse()?, reply))
    }

    /// Calls a method whose result is a reference.
    pub async fn get_url(&self, url: &Url, method: &str, args: Value) -> Result<Url> {
        url.beside(&self.change(url, method, args).await?)
    }

    pub async fn diary(&self, actor: &Url) -> Result<Vec<Line>> {
        let last: Option<(usize, Line)> = self.get(actor, "last_line", json!([])).await?;
        let mut diary = Vec::new();
        while last.as_ref().is_some_and(|(last, _)| diary.len() <= *last) {
            let page: Vec<Line> = self.get(actor, "diary", json!([diary.len()])).await?;
            ensure!(!page.is_empty(), "a diary has lost the lines after {}", diary.len());
            diary.extend(page);
        }
        Ok(diary)
    }

    /// The ID of each plan that the kernel keeps as a dead letter, and that letter's effect.
    pub async fn dead_letters(&self, kernel: usize) -> Result<Vec<(u64, Effect)>> {
        let (mut letters, mut next) = (Vec::new(), Some(0));
        while let Some(from) = next {
            let command = Command::DeadLetters { export: true, paging: Paging { from, limit: 100 } };
            let admin::Answer::DeadLetters(page) = self.network.command(kernel, command).await? else {
                bail!("that is no list of dead letters")
            };
            // The report of a send that failed names its method too.
            let is_plan = |entry: &OutboxEntry| {
                matches!(&*entry.kind, "call" | "one-way") && entry.method.as_deref() == Some("act")
            };
            for letter in page.rows.into_iter().filter(|it| is_plan(&it.entry)) {
                let body = hex::decode(letter.body.context("a dead letter has no arguments")?)?;
                let (plan, ..): (Numbered, IgnoredAny, IgnoredAny) = ciborium::from_reader(&body[..])?;
                letters.push((plan.id, letter.error.effect));
            }
            next = page.next;
        }
        Ok(letters)
    }

    /// Every row of one of the example vats' listings.
    pub async fn listing<T: DeserializeOwned>(&self, url: &Url, method: &str) -> Result<Vec<T>> {
        let (mut rows, mut after) = (Vec::new(), Value::Null);
        loop {
            let mut page: Value = self.get(url, method, json!([after])).await?;
            rows.extend(serde_json::from_value::<Vec<T>>(page["rows"].take())?);
            if page["next"].is_null() || page["next"] == after {
                return Ok(rows);
            }
            after = page["next"].take();
        }
    }

    /// The lines of any log that tell of a panic, a violation, a repair or, unless `may_fence`, a fence.
    pub fn complaints(&self, may_fence: bool) -> Result<Vec<String>> {
        // A vat's panic names no thread.
        let is_complaint = |line: &str| {
            line.contains("thread '") && line.contains("panicked")
                || line.contains("broke the protocol")
                || line.contains("tables differed")
                || line.contains("is fenced") && !may_fence
        };
        Ok(self.log_lines(is_complaint)?.iter().map(|(slot, line)| format!("{slot}: {line}")).collect())
    }

    pub fn takeovers(&self) -> Result<Vec<(usize, u64)>> {
        let date = |(slot, line): &(Slot, String)| {
            let time: jiff::Timestamp = line.split(' ').next().unwrap_or_default().parse()?;
            Ok((slot.kernel, time.as_millisecond() as u64))
        };
        self.log_lines(|line| line.contains("leading in term"))?.iter().map(date).collect()
    }

    fn log_lines(&self, is_wanted: impl Fn(&str) -> bool) -> Result<Vec<(Slot, String)>> {
        let mut lines = Vec::new();
        for slot in self.network.slots() {
            let log = std::fs::read(self.network.log(slot))?;
            let log = String::from_utf8_lossy(&log);
            lines.extend(log.lines().filter(|line| is_wanted(line)).map(|line| (slot, line.to_owned())));
        }
        Ok(lines)
    }

    /// What an audit of the kernel's tables and its peers' finds.
    pub async fn audit(&self, kernel: usize) -> Result<Vec<String>> {
        let audit = || async { Ok(self.network.operator(kernel).await?.audit(None, true).await?) };
        Ok(self.operate(audit).await?.differences)
    }

    /// The end of the log of each process that has ended by itself.
    pub fn deaths(&self) -> String {
        let dead = self.network.slots().into_iter().filter(|slot| self.network.exit_status(*slot).is_some());
        dead.map(|slot| format!("\n{slot} died:\n{}", self.network.log_tail(slot))).collect()
    }
}
