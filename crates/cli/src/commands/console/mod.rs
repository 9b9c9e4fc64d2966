//! The console: one web page, and the few requests that it makes.
//!
//! It keeps nothing and has no authority of its own: each request goes to the cluster under the visitor's token.
//! `questions` answers those whose work is small. Whatever reads a database's rows is a `job`, and runs in a
//! process of its own, which `sandbox` limits in time and memory.

mod job;
mod questions;
mod sandbox;
mod web;

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use pagefold_client::Settings;
use pagefold_web::{Visitors, serve};
use tokio::net::TcpListener;

use crate::output::print;
use crate::{daemon, security};

/// Serve a web page for browsing, comparing and following the past, and for watching the cluster
///
/// Each visitor gives a token of their own, and sees only what it allows. PAGEFOLD_TOKEN is not used.
#[derive(clap::Args)]
pub struct Args {
    /// Where to listen. Anything but loopback needs TLS
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7480")]
    listen: SocketAddr,
    // HTTPS keeps visitors' tokens and data private. Neither gain nor cost was measured. Off because it needs
    // a certificate, and the default address is loopback. Turn it on to listen anywhere else.
    // journal/console.md has the console's design, but does not discuss this.
    /// Serve HTTPS with this chain of certificates, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Do the job on standard input, as the console's child
    #[arg(long, hide = true)]
    job: bool,
}

pub fn run(Args { listen, tls_cert, tls_key, job }: Args) -> anyhow::Result<()> {
    if job {
        return sandbox::work();
    }
    let identity = tls_cert.zip(tls_key).map(security::follow_identity).transpose()?;
    ensure!(
        listen.ip().is_loopback() || identity.is_some(),
        "tokens and data would cross the network to {listen} in the clear; give --tls-cert and --tls-key, or \
         listen on 127.0.0.1"
    );
    let pages =
        web::router(Settings { token: None, token_file: None, ..Settings::from_env()? }, identity.is_some());
    daemon::run(async {
        let listener =
            TcpListener::bind(listen).await.with_context(|| format!("cannot listen on {listen}"))?;
        let scheme = if identity.is_some() { "https" } else { "http" };
        print(format!("CONSOLE_URL={scheme}://{}/", listener.local_addr()?))?;
        Ok(serve(Visitors::new(listener), identity, pages, std::future::pending()).await?)
    })
}
