//! Mirroring a fork as a fork, so that it copies no page in the second region either.

use std::time::Duration;

use pagefold_format::{DatabaseId, Version};

use super::Mirror;
use super::batch::Policy;
use crate::Mirroring;
use crate::manifest::Manifest;
use crate::{Checkpoint, Error, Origin};

/// How long a mirror waits for the commit that its original has just been forked at.
const TO_CATCH_UP: Duration = Duration::from_secs(5);

impl Checkpoint {
    /// Where it was forked, if it has every commit since and is still mostly its parent's.
    pub fn young_fork(&self) -> Option<&Origin> {
        let Manifest { extras, gc_horizon, layers, .. } = &self.manifest;
        let origin =
            extras.origins.last().filter(|it| Version(0) < it.last && gc_horizon.version <= it.last)?;
        let bytes = |is_own| {
            layers.iter().filter(|it| (it.last > origin.last) == is_own).map(|it| it.bytes).sum::<u64>()
        };
        (bytes(true) < bytes(false)).then_some(origin)
    }
}

impl Mirroring<'_> {
    /// Makes the unused `child` a mirror of a [young fork](Checkpoint::young_fork) of this one's original, as that was when it was made.
    pub async fn fork_as_mirror(self, child: DatabaseId, fork: &Checkpoint) -> Result<(), Error> {
        let unrelated = || Error::Invalid("the fork has a past that this database lacks".into());
        let Origin { last, time, .. } = *fork.young_fork().ok_or_else(unrelated)?;
        _ = tokio::time::timeout(TO_CATCH_UP, self.0.moved_from(Version(last.0 - 1))).await;
        let _pin = self.0.versions.pin(fork.manifest.gc_horizon.version)?;
        if self.0.versions.commit(last).await?.time != time {
            return Err(unrelated());
        }
        let change = |manifest: &mut Manifest| {
            Policy::of(&fork.manifest).put_in(manifest);
            manifest.extras.disputes = fork.manifest.extras.disputes.clone();
            manifest.extras.origins = fork.manifest.extras.origins.clone();
            manifest.extras.mirror = Some(Mirror { through: time, last: None });
        };
        self.0.fork_with(last, child, change).await.map(drop)
    }
}
