//! Seeing to it that each of a server's busiest databases has a standby that answers.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use pagefold_format::DatabaseId;
use pagefold_protocol::Refusal;
use tokio::time::sleep;

use super::Handovers;
use super::standby::{Beats, Standby, appoint};
use crate::owner::Owner;
use crate::placement::{self, Situation};

const REVIEW_EVERY: Duration = Duration::from_millis(500);

/// Does so until it is cancelled.
pub async fn keep_standbys(handovers: &Handovers) {
    let Handovers { planner, owners, .. } = handovers;
    let mut kept = BTreeMap::<DatabaseId, Beats>::new();
    loop {
        sleep(REVIEW_EVERY).await;
        if !planner.has_fast_failover() || owners.accepting().is_err() {
            continue;
        }
        let (loads, id_of) = (owners.loads(), |owner: &Owner| owner.ownership().listing.id);
        let databases =
            loads.iter().map(|(owner, load)| (id_of(owner), *load, kept.contains_key(&id_of(owner))));
        let wanted = placement::worth_a_standby(databases, planner.groups.host().standby_load);

        let mut reviews = Vec::new();
        for (owner, _) in loads {
            let database = id_of(&owner);
            let (is_wanted, beats) = (wanted.contains(&database), kept.remove(&database));
            if is_wanted || beats.is_some() {
                reviews.push(async move {
                    let mut beats = beats.unwrap_or_else(Beats::new);
                    let outcome = review(handovers, &owner, is_wanted, &mut beats).await;
                    (is_wanted || outcome.is_err()).then_some((database, beats))
                });
            }
        }
        kept = join_all(reviews).await.into_iter().flatten().collect();
    }
}

/// Appoints, replaces or dismisses a database's standby.
async fn review(
    handovers: &Handovers,
    owner: &Owner,
    is_wanted: bool,
    beats: &mut Beats,
) -> Result<(), Refusal> {
    let (planner, database) = (&handovers.planner, owner.ownership().listing.id);
    let group = planner.groups.of(database).await?;
    let key = Standby::key(&group, database);
    let record = key.get().await?;
    let current = record.as_ref().filter(|it| Some(it.nonce) == owner.ownership().nonce());
    let is_alive = current.is_some_and(|current| beats.go_on(current));
    owner.history().set_followed(is_alive && current.is_some_and(|current| current.is_warm));
    let current = current.map(|Standby { server, .. }| placement::Standby {
        address: server.clone(),
        is_alive,
        is_starved: planner.members.is_starved(server),
    });
    let successor = match is_wanted {
        true => planner.choose(database, Situation::WantsStandby { current }).await,
        false => None,
    };
    let is_kept = is_wanted && is_alive && successor.is_none();
    if is_kept || handovers.is_moving(database) {
        return Ok(());
    }
    owner.history().set_followed(false);
    match successor {
        Some(successor) => {
            *beats = Beats::new();
            appoint(&group, owner, record.as_ref(), &successor).await
        }
        None if record.is_some() => key.swap(record.as_ref(), None).await.map(drop),
        None => Ok(()),
    }
}
