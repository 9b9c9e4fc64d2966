//! The pages that a scout can see, and the list of those that it has lacked.

use foldhash::HashSet;
use pagefold_format::row::Chain;
use pagefold_format::{Page, PageNo};

use crate::{Found, Pages};

/// Why a machine has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// Its instruction can be followed again once this page is at hand.
    Missing(PageNo),
    /// It has found as many pages as are wanted.
    Enough,
    OutOfSteps,
    End,
    /// A page or the program makes no sense.
    Malformed,
}

pub struct Sight<'a> {
    pages: &'a mut dyn Pages,
    absent: &'a HashSet<PageNo>,
    /// Whether the machine goes on past a page that is not at hand.
    pub is_ahead: bool,
    /// About how many rows the last missing page stands for, if a scan has passed over it.
    pub hidden_rows: usize,
    pub wanted: Vec<Chain>,
    /// The first pages of those, and of the chains that are coming.
    lacked: HashSet<PageNo>,
    /// How many more pages may be lacked.
    room: usize,
}

impl<'a> Sight<'a> {
    pub fn new(pages: &'a mut dyn Pages, absent: &'a HashSet<PageNo>, room: usize) -> Self {
        Self {
            pages,
            absent,
            is_ahead: false,
            hidden_rows: 0,
            wanted: Vec::new(),
            lacked: HashSet::default(),
            room,
        }
    }

    /// The first page of a chain that SQLite needs. `None` if the machine is to go on without it.
    pub fn need(&mut self, chain: Chain) -> Result<Option<Page>, Stop> {
        match self.pages.find(chain.first) {
            Found::AtHand(page) => Ok(Some(page)),
            _ if self.absent.contains(&chain.first) => Ok(None),
            _ if !self.is_ahead => Err(Stop::Missing(chain.first)),
            found => Ok(self.take(chain, found)),
        }
    }

    /// The same for one that makes no difference to what the statement does next.
    pub fn wish(&mut self, chain: Chain) -> Option<Page> {
        let found = self.pages.find(chain.first);
        self.take(chain, found)
    }

    fn take(&mut self, chain: Chain, found: Found) -> Option<Page> {
        if let Found::AtHand(page) = found {
            return Some(page);
        }
        if self.room > 0 && self.lacked.insert(chain.first) {
            let length = chain.length.min(self.room as u32);
            self.room -= length as usize;
            self.wanted.extend(matches!(found, Found::Missing).then_some(Chain { length, ..chain }));
        }
        None
    }

    pub fn lacks(&self, page: PageNo) -> bool {
        self.lacked.contains(&page)
    }

    pub fn lacked_count(&self) -> usize {
        self.lacked.len()
    }

    pub fn is_full(&self) -> bool {
        self.room == 0
    }

    pub fn narrow(&mut self, room: usize) {
        self.room = self.room.min(room);
    }
}
