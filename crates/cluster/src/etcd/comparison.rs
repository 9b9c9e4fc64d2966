//! Comparing the stores of running members, and telling which is damaged if they differ.
//!
//! Two equal stores prove little, since one may be a copy of the other. So what a store shows by itself comes first:
//! a failed checksum, and then a record that it has lost. Only then is there a vote, in which a copy does not count.
//! If none of that tells, no store is given up.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use pagefold_store::etcd::MemberClient;
use tokio::time::{Instant, sleep, timeout};

use super::{client, origin};
use crate::node::Node;
use crate::plan::NodePlan;
use crate::report;

/// Each comparison reads all three stores.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(600);
const COPY_INTERVAL: Duration = Duration::from_secs(3);
const FIRST_RETRY: Duration = Duration::from_millis(200);
const LAST_RETRY: Duration = Duration::from_secs(30);

/// What comes of comparing two stores.
#[derive(Clone, Copy, PartialEq)]
pub enum Comparison {
    /// They have the same keys and values.
    Same,
    /// They differ, and the other one is damaged.
    Sound(usize),
    /// They differ, and nothing shows which is right.
    Disputed,
}

/// What comes of comparing a member with the other two.
enum Finding {
    AllAgree,
    MustBeReplaced,
    /// The name of the one whose store differs from the other two.
    Disputed(String),
}

impl Finding {
    fn dispute(&self) -> Option<String> {
        let Self::Disputed(odd) = self else { return None };
        Some(format!(
            "the store of {odd} differs from the other two, and nothing shows which is right; \
             see \"etcd stores that differ\" in docs/repairs.md"
        ))
    }
}

/// Compares two members of a node's group. Fails if it cannot be told just now.
pub async fn compare(node: &Node, members: [&NodePlan; 2]) -> Result<Comparison> {
    let clients = [client(node, members[0])?, client(node, members[1])?];
    let hashes = hashes(clients.each_ref()).await?;
    if hashes[0].is_some() && hashes[0] == hashes[1] {
        return Ok(Comparison::Same);
    }
    examine(node, clients.each_ref(), &members).await
}

/// For two stores whose hashes differ. `witnesses` are the members whose logs can be asked.
async fn examine(node: &Node, stores: [&MemberClient; 2], witnesses: &[&NodePlan]) -> Result<Comparison> {
    match tokio::try_join!(stores[0].passes_checksums(), stores[1].passes_checksums())? {
        (true, false) => return Ok(Comparison::Sound(0)),
        (false, true) => return Ok(Comparison::Sound(1)),
        (false, false) => return Ok(Comparison::Disputed),
        (true, true) => {}
    }
    let extra = tokio::try_join!(stores[0].key_lacked_by(stores[1]), stores[1].key_lacked_by(stores[0]))?;
    let (fuller, key) = match extra {
        (None, None) => return Ok(Comparison::Same),
        (Some(key), None) => (0, key),
        (None, Some(key)) => (1, key),
        (Some(_), Some(_)) => return Ok(Comparison::Disputed),
    };
    // For a few seconds a deletion is a record too, and the key comes back if that one is lost.
    let asked = witnesses.iter().map(|witness| report::has_deleted(&node.links, witness, &key));
    Ok(if try_join_all(asked).await?.contains(&true) {
        Comparison::Disputed
    } else {
        Comparison::Sound(fuller)
    })
}

/// Compares a running member with the other two: at once, when one of them has been sent a store, and now and again.
/// Ends if it must be replaced.
pub async fn until_it_differs(node: &Node) {
    let (mut was_suspect, mut since) = (false, Instant::now());
    loop {
        let (copies, store) = (unchecked_copies(node).await, origin::identity(&node.folder()));
        let finding = compare_all(node).await;
        if let Ok(finding) = &finding {
            node.state.send_modify(|state| state.dispute = finding.dispute());
        }
        match finding {
            Ok(Finding::MustBeReplaced) if was_suspect => return,
            Ok(Finding::MustBeReplaced) => was_suspect = true,
            Ok(Finding::AllAgree) => {
                if let Err(why) = origin::accept(&node.folder(), store) {
                    tracing::warn!("the store of {} may go on counting as a copy: {why:#}", node.me.name);
                }
                let _ = timeout(COMPARISON_INTERVAL, until_another_copy(node, &copies)).await;
                (was_suspect, since) = (false, Instant::now());
            }
            Ok(Finding::Disputed(_)) | Err(_) => {
                sleep((since.elapsed() / 4).clamp(FIRST_RETRY, LAST_RETRY)).await;
            }
        }
    }
}

/// The unchecked copies in a node's group, as far as their supervisors answer.
async fn unchecked_copies(node: &Node) -> BTreeSet<String> {
    let members = node.plan.with_role(node.me.role);
    let answers = join_all(members.map(|member| report::unchecked_copy(&node.links, member))).await;
    answers.into_iter().flatten().flatten().collect()
}

async fn until_another_copy(node: &Node, known: &BTreeSet<String>) {
    while unchecked_copies(node).await.is_subset(known) {
        sleep(COPY_INTERVAL).await;
    }
}

/// Fails if it cannot be told just now, or while another has to go first.
async fn compare_all(node: &Node) -> Result<Finding> {
    let members: Vec<_> = [&node.me].into_iter().chain(node.plan.peers(&node.me)).collect();
    let clients = [client(node, members[0])?, client(node, members[1])?, client(node, members[2])?];
    let hashes = hashes(clients.each_ref()).await?;
    let agree = |[first, second]: [usize; 2]| hashes[first].is_some() && hashes[first] == hashes[second];
    if agree([0, 1]) && agree([0, 2]) {
        return Ok(Finding::AllAgree);
    }
    let splits = [([1, 2], 0), ([0, 2], 1), ([0, 1], 2)];
    let Some((twins, odd)) = splits.into_iter().find(|(twins, _)| agree(*twins)) else {
        bail!("all three differ")
    };
    let are_twins_right = match examine(node, [&clients[twins[0]], &clients[odd]], &members).await? {
        Comparison::Sound(sound) => sound == 0,
        Comparison::Same => true,
        Comparison::Disputed => {
            let copies = try_join_all(twins.map(|twin| report::unchecked_copy(&node.links, members[twin])));
            if copies.await?.iter().any(Option::is_some) {
                return Ok(Finding::Disputed(members[odd].name.clone()));
            }
            true
        }
    };
    let next = if are_twins_right { Some(odd) } else { twins.into_iter().min_by_key(|n| &members[*n].name) };
    ensure!(next == Some(0), "another must be replaced first");
    Ok(Finding::MustBeReplaced)
}

/// A checksum of each member's store, all as of one revision. One that has fallen behind for good has none.
async fn hashes<const N: usize>(members: [&MemberClient; N]) -> Result<Vec<Option<u32>>> {
    let revisions = async || try_join_all(members.map(MemberClient::current_revision)).await;
    let before = revisions().await?;
    let revision = before.iter().copied().max().unwrap_or(0);
    // Each has now applied all that any had, so it can be behind only if it made something else of it.
    let after = revisions().await?;
    let at = async |asked| {
        let hash = async |n: usize| match after[n] >= revision {
            true => members[n].hash(asked).await.map(Some),
            false => Ok(None),
        };
        try_join_all((0..N).map(hash)).await
    };
    let hashes = match at(revision).await {
        Ok(hashes) => hashes,
        // An idle group compacts its newest revision too, which can then be asked for only as the newest.
        Err(why) => {
            let hashes = at(0).await?;
            ensure!(revisions().await? == before, why);
            hashes
        }
    };
    let compactions: BTreeSet<_> = hashes.iter().flatten().map(|hash| hash.compacted).collect();
    ensure!(compactions.len() <= 1, "one of them was compacted meanwhile");
    Ok(hashes.into_iter().map(|hash| hash.map(|it| it.hash)).collect())
}
