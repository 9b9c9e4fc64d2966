//! Checking that a layer's indexes are true to what it holds.
//!
//! Hashes show damage, but whoever forges a layer can mend them. Digests cover the commits and their pages, and not
//! the indexes that lead there. A false index could make one lookup find what no other does, such as a page that is
//! wrong at a single version. In a layer that passes this check, every lookup is a search of one sorted list.

use pagefold_format::{PageNo, PageSet, Version};

use super::block::PageBlock;
use super::packs::spans;
use super::scan::children_from;
use super::{CommitBlock, Directory, Extent, Key, Kind, Layer, Packs, Root};
use crate::Error;

impl Packs {
    /// Reads a whole layer, and fails unless it is in the order that its writer would have given it.
    pub async fn check_indexes(&self, layer: &Layer) -> Result<(), Error> {
        let root = self.root(layer).await?;
        if layer.kind == Kind::Base {
            require(root.pages.is_subset(&root.touched), layer, "list of changed pages")?;
        }
        self.check_commits(layer, &root).await?;
        self.check_revisions(layer, &root).await
    }

    async fn check_commits(&self, layer: &Layer, root: &Root) -> Result<(), Error> {
        let begins_right =
            root.commits.first().is_none_or(|it| (it.0, it.1) == (layer.first, layer.first_time));
        require(begins_right, layer, "first version or time")?;
        let (mut last, mut touched) = (None, PageSet::new());
        for (version, time, extent) in &root.commits {
            let block = self.block::<CommitBlock>(layer, *extent).await?;
            let keys = block.commits.iter().map(|each| (each.commit.version, each.commit.time));
            let is_sorted = last.into_iter().chain(keys.clone()).is_sorted_by(|a, b| a.0 < b.0 && a.1 < b.1);
            require(is_sorted && keys.clone().next() == Some((*version, *time)), layer, "index of commits")?;
            last = keys.last();
            block.commits.iter().for_each(|each| each.touched.add_to(&mut touched));
            tokio::task::yield_now().await;
        }
        require(touched.is_subset(&root.touched), layer, "list of changed pages")
    }

    async fn check_revisions(&self, layer: &Layer, root: &Root) -> Result<(), Error> {
        let versions = match layer.kind {
            Kind::Changes => layer.first..=Version(u64::MAX),
            Kind::Base | Kind::Part | Kind::Full | Kind::Pinned => Version(1)..=Version(u64::MAX),
            Kind::Staged => Version(0)..=Version(0),
        };
        let (mut last, mut replaced) = (None::<Key>, PageSet::new());
        // No lookup reaches the packs that a collection has cut off, and they may be gone.
        let left = children_from(&root.directories, PageNo(layer.cut.pages.start)).len();
        require(root.directories.is_sorted_by_key(|(first, _)| first), layer, "index of pages")?;
        for (first, extent) in &root.directories[root.directories.len() - left..] {
            let Directory(blocks) = self.fetch(layer, &[*extent]).await?.remove(0);
            let (keys, extents): (Vec<_>, Vec<_>) = blocks.into_iter().unzip();
            require(keys.first() == Some(first) && are_in_order(&extents), layer, "index of pages")?;
            let mut keys = keys.into_iter();
            for span in spans(extents) {
                for (PageBlock(entries), key) in self.fetch(layer, &span).await?.into_iter().zip(&mut keys) {
                    // A block sorts its own entries by the way in which it is encoded.
                    let follows = entries.first().is_some_and(|(first, revision)| {
                        let is_new_page = last.is_none_or(|(page, _)| page < first.0);
                        *first == key && last <= Some(key) && (is_new_page || revision.stands_alone())
                    });
                    let is_inside = entries.iter().all(|((page, version), _)| {
                        versions.contains(version) && *version <= root.newest && root.pages.contains(page.0)
                    });
                    replaced.extend(entries.iter().filter(|it| it.1.stands_alone()).map(|(key, _)| key.0.0));
                    require(follows && is_inside, layer, "index of pages")?;
                    last = entries.last().map(|(key, _)| *key);
                }
                tokio::task::yield_now().await;
            }
        }
        replaced.insert_range(..layer.cut.pages.start);
        require(root.replaced.is_subset(&replaced), layer, "index of pages")
    }
}

/// Whether these are as [`spans`] takes them.
fn are_in_order(extents: &[Extent]) -> bool {
    extents.iter().all(|it| it.offset.checked_add(it.length).is_some())
        && extents.is_sorted_by(|a, b| a.pack == b.pack && a.offset + a.length <= b.offset)
}

fn require(is_true: bool, layer: &Layer, what: &str) -> Result<(), Error> {
    let forged = || format!("the history has been rewritten: the layer {} has a false {what}", layer.id);
    is_true.then_some(()).ok_or_else(|| Error::Damaged(forged()))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pagefold_format::{DatabaseId, Delta, Epoch, Timestamp};
    use pagefold_store::Objects;
    use xxhash_rust::xxh3::xxh3_64;

    use super::super::block::{PageBlockBuilder, encode};
    use super::*;
    use crate::Commit;
    use crate::layer::{Entry, LayerId};
    use crate::record::{CommitMetadata, Runs};
    use crate::revision::Revision;

    /// Versions 5 and 6, each of which writes page 2, with every revision and commit in a block of its own.
    struct Parts {
        first_time: Timestamp,
        touched: PageSet,
        pages: PageSet,
        replaced: PageSet,
        newest: Version,
        /// Each with the key or the time under which its index has it.
        revisions: [(Key, Entry); 2],
        commits: [(Timestamp, Commit); 2],
    }

    async fn check(forge: fn(&mut Parts)) -> Result<(), Error> {
        let key = |version| (PageNo(2), Version(version));
        let commit = |it| Commit { version: Version(it), time: Timestamp(10 * it), ..Commit::default() };
        let mut parts = Parts {
            first_time: Timestamp(50),
            touched: PageSet::from([2]),
            pages: PageSet::from([2]),
            replaced: PageSet::from([2]),
            newest: Version(6),
            revisions: [5, 6].map(|it| (key(it), (key(it), Revision::Image(vec![it as u8; 512].into())))),
            commits: [5, 6].map(|it| (commit(it).time, commit(it))),
        };
        forge(&mut parts);

        let mut pack = Vec::new();
        let mut add = |raw: Vec<u8>| {
            let (offset, stored) = (pack.len() as u32, zstd::bulk::compress(&raw, 1).unwrap());
            pack.extend(&stored);
            let (length, raw_length) = (stored.len() as u32, raw.len() as u32);
            Extent { pack: 0, offset, length, raw_length, hash: xxh3_64(&stored) }
        };
        let blocks = parts.revisions.map(|(listed, (key, revision))| {
            let mut block = PageBlockBuilder::default();
            block.push(key, &revision);
            (listed, add(block.take().unwrap().1))
        });
        let commits = parts.commits.map(|(listed, commit)| {
            let commits =
                vec![CommitMetadata { commit, touched: Runs::from_sorted([2]), ..CommitMetadata::default() }];
            (commit.version, listed, add(CommitBlock { commits, ..CommitBlock::default() }.encode()))
        });
        let directories = vec![(blocks[0].0, add(encode(&Directory(blocks.into()))))];
        let Parts { touched, pages, replaced, newest, .. } = parts;
        let root = Root {
            touched,
            pages,
            replaced,
            newest,
            directories,
            commits: commits.into(),
            ..Root::default()
        };
        let layer = Layer {
            id: LayerId { home: DatabaseId(1), epoch: Epoch(1), serial: 1, host: None },
            kind: Kind::Changes,
            first: Version(5),
            first_time: parts.first_time,
            last: Version(6),
            last_time: Timestamp(60),
            bytes: 0,
            root: add(encode(&root)),
            cut: Default::default(),
            shares: Default::default(),
            inline: None,
            reference: Default::default(),
        };
        let packs = Packs::new(Arc::new(Objects::memory()), None, 1 << 20);
        packs.put(&layer.id.pack_name(0), pack.into()).await.unwrap();
        packs.check_indexes(&layer).await
    }

    #[tokio::test]
    async fn a_false_index_is_found_although_every_hash_is_right() {
        check(|_| {}).await.unwrap();
        let forgeries: [fn(&mut Parts); 10] = [
            |it| it.pages.clear(),
            |it| _ = it.replaced.insert(3),
            |it| it.newest = Version(5),
            |it| it.first_time = Timestamp(55),
            |it| it.commits[1].0 = Timestamp(59),
            |it| it.touched.clear(),
            |it| it.revisions.reverse(),
            // The newer content says that it is older, and so hides whatever is between.
            |it| it.revisions[1].1.0.1 = Version(5),
            |it| (it.revisions[0].0.1, it.revisions[0].1.0.1) = (Version(1), Version(1)),
            // A reader of this delta would look for its image in an older layer, and pass over version 5.
            |it| it.revisions[1].1.1 = Revision::Delta(Delta::between(&[4; 512], &[6; 512])),
        ];
        for (number, forge) in forgeries.into_iter().enumerate() {
            let outcome = check(forge).await;
            assert!(
                outcome.is_err_and(|it| it.to_string().contains("has been rewritten")),
                "forgery {number}"
            );
        }
    }
}
