//! A follower passes on the requests of a client that cannot reach the leader, if they ask for that.
//!
//! The answers are the leader's own. If one does not come the client's connection is closed, which leaves it in the
//! same doubt as a direct one that breaks.

use std::{net::IpAddr, sync::Arc};

use bytes::Bytes;
use http_body_util::{Either, Full};
use hyper::{
    Request, Response, StatusCode,
    body::Incoming,
    client::conn::http1::{SendRequest, handshake},
    upgrade,
};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::{io::copy_bidirectional, sync::oneshot, time::sleep};
use vatkeep_api::{Code, stream::RELAY_HEADER};

use crate::{http::Http, patience::PATIENCE};

type Answer = Result<Response<Either<Full<Bytes>, Incoming>>, Box<dyn std::error::Error + Send + Sync>>;

/// One client's connection.
pub(crate) struct Route {
    pub http: Arc<Http>,
    client: IpAddr,
    /// The connection to the leader that its last request used.
    onward: Mutex<Option<SendRequest<Incoming>>>,
}

impl Route {
    pub fn new(http: Http, client: IpAddr) -> Arc<Self> {
        Arc::new(Self { http: http.into(), client, onward: Mutex::new(None) })
    }

    /// The request has begun when this returns.
    pub fn start(self: Arc<Self>, mut request: Request<Incoming>) -> impl Future<Output = Answer> {
        let follows = || {
            self.http.place.context.shared.check_serving().is_err_and(|error| error.code == Code::NotLeader)
        };
        let own = match request.headers_mut().remove(RELAY_HEADER).is_some() && follows() {
            true => Err(self.start_passing_on(request)),
            false => Ok(self.http.clone().start(request)),
        };
        async {
            match own {
                Ok(response) => Ok(response.await?.map(Either::Left)),
                Err(passing_on) => passing_on.await?,
            }
        }
    }

    /// A change must reach the leader even if its client hangs up.
    fn start_passing_on(self: Arc<Self>, request: Request<Incoming>) -> oneshot::Receiver<Answer> {
        let ((mut answerer, answer), is_change) = (oneshot::channel(), !request.method().is_safe());
        let http = self.http.clone();
        let pass_on = async move {
            let given_up = async {
                answerer.closed().await;
                if is_change {
                    sleep(PATIENCE).await;
                }
            };
            tokio::select! {
                answer = self.pass_on(request) => drop(answerer.send(answer)),
                () = given_up => {}
            }
        };
        tokio::spawn(async move { http.place.hold(pass_on).await });
        answer
    }

    async fn pass_on(self: Arc<Self>, mut request: Request<Incoming>) -> Answer {
        let Some(mut leader) = self.connect().await else {
            return Ok(self.http.clone().start(request).await?.map(Either::Left));
        };
        let near = upgrade::on(&mut request);
        let mut response = leader.send_request(request).await?;
        if response.status() == StatusCode::SWITCHING_PROTOCOLS {
            let (far, http) = (upgrade::on(&mut response), self.http.clone());
            let carry = async {
                if let (Ok(near), Ok(far)) = (near.await, far.await) {
                    drop(copy_bidirectional(&mut TokioIo::new(near), &mut TokioIo::new(far)).await);
                }
            };
            tokio::spawn(async move { http.place.hold(carry).await });
        }
        *self.onward.lock() = Some(leader);
        Ok(response.map(Either::Right))
    }

    async fn connect(&self) -> Option<SendRequest<Incoming>> {
        let last = self.onward.lock().take();
        if let Some(mut leader) = last
            && leader.ready().await.is_ok()
        {
            return Some(leader);
        }
        let socket = self.http.place.context.backend.reach_leader(self.client).await?;
        let (leader, connection) = handshake(TokioIo::new(socket)).await.ok()?;
        tokio::spawn(connection.with_upgrades());
        Some(leader)
    }
}
