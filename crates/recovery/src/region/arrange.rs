//! Giving a database a copy, and dropping that along with it. Nothing here deletes a copy that has had a name, unless another
//! has all of its commits or an operator has deleted the database in both regions: its drop can be undone for as long as its
//! window says.

use std::time::Duration;

use pagefold_format::{DatabaseId, PageNo, Timestamp};
use pagefold_history::{Checkpoint, Dropped, Has, Supply};
use pagefold_protocol::admin::Listing;
use pagefold_protocol::feed::Position;
use pagefold_protocol::recovery::State;
use pagefold_protocol::region::{Answer, Head, Place, Request, Step};
use tokio::time::sleep;

use super::census::{Original, Subject};
use super::stream::Stream;
use super::{Pair, is_gone, unexpected};
use crate::{Cluster, Error};

/// The source keeps the commits after a loan for 8 s at least.
const RENEW_LOAN_EVERY: Duration = Duration::from_secs(4);
const LARGE_SEED_BYTES: u64 = 8 << 20;

impl Pair {
    /// Makes the follower's catalog match the source's for one database. If that is live, it returns the way for its commits.
    pub(super) async fn arrange(&self, subject: &Subject) -> Result<Option<Stream>, Error> {
        match &subject.original {
            Original::Live(original) => {
                let copy = self.find_copy(subject, original).await?;
                return Stream::open(self, original.clone(), copy).await.map(Some);
            }
            Original::Lost => {
                return Err(Error::Refused("the source has lost it; see `pagefold recover`".into()));
            }
            Original::Dropped(original, dates) => self.drop_whole(subject, original, *dates).await?,
            Original::Erased(_) | Original::Unlisted => self.do_without_original(subject).await?,
        }
        for (copy, _) in subject.copies.iter().filter(|(_, state)| *state == State::Recovering) {
            self.follower.ask(Request::Abandon(copy.id)).await?;
        }
        Ok(None)
    }

    /// Drops a copy only if the source has a record of its original's drop, or on the operator's word.
    async fn do_without_original(&self, subject: &Subject) -> Result<(), Error> {
        let Some(copy) = subject.live_copy() else {
            // The original may have been brought back, written to and dropped again since.
            if let Some(copy) = last_dropped(subject)
                && let Some(at) = self.date_of_erasure(&subject.original, copy).await?
            {
                let id = copy.id;
                if self.replaces_erased(subject, copy).await? {
                    return Ok(self.follower.call(move |admin| admin.purge(id)).await?);
                }
                self.follower.ask(Request::Redate(id, at)).await?;
            }
            return Ok(());
        };
        match (self.date_of_erasure(&subject.original, copy).await?, &subject.original) {
            (None, Original::Unlisted) if !self.replaces_diverged => Err(Error::Refused(
                "the source has neither it nor a record of its drop; run `pagefold recover` there, or export it from the \
                 follower and then run `pagefold follow` with --replace-diverged"
                    .into(),
            )),
            (Some(at), _) => self.set_aside(copy, Some((at, at))).await,
            (None, _) => {
                let now = self.follower.overview().await?.date;
                self.set_aside(copy, Some((now, now))).await
            }
        }
    }

    /// Whether a dropped copy was made because an operator had deleted the last. It then has the date of that one's tombstone.
    async fn replaces_erased(&self, subject: &Subject, copy: &Listing) -> Result<bool, Error> {
        let Some(erased) = self.in_follower.erased_at(&self.follower, copy).await? else { return Ok(false) };
        let has_its_date = subject.copies.iter().any(|(it, state)| {
            it.id == copy.id && matches!(state, State::Dropped { at, .. } if *at == erased)
        });
        Ok(has_its_date && self.has_own_tombstone(copy, erased).await?)
    }

    async fn date_of_erasure(&self, original: &Original, copy: &Listing) -> Result<Option<Timestamp>, Error> {
        let Original::Erased(id) = original else {
            return self.in_source.erased_at(&self.source, copy).await;
        };
        Ok(self.source.newest_checkpoint(*id).await?.and_then(|it| it.dropped()).map(|it| it.at))
    }

    async fn find_copy(&self, subject: &Subject, original: &Listing) -> Result<Listing, Error> {
        match (subject.live_copy(), last_dropped(subject)) {
            (Some(copy), _) => Ok(copy.clone()),
            (None, Some(copy)) => self.follower.ask(Request::Undrop(copy.id)).await.map(|_| copy.clone()),
            (None, None) => self.seed(original, None).await,
        }
    }

    /// Makes a new copy from the original's packs. An `old` one is served until that is ready.
    pub(super) async fn seed(&self, original: &Listing, old: Option<&Listing>) -> Result<Listing, Error> {
        let _turn = self.seeds.acquire().await;
        let checkpoint = checkpoint_in(self.source.ask_owner(original, Step::Lend).await?)?;
        let renew = async |is_needed| {
            let (name, sequence) = (original.name.clone(), checkpoint.sequence());
            // Without the loan, the copy may only have to be repeated.
            _ = self.source.call(move |admin| admin.renew_loan(name.as_str(), sequence, is_needed)).await;
        };
        let keep_renewing = async {
            let position = Position { version: checkpoint.head().version, time: checkpoint.head().time };
            let pin =
                Step::Read { after: Place { position, page: PageNo(0) }, most_bytes: 0, is_last: false };
            loop {
                _ = self.source.ask_owner(original, pin.clone()).await;
                sleep(RENEW_LOAN_EVERY).await;
                renew(true).await;
            }
        };
        let seed = async {
            let id = self.adopt(original, &checkpoint, old.map(|old| old.id)).await?;
            if let Some(old) = old {
                self.set_aside(old, None).await?;
            }
            self.follower.ask(Request::Publish(id)).await.map(|_| Listing { id, ..original.clone() })
        };
        let outcome = tokio::select! {
            outcome = seed => outcome,
            () = keep_renewing => unreachable!("renewal never ends"),
        };
        renew(false).await;
        outcome
    }

    /// Copies a checkpoint's packs to the follower, and makes a database of them that has no name yet.
    async fn adopt(
        &self,
        original: &Listing,
        checkpoint: &Checkpoint,
        unfit: Option<DatabaseId>,
    ) -> Result<DatabaseId, Error> {
        let reserve = Request::Reserve { original: original.clone(), unfit };
        let Answer::Reserved(id) = self.follower.ask(reserve).await? else { return Err(unexpected()) };
        // Its later commits then come as any others do, which those of a dropped one can't.
        if let Some(parent) = checkpoint.young_fork().and_then(|it| it.name.as_ref()?.parse().ok())
            && unfit.is_none()
            && checkpoint.dropped().is_none()
        {
            let fork = Step::Fork(id, checkpoint.encode());
            if self.follower.call(move |admin| admin.region_step(&parent, None, fork)).await.is_ok() {
                return Ok(id);
            }
        }
        let is_large = checkpoint.sized_layers().map(|(_, bytes)| bytes).sum::<u64>() > LARGE_SEED_BYTES;
        let _turn = if is_large { Some(self.large_seeds.acquire().await) } else { None };
        let copied = |bytes| self.progress.add_copied(bytes);
        let supply = Supply { store: &self.source, checkpoints: &[checkpoint], copied: &copied };
        let filled = checkpoint.moved_to(id).fill(&self.follower, Some(supply), &|_| false).await?;
        if let Some(damage) = filled.damage.into_iter().find(|it| checkpoint.is_unaware_of(it)) {
            return Err(pagefold_history::Error::Damaged(damage.reason).into());
        }
        self.follower.ask(Request::Adopt(id, checkpoint.encode())).await.map(|_| id)
    }

    /// Sees to it that an `undrop` after a promotion brings back every commit.
    async fn drop_whole(
        &self,
        subject: &Subject,
        original: &Listing,
        dates: (Timestamp, Timestamp),
    ) -> Result<(), Error> {
        let checkpoint = last_checkpoint(&self.source, original.id).await;
        if let Some(copy) = subject.live_copy() {
            if let Ok(checkpoint) = &checkpoint {
                self.vouch_for(original, copy, checkpoint).await?;
            }
            self.set_aside(copy, Some(dates)).await?;
        }
        let (mut checkpoint, mut prefix, mut at) = (checkpoint?, None, dates.0);
        if let Some(copy) = subject.live_copy().or(last_dropped(subject)) {
            let own = last_checkpoint(&self.follower, copy.id).await?;
            let dropped = own.dropped().map(|it| it.at).unwrap_or_default();
            if own.head() == checkpoint.head() && own.has_policy_of(&checkpoint) && dropped >= dates.0 {
                return Ok(());
            }
            // Otherwise the old copy may have commits that the source has lost. It stays, as the earlier of two drops.
            prefix = (checkpoint.continues(&self.source, &own).await? == Has::Yes).then_some(copy.id);
            at = at.max(Timestamp(dropped.0 + 1));
        }
        // Deleting a copy is both its repair and half of an erasure. So it is made afresh, and goes when the original does.
        let erased = self.in_follower.erased_at(&self.follower, original).await?;
        checkpoint.through = checkpoint.through.max(at);
        at = at.max(erased.unwrap_or_default());
        checkpoint.set_dropped(checkpoint.dropped().map(|it| Dropped { at, ..it }));
        // A dropped database has no owner to send the last commits, but all of it is in packs.
        let turn = self.seeds.acquire().await;
        let mut id = self.adopt(original, &checkpoint, None).await?;
        // One that was adopted before the drop would need the name, which a later database may have.
        if subject.copies.iter().any(|(copy, state)| copy.id == id && *state == State::Recovering)
            && self.follower.newest_checkpoint(id).await?.is_some_and(|it| it.dropped().is_none())
        {
            id = self.adopt(original, &checkpoint, Some(id)).await?;
        }
        drop(turn);
        if self.in_follower.erased_at(&self.follower, original).await? > Some(at) {
            self.follower.ask(Request::Abandon(id)).await?;
            return Err(Error::Refused("its last copy has just been deleted".into()));
        }
        self.follower.ask(Request::Publish(id)).await?;
        // This fails if another command has adopted the id before the drop, and so it is live now. The next census sees to that.
        last_checkpoint(&self.follower, id).await?;
        // One that the source has recovered may lack some of the old copy's earlier commits.
        match prefix.filter(|_| checkpoint.ancestors().is_empty()) {
            Some(id) => Ok(self.follower.call(move |admin| admin.purge(id)).await?),
            None => Ok(()),
        }
    }

    /// Tells a copy that it is whole up to the drop, if it has the head of its original's `last` checkpoint.
    async fn vouch_for(&self, original: &Listing, copy: &Listing, last: &Checkpoint) -> Result<(), Error> {
        let owner = Stream::open(self, original.clone(), copy.clone()).await?.holding.owner;
        let position = Position { version: last.head().version, time: last.head().time };
        let head = Head { database: copy.id, position, through: last.complete_through(), policy: 0 };
        self.follower.ask_server(&owner, Request::Vouch(vec![head])).await.map(drop)
    }

    /// With no `dates` it is not dropped, but makes way for a newer copy.
    async fn set_aside(&self, copy: &Listing, dates: Option<(Timestamp, Timestamp)>) -> Result<(), Error> {
        match self.follower.ask_owner(copy, Step::SetAside(dates)).await {
            Err(error) if !is_gone(&error) => Err(error),
            // This completes the drop.
            _ => last_checkpoint(&self.follower, copy.id).await.map(drop),
        }
    }
}

fn last_dropped(subject: &Subject) -> Option<&Listing> {
    let dropped = subject.copies.iter().filter_map(|(listing, state)| match state {
        State::Dropped { at, .. } => Some((at, listing)),
        _ => None,
    });
    dropped.max_by_key(|(at, _)| **at).map(|(_, listing)| listing)
}

async fn last_checkpoint(cluster: &Cluster, id: DatabaseId) -> Result<Checkpoint, Error> {
    checkpoint_in(cluster.ask(Request::LastCheckpoint(id)).await?)
}

fn checkpoint_in(answer: Answer) -> Result<Checkpoint, Error> {
    if let Answer::Checkpoint(bytes) = answer { Ok(Checkpoint::decode(&bytes)?) } else { Err(unexpected()) }
}
