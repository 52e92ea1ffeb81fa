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
use tokio::sync::Semaphore;
use tokio::task::{AbortHandle, JoinSet};
use vatkeep_client::{Client, Code, Error, Ref};
use vatkeep_node::files;

use super::{
    Refusal,
    keys::{Changeover, Event, Past, Shared, Source, event_of, is_notice},
    pause,
};
use crate::call::Target;
use crate::operator::Global;
use crate::output::printable;

const PATIENCE: Duration = Duration::from_secs(30);
const LEAST_SECRET_BYTES: usize = 24;
const MAX_ANSWER_BYTES: usize = 64 << 10;
/// Rows that have failed this often are halved.
const FAILURES_WHOLE: u32 = 3;
/// While questions are open, `next` answers at once, so it is asked this often for new ones.
const POLL: Duration = Duration::from_millis(10);
/// A page of questions that has this many, or this many bytes of text, may not be the last.
const FULL_PAGE: (usize, usize) = (1000, 512 << 10);
/// Each question that is being posted takes a socket.
static POSTING: Semaphore = Semaphore::const_new(500);

type Row = Map<String, Value>;

#[derive(clap::Subcommand)]
pub enum WorkerVerb {
    /// Post what a ledger's, an escrow's or a bank's reader shows, at least once and in order
    Webhooks {
        #[command(flatten)]
        route: Route,
        /// Keeps how far it has come. Without the file, it begins at the oldest row
        #[arg(long, value_name = "FILE")]
        cursor: PathBuf,
        /// Where a restore or an upgrade has left a row's key in doubt, post it with an `other_key` too, and do not stop
        #[arg(long)]
        both_keys: bool,
    },
    /// Post each question of a `questions` vat's worker, and answer it with the response's body
    Questions(Route),
    /// Serve a bank's core in ISO 20022: pacs.008, pacs.002, pacs.028, pacs.004, camt.054 and camt.053
    #[command(name = "iso20022")]
    Iso20022(super::iso20022::Serve),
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
struct Page {
    rows: Vec<Row>,
    next: Option<String>,
    /// A bank says this where a ledger or an escrow refuses the cursor.
    #[serde(flatten)]
    shared: Shared,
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
                Self::Webhooks { route, cursor, both_keys } => {
                    route.open(global).await?.deliver(&cursor, both_keys).await
                }
                Self::Questions(route) => route.open(global).await?.answer_all().await,
                Self::Iso20022(serve) => serve.run(global).await,
            }
        };
        tokio::select! {
            failure = work => failure,
            () = stop => Ok(()),
        }
    }
}

fn parse_secret(text: &str) -> Result<hmac::Key> {
    let text: String = text.split_whitespace().collect();
    let secret =
        BASE64_STANDARD.decode(text.trim_start_matches("whsec_")).ok().context("it is not base64")?;
    ensure!(secret.len() >= LEAST_SECRET_BYTES, "it has {}", secret.len());
    Ok(hmac::Key::new(hmac::HMAC_SHA256, &secret))
}

fn sign(key: &hmac::Key, id: &str, second: i64, body: &str) -> String {
    format!("v1,{}", BASE64_STANDARD.encode(hmac::sign(key, format!("{id}.{second}.{body}").as_bytes())))
}

fn digest(text: &str) -> String {
    blake3::hash(text.as_bytes()).to_hex()[..32].to_owned()
}

/// Returns how many of the rows may be posted.
fn give_keys(
    rows: &mut [Row],
    source: Option<&Source>,
    changeover: Option<Changeover>,
    both_keys: bool,
) -> usize {
    for (place, row) in rows.iter_mut().enumerate() {
        let key = |event: Value| digest(&event.to_string()).into();
        match event_of(&row.clone().into(), source, changeover) {
            Event::Known(event) => row.extend([("key".into(), key(event))]),
            Event::InDoubt { .. } if !both_keys => return place,
            Event::InDoubt { new, old } => {
                row.extend([("key".into(), key(new)), ("other_key".into(), key(old))])
            }
        }
    }
    rows.len()
}

async fn complain(failures: u32, error: anyhow::Error) {
    eprintln!("{}; trying again", printable(&format!("{error:#}")));
    pause(failures).await;
}

fn keep_changeover(
    path: &Path,
    review: impl FnOnce(Option<Changeover>) -> Option<Changeover>,
) -> Result<Option<Changeover>> {
    let text = files::exists(path)?.then(|| files::read_text(path)).transpose()?;
    let kept = text.map(|text| serde_json::from_str(&text)).transpose();
    let kept = kept.with_context(|| format!("cannot read {}", path.display()))?.flatten();
    let reviewed = review(kept);
    if reviewed != kept {
        files::write_file(path, &serde_json::to_vec(&reviewed)?, 0o600)?;
    }
    Ok(reviewed)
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
        let http = vatkeep_node::http_builder(&self.url, None)
            .timeout(PATIENCE)
            .redirect(reqwest::redirect::Policy::none())
            .build()?;
        let (client, source, _) = self.from.open(global, None).await?;
        outlast(async || client.pin(source).await).await?;
        Ok(Worker { client, source, http, url: self.url, key })
    }
}

/// Repeats a request while its kernel or vat is down, busy or recovering.
pub(super) async fn outlast<T>(request: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    let mut failures = 0;
    loop {
        let error = match request().await {
            Err(error) => error,
            answer => return answer,
        };
        let may_pass = error.retry
            || matches!(
                error.code,
                Code::Unavailable
                    | Code::QueueFull
                    | Code::OutboxFull
                    | Code::PeerRestarted
                    | Code::Overdue
                    | Code::Abandoned
            );
        if !may_pass && !Refusal::of(&error).is_some_and(|it| it.repeat) {
            return Err(error);
        }
        complain(failures, error.into()).await;
        failures += 1;
    }
}

impl Worker {
    async fn read<T: DeserializeOwned>(&self, method: &str, args: &impl Serialize) -> Result<T, Error> {
        outlast(async || self.client.read(self.source, method, args).await).await
    }

    async fn post(&self, id: &str, body: &str) -> Result<Response> {
        let second = jiff::Timestamp::now().as_second();
        let request = self.http.post(self.url.clone()).header("content-type", "application/json");
        let request = request.header("webhook-id", id).header("webhook-timestamp", second);
        let request = request.header("webhook-signature", sign(&self.key, id, second, body));
        // The URL may hold a secret of its own.
        Ok(request.body(body.to_owned()).send().await.map_err(reqwest::Error::without_url)?)
    }

    async fn post_event(&self, event: &Value) -> Result<(), (Option<StatusCode>, anyhow::Error)> {
        let body = event.to_string();
        match self.post(&digest(&body), &body).await.map_err(|error| (None, error))?.status() {
            status if status.is_success() => Ok(()),
            status => Err((Some(status), anyhow!("the receiver answered {status}"))),
        }
    }

    async fn post_until_taken(&self, event: &Value) {
        for failures in 0.. {
            let Err((_, error)) = self.post_event(event).await else { break };
            complain(failures, error).await;
        }
    }

    /// A receiver may refuse a body that is too large in any way, so rows that keep failing are sent in halves.
    async fn post_rows(&self, mut rows: &[Row]) {
        let (mut most, mut failures) = (rows.len(), 0);
        while !rows.is_empty() {
            let (part, rest) = rows.split_at(most.min(rows.len()));
            match self.post_event(&json!({ "type": "rows", "data": part })).await {
                Ok(()) => (rows, failures) = (rest, 0),
                Err((Some(StatusCode::PAYLOAD_TOO_LARGE), _)) if part.len() > 1 => {
                    most = part.len().div_ceil(2)
                }
                Err((_, error)) => {
                    complain(failures, error).await;
                    failures += 1;
                    most = if failures < FAILURES_WHOLE { most } else { part.len().div_ceil(2) };
                }
            }
        }
    }

    async fn source(&self) -> Result<Option<Source>, Error> {
        match self.read("source", &()).await {
            Err(error) if error.code == Code::NoSuchMethod => Ok(None),
            source => source,
        }
    }

    /// The cursor is saved only after its rows have been taken.
    async fn deliver(&self, path: &Path, both_keys: bool) -> Result<()> {
        let (lock, keys) = (path.with_added_extension("lock"), path.with_added_extension("keys"));
        let is_used = files::exists(&lock)? || files::exists(path)?;
        let _alone = files::lock(&lock, |file| Ok(file.try_lock()?))
            .with_context(|| format!("another worker may be using {}", path.display()))?;
        let mut cursor =
            files::exists(path)?.then(|| files::read_text(path)).transpose()?.map(|it| it.trim().to_owned());
        if !is_used && !files::exists(&keys)? {
            files::write_file(&keys, b"null", 0o600)?;
        }
        let is_inherited = !files::exists(&keys)?;
        let latest = if is_inherited { self.source().await?.and_then(|it| it.latest) } else { None };
        loop {
            let restored = |last_shared: u64| json!({ "type": "restored", "data": { "last_shared": last_shared, "lost": cursor } });
            let next = match self.read::<Page>("follow", &(&cursor,)).await {
                Ok(Page { mut rows, next, shared }) => {
                    if let Some(last_shared) = shared.last_shared {
                        self.post_until_taken(&restored(last_shared)).await;
                    }
                    if next.is_some() && is_inherited || !rows.is_empty() || shared.last_shared.is_some() {
                        let source = self.source().await?;
                        let is_of_a_bank = shared.last_shared.is_some() || rows.iter().any(is_notice);
                        let has_posted = is_used || cursor.is_some();
                        let past = Past { has_posted, is_of_a_bank, is_inherited, latest };
                        let review = |kept| Changeover::review(kept, source.as_ref(), past, shared);
                        let changeover = keep_changeover(&keys, review)?;
                        let known = give_keys(&mut rows, source.as_ref(), changeover, both_keys);
                        self.post_rows(&rows[..known]).await;
                        if let Some(row) = rows.get(known) {
                            let first = match changeover.is_some_and(Changeover::awaits_an_upgrade) {
                                true => {
                                    "its vat runs 0.7, which cannot tell, so upgrade that and start this worker again; or "
                                }
                                false => "",
                            };
                            bail!(
                                "after a restore or an upgrade, row {} may have been posted under the key that version 0.6 gave it, \
                                 or under today's; {first}have the receiver also ignore a row whose `other_key` it has had, and add --both-keys",
                                row["number"]
                            );
                        }
                    }
                    // A recovering vat of version 0.6 gives none to a follower that has none.
                    if next.is_none() && rows.is_empty() {
                        continue;
                    }
                    next.context("its page has no `next`")?
                }
                Err(error) => {
                    let Some(Ok(Parted { last_shared, resume })) = error.data.as_ref().map(|it| it.decode())
                    else {
                        return Err(error).with_context(|| format!("cannot follow from {}", path.display()));
                    };
                    self.post_until_taken(&restored(last_shared)).await;
                    resume
                }
            };
            if cursor.as_ref() != Some(&next) {
                files::write_file(path, cursor.insert(next).as_bytes(), 0o600)?;
            }
        }
    }

    async fn open_questions(&self) -> Result<Vec<Question>> {
        let (mut all, mut page) = (Vec::new(), self.read::<Vec<Question>>("next", &()).await?);
        while page.len() >= FULL_PAGE.0 || page.iter().map(|it| it.text.len()).sum::<usize>() >= FULL_PAGE.1 {
            all.append(&mut page);
            page = self.read("after", &(all[all.len() - 1].number,)).await?;
        }
        all.append(&mut page);
        Ok(all)
    }

    async fn answer_all(&self) -> Result<()> {
        let (mut tasks, mut begun) = (JoinSet::new(), HashMap::<String, AbortHandle>::new());
        loop {
            // One that is listed after its answer has been opened again, by a restore.
            begun.retain(|_, task| !task.is_finished());
            let mut open = HashMap::new();
            for question in self.open_questions().await? {
                let (key, worker) = (question.key.clone(), self.clone());
                let task = begun.remove(&key).unwrap_or_else(|| tasks.spawn(worker.answer(question)));
                open.insert(key, task);
            }
            std::mem::replace(&mut begun, open).values().for_each(AbortHandle::abort);
            while tasks.try_join_next().is_some() {}
            tokio::time::sleep(POLL * (1 + begun.len() / 50) as u32).await;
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
        let _place = POSTING.acquire().await?;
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
