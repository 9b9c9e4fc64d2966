//! The smallest subtrees that hold all of one small commit's changes. This is the quick way to a [`Dirty`].
//!
//! Each changed page is searched for by its first key, which gives its path. The first changed page on that path is the top of a
//! subtree that is in the same place in both versions, since all above it is unchanged. A page that no search finds leaves the
//! whole commit to [`Dirty::find`].

use std::collections::{BTreeMap, HashMap};

use pagefold_format::btree::{Kind, Node, Tree};
use pagefold_format::search::{Cell, Datum, Search};
use pagefold_format::tree::Pages;
use pagefold_format::{Page, PageNo, PageSet};

use super::Side;
use super::dirty::Dirty;
use crate::Error;
use crate::reader::Reader;
use crate::table::Storage;

/// Both sides must have one schema. `None` if the place of some page is in doubt.
pub(super) fn find(sides: &mut [Side; 2], in_use: &[PageSet; 2]) -> Result<Option<Dirty>, Error> {
    let changed = &in_use[0] | &in_use[1];
    let (mut pages, mut tops) = (changed.clone(), BTreeMap::new());
    let mut known_tops = PageSet::new();
    for (side, in_use) in sides.iter_mut().zip(in_use) {
        let Some(in_trees) = tree_pages(side, in_use)? else { return Ok(None) };
        for (number, tree) in in_trees {
            let is_of_kind =
                |table: &crate::Table| (table.storage == Storage::WithoutRowid) == (tree == Tree::Index);
            if known_tops.contains(number.0) || !side.layout.tables.iter().any(is_of_kind) {
                continue;
            }
            let Some(path) = path_to(side, number, tree)? else { return Ok(None) };
            pages.extend(path.iter().map(|page| page.0));
            let depth = path.iter().position(|page| changed.contains(page.0)).expect("the last has changed");
            if known_tops.insert(path[depth].0)
                && side.layout.tables.iter().any(|table| table.root == path[0])
            {
                tops.insert((path[0], turns(&mut side.reader, &path[..=depth])?), path[depth]);
            }
        }
    }
    let mut by_root = HashMap::<_, Vec<_>>::new();
    tops.into_iter().for_each(|((root, _), top)| by_root.entry(root).or_default().push(top));
    Ok(Some(Dirty::Subtrees(pages, by_root)))
}

/// Those of the changed pages that are in b-trees. `None` unless each of the others is linked to by a changed page.
fn tree_pages(side: &mut Side, changed: &PageSet) -> Result<Option<Vec<(PageNo, Tree)>>, Error> {
    let highest = PageNo(side.snapshot.shape.page_count);
    let maps = side.reader.header().into_iter().flat_map(|it| Vec::from_iter(it.pointer_maps(highest.0)));
    let changed = changed - PageSet::from_iter(maps.map(|map| map.0));
    let pages = changed.iter().map(|number| Ok((PageNo(number), side.reader.page(PageNo(number))?)));
    let pages = pages.collect::<Result<Vec<_>, Error>>()?;
    let (mut in_trees, mut unlinked) = (Vec::new(), PageSet::new());
    for (number, page) in &pages {
        match Node::new(*number, page, highest).kind() {
            Kind::Interior(tree) | Kind::Leaf(tree) => in_trees.push((*number, tree)),
            Kind::Overflow => _ = unlinked.insert(number.0),
            Kind::Uncertain => return Ok(None),
        }
    }
    for (number, page) in &pages {
        let node = Node::new(*number, page, highest);
        let links = if unlinked.is_empty() { None } else { node.links() };
        links.into_iter().flatten().for_each(|link| _ = unlinked.remove(node.follow(link).0));
    }
    Ok(unlinked.is_empty().then_some(in_trees))
}

/// The pages from a root down to `wanted`. The trees whose records are as wide as its own are tried first, and at first
/// only as far as their pages are cached.
fn path_to(side: &mut Side, wanted: PageNo, kind: Tree) -> Result<Option<Vec<PageNo>>, Error> {
    let Side { reader, layout, .. } = side;
    if layout.schema.objects.iter().any(|object| object.root == Some(wanted)) {
        return Ok(Some(vec![wanted]));
    }
    let page = reader.page(wanted)?;
    let Some(row) = Node::guess(wanted, &page).row(0) else { return Ok(None) };
    let width = row.column_count();
    let key = match row.rowid {
        Some(rowid) => vec![Datum::Integer(rowid)],
        None => reader.values(&Cell::new(&page, row))?,
    };
    for (is_as_wide, may_fetch) in [(true, false), (false, false), (true, true), (false, true)] {
        let trees = layout.trees().iter().filter(|tree| tree.kind == kind);
        for tree in trees.filter(|tree| (width == Some(tree.width)) == is_as_wide) {
            let key = key.iter().cloned().zip(tree.order.iter().copied()).collect();
            let search = Search { root: tree.root, key, encoding: reader.encoding() };
            let mut descent = Descent { reader, wanted, may_fetch, path: Vec::new() };
            match search.run(&mut descent) {
                Err(End::Failed(error)) => return Err(error),
                Err(End::Arrived) => return Ok(Some(descent.path)),
                Err(End::Astray) | Ok(_) => {}
            }
        }
    }
    Ok(None)
}

/// Which child a path takes at each step. That puts subtrees in the order of their keys.
fn turns(reader: &mut Reader, path: &[PageNo]) -> Result<Vec<Option<usize>>, Error> {
    let turn = |pair: &[PageNo]| {
        Ok(Node::guess(pair[0], &reader.page(pair[0])?).children().position(|child| child == pair[1]))
    };
    path.windows(2).map(turn).collect()
}

/// Gives a search its pages, and ends it when it asks for the one that is wanted.
struct Descent<'a> {
    reader: &'a mut Reader,
    wanted: PageNo,
    may_fetch: bool,
    path: Vec<PageNo>,
}

enum End {
    Arrived,
    Astray,
    Failed(Error),
}

impl From<pagefold_format::btree::Malformed> for End {
    fn from(_: pagefold_format::btree::Malformed) -> Self {
        Self::Astray
    }
}

impl Pages<End> for Descent<'_> {
    fn page(&mut self, number: PageNo) -> Result<Page, End> {
        self.path.push(number);
        match number == self.wanted {
            true => Err(End::Arrived),
            false if self.may_fetch || self.reader.has(number) => {
                self.reader.page(number).map_err(End::Failed)
            }
            false => Err(End::Astray),
        }
        // A long key's overflow pages are read too, and are no part of the path.
        .inspect(|page| _ = self.path.pop_if(|_| !Node::guess(number, page).is_interior()))
    }

    fn spend(&mut self, _steps: usize) -> Result<(), End> {
        Ok(())
    }
}
