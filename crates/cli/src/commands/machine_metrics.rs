//! The metrics of a machine, as against those of a page server: its nodes' health, its disks, and its certificate.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use axum::Router;
use axum::routing::get;
use pagefold_cluster::{Checker, Vitals};
use pagefold_server::metrics_response;
use pagefold_store::space::Space;
use pagefold_web::Visitors;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::sync::Mutex;

use super::serve::resolve;

/// Anyone may ask, and a check makes work for the stores.
const CHECK_EVERY: Duration = Duration::from_secs(2);

/// Under `PAGEFOLD_METRICS=+N`, a supervisor has its own port plus N, as its servers do. A whole address is a server's alone.
pub fn address(supervisor: &str) -> anyhow::Result<Option<SocketAddr>> {
    let wish = std::env::var("PAGEFOLD_METRICS").ok().filter(|wish| wish.starts_with('+'));
    wish.map(|wish| beside(resolve(supervisor)?, &wish).context("cannot use PAGEFOLD_METRICS")).transpose()
}

/// Where metrics are wished for, by a process that listens at `own`.
pub fn beside(own: SocketAddr, wish: &str) -> anyhow::Result<SocketAddr> {
    let Some(offset) = wish.strip_prefix('+') else { return resolve(wish) };
    Ok(SocketAddr::new(own.ip(), own.port().checked_add(offset.parse()?).context("there is no such port")?))
}

/// Serves a supervisor's `/metrics` until it is cancelled. The cluster runs even if that fails.
pub async fn serve(address: SocketAddr, checker: Checker) {
    let last = Arc::new(Mutex::new((Instant::now(), Vec::new())));
    let metrics = move || async move {
        let (due, vitals) = &mut *last.lock().await;
        if Instant::now() >= *due {
            (*vitals, *due) = (checker.vitals().await, Instant::now() + CHECK_EVERY);
        }
        let mut registry = Registry::with_prefix("pagefold");
        add_nodes(&mut registry, vitals);
        metrics_response(&registry)
    };
    let routes = Router::new().route("/metrics", get(metrics));
    if let Err(error) =
        async { axum::serve(Visitors::new(TcpListener::bind(address).await?), routes).await }.await
    {
        tracing::error!(%address, %error, "cannot serve metrics");
    }
}

pub fn add_nodes(registry: &mut Registry, nodes: &[Vitals]) {
    let mut add = |name: &str, help: &str, value: fn(&Vitals) -> Option<u64>| {
        let family = Family::<_, Gauge>::default();
        for (node, value) in nodes.iter().filter_map(|node| Some((node, value(node)?))) {
            family
                .get_or_create(&[("node", node.name.clone()), ("role", node.role.into())])
                .set(value as i64);
        }
        registry.register(name, help, family);
    };
    add("node_healthy", "Whether a node is up and has caught up", |it| Some(it.is_healthy.into()));
    add("disk_free_bytes", "The room left on the file system of its folder", |it| Some(it.disk?.free));
    add("disk_size_bytes", "That file system's size", |it| Some(it.disk?.size));
}

/// For a server that has no supervisor to speak of its disk.
pub fn add_lone_server(registry: &mut Registry, disk: Option<Space>) {
    add_nodes(registry, &[Vitals { name: "server".into(), role: "server", is_healthy: true, disk }]);
}

pub fn add_certificate(registry: &mut Registry, expiry: i64) {
    let help = "When the first certificate of the server's chain ends";
    registry.register("certificate_expiry_timestamp_seconds", help, ConstGauge::new(expiry));
}
