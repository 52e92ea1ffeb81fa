//! A back office's copy of a statement or of outcomes, kept as `docs/reference/back-office.md` says.

use anyhow::{Result, bail};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::{
    record::{Answer, Error},
    site::{Site, Url},
};

pub struct Follower<Row> {
    reader: Url,
    pub rows: Vec<Row>,
    pub cursor: Value,
    pub filter: Option<Value>,
}

impl<Row: DeserializeOwned> Follower<Row> {
    pub fn new(reader: Url) -> Self {
        Self { reader, rows: Vec::new(), cursor: Value::Null, filter: None }
    }

    /// The request for the next page.
    pub fn line(&self, method: &str) -> Value {
        let args = self.filter.as_ref().map_or(json!([self.cursor]), |it| json!([self.cursor, null, it]));
        self.reader.call(method, args, None)
    }

    /// Keeps one page. Returns whether the cursor moved.
    pub async fn read(&mut self, site: &Site, method: &str) -> Result<bool> {
        let answer = site.ask(self.reader.kernel, &self.line(method)).await?;
        self.keep(method, answer)
    }

    /// As `read`, but it gives up the rows that a restore has taken back.
    pub async fn read_or_resume(&mut self, site: &Site, method: &str) -> Result<bool> {
        let answer = site.ask(self.reader.kernel, &self.line(method)).await?;
        if let Answer::Error(Error { data: Some(parted), .. }) = &answer
            && let Some(last_shared) = parted["last_shared"].as_u64()
        {
            self.rows.truncate(last_shared as usize);
            self.cursor = parted["resume"].clone();
            return Ok(true);
        }
        self.keep(method, answer)
    }

    fn keep(&mut self, method: &str, answer: Answer) -> Result<bool> {
        let mut page = match answer {
            Answer::Result(page) => page,
            other => bail!("`{method}` after {} at kernel {} got {other:?}", self.cursor, self.reader.kernel),
        };
        self.rows.extend(serde_json::from_value::<Vec<Row>>(page["rows"].take())?);
        Ok(std::mem::replace(&mut self.cursor, page["next"].take()) != self.cursor)
    }

    pub async fn catch_up(&mut self, site: &Site, method: &str) -> Result<()> {
        while self.read(site, method).await? {}
        Ok(())
    }
}
