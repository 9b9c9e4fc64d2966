//! Passes the requests of `pagefold follow` and `pagefold promote` to whoever carries them out.

use std::pin::pin;
use std::sync::Arc;

use pagefold_access::{Access, Grant};
use pagefold_protocol::feed::Position;
use pagefold_protocol::recovery::State;
use pagefold_protocol::region::{Answer, Change, Overview, Peer, Request, Step};
use pagefold_protocol::{ProtocolVersion, Refusal};

use super::{Region, progress};
use crate::node::Node;
use crate::owner::Owner;
use crate::refusal;

impl Node {
    pub async fn answer_for_region(&self, grant: &Grant, request: Request) -> Result<Answer, Refusal> {
        self.require_upgrade(ProtocolVersion::V5, "a second region").await?;
        if let Request::Reserve { .. } | Request::Adopt(..) | Request::Publish(_) | Request::Undrop(_) =
            request
        {
            self.region.require_following().await?;
        }
        match request {
            Request::Describe => return self.overview().await,
            Request::Change(change) => {
                if let Change::Follow(source) = &change {
                    self.check_fit_to_follow(source).await?;
                }
                tracing::warn!(?change, "the cluster's ties to another region are being changed");
                self.region.change(&change).await?;
                return self.overview().await;
            }
            Request::Heads => return Ok(self.heads().await),
            Request::Reassure(follower, doubt) => {
                let is_ours = self.region.ties().follower.is_some_and(|it| it.identity == follower);
                if is_ours && doubt.run == self.run.number() {
                    self.region.guard.reassure(doubt.uptime);
                }
            }
            Request::LastCheckpoint(id) => return self.last_checkpoint(id).await.map(Answer::Checkpoint),
            Request::Reserve { original, unfit } => {
                return self.reserve_copy(original, unfit).await.map(Answer::Reserved);
            }
            Request::Adopt(id, checkpoint) => self.adopt_copy(grant, id, &checkpoint, None).await?,
            Request::Publish(id) => self.publish_copy(id).await?,
            Request::Undrop(id) => self.undrop_copy(id).await?,
            Request::Abandon(id) => self.abandon_copy(id).await?,
            Request::Vouch(heads) => return Ok(Answer::Unowned(self.vouch(heads).await)),
            Request::NoteProgress(through) => progress(&self.groups.first()).set(Some(&through)).await?,
        }
        Ok(Answer::Done)
    }

    pub async fn take_region_step(
        &self,
        grant: &Grant,
        owner: &Arc<Owner>,
        step: Step,
    ) -> Result<Answer, Refusal> {
        let history = owner.history();
        match step {
            Step::Lend => Ok(Answer::Checkpoint(history.lend_folded().await.map_err(refusal::of)?.encode())),
            Step::Read { after, most_bytes, is_last } => {
                owner
                    .work_time
                    .count_task(pin!(self.read_for_follower(owner, after, most_bytes, is_last)))
                    .await
            }
            Step::Append(batch) => {
                owner.work_time.count_task(pin!(self.append(owner, batch))).await.map(Answer::Holding)
            }
            Step::Fork(id, checkpoint) => {
                self.region.require_following().await?;
                self.adopt_copy(grant, id, &checkpoint, Some(owner)).await.map(|()| Answer::Done)
            }
            Step::SetAside(dates) => {
                self.region.require_following().await?;
                self.set_aside(owner, dates).await.map(|()| Answer::Done)
            }
            Step::Promote => {
                let mut owner = owner.clone();
                if history.mirrored_through().is_some() {
                    if self.region.ties().promotion.is_none() {
                        self.region.refresh().await?;
                    }
                    self.region.promote(&owner).await?;
                    owner = self.reopen(&owner).await?;
                }
                let last = owner.history().promoted_at();
                Ok(Answer::Promoted(
                    last.map(|((version, time), through)| (Position { version, time }, through)),
                ))
            }
        }
    }

    /// The successor of an owner that has just been stopped. A client that was left to find that would take it for an outage, and
    /// slow down its requests for all the other databases.
    pub(super) async fn reopen(&self, stopped: &Owner) -> Result<Arc<Owner>, Refusal> {
        let database = stopped.ownership().listing.id;
        Box::pin(self.route(database, Vec::new(), true, Access::Admin)).await?;
        self.owner(database).ok_or(Refusal::NotOwner)
    }

    async fn overview(&self) -> Result<Answer, Refusal> {
        let (secret, ties) = futures::try_join!(self.groups.identity(), self.region.refresh())?;
        let progress = if ties.source.is_some() { progress(&self.groups.first()).get().await? } else { None };
        let hash = blake3::derive_key("pagefold region", &secret.to_le_bytes());
        let identity = u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"));
        let (date, server) = (self.archive.trusted_clock().date(), self.address.clone());
        Ok(Answer::Overview(Overview { identity, ties, date, progress, server }))
    }

    /// A follower drops whatever its source lacks.
    async fn check_fit_to_follow(&self, source: &Peer) -> Result<(), Refusal> {
        let ties = self.region.refresh().await?;
        let mut after = None;
        while ties.source.as_ref().is_none_or(|known| known.identity != source.identity) {
            let (databases, next) = self.inventory(after).await?;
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

    /// A recovery would give a follower commits that its source lacks.
    pub async fn admit_recovery(&self) -> Result<(), Refusal> {
        if self.refresh().await?.followed().is_some() { self.check_writable() } else { Ok(()) }
    }
}
