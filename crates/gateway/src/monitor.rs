//! The routes for monitors, and the port that serves only those.

use std::convert::Infallible;

use hyper::{Method, Request, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::TcpStream;

use crate::{
    Console, health,
    http::{Response, respond},
    patience::{PATIENCE, Patient},
    session::Context,
};

const TEXT: &str = "text/plain; charset=utf-8";
const BUFFER_BYTES: usize = 16 << 10;

pub(crate) async fn answer(context: &Context, path: &str) -> Response {
    let (word, health) = match path {
        "/metrics" => return respond(200, "text/plain; version=0.0.4", health::scrape(context).await),
        "/health/live" => ("live", Ok(())),
        "/health/ready" => ("ready", health::ready(context).await),
        "/health/sound" => ("sound", health::sound(context).await),
        _ => {
            return respond(404, TEXT, "GET /metrics, /health/live, /health/ready or /health/sound\n".into());
        }
    };
    match health {
        Ok(()) => respond(200, TEXT, format!("{word}\n").into()),
        Err(why) => respond(503, TEXT, format!("not {word}: {why}\n").into()),
    }
}

impl Console {
    pub async fn serve_monitor(self, socket: TcpStream) {
        let service = service_fn(async |request: Request<Incoming>| {
            let reads = matches!(*request.method(), Method::GET | Method::HEAD);
            Ok::<_, Infallible>(answer(&self.0, if reads { request.uri().path() } else { "" }).await)
        });
        let mut builder = http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(BUFFER_BYTES);
        drop(builder.serve_connection(TokioIo::new(Patient::new(socket)), service).await);
    }
}
