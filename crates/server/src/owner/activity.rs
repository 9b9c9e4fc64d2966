//! What an owner tells an operator about its database.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use pagefold_format::{Page, PageNo, Version, schema};
use pagefold_protocol::admin::Activity;

use super::Owner;

/// How many trees are reported one by one. The totals count all.
const MOST_TREES: usize = 16;
/// A schema's tree is read one level at a time.
const MOST_LEVELS: usize = 4;

impl Owner {
    /// The counts alone, which takes no I/O.
    pub fn totals(&self) -> Activity {
        let (head, usage) = (self.history.head(), self.history.usage());
        let trees = self.state.lock().sequencer.report();
        Activity {
            name: self.deed.listing.name.clone(),
            epoch: self.history.epoch(),
            version: head.version,
            size: head.shape.file_size(),
            stored_bytes: usage.pack_bytes,
            unfolded_commits: usage.unfolded_commits,
            waits: trees.iter().map(|tree| tree.waits).sum(),
            waited: trees.iter().map(|tree| tree.waited).sum(),
            conflicts: trees.iter().map(|tree| tree.conflicts).sum(),
            trees: Vec::new(),
        }
    }

    /// The counts, and the trees that account for most of them.
    pub async fn activity(&self) -> Activity {
        let mut activity = self.totals();
        let mut trees = self.state.lock().sequencer.report();
        trees.sort_by_key(|tree| Reverse((tree.waited, tree.conflicts)));
        let mut pages = BTreeMap::new();
        for tree in trees.into_iter().take(MOST_TREES) {
            let name = self.name_tree(tree.root, activity.version, &mut pages).await;
            activity.trees.push((name.unwrap_or_else(|| format!("the tree at page {}", tree.root.0)), tree));
        }
        activity
    }

    async fn name_tree(
        &self,
        root: PageNo,
        version: Version,
        pages: &mut BTreeMap<PageNo, Option<Page>>,
    ) -> Option<String> {
        for _ in 0..=MOST_LEVELS {
            let mut missing = Vec::new();
            let read = |page| {
                missing.extend((!pages.contains_key(&page)).then_some(page));
                pages.get(&page)?.clone()
            };
            if let Some(name) = schema::describe(root, read) {
                return Some(name);
            }
            let read = self.history.read_many(&missing, version).await.ok()?;
            pages.extend(missing.into_iter().zip(read.into_iter().map(|stored| Some(stored?.page))));
        }
        None
    }
}
