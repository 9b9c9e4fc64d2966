//! A mirror's part: logging the source's commits. Each must go on from the head, and must lead to the checksum that it names.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use pagefold_format::{Checksum, Page, PageNo, PageSet, pages_above};

use super::batch::{Batch, Content, Entry, Part, Policy, kept};
use super::send::ROUND_BYTES;
use crate::witness::Writers;
use crate::{Change, Commit, Error, History, MAX_INLINE_BYTES, Pressure, Record, Staging, keys};

/// The new contents of a record's pages, in the order of its changes.
type Images = Vec<(PageNo, Page)>;

/// Is shown durable records just before they are appended.
type Announce<'a> = &'a (dyn Fn(&[Record], &[Images]) + Sync);

/// What a mirror's owner keeps between two batches.
#[derive(Default)]
pub struct Intake {
    /// A commit that is coming in parts, and its last page so far.
    staging: Option<Box<(Commit, PageNo, Staging)>>,
    /// That of the last policy, so that a late batch does not bring an older one back.
    sequence: u64,
}

impl Intake {
    /// The last page that has come of the commit after the head, or 0.
    pub fn page(&self) -> PageNo {
        self.staging.as_ref().map_or(PageNo(0), |it| it.1)
    }
}

impl History {
    /// Adds a [`Shipment`](super::Shipment) to a mirror. It ignores the commits of one that does not go on from where that is.
    ///
    /// It must not be cancelled, and after [`Error::Deposed`] the history must be closed.
    pub async fn receive(
        self: &Arc<Self>,
        intake: &mut Intake,
        batch: Bytes,
        announce: Announce<'_>,
    ) -> Result<(), Error> {
        let Batch { base, sequence, policy, content, through, lent, disputed, count } =
            Batch::decode(batch).await?;
        // A late batch lacks the disputes of later commits. One that brings commits has theirs, however old its policy.
        if let Some(times) = disputed.filter(|_| base == self.head()) {
            let has_commits = !matches!(&content, Content::Commits(entries) if entries.is_empty());
            if has_commits || sequence >= intake.sequence {
                Writers(self).adopt(times).await?;
            }
        }
        if sequence >= intake.sequence {
            let (own, mut policy) = (Policy::of(&self.manifest()), policy);
            if let Some(count) = count.or_else(|| self.times().stand_in_for_count(through?)) {
                policy.put_off_hold(count.0, self.times().take_count(count), &own);
            }
            if let Some(policy) = Some(policy.over(&own)).filter(|new| *new != own) {
                self.publish(|manifest| policy.put_in(manifest)).await?;
            }
            intake.sequence = sequence;
        }
        // A backup can then tell that this has gone on from what it has of the source.
        if !lent.is_empty() && self.manifest().extras.lent.merged(&lent) != self.manifest().extras.lent {
            self.publish(|manifest| manifest.extras.lent = manifest.extras.lent.merged(&lent)).await?;
        }
        if base != self.head() || matches!(&content, Content::Part(part) if part.after != intake.page()) {
            return Ok(());
        }
        match content {
            Content::Part(part) => self.receive_part(intake, part, announce).await?,
            Content::Commits(mut entries) => {
                while !entries.is_empty() {
                    intake.staging = None;
                    let (count, pages) = next_write(self.head(), &entries)?;
                    let rest = entries.split_off(count);
                    let (records, images) = self.apply(std::mem::replace(&mut entries, rest), pages).await?;
                    self.log_mirrored(records, images, announce).await?;
                }
            }
        }
        let head = self.head();
        self.mirroring().note_mirrored((head.version, head.time), through.unwrap_or_default());
        Ok(())
    }

    /// Turns the next commits into records. They replace or drop no other `pages`.
    async fn apply(&self, entries: Vec<Entry>, pages: PageSet) -> Result<(Vec<Record>, Vec<Images>), Error> {
        let (mut before, pages) = (self.head(), Vec::from_iter(pages.iter().map(PageNo)));
        let stored = pages.iter().zip(self.versions.read_many(&pages, before.version).await?);
        let mut contents: HashMap<_, _> = stored.filter_map(|(page, it)| Some((*page, it?.page))).collect();
        let (mut records, mut all_images) = (Vec::new(), Vec::new());
        for Entry { commit, author, mut changes } in entries {
            let (mut checksum, mut images) = (before.checksum, Vec::new());
            let mut take_out = |page| contents.remove(&page).inspect(|old| checksum.toggle(page, old));
            for page in pages_above(kept(before.shape, commit.shape), before.shape.page_count) {
                take_out(PageNo(page));
            }
            changes.sort_by_key(|(_, change)| *change == Change::Free);
            for (page, change) in &changes {
                match (change, take_out(*page)) {
                    (Change::Image(image), _) => images.push((*page, image.expand(commit.shape.page_size)?)),
                    (Change::Delta(delta), Some(old)) => images.push((*page, delta.apply(&old)?)),
                    (Change::Delta(_), None) => return Err(misfit(&commit)),
                    (Change::Free, _) => {}
                }
            }
            images.iter().for_each(|(page, image)| checksum.toggle(*page, image));
            contents.extend(images.iter().cloned());
            check(&std::mem::replace(&mut before, commit), &commit, checksum)?;
            records.push(Record { commit, changes, staged: None, author });
            all_images.push(images);
            tokio::task::consume_budget().await;
        }
        Ok((records, all_images))
    }

    async fn receive_part(
        self: &Arc<Self>,
        intake: &mut Intake,
        Part { commit, author, after, pages, is_last }: Part,
        announce: Announce<'_>,
    ) -> Result<(), Error> {
        let (before, last) = (self.head(), pages.last().map_or(after, |(page, _)| *page));
        let mut staging = match intake.staging.take().map(|it| *it) {
            Some((begun, _, staging)) if begun == commit => staging,
            Some(_) => return Err(misfit(&commit)),
            None => self.stage(before.version, commit.shape.page_size).await?,
        };
        Box::pin(staging.push(pages)).await?;
        if !is_last {
            intake.staging = Some(Box::new((commit, last, staging)));
            return Ok(());
        }
        let staged = Box::pin(staging.finish(commit.shape.page_count)).await?;
        check(&before, &commit, Checksum(before.checksum.0 ^ staged.checksum_change().0))?;
        let record = Record { commit, changes: Vec::new(), staged: Some(staged), author };
        self.log_mirrored(vec![record], vec![Vec::new()], announce).await
    }

    async fn log_mirrored(
        &self,
        records: Vec<Record>,
        images: Vec<Images>,
        announce: Announce<'_>,
    ) -> Result<(), Error> {
        self.check_disk()?;
        match self.pressure() {
            Pressure::None => {}
            Pressure::Slow(pause) => tokio::time::sleep(pause).await,
            Pressure::Refuse => {
                return Err(Error::Unavailable("its pack store has yet to take its log".into()));
            }
        }
        // Only the next owner can tell what became of a write that got no answer.
        if !matches!(keys::write(&*self.store, self.log_write(&records)).await, Ok(true)) {
            return Err(Error::Deposed);
        }
        announce(&records, &images);
        records.into_iter().zip(images).for_each(|(record, images)| self.append(record, images));
        self.times().note_dated(&self.head());
        Ok(())
    }
}

/// How many of the next commits go in one write to the log, and the pages that they replace or drop.
fn next_write(mut before: Commit, entries: &[Entry]) -> Result<(usize, PageSet), Error> {
    let (mut pages, mut weight, mut bytes) = (PageSet::new(), 0, 0);
    for (count, entry @ Entry { commit, changes, .. }) in entries.iter().enumerate() {
        let mut touched = pages_above(kept(before.shape, commit.shape), before.shape.page_count);
        touched.extend(changes.iter().map(|(page, _)| page.0));
        weight += entry.weight();
        bytes += touched.len() * commit.shape.page_size.bytes() as u64;
        if weight > MAX_INLINE_BYTES || bytes > ROUND_BYTES {
            return if count == 0 { Err(misfit(commit)) } else { Ok((count, pages)) };
        }
        pages.extend(touched);
        before = *commit;
    }
    Ok((entries.len(), pages))
}

fn check(before: &Commit, commit: &Commit, checksum: Checksum) -> Result<(), Error> {
    let goes_on = commit.version == before.version.next() && commit.time > before.time;
    if goes_on && checksum == commit.checksum { Ok(()) } else { Err(misfit(commit)) }
}

fn misfit(commit: &Commit) -> Error {
    Error::Invalid(format!("the source's version {} does not follow from the one before it", commit.version))
}
