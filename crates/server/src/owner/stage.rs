//! Commits that are too large for one record of the log. Their pages go to the pack store first.

use pagefold_format::{PageSet, Version};
use pagefold_history::Staged;
use pagefold_protocol::Refusal;
use pagefold_protocol::conditions::Bases;
use pagefold_protocol::protection::{MOST_DISCARDABLE, MOST_FREED_BYTES, PagesWanted};
use pagefold_protocol::transaction::{
    AbortReason, Answer, BATCH_BYTES, Batch, Commit, Footprint, RESERVED_MARGIN_BYTES,
};

use super::Owner;
use super::admission::{check_disk, check_history};
use super::serial::Input;
use super::serial::questions::NumberPages;
use super::turns::now;
use super::uploads::{Progress, Upload};
use crate::access::budget::Charge;
use crate::access::caller::Caller;
use crate::access::limits::{Limits, too_large};
use crate::reader::behind;
use crate::request::Staging;

/// How many large commits one database takes in at a time.
const MAX_UPLOADS: usize = 8;
/// About the most memory that one of them holds.
const MOST_BUFFERED: usize = 32 << 20;
/// A token with small limits may leave this much unsaved besides, before its next large commit has to wait.
const UNSAVED_SLACK_BYTES: u64 = 64 << 20;
/// A concurrent writer sees a file that is padded by fewer pages than this, which never come to exist.
const MOST_PADDING: u32 = 1 << 17;

/// How many pages are in memory at a time, to be compared with their bases.
const BASES_AT_ONCE: usize = 64;

impl Owner {
    /// Gives a commit the numbers for its new pages, which can't be changed once they are staged.
    pub(super) async fn set_aside(
        &self,
        caller: Caller,
        limits: Limits,
        wanted: PagesWanted,
    ) -> Result<Answer, Refusal> {
        let (head, versions) = (self.history.head(), self.history.versions());
        if wanted.snapshot > head.version {
            return Err(behind());
        }
        let shape = versions.commit(wanted.snapshot).await.map_err(|error| self.failed(error))?.shape;
        let free = versions.free_pages(wanted.snapshot).await.map_err(|error| self.failed(error))?;
        // Others' new pages may come after these, and must not be past the limit for that.
        let last = u32::try_from(limits.database_size / shape.page_size.bytes() as u64).unwrap_or(u32::MAX);
        let last = last.max(head.shape.page_count);
        let pages = self.ask(NumberPages { caller, wanted: &wanted, file: (shape, &free), last })?;
        Ok(Answer::FreePages(pages))
    }

    /// Tells a writer that builds an index which pages others have changed meanwhile.
    pub(super) async fn changed(&self, from: Version, to: Version) -> Result<Answer, Refusal> {
        if to > self.history.head().version {
            return Err(behind());
        }
        let pages =
            self.history.versions().changed(from.min(to), to).await.map_err(|error| self.failed(error))?;
        Ok(match pages {
            Some(pages) => Answer::FreePages(pages),
            None => Answer::Lost(AbortReason::SnapshotTooOld),
        })
    }

    pub(super) async fn stage(
        &self,
        caller: Caller,
        limits: Limits,
        batch: Batch,
        staging: Staging,
        charge: Charge,
    ) -> Result<Answer, Refusal> {
        let Batch { attempt, number, snapshot, page_size, mut pages } = batch;
        let (bases, frees, is_new) = match staging {
            Staging::Replacing(bases) => (bases, None, false),
            Staging::Adding => (Bases::default(), None, true),
            Staging::Freeing(frees) => (Bases::default(), Some(frees), false),
        };
        if snapshot > self.history.head().version {
            return Err(behind());
        }
        if pages.len() * page_size.bytes() > BATCH_BYTES || bases.0.len() > pages.len() {
            return Err(Refusal::Invalid("a batch has too many pages".into()));
        }
        check_history(&self.history, self.limits_for(caller, limits))?;
        check_disk(&self.history)?;
        // The commit would be refused, but only after any amount had been sent to the pack store.
        let length = pages.last().map_or(0, |(page, _)| u64::from(page.0.saturating_sub(MOST_PADDING)));
        let longest = limits.database_size.max(self.history.head().shape.file_size());
        let most = longest.saturating_add(self.margin_for(caller, limits));
        if length * page_size.bytes() as u64 > most {
            return Err(too_large(limits.database_size));
        }
        self.check_serving()?;
        self.tell(Input::Renew(caller));
        self.served.reader.pin_snapshot(caller, snapshot, charge.budget())?;
        let progress =
            Progress { attempt, batches: number, snapshot: (!is_new).then_some(snapshot), page_size };
        let is_holder = self.status().has_reservation(caller);
        let mut earlier = self.uploads.take(caller);
        if let Some(upload) = earlier.as_mut().filter(|it| frees.is_some() && it.progress.snapshot.is_some())
        {
            upload.progress.snapshot = Some(snapshot);
        }
        let mut upload = match earlier.filter(|upload| upload.progress == progress) {
            Some(upload) => upload,
            None if number > 0 => return Ok(Answer::NotSaved(self.history.epoch())),
            None if self.uploads.count() >= MAX_UPLOADS && !is_holder => {
                return Err(Refusal::Later("too many large commits are under way".into()));
            }
            None => {
                let group = self.ownership.listing.group;
                let place = charge.budget().uploads(is_holder).admit(group, now()).ok_or(Refusal::NoRoom)?;
                let staging =
                    self.history.stage(snapshot, page_size).await.map_err(|error| self.failed(error))?;
                let staging =
                    if is_new { staging.of_new_pages(MOST_DISCARDABLE) } else { staging.with_deltas() };
                let holding = charge.budget().uploads(false).holding_in(self.history.whereabouts().cell());
                Upload { staging, progress, bytes: 0, charges: Vec::new(), holding, place }
            }
        };
        let is_growing = upload.holding.bytes < MOST_BUFFERED;
        let kept_free =
            if self.history.whereabouts().is_in_only_cell() { 0 } else { upload.holding.of_others() };
        // One that has all that it will ever keep must find room for each further batch, however long it goes on.
        let Some(charge) = (if is_growing { charge.for_long(kept_free, is_holder) } else { Some(charge) })
        else {
            upload.abandon();
            return Err(Refusal::NoRoom);
        };
        let bytes =
            (pages.iter().filter(|(_, content)| content.is_some()).count() * page_size.bytes()) as u64;
        upload.bytes += bytes;
        if upload.bytes > most {
            return Err(too_large(limits.database_size));
        }
        self.uploads.note_staged(
            bytes,
            limits.history_size.saturating_add(most).saturating_add(UNSAVED_SLACK_BYTES),
        )?;
        self.check_bases(&bases, snapshot).await?;
        self.zero_batch(&mut pages, &mut upload.staging);
        upload.staging.push(pages).await.map_err(|error| self.failed(error))?;
        if let Some(frees) = frees {
            let freeing = upload.staging.free_only(frees, snapshot, MOST_FREED_BYTES);
            freeing.await.map_err(|error| self.failed(error))?;
        }
        upload.progress.batches += 1;
        if is_growing {
            upload.holding.add(charge.bytes());
            upload.charges.push(charge);
        }
        self.check_serving()?;
        self.uploads.put(caller, upload)?;
        Ok(Answer::Staged)
    }

    /// Fails if a batch's pages were made from other contents than its snapshot has.
    async fn check_bases(&self, bases: &Bases, snapshot: Version) -> Result<(), Refusal> {
        for some in bases.0.chunks(BASES_AT_ONCE) {
            let numbers: Vec<_> = some.iter().map(|(number, _)| *number).collect();
            let stored = self
                .history
                .versions()
                .read_many(&numbers, snapshot)
                .await
                .map_err(|error| self.failed(error))?;
            super::prepare::check_bases(bases, numbers, &stored)?;
        }
        Ok(())
    }

    /// Makes a commit's batches durable, or returns `None` if they are not all here.
    pub(super) async fn finish_upload(
        &self,
        caller: Caller,
        commit: &Commit,
        discarded: Option<&PageSet>,
    ) -> Result<Option<Staged>, Refusal> {
        let Commit { id, footprint, batches, .. } = commit;
        let (snapshot, page_size) = (discarded.is_none().then_some(footprint.snapshot), footprint.page_size);
        let progress = Progress { attempt: *id, batches: *batches, snapshot, page_size };
        let Some(mut upload) = self.uploads.take(caller).filter(|upload| upload.progress == progress) else {
            return Ok(None);
        };
        discarded
            .map_or(Ok(()), |pages| upload.staging.discard(pages))
            .map_err(|error| self.failed(error))?;
        self.check_against_snapshot(footprint).await?;
        // The staging has a pin of its own, and a short transaction would never say that it has ended.
        self.served.reader.unpin(caller);
        upload.staging.finish(footprint.page_count).await.map(Some).map_err(|error| self.failed(error))
    }

    /// Staging takes out of the checksum whatever the snapshot had in its pages' places, and beyond the commit's length.
    /// So the commit must really replace or drop all of that.
    async fn check_against_snapshot(&self, footprint: &Footprint) -> Result<(), Refusal> {
        let Footprint { snapshot, allocated, page_size, page_count, reshapes, .. } = footprint;
        let shape =
            self.history.versions().commit(*snapshot).await.map_err(|error| self.failed(error))?.shape;
        let malformed = |why| Err(Refusal::Invalid(format!("the commit is malformed: {why}")));
        if *page_size != shape.page_size {
            return Ok(());
        }
        if *page_count < shape.page_count && !reshapes {
            return malformed("it reshapes the file unsaid");
        }
        if allocated.min().is_some_and(|lowest| lowest <= shape.page_count) {
            let free =
                self.history.versions().free_pages(*snapshot).await.map_err(|error| self.failed(error))?;
            if (allocated - &*free).min().is_some_and(|lowest| lowest <= shape.page_count) {
                return malformed("a new page is in use");
            }
        }
        Ok(())
    }

    /// Lets go of a caller's batches, when it will have to start again anyway.
    pub fn abandon_upload(&self, caller: Caller) {
        self.uploads.take(caller).into_iter().for_each(Upload::abandon);
    }

    /// By how much a caller may take the file past its limit. Nobody could tell beforehand how much the holder of the
    /// exclusive lock would write after its first row, so only the limit on history bounds that.
    fn margin_for(&self, caller: Caller, limits: Limits) -> u64 {
        if !self.status().has_reservation(caller) {
            0
        } else if self.status().has_predicate_lock(caller) || limits.is_exceeded_by(self.history.head().shape)
        {
            RESERVED_MARGIN_BYTES
        } else {
            RESERVED_MARGIN_BYTES.saturating_add(limits.history_size)
        }
    }

    fn check_serving(&self) -> Result<(), Refusal> {
        if self.status().is_serving() { Ok(()) } else { Err(Refusal::NotOwner) }
    }
}
