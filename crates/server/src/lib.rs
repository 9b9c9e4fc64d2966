//! The page server: it owns databases, orders their commits and serves their pages.
//!
//! A request travels from `net`, which reads it, through `node`, which finds its database, to that
//! database's `owner`, all in one call. A commit goes on to its group's `log` writer. `ownership` decides
//! which server owns what; it, the `catalog` and `members` are off a transaction's path.

mod budget;
mod catalog;
mod flight;
mod groups;
mod keys;
mod log;
mod manage;
mod members;
mod monitor;
mod net;
mod node;
mod owner;
mod ownership;
mod pass;
mod pins;
mod refusal;
mod reply;
mod server;
#[cfg(test)]
mod simulation;

pub use groups::CommitStores;
pub use pagefold_history::{DiskCache, Options};
pub use pass::Security;
pub use server::{Config, Server, StartError};

pub(crate) static METERS: [[std::sync::atomic::AtomicU64; 2]; 8] =
    [const { [const { std::sync::atomic::AtomicU64::new(0) }; 2] }; 8];
pub(crate) struct Meter(pub usize, pub std::time::Instant);
impl Meter {
    pub fn new(i: usize) -> Self {
        Self(i, std::time::Instant::now())
    }
    pub fn print() {
        let names = ["handle", "lockwait", "send", "append", "poll", "changes", "submit", "nextwrite"];
        let relaxed = std::sync::atomic::Ordering::Relaxed;
        eprintln!(
            "METER {}",
            names
                .iter()
                .zip(&METERS)
                .map(|(name, [n, t])| {
                    let (n, t) = (n.swap(0, relaxed), t.swap(0, relaxed));
                    format!("{name} {n}x{}", t / n.max(1) / 1000)
                })
                .collect::<Vec<_>>()
                .join(" ")
        );
    }
}
impl Drop for Meter {
    fn drop(&mut self) {
        METERS[self.0][0].fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        METERS[self.0][1].fetch_add(self.1.elapsed().as_nanos() as u64, std::sync::atomic::Ordering::Relaxed);
    }
}
