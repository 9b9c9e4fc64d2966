//! Taking one database from an owner that is alive, but that the database's client says it can't reach.
//!
//! All that another server can confirm is that no request has reached the owner lately, which is true of any quiet
//! server. So a client's word moves only the client's own database. The server that it has told leaves a request in
//! the commit store and marks the owner's lease. The owner sees the mark as it next renews, and releases the database
//! as it would for a planned move. Its lease and its other databases stay as they are.
//!
//! A reader too must be able to start that, but not again and again: see [`admit`].

use std::sync::Arc;
use std::time::Duration;

use pagefold_access::Access;
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_protocol::Refusal;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::handover::retire;
use super::lease::Verdict;
use super::standby::Standby;
use super::{LeaseId, OwnershipRecord, OwnershipState};
use crate::commit_store::groups::Group;
use crate::commit_store::keys::Key;
use crate::node::Node;

/// Twice as long as any owner takes between two renewals. After that the client is sent back to it, and asks again.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
const POLL_EVERY: Duration = Duration::from_millis(20);
const REQUESTS_AT_ONCE: usize = 256;
const REMEMBER_FOR: Duration = Duration::from_secs(600);

/// The last complaint of a read token about a database's owner that any server has passed on.
#[derive(Serialize, Deserialize)]
struct Complaint {
    nonce: Option<u64>,
    time: Timestamp,
}

/// Whether to ask for the end of an ownership, on the word of a client with this much access. A read token's word counts
/// against only one of a database's owners in [`REMEMBER_FOR`].
pub async fn admit(
    group: &Group,
    ownership: &OwnershipRecord,
    access: Access,
    now: Timestamp,
) -> Result<bool, Refusal> {
    if access > Access::Read {
        return Ok(true);
    }
    let key = Key::<Complaint>::new(&group.records, format!("complaint/{}", ownership.listing.id));
    match key.get().await? {
        // A date that was far ahead must not keep readers from a failover until it comes.
        Some(last) if Duration::from_micros(last.time.0.abs_diff(now.0)) < REMEMBER_FOR => {
            Ok(last.nonce == ownership.nonce())
        }
        last => key.swap(last.as_ref(), Some(&Complaint { nonce: ownership.nonce(), time: now })).await,
    }
}

/// Asks the holder of a lease to release one database.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReleaseRequest {
    database: DatabaseId,
    /// That of the ownership record, so that a request which was left behind can't end a later ownership.
    #[serde(rename = "claim")]
    nonce: u64,
}

/// The request for a database, or the prefix of all requests to a lease's holder.
fn key(group: &Group, lease: LeaseId, database: Option<DatabaseId>) -> Key<'_, ReleaseRequest> {
    let database = database.map(|database| database.to_string()).unwrap_or_default();
    Key::new(&group.records, format!("release/{lease}/{database}"))
}

/// Asks the holder of an ownership record to release it, and says whether the record or its lease has moved on.
pub async fn ask(group: &Group, ownership: &OwnershipRecord) -> Result<bool, Refusal> {
    let OwnershipState::Held { lease, nonce, .. } = ownership.state else { return Ok(true) };
    let (database, deadline) = (ownership.listing.id, Instant::now() + LONGEST_WAIT);
    let request = key(group, lease, Some(database));
    let wait = async {
        request.set(Some(&ReleaseRequest { database, nonce })).await?;
        match group.leases.tell_of_requests(lease).await? {
            Verdict::Unused => {}
            verdict => return Ok(verdict == Verdict::Over),
        }
        // From now on the holder may be releasing it, even if its lease comes into use again.
        while Instant::now() < deadline {
            sleep(POLL_EVERY).await;
            // Each time, since the holder may have looked just before the request was there.
            if OwnershipRecord::key(group, database).get().await?.as_ref() != Some(ownership)
                || group.leases.tell_of_requests(lease).await? == Verdict::Over
            {
                return Ok(true);
            }
        }
        Ok(false)
    };
    let outcome = wait.await;
    request.set(None).await.and(outcome)
}

/// Releases the databases that a server is asked for, until it is cancelled.
pub async fn keep_answering(node: &Arc<Node>) {
    let mut releases = JoinSet::new();
    loop {
        node.groups.conditions().requested.notified().await;
        while releases.try_join_next().is_some() {}
        for group in node.groups.all() {
            let Some(lease) =
                group.leases.own().filter(|lease| lease.take_requests() && lease.may_be_cut_off())
            else {
                continue;
            };
            let all = key(&group, lease.id, None);
            // Whoever still waits marks the lease again, so a failure needs no retry here.
            for request in all.following_within(&all, REQUESTS_AT_ONCE).await.unwrap_or_default() {
                let (node, group, lease) = (node.clone(), group.clone(), lease.id);
                releases.spawn(async move {
                    // Clients that are turned away wait for this, as they would for a takeover.
                    let work = async { release(&node, &group, lease, request).await.map(|()| false) };
                    node.handovers.takeovers.share(request.database, work).await
                });
            }
        }
    }
}

/// Leaves an ownership record vacant, whether its database is being served, has stopped or is set aside.
async fn release(node: &Node, group: &Group, own: LeaseId, request: ReleaseRequest) -> Result<(), Refusal> {
    let ReleaseRequest { database, nonce } = request;
    let is_meant = |ownership: &OwnershipRecord| {
        ownership.nonce() == Some(nonce)
            && matches!(ownership.state, OwnershipState::Held { lease, .. } if lease == own)
    };
    let Some(ownership) = OwnershipRecord::key(group, database).get().await?.filter(is_meant) else {
        return key(group, own, Some(database)).set(None).await;
    };
    let successor = Standby::of(group, database, nonce).await?;
    if let Some(owner) = node.owner(database) {
        retire(&owner).await;
    }
    node.owners.evict(database);
    node.quarantine.remove(database);
    if OwnershipRecord::key(group, database)
        .swap(Some(&ownership), Some(&ownership.with(OwnershipState::Vacant { successor })))
        .await?
    {
        node.groups.conditions().audibility.note_release(Instant::now());
        tracing::warn!(database = %ownership.listing.name, "released, since a client cannot reach this server");
    }
    Ok(())
}
