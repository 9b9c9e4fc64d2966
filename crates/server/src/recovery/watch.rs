//! What a server tells the pack store, and learns from it, apart from any one database.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use pagefold_format::Timestamp;
use pagefold_history::{Archive, Error, Watermark};
use pagefold_protocol::Refusal;
use pagefold_store::{ANNOUNCEMENTS, PackStore};
use tokio::time::{Instant, sleep, timeout};

use super::packs::later;
use crate::commit_store::groups::{Group, Groups};
use crate::commit_store::keys::Key;
use crate::owner::Owner;
use crate::ownership::owner_table::OwnerTable;
use crate::ownership::{LeaseId, OwnershipRecord};
use crate::request::refusal;

/// How often the watermarks are raised. With the margin, it bounds how far back an idle database is recovered.
const WATERMARK_EVERY: Duration = Duration::from_secs(15);
/// How far behind a successor's clock may be before it has to retract the watermarks, and so wait for the pack store.
const CLOCK_MARGIN_MICROS: u64 = 5_000_000;
/// A cell that is down holds up the watermarks of the others for no longer than this.
const TO_STORE: Duration = Duration::from_secs(10);
const FORGET_EVERY: Duration = Duration::from_secs(24 * 3600);
const LISTEN_EVERY: Duration = Duration::from_secs(5);
const PARALLEL_DATABASES: usize = 16;
/// How long a server that is leaving goes on folding.
const LAST_FOLDS: Duration = Duration::from_secs(3);

/// The object that a lease's watermarks are in, and what it says.
type Stored = (String, Vec<Watermark>);

/// A time that no watermark of the group's databases goes beyond, except by their own commits.
fn marked(group: &Group) -> Key<'_, Timestamp> {
    Key::new(&group.records, "marked".into())
}

/// The time after which a new owner must go on, so that no watermark covers its commits. It must have the ownership record already.
pub async fn end_of_watermarks(group: &Group) -> Result<Timestamp, Refusal> {
    Ok(marked(group).get().await?.unwrap_or_default())
}

async fn raise_marked(group: &Group, time: Timestamp) -> Result<(), Refusal> {
    let key = marked(group);
    loop {
        let stored = key.get().await?;
        if stored >= Some(time) || key.swap(stored.as_ref(), Some(&time)).await? {
            return Ok(());
        }
    }
}

/// Has every server on the pack store look for new fences.
pub async fn announce(store: &dyn PackStore) -> Result<(), Refusal> {
    store.put(&format!("{ANNOUNCEMENTS}/{:016x}", fastrand::u64(..)), Bytes::new()).await.map_err(later)
}

/// Says now and then, in the pack store, up to when the checkpoints of this server's databases are their newest versions.
pub struct Watermarks<'a> {
    pub groups: &'a Groups,
    pub owners: &'a OwnerTable,
    pub archive: &'a Archive,
}

impl Watermarks<'_> {
    /// Raises them until it is cancelled. A lease that is lost leaves its last watermarks standing.
    pub async fn keep_raising(&self) {
        let (mut stored, mut forgot) = (HashMap::<LeaseId, Stored>::new(), Instant::now());
        loop {
            sleep(WATERMARK_EVERY.mul_f64(0.75 + fastrand::f64() / 4.0)).await;
            let mut current = HashMap::new();
            for group in self.groups.all() {
                let Some(lease) = group.leases.own().map(|lease| lease.id) else { continue };
                let last = current.entry(lease).or_insert(stored.remove(&lease).unwrap_or_default());
                if let Ok(Err(refusal)) = timeout(TO_STORE, self.raise(&group, lease, last)).await {
                    tracing::debug!(%refusal, "could not store the watermarks");
                }
            }
            stored = current;
            if forgot.elapsed() > FORGET_EVERY
                && let Some(now) = self.archive.trusted_clock().now()
                && Watermark::forget_old(self.archive.pack_store(), now).await.is_ok()
            {
                forgot = Instant::now();
            }
        }
    }

    async fn raise(&self, group: &Group, lease: LeaseId, last: &mut Stored) -> Result<(), Refusal> {
        let owners = || self.owners.serving().into_iter().filter(|owner| owner.lease().id == lease);
        if owners().next().is_none() {
            return Ok(());
        }
        // First, so that whoever succeeds an owner that is still here afterwards finds it.
        let now = Timestamp(self.archive.trusted_clock().earliest().0.saturating_sub(CLOCK_MARGIN_MICROS));
        let now =
            now.min(owners().map(|owner| owner.history().times().sure_time()).max().unwrap_or_default());
        raise_marked(group, now).await?;
        let subject = |it: &Watermark| (it.id, it.version, it.sequence);
        let earlier: HashMap<_, _> = last.1.iter().map(|it| (subject(it), it.through)).collect();
        let mut watermarks: Vec<_> =
            owners().filter_map(|owner| owner.history().checkpoints().watermark(now)).collect();
        for watermark in &mut watermarks {
            let earlier = earlier.get(&subject(watermark));
            watermark.through = watermark.through.max(earlier.copied().unwrap_or_default());
        }
        if watermarks.is_empty() || watermarks == last.1 || group.leases.is_over(lease).await? {
            return Ok(());
        }
        let store = self.archive.pack_store();
        let name = Watermark::store(store, group.number, &watermarks).await.map_err(refusal::of)?;
        match std::mem::replace(last, (name, watermarks)) {
            (replaced, _) if replaced.is_empty() => Ok(()),
            (replaced, _) => store.delete(&replaced).await.map_err(later),
        }
    }
}

/// Listens for recoveries until it is cancelled, and stops serving what they have taken over.
pub async fn keep_listening(groups: &Groups, archive: &Archive, owners: &OwnerTable) {
    let mut heard = Vec::new();
    loop {
        sleep(LISTEN_EVERY).await;
        if owners.count() == 0 {
            continue;
        }
        let Ok(announcements) = archive.pack_store().list(ANNOUNCEMENTS).await else { continue };
        if announcements != heard {
            let check =
                |owner: Arc<Owner>| async move { owner.history().checkpoints().check_fence().await }.boxed();
            let checks: Vec<_> = owners.serving().into_iter().map(check).collect();
            let outcomes: Vec<_> = stream::iter(checks).buffer_unordered(PARALLEL_DATABASES).collect().await;
            if !outcomes.iter().any(|outcome| matches!(outcome, Err(Error::Unavailable(_)))) {
                heard = announcements;
            }
        }
        for owner in superseded(owners) {
            // A recovery in this cluster takes the ownership record away.
            if OwnershipRecord::of(groups, owner.ownership().listing.id).await == Ok(None) {
                owner.stop();
            }
        }
    }
}

/// The owners here whose databases have been recovered elsewhere.
pub fn superseded(owners: &OwnerTable) -> Vec<Arc<Owner>> {
    owners
        .serving()
        .into_iter()
        .filter(|owner| owner.history().checkpoints().unless_superseded().is_err())
        .collect()
}

/// Folds for owners that have stopped. Their databases may be without one for minutes.
pub async fn fold_for(owners: Vec<Arc<Owner>>) {
    let fold = |owner: Arc<Owner>| {
        async move {
            // This fails if there is a successor already, who will do it instead.
            let _ = async {
                owner.history().fold().await.and(owner.history().checkpoints().checkpoint_to_rest().await)
            }
            .await;
        }
        .boxed()
    };
    let folds: Vec<_> = owners.into_iter().map(fold).collect();
    let _ = timeout(LAST_FOLDS, stream::iter(folds).buffer_unordered(PARALLEL_DATABASES).count()).await;
}
