//! The chain of digests.
//!
//! A version's digests are a function of what has been logged, so any owner arrives at the same ones, and no
//! commit waits for them. The *prover* follows the memtable a moment behind the head. Fold waits for it, stores the
//! digests beside the commits, and puts the *anchor* in the manifest, from which the next owner goes on. A follower has
//! a prover too, and brings it along when it takes over.

use std::collections::{HashMap, VecDeque};

use pagefold_format::proof::{ContentHash, Digest, ORIGIN, Proof};
use pagefold_format::{Author, Page, PageNo, PageSet, Version};
use serde::{Deserialize, Serialize};

use crate::manifest::Manifest;
use crate::memtable::Segment;
use crate::offload::offload;
use crate::revision::Revision;
use crate::spare_time::give_way;
use crate::state::State;
use crate::{Commit, Error, Follower, History, Staged, Versions};

/// A fold or a fork may wait for this much to be read and hashed.
const SMALL_BYTES: u64 = 64 << 20;
/// The pages of one round. They are gathered under the history's lock, and held in memory twice.
const ROUND_PAGES: u32 = 512;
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

    /// How much must be read before the next commit is hashed, if this is of a file of that size. `None` if the hash is lost.
    pub fn bytes_to_read(&self, file_size: u64) -> Option<u64> {
        match self.content {
            Content::Known(_) => Some(0),
            Content::Due => Some(file_size),
            Content::Lost => None,
        }
    }

    /// Gives the commits after the version that this is of their digests, and returns the anchor at the `last`.
    pub async fn extend(self, versions: &Versions, version: Version, last: Version) -> Result<Self, Error> {
        let mut prover = Prover { version, anchor: self, passed: VecDeque::new() };
        prover.advance(versions, last).await.map(|()| prover.anchor)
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

    /// It may be cancelled, or fail, at any point: it changes only at the end of a round.
    async fn advance(&mut self, versions: &Versions, to: Version) -> Result<(), Error> {
        while self.version < to {
            let round = versions.state.read().round(self.version, to);
            let Round { starts_segment, commits, changes } = round
                .ok_or_else(|| Error::Unavailable("the commits to be hashed have been folded".into()))?;
            if starts_segment && self.passed.back().is_none_or(|(version, _)| *version < self.version) {
                self.passed.push_back((self.version, self.anchor.clone()));
            }
            if let Some((content, digests)) = versions.hash_round(self, &commits, changes).await? {
                let digest = versions.link(self.anchor.digest, &commits, digests);
                self.anchor = Anchor { digest, content: Content::Known(content) };
            }
            self.version = commits[commits.len() - 1].0.version;
            tokio::task::yield_now().await;
        }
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
        let (mut commits, mut changes, mut room) = (Vec::new(), Vec::new(), ROUND_PAGES);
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
        match &mut *self.0.prover.lock().await {
            Some(prover) => self.advance(prover, version.min(self.0.head().version)).await,
            None => Ok(()),
        }
    }

    /// The anchor at the end of the oldest segment that is not folded.
    pub(crate) async fn anchor_for_fold(self, last: Version) -> Result<Option<Anchor>, Error> {
        let mut prover = self.0.prover.lock().await;
        // The write that started the chain may have been settled by someone other than its maker.
        *prover = prover.take().or_else(|| Prover::after(&self.0.manifest()));
        let Some(prover) = &mut *prover else { return Ok(None) };
        self.advance(prover, last).await?;
        prover.passed.retain(|(version, _)| *version >= last);
        let passed = prover.passed.front().filter(|(version, _)| *version == last);
        Ok(Some(passed.map_or(&prover.anchor, |(_, anchor)| anchor).clone()))
    }

    /// Takes the digests that a relay has computed for the oldest segment that is not folded, between two anchors.
    pub(crate) async fn adopt_digests(
        self,
        segment: &Segment,
        start: &Anchor,
        contents: Vec<Digest>,
        end: &Anchor,
    ) {
        let mut prover = self.0.prover.lock().await;
        let mut digest = start.digest;
        for (metadata, content) in segment.commits.iter().zip(contents) {
            let proof = Proof { previous: digest, content };
            assert_eq!(*metadata.proof.get_or_init(|| proof), proof, "a digest never changes");
            digest = proof.digest(metadata.commit.version, metadata.commit.time, &metadata.author);
        }
        assert_eq!(digest, end.digest, "a relay has the same commits");
        let version = segment.last().expect("no segment is empty").version;
        match &mut *prover {
            Some(prover) if prover.version > version => {
                prover.passed.retain(|(passed, _)| *passed >= version)
            }
            prover => *prover = Some(Prover { version, anchor: end.clone(), passed: VecDeque::new() }),
        }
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

    async fn advance(self, prover: &mut Prover, to: Version) -> Result<(), Error> {
        loop {
            match prover.advance(&self.0.versions, to).await {
                // Fold must go on, or the damage would stop every commit.
                Err(error @ Error::Damaged(_)) => {
                    tracing::error!(database = %self.0.id, %error, "commits get no digests until the damage is gone");
                    prover.lose_content();
                }
                outcome => return outcome,
            }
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
                prover.advance(&versions, versions.head().version).await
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

    /// The content hash after a round, and each of its commits' content digest. `None` if the hash is lost.
    async fn hash_round(
        &self,
        prover: &Prover,
        commits: &[(Commit, Author)],
        changes: Changes,
    ) -> Result<Option<(ContentHash, Vec<Digest>)>, Error> {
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
                let pages = self.replaced(&before, &changes).await?;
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
                let digest = content.digest(&commits[0].shape);
                Ok(Some((content, vec![digest])))
            }
        }
    }

    /// What the pages that a round changes held before it. They have just been superseded, and so are cached.
    async fn replaced(
        &self,
        before: &Commit,
        changes: &[Vec<(PageNo, Revision)>],
    ) -> Result<Vec<(PageNo, Page)>, Error> {
        let free = self.free_pages(before.version).await?;
        let mut pages: Vec<_> = changes.iter().flatten().map(|(page, _)| *page).collect();
        pages.retain(|page| page.0 <= before.shape.page_count && !free.contains(page.0));
        // While this is held, a commit that takes or frees a page has to copy the set.
        drop(free);
        pages.sort_unstable();
        pages.dedup();
        let stored = self.read_many(&pages, before.version).await?;
        Ok(pages.into_iter().zip(stored).filter_map(|(page, stored)| Some((page, stored?.page))).collect())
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
) -> Result<(ContentHash, Vec<Digest>), Error> {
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
    Ok((content, digests))
}
