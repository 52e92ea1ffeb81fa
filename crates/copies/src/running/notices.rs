//! Each copy's notice: a few bytes of its owner's, which every other copy is given whenever they change.
//!
//! Reports say which notice their sender has, so one that was lost is sent again, and a quiet one costs nothing.
//! A leader's errand is sent once, and may be lost.

use bytes::Bytes;

use super::Running;
use crate::{Output, core::Context, message::Body};

impl Running {
    pub fn spread_notice(&mut self, context: &mut Context) {
        self.others(context).into_iter().for_each(|copy| self.send_notice(context, copy));
    }

    pub fn send_errand(&mut self, context: &mut Context, bytes: &Bytes) {
        self.others(context)
            .into_iter()
            .for_each(|copy| self.send(context, copy, Body::Errand(bytes.clone())));
    }

    pub(super) fn send_notice(&mut self, context: &mut Context, copy: u64) {
        let (number, bytes) = context.notice.clone();
        self.send(context, copy, Body::Notice { number, bytes });
    }

    pub(super) fn hear_notice(&mut self, context: &mut Context, from: u64, number: u64, bytes: Bytes) {
        let link = self.links.get_mut(&from).expect("it was just admitted");
        if number > link.notice_taken {
            link.notice_taken = number;
            context.outputs.push_back(Output::Notice(bytes));
        }
    }
}
