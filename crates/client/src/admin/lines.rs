//! A stream whose lines are an operator's requests, so that a [`crate::Client`] can call in that operator's name.

use std::io;

use foldhash::HashMap;
use serde_json::json;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, DuplexStream},
    task::{AbortHandle, JoinSet},
};
use vatkeep_api::{
    Code, Error,
    admin::{AdminAnswer, AdminRequest},
    stream::{Op, RequestLine},
};

use super::{Admin, unexpected};
use crate::dial::Ages;

const BUFFER_BYTES: usize = 64 << 10;

impl Admin {
    async fn line(&self, line: String) -> Result<String, Error> {
        match self.exchange(AdminRequest::Line(line)).await? {
            AdminAnswer::Line(answer) => Ok(answer),
            other => Err(unexpected(other)),
        }
    }

    /// Fails unless a kernel is serving.
    pub(crate) async fn stream(&self) -> Result<(DuplexStream, Ages), Error> {
        let ping =
            |age_ms| self.line(json!(RequestLine { age_ms, ..RequestLine::bare(0, Op::Ping) }).to_string());
        let ages = match ping(Some(0)).await {
            Err(error) if error.code == Code::BadRequest => ping(None).await.map(|_| Ages::Unknown)?,
            answer => answer.map(|_| Ages::Sending)?,
        };
        let (ours, theirs) = tokio::io::duplex(BUFFER_BYTES);
        tokio::spawn(self.clone().carry_lines(ours));
        Ok((theirs, ages))
    }

    async fn carry_lines(self, stream: DuplexStream) -> io::Result<()> {
        let (reader, mut writer) = tokio::io::split(stream);
        let mut lines = BufReader::new(reader).lines();
        let (mut asking, mut open) = (JoinSet::new(), HashMap::<u64, AbortHandle>::default());
        loop {
            tokio::select! {
                line = lines.next_line() => {
                    let Some(line) = line? else { return Ok(()) };
                    let RequestLine { id, op, .. } = serde_json::from_str(&line)?;
                    if op == Op::Cancel {
                        open.remove(&id).inspect(AbortHandle::abort);
                    } else {
                        // Only a ping repeats an ID.
                        open.entry(id).or_insert_with(|| asking.spawn(self.clone().answer_line(id, line)));
                    }
                }
                Some(ended) = asking.join_next() => {
                    let Ok((id, answer)) = ended else { continue };
                    open.remove(&id);
                    writer.write_all(answer.as_bytes()).await?;
                }
            }
        }
    }

    async fn answer_line(self, id: u64, line: String) -> (u64, String) {
        let answer = self.line(line).await.unwrap_or_else(|error| {
            let code = if error.code == Code::AdminRefused { Code::BadRequest } else { error.code };
            // No one has read the call's key.
            format!("{}\n", json!({ "id": id, "error": Error { code, ..error.in_doubt() } }))
        });
        (id, answer)
    }
}
