//! Giving a commit's new pages their real numbers.
//!
//! Concurrent transactions all extend the file from the same place, so they all pick the same numbers. Nothing
//! is reserved to prevent that. A new page is known only to the commit's own pages, so the owner can move it to
//! the lowest free page and mend the one link that leads to it.

use foldhash::{HashMap, HashMapExt};
use pagefold_format::btree::{Node, write_link};
use pagefold_format::{PageNo, PageSet};

use super::Rewrite;

/// The links in a commit's pages that lead to its new pages.
pub struct Links {
    /// For each new page that is linked to: the index of the write that holds the link, and its offset.
    to: HashMap<PageNo, (usize, usize)>,
}

impl Links {
    /// Finds the links, unless a page can't be understood or two links lead to one page.
    pub fn find(writes: &[Rewrite], allocated: &PageSet, highest: PageNo) -> Option<Self> {
        let mut to = HashMap::new();
        for (index, write) in writes.iter().enumerate() {
            let node = Node::new(write.number, &write.after, highest);
            for link in node.links()? {
                let target = node.follow(link);
                if allocated.contains(target.0) && to.insert(target, (index, link)).is_some() {
                    return None;
                }
            }
        }
        Some(Self { to })
    }

    /// The new pages that can move. A tree's root can't: its number is a value in a row of the schema.
    pub fn movable(&self) -> PageSet {
        self.to.keys().map(|page| page.0).collect()
    }

    /// Moves pages and mends the links to them. Notes the former number of each write that this changes.
    pub fn renumber(&self, writes: &mut [Rewrite], moves: &HashMap<PageNo, PageNo>, altered: &mut PageSet) {
        let mut mended: HashMap<usize, Vec<u8>> = HashMap::new();
        for (from, to) in moves {
            let (index, link) = self.to[from];
            write_link(mended.entry(index).or_insert_with(|| writes[index].after.to_vec()), link, *to);
        }
        for (index, page) in mended {
            let write = &mut writes[index];
            *write = Rewrite::new(write.number, write.before.take(), page.into());
            altered.insert(write.number.0);
        }
        for write in writes {
            if let Some(to) = moves.get(&write.number) {
                altered.insert(write.number.0);
                write.number = *to;
            }
        }
    }
}
