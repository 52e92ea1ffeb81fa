//! Walks a kernel's listings. Each request is for a small page, so that cranks run between them.

use anyhow::Result;
use serde::Serialize;
use serde_json::Value;
use vatkeep_client::{Client, Code, Ref};
use vatkeep_kernel::admin::{Page, Paging};

use crate::output::{Listing, Output, print_json};

const PAGE_ROWS: u32 = 1000;

#[derive(clap::Args, Clone, Copy)]
pub struct Pages {
    /// Start at this cursor, which the previous page printed
    #[arg(long, default_value_t = 0, value_name = "CURSOR", hide_default_value = true)]
    from: u64,
    /// The most rows to print
    #[arg(long, default_value_t = 50, value_name = "ROWS", value_parser = clap::value_parser!(u64).range(1..))]
    limit: u64,
    /// Print every row
    #[arg(long, conflicts_with = "limit")]
    all: bool,
}

impl Pages {
    pub const ALL: Self = Self { from: 0, limit: 0, all: true };

    pub const fn first(limit: u64) -> Self {
        Self { from: 0, limit, all: false }
    }

    /// Hands each page's rows to `take`, and returns the cursor of the rest.
    pub async fn walk<T>(
        self,
        fetch: impl AsyncFn(Paging) -> Result<Page<T>>,
        mut take: impl FnMut(Vec<T>) -> Result<()>,
    ) -> Result<Option<u64>> {
        let mut wanted = if self.all { u64::MAX } else { self.limit };
        let mut next = Some(self.from);
        while let Some(from) = next.filter(|_| wanted > 0) {
            let page = fetch(Paging { from, limit: wanted.min(PAGE_ROWS.into()) as u32 }).await?;
            wanted = wanted.saturating_sub(page.rows.len() as u64);
            next = page.next;
            take(page.rows)?;
        }
        Ok(next)
    }

    pub async fn collect<T>(self, fetch: impl AsyncFn(Paging) -> Result<Page<T>>) -> Result<Vec<T>> {
        let mut all = Vec::new();
        let keep = |rows| {
            all.extend(rows);
            Ok(())
        };
        self.walk(fetch, keep).await?;
        Ok(all)
    }

    pub async fn print<T: Serialize>(
        self,
        output: Output,
        heads: &'static [&'static str],
        fetch: impl AsyncFn(Paging) -> Result<Page<T>>,
        cells: impl Fn(&T) -> Vec<String>,
    ) -> Result<()> {
        let mut listing = Listing::new(output, heads);
        let next = self.walk(fetch, |rows| listing.extend(&rows, &cells)).await?;
        listing.finish(next)
    }
}

/// Prints a whole listing as JSON Lines.
pub async fn export<T: Serialize>(fetch: impl AsyncFn(Paging) -> Result<Page<T>>) -> Result<()> {
    Pages::ALL.walk(fetch, |rows| rows.iter().try_for_each(print_json)).await.map(drop)
}

/// Every row that a paged method of a shipped vat lists. A vat that lacks the method has none.
pub async fn vat_rows(client: &Client, root: Ref, method: &str) -> Result<Vec<Value>> {
    let (mut rows, mut after) = (Vec::new(), Value::Null);
    loop {
        let mut page: Value = match client.read(root, method, &(after,)).await {
            Err(error) if error.code == Code::NoSuchMethod => return Ok(rows),
            page => page?,
        };
        rows.extend(page["rows"].as_array().into_iter().flatten().cloned());
        if page["next"].is_null() {
            return Ok(rows);
        }
        after = page["next"].take();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The multiples of 2,500 below 10,000, from a kernel that looks at 1,000 rows a request.
    async fn sparse(paging: Paging) -> Result<Page<u64>> {
        let end = paging.from + 1000;
        Ok(Page {
            rows: (paging.from..end).filter(|n| n % 2500 == 0).collect(),
            next: (end < 10_000).then_some(end),
        })
    }

    #[tokio::test]
    async fn an_empty_page_does_not_end_a_listing() {
        assert_eq!(Pages::ALL.collect(sparse).await.unwrap(), [0, 2500, 5000, 7500]);
        assert_eq!(Pages::first(2).collect(sparse).await.unwrap(), [0, 2500]);
    }
}
