//! Passes the requests of `pagefold follow` and `pagefold promote` to whoever carries them out.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use pagefold_access::{Access, Grant};
use pagefold_format::DatabaseId;
use pagefold_history::Archive;
use pagefold_protocol::feed::Position;
use pagefold_protocol::recovery::State;
use pagefold_protocol::region::{Answer, Change, Overview, Peer, Promotion, Request, Step};
use pagefold_protocol::{ProtocolVersion, Refusal};
use tokio::time::timeout;

use super::{Condition, Region, progress};
use crate::commit_store::groups::Groups;
use crate::node::Node;
use crate::owner::Owner;
use crate::ownership::owner_table::OwnerTable;
use crate::provenance::identity::Run;
use crate::provenance::seeding::Seeder;
use crate::recovery::Recoveries;
use crate::region::{Copies, KeptTies, Source};
use crate::request::refusal;

const TO_STORE_TIES: Duration = Duration::from_secs(1);

/// Answers `pagefold follow` and `pagefold promote`.
#[derive(Clone, Copy)]
pub struct RegionRequests<'a> {
    address: &'a String,
    archive: &'a Arc<Archive>,
    groups: &'a Arc<Groups>,
    owners: &'a Arc<OwnerTable>,
    region: &'a Arc<Region>,
    run: &'a Run,
    seeder: &'a Seeder,
    node: &'a Node,
}

impl<'a> RegionRequests<'a> {
    pub fn of(node: &'a Node) -> Self {
        Self {
            address: &node.address,
            archive: &node.archive,
            groups: &node.groups,
            owners: &node.owners,
            region: &node.region,
            run: &node.run,
            seeder: &node.seeder,
            node,
        }
    }

    pub async fn answer_for_region(self, grant: &Grant, request: Request) -> Result<Answer, Refusal> {
        if let Request::Reserve { .. }
        | Request::Adopt(..)
        | Request::Publish(_)
        | Request::Undrop(_)
        | Request::KeepLost(_)
        | Request::FreeLost(_)
        | Request::Redate(..) = request
        {
            self.region.require_following().await?;
        }
        match request {
            Request::Describe => return self.overview().await,
            Request::Change(change) => return self.change_ties(&change, Condition::Nothing).await,
            Request::ChangeFrom(serial, change) => {
                return self.change_ties(&change, Condition::Serial(serial)).await;
            }
            Request::PromoteAfter(term) => {
                return self
                    .change_ties(&Change::Promote(Promotion::Partial), Condition::GivenUp(term))
                    .await;
            }
            Request::Seal(serial) => {
                self.region.seal(serial).await?;
                return self.overview().await;
            }
            Request::KeepTombstone(tombstone) => Copies::of(self.node).keep_tombstone(&tombstone).await?,
            Request::KeepLost(lost) => Recoveries::of(self.node).keep_name(lost).await?,
            Request::FreeLost(lost) => {
                _ = Recoveries::of(self.node).free_if_expected(&lost.name, lost.id).await?
            }
            Request::Redate(id, at) => Copies::of(self.node).redate_copy(id, at).await?,
            // A session answers these itself.
            Request::Pledge(_) | Request::Farewell(_) | Request::Sign(_) | Request::EndTerm(_) => {}
            Request::KeepInTouch | Request::Attest(_) => {}
            Request::Heads => return Ok(Source::of(self.node).heads().await),
            Request::Reassure(follower, doubt) => {
                let is_ours = self.region.ties().follower.is_some_and(|it| it.identity == follower);
                if is_ours && doubt.run == self.run.number() {
                    self.region.reassure(&self.node.members.home, doubt.uptime).await?;
                }
            }
            Request::LastCheckpoint(id) => {
                return Copies::of(self.node).last_checkpoint(id).await.map(Answer::Checkpoint);
            }
            Request::Reserve { original, unfit } => {
                return Copies::of(self.node).reserve_copy(original, unfit).await.map(Answer::Reserved);
            }
            Request::Adopt(id, checkpoint) => {
                Copies::of(self.node).adopt_copy(grant, id, &checkpoint, None).await?
            }
            Request::Publish(id) => Copies::of(self.node).publish_copy(id).await?,
            Request::Undrop(id) => Copies::of(self.node).undrop_copy(id).await?,
            Request::Abandon(id) => Copies::of(self.node).abandon_copy(id).await?,
            Request::Vouch(heads) => return Ok(Answer::Unowned(Copies::of(self.node).vouch(heads).await)),
            Request::Attested => return Ok(Answer::Attested(None)),
            Request::TakeTerm { above, holder } => {
                self.node.require_upgrade(ProtocolVersion::V8, "a term for `follow`").await?;
                let issued =
                    self.region.issue_term(above, holder, self.archive.trusted_clock().date()).await?;
                return Ok(Answer::Issued(Some(issued)));
            }
            Request::NewestTerm(report) => {
                let now = self.archive.trusted_clock().date();
                return self.region.newest_term(report, now).await.map(Answer::Issued);
            }
            Request::NoteProgress(through) => progress(&self.groups.first()).set(Some(&through)).await?,
        }
        Ok(Answer::Done)
    }

    pub async fn take_region_step(
        self,
        grant: &Grant,
        owner: &Arc<Owner>,
        step: Step,
    ) -> Result<Answer, Refusal> {
        let history = owner.history();
        match step {
            Step::Lend => Ok(Answer::Checkpoint(
                history.checkpoints().lend_folded().await.map_err(refusal::of)?.encode(),
            )),
            Step::Read { after, most_bytes, is_last } => {
                owner
                    .served
                    .work_time
                    .count_task(pin!(
                        Source::of(self.node).read_for_follower(owner, after, most_bytes, is_last)
                    ))
                    .await
            }
            Step::Append(batch) => owner
                .served
                .work_time
                .count_task(pin!(Copies::of(self.node).append(owner, batch)))
                .await
                .map(Answer::Holding),
            Step::Fork(id, checkpoint) => {
                self.region.require_following().await?;
                Copies::of(self.node)
                    .adopt_copy(grant, id, &checkpoint, Some(owner))
                    .await
                    .map(|()| Answer::Done)
            }
            Step::SetAside(dates) => {
                self.region.require_following().await?;
                Copies::of(self.node).set_aside(owner, dates).await.map(|()| Answer::Done)
            }
            Step::Promote => {
                let mut owner = owner.clone();
                if history.mirroring().mirrored_through().is_some() {
                    if self.region.ties().promotion.is_none() {
                        self.region.refresh().await?;
                    }
                    self.region.promote(&owner).await?;
                    owner = self.reopen(&owner).await?;
                }
                let last = owner.history().mirroring().promoted_at();
                Ok(Answer::Promoted(
                    last.map(|((version, time), through)| (Position { version, time }, through)),
                ))
            }
        }
    }

    /// The successor of an owner that has just been stopped. A client that was left to find that would take it for an outage, and
    /// slow down its requests for all the other databases.
    pub(super) async fn reopen(self, stopped: &Owner) -> Result<Arc<Owner>, Refusal> {
        let database = stopped.ownership().listing.id;
        Box::pin(self.node.route(database, Vec::new(), true, Access::Admin)).await?;
        self.owners.get(database).ok_or(Refusal::NotOwner)
    }

    async fn change_ties(self, change: &Change, mut condition: Condition) -> Result<Answer, Refusal> {
        if let (Change::ForgetFollower, Condition::Serial(0)) = (change, condition)
            && self.region.refresh().await?.serial == 0
        {
            KeptTies::of(self.node).recover_ties_if_blank().await?;
            condition = Condition::Serial(self.region.ties().serial);
        }
        // Or a `promote` of 0.2.0, which ends no term, would say that the source takes writes.
        if let Change::Resume = change
            && !self.region.refresh().await?.is_fenced
            && self.region.misses_holder()
        {
            return Err(Refusal::Invalid(
                "the source still waits for a `follow` that has fallen silent; run this again, with a `pagefold` of 0.3.0 or later"
                    .into(),
            ));
        }
        if let Change::Follow(source) = change {
            self.check_fit_to_follow(source).await?;
        }
        tracing::warn!(?change, "the cluster's ties to another region are being changed");
        self.region.change(change, condition).await?;
        match change {
            Change::Follow(_) | Change::AddFollower(_) => KeptTies::of(self.node).store_ties().await?,
            // These must work while the pack store is down. A recovery that misses one takes no writes until an operator acts.
            Change::Promote(_) | Change::Fence(_) | Change::Resume | Change::ForgetFollower => {
                if timeout(TO_STORE_TIES, KeptTies::of(self.node).store_ties()).await != Ok(Ok(())) {
                    tracing::warn!("the pack store has not been told of that");
                }
            }
        }
        self.overview().await
    }

    /// Fails in a follower, since a recovery would give it commits that its source lacks.
    pub async fn admit_recovery(self, lost: DatabaseId) -> Result<(), Refusal> {
        if self.region.refresh().await?.followed().is_none() {
            KeptTies::of(self.node).recover_ties(lost).await?;
        }
        if self.region.ties().followed().is_none() {
            return Ok(());
        }
        // So that the operator finds the lost copies under their names, and can drop them.
        self.seeder.seed_if_due(lost).await?;
        self.region.check_writable()
    }

    async fn overview(self) -> Result<Answer, Refusal> {
        let (identity, ties) =
            futures::try_join!(KeptTies::of(self.node).region_identity(), self.region.refresh())?;
        let progress = if ties.source.is_some() { progress(&self.groups.first()).get().await? } else { None };
        let (date, server) = (self.archive.trusted_clock().date(), self.address.clone());
        Ok(Answer::Overview(Overview { identity, ties, date, progress, server }))
    }

    /// A follower drops whatever its source lacks.
    async fn check_fit_to_follow(self, source: &Peer) -> Result<(), Refusal> {
        let ties = self.region.refresh().await?;
        let mut after = None;
        while ties.source.as_ref().is_none_or(|known| known.identity != source.identity) {
            let (databases, next) = Recoveries::of(self.node).inventory(after).await?;
            if let Some((listing, _)) = databases.iter().find(|(_, state)| *state != State::Destroyed) {
                return Err(Refusal::Invalid(match ties.followed() {
                    Some(other) => format!("this cluster follows another, which was at {}", other.url),
                    None => format!(
                        "only an empty cluster can begin to follow, and this one has {}",
                        listing.name
                    ),
                }));
            }
            let Some(next) = next else { break };
            after = Some(next);
        }
        Ok(())
    }
}

impl Region {
    async fn require_following(&self) -> Result<(), Refusal> {
        let is_following = self.refresh().await?.followed().is_some();
        is_following.then_some(()).ok_or_else(|| Refusal::Invalid("this cluster follows no other".into()))
    }
}
