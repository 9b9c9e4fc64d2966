//! Whether a checkpoint from outside gives the answers that a stored one does.
//!
//! Its author may have made every byte of it, and hashes that fit. So its layers are taken on trust only if they are the
//! stored ones themselves. Copies are compared byte by byte, and layers that were merged in another way revision by
//! revision. What the stored checkpoint has lost to damage cannot be compared.

use std::collections::hash_map::Entry::{Occupied, Vacant};
use std::collections::{BTreeSet, HashMap};
use std::slice;
use std::sync::Arc;

use pagefold_format::{PageNo, PageSet, Shape, Timestamp, Version, pages_above};
use pagefold_store::PackStore;

use super::transfer::are_copies;
use crate::commits::{block_with_last, free_in_layers, visit_layer};
use crate::error::unless_damaged;
use crate::images::Source;
use crate::layer::{Checker, Entry, Kind, Layer, Packs, Scan, since_base};
use crate::manifest::Manifest;
use crate::read::{BATCH_BYTES, VERIFY_CACHE_BYTES};
use crate::record::CommitMetadata;
use crate::revision::{Chain, Revision};
use crate::{Commit, Error, Gap};

/// Whether `offered` says what `stored` does of the versions up to `last`. Both have their packs in `store`.
pub(super) async fn agrees(
    store: Arc<dyn PackStore>,
    offered: &Manifest,
    stored: &Manifest,
    last: Version,
) -> Result<bool, Error> {
    let last = match stored.layers.iter().rfind(|layer| layer.first <= last) {
        Some(layer) if last < stored.folded.version => {
            unless_damaged(Checker::commit(&*store, layer, last).await)?
        }
        _ => None,
    };
    let last = last.unwrap_or(stored.folded);
    if !has_true_ends(offered, stored, &last) || !has_true_gaps(offered, stored, &last) {
        return Ok(false);
    }
    let (offered, stored) = (up_to(offered, &last), up_to(stored, &last));
    if offered.layers.iter().map(outline).eq(stored.layers.iter().map(outline)) {
        return are_copies(&*store, &offered.layers, &stored.layers).await;
    }
    let packs = Packs::new(store, None, VERIFY_CACHE_BYTES);
    for layers in stored.layers.chunk_by(Layer::is_continued_by) {
        let run = Run::new(&packs, &offered, &stored, layers);
        if unless_damaged(run.agrees().await)? != Some(true) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn up_to(manifest: &Manifest, last: &Commit) -> Manifest {
    let mut clipped = manifest.clone();
    clipped.clip_layers(last);
    clipped
}

/// All of a layer but its name.
fn outline(layer: &Layer) -> impl PartialEq + use<> {
    (
        layer.kind,
        layer.first,
        layer.first_time,
        layer.last,
        layer.last_time,
        layer.bytes,
        layer.root,
        layer.cut.clone(),
        layer.inline.clone(),
    )
}

/// Whether the commits that `offered` has copies of are true, and all that it has after `last` is later in time too.
fn has_true_ends(offered: &Manifest, stored: &Manifest, last: &Commit) -> bool {
    let (oldest, newest) = (offered.gc_horizon, offered.folded);
    let is_later = |version: Version, time: Timestamp| version > last.version && time > last.time;
    (oldest == stored.gc_horizon || oldest.version < stored.gc_horizon.version)
        && (newest == *last || is_later(newest.version, newest.time))
        && offered.layers.iter().all(|it| it.first <= last.version || is_later(it.first, it.first_time))
}

/// Whether `offered` calls no time lost that `stored` answers for, and keeps the gaps that it has no commits for.
fn has_true_gaps(offered: &Manifest, stored: &Manifest, last: &Commit) -> bool {
    let (ours, theirs) = (&offered.extras.gaps, &stored.extras.gaps);
    let is_outside = |gap: &Gap| gap.resumed <= stored.gc_horizon.time || gap.through >= last.time;
    let is_inside = |gap: &Gap, other: &Gap| other.through <= gap.through && gap.resumed <= other.resumed;
    let is_known = |gap: &Gap| {
        let next = gap.after.next();
        ours.iter().any(|it| (it.after, it.resumed) == (gap.after, gap.resumed))
            || (!gap.is_recovery() && offered.layers.iter().any(|it| (it.first..=it.last).contains(&next)))
    };
    ours.iter().all(|gap| is_outside(gap) || theirs.iter().any(|other| is_inside(gap, other)))
        && theirs
            .iter()
            .filter(|gap| (stored.gc_horizon.version..last.version).contains(&gap.after))
            .all(is_known)
}

/// The versions from one of the stored bases, or from the creation, up to the next base.
struct Run<'a> {
    packs: &'a Packs,
    /// These have only the layers that the run needs.
    offered: Manifest,
    stored: Manifest,
    first: Version,
    last: Version,
}

impl<'a> Run<'a> {
    fn new(packs: &'a Packs, offered: &Manifest, stored: &Manifest, layers: &[Layer]) -> Self {
        let first =
            if matches!(layers[0].kind, Kind::Base | Kind::Part) { layers[0].first } else { Version(0) };
        let last = layers[layers.len() - 1].last;
        let mut offered = Manifest { layers: since_base(&offered.layers, first).to_vec(), ..offered.clone() };
        offered.clip_layers(&Commit { version: last, time: Timestamp(u64::MAX), ..Commit::default() });
        Self { packs, offered, stored: Manifest { layers: layers.to_vec(), ..stored.clone() }, first, last }
    }

    /// It fails if one of the offered layers is damaged.
    async fn agrees(&self) -> Result<bool, Error> {
        for layer in &self.offered.layers {
            if matches!(layer.kind, Kind::Base | Kind::Part) && layer.first > self.stored.layers[0].first {
                return Ok(false);
            }
            // Or a lookup might not find what a scan does.
            self.packs.check_indexes(layer).await?;
        }
        Ok(self.has_same_commits().await?
            && self.has_same_revisions().await?
            && self.has_same_images().await?)
    }

    /// A scan leaves out fresh and carried images, so each is read at a version that goes by it.
    async fn has_same_images(&self) -> Result<bool, Error> {
        for layer in self.offered.layers.iter().filter(|it| it.kind != Kind::Staged) {
            let pages = &self.packs.root(layer).await?.pages;
            if !self.has_same_pages(pages, layer.last.max(self.first)).await? {
                return Ok(false);
            }
            if layer.kind == Kind::Full && layer.first >= self.first {
                let first = Checker::commit(&*self.packs.store, layer, layer.first).await?;
                if !self.has_same_pages(&pages_above(0, first.shape.page_count), layer.first).await? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    async fn has_same_pages(&self, pages: &PageSet, version: Version) -> Result<bool, Error> {
        let Some((block, count @ 1..)) =
            block_with_last(self.packs, &self.offered, &|it, _| it <= version).await?
        else {
            return Ok(false);
        };
        let Shape { page_count, page_size, .. } = block.commits[count - 1].commit.shape;
        let pages: Vec<_> = pages.range(..=page_count).map(PageNo).collect();
        let mut batches: Vec<_> = pages.chunks(BATCH_BYTES / page_size.bytes()).collect();
        while let Some(batch) = batches.pop() {
            let [offered, stored] =
                [&self.offered, &self.stored].map(|it| Source::Layers(self.packs, &it.layers));
            match unless_damaged(stored.read(batch, version).await)? {
                Some(stored) if stored != offered.read(batch, version).await? => return Ok(false),
                None if batch.len() > 1 => batches.extend(batch.chunks(batch.len().div_ceil(2))),
                _ => {}
            }
        }
        Ok(true)
    }

    /// Compares them a stretch at a time, in which neither side goes on to another block.
    async fn has_same_commits(&self) -> Result<bool, Error> {
        let mut starts = BTreeSet::from([self.first, self.last.next()]);
        for layer in self.offered.layers.iter().chain(&self.stored.layers) {
            let root = unless_damaged(self.packs.root(layer).await)?.unwrap_or_default();
            let firsts = root.commits.iter().map(|(first, ..)| *first).chain([layer.first]);
            starts.extend(firsts.filter(|first| (self.first..=layer.last).contains(first)));
        }
        for (from, until) in starts.iter().zip(starts.iter().skip(1)) {
            let Some(stored) = unless_damaged(self.commits(&self.stored, *from, *until).await)? else {
                continue;
            };
            let offered = self.commits(&self.offered, *from, *until).await?;
            if offered.len() != stored.len() || !offered.iter().zip(&stored).all(|(a, b)| self.are_same(a, b))
            {
                return Ok(false);
            }
            if let Some(each) = stored.first() {
                let free = |manifest| free_in_layers(self.packs, manifest, each.commit.version);
                if free(&self.offered).await? != free(&self.stored).await? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    async fn commits(
        &self,
        of: &Manifest,
        from: Version,
        until: Version,
    ) -> Result<Vec<CommitMetadata>, Error> {
        let [after, to] = [from, until].map(|it| Version(it.0.saturating_sub(1)));
        let mut commits = Vec::new();
        for layer in &of.layers {
            visit_layer(self.packs, layer, after, to, |each| commits.push(each.clone())).await?;
        }
        Ok(commits)
    }

    fn are_same(&self, one: &CommitMetadata, other: &CommitMetadata) -> bool {
        // A base does not say what its commit changed.
        let is_base = one.commit.version == self.first;
        (one.commit, &one.author, &one.proof) == (other.commit, &other.author, &other.proof)
            && (is_base || (&one.touched, &one.flipped) == (&other.touched, &other.flipped))
    }

    async fn has_same_revisions(&self) -> Result<bool, Error> {
        let base = self.commits(&self.offered, self.first, self.first.next()).await?.pop();
        let mut offered = Flattened {
            scan: Scan::new(self.packs, &self.offered.layers),
            base: base.map(|it| it.commit).unwrap_or_default(),
            ahead: None,
        };
        // It has older revisions too while it is being collected.
        let mut stored = Flattened {
            scan: Scan::around_damage(self.packs, &self.stored.layers),
            base: offered.base,
            ahead: None,
        };
        let (mut expected, mut lost) = (stored.next().await?, HashMap::<_, Option<PageSet>>::new());
        while let Some(entry) = offered.next().await? {
            if expected.as_ref() == Some(&entry) {
                // A page that was lost can be read again from here on.
                for pages in lost.values_mut().flatten() {
                    pages.remove(entry.0.0.0);
                }
                expected = stored.next().await?;
            } else if !self.may_have_lost(entry.0, &mut lost).await? {
                return Ok(false);
            }
        }
        Ok(expected.is_none())
    }

    /// Whether a stored layer with this version cannot be read at this page. `lost` has such pages, by layer's index.
    async fn may_have_lost(
        &self,
        (page, version): (PageNo, Version),
        lost: &mut HashMap<usize, Option<PageSet>>,
    ) -> Result<bool, Error> {
        let version = version.max(self.first);
        let has_it = |(_, layer): &(usize, &Layer)| {
            (layer.first..=layer.last).contains(&version) && layer.cut.pages.contains(&page.0)
        };
        for (at, layer) in self.stored.layers.iter().enumerate().filter(has_it) {
            let pages = match lost.entry(at) {
                Occupied(known) => known.into_mut(),
                Vacant(place) => place.insert(self.pages_lost_whole(layer).await?),
            };
            let Some(pages) = pages else { return Ok(true) };
            let mut chain = [(page, Chain::default())];
            let read = self.packs.complete(slice::from_ref(layer), version, &mut chain);
            if pages.contains(page.0) || unless_damaged(read.await)?.is_none() {
                pages.insert(page.0);
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Pages that a layer can't be read at in any version, unless it is not even known which it has. To look up
    /// each would take a request.
    async fn pages_lost_whole(&self, layer: &Layer) -> Result<Option<PageSet>, Error> {
        let Some(root) = unless_damaged(self.packs.root(layer).await)? else { return Ok(None) };
        // What has been clipped is not lost.
        let (mut pages, whole) = (root.pages.clone(), [Layer { last: Version(u64::MAX), ..layer.clone() }]);
        let mut scan = Scan::around_damage(self.packs, &whole);
        while let Some(((page, _), _)) = scan.next().await? {
            pages.remove(page.0);
        }
        // The first of a stretch may begin a block, and can then be read as it was before its first revision here.
        let pairs = root.pages.iter().zip(root.pages.iter().skip(1));
        let lost = pairs.filter(|(before, page)| pages.contains(*before) && pages.contains(*page));
        Ok(Some(lost.map(|(_, page)| page).collect()))
    }
}

/// A scan that gives what it would if its layers had been flattened into a base of this commit.
struct Flattened<'a> {
    scan: Scan<'a>,
    base: Commit,
    /// The entry that ended a page's older revisions.
    ahead: Option<Entry>,
}

impl Flattened<'_> {
    async fn next(&mut self) -> Result<Option<Entry>, Error> {
        while let Some(entry) = self.take().await? {
            let ((page, version), _) = entry;
            if version > self.base.version {
                return Ok(Some(entry));
            }
            self.ahead = Some(entry);
            if let Some(image) = self.image_of(page).await? {
                return Ok(Some(image));
            }
        }
        Ok(None)
    }

    /// Takes a page's revisions up to the base, and returns what they add up to.
    async fn image_of(&mut self, page: PageNo) -> Result<Option<Entry>, Error> {
        let mut revisions = Vec::new();
        while let Some(entry) = self.take().await? {
            let ((of, version), revision) = &entry;
            if *of != page || *version > self.base.version {
                self.ahead = Some(entry);
                break;
            } else if revision.stands_alone() {
                revisions.clear();
            }
            revisions.push((*version, entry.1));
        }
        let mut chain = Chain::default();
        chain.extend(revisions.into_iter().rev().filter(|_| page.0 <= self.base.shape.page_count));
        Ok(chain.build()?.map(|built| ((page, built.stored.written), Revision::Image(built.stored.page))))
    }

    async fn take(&mut self) -> Result<Option<Entry>, Error> {
        match self.ahead.take() {
            Some(entry) => Ok(Some(entry)),
            None => self.scan.next().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use pagefold_format::{DatabaseId, Epoch};
    use pagefold_store::Objects;

    use super::*;
    use crate::layer::{Blocking, LayerId, LayerWriter};

    /// Versions 1 to 4, each of which writes page 2.
    struct Parts {
        revisions: Vec<Entry>,
        commits: Vec<CommitMetadata>,
        free: PageSet,
    }

    fn commit(version: u64) -> Commit {
        let shape = Shape { page_count: 3, ..Shape::default() };
        Commit { version: Version(version), time: Timestamp(10 * version), shape, ..Commit::default() }
    }

    fn image(page: u32, version: u64, byte: u8) -> Entry {
        ((PageNo(page), Version(version)), Revision::Image(vec![byte; 512].into()))
    }

    fn parts() -> Parts {
        Parts {
            revisions: (1..=4).map(|it| image(2, it, it as u8)).collect(),
            commits: (1..=4).map(|it| CommitMetadata { commit: commit(it), ..Default::default() }).collect(),
            free: PageSet::new(),
        }
    }

    async fn layer(packs: &Arc<Packs>, parts: &Parts, versions: RangeInclusive<u64>) -> Layer {
        let id = LayerId { home: DatabaseId(1), epoch: Epoch(1), serial: fastrand::u64(..), host: None };
        let mut writer = LayerWriter::apart(packs.clone(), id, Blocking::Current);
        for (key, revision) in parts.revisions.iter().filter(|(key, _)| versions.contains(&key.1.0)) {
            writer.push(*key, revision).await.unwrap();
        }
        let mut commits = parts.commits.clone();
        commits.retain(|it| versions.contains(&it.commit.version.0));
        writer.push_commits(&parts.free, &commits).await.unwrap();
        let (mut layer, _) = writer.finish(Kind::Changes).await.unwrap();
        layer.date(&commit(*versions.start()), &commit(*versions.end()));
        layer
    }

    fn manifest(layers: Vec<Layer>) -> Manifest {
        Manifest { layers, folded: commit(4), ..Manifest::new(Timestamp(1)) }
    }

    /// A store, and a manifest with two layers in it.
    async fn stored() -> (Arc<Packs>, Manifest) {
        let packs = Arc::new(Packs::new(Arc::new(Objects::memory()), None, 1 << 20));
        let layers = vec![layer(&packs, &parts(), 1..=2).await, layer(&packs, &parts(), 3..=4).await];
        (packs, manifest(layers))
    }

    async fn damage(packs: &Packs, layer: &Layer, at: usize) {
        let name = layer.id.pack_name(0);
        let mut pack = packs.store.get(&name).await.unwrap().to_vec();
        pack[at] ^= 1;
        packs.store.delete(&name).await.unwrap();
        packs.store.put(&name, pack.into()).await.unwrap();
    }

    async fn is_taken(packs: &Packs, offered: &Manifest, stored: &Manifest) -> bool {
        assert!(offered.is_ordered());
        agrees(packs.store.clone(), offered, stored, Version(4)).await.unwrap()
    }

    #[tokio::test]
    async fn a_merged_layer_is_taken_only_with_the_same_pages_and_commits_although_its_hashes_are_right() {
        let (packs, stored) = stored().await;
        let merged = async |parts| manifest(vec![layer(&packs, &parts, 1..=4).await]);
        assert!(is_taken(&packs, &merged(parts()).await, &stored).await);
        let forgeries: [fn(&mut Parts); 7] = [
            |it| it.revisions[2] = image(2, 3, 9),
            |it| drop(it.revisions.remove(2)),
            |it| drop(it.revisions.pop()),
            |it| it.revisions.push(image(3, 3, 9)),
            |it| it.commits[2].commit.time.0 += 1,
            |it| drop(it.commits.remove(2)),
            |it| _ = it.free.insert(2),
        ];
        for (number, forge) in forgeries.into_iter().enumerate() {
            let mut parts = parts();
            forge(&mut parts);
            assert!(!is_taken(&packs, &merged(parts).await, &stored).await, "forgery {number}");
        }
    }

    #[tokio::test]
    async fn the_stored_layers_are_not_taken_with_another_among_them_or_with_false_times() {
        let (packs, stored) = stored().await;
        assert!(is_taken(&packs, &stored, &stored).await);
        let extra = Parts { revisions: vec![image(3, 2, 9)], commits: Vec::new(), ..parts() };
        let extra = layer(&packs, &extra, 2..=2).await;
        let gap =
            Gap { after: Version(4), through: Timestamp(1), resumes: Version(5), resumed: Timestamp(50) };
        let forgeries: [&dyn Fn(&mut Manifest); 4] = [
            &|it| it.layers.insert(1, extra.clone()),
            &|it| it.extras.gaps.push(gap),
            &|it| it.gc_horizon.time = Timestamp(10),
            &|it| it.folded.version = Version(5),
        ];
        for (number, forge) in forgeries.into_iter().enumerate() {
            let mut offered = stored.clone();
            forge(&mut offered);
            assert!(!is_taken(&packs, &offered, &stored).await, "forgery {number}");
        }
    }

    #[tokio::test]
    async fn a_damaged_layer_excuses_no_difference_in_another() {
        let (packs, stored) = stored().await;
        packs.delete(&stored.layers[0].id.pack_name(0)).await.unwrap();
        let mut parts = parts();
        assert!(is_taken(&packs, &manifest(vec![layer(&packs, &parts, 1..=4).await]), &stored).await);
        parts.revisions.push(image(3, 3, 9));
        assert!(!is_taken(&packs, &manifest(vec![layer(&packs, &parts, 1..=4).await]), &stored).await);
    }

    #[tokio::test]
    async fn nor_does_a_damaged_block_excuse_one_in_a_page_that_can_be_read() {
        let packs = Arc::new(Packs::new(Arc::new(Objects::memory()), None, 1 << 20));
        let mut rng = fastrand::Rng::with_seed(1);
        let mut noise = || Revision::Image((0..4096).map(|_| rng.u8(..)).collect());
        let mut parts = parts();
        parts.revisions.extend((4..200).map(|page| ((PageNo(page), Version(1)), noise())));
        let stored = manifest(vec![layer(&packs, &parts, 1..=2).await, layer(&packs, &parts, 3..=4).await]);
        damage(&packs, &stored.layers[0], 400_000).await;

        let honest = parts.revisions.clone();
        assert!(is_taken(&packs, &manifest(vec![layer(&packs, &parts, 1..=4).await]), &stored).await);
        for (at, forged) in [(4, image(3, 2, 9)), (5, image(4, 2, 9))] {
            parts.revisions.clone_from(&honest);
            parts.revisions.insert(at, forged);
            assert!(!is_taken(&packs, &manifest(vec![layer(&packs, &parts, 1..=4).await]), &stored).await);
        }
    }

    #[tokio::test]
    async fn nor_in_the_versions_of_its_own_pages_that_can_be_read() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut large = |page, version| {
            ((PageNo(page), Version(version)), Revision::Image((0..65536).map(|_| rng.u8(..)).collect()))
        };
        // Page 4 is whole, and the next block is damaged. The forgery comes before it, or after a later image.
        let cases = [(vec![large(5, 3)], image(5, 2, 9)), (vec![large(5, 1), large(5, 2)], image(5, 4, 9))];
        for (revisions, forged) in cases {
            let packs = Arc::new(Packs::new(Arc::new(Objects::memory()), None, 1 << 20));
            let mut parts = parts();
            parts.revisions.extend([large(4, 1)].into_iter().chain(revisions));
            let stored = manifest(vec![layer(&packs, &parts, 1..=4).await]);
            damage(&packs, &stored.layers[0], 100_000).await;
            let ((page, version), mut chain) = (forged.0, [(forged.0.0, Chain::default())]);
            assert!(packs.complete(&stored.layers, version, &mut chain).await.is_ok(), "{page} is lost");
            let split = async |parts: &Parts| {
                manifest(vec![layer(&packs, parts, 1..=2).await, layer(&packs, parts, 3..=4).await])
            };
            assert!(is_taken(&packs, &split(&parts).await, &stored).await);
            parts.revisions.push(forged.clone());
            parts.revisions.sort_by_key(|(key, _)| *key);
            assert!(!is_taken(&packs, &split(&parts).await, &stored).await, "{:?}", forged.0);
        }
    }
}
