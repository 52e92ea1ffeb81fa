//! One bank's core pays another's in ISO 20022, each through one `vatkeep worker iso20022`.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use http_body_util::BodyExt;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use tokio::task::JoinSet;
use vatkeep_client::Ref;
use vatkeep_local::{Group, Process};

use crate::bank::Scheme;
use crate::report::Report;
use crate::rig::{self, Rig};
use crate::settle::hold_by;
use crate::waits::{seconds, time_in, until};

const PAYMENT: &str = include_str!("../../../examples/iso20022/pacs.008.xml");
const VERDICT: &str = include_str!("../../../examples/iso20022/pacs.002.xml");
const CENTS: i64 = 4500;
const SECRET: &str = "a-word-that-only-this-benchmark-uses";

#[derive(clap::Args, Debug)]
pub struct Args {
    /// How long to hold saturation.
    #[arg(long, default_value = "10", value_parser = seconds)]
    seconds: Duration,
    /// Payments in flight, each a request on a connection of its own.
    #[arg(long, default_value_t = 1500, value_parser = clap::value_parser!(u32).range(1..))]
    window: u32,
    /// Have the workers check each message by the schemas in this folder.
    #[arg(long, value_name = "FOLDER")]
    schemas: Option<PathBuf>,
    /// The `vatkeep` program. Default: the one beside this.
    #[arg(long, value_name = "FILE")]
    vatkeep: Option<PathBuf>,
}

/// A worker, and what its core has seen.
struct Side {
    process: Mutex<Process>,
    address: std::net::SocketAddr,
    idle: Mutex<Vec<SendRequest<String>>>,
    /// Each that the core sent or fetched. Answers are not counted.
    messages: AtomicU64,
    commits: AtomicU64,
}

impl Side {
    async fn start(args: &Args, rig: &Rig, group: &Group, bank: &rig::Object) -> Result<Arc<Self>> {
        bank.call::<()>("use_core", (0,)).await?;
        let (core, root) = (bank.call::<Ref>("core", ()).await?, rig.network.root());
        let (address, copies) = (rig.network.spare_address()?, rig.network.client_addresses(bank.kernel));
        let beside = std::env::current_exe()?.with_file_name("vatkeep");
        let mut command = Command::new(args.vatkeep.as_ref().unwrap_or(&beside));
        command.args(["worker", "iso20022", &core.url(&copies[0]), "--listen", &address.to_string()]);
        command.args(copies.iter().map(|it| format!("--also-at={it}")));
        command.arg("--banks").arg(root.join("banks.toml")).arg("--secret").arg(root.join("secret"));
        command.args(args.schemas.iter().flat_map(|it| [Path::new("--schemas"), it]));
        let log = root.join(format!("worker{}.log", bank.kernel));
        let process = Mutex::new(group.spawn(&mut command, &log)?);
        until("the worker listens", async || {
            let said = std::fs::read_to_string(&log)?;
            ensure!(process.lock().exit_status().is_none(), "the worker has ended: {said}");
            Ok(said.contains("listening"))
        })
        .await?;
        Ok(Arc::new(Self { process, address, idle: Mutex::default(), messages: 0.into(), commits: 0.into() }))
    }

    async fn ask(&self, method: &str, path: &str, body: String) -> Result<String> {
        let idle = self.idle.lock().pop();
        let mut sender = match idle {
            Some(sender) => sender,
            None => {
                let stream = tokio::net::TcpStream::connect(self.address).await?;
                stream.set_nodelay(true)?;
                let (sender, connection) = handshake(TokioIo::new(stream)).await?;
                tokio::spawn(connection);
                sender
            }
        };
        let request = hyper::Request::builder().method(method).uri(path);
        let request = request.header("authorization", format!("Bearer {SECRET}")).body(body)?;
        sender.ready().await?;
        let (head, body) = sender.send_request(request).await?.into_parts();
        let text = String::from_utf8(body.collect().await?.to_bytes().into())?;
        ensure!(head.status == 200, "the worker answered {}: {text}", head.status);
        self.idle.lock().push(sender);
        Ok(text)
    }

    /// Follows its feed, and accepts each page's offers in one envelope.
    async fn be_a_core(self: Arc<Self>) -> Result<()> {
        let (mut cursor, mut answering) = (String::new(), JoinSet::<Result<()>>::new());
        loop {
            let page = self.ask("GET", &format!("/messages?after={cursor}"), String::new()).await?;
            cursor = page.split('"').nth(1).context("a page has no cursor")?.to_owned();
            let (mut verdicts, mut offers) = (String::new(), 0);
            for message in page.split("<Message key=\"").skip(1) {
                match message.split_once("\" event=\"").context("a message has no event")? {
                    (key, rest) if rest.starts_with("offered") && rest.contains("किराया") => {
                        verdicts += &format!("<Message key=\"{key}\">{VERDICT}</Message>");
                        offers += 1;
                    }
                    (_, rest) => {
                        ensure!(rest.contains("<TxSts>ACSC<"), "a core was told {message}");
                        self.commits.fetch_add(1, Relaxed);
                    }
                }
                self.messages.fetch_add(1, Relaxed);
            }
            if offers > 0 {
                let this = self.clone();
                answering.spawn(async move {
                    let states =
                        this.ask("POST", "/messages", format!("<Messages>{verdicts}</Messages>")).await?;
                    ensure!(
                        states.matches("<TxSts>ACSP<").count() == offers,
                        "some offers were not open: {states}"
                    );
                    this.messages.fetch_add(offers as u64, Relaxed);
                    Ok(())
                });
            }
            while let Some(answered) = answering.try_join_next() {
                answered??;
            }
        }
    }

    fn cpu_s(&self) -> f64 {
        self.process.lock().usage().unwrap_or_default().cpu.as_secs_f64()
    }
}

pub async fn run(args: &Args, rig: &rig::Args, report: &mut Report) -> Result<()> {
    let (rig, group) = (Rig::start(rig, 4).await?, Group::new()?);
    let (scheme, root) = (Scheme::open(&rig, 1, 1).await?, rig.network.root());
    std::fs::write(root.join("banks.toml"), "bank0 = ['NORTDEFF']\nbank1 = ['SOUTFRPP']")?;
    vatkeep_node::files::write_file(&root.join("secret"), SECRET.as_bytes(), 0o600)?;
    let payer = Side::start(args, &rig, &group, &scheme.banks[0]).await?;
    let payee = Side::start(args, &rig, &group, &scheme.banks[1]).await?;
    let mut cores = JoinSet::from_iter([&payer, &payee].map(|it| it.clone().be_a_core()));
    let balance = async || scheme.banks[1].ask::<i64>("balance_at", (0, time_in(Duration::ZERO))).await;
    let (opening, sent) = (balance().await?, Arc::new(AtomicU64::new(0)));

    let (paying, count) = (payer.clone(), sent.clone());
    let pay = move |_: &mut SmallRng| {
        let (payer, id) = (paying.clone(), format!("rent-{}<", count.fetch_add(1, Relaxed)));
        async move {
            let status = payer.ask("POST", "/messages", PAYMENT.replace("rent-1<", &id)).await?;
            ensure!(
                status.contains("<TxSts>ACSC<") && status.contains(&id),
                "a payment was answered with {status}"
            );
            payer.messages.fetch_add(1, Relaxed);
            Ok(true)
        }
    };
    let (payments, seconds, cpu_s) = tokio::select! {
        held = hold_by(&rig, args.window, [args.seconds / 4, args.seconds], pay) => held?,
        Some(failure) = cores.join_next() => return failure?,
    };
    let sent = sent.load(Relaxed);
    until("both cores have had each end", async || {
        Ok([&payer, &payee].iter().all(|it| it.commits.load(Relaxed) == sent))
    })
    .await?;
    ensure!(
        balance().await? - opening == CENTS * sent as i64,
        "the payee's position is not the payments' sum"
    );

    report.figure("payments_per_s", payments / seconds);
    report.figure("kernels_cpu_us_each", 1e6 * cpu_s / payments);
    for (name, side) in [("payer", &payer), ("payee", &payee)] {
        let each = side.messages.load(Relaxed) as f64 / sent as f64;
        report.at_least(&format!("{name}_messages_per_s"), each * payments / seconds, 10_000.0);
        report.figure(&format!("{name}_worker_cpu_us_each"), 1e6 * side.cpu_s() / sent as f64);
    }
    cores.shutdown().await;
    rig.stop().await
}
