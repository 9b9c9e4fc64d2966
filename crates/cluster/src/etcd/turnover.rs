//! Bounding a member's log by its age, since it has rows that have been erased since.
//!
//! etcd deletes a file of its log only once two more have been begun, and a snapshot has been taken. In a quiet group that
//! can take years. So when the oldest file has grown old, we make up the bytes with writes that change nothing.

use std::convert::Infallible;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use pagefold_store::{CommitStore, Guard, Op, Write};
use prost::bytes::Bytes;
use tokio::time::{Instant, sleep};

use super::{snapshots, wal};
use crate::node::Node;

/// This and one rest are well within the day that docs/history.md promises.
const OLDEST: Duration = Duration::from_secs(12 * 3600);
/// Under a wrong date every file may look old.
const REST: Duration = Duration::from_secs(6 * 3600);
const LOOK_INTERVAL: Duration = Duration::from_secs(5);
/// etcd keeps two. Each is made one turn ahead, so only the second after the next looks new.
const NEW_FILES: usize = 3;
const FILLER_BYTES: usize = 256 << 10;
/// The group is left alone for so many times as long as each write has taken.
const RESTS_FOR_A_WRITE: u32 = 3;
/// No record has this key.
const FILLER_KEY: &str = "filler";

/// Runs beside one process of a member.
pub async fn keep_log_young(node: &Node) -> Infallible {
    let mut oldest = None;
    loop {
        sleep(LOOK_INTERVAL).await;
        match turn_over_if_due(node, &mut oldest).await {
            Ok(true) => sleep(REST).await,
            Ok(false) => {}
            Err(why) => tracing::debug!("the log of {} stays old for now: {why:#}", node.me.name),
        }
    }
}

/// `oldest` is the oldest file, and when that was first seen. Not every file system says when a file was made.
async fn turn_over_if_due(node: &Node, oldest: &mut Option<(PathBuf, Instant)>) -> Result<bool> {
    let (folder, files) = (node.folder(), wal::segments(&node.folder())?);
    let (Some(first), Some(last), true) = (files.first(), files.last(), node.state.borrow().settled) else {
        return Ok(false);
    };
    oldest.take_if(|(path, _)| path != first);
    let (_, seen) = oldest.get_or_insert_with(|| (first.clone(), Instant::now()));
    let file = fs::metadata(first)?;
    let age = file.created().or_else(|_| file.modified())?.elapsed().unwrap_or_default();
    if age.max(seen.elapsed()) < OLDEST {
        return Ok(false);
    }
    tracing::info!("making {} begin new files of its log, so that it deletes the old ones", node.me.name);
    let (group, key) = (snapshots::group_of(node)?, Bytes::from(FILLER_KEY));
    // The guard fails, so the bytes reach the log and not the store. Without an operation it would be a read.
    let guards = vec![Guard { key: key.clone(), value: Some(vec![0; FILLER_BYTES].into()) }];
    let filler = Write { guards, ops: vec![Op::Put(key, Bytes::new())] };
    while wal::segments(&folder)?.iter().filter(|it| *it > last).count() < NEW_FILES {
        let began = Instant::now();
        group.write(vec![filler.clone()]).await?;
        sleep(RESTS_FOR_A_WRITE * began.elapsed()).await;
    }
    snapshots::bring_about(&group, || Ok(false)).await.map(|()| true)
}
