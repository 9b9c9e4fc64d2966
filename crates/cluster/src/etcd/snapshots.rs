//! Bounding a member's log by its size.
//!
//! etcd keeps every entry since its last snapshot, on disk and in memory, and takes one only after so many entries.
//! Those may be megabytes each. So when the log has grown long, we make up the number with writes that change nothing.

use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use pagefold_store::{CommitStore, Etcd, Write};
use tokio::time::sleep;

use super::{store, wal};
use crate::node::Node;

/// After so many entries a member takes a snapshot.
pub const ENTRIES: usize = 5000;
/// Each has 64 MB.
const MOST_FILES: usize = 4;
const LOOK_INTERVAL: Duration = Duration::from_secs(2);
const WRITES_AT_ONCE: usize = 50;

/// Runs beside one process of a member.
pub async fn keep_log_short(node: &Node) -> Infallible {
    loop {
        sleep(LOOK_INTERVAL).await;
        if let Err(why) = hasten_snapshot(node).await {
            tracing::debug!("the log of {} may stay long for now: {why:#}", node.me.name);
        }
    }
}

async fn hasten_snapshot(node: &Node) -> Result<()> {
    let folder = node.folder();
    if !node.state.borrow().settled || !is_long(&folder)? {
        return Ok(());
    }
    bring_about(&group_of(node)?, || Ok(!is_long(&folder)?)).await
}

pub fn group_of(node: &Node) -> Result<Etcd> {
    let urls = node.plan.client_urls(node.plan.with_role(node.me.role));
    Ok(Etcd::with_credentials(&urls, &node.plan.credentials(node.machine()))?)
}

/// Adds as many entries as make each member take a snapshot, unless fewer will do.
pub async fn bring_about(group: &Etcd, will_do: impl Fn() -> Result<bool>) -> Result<()> {
    for _ in 0..=ENTRIES / WRITES_AT_ONCE {
        try_join_all((0..WRITES_AT_ONCE).map(|_| group.write(vec![Write::default()]))).await?;
        if will_do()? {
            break;
        }
    }
    Ok(())
}

fn is_long(folder: &Path) -> Result<bool> {
    Ok(wal::count_files_after(folder, store::snapshot_index(folder)?)? >= MOST_FILES)
}
