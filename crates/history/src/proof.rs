//! The chain of digests.
//!
//! A version's digests are a function of what has been logged, so any owner arrives at the same ones, and no
//! commit waits for them. The *prover* follows the memtable a moment behind the head, with the contents that commits have
//! [replaced](crate::replaced). Fold takes what it has proved, stores the digests beside the commits, and puts the *anchor* in the
//! manifest, from which the next owner goes on. A follower has a prover too, and brings it along when it takes over.

use std::collections::{HashMap, VecDeque};

use futures::future::try_join_all;
use pagefold_format::proof::{ContentHash, Digest, ORIGIN, Proof};
use pagefold_format::{Author, Page, PageNo, PageSet, Version};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::manifest::Manifest;
use crate::offload::offload;
use crate::replaced::Replaced;
use crate::revision::Revision;
use crate::spare_time::give_way;
use crate::state::State;
use crate::{Commit, Error, Follower, History, Staged, Versions};

/// A fold or a fork may wait for this much to be read and hashed.
const SMALL_BYTES: u64 = 64 << 20;
/// The pages of one round. They are gathered under the history's lock, and held in memory twice.
const ROUND_PAGES: u32 = 4096;
const ROUND_BYTES: u32 = 16 << 20;
/// The earlier contents that are not at hand are read in parts of this many pages, all at once.
const PAGES_OF_A_READ: usize = 1024;
/// One commit with more is a round by itself, up to this many bytes. Beyond that its pages are read from the packs, twice.
const LONE_BYTES: u32 = 32 << 20;
/// Hashing fewer bytes than this takes less time than waking another thread to do it.
const INLINE_BYTES: usize = 128 << 10;

/// All that is needed to extend the chain from some version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Anchor {
    /// The last link so far.
    digest: Digest,
    content: Content,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Content {
    Known(ContentHash),
    /// The whole version has to be read before the next commit gets its digests.
    Due,
    /// A pack was damaged. Commits get no digests until a whole version can be read again.
    Lost,
}

impl Anchor {
    pub fn due(digest: Digest) -> Self {
        Self { digest, content: Content::Due }
    }
}

/// How far the chain has been computed.
pub(crate) struct Prover {
    version: Version,
    anchor: Anchor,
    /// The anchors at the ends of the segments that it has left behind, until they are folded.
    passed: VecDeque<(Version, Anchor)>,
}

impl Prover {
    /// `None` if the chain has not been started.
    pub fn after(manifest: &Manifest) -> Option<Self> {
        Some(Self {
            version: manifest.folded.version,
            anchor: manifest.anchor.clone()?,
            passed: VecDeque::new(),
        })
    }

    /// A follower's prover if all of its work is still in the memtable, which a new manifest may replace. Or else a new one.
    pub fn resume(followers: Option<Self>, state: &State) -> Option<Self> {
        let folded = state.manifest.folded.version;
        let fits = |prover: &Self| {
            let proved = || state.memtable.commits(folded, prover.version);
            proved().all(|each| each.proof.get().is_some())
                && proved().last().is_some_and(|last| {
                    last.commit.version == prover.version
                        && last.summary().digest() == Some(prover.anchor.digest)
                })
        };
        followers.filter(fits).or_else(|| Self::after(&state.manifest))
    }

    /// Does one round, up to `to` at most. It may be cancelled, or fail, at any point: it changes only at the end.
    async fn step(
        &mut self,
        versions: &Versions,
        to: Version,
        replaced: Option<&Replaced>,
    ) -> Result<(), Error> {
        let round = versions.state.read().round(self.version, to);
        let Round { starts_segment, commits, changes } =
            round.ok_or_else(|| Error::Unavailable("the commits to be hashed have been folded".into()))?;
        if starts_segment && self.passed.back().is_none_or(|(version, _)| *version < self.version) {
            self.passed.push_back((self.version, self.anchor.clone()));
        }
        let mut written = Vec::new();
        if let Some(Hashed { content, digests, pages }) =
            versions.hash_round(self, &commits, changes, replaced).await?
        {
            let digest = versions.link(self.anchor.digest, &commits, digests);
            (self.anchor, written) = (Anchor { digest, content: Content::Known(content) }, pages);
        }
        self.version = commits[commits.len() - 1].0.version;
        if let Some(replaced) = replaced {
            let state = versions.state.read();
            let written = written.iter().filter(|_| state.is_quiet_since(self.version));
            let until = |page| state.memtable.next_change(page, self.version);
            replaced
                .pass(self.version, written.filter_map(|(no, page)| Some((*no, page.clone(), until(*no)?))));
        }
        tokio::task::yield_now().await;
        Ok(())
    }

    fn lose_content(&mut self) {
        self.anchor.content = Content::Lost;
    }
}

/// Consecutive commits of one segment, copied out of the memtable.
struct Round {
    starts_segment: bool,
    commits: Vec<(Commit, Author)>,
    changes: Changes,
}

/// What a round comes to.
struct Hashed {
    content: ContentHash,
    /// Each commit's content digest.
    digests: Vec<Digest>,
    /// What it leaves in the pages that it has written, if that is at hand.
    pages: Vec<(PageNo, Page)>,
}

enum Changes {
    /// For each commit, all that it did.
    Small(Vec<Vec<(PageNo, Revision)>>),
    /// Where one large commit differs from the version before.
    Large { touched: PageSet, staged: Option<Box<Staged>> },
}

impl State {
    /// The next commits after `from`, up to `to`. An owner folds none before it is proved, but a follower's may have left the memtable.
    fn round(&self, from: Version, to: Version) -> Option<Round> {
        let segment = self.memtable.segments_after(from).next().filter(|_| self.memtable.covers(from))?;
        let start = segment.commits.partition_point(|each| each.commit.version <= from);
        let staged = segment.staged.as_ref().filter(|_| start == 0);
        let page_size = segment.commits[start].commit.shape.page_size.bytes() as u32;
        let (mut commits, mut changes) = (Vec::new(), Vec::new());
        let mut room = ROUND_PAGES.min(ROUND_BYTES / page_size);
        for each in
            segment.commits[start..].iter().take_while(|it| staged.is_none() && it.commit.version <= to)
        {
            let count = each.touched.page_count().max(1);
            let may_be_lone =
                commits.is_empty() && count <= LONE_BYTES / each.commit.shape.page_size.bytes() as u32;
            let Some(left) = room.checked_sub(count).or(may_be_lone.then_some(0)) else { break };
            let revise = |page| Some((page, segment.revision(page, each.commit.version)?.clone()));
            // A page that was dropped has no revision.
            let Some(revisions) = each.touched.pages().map(PageNo).map(revise).collect() else { break };
            commits.push((each.commit, each.author.clone()));
            changes.push(revisions);
            room = left;
        }
        if !commits.is_empty() {
            return Some(Round { starts_segment: start == 0, commits, changes: Changes::Small(changes) });
        }
        let (large, mut touched) = (&segment.commits[start], PageSet::new());
        large.touched.add_to(&mut touched);
        let is_overridden = |staged: &Staged| {
            let mut inline = segment.pages.keys().filter(|page| staged.pages().contains(page.0));
            inline.any(|page| segment.revision(*page, large.commit.version).is_some())
        };
        let staged = staged.filter(|staged| !is_overridden(staged)).cloned().map(Box::new);
        let commits = vec![(large.commit, large.author.clone())];
        Some(Round { starts_segment: start == 0, commits, changes: Changes::Large { touched, staged } })
    }
}

/// The chain of a database's digests.
#[derive(Clone, Copy)]
pub struct Proofs<'a>(pub(crate) &'a History);

impl Proofs<'_> {
    /// Gives the commits up to `version` their digests, if the chain has been started.
    pub async fn prove(self, version: Version) -> Result<(), Error> {
        let _hurry = self.0.maintenance.hurry();
        self.prove_through(version).await
    }

    pub(crate) async fn prove_through(self, version: Version) -> Result<(), Error> {
        self.start_chain_if_small().await?;
        let version = version.min(self.0.head().version);
        // The lock is free between two rounds, for a fold that can wait no longer.
        loop {
            match &mut *self.0.prover.lock().await {
                Some(prover) if prover.version < version => self.step(prover, version).await?,
                Some(_) => return Ok(()),
                None => {
                    self.0.replaced.pass(version, std::iter::empty());
                    return Ok(());
                }
            }
        }
    }

    /// The anchor at the end of the oldest segment that is not folded, which goes up to `last`. If the prover is still within that
    /// segment at the `deadline`, the segment is made to end there.
    pub(crate) async fn anchor_for_fold(
        self,
        last: Version,
        deadline: Option<Instant>,
    ) -> Result<Option<Anchor>, Error> {
        let mut prover = self.0.prover.lock().await;
        // The write that started the chain may have been settled by someone other than its maker.
        *prover = prover.take().or_else(|| Prover::after(&self.0.manifest()));
        let Some(prover) = &mut *prover else { return Ok(None) };
        let folded = self.0.manifest().folded.version;
        while prover.version < last {
            if prover.version > folded && deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                self.0.versions.state.write().memtable.seal_at(prover.version);
                return Ok(Some(prover.anchor.clone()));
            }
            self.step(prover, last).await?;
        }
        prover.passed.retain(|(version, _)| *version >= last);
        let passed = prover.passed.front().filter(|(version, _)| *version == last);
        Ok(Some(passed.map_or(&prover.anchor, |(_, anchor)| anchor).clone()))
    }

    /// The anchor at a pinned version that has been folded. Little is read, whatever the database's size.
    pub(crate) async fn anchor_for_fork(self, commit: &Commit) -> Result<Option<Anchor>, Error> {
        let Some(digest) = self.0.versions.summary(commit.version).await?.digest() else { return Ok(None) };
        let Manifest { anchor, folded, .. } = Manifest::clone(&self.0.manifest());
        if let Some(Anchor { content: Content::Known(mut content), .. }) = anchor
            && let Some(changed) = self.0.versions.changed(commit.version, folded.version).await?
            && changed.len() * commit.shape.page_size.bytes() as u64 <= SMALL_BYTES
            && self.0.versions.rehash(&mut content, &changed, &folded, commit).await.is_ok()
        {
            return Ok(Some(Anchor { digest, content: Content::Known(content) }));
        }
        Ok(Some(Anchor::due(digest)))
    }

    /// Whether [`start_chain`](Self::start_chain) has work to do.
    pub(crate) fn needs_chain(self) -> bool {
        match &self.0.manifest().anchor {
            Some(anchor) => matches!(anchor.content, Content::Lost),
            None => (self.0.archive.options.may_prove)(),
        }
    }

    /// Starts the chain of a small database from an earlier release, so that its next commit has digests.
    pub(crate) async fn start_chain_if_small(self) -> Result<(), Error> {
        let is_due = || {
            let manifest = self.0.manifest();
            manifest.anchor.is_none() && manifest.folded.shape.file_size() <= SMALL_BYTES
        };
        if is_due() && self.needs_chain() {
            let _folding = self.0.maintenance.folding.lock().await;
            drop(self.0.settled().await?);
            if is_due() {
                Box::pin(self.set_anchor(Content::Due)).await?;
            }
        }
        Ok(())
    }

    /// Reads the whole database, and starts the chain or takes it up again. Folds go on meanwhile, and wait only
    /// while the pages of the last few are read.
    pub(crate) async fn start_chain(self) -> Result<(), Error> {
        let _permit = self.0.archive.cell(self.0.whereabouts().cell()).scans.acquire().await;
        let mut at = self.0.manifest().folded;
        let _pin = self.0.versions.pin(at.version)?;
        let mut content = self.0.versions.hash_whole(&at).await?;
        self.catch_up(&mut content, &mut at).await?;
        let _folding = self.0.maintenance.folding.lock().await;
        drop(self.0.settled().await?);
        self.catch_up(&mut content, &mut at).await?;
        if self.needs_chain() { self.set_anchor(Content::Known(content)).await } else { Ok(()) }
    }

    async fn catch_up(self, content: &mut ContentHash, at: &mut Commit) -> Result<(), Error> {
        let folded = self.0.manifest().folded;
        let changed = self.0.versions.changed(at.version, folded.version).await?;
        let changed = changed.ok_or_else(|| self.0.versions.no_such_version(at.version))?;
        self.0.versions.rehash(content, &changed, &std::mem::replace(at, folded), &folded).await
    }

    /// The caller keeps fold from running. No digest is shown before its anchor is durable, or the next owner
    /// might start the chain elsewhere.
    async fn set_anchor(self, content: Content) -> Result<(), Error> {
        let mut prover = self.0.prover.lock().await;
        let digest = self.0.manifest().anchor.as_ref().map_or(ORIGIN, |anchor| anchor.digest);
        *prover = None;
        self.0.publish(|manifest| manifest.anchor = Some(Anchor { digest, content })).await?;
        *prover = Prover::after(&self.0.manifest());
        Ok(())
    }

    async fn step(self, prover: &mut Prover, to: Version) -> Result<(), Error> {
        match prover.step(&self.0.versions, to, Some(&self.0.replaced)).await {
            // Fold must go on, or the damage would stop every commit.
            Err(error @ Error::Damaged(_)) => {
                tracing::error!(database = %self.0.id, %error, "commits get no digests until the damage is gone");
                prover.lose_content();
                Ok(())
            }
            outcome => outcome.inspect_err(|_| self.0.replaced.note_outage()),
        }
    }
}

impl Follower {
    /// Gives the commits that it has read their digests, so that a takeover need not hash all since the last fold. It leaves
    /// to the owner a chain that needs the whole database read. It may be cancelled at any point.
    pub async fn prove(&mut self) -> Result<(), Error> {
        let Some(versions) = self.versions().cloned() else { return Ok(()) };
        self.prover = Prover::resume(self.prover.take(), &versions.state.read());
        match &mut self.prover {
            Some(prover) if matches!(prover.anchor.content, Content::Known(_)) => {
                let head = versions.head().version;
                while prover.version < head {
                    prover.step(&versions, head, None).await?;
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }
}

impl Versions {
    /// For a takeover. Folded commits linger in a relay's memtable even if it has not hashed them, and no prover goes back to
    /// them. There they would hide the digests that their layers have.
    pub(crate) fn forget_folded_unless_proved(&self) {
        let mut state = self.state.write();
        let folded = state.manifest.folded.version;
        if state.memtable.commits(Version(0), folded).any(|each| each.proof.get().is_none()) {
            let forgotten = state.memtable.drain_through(folded);
            self.publish(&state);
            tokio::spawn(offload(move || drop(forgotten)));
        }
    }

    /// Gives commits their proofs, and returns the last digest.
    fn link(&self, mut digest: Digest, commits: &[(Commit, Author)], contents: Vec<Digest>) -> Digest {
        let link = |((commit, author), content): (&(Commit, Author), Digest)| {
            let proof = Proof { previous: digest, content };
            digest = proof.digest(commit.version, commit.time, author);
            proof
        };
        let proofs: Vec<_> = commits.iter().zip(contents).map(link).collect();
        let (first, last) = (commits[0].0.version, commits[commits.len() - 1].0.version);
        for metadata in self.state.read().memtable.commits(Version(first.0 - 1), last) {
            // Versions leap at a recovery, and a follower's first commits may have left the memtable.
            let proof = proofs[commits.partition_point(|(each, _)| each.version < metadata.commit.version)];
            assert_eq!(*metadata.proof.get_or_init(|| proof), proof, "a digest never changes");
        }
        digest
    }

    /// `None` if the content hash is lost.
    async fn hash_round(
        &self,
        prover: &Prover,
        commits: &[(Commit, Author)],
        changes: Changes,
        replaced: Option<&Replaced>,
    ) -> Result<Option<Hashed>, Error> {
        let known = match &prover.anchor.content {
            Content::Known(content) => Some(content),
            Content::Due => None,
            Content::Lost => return Ok(None),
        };
        let before = self.commit(prover.version).await?;
        let mut content = match known {
            Some(content) => content.clone(),
            None => Box::pin(self.hash_whole(&before)).await?,
        };
        let commits: Vec<_> = commits.iter().map(|(commit, _)| *commit).collect();
        match changes {
            Changes::Small(changes) => {
                let pages = self.contents_before(&before, &changes, replaced).await?;
                let bytes = changes.iter().map(Vec::len).sum::<usize>() * before.shape.page_size.bytes();
                let work = move || hash_revisions(content, pages, commits.into_iter().zip(changes));
                if bytes <= INLINE_BYTES { work() } else { offload(work).await? }.map(Some)
            }
            Changes::Large { mut touched, staged } => {
                // Pages of another size were not taken out as they were staged.
                let is_complete =
                    before.shape.page_count == 0 || before.shape.page_size == commits[0].shape.page_size;
                if let Some(staged) = staged.filter(|_| is_complete)
                    && let Some(change) = &staged.content_change
                {
                    content.add(change);
                    touched -= staged.pages();
                }
                Box::pin(self.rehash(&mut content, &touched, &before, &commits[0])).await?;
                let digests = vec![content.digest(&commits[0].shape)];
                Ok(Some(Hashed { content, digests, pages: Vec::new() }))
            }
        }
    }

    /// What the pages that a round changes held before it.
    async fn contents_before(
        &self,
        before: &Commit,
        changes: &[Vec<(PageNo, Revision)>],
        replaced: Option<&Replaced>,
    ) -> Result<Vec<(PageNo, Page)>, Error> {
        let free = self.free_pages(before.version).await?;
        let mut pages: Vec<_> = changes.iter().flatten().map(|(page, _)| *page).collect();
        pages.retain(|page| page.0 <= before.shape.page_count && !free.contains(page.0));
        // While this is held, a commit that takes or frees a page has to copy the set.
        drop(free);
        pages.sort_unstable();
        pages.dedup();
        let mut found = replaced.map(|it| it.find(&mut pages, before.version)).unwrap_or_default();
        let reads = pages.chunks(PAGES_OF_A_READ).map(|part| self.read_many(part, before.version));
        let stored = try_join_all(Vec::from_iter(reads)).await?.into_iter().flatten();
        found.extend(pages.iter().zip(stored).filter_map(|(page, stored)| Some((*page, stored?.page))));
        Ok(found)
    }

    async fn hash_whole(&self, commit: &Commit) -> Result<ContentHash, Error> {
        Ok(self.hash(&self.archive.packs, self.used_above(0, commit).await?.into_iter(), commit).await?.1)
    }

    /// Turns the hash of one version into that of another, which differs from it only in `pages`.
    async fn rehash(
        &self,
        content: &mut ContentHash,
        pages: &PageSet,
        from: &Commit,
        to: &Commit,
    ) -> Result<(), Error> {
        let hash = async |commit: &Commit| {
            let pages = self.used_above(0, commit).await? & pages;
            Ok::<_, Error>(self.hash(&self.archive.packs, pages.into_iter(), commit).await?.1)
        };
        content.remove(&hash(from).await?);
        content.add(&hash(to).await?);
        Ok(())
    }
}

/// Applies commits to `pages`, and follows them with the content hash. Each page version is hashed once.
fn hash_revisions(
    mut content: ContentHash,
    pages: Vec<(PageNo, Page)>,
    commits: impl Iterator<Item = (Commit, Vec<(PageNo, Revision)>)>,
) -> Result<Hashed, Error> {
    let hashed = |number, page: Page| (ContentHash::of_page(number, &page), page);
    let mut pages: HashMap<_, _> =
        pages.into_iter().map(|(number, page)| (number, hashed(number, page))).collect();
    let mut digests = Vec::new();
    for (commit, revisions) in commits {
        give_way();
        for (number, revision) in revisions {
            let old = pages.remove(&number).inspect(|(hash, _)| content.remove(hash));
            let new = match (revision, old) {
                (Revision::Free, _) => continue,
                (Revision::Image(page), _) => hashed(number, page),
                (Revision::Delta(delta), Some((_, old))) => hashed(number, delta.apply(&old)?),
                (Revision::Delta(_), None) => {
                    return Err(Error::Damaged(format!("page {number} has a delta of nothing")));
                }
            };
            content.add(&new.0);
            pages.insert(number, new);
        }
        digests.push(content.digest(&commit.shape));
    }
    Ok(Hashed {
        content,
        digests,
        pages: pages.into_iter().map(|(number, (_, page))| (number, page)).collect(),
    })
}
