//! What SQLite has read, and where in its trees that is.
//!
//! SQLite reads an interior page once and keeps it, so a page's parent may have gone by long ago. Reading
//! only puts a page in a queue; it is parsed when a guess is wanted or the queue is long.

use foldhash::{HashMap, HashSet};
use pagefold_format::btree::{DEEPEST, Kind, Node};
use pagefold_format::row::Chain;
use pagefold_format::{Page, PageNo};

const LONGEST_QUEUE: usize = 64;
/// Forgetting what was read makes a guess start small again, which costs about ten round trips.
const MOST_READS: usize = 100_000;
const MOST_INTERIOR_BYTES: usize = 4 << 20;
const MOST_PARENTS: usize = 400_000;
/// How many trees a query is followed through.
const MOST_TREES: usize = 4;

#[derive(Default)]
pub struct Seen {
    pub pace: Pace,
    queue: Vec<(PageNo, Page)>,
    /// Counts reads.
    clock: u64,
    /// Where that stood as the transaction began.
    began_at: u64,
    read_at: HashMap<PageNo, u64>,
    /// The newest, and when they were read. The cache may be too small for them, or have moved on.
    interiors: HashMap<PageNo, (u64, Page)>,
    /// Each child's parent, and its place there.
    parents: HashMap<PageNo, (PageNo, usize)>,
    /// The last leaf that was read in each tree, newest last.
    leaves: Vec<Leaf>,
    /// The first pages of the chains that were read to their ends.
    finished: HashSet<PageNo>,
}

/// What can be told of a transaction without parsing a page.
#[derive(Default)]
pub struct Pace {
    pub leaves: usize,
    pub leaves_in_a_row: usize,
    /// How many reads in a row were of the page after the last. It outlasts a transaction, as a backup does.
    pub in_file_order: usize,
    last: u32,
    /// As much of the last overflow chain as was read, and the page after that.
    pub chain: Option<(Chain, Option<PageNo>)>,
}

pub struct Leaf {
    pub root: PageNo,
    pub number: PageNo,
    pub page: Page,
}

impl Seen {
    pub fn approach(&mut self, number: PageNo) {
        let pace = &mut self.pace;
        // Every transaction starts at page 1.
        if number != PageNo::FIRST {
            pace.in_file_order =
                if number.0 == pace.last.wrapping_add(1) { pace.in_file_order + 1 } else { 0 };
            pace.last = number.0;
        }
    }

    pub fn add(&mut self, number: PageNo, page: &Page) {
        let pace = &mut self.pace;
        match node(number, page).kind() {
            Kind::Leaf(_) if number == PageNo::FIRST => return,
            Kind::Leaf(_) => {
                (pace.leaves, pace.leaves_in_a_row) = (pace.leaves + 1, pace.leaves_in_a_row + 1)
            }
            Kind::Interior(_) => pace.leaves_in_a_row = 0,
            Kind::Overflow | Kind::Uncertain => {
                let chain = match pace.chain {
                    Some((chain, next)) if next == Some(number) => {
                        Chain { length: chain.length + 1, ..chain }
                    }
                    _ => Chain::single(number),
                };
                if pace.chain.insert((chain, Chain::next(page))).1.is_none() {
                    self.finished.insert(chain.first);
                }
            }
        }
        self.queue.push((number, page.clone()));
        if self.queue.len() >= LONGEST_QUEUE {
            self.digest();
        }
    }

    pub fn rest(&mut self) {
        self.began_at = self.clock + self.queue.len() as u64;
        self.pace = Pace { in_file_order: self.pace.in_file_order, last: self.pace.last, ..Pace::default() };
    }

    /// Empties the queue. The questions below know nothing of what is still in it.
    pub fn digest(&mut self) {
        if self.read_at.len() > MOST_READS {
            self.read_at.clear();
            self.finished.clear();
        }
        for (number, page) in std::mem::take(&mut self.queue) {
            self.clock += 1;
            self.read_at.insert(number, self.clock);
            match node(number, &page).kind() {
                Kind::Interior(_) => self.add_interior(number, page),
                Kind::Leaf(_) => {
                    let root = self.root(number);
                    self.leaves.retain(|leaf| leaf.root != root);
                    self.leaves.push(Leaf { root, number, page });
                    self.leaves.drain(..self.leaves.len().saturating_sub(MOST_TREES));
                }
                Kind::Overflow | Kind::Uncertain => {}
            }
        }
    }

    /// When a page was last read, if it was.
    pub fn read_at(&self, number: PageNo) -> Option<u64> {
        self.read_at.get(&number).copied()
    }

    /// The same, if that was in this transaction.
    pub fn read_lately_at(&self, number: PageNo) -> Option<u64> {
        self.read_at(number).filter(|time| *time > self.began_at)
    }

    pub fn is_finished(&self, chain: Chain) -> bool {
        self.finished.contains(&chain.first)
    }

    pub fn interior(&self, number: PageNo) -> Option<&Page> {
        self.interiors.get(&number).map(|(_, page)| page)
    }

    /// The last leaf that was read in each tree, newest first.
    pub fn leaves(&self) -> impl Iterator<Item = &Leaf> {
        self.leaves.iter().rev()
    }

    /// The pages above one, from its parent up, each with the place of the child that leads to it.
    pub fn ancestors(&self, number: PageNo) -> impl Iterator<Item = (PageNo, usize)> {
        let parent = |child: PageNo| self.parents.get(&child).copied();
        std::iter::successors(parent(number), move |(above, _)| parent(*above)).take(DEEPEST)
    }

    pub fn root(&self, number: PageNo) -> PageNo {
        self.ancestors(number).last().map_or(number, |(root, _)| root)
    }

    fn add_interior(&mut self, number: PageNo, page: Page) {
        let most = MOST_INTERIOR_BYTES / page.len();
        if self.interiors.len() >= most {
            self.keep_newest_interiors(most / 8);
        }
        if self.interiors.insert(number, (self.clock, page.clone())).is_none() {
            let children = node(number, &page).children().enumerate();
            self.parents.extend(children.map(|(place, child)| (child, (number, place))));
        }
    }

    fn keep_newest_interiors(&mut self, count: usize) {
        let mut by_age: Vec<_> = self.interiors.iter().map(|(number, (at, _))| (*at, *number)).collect();
        by_age.sort_unstable();
        let newest = by_age.iter().rev().take(count).map(|(_, number)| *number);
        let above = newest.clone().flat_map(|number| self.ancestors(number)).map(|(above, _)| above);
        let kept: HashSet<_> = above.chain(newest).collect();
        self.interiors.retain(|number, _| kept.contains(number));
        if self.parents.len() > MOST_PARENTS {
            // The upper levels are few, and SQLite is the least likely to read them again.
            let above = |(parent, _): &(PageNo, usize)| Some(self.parents.get(parent)?.0);
            let upper: HashSet<_> = self.parents.values().filter_map(above).collect();
            self.parents.retain(|_, (parent, _)| kept.contains(parent) || upper.contains(parent));
        }
    }
}

/// An overflow page is never taken for a b-tree page in a file of under 33 million pages, which will do here.
pub fn node(number: PageNo, page: &[u8]) -> Node<'_> {
    Node::guess(number, page)
}
