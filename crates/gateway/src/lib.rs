//! SQL over HTTP, in libSQL's Hrana protocol. `docs/gateway.md` has the user's view.
//!
//! This is an ordinary client on stock SQLite, with no rights of its own. A request passes these parts in turn:
//!
//! | part | its one job |
//! | --- | --- |
//! | `web`, `address`, `request` | Read it. |
//! | `callers` | Knows its token. Each token has its own client, so its own links and page cache. |
//! | `service` | Gives it a thread and its time. `opening` gives each stream a new connection, once the cluster is known to be `guarded`. A lone query may get one of the `readers`. |
//! | `streams` | Finds its stream by the `baton`, or lets a new one in, and ends those that are abandoned. |
//! | `stream`, `batch` | Carry out its parts, and repeat a whole transaction that has lost. |
//! | `session` | Keeps a transaction failed once its connection is gone, until a `verb` ends it. |
//! | `connection` | Runs a statement, within `confinement`, `searches`, `memory` and `alarm`. |
//! | `answer`, `value`, `failure` | Write what came of it. |
//!
//! `management` creates, forks and drops databases.

mod address;
#[allow(unsafe_code)]
mod alarm;
mod answer;
mod batch;
mod baton;
mod callers;
mod confinement;
mod connection;
#[allow(unsafe_code)]
mod counters;
mod failure;
mod guarded;
mod management;
#[allow(unsafe_code)]
mod memory;
mod opening;
mod pragmas;
mod readers;
mod request;
mod searches;
mod service;
mod session;
mod stream;
mod streams;
mod value;
mod verb;
mod web;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::FutureExt;
use pagefold_access::Keyring;
use pagefold_access::tls::Identity;
use pagefold_client::{Client, Settings};
use pagefold_web::{Visitors, serve};
use rustix::net::sockopt::{set_tcp_nodelay, set_tcp_user_timeout};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::callers::Callers;
use crate::failure::Kind;
use crate::guarded::Guarded;
pub use crate::management::report;
use crate::service::Service;
use crate::streams::Streams;

const MOST_SOCKETS: usize = 8192;
/// How long the start waits to hear whether the cluster asks for tokens. Each new stream waits for that in any case.
const WAIT_FOR_CLUSTER: Duration = Duration::from_secs(2);
/// SQLite recurses over what a caller has nested.
const STACK_BYTES: usize = 64 << 20;

/// What the operator chooses.
pub struct Config {
    /// Where to listen.
    pub listen: SocketAddr,
    /// The certificate, for HTTPS.
    pub identity: Option<watch::Receiver<Identity>>,
    /// With these keys the gateway checks each token before it passes that on.
    pub keyring: Option<watch::Receiver<Keyring>>,
    /// How long a request may take to arrive, and then to run.
    pub request_time: Duration,
    /// How long an open transaction may wait for its next request.
    pub idle_transaction: Duration,
    /// The bytes that requests, answers and SQLite may take, for all tenants.
    pub memory: u64,
}

/// A runtime that has a thread for each stream, so that no transaction waits for those who wait for it.
pub fn runtime() -> std::io::Result<Runtime> {
    let threads = 2 * streams::MOST;
    Builder::new_multi_thread()
        .enable_all()
        .max_blocking_threads(threads)
        .thread_stack_size(STACK_BYTES)
        .build()
}

/// Serves until `stop`, and then finishes the requests under way. `ready` is told the URL.
///
/// The process must not have used SQLite yet.
pub async fn run(
    config: Config,
    ready: impl FnOnce(&str) -> anyhow::Result<()>,
    stop: impl Future<Output = ()> + Send + 'static,
) -> anyhow::Result<()> {
    memory::count_sqlites()?;
    pagefold_sqlite::register()?;
    // A mistake in the environment shows now, and not at each request.
    Client::new(Settings { token_file: None, ..Settings::from_env()? })?;
    let Config { listen, identity, keyring, request_time, idle_transaction, memory } = config;
    let guarded = keyring.is_some().then(Guarded::default);
    let (callers, streams) = (Callers::new(keyring, memory), Streams::new(idle_transaction));
    let service = Arc::new(Service::new(callers, streams, request_time, guarded));
    let checking = service.clone();
    if let Ok(Ok(Err(failure))) =
        timeout(WAIT_FOR_CLUSTER, spawn_blocking(move || checking.check_cluster())).await
    {
        ensure!(failure.kind != Kind::Unsupported, failure.message);
    }
    let routes = web::router(service.clone(), identity.is_none() && listen.ip().is_loopback());
    let listener = TcpListener::bind(listen).await.with_context(|| format!("cannot listen on {listen}"))?;
    // Each accepted socket inherits these. The second frees an answer that its caller does not read.
    set_tcp_nodelay(&listener, true)?;
    set_tcp_user_timeout(&listener, 60_000)?;
    ready(&format!("{}://{}", if identity.is_some() { "https" } else { "http" }, listener.local_addr()?))?;

    tokio::spawn(service.clone().enforce_times());
    let stop = stop.shared();
    let served = serve(Visitors::up_to(MOST_SOCKETS, listener), identity, routes, stop.clone());
    tokio::select! {
        served = served => Ok(served?),
        () = stop.then(|()| tokio::time::sleep(request_time)) => Ok(()),
    }
}
