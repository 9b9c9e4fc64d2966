//! What a source tells `pagefold follow`: its heads, and the commits after a copy's.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_history::{Archive, Error, Pin, Shipment};
use pagefold_protocol::Refusal;
use pagefold_protocol::region::{Answer, BATCH_BYTES, Doubt, Head, Place, Sent};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Record, key};
use crate::commit_store::groups::{Group, Groups};
use crate::node::Node;
use crate::owner::Owner;
use crate::ownership::owner_table::OwnerTable;
use crate::peers::members::Members;
use crate::provenance::identity::Run;
use crate::reader::snapshot_of;
use crate::region::{Region, RegionRequests};

/// A group's time is closed no more often than this, in microseconds.
const CLOSE_EVERY: u64 = 200_000;
/// A closed time that is further ahead than this, in microseconds, came from a wrong date, and no owner heeds it.
const FURTHEST_AHEAD: u64 = 300_000_000;
/// The pulse changes the same record.
const TRIES_TO_CLOSE: usize = 4;
const PIN_LASTS: Duration = Duration::from_secs(30);

/// Keeps the commits that copies have yet to get, so that one which is behind can catch up however short the window is.
#[derive(Default)]
pub struct Pins(Mutex<HashMap<DatabaseId, (Pin, Instant)>>);

impl Pins {
    pub fn end_old(&self) {
        self.0.lock().retain(|_, (_, made)| made.elapsed() < PIN_LASTS);
    }

    pub fn end_all(&self) {
        self.0.lock().clear();
    }
}

/// This server as a part of a source.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    address: &'a String,
    archive: &'a Arc<Archive>,
    groups: &'a Arc<Groups>,
    members: &'a Arc<Members>,
    owners: &'a Arc<OwnerTable>,
    region: &'a Arc<Region>,
    run: &'a Run,
    region_requests: RegionRequests<'a>,
}

impl<'a> Source<'a> {
    pub fn of(node: &'a Node) -> Self {
        Self {
            address: &node.address,
            archive: &node.archive,
            groups: &node.groups,
            members: &node.members,
            owners: &node.owners,
            region: &node.region,
            run: &node.run,
            region_requests: RegionRequests::of(node),
        }
    }

    /// Until it has, this server would not stop for silence.
    async fn learn_of_follower(self) -> Result<(), Refusal> {
        if self.region.ties().follower.is_none() {
            self.region.read(&self.members.home).await?;
        }
        Ok(())
    }

    /// A group that is down leaves its databases out.
    pub(super) async fn heads(self) -> Answer {
        _ = self.learn_of_follower().await;
        let heads = join_all(self.groups.all().iter().map(|group| self.heads_in(group))).await;
        let guard = &self.region.guard;
        let doubt = (!guard.is_sure()).then(|| Doubt { run: self.run.number(), uptime: guard.now() });
        Answer::Heads(heads.into_iter().flatten().flatten().collect(), doubt)
    }

    async fn heads_in(self, group: &Group) -> Result<Vec<Head>, Refusal> {
        let Some(lease) = group.leases.own() else { return Ok(Vec::new()) };
        let may_be_replaced = self.region.ties().is_fenced || !self.region.guard.is_sure();
        let recent = self.archive.trusted_clock().date().0.saturating_sub(CLOSE_EVERY);
        // First, so that whoever succeeds an owner that is still here afterwards finds it.
        let closed = self.close_time(group, Timestamp(if may_be_replaced { 0 } else { recent })).await?;
        let head = |owner: &Owner| {
            let (database, history) = (owner.ownership().listing.id, owner.history());
            let (head, through) = history.mirroring().close_for_mirror(closed);
            let (position, policy) = (snapshot_of(&head).into(), history.mirroring().policy_hash());
            let is_current = owner.is_serving() && history.checkpoints().unless_superseded().is_ok();
            is_current.then_some(Head { database, position, through, policy })
        };
        let owners = self.owners.serving();
        let heads = owners.iter().filter(|it| it.lease().id == lease.id).filter_map(|it| head(it)).collect();
        Ok(if group.leases.is_over(lease.id).await? { Vec::new() } else { heads })
    }

    /// A date after the fence, and before the promotion.
    fn date_of_drain(self) -> Timestamp {
        let (serial, mut drained) = (self.region.ties().serial, self.region.drained.lock());
        if drained.0 != serial {
            *drained = (serial, self.archive.trusted_clock().date());
        }
        drained.1
    }

    /// The time that the group's record has closed, after one try to make that no earlier than `wanted`.
    async fn close_time(self, group: &Group, wanted: Timestamp) -> Result<Timestamp, Refusal> {
        let (stored, ties) = (self.region.read(group).await?, self.region.ties());
        // A group that was added after the follower has no record yet.
        let first = ties.follower.is_some().then(|| self.region.renewed(&Record::default()));
        let Some(old) = stored.clone().or(first) else { return Ok(Timestamp(0)) };
        let date = self.archive.trusted_clock().date();
        let is_recent = (wanted.0..date.0 + FURTHEST_AHEAD).contains(&old.closed.0);
        let new = Record { closed: date, ..old.clone() };
        if is_recent || !key(group).swap(stored.as_ref(), Some(&new)).await? {
            return Ok(old.closed);
        }
        self.region.closed.lock().insert(group.number, date);
        Ok(date)
    }

    pub(super) async fn read_for_follower(
        self,
        owner: &Arc<Owner>,
        after: Place,
        most_bytes: u32,
        is_last: bool,
    ) -> Result<Answer, Refusal> {
        _ = self.learn_of_follower().await;
        let owner = if is_last { &self.last_owner(owner).await? } else { owner };
        // This keeps what comes after the answer, until the next is asked for.
        owner.reader().pin_head()?;
        let mut through = None;
        if is_last {
            // The fence may be lifted, and the next owner's clock be behind.
            let (group, fenced) = (self.groups.of(owner.ownership().listing.id).await?, self.date_of_drain());
            let mut closed = Timestamp(0);
            for _ in 0..TRIES_TO_CLOSE {
                closed = self.close_time(&group, fenced).await?;
                if closed >= fenced {
                    break;
                }
            }
            through = Some(owner.history().mirroring().close_for_mirror(closed).1);
        }
        let answer = self.ship(owner, after, most_bytes.min(BATCH_BYTES), through).await;
        answer.map_err(|error| owner.reader().refusal(error))
    }

    /// In a source that is fenced, an owner of the same database whose head will never have a successor.
    async fn last_owner(self, owner: &Arc<Owner>) -> Result<Arc<Owner>, Refusal> {
        if !self.region.ties().is_fenced && !self.region.refresh().await?.is_fenced {
            return Err(Refusal::Invalid("an operator has lifted the source's fence".into()));
        }
        let owner = if self.region.unless_outdated(owner).is_ok() {
            owner.clone()
        } else {
            self.region_requests.reopen(owner).await?
        };
        owner.region.is_read_only().then_some(()).ok_or(Refusal::NotOwner)?;
        // Any later owner then raises its epoch after the fence was set, and so is read-only too.
        let confirmed = owner.history().logged().await.map_err(|error| owner.reader().refusal(error));
        confirmed.inspect_err(|refusal| owner.heed(refusal)).map(|_| owner)
    }

    async fn ship(
        self,
        owner: &Owner,
        Place { position, page }: Place,
        most_bytes: u32,
        through: Option<Timestamp>,
    ) -> Result<Answer, Error> {
        let (history, version) = (owner.history(), position.version);
        let is_lost = history.gaps().iter().any(|gap| gap.after < version && version < gap.resumes);
        let pin = history.versions().pin(version);
        let (pin, base) = match (pin, history.versions().commit_up_to(version).await?) {
            (Err(_), _) | (_, None) if !is_lost => return Ok(Answer::Expired),
            (Ok(pin), Some(base)) if position == snapshot_of(&base).into() => (pin, base),
            // An owner that has been deposed lacks commits too, and this fails for it.
            _ => return history.logged().await.map(|_| Answer::Diverged),
        };
        let policy = history.mirroring().policy_hash();
        let Some(Shipment { batch, bytes, head, has_more }) =
            history.mirroring().ship(base, page, most_bytes as usize, through).await?
        else {
            return Ok(Answer::Expired);
        };
        let (mut pins, database) = (self.region.pins.0.lock(), owner.ownership().listing.id);
        match has_more && self.region.ties().follower.is_some() {
            true => pins.insert(database, (pin, Instant::now())),
            false => pins.remove(&database),
        };
        Ok(Answer::Sent(Sent { batch, bytes: bytes as u32, head, policy, owner: self.address.clone() }))
    }
}
