//! Deleting the copies of packs that have been deleted by somebody else, such as a database's next owner.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use pagefold_format::DatabaseId;
use tokio::time::{Instant, sleep};

use crate::offload::offload;
use crate::{Archive, Error, Presents};

const GIVE_WAY_EVERY: Duration = Duration::from_secs(10);
const COMPARE_EVERY: Duration = Duration::from_secs(24 * 3600);
const COMPARE_AGAIN_AFTER: Duration = Duration::from_secs(60);

impl Archive {
    /// The folder of the disk cache, if there is one.
    pub fn cache_folder(&self) -> Option<&Path> {
        self.options.disk.as_ref().map(|disk| disk.folder())
    }

    /// The files of current pages, if this server keeps any.
    pub fn presents(&self) -> Option<&Presents> {
        self.options.presents.as_deref()
    }

    /// Deletes what the disk has of packs that no longer exist: those that `homes` wrote, or else all. The files of current pages
    /// that were built from them go too.
    pub async fn forget_deleted_packs(&self, homes: Option<&[DatabaseId]>) -> Result<(), Error> {
        let (presents, folder) = (self.options.presents.clone(), self.cache_folder().map(Path::to_owned));
        let own = homes.map(<[_]>::to_vec);
        let purge = move || {
            presents.map_or(Ok(()), |presents| presents.purge(own.as_deref()))?;
            folder.map_or(Ok(()), |folder| Presents::delete_leftovers(&folder))
        };
        offload(purge)
            .await?
            .map_err(|error| Error::Unavailable(format!("the disk cache failed: {error}")))?;
        self.forget_copies(homes).await
    }

    /// Deletes a database's file of current pages in the background, as with the copies of its packs.
    pub(crate) fn forget_present_soon(&self, id: DatabaseId) {
        if let Some(presents) = self.options.presents.clone() {
            tokio::spawn(offload(move || presents.forget(id)));
        }
    }

    async fn forget_copies(&self, homes: Option<&[DatabaseId]>) -> Result<(), Error> {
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

    /// Does that for the copies at once and then daily, and keeps the cache from filling the disk, until it is cancelled.
    pub async fn keep_disk_tidy(&self) {
        let Some(disk) = &self.options.disk else { return std::future::pending().await };
        let mut due = Instant::now();
        loop {
            if Instant::now() >= due {
                let is_done = self.forget_copies(None).await.is_ok();
                due = Instant::now() + if is_done { COMPARE_EVERY } else { COMPARE_AGAIN_AFTER };
            }
            sleep(GIVE_WAY_EVERY).await;
            _ = disk.shrink().await;
        }
    }
}
