//! What a source sends to a mirror.

use std::time::Duration;

use bytes::Bytes;
use pagefold_format::{Author, Page, PageNo, Shape, Timestamp};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Mirroring;
use crate::clock::{TOLERANCE, after};
use crate::extras::{Backdated, Rules};
use crate::manifest::Manifest;
use crate::misdating::Misdated;
use crate::offload::offload;
use crate::witness::Writers;
use crate::{Change, Commit, Error, Settings, keys};

/// Far more than any is asked to have, before it is compressed.
const MOST_BYTES: usize = 32 << 20;

#[derive(Serialize, Deserialize)]
pub(super) struct Batch {
    /// The commit that it goes on from.
    pub base: Commit,
    /// That of the manifest from which the policy is.
    pub sequence: u64,
    pub policy: Policy,
    pub content: Content,
    /// The source has no later commit up to this time.
    pub through: Option<Timestamp>,
    /// Before a promotion, some heads up to the base that the source has lent to backups. They follow the rest, where
    /// 5645dc8 ignores them.
    #[serde(skip)]
    pub lent: Vec<Timestamp>,
    /// All the times that the source's writers dispute, up to its head. They follow the loans, and version 6 has none.
    #[serde(skip)]
    pub disputed: Option<Vec<Misdated>>,
    /// The source's count, and which of its commits may be dated too early. They come last, and version 7 has neither.
    #[serde(skip)]
    pub count: Option<(Timestamp, Option<Backdated>)>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Content {
    Commits(Vec<Entry>),
    Part(Part),
}

/// A commit that fits in the log.
#[derive(Serialize, Deserialize)]
pub(super) struct Entry {
    pub commit: Commit,
    pub author: Author,
    pub changes: Vec<(PageNo, Change)>,
}

/// Some pages of one that does not.
#[derive(Serialize, Deserialize)]
pub(super) struct Part {
    pub commit: Commit,
    pub author: Author,
    /// The last page of the part before, or 0.
    pub after: PageNo,
    pub pages: Vec<(PageNo, Option<Page>)>,
    pub is_last: bool,
}

/// What a mirror takes from its original's manifest, whenever that changes.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Policy {
    retention: Duration,
    hold: Option<Timestamp>,
    settings: Settings,
    misdated: Vec<Misdated>,
}

impl Batch {
    pub async fn encode(self) -> Result<Bytes, Error> {
        offload(move || {
            let raw = keys::encode_followed(&self, None::<&()>, &(&self.lent, &self.disputed, &self.count));
            let packed =
                zstd::bulk::compress(&raw, 1).map_err(|error| Error::Unavailable(error.to_string()))?;
            Ok([&(raw.len() as u32).to_le_bytes()[..], &packed].concat().into())
        })
        .await?
    }

    pub async fn decode(bytes: Bytes) -> Result<Self, Error> {
        let decode = move || {
            let (length, packed) = bytes.split_first_chunk()?;
            let length = MOST_BYTES.min(u32::from_le_bytes(*length) as usize);
            let raw = zstd::bulk::decompress(packed, length).ok()?;
            let (batch, _, rest) = keys::take_extended::<Self, ()>(&raw).ok()?;
            let (lent, disputed) =
                keys::decode(rest).unwrap_or_else(|_| (keys::decode(rest).unwrap_or_default(), None));
            let all = keys::decode::<(Vec<Timestamp>, Option<Vec<Misdated>>, _)>(rest);
            Some(Self { lent, disputed, count: all.ok().and_then(|(.., count)| count), ..batch })
        };
        let why = "the source's commits are unreadable, or from a later release";
        offload(decode).await?.ok_or_else(|| Error::Invalid(why.into()))
    }
}

impl Entry {
    /// At least what it takes in the log.
    pub fn weight(&self) -> usize {
        let labels = [&self.author.subject, &self.author.note].into_iter().flatten();
        size_of::<Commit>()
            + labels.map(|label| label.as_str().len()).sum::<usize>()
            + self.changes.iter().map(|(_, change)| change.weight()).sum::<usize>()
    }
}

impl Policy {
    pub fn of(Manifest { retention, extras, folded, .. }: &Manifest) -> Self {
        // The disputes go beside it, since they can be lifted.
        let Rules { settings, hold, misdated, steps, disputes: _ } = extras.rules();
        let mut misdated = misdated.to_vec();
        steps
            .iter()
            .flat_map(|it| it.doubts_of_commits(folded.time, false))
            .for_each(|it| it.add_to(&mut misdated));
        Self { retention: *retention, hold, settings: settings.clone(), misdated }
    }

    /// Has a hold that still runs by the source's `count` last as long in a mirror whose count has a `lead` over that.
    pub fn put_off_hold(&mut self, count: Timestamp, lead: Duration, own: &Self) {
        let moved = self.hold.filter(|until| *until > count).map(|until| after(until, lead));
        // The lead varies a little from batch to batch, which is not worth a manifest.
        self.hold = self.hold.max(moved.filter(|it| own.hold.is_none_or(|own| *it > after(own, TOLERANCE))));
    }

    /// What a mirror that has `own` makes of this. A hold only grows, and so do the times that are in doubt.
    pub fn over(mut self, own: &Self) -> Self {
        own.misdated.iter().for_each(|it| it.add_to(&mut self.misdated));
        Self { hold: self.hold.max(own.hold), ..self }
    }

    pub fn put_in(self, Manifest { retention, extras, .. }: &mut Manifest) {
        Self {
            retention: *retention,
            hold: extras.hold,
            settings: extras.settings,
            misdated: extras.misdated,
        } = self;
    }
}

impl Mirroring<'_> {
    /// A hash of what a mirror needs apart from commits.
    pub fn policy_hash(self) -> u64 {
        xxh3_64(&keys::encode(&(self.policy(&self.0.manifest(), false), Writers(self.0).disputed_times())))
    }

    /// A manifest's policy, with the doubts that it has yet to get.
    pub(super) fn policy(self, manifest: &Manifest, is_last: bool) -> Policy {
        let mut policy = Policy::of(manifest);
        self.0.times().doubts_of_commits(is_last).into_iter().for_each(|it| it.add_to(&mut policy.misdated));
        policy
    }
}

impl crate::Checkpoint {
    /// Whether a mirror's has the window, the settings and the hold of its original's.
    pub fn has_policy_of(&self, original: &Self) -> bool {
        let own = Policy::of(&self.manifest);
        Policy { misdated: own.misdated.clone(), ..Policy::of(&original.manifest).over(&own) } == own
    }
}

/// How many pages stay in the file across a commit, unless it replaces them.
pub(super) fn kept(before: Shape, after: Shape) -> u32 {
    if before.page_size == after.page_size { before.page_count.min(after.page_count) } else { 0 }
}

#[cfg(test)]
mod tests {
    #[test]
    fn batches_keep_their_bytes() {
        crate::keys::check_samples::<super::Batch>(5, "batch");
    }
}
