//! The log: records in the commit store, from the last fold to the head.

use std::borrow::Cow;
use std::ops::RangeInclusive;

use bytes::Bytes;
use pagefold_format::{Author, Delta, Page, PageNo, PageSet, Version};
use pagefold_store::{CommitStore, Guard, Op, Write};
use serde::{Deserialize, Serialize};

use crate::extras::Backdated;
use crate::keys::{self, Head, Keys};
use crate::layer::Layer;
use crate::layer_refs::LayerRefs;
use crate::manifest::Manifest;
use crate::revision::Built;
use crate::witness::Writers;
use crate::{Change, Commit, Error, History, MOST_LISTED_FREE, Record, Staged, Versions};

/// How many log writes are read back at a time: few at first, and then as many as make about this many bytes.
const REPLAY_BATCH: RangeInclusive<usize> = 32..=1024;
const REPLAY_BATCH_BYTES: usize = 32 << 20;

/// A record as it is stored.
#[derive(Serialize, Deserialize)]
struct Logged<'a> {
    commit: Commit,
    changes: Vec<(PageNo, LoggedChange<'a>)>,
    staged: Option<Cow<'a, Layer>>,
}

/// A [`Change`], or many.
#[derive(Serialize, Deserialize)]
enum LoggedChange<'a> {
    Image(Cow<'a, Delta>),
    Delta(Cow<'a, Delta>),
    Free,
    /// All of these pages are freed. Its own page number is 0. Format 4 has none.
    FreeAll(PageSet),
}

fn to_log(changes: &[(PageNo, Change)]) -> Vec<(PageNo, LoggedChange<'_>)> {
    let freed = changes.iter().filter(|(_, change)| *change == Change::Free).map(|(page, _)| page.0);
    let all = (freed.clone().count() > MOST_LISTED_FREE).then(|| LoggedChange::FreeAll(freed.collect()));
    let mut logged = Vec::with_capacity(changes.len());
    logged.extend(changes.iter().filter_map(|(page, change)| match change {
        Change::Image(image) => Some((*page, LoggedChange::Image(Cow::Borrowed(image)))),
        Change::Delta(delta) => Some((*page, LoggedChange::Delta(Cow::Borrowed(delta)))),
        Change::Free => all.is_none().then_some((*page, LoggedChange::Free)),
    }));
    logged.extend(all.map(|all| (PageNo(0), all)));
    logged
}

fn from_log(logged: Vec<(PageNo, LoggedChange<'_>)>) -> Vec<(PageNo, Change)> {
    let mut changes = Vec::with_capacity(logged.len());
    for (page, change) in logged {
        match change {
            LoggedChange::Image(image) => changes.push((page, Change::Image(image.into_owned()))),
            LoggedChange::Delta(delta) => changes.push((page, Change::Delta(delta.into_owned()))),
            LoggedChange::Free => changes.push((page, Change::Free)),
            LoggedChange::FreeAll(pages) => {
                changes.extend(pages.iter().map(|page| (PageNo(page), Change::Free)))
            }
        }
    }
    changes
}

/// One owner's time with a database. Two histories can both have an epoch, after a store has gone back, but never a term.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Term(u64);

impl Term {
    pub fn draw() -> Self {
        Self(fastrand::u64(..))
    }
}

/// What ties a write to the one before it, so that no other can pass for that. Format 4 has none.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Link {
    term: Term,
    /// In a term's first write, the commit that it goes on from.
    follows: Option<Commit>,
}

impl Link {
    /// That of a value of the log.
    pub fn of_write(value: &[u8]) -> Option<Self> {
        let (.., rest) = keys::take_extended::<Vec<Logged>, Vec<Author>>(value).ok()?;
        keys::decode::<(Backdated, Self)>(rest).ok().map(|(_, link)| link)
    }

    /// That of a head, to the write which it names.
    pub fn of_head(value: &[u8]) -> Option<Self> {
        keys::decode::<(Head, Term)>(value).ok().map(|(_, term)| Self { term, follows: None })
    }

    /// Whether it leads back to a value of the log, given that this ends with the right version.
    pub fn leads_to(self, value: &[u8]) -> bool {
        let Some(commit) = self.follows else {
            return Self::of_write(value).is_some_and(|link| link.term == self.term);
        };
        keys::decode_extended::<Vec<Logged>, Vec<Author>>(value)
            .is_ok_and(|(records, _)| records.last().is_some_and(|last| last.commit == commit))
    }
}

impl History {
    /// The write that makes these consecutive records durable. It is safe to send again.
    ///
    /// It succeeds only in this epoch and only directly after the record before, so a late or reordered
    /// write leaves neither a gap nor a fork.
    pub fn log_write(&self, records: &[Record]) -> Write {
        let (Some(first), Some(last)) = (records.first(), records.last()) else { return Write::default() };
        let (previous, last) = (Version(first.commit.version.0 - 1), last.commit.version);
        let head = |last| match last > self.inherited {
            true => keys::encode(&(Head { epoch: self.epoch, last: Some(last) }, self.term)),
            false => keys::encode(&Head { epoch: self.epoch, last: None }),
        };
        let mut logged = Vec::with_capacity(records.len());
        for Record { commit, changes, staged, .. } in records {
            let staged = staged.as_ref().map(|staged| &staged.layer);
            if let Some(layer) = staged {
                self.layer_refs.offer(commit.version, layer.reference.clone());
            }
            logged.push(Logged {
                commit: *commit,
                changes: to_log(changes),
                staged: staged.map(Cow::Borrowed),
            });
        }
        let is_signed = records.iter().any(|record| !record.author.is_anonymous());
        let authors = is_signed.then(|| records.iter().map(|record| &record.author).collect::<Vec<_>>());
        // In the same write, or a crash could leave a date that is too early and nothing to say so.
        let backdated = self.times().unsaved_backdating().unwrap_or_default();
        let link =
            Link { term: self.term, follows: (previous == self.inherited).then_some(self.inherited_commit) };
        let disputes = Writers(self).to_log(first.commit.version);
        let value = match (self.times().steps_to_log(first.commit.version, disputes.is_some()), disputes) {
            (Some(steps), Some(disputes)) => {
                keys::encode_followed(&logged, authors.as_ref(), &(backdated, link, steps, disputes))
            }
            (Some(steps), None) => {
                keys::encode_followed(&logged, authors.as_ref(), &(backdated, link, steps))
            }
            (None, _) => keys::encode_followed(&logged, authors.as_ref(), &(backdated, link)),
        };
        Write {
            guards: vec![Guard { key: self.keys.head.clone(), value: Some(head(previous)) }],
            ops: vec![Op::Put(self.keys.head.clone(), head(last)), Op::Put(self.keys.log(last), value)],
        }
    }

    /// The last version in the durable log, or `Deposed`. Ask when a log write's guard has failed.
    pub async fn logged(&self) -> Result<Version, Error> {
        match keys::get(&*self.store, &self.keys.head).await? {
            Some(Head { epoch, last }) if epoch == self.epoch => Ok(last.unwrap_or(self.inherited)),
            Some(_) => Err(Error::Deposed),
            None => Err(Error::Dropped),
        }
    }
}

/// The start of a recovered database's log: a commit that changes no page.
pub(crate) fn first_write(keys: &Keys, commit: Commit) -> Op {
    let logged = vec![Logged { commit, changes: Vec::new(), staged: None }];
    Op::Put(keys.log(commit.version), keys::encode(&logged))
}

/// Fails if the last record that the head names is neither in the log nor folded. A log that has lost its last record,
/// as to a flipped bit in the key, would otherwise look whole.
pub(crate) async fn check_end(store: &dyn CommitStore, keys: &Keys) -> Result<(), Error> {
    let Some(Head { last: Some(last), .. }) = keys::get(store, &keys.head).await? else { return Ok(()) };
    if store.get(keys.log(last)).await?.is_some() {
        return Ok(());
    }
    // A record is trimmed only after the manifest that has it is stored, and a drop takes both.
    match store.get(keys.manifest.clone()).await? {
        Some(manifest) if Manifest::decode(&manifest)?.folded.version < last => {
            Err(Error::Damaged(format!("the log lacks version {last}")))
        }
        _ => Ok(()),
    }
}

/// The first and the last version that a value of the log has.
pub(crate) fn versions(value: &[u8]) -> Result<RangeInclusive<Version>, Error> {
    let (records, _) = keys::decode_extended::<Vec<Logged>, Vec<Author>>(value)?;
    let ends = records.first().zip(records.last());
    ends.map(|(first, last)| first.commit.version..=last.commit.version)
        .ok_or_else(|| Error::Damaged("a write to the log has no record".into()))
}

/// Whether a log may change while it is read.
#[derive(Clone, Copy)]
pub(crate) enum Log {
    Live,
    /// Its reader is about to write after its end, so a second replica must confirm where that is.
    Fenced,
}

/// Appends to `versions` all that the log has after their head, up to `last`. Nothing else may append meanwhile.
///
/// False if the log no longer has that head, because a fold has trimmed it or the store has been put back from a copy.
pub(crate) async fn replay(
    store: &dyn CommitStore,
    keys: &Keys,
    layer_refs: &LayerRefs,
    versions: &Versions,
    last: Version,
    log: Log,
) -> Result<bool, Error> {
    let (mut batch, mut largest) = (*REPLAY_BATCH.start(), 1);
    loop {
        let (head, folded) = (versions.head(), versions.state.read().manifest.folded);
        let mut unconfirmed = Some(head).filter(|head| head.version > folded.version);
        let rest = keys.log_from(unconfirmed.map_or(head.version.next(), |head| head.version));
        let writes = match log {
            Log::Live => store.scan(rest, batch).await?,
            Log::Fenced => store.scan_confirmed(rest, batch).await?,
        };
        for (_, value) in &writes {
            largest = value.len().max(largest);
            let value = LogValue::decode(value)?;
            if unconfirmed.take().is_some_and(|head| value.commits().all(|commit| *commit != head)) {
                return Ok(false);
            }
            let has_readers = matches!(log, Log::Fenced);
            if !value.append_to(versions, layer_refs, last, has_readers, &mut |_, _| ()).await? {
                return Ok(true);
            }
        }
        if writes.len() < batch {
            return Ok(unconfirmed.is_none());
        }
        batch = (REPLAY_BATCH_BYTES / largest).clamp(*REPLAY_BATCH.start(), *REPLAY_BATCH.end());
    }
}

/// The value that a write from [`History::log_write`] adds to the log.
pub fn value_in(write: &Write) -> Bytes {
    let Some(Op::Put(_, value)) = write.ops.last() else { panic!("it is no write to the log") };
    value.clone()
}

/// One value of the log.
pub(crate) struct LogValue<'a> {
    records: Vec<Logged<'static>>,
    authors: Option<Vec<Author>>,
    /// What it says of its commits' dates.
    notes: &'a [u8],
}

impl<'a> LogValue<'a> {
    pub fn decode(value: &'a [u8]) -> Result<Self, Error> {
        let (records, authors, notes) = keys::take_extended(value)?;
        Ok(Self { records, authors, notes })
    }

    pub fn commits(&self) -> impl Iterator<Item = &Commit> {
        self.records.iter().map(|record| &record.commit)
    }

    /// Appends the records after the head, and says whether none was beyond `last`. `note` sees each before it is the head.
    pub async fn append_to(
        self,
        versions: &Versions,
        layer_refs: &LayerRefs,
        last: Version,
        has_readers: bool,
        note: &mut (impl FnMut(&Record, &Vec<(PageNo, Page)>) + Send),
    ) -> Result<bool, Error> {
        self.take_notes(versions)?;
        let (archive, mut authors) = (&*versions.archive, self.authors.into_iter().flatten());
        for Logged { commit, changes, staged } in self.records {
            let author = authors.next().unwrap_or_default();
            let expected = versions.state.read().next_version();
            if commit.version < expected {
                continue;
            } else if expected > last {
                return Ok(false);
            } else if commit.version > expected {
                return Err(Error::Damaged(format!("the log lacks version {expected}")));
            }
            let staged = match staged.map(Cow::into_owned) {
                Some(layer) => Some(
                    Staged::recover(Layer { reference: layer_refs.add(&layer), ..layer }, archive).await?,
                ),
                None => None,
            };
            let record = Record { commit, changes: from_log(changes), staged, author };
            let cache_generation = versions.published.load().cache_generation;
            let images = expand_images(&record, |page| archive.pages.live(cache_generation, page))?;
            note(&record, &images);
            if append(versions, record, images, has_readers) > archive.options.replay_bytes {
                return Err(Error::Invalid(format!(
                    "its log needs more than the {} MiB of memory that --replay-memory allows",
                    archive.options.replay_bytes >> 20
                )));
            }
            tokio::task::consume_budget().await;
        }
        Ok(true)
    }

    fn take_notes(&self, versions: &Versions) -> Result<(), Error> {
        let backdated = if self.notes.is_empty() { Backdated::default() } else { keys::decode(self.notes)? };
        if backdated != Backdated::default() {
            let mut state = versions.state.write();
            state.backdated = Some(backdated.and(state.backdated));
        }
        let damaged = |_| Error::Damaged("the log's note of the date is unreadable".into());
        if let Ok((.., disputes)) = keys::decode::<(Backdated, Link, String, String)>(self.notes) {
            versions.state.write().disputes = Some(serde_json::from_str(&disputes).map_err(damaged)?);
        }
        if let Ok((_, _, steps)) = keys::decode::<(Backdated, Link, String)>(self.notes) {
            versions.state.write().steps = Some(serde_json::from_str(&steps).map_err(damaged)?);
        }
        Ok(())
    }
}

/// Makes a record the head, and returns the weight of all that is not folded.
fn append(versions: &Versions, record: Record, images: Vec<(PageNo, Page)>, has_readers: bool) -> u64 {
    let mut state = versions.state.write();
    state.append(record, images, &versions.archive, has_readers, None);
    versions.publish(&state);
    state.unfolded
}

/// The new contents of the pages that a record has whole, and of those whose last version is `cached`.
fn expand_images(
    record: &Record,
    cached: impl Fn(PageNo) -> Option<Built>,
) -> Result<Vec<(PageNo, Page)>, Error> {
    let mut images = Vec::new();
    for (page, change) in &record.changes {
        let image = match change {
            Change::Image(image) => Some(image.expand(record.commit.shape.page_size)?),
            // A delta that does not fit is reported to whoever reads its page.
            Change::Delta(delta) => cached(*page).and_then(|old| delta.apply(&old.stored.page).ok()),
            Change::Free => None,
        };
        images.extend(image.map(|image| (*page, image)));
    }
    Ok(images)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_keep_their_bytes() {
        keys::check_samples::<Vec<Logged>>(2, "log");
        keys::check_samples::<Vec<(PageNo, LoggedChange)>>(5, "changes");
    }

    #[test]
    fn half_a_million_freed_pages_fit_in_a_record() {
        let mut changes = vec![(PageNo(1), Change::Image(Delta::image(&[7; 512])))];
        changes.extend((1..500_000).map(|page| (PageNo(3 * page), Change::Free)));
        let bytes = keys::encode(&to_log(&changes));
        assert!(bytes.len() < crate::MAX_INLINE_BYTES / 4);
        assert!(from_log(keys::decode(&bytes).unwrap()) == changes);
    }
}
