//! The one task that writes a database's file of the present: it moves the table forward, and fills in what is missing.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use pagefold_format::{DatabaseId, PageNo, PageSet};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep};

use super::file::PresentFile;
use super::{FEWEST_MISSES, Presents, read_from};
use crate::cache::CacheGeneration;
use crate::offload::offload;
use crate::read::BATCH_BYTES;
use crate::revision::Built;
use crate::state::PublishedHead;
use crate::{Commit, Error, Versions, in_spare_time};

/// A page that changes more often than this is still written only once.
const MOVE_EVERY: Duration = Duration::from_millis(250);
/// A file that is not read for this long gives its room to others.
const LONGEST_IDLE: Duration = Duration::from_secs(3600);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(2);
/// A miss costs about as much as to fill in 16 pages. All are filled in once the misses have cost a quarter of that.
const PAGES_FOR_A_MISS: u64 = 64;
/// So each page that memory lacks earns the file so many writes of changed pages. Beyond that they are only struck out.
const WRITES_FOR_A_READ: u64 = 16;
/// Filling leaves requests less to do, so it rests for only a quarter as long as other work.
const URGENCY: f64 = 0.75;

pub(super) struct Keeper {
    presents: Arc<Presents>,
    file: Arc<PresentFile>,
    used: Instant,
    /// How many changed pages it may still write.
    earned: u64,
    /// Whether it has had to strike any out in its last move. It would be no use to fill those in again.
    is_sparing: bool,
    /// The next page to fill in and the leave to do so, while that is under way.
    filling: Option<(u32, OwnedSemaphorePermit)>,
}

impl Keeper {
    /// Keeps a file until the versions are gone, or the file is.
    pub async fn run(presents: Arc<Presents>, id: DatabaseId, home: Weak<Versions>) {
        if let Err(error) = Self::keep(presents, id, &home).await {
            tracing::info!(database = %id, %error, "the local file of current pages was given up");
        }
        home.upgrade().inspect(|versions| versions.present.file.store(None));
        sleep(PAUSE_AFTER_FAILURE).await;
        if let Some(versions) = home.upgrade() {
            versions.present.misses.store(0, Relaxed);
            versions.present.has_keeper.store(false, Relaxed);
        }
    }

    async fn keep(presents: Arc<Presents>, id: DatabaseId, home: &Weak<Versions>) -> Result<(), Error> {
        let Some((manifest, head)) = home.upgrade().map(|it| (it.manifest(), it.head())) else {
            return Ok(());
        };
        let (homes, shelf) = (manifest.lenders.iter().copied().chain([id]).collect(), presents.clone());
        drop(manifest);
        let Some(file) = on_disk(move || shelf.open(id, homes, head)).await? else { return Ok(()) };
        let mut keeper = Self {
            presents,
            file,
            used: Instant::now(),
            earned: FEWEST_MISSES * WRITES_FOR_A_READ,
            is_sparing: false,
            filling: None,
        };
        let outcome = keeper.step_while_open(home).await;
        offload(move || drop(keeper)).await?;
        outcome
    }

    async fn step_while_open(&mut self, home: &Weak<Versions>) -> Result<(), Error> {
        while let Some(versions) = home.upgrade() {
            let began = Instant::now();
            self.step(&versions).await?;
            drop(versions);
            if self.filling.is_none() {
                sleep(MOVE_EVERY.saturating_sub(began.elapsed())).await;
            }
        }
        Ok(())
    }

    async fn step(&mut self, versions: &Versions) -> Result<(), Error> {
        if let asked @ 1.. = self.file.asked.swap(0, Relaxed) {
            let most = versions.head().shape.page_count.into();
            (self.used, self.earned) = (Instant::now(), (self.earned + asked * WRITES_FOR_A_READ).min(most));
        }
        if self.file.is_void() || self.used.elapsed() > LONGEST_IDLE {
            return Err(Error::Unavailable("it has been purged, or is no longer read".into()));
        }
        match self.move_forward(versions).await {
            Ok(true) => {}
            Ok(false) => {
                return Err(Error::Unavailable("it is of a version that this history does not have".into()));
            }
            // The pack store may be down, and the file is then worth the most.
            Err(Error::Unavailable(_)) if !self.file.is_void() => {
                self.filling = None;
                sleep(PAUSE_AFTER_FAILURE).await;
                return Ok(());
            }
            Err(error) => return Err(error),
        }
        if versions.present.file.load().is_none() {
            versions.present.file.store(Some(self.file.clone()));
        }
        in_spare_time(Arc::new(|| URGENCY), self.fill(versions)).await
    }

    /// Makes the table good through the head. False if the versions do not go on from where it is.
    async fn move_forward(&mut self, versions: &Versions) -> Result<bool, Error> {
        // These are taken first, so that none is newer than the head.
        let mut arrivals = self.file.take_arrivals();
        let PublishedHead { head, cache_generation: generation, .. } = **versions.published.load();
        let (through, proven) = {
            let table = self.file.table.read();
            (table.through, table.generation)
        };
        if head.version < through.version {
            // A follower that has started again from a manifest has yet to read the log.
            return Ok(proven.is_some());
        }
        if proven != Some(generation) && versions.commit(through.version).await? != through {
            return Ok(false);
        }
        let changed = versions.changed(through.version, head.version).await?;
        let Some(mut changed) = changed.filter(|_| head.shape.page_size == through.shape.page_size) else {
            return Ok(false);
        };
        let (presents, file, memory) =
            (self.presents.clone(), self.file.clone(), versions.archive.options.cache_bytes);
        on_disk(move || presents.fit(&file, &head, memory)).await?;

        arrivals.retain(|it| {
            it.generation == generation && it.as_of >= through.version && !changed.contains(it.page.0)
        });
        self.write(arrivals.into_iter().map(|it| (it.page, it.built)).collect()).await?;
        changed.remove_range(head.shape.page_count.saturating_add(1)..);
        // One commit can touch a billion pages.
        if changed.len() > self.file.table.read().slots().into() {
            let file = self.file.clone();
            on_disk(move || file.clear()).await?;
            changed.clear();
        }
        self.is_sparing = changed.len() > self.earned;
        self.earned = self.earned.saturating_sub(changed.len());
        if self.is_sparing {
            let (file, stale) = (self.file.clone(), std::mem::take(&mut changed));
            offload(move || file.remove(&stale)).await?;
        }
        let mut pages = changed.iter().map(PageNo).peekable();
        while pages.peek().is_some() {
            let batch = Vec::from_iter(pages.by_ref().take(BATCH_BYTES / head.shape.page_size.bytes()));
            self.renew(versions, batch, &head, generation).await?;
        }
        let mut table = self.file.table.write();
        (table.through, table.generation) = (head, Some(generation));
        Ok(true)
    }

    /// Writes pages that have changed, if that takes no read of the packs. The others are removed.
    async fn renew(
        &self,
        versions: &Versions,
        pages: Vec<PageNo>,
        head: &Commit,
        generation: CacheGeneration,
    ) -> Result<(), Error> {
        let (mut found, mut rest) = (Vec::new(), Vec::new());
        for page in pages {
            match versions
                .archive
                .pages
                .peek_live(generation, page)
                .filter(|it| it.stored.written <= head.version)
            {
                Some(built) => found.push((page, built)),
                None => rest.push(page),
            }
        }
        let mut lost = PageSet::from_iter(rest.iter().map(|page| page.0));
        for (page, built) in read_from(&self.file, versions, &rest, head.version).await {
            lost.remove(page.0);
            found.push((page, built));
        }
        if !lost.is_empty() {
            let file = self.file.clone();
            offload(move || file.remove(&lost)).await?;
        }
        self.write(found).await
    }

    /// Fills in missing pages from the packs for a moment, if reads have missed enough of them.
    async fn fill(&mut self, versions: &Versions) -> Result<(), Error> {
        let (through, limit) = {
            let table = self.file.table.read();
            (table.through, table.has_room_for_all().then(|| table.slots()))
        };
        // Only the readers know which part of a database is worth having, if not all of it is.
        let Some(limit) = limit.filter(|_| !self.is_sparing) else {
            self.filling = None;
            return Ok(());
        };
        if self.filling.is_none()
            && versions.present.misses.load(Relaxed) * PAGES_FOR_A_MISS >= limit.max(1).into()
        {
            self.filling = self.presents.filling.clone().try_acquire_owned().ok().map(|leave| (1, leave));
        }
        let (began, size) = (Instant::now(), BATCH_BYTES / through.shape.page_size.bytes());
        while let Some((first, leave)) = self.filling.take_if(|_| began.elapsed() < MOVE_EVERY) {
            let last = limit.min(first.saturating_add(size as u32 - 1));
            let generation = self.file.table.read().generation;
            let missing =
                (first..=last).map(PageNo).filter(|page| self.file.table.read().get(*page).is_none());
            let missing = Vec::from_iter(missing);
            let built = versions.build(&versions.archive.packs, &missing, through.version).await;
            self.filling = Some((last + 1, leave))
                .filter(|_| last < limit && !matches!(built, Err(Error::Unavailable(_))));
            if self.filling.is_none() {
                versions.present.misses.store(0, Relaxed);
            }
            if let Ok(built) = built
                && generation == Some(versions.published.load().cache_generation)
            {
                self.write(built).await?;
            }
            tokio::task::consume_budget().await;
        }
        Ok(())
    }

    async fn write(&self, mut pages: Vec<(PageNo, Built)>) -> Result<(), Error> {
        pages.sort_unstable_by_key(|(page, _)| *page);
        pages.dedup_by_key(|(page, _)| *page);
        let file = self.file.clone();
        if pages.is_empty() { Ok(()) } else { on_disk(move || file.write(&pages)).await }
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        self.presents.close(&self.file);
    }
}

/// A failure of the disk ends the keeper, so it must not be taken for one of the pack store.
async fn on_disk<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T, Error> {
    offload(work).await?.map_err(|error| Error::Invalid(format!("the local disk failed: {error}")))
}
