//! What a command that changes something will read, as [`crate::waits`] says it of other steps.

use super::deploy::{ADOPTED, DEPLOYED, OLD_CODE, UPGRADED};
use crate::{
    Kernel,
    admin::Command,
    clients::ClientStep,
    state::{CallId, ObjectId, Slot},
    vats::VatStep,
};

impl Kernel {
    /// The crank that it may run probes for itself.
    pub(super) fn need_command(&mut self, command: &Command) {
        match *command {
            Command::Deploy { ref vat, ref args, .. }
            | Command::Upgrade { ref vat, ref args, .. }
            | Command::AdoptArguments { ref vat, ref args } => {
                self.need_vat(vat);
                args.refs.iter().for_each(|token| _ = ClientStep::of(self).need_url(*token));
            }
            Command::Terminate { ref vat } | Command::Root { ref vat, .. } => self.need_vat(vat),
            Command::RetryCall { id } | Command::CancelCall { id } => {
                VatStep::of(self).need_to_wake(CallId(id));
                VatStep::of(self).need_suspended(CallId(id));
            }
            Command::DeleteDeadLetters { through } => _ = self.db.dead_letters.get(&through),
            Command::Share { url } => ClientStep::of(self).need_to_end_url(url),
            Command::Import { name } => {
                if let Some(Slot::Object(id)) = self.need_name(name) {
                    self.clients.rows().introductions.get(&id);
                }
            }
            Command::Why { object } => self.graph.need(ObjectId(object)),
            _ => {}
        }
    }

    fn need_vat(&mut self, name: &str) {
        let Some(&vat) = self.vats.by_name.get(name) else { return };
        let (root, url) = (self.vats[vat].row.root, self.vats[vat].row.url);
        for which in [DEPLOYED, UPGRADED, ADOPTED, OLD_CODE] {
            self.db.installs.get(&(vat, which));
        }
        let schema = VatStep::of(self).hidden_key(vat, vatkeep_abi::SCHEMA_KEY);
        self.vats.rows().maps.get(&schema);
        VatStep::of(self).takes_over(vat);
        self.graph.need(root);
        ClientStep::of(self).need_url(url);
        self.revoked_root_url(vat);
    }
}
