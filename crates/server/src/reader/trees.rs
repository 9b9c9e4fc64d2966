//! Reading a schema for the names of its trees.

use std::collections::BTreeMap;

use pagefold_format::{PageNo, Version, schema};

use super::Reader;

/// After this many of a schema's pages, other requests get a turn.
const PAGES_AT_ONCE: usize = 16;

impl Reader {
    /// Those of the trees that the schema has, in words. A client wrote the schema, and it may be any bytes.
    pub async fn name_trees(&self, mut roots: Vec<PageNo>, version: Version) -> BTreeMap<PageNo, String> {
        let (mut walk, mut names) = (schema::Walk::default(), BTreeMap::new());
        while !roots.is_empty() {
            let numbers: Vec<_> = std::iter::from_fn(|| walk.next_page()).take(PAGES_AT_ONCE).collect();
            if numbers.is_empty() {
                break;
            }
            for (number, page) in self.read_some(numbers, version).await.into_iter().flatten() {
                for entry in walk.visit(number, &page.content) {
                    if let Some(at) = roots.iter().position(|root| *root == entry.root) {
                        names.insert(roots.swap_remove(at), entry.to_string());
                    }
                }
            }
            tokio::task::yield_now().await;
        }
        names
    }
}
