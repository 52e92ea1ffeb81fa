//! A bank has no record of the payroll rows that version 0.6 sent, or whose notes a recovery has skipped. So before it
//! sends another, it asks its hub and its ledger for every payment that has yet to end. Any other has a line by then, or paid nothing.

use vatkeep_sdk::{granted, prelude::*};

use super::{Bank, NO_HUB, RELAYED, THE_HUB, THE_LEDGER};
use crate::{
    PATIENCE, Page, answer,
    companion::catch_up,
    hub::{self, Switch, SwitchCalls},
    messages::Unended,
};

/// After this long another is begun.
const LONGEST: Duration = Duration::from_secs(600);

#[record]
pub(super) struct Survey {
    history: u64,
    until: Moment,
    end: Promise<()>,
}

impl Bank {
    /// Begins one, unless this history has one that has ended or still may.
    pub(super) fn survey(&mut self, this: Ref<Self>, hub: &String) -> Promise<()> {
        let holds = |it: &Survey| {
            it.history == incarnation()
                && it.end.settled().map_or(Moment::now() < it.until, |end| end.is_ok())
        };
        self.surveys.get(hub).filter(holds).map(|it| it.end).unwrap_or_else(|| {
            let end = Ref::new(Surveyor { bank: this }).ask_hub(hub, None);
            self.surveys.insert(hub, &Survey { history: incarnation(), until: Moment::now() + LONGEST, end });
            end
        })
    }
}

/// Returns the hub, once the bank knows every row that it may be paying.
pub(super) async fn surveyed_hub(this: Ref<Bank>, within: Duration) -> Result<String> {
    let hub = this.read(|bank| bank.hub.clone()).ok_or(NO_HUB)?;
    let end = this.update(|bank| bank.survey(this, &hub));
    answer(THE_HUB, within, end).await.map(|()| hub)
}

/// The page that follows.
#[record]
enum Next {
    Hub(String, u64),
    Ledger(Option<(u32, u64)>),
    End,
}

#[object(name = "Surveyor")]
pub struct Surveyor {
    bank: Ref<Bank>,
}

#[methods]
impl Surveyor {
    pub async fn ask_hub(this: Ref<Self>, hub: String, after: Option<u64>) -> Result<()> {
        let page = granted::<Switch>(&hub, hub::GRANT).with_expiry(PATIENCE).unended(after);
        let page = answer("the hub, which must be of version 0.7 or later,", RELAYED, page).await?;
        tail!(Self::adopt(this, page.rows, page.next.map_or(Next::Ledger(None), |it| Next::Hub(hub, it))))
    }

    async fn adopt(this: Ref<Self>, mut rows: Vec<Unended>, next: Next) -> Result<()> {
        let bank = this.read(|it| it.bank);
        rows.drain(..bank.update(|bank| rows.iter().sliced().map(|it| bank.adopt_row(it)).count()));
        match next {
            _ if !rows.is_empty() => {
                sleep(Duration::ZERO).await;
                tail!(Self::adopt(this, rows, next))
            }
            Next::Hub(hub, after) => tail!(Self::ask_hub(this, hub, Some(after))),
            Next::Ledger(after) => tail!(Self::ask_ledger(this, after)),
            Next::End => catch_up(bank).await,
        }
    }

    async fn ask_ledger(this: Ref<Self>, after: Option<(u32, u64)>) -> Result<()> {
        let bank = this.read(|it| it.bank);
        let page = bank.read(|bank| bank.place.party).call::<Page<Unended, (u32, u64)>>("unended", (after,));
        let page = answer(THE_LEDGER, PATIENCE, page).await?;
        tail!(Self::adopt(this, page.rows, page.next.map_or(Next::End, |it| Next::Ledger(Some(it)))))
    }
}
