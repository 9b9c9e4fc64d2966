//! What the `pagefold` command and the benchmarks share: how they print, log and end.

pub mod daemon;
mod log_queue;
pub mod output;

use std::net::{SocketAddr, ToSocketAddrs};

use anyhow::Context;

/// Does a program's whole work, says why if that fails, and gives its exit status.
pub fn status_of(work: impl FnOnce() -> anyhow::Result<()>) -> u8 {
    let last_lines = log_queue::LastLines;
    let outcome = work();
    drop(last_lines);
    match outcome {
        Ok(()) => 0,
        // As in `pagefold log shop | head`: the reader has what it wanted.
        Err(error) if error.is::<output::Closed>() => 0,
        Err(error) => {
            output::complain(error);
            1
        }
    }
}

/// Reads an option that names a host and a port.
pub fn resolve(address: &str) -> anyhow::Result<SocketAddr> {
    let resolved = address.to_socket_addrs().ok().and_then(|mut all| all.next());
    resolved.context("write a host and a port, such as 127.0.0.1:7433")
}
