//! What a core fetches: a message for each row of its bank's feed, by a cursor that the core keeps.

use vatkeep_client::cores::{CoreRow, Direction, Event, State};

use crate::{
    Worker, composed,
    message::lasting_id,
    refusal::{Refusal, Result},
    status::{self, Status},
    transfer::{Carried, Transfer, kind_of},
    xml::Writer,
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Feed {
    /// Each offer, and each end.
    Messages,
    /// Each commit, as a camt.054.
    Entries,
}

impl Worker {
    /// An offer that cannot be shown truly is declined here. The core sees only its end.
    pub(crate) async fn fetch(&self, feed: Feed, after: Option<&str>, limit: usize) -> Result<String> {
        let page = self.core.follow(after, Some(limit), true).await?;
        let upgraded = self.upgraded().await?;
        let (mut out, mut declined) = (Writer::default(), Vec::new());
        let [more, restored] = [page.more, page.last_shared.is_some()].map(|it| it.to_string());
        out.tagged("Messages", &[("next", &page.next), ("more", &more), ("restored", &restored)], |out| {
            for row in &page.rows {
                match self.show(feed, row, page.own_name.as_deref(), upgraded) {
                    Ok(Some((event, document))) => {
                        let direction = if row.direction == Direction::In { "in" } else { "out" };
                        let facts = [
                            ("key", &row.key[..]),
                            ("event", event),
                            ("direction", direction),
                            ("bank", &row.bank),
                        ];
                        out.tagged("Message", &facts, |out| out.0 += &document);
                    }
                    Ok(None) => {}
                    Err(refusal) => {
                        declined.push(status::declined(row.key.clone(), refusal.code, &refusal.text))
                    }
                }
            }
        });
        if !declined.is_empty() {
            self.core.answer(&declined).await?;
        }
        Ok(out.0)
    }

    fn show(
        &self,
        feed: Feed,
        row: &CoreRow,
        own: Option<&str>,
        upgraded: u64,
    ) -> Result<Option<(&'static str, String)>> {
        Ok(Some(match (row.event, feed) {
            (Event::Committed, _) if feed == Feed::Entries || row.deadline.is_none() => {
                ("committed", self.notify(row, upgraded))
            }
            (_, Feed::Entries) => return Ok(None),
            (Event::Offered, _) => ("offered", self.offer(row, own)?),
            (Event::Committed, _) => ("committed", self.end(row, State::Committed)),
            (Event::Released, _) => ("released", self.end(row, State::Released)),
        }))
    }

    /// The other bank wrote the message, so it must be seen to say what the payment does.
    fn offer(&self, row: &CoreRow, own: Option<&str>) -> Result<String> {
        let details =
            row.details.as_ref().ok_or_else(|| Refusal::unfit("NARR", "its details have been lost"))?;
        let (carried, kind) = (Carried::of(Some(details)), kind_of(Some(details)));
        if !row.key.chars().all(crate::xml::is_char) {
            return Err(Refusal::malformed("its ID has a character that XML cannot hold"));
        }
        let Some(message) = carried.message(kind) else { return self.compose(row, details) };
        self.validate(&message)?;
        let transfer = Transfer::read(message)?;
        if transfer.amount(&self.money)? != row.amount {
            return Err(Refusal::unfit("AM09", "its message has another amount than the payment"));
        }
        if !transfer.may_be_from(&self.settings.agents, &row.bank)? {
            return Err(Refusal::unfit(
                "AGNT",
                format!("it is from {}, but its `InstgAgt` is another bank", row.bank),
            ));
        }
        if let Some(own) = own
            && !transfer.may_be_for(&self.settings.agents, own)?
        {
            return Err(Refusal::unfit(
                "AGNT",
                format!("it has come to {own}, but names another bank as its receiver"),
            ));
        }
        if !transfer.agrees_with(details)? {
            return Err(Refusal::malformed("its message has other accounts than its details"));
        }
        Ok(message.document.write())
    }

    fn end(&self, row: &CoreRow, state: State) -> String {
        let (code, reason) = (row.code.as_deref(), row.reason.as_deref());
        let status = Status {
            state: Some(state),
            code,
            reason,
            by_core: row.by_core,
            id: Some(&row.id),
            amount: Some(row.amount),
        };
        let about = composed::references(&row.key, row.details.as_ref());
        status.write_as((&lasting_id(&[&row.key, "end"]), row.at), &self.money, &about)
    }
}
