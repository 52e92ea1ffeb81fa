//! Admin commands that the loop answers on the spot. None of them reads the kernel's state, so none needs the gate.

use std::sync::Arc;

use vatkeep_api::node::{LinkInfo, NodeAnswer, NodeCommand, NodeInfo};
use vatkeep_charter::Standing;
use vatkeep_copies::Copies;

use crate::{
    keeper::describe,
    logs::VatLogs,
    running::{Running, given_up},
    shared::{Shared, lock},
};

const MAX_LOG_LINES: usize = 10_000;

pub(crate) struct View<'a> {
    pub shared: &'a Arc<Shared>,
    pub running: Option<&'a Running>,
    pub copies: Option<&'a Copies>,
    pub logs: &'a VatLogs,
}

impl View<'_> {
    pub fn answer(&self, command: NodeCommand) -> Result<NodeAnswer, String> {
        let copies = || self.copies.ok_or("this kernel has one copy");
        Ok(match command {
            NodeCommand::Info => NodeAnswer::Info(self.info()),
            NodeCommand::Links => NodeAnswer::Links(self.links()),
            NodeCommand::Charter => NodeAnswer::Charter(
                self.shared.roster.charter().map(|it| it.summary().fingerprint.to_string()),
            ),
            NodeCommand::Logs { vat, from, limit } => {
                NodeAnswer::Logs(self.logs.read(vat.as_deref(), from, MAX_LOG_LINES.min(limit as usize)))
            }
            NodeCommand::HandOver { to } => {
                let to = copies()?.hand_over(to)?;
                self.shared.record_at_leader(&format!("began a hand-over to copy {to}"));
                NodeAnswer::HandingOver { to }
            }
            NodeCommand::JoinWithoutTheOthers => {
                copies()?.join_without_the_others();
                self.shared.record_at_leader("forced a join without hearing from all the others");
                NodeAnswer::Done
            }
            NodeCommand::Backup { .. }
            | NodeCommand::Reload
            | NodeCommand::ReloadAfterEdits
            | NodeCommand::Roster
            | NodeCommand::Spread
            | NodeCommand::Stop => {
                unreachable!("the backend runs these itself")
            }
        })
    }

    fn info(&self) -> NodeInfo {
        let config = &self.shared.config;
        let copies = self.copies.map(Copies::status).map(|mut status| {
            status.alarm = status.alarm.map(|alarm| lock(&self.shared.alarms).with_causes(&alarm));
            status
        });
        let mut alarms = lock(&self.shared.alarms).list();
        alarms.extend(copies.as_ref().and_then(|status| status.alarm.clone()));
        alarms.extend(self.links().iter().filter(|link| link.given_up).map(|link| {
            let cause = link.last_error.as_ref().map(|why| format!(" ({why})"));
            given_up(&link.name) + &cause.unwrap_or_default()
        }));
        let dispute = self.running.and_then(|running| running.engine.kernel().history().dispute());
        alarms.extend(dispute.map(|(peer, later)| {
            format!(
                "{} says, with no proof, that it knows a later incarnation of this kernel, {later}, and refuses this \
                 one; if that was begun, stop this process, and if it never was, the member is faulty",
                self.shared.members().describe(peer)
            )
        }));
        alarms.extend(
            self.shared.roster.history().has_unsaved_key().then(|| crate::backup::UNSAVED_KEY.into()),
        );
        if let count @ 1.. = self.shared.relays.count() {
            alarms.push(format!(
                "other copies are carrying {count} of this one's connections with peers and clients; check this machine's network"
            ));
        }
        let is_suspended = self.running.is_some_and(|running| running.engine.kernel().are_urls_suspended());
        alarms.extend(is_suspended.then(|| vatkeep_kernel::URLS_SUSPENDED.into()));
        let failures = self.running.map(|running| running.engine.kernel().host_failures());
        alarms.extend(failures.iter().flatten().map(ToString::to_string));
        let archive = self.shared.archive_report();
        alarms.extend(archive.alarm);
        let backup = lock(&self.shared.figures).backup.map(|it| it.to_string());
        NodeInfo {
            id: config.id,
            name: config.name.clone(),
            client_address: config.client_url(),
            started_as: Some(config.name_and_ports()),
            alarms,
            backup,
            archive_lag_ms: archive.lag.map(|lag| lag.as_micros().div_ceil(1000) as u64),
            copies: copies.map(|status| describe(self.shared, status)),
        }
    }

    fn links(&self) -> Vec<LinkInfo> {
        let known = self.running.map(|running| running.engine.links()).unwrap_or_default();
        let members = self.shared.members();
        let others = members.roster().members.iter().filter(|member| member.id != self.shared.config.id);
        let charter = self.shared.roster.charter();
        let suspension = |id| {
            let standing = charter.as_ref()?.seats().get(&id)?.standing;
            (standing == Standing::Suspended).then(|| "the governors have suspended it".into())
        };
        let describe = |member: &crate::Member| {
            let link =
                known.binary_search_by_key(&member.id, |link| link.peer).ok().map(|index| &known[index]);
            LinkInfo {
                id: member.id,
                name: member.name.clone(),
                connected: link.is_some_and(|link| link.connected),
                protocol: link.and_then(|link| link.protocol),
                round_trip_us: link.and_then(|link| link.round_trip_us),
                given_up: link.is_some_and(|link| link.given_up),
                last_error: suspension(member.id).or(link.and_then(|link| link.last_error.clone())),
            }
        };
        others.map(describe).collect()
    }
}
