//! Values too long for their page, whose tails are chains of overflow pages.
//!
//! A query may want a row and not its tail, so tails are asked for only when those before were read to the end.

use pagefold_format::PageNo;
use pagefold_format::row::Chain;

use super::seen::node;
use super::walk::{Cell, Direction, Sight, Walk};

/// A long value that is being read.
pub struct Value {
    /// The page that was missed, and how many came before it.
    next: PageNo,
    read: usize,
    /// Its row and its whole chain, unless SQLite had the row in its own cache.
    row: Option<(Cell, Chain)>,
}

impl Value {
    /// The value that a page belongs to, if it is the next of the last chain or the first of a recent row's.
    pub fn find(sight: &Sight<'_>, page: PageNo) -> Option<Self> {
        let begun = Some(sight.seen.pace.chain?).filter(|(_, next)| *next == Some(page));
        let (first, read) = begun.map_or((page, 0), |(chain, _)| (chain.first, chain.length as usize));
        let mut cells = sight.seen.leaves().flat_map(|leaf| {
            let indexes = 0..node(leaf.number, &leaf.page).cell_count();
            indexes.map(|index| Cell { number: leaf.number, page: leaf.page.clone(), index })
        });
        let row = cells
            .find_map(|cell| tail(&cell).filter(|chain| chain.first == first).map(|chain| (cell, chain)));
        (read > 0 || row.is_some()).then_some(Self { next: page, read, row })
    }

    pub fn leaf(&self) -> Option<PageNo> {
        self.row.as_ref().map(|(cell, _)| cell.number)
    }

    /// The rest of this value, and the tails of the next rows of a scan.
    ///
    /// Only the owner sees where a chain goes, so it may send pages that are at hand. The guess is therefore no
    /// larger than what the transaction has `asked` for already, which is little if its cache is warm.
    pub fn ahead(&self, sight: &Sight<'_>, asked: usize) -> Vec<Chain> {
        let reach = |behind: usize| sight.reach(self.read + behind).min(asked + 2).max(1) as u32;
        let Some((cell, chain)) = &self.row else {
            return vec![Chain { first: self.next, length: reach(0) }];
        };
        let tails = |direction| Walk::rows(sight, cell, direction).filter_map(|cell| tail(&cell));
        let behind = |direction: Direction| {
            let finished = tails(direction.back()).take_while(|chain| sight.seen.is_finished(*chain));
            let streak = sight.streak(tails(direction.back()).map(|chain| chain.first).take(1));
            (streak, finished.take(sight.window).map(|chain| chain.length as usize).sum::<usize>())
        };
        let [down, up] = Direction::BOTH.map(behind);
        let (direction, (_, behind)) = if down > up { (Direction::Down, down) } else { (Direction::Up, up) };

        let rest = Chain { first: self.next, length: chain.length.saturating_sub(self.read as u32).max(1) };
        let further = tails(direction).take(if behind > 0 { sight.window } else { 0 });
        let mut room = reach(behind);
        let chains = [rest].into_iter().chain(further.filter(|chain| (sight.at_hand)(chain.first).is_none()));
        let chains = chains.map_while(|chain| {
            let length = chain.length.min(room);
            room -= length;
            (length > 0).then_some(Chain { length, ..chain })
        });
        chains.collect()
    }
}

fn tail(cell: &Cell) -> Option<Chain> {
    cell.row()?.overflow
}
