//! The node as the gateway sees it. Commands that read files or write them run off the kernel thread.

use std::{net::IpAddr, sync::Arc};

use anyhow::Result;
use tokio::{io::DuplexStream, net::UnixStream, sync::oneshot};
use vatkeep_api::node::{NodeAnswer, NodeCommand};
use vatkeep_gateway::{Batch, BoxFuture, Console, Metrics};
use vatkeep_kernel::admin::AdminError;
use vatkeep_wire::Token;

use crate::{
    backup,
    mailbox::{Input, KernelInput},
    shared::{Shared, lock},
};

pub(crate) struct Backend(pub Arc<Shared>);

impl vatkeep_gateway::Backend for Backend {
    fn submit(&self, batch: Batch) {
        self.0.mailbox.tell(KernelInput::Clients(batch));
    }

    fn knows_any(&self, tokens: Vec<Token>) -> BoxFuture<bool> {
        let (answerer, answer) = oneshot::channel();
        self.0.mailbox.tell(KernelInput::Shown(tokens, answerer));
        Box::pin(async { answer.await.unwrap_or(false) })
    }

    fn hindrance(&self, probe: bool) -> BoxFuture<Option<String>> {
        if let Some(fault) = self.0.certificate_fault() {
            return Box::pin(async move { Some(format!("the clients' certificate {fault}")) });
        }
        let (answerer, answer) = oneshot::channel();
        self.0.mailbox.tell(KernelInput::Hindrance { probe, answerer });
        Box::pin(async { answer.await.unwrap_or_else(|_| Some("the kernel is not running".into())) })
    }

    fn reach_leader(&self, client: IpAddr) -> BoxFuture<Option<DuplexStream>> {
        let opening = self.0.side.spawn(self.0.clone().relay_client(client));
        Box::pin(async { opening.await.ok()? })
    }

    fn admin(&self, command: NodeCommand) -> BoxFuture<Result<NodeAnswer, AdminError>> {
        let (answerer, answer) = oneshot::channel();
        match command {
            NodeCommand::Reload => self.run_aside(answerer, Shared::reload),
            NodeCommand::ReloadAfterEdits => {
                self.0.reload_after_edits();
                drop(answerer.send(Ok(NodeAnswer::Done)));
            }
            NodeCommand::Spread => {
                let survey = self.0.clone().survey();
                self.0.side.spawn(async { drop(answerer.send(Ok(NodeAnswer::Spread(survey.await)))) });
            }
            NodeCommand::Roster => {
                let members = self.0.members();
                self.0.side.spawn_blocking(move || {
                    let text = toml::to_string(members.roster()).expect("its keys are all text");
                    drop(answerer.send(Ok(NodeAnswer::Roster(text))));
                });
            }
            NodeCommand::Backup { to } => self.run_aside(answerer, move |shared| {
                backup::write_backup(&to, |file| shared.back_up(file))?;
                shared.mailbox.tell(KernelInput::Acted(format!("backed up to {}", to.display())));
                Ok(())
            }),
            NodeCommand::Stop => {
                drop(answerer.send(Ok(NodeAnswer::Done)));
                self.0.mailbox.send(Input::Stop);
            }
            read => self.0.mailbox.send(Input::Admin(read, answerer)),
        }
        Box::pin(async { answer.await.unwrap_or_else(|_| Err(AdminError("the kernel is stopping".into()))) })
    }

    fn serve_owner(&self, _: Console, socket: UnixStream) -> BoxFuture<std::io::Result<()>> {
        Box::pin(self.0.clone().serve_owner(socket))
    }

    fn sign(&self, claims: serde_json::Value) -> BoxFuture<String> {
        let shared = self.0.clone();
        let signing = self.0.side.spawn(async move { shared.sign(claims) });
        Box::pin(async { signing.await.unwrap_or_default() })
    }

    fn exports_spans(&self) -> bool {
        self.0.traces.is_some()
    }

    fn export_span(&self, span: vatkeep_gateway::Span) {
        self.0.traces.as_ref().inspect(|traces| traces.export(span));
    }

    fn has_monitor_port(&self) -> bool {
        self.0.config.monitor_listen.is_some()
    }

    fn metrics(&self, metrics: &mut Metrics) {
        lock(&self.0.figures).write(metrics);
        self.0.write_archive_metrics(metrics);
        self.0.traces.iter().for_each(|traces| traces.write_metrics(metrics));
        let help = "Connections with peers and clients that reach this copy only through another.";
        metrics.gauge("relayed_connections", help, self.0.relays.count());
        let certificate = self.0.certificate.as_ref();
        let is_expiring = certificate.is_some_and(|certificate| certificate.is_expiring(self.0.now().wall));
        let help = "1 if the client port's certificate is due to be renewed.";
        metrics.gauge("client_certificate_expiring", help, u8::from(is_expiring));
        if let Some(certificate) = certificate {
            let help = "When the client port's certificate expires, as a Unix time.";
            metrics.gauge("client_certificate_expiry_timestamp_seconds", help, certificate.expiry_s());
        }
    }
}

impl Backend {
    fn run_aside(
        &self,
        answerer: crate::mailbox::Answerer,
        job: impl FnOnce(&Arc<Shared>) -> Result<()> + Send + 'static,
    ) {
        let shared = self.0.clone();
        self.0.side.spawn_blocking(move || {
            let done = job(&shared).map(|()| NodeAnswer::Done);
            drop(answerer.send(done.map_err(|error| AdminError(format!("{error:#}")))));
        });
    }
}
