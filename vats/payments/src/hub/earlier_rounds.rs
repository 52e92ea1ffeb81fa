//! The rounds of transfers that an upgrade finds from before 0.8.0, whose lists were kept inside them.

use vatkeep_sdk::prelude::*;

use super::{
    Hub,
    lists::{Caller, Paying, TransferRound},
};

#[object(name = "TransferRound", compact)]
pub struct EarlierRound {
    hub: Ref<Hub>,
    callers: Vec<Caller<Bytes>>,
    tellers: Vec<Ref>,
    paying: Option<Paying<Bytes>>,
}

#[methods]
impl EarlierRound {
    /// Lists that have yet to leave may have been looked for meanwhile, so their banks are told to repeat them.
    #[on_group_end]
    fn ask_escrow(&mut self, this: Ref<Self>) {
        self.hub.update(|hub| hub.earlier_round.take_if(|it| *it == this));
        std::mem::take(&mut self.callers).iter_mut().for_each(|it| it.put_off("the hub was upgraded"));
        if let Some(paying) = self.paying.take() {
            TransferRound::take_over(self.hub, paying);
        }
    }
}
