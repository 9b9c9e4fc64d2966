//! Holds, which keep a whole history until a date, and drops that can be undone.

use std::time::Duration;

use pagefold_format::{DatabaseId, Timestamp, words};
use pagefold_store::{Op, Write};

use crate::clock::{TOLERANCE, after};
use crate::keys::{self, Keys};
use crate::manifest::Manifest;
use crate::time::SMALL_STEP;
use crate::{Archive, Checkpoint, DatabaseLabel, Dropped, Error, History, Presence};

impl History {
    /// The end of the hold, while there is one. It ends only by time that steady clocks have counted.
    pub fn hold(&self) -> Option<Timestamp> {
        let until = self.manifest().extras.hold;
        until.filter(|until| {
            self.times().believed().time().min(self.archive.trusted_clock().agreed()) < *until
        })
    }

    /// Places or lengthens a hold. When this succeeds, the hold would also survive a recovery.
    pub async fn set_hold(&self, until: Timestamp) -> Result<(), Error> {
        if until <= self.times().date() {
            return Err(Error::Invalid(format!("{} has passed; a hold must end later", words::time(until))));
        }
        let holding = self.holding.lock().await;
        self.archive.trusted_clock().give_up_lead();
        self.publish(|manifest| {
            self.times().disbelieve_the_future();
            manifest.extras.hold = manifest.extras.hold.max(Some(until));
        })
        .await?;
        drop(holding);
        self.checkpoints().checkpoint().await?;
        match self.manifest().extras.hold.filter(|held| *held > until) {
            Some(held) => Err(Error::Invalid(format!(
                "the database is held until {}, and a hold can only be lengthened",
                words::time(held)
            ))),
            None => Ok(()),
        }
    }

    /// Does `work` unless the database is held. No hold can be placed until it ends.
    pub async fn unless_held<T>(&self, work: impl Future<Output = T>) -> Result<T, Error> {
        let _holding = self.holding.lock().await;
        // The work may change the manifest in other ways, as an owner does that is stopping.
        drop(self.settled().await?);
        match self.hold() {
            Some(until) => Err(held(until)),
            None => Ok(work.await),
        }
    }

    /// A drop at this moment, which can be undone for the length of the window.
    pub fn drop_now(&self) -> Dropped {
        self.archive.drop_at(
            self.times().steady_date(),
            &Manifest { believed: self.times().believed(), ..Manifest::clone(&self.manifest()) },
        )
    }

    /// The same for a mirror, whose original was dropped at one time and until another. A hold keeps it for as long, and so does a
    /// whole window from now if the original's has passed, or if only the tally could tell how much of that is left.
    pub fn drop_as_copy(&self, dates: Option<(Timestamp, Timestamp)>) -> Dropped {
        let (own, counted) = (self.drop_now(), self.times().believed().time());
        let by_tally = |until, longest| {
            Dropped { until, ..own }
                .by_tally(counted, self.archive.trusted_clock().now().unwrap_or_default(), longest)
                .until
        };
        let given = dates.filter(|(at, until)| until > at).map(|(_, until)| until);
        let is_unsure =
            !self.times().has_own_count() && dates.is_some_and(|(at, _)| counted > after(at, TOLERANCE));
        let given = given.max(own.until.filter(|_| is_unsure));
        let until = by_tally(given, self.retention()).or(own.until).max(by_tally(self.hold(), Duration::MAX));
        Dropped { at: dates.map_or(own.at, |(at, _)| at), until }
    }

    /// Records that the database is dropped, or is not, in the pack store too, along with all of its commits.
    pub async fn set_dropped(&self, dropped: Option<Dropped>) -> Result<(), Error> {
        self.fold().await?;
        // Its checkpoint says that nothing was committed up to the drop. If that date is in doubt, as after a restart,
        // it binds later commits only once the drop is undone, and unless the clock has gone back by much.
        let now =
            if dropped.is_some() { self.times().sure_time() } else { self.archive.trusted_clock().date() };
        let at = dropped.or(self.manifest().extras.dropped).map(|it| it.at);
        let closed = at.filter(|at| *at <= after(now, SMALL_STEP)).unwrap_or_default();
        self.times().spend(closed);
        self.publish(|manifest| {
            manifest.extras.dropped = dropped;
            manifest.extras.dropped_at = dropped.and(self.archive.trusted_clock().runtime());
            manifest.closed_time = manifest.closed_time.max(closed);
        })
        .await?;
        self.checkpoints().checkpoint().await
    }

    /// Whether the manifest says that the database is dropped.
    pub fn is_dropped(&self) -> bool {
        self.manifest().extras.dropped.is_some()
    }
}

impl Archive {
    /// The same as [`History::drop_now`] for a database that cannot be opened, as far as either store can still
    /// tell. It fails if that is held.
    pub async fn drop_unopened(&self, id: DatabaseId) -> Result<Dropped, Error> {
        let now = self.trusted_clock().date();
        let manifest = match Manifest::get(&*(self.placement)(id), &Keys::of(id)).await {
            Err(Error::Damaged(_)) => None,
            manifest => manifest?,
        };
        let counted = manifest.as_ref().map(|it| it.count(self.trusted_clock()));
        let manifest = manifest.unwrap_or(Manifest::new(now));
        let found = self.own_folder(id).await?.read(self.pack_store()).await?;
        let until = found.checkpoints.iter().map(Checkpoint::hold).fold(manifest.extras.hold, Option::max);
        self.unless_held(until)?;
        // The tally alone may be another cluster's than the hold was placed in.
        let counted = found.checkpoints.iter().map(Checkpoint::believed).chain(counted).max();
        until
            .filter(|until| Some(*until) > counted)
            .map_or(Ok(self.drop_at(now, &manifest)), |until| Err(held(until)))
    }

    /// Whether a drop's time is up, by the date and by the time for which the cluster has run since. Unlike the tally, that does
    /// not lack the outages from before the drop.
    pub async fn has_outlived(&self, id: DatabaseId, dropped: Dropped) -> Result<bool, Error> {
        let clock = self.trusted_clock();
        let Some((until, now)) = dropped.until.filter(|it| *it <= clock.earliest()).zip(clock.runtime())
        else {
            return Ok(false);
        };
        let manifest = match Manifest::get(&*(self.placement)(id), &Keys::of(id)).await {
            Err(Error::Damaged(_)) => None,
            manifest => manifest?
                .filter(|it| it.extras.dropped == Some(dropped) && it.extras.hold <= Some(it.count(clock))),
        };
        let length = Duration::from_micros(until.0.saturating_sub(dropped.at.0));
        Ok(manifest.is_some_and(|it| {
            it.extras.dropped_at.is_some_and(|at| now.since(at) >= length.max(it.retention))
        }))
    }

    /// Whether the commit store has gone back to a drop, after which the pack store has heard more of the database.
    pub async fn has_gone_back_to_drop(&self, id: DatabaseId) -> Result<bool, Error> {
        let ask = async {
            let manifest = Manifest::get(&*(self.placement)(id), &Keys::of(id)).await?;
            let is_dropped = manifest.is_some_and(|it| it.extras.dropped.is_some());
            Ok(is_dropped && self.presence(id).await? == Presence::Stale)
        };
        match ask.await {
            Err(Error::Damaged(_)) => Ok(false),
            answer => answer,
        }
    }

    /// A drop whose window begins at the latest time that any clock here knows of.
    fn drop_at(&self, at: Timestamp, manifest: &Manifest) -> Dropped {
        let known = [manifest.believed.time(), manifest.folded.time, manifest.closed_time];
        let begins = known.into_iter().fold(self.trusted_clock().latest(), Ord::max);
        Dropped { at, ..Dropped::for_window(begins, manifest.retention) }
    }

    /// Fails unless a hold on a database without an owner has certainly ended.
    pub(crate) fn unless_held(&self, until: Option<Timestamp>) -> Result<(), Error> {
        until
            .filter(|until| Some(*until) > self.trusted_clock().now())
            .map_or(Ok(()), |until| Err(held(until)))
    }

    /// The same as [`History::set_dropped`] for such a database, without the commits that are only in its log.
    pub async fn mark_unopened(
        &self,
        id: DatabaseId,
        label: DatabaseLabel,
        dropped: Dropped,
    ) -> Result<(), Error> {
        let (store, keys) = ((self.placement)(id), Keys::of(id));
        let epoch = self.raise_fence(&*store, &keys).await?;
        let mut manifest = match (Manifest::get(&*store, &keys).await, self.presence(id).await) {
            (Ok(Some(manifest)), Ok(Presence::Current)) => manifest,
            (Err(error @ Error::Unavailable(_)), _) | (_, Err(error @ Error::Unavailable(_))) => {
                return Err(error);
            }
            // The checkpoint that the pack store has is worth more than any that could be made from this.
            _ => return Ok(()),
        };
        (manifest.sequence, manifest.extras.dropped) = (manifest.sequence + 1, Some(dropped));
        manifest.extras.dropped_at = self.trusted_clock().runtime();
        let ops = vec![Op::Put(keys.manifest.clone(), manifest.encode())];
        if !keys::write(&*store, Write { guards: vec![keys.owned_in(epoch)], ops }).await? {
            return Err(Error::Deposed);
        }
        self.store_checkpoint(id, label).await.map(drop)
    }
}

pub(crate) fn held(until: Timestamp) -> Error {
    Error::Invalid(format!(
        "the database is held until {}, and cannot be dropped before then",
        words::time(until)
    ))
}
