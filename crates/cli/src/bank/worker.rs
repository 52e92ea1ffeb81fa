//! `worker`: a vat has no sockets, so this calls a bank's own systems for it. Each request is signed as the Standard Webhooks
//! specification says.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use reqwest::{Response, StatusCode, Url};
use ring::hmac;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Map, Value, json};
use tokio::task::{AbortHandle, JoinSet};
use vatkeep_client::{Client, Code, Error, Ref, settlement::Page};
use vatkeep_node::files;

use super::{Refusal, events::event, pause};
use crate::call::Target;
use crate::operator::Global;
use crate::output::printable;

const PATIENCE: Duration = Duration::from_secs(30);
const LEAST_SECRET_BYTES: usize = 24;
const MAX_ANSWER_BYTES: usize = 64 << 10;
/// While questions are open, `next` answers at once, so it is asked this often for new ones.
const POLL: Duration = Duration::from_millis(10);

#[derive(clap::Subcommand)]
pub enum WorkerVerb {
    /// Post what a ledger's, an escrow's or a bank's reader shows, at least once and in order
    Webhooks {
        #[command(flatten)]
        route: Route,
        /// Keeps how far it has come. Without the file, it begins at the oldest row
        #[arg(long, value_name = "FILE")]
        cursor: PathBuf,
    },
    /// Post each question of a `questions` vat's worker, and answer it with the response's body
    Questions(Route),
}

#[derive(clap::Args)]
pub struct Route {
    #[command(flatten)]
    from: Target,
    /// Where to post
    url: Url,
    /// A file with the key that signs each request: at least 24 bytes, in base64
    #[arg(long, value_name = "FILE")]
    secret: PathBuf,
}

#[derive(Clone)]
struct Worker {
    client: Client,
    source: Ref,
    http: reqwest::Client,
    url: Url,
    key: hmac::Key,
}

#[derive(Deserialize)]
struct Parted {
    last_shared: u64,
    resume: String,
}

#[derive(Serialize, Deserialize)]
struct Question {
    number: u64,
    key: String,
    text: String,
}

impl WorkerVerb {
    pub async fn run(self, global: &Global) -> Result<()> {
        let stop = crate::shutdown()?;
        let work = async {
            match self {
                Self::Webhooks { route, cursor } => route.open(global).await?.deliver(&cursor).await,
                Self::Questions(route) => route.open(global).await?.answer_all().await,
            }
        };
        tokio::select! {
            failure = work => failure,
            () = stop => Ok(()),
        }
    }
}

fn parse_secret(text: &str) -> Option<hmac::Key> {
    let secret = BASE64_STANDARD.decode(text.trim().trim_start_matches("whsec_")).ok()?;
    (secret.len() >= LEAST_SECRET_BYTES).then(|| hmac::Key::new(hmac::HMAC_SHA256, &secret))
}

fn sign(key: &hmac::Key, id: &str, second: i64, body: &str) -> String {
    format!("v1,{}", BASE64_STANDARD.encode(hmac::sign(key, format!("{id}.{second}.{body}").as_bytes())))
}

fn digest(text: &str) -> String {
    blake3::hash(text.as_bytes()).to_hex()[..32].to_owned()
}

async fn complain(failures: u32, error: anyhow::Error) {
    eprintln!("{}; trying again", printable(&format!("{error:#}")));
    pause(failures).await;
}

impl Route {
    async fn open(self, global: &Global) -> Result<Worker> {
        ensure!(
            ["http", "https"].contains(&self.url.scheme()),
            "the URL to post to must begin with http:// or https://"
        );
        let key = parse_secret(&files::read_secret(&self.secret)?);
        let key = key.with_context(|| {
            format!("{} must hold at least {LEAST_SECRET_BYTES} bytes, in base64", self.secret.display())
        })?;
        // It fails only if that has been done.
        #[allow(deprecated, reason = "ring is the program's only provider")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let http = reqwest::Client::builder()
            .timeout(PATIENCE)
            .redirect(reqwest::redirect::Policy::none())
            .build()?;
        let (client, source, _) = self.from.open(global, None).await?;
        client.pin(source).await?;
        Ok(Worker { client, source, http, url: self.url, key })
    }
}

impl Worker {
    /// Outlasts a kernel that is down or recovering.
    async fn read<T: DeserializeOwned>(&self, method: &str, args: &impl Serialize) -> Result<T, Error> {
        let mut failures = 0;
        loop {
            let error = match self.client.read(self.source, method, args).await {
                Err(error) => error,
                answer => return answer,
            };
            let may_pass = matches!(
                error.code,
                Code::Unavailable
                    | Code::TimedOut
                    | Code::Interrupted
                    | Code::Busy
                    | Code::QueueFull
                    | Code::NotLeader
                    | Code::PeerRestarted
            );
            if !may_pass && !Refusal::of(&error).is_some_and(|it| it.repeat) {
                return Err(error);
            }
            complain(failures, error.into()).await;
            failures += 1;
        }
    }

    async fn post(&self, id: &str, body: &str) -> Result<Response> {
        let second = jiff::Timestamp::now().as_second();
        let request = self.http.post(self.url.clone()).header("content-type", "application/json");
        let request = request.header("webhook-id", id).header("webhook-timestamp", second);
        let request = request.header("webhook-signature", sign(&self.key, id, second, body));
        // The URL may hold a secret of its own.
        Ok(request.body(body.to_owned()).send().await.map_err(reqwest::Error::without_url)?)
    }

    async fn post_until_taken(&self, event: &Value) {
        let body = event.to_string();
        for failures in 0.. {
            match self.post(&digest(&body), &body).await.map(|response| response.status()) {
                Ok(status) if status.is_success() => break,
                Ok(status) => complain(failures, anyhow!("the receiver answered {status}")).await,
                Err(error) => complain(failures, error).await,
            }
        }
    }

    /// The cursor is saved only after its rows have been taken.
    async fn deliver(&self, path: &Path) -> Result<()> {
        let _alone = files::lock(&path.with_added_extension("lock"), |file| Ok(file.try_lock()?))
            .with_context(|| format!("another worker may be using {}", path.display()))?;
        let mut cursor =
            files::exists(path)?.then(|| files::read_text(path)).transpose()?.map(|it| it.trim().to_owned());
        loop {
            let next = match self.read::<Page<Map<String, Value>>>("follow", &(&cursor,)).await {
                Ok(Page { mut rows, next, .. }) => {
                    for row in &mut rows {
                        row.insert("key".into(), digest(&event(&row.clone().into()).to_string()).into());
                    }
                    if !rows.is_empty() {
                        self.post_until_taken(&json!({ "type": "rows", "data": rows })).await;
                    }
                    next.context("its page has no `next`")?
                }
                Err(error) => {
                    let Some(Ok(Parted { last_shared, resume })) = error.data.as_ref().map(|it| it.decode())
                    else {
                        return Err(error).with_context(|| format!("cannot follow from {}", path.display()));
                    };
                    self.post_until_taken(&json!({ "type": "restored", "data": { "last_shared": last_shared, "lost": cursor } })).await;
                    resume
                }
            };
            if cursor.as_ref() != Some(&next) {
                files::write_file(path, cursor.insert(next).as_bytes(), 0o600)?;
            }
        }
    }

    async fn answer_all(&self) -> Result<()> {
        let (mut tasks, mut begun) = (JoinSet::new(), HashMap::<String, AbortHandle>::new());
        loop {
            let mut open = HashMap::new();
            for question in self.read::<Vec<Question>>("next", &()).await? {
                let (key, worker) = (question.key.clone(), self.clone());
                let task = begun.remove(&key).unwrap_or_else(|| tasks.spawn(worker.answer(question)));
                open.insert(key, task);
            }
            std::mem::replace(&mut begun, open).values().for_each(AbortHandle::abort);
            while tasks.try_join_next().is_some() {}
            tokio::time::sleep(POLL).await;
        }
    }

    /// It is stopped once the question is no longer listed.
    async fn answer(self, question: Question) {
        for failures in 0.. {
            let Err(error) = self.try_to_answer(&question).await else { break };
            complain(failures, error.context(format!("question {}", question.number))).await;
        }
    }

    async fn try_to_answer(&self, question: &Question) -> Result<()> {
        let event = json!({ "type": "question", "data": { "key": question.key, "text": question.text } });
        let mut response = self.post(&question.key, &event.to_string()).await?;
        let method = match response.status() {
            status if status.is_success() => "answer",
            StatusCode::UNPROCESSABLE_ENTITY => "refuse",
            status => bail!("the receiver answered {status}"),
        };
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(reqwest::Error::without_url)? {
            body.extend_from_slice(&chunk);
            ensure!(body.len() <= MAX_ANSWER_BYTES, "an answer is at most {MAX_ANSWER_BYTES} bytes");
        }
        let text = String::from_utf8(body).context("the answer is not UTF-8")?;
        Ok(self.client.call::<bool>(self.source, method, &(question, text)).await.map(drop)?)
    }
}
