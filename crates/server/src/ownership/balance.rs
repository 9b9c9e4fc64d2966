//! Carrying out the moves that [`placement`](crate::placement) plans for a server that is busy or starved.
//!
//! A move costs a stall and a cold cache, so a busy server waits until the difference has lasted.

use std::sync::Arc;
use std::time::Duration;

use pagefold_format::DatabaseId;
use tokio::time::Instant;

use super::{Handovers, OwnershipState};
use crate::manage::pack_store_trouble;
use crate::owner::{Owner, Suspension};
use crate::placement::{Pressure, Situation};

/// How long one round waits for reservations in all. The server's next report to the cluster waits too.
const HOLDERS_TIMEOUT: Duration = Duration::from_secs(1);
/// How long it waits for the pack store to show that it is up.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// For how many heartbeats in a row a server must be among the busy ones. When load rises everywhere, each
/// sees its own rise before it hears of the others'.
const BUSY_BEATS: u32 = 3;

/// What is carried from one heartbeat to the next.
#[derive(Default)]
pub struct Balancer {
    busy_beats: u32,
}

impl Balancer {
    /// Plans, and hands over what the plan says. `loads` are in requests a second.
    pub async fn balance(
        &mut self,
        handovers: &Handovers,
        pressure: Pressure,
        loads: Vec<(DatabaseId, u64)>,
    ) {
        let Handovers { planner, owners, .. } = handovers;
        let describe = |(id, load)| (id, Situation::Owned { load, received: owners.received(id) });
        let plan = planner.plan(pressure, loads.into_iter().map(describe).collect()).await;
        if pressure != Pressure::Starved {
            self.busy_beats = if plan.is_uneven { self.busy_beats + 1 } else { 0 };
            if self.busy_beats < BUSY_BEATS || plan.steps.is_empty() {
                return;
            }
            self.busy_beats = 0;
        }
        let deadline = Instant::now() + HOLDERS_TIMEOUT;
        for step in plan.steps {
            if let Some(owner) = owners.get(step.database)
                && !hand_over_by(handovers, deadline, &owner, &step.server).await
            {
                return;
            }
        }
    }
}

/// Hands a database over, unless a reservation on it lasts past `deadline`. Says whether to go on with others.
async fn hand_over_by(handovers: &Handovers, deadline: Instant, owner: &Arc<Owner>, successor: &str) -> bool {
    let database = &owner.ownership().listing.name;
    // It may be served from memory here, while a takeover needs the pack store.
    let Some(group) = handovers.planner.groups.known(owner.ownership().listing.id) else { return true };
    if let Some(trouble) = pack_store_trouble(handovers.archive.pack_store(), &[group], PROBE_TIMEOUT).await {
        tracing::info!(%database, why = trouble.detail, "not handed over, since the pack store is unwell");
        return false;
    }
    let suspension = Suspension::of(owner);
    if !suspension.outlasts_holders(deadline.saturating_duration_since(Instant::now())).await {
        tracing::info!(%database, "not handed over, since a transaction keeps its lock");
        return true;
    }
    let released =
        handovers.release(owner, OwnershipState::Vacant { successor: Some(successor.into()) }).await;
    match &released {
        Ok(true) => tracing::info!(%database, to = successor, "handed over"),
        Ok(false) => tracing::info!(%database, "not handed over, since it was no longer this server's"),
        Err(refusal) => tracing::warn!(%database, %refusal, "could not hand over"),
    }
    released.is_ok()
}
