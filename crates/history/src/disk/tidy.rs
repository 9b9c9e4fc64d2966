//! Deleting the copies of packs that have been deleted by somebody else, such as a database's next owner.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pagefold_format::DatabaseId;
use tokio::time::{Instant, sleep};

use crate::{Archive, Error};

const GIVE_WAY_EVERY: Duration = Duration::from_secs(10);
const COMPARE_EVERY: Duration = Duration::from_secs(24 * 3600);
const COMPARE_AGAIN_AFTER: Duration = Duration::from_secs(60);

impl Archive {
    /// The folder of the disk cache, if there is one.
    pub fn cache_folder(&self) -> Option<&std::path::Path> {
        self.options.disk.as_ref().map(|disk| disk.folder())
    }

    /// Deletes what the disk cache has of packs that no longer exist: those that `homes` wrote, or else all.
    pub async fn forget_deleted_packs(&self, homes: Option<&[DatabaseId]>) -> Result<(), Error> {
        let Some(disk) = &self.options.disk else { return Ok(()) };
        let mut folders = BTreeMap::<String, BTreeSet<String>>::new();
        for pack in disk.packs().await? {
            folders.entry(pack.rsplitn(3, '/').last().unwrap_or_default().into()).or_default().insert(pack);
        }
        if let Some(homes) = homes {
            folders.retain(|folder, _| homes.iter().any(|home| folder.ends_with(&home.to_string())));
        }
        let mut outcome = Ok(());
        for (folder, mut packs) in folders {
            let forget = async {
                self.packs
                    .store
                    .list(&folder)
                    .await?
                    .iter()
                    .for_each(|stored| _ = packs.remove(&stored.name));
                disk.forget(packs.into_iter().collect()).await
            };
            outcome = outcome.and(forget.await);
        }
        outcome
    }

    /// Does that at once and then daily, and keeps the cache from filling the disk, until it is cancelled.
    pub async fn keep_disk_tidy(&self) {
        let Some(disk) = &self.options.disk else { return std::future::pending().await };
        let mut due = Instant::now();
        loop {
            if Instant::now() >= due {
                let is_done = self.forget_deleted_packs(None).await.is_ok();
                due = Instant::now() + if is_done { COMPARE_EVERY } else { COMPARE_AGAIN_AFTER };
            }
            sleep(GIVE_WAY_EVERY).await;
            _ = disk.shrink().await;
        }
    }
}
