//! Going down a tree for a client, which would otherwise make a round trip for each level.

use pagefold_format::btree::Node;
use pagefold_format::{PageNo, Version};
use pagefold_protocol::transaction::{Changes, Fetched, Lookup, MOST_LOOKUPS};

use super::Reader;

/// How many pages one request may read, however many levels and cycles the trees have.
pub const MOST_PAGES: usize = 3 * MOST_LOOKUPS;

/// A page on the way to a key.
pub struct Found {
    pub tree: PageNo,
    pub number: PageNo,
    pub page: Fetched,
}

impl From<Found> for (PageNo, Fetched) {
    fn from(found: Found) -> Self {
        (found.number, found.page)
    }
}

impl Reader {
    /// Every page on the way to each key, once, but for those that the client will still have after `changes`.
    /// The searches go side by side, and so do their reads.
    pub(super) async fn look_up(
        &self,
        mut lookups: Vec<Lookup>,
        snapshot: Version,
        changes: Option<&Changes>,
    ) -> Vec<Found> {
        let is_kept = |page| changes.is_none_or(|it| it.from.is_some() && !it.pages.contains(&page));
        lookups.truncate(MOST_LOOKUPS);
        lookups.retain(|lookup| !(lookup.is_cached && is_kept(lookup.from)));
        let tables = lookups.iter_mut().filter_map(|lookup| lookup.table.as_mut());
        let cached: Vec<_> = tables.flat_map(|table| std::mem::take(&mut table.cached)).collect();
        let (mut found, mut steps) = (Vec::<Found>::new(), 0);
        while !lookups.is_empty() {
            steps += lookups.len();
            let pages = self.read_some(lookups.iter().map(|lookup| lookup.from).collect(), snapshot).await;
            for (lookup, page) in std::mem::take(&mut lookups).into_iter().zip(pages) {
                let (tree, Some((number, page))) = (lookup.tree, page) else { continue };
                lookups.extend(go_on(lookup, &Node::guess(number, &page.content)).unwrap_or_default());
                if !(cached.contains(&number) && is_kept(number))
                    && found.iter().all(|it| it.number != number)
                {
                    found.push(Found { tree, number, page });
                }
            }
            lookups.truncate(MOST_PAGES - steps);
        }
        found
    }
}

/// Where a lookup leads from the page that it has reached: down, or from an index to the rows that it names.
fn go_on(lookup: Lookup, node: &Node<'_>) -> Option<Vec<Lookup>> {
    let key = Some(lookup.key.values()).filter(|key| !key.is_empty())?;
    if node.is_interior() {
        let from = node.child(node.seek(&key)?)?;
        return Some(vec![Lookup { from, ..lookup }]);
    }
    let tree = lookup.table?.root;
    let row = |rowid| Lookup {
        tree,
        from: tree,
        is_cached: false,
        key: [rowid].into_iter().collect(),
        table: None,
    };
    Some(node.rowids(&key).map(row).collect())
}
