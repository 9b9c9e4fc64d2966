//! How a tree is sorted, as far as its own entries show.

use std::cmp::Ordering;

use pagefold_format::PageNo;
use pagefold_format::btree::{Kind, Tree};
use pagefold_format::row::{Row, Value};
use pagefold_format::tree::{Collation, Column};

use super::seen::node;
use super::walk::Sight;

/// The first columns of a tree's key. Any others are taken to have the default order.
#[derive(Clone, Default)]
pub struct KeyOrder(Vec<Column>);

impl KeyOrder {
    /// The plainest order of so many columns in which the pages above one, and the tree's last leaf, are sorted.
    pub fn of(sight: &Sight<'_>, page: PageNo, columns: usize) -> Self {
        let (root, mut order) = (sight.seen.root(page), Self::default());
        let above = sight.seen.ancestors(page).filter_map(|(number, _)| Some((number, sight.page(number)?)));
        let leaf =
            sight.seen.leaves().filter(|leaf| leaf.root == root).map(|leaf| (leaf.number, leaf.page.clone()));
        let pages: Vec<_> = above.chain(leaf).collect();
        let nodes = pages.iter().map(|(number, page)| node(*number, page));
        let mut ties: Vec<(Row<'_>, Row<'_>)> = nodes
            .filter(|node| matches!(node.kind(), Kind::Interior(Tree::Index) | Kind::Leaf(Tree::Index)))
            .flat_map(|node| (1..node.cell_count()).filter_map(move |at| node.row(at - 1).zip(node.row(at))))
            .collect();
        for at in 0..columns {
            let compare = |column: &Column, (a, b): &(Row<'_>, Row<'_>)| {
                a.values().zip(b.values()).nth(at).map_or(Ordering::Less, |(a, b)| column.compare(&a, &b))
            };
            let fitting = [Collation::Binary, Collation::NoCase, Collation::RTrim]
                .into_iter()
                .flat_map(|collation| [false, true].map(|is_descending| Column { collation, is_descending }))
                .find(|column| ties.iter().all(|pair| compare(column, pair).is_le()));
            let column = fitting.unwrap_or_default();
            ties.retain(|pair| compare(&column, pair).is_eq());
            order.0.push(column);
        }
        order
    }

    /// How a key, or the start of one, compares with a row's.
    pub fn place(&self, key: &[Value<'_>], row: Row<'_>) -> Ordering {
        let pairs = key.iter().zip(row.values()).enumerate();
        let mut orders = pairs
            .map(|(at, (wanted, own))| self.0.get(at).copied().unwrap_or_default().compare(wanted, &own));
        orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
    }
}
