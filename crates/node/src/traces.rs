//! Sends spans to an OpenTelemetry collector, as OTLP over HTTP in JSON. Those that it cannot take in time are dropped and counted.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use reqwest::{Client, Response, Url, header::CONTENT_TYPE};
use serde_json::{Value, json};
use tokio::{runtime::Handle, sync::mpsc, time::sleep};
use vatkeep_gateway::{Metrics, Span};

use crate::{Config, http_client};

const QUEUED_SPANS: usize = 8192;
const BATCH_SPANS: usize = 512;
const MAX_ANSWER_BYTES: usize = 1 << 20;
const GATHERING: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(10);
/// OTLP's numbers for two kinds of span, and for two statuses.
const SERVER_AND_CLIENT: (u8, u8) = (2, 3);
const UNSET_AND_ERROR: (u8, u8) = (0, 2);

pub(crate) struct Exporter {
    spans: mpsc::Sender<Span>,
    dropped: Arc<AtomicUsize>,
}

impl Exporter {
    pub fn start(config: &Config, side: &Handle) -> Result<Option<Self>> {
        let Some(collector) = &config.traces_url else { return Ok(None) };
        let url = Url::parse(collector)?.join("/v1/traces")?;
        let http = http_client(&url, None).context("cannot use `traces_url`")?;
        let resource = attributes(&[
            ("service.namespace", "vatkeep".into()),
            ("service.name", config.name.clone()),
            (
                "service.instance.id",
                format!("{}/{}", config.id, config.copies.as_ref().map_or(1, |it| it.this)),
            ),
        ]);
        let ((spans, queued), dropped) = (mpsc::channel(QUEUED_SPANS), Arc::<AtomicUsize>::default());
        side.spawn(keep_sending(http, url, resource, queued, dropped.clone()));
        Ok(Some(Self { spans, dropped }))
    }

    pub fn export(&self, span: Span) {
        self.dropped.fetch_add(self.spans.try_send(span).is_err().into(), Relaxed);
    }

    pub fn write_metrics(&self, metrics: &mut Metrics) {
        metrics.counter(
            "spans_dropped",
            "Spans that the collector did not take.",
            self.dropped.load(Relaxed),
        );
    }
}

async fn keep_sending(
    http: Client,
    url: Url,
    resource: Value,
    mut queued: mpsc::Receiver<Span>,
    dropped: Arc<AtomicUsize>,
) {
    let (mut batch, mut was_failing) = (Vec::new(), false);
    while let count @ 1.. = queued.recv_many(&mut batch, BATCH_SPANS).await {
        let scope = json!({ "name": "vatkeep", "version": env!("CARGO_PKG_VERSION") });
        let spans = json!([{ "scope": scope, "spans": Value::from_iter(batch.drain(..).map(encode)) }]);
        let body =
            json!({ "resourceSpans": [{ "resource": { "attributes": resource }, "scopeSpans": spans }] });
        let request = http.post(url.clone()).header(CONTENT_TYPE, "application/json").timeout(PATIENCE);
        let sent = request.body(body.to_string()).send().await.and_then(Response::error_for_status);
        let (lost, why) = match sent {
            Ok(response) => rejected(response).await,
            Err(error) => (count, error.to_string()),
        };
        dropped.fetch_add(lost.min(count), Relaxed);
        if lost > 0 && !was_failing {
            tracing::warn!("spans are dropped until the collector takes them: {why:.500}");
        }
        was_failing = lost > 0;
        if queued.len() < BATCH_SPANS {
            sleep(GATHERING).await;
        }
    }
}

/// How many spans a success leaves out, and why.
async fn rejected(mut response: Response) -> (usize, String) {
    let mut body = Vec::new();
    while body.len() < MAX_ANSWER_BYTES
        && let Ok(Some(part)) = response.chunk().await
    {
        body.extend(part);
    }
    let partial = &serde_json::from_slice::<Value>(&body).unwrap_or_default()["partialSuccess"];
    // OTLP allows the number with or without quotes.
    let count = partial["rejectedSpans"].to_string().trim_matches('"').parse();
    (count.unwrap_or(0), partial["errorMessage"].to_string())
}

fn attributes(pairs: &[(&str, String)]) -> Value {
    pairs.iter().map(|(key, text)| json!({ "key": key, "value": { "stringValue": text } })).collect()
}

fn encode(span: Span) -> Value {
    let began = span.began.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    json!({
        "traceId": span.trace,
        "spanId": span.id,
        "parentSpanId": span.parent,
        "name": span.name,
        "kind": if span.is_call { SERVER_AND_CLIENT.0 } else { SERVER_AND_CLIENT.1 },
        "startTimeUnixNano": began.as_nanos().to_string(),
        "endTimeUnixNano": (began + span.length).as_nanos().to_string(),
        "attributes": attributes(&span.attributes),
        "status": match span.error {
            None => json!({ "code": UNSET_AND_ERROR.0 }),
            Some(code) => json!({ "code": UNSET_AND_ERROR.1, "message": code }),
        },
    })
}
