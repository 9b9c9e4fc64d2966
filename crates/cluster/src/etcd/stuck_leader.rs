//! Ending the lead of a member that is heard, and yet commits nothing.
//!
//! A leader's heartbeats and entries go over different connections. If its links lose only large packets, as with a wrong MTU,
//! nobody calls an election. It can't hand over either, since no follower can catch up. So its process is started again.
//!
//! A read tells this from a slow disk or a busy machine. It needs an answer from the same loops that store entries, at the leader
//! and at a follower, but only small packets.

use std::time::Duration;

use anyhow::Result;
use pagefold_store::etcd::MemberClient;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::client;
use crate::node::Node;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// It is stuck if a write has waited from one look to the one this many later.
const LOOKS: u32 = 3;
const PROMPT_READ: Duration = Duration::from_millis(250);
/// If every member's links are like that, or only very slow, the lead must not go round and round.
const REST: Duration = Duration::from_secs(60);

/// It outlives the member's process.
#[derive(Default)]
pub struct Watch {
    last_found: Mutex<Option<Instant>>,
}

impl Watch {
    /// Ends only while both of the others are well, since a member can't return without them.
    pub async fn until_found(&self, node: &Node) {
        loop {
            if let Err(why) = until_stuck(node).await {
                tracing::debug!("could not see whether the leader commits: {why:#}");
                sleep(LOOK_EVERY).await;
            } else if self.last_found.lock().is_none_or(|then| then.elapsed() > REST)
                && node.ask_if_peers_are_settled().await.iter().all(|it| matches!(it, Ok(true)))
            {
                *self.last_found.lock() = Some(Instant::now());
                return;
            }
        }
    }
}

async fn until_stuck(node: &Node) -> Result<()> {
    let member = client(node, &node.me)?;
    let (mut before, mut looks) = (None, 0);
    while looks < LOOKS {
        sleep(LOOK_EVERY).await;
        let committed = member.committed_as_leader().await?;
        let stands_still = committed.is_some() && committed == before;
        looks = if stands_still && only_writes_wait(&member).await? { looks + 1 } else { 0 };
        before = committed;
    }
    Ok(())
}

async fn only_writes_wait(member: &MemberClient) -> Result<bool> {
    let has_writes = member.metrics().await?.get("etcd_server_proposals_pending") > Some(0.0);
    Ok(has_writes && matches!(timeout(PROMPT_READ, member.confirm_current()).await, Ok(Ok(()))))
}
