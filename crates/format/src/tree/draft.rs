//! Pages that are being changed, over a version that is not.

use std::collections::BTreeMap;

use super::invariants::EditCheck;
use super::{Error, Pages};
use crate::{Page, PageNo, PageSize};

/// A version of a database, and the edits that have been made to it so far.
pub struct Draft<P, V> {
    base: P,
    /// The numbers that new pages may have.
    vacancies: V,
    page_size: PageSize,
    edits: Edits,
    /// Numbers that it took from the vacancies, and has given up again.
    spare: Vec<PageNo>,
    pub(super) check: EditCheck,
    /// Whether a page that is nearly empty is joined to a neighbour, and a full one shares its cells. An empty one is always joined.
    pub(super) uses_neighbours: bool,
}

/// What a [`Draft`] comes to.
#[derive(Debug, Default)]
pub struct Edits {
    /// Each page that it wrote: what that replaces, unless it is new, and its content.
    pub written: BTreeMap<PageNo, (Option<Page>, Page)>,
    /// Each page that it freed, and what that had held.
    pub freed: BTreeMap<PageNo, Page>,
}

impl<P: Pages, V: Iterator<Item = PageNo>> Draft<P, V> {
    /// Starts with no edits.
    pub fn new(base: P, page_size: PageSize, vacancies: V) -> Self {
        Self {
            base,
            vacancies,
            page_size,
            edits: Edits::default(),
            spare: Vec::new(),
            check: EditCheck::default(),
            uses_neighbours: true,
        }
    }

    /// For pages that will not last, where a neighbour is not worth fetching.
    pub fn leaving_sparse_pages(self) -> Self {
        Self { uses_neighbours: false, ..self }
    }

    /// The edits. They are of no use if a change has failed.
    pub fn finish(self) -> Edits {
        self.edits
    }

    /// How many pages it has written or freed.
    pub fn weight(&self) -> usize {
        self.edits.written.len() + self.edits.freed.len()
    }

    pub(super) fn page_size(&self) -> usize {
        self.page_size.bytes()
    }

    /// A number for a new page, which is then to be given to [`Draft::create`].
    pub(super) fn allocate(&mut self) -> Result<PageNo, Error> {
        self.spare.pop().or_else(|| self.vacancies.next()).ok_or(Error::TooLarge)
    }

    pub(super) fn create(&mut self, number: PageNo, page: Page) {
        self.check.note_new(number);
        self.edits.written.insert(number, (None, page));
    }

    pub(super) fn replace(&mut self, number: PageNo, page: Page) -> Result<(), Error> {
        self.check.note_written(&page);
        if let Some((_, content)) = self.edits.written.get_mut(&number) {
            *content = page;
        } else {
            let before = self.page(number)?;
            self.edits.written.insert(number, (Some(before), page));
        }
        Ok(())
    }

    pub(super) fn free(&mut self, number: PageNo) -> Result<(), Error> {
        let before = match self.edits.written.remove(&number) {
            Some((before, _)) => before,
            None => Some(self.page(number)?),
        };
        match before {
            Some(before) => drop(self.edits.freed.insert(number, before)),
            None => self.spare.push(number),
        }
        Ok(())
    }
}

impl<P: Pages, V> Pages for Draft<P, V> {
    fn page(&mut self, number: PageNo) -> Result<Page, Error> {
        let page = match self.edits.written.get(&number) {
            Some((_, page)) => Ok(page.clone()),
            None if self.edits.freed.contains_key(&number) || self.spare.contains(&number) => {
                Err(Error::Malformed)
            }
            None => self.base.page(number),
        };
        page.inspect(|page| self.check.note_read(number, page))
    }

    fn spend(&mut self, steps: usize) -> Result<(), Error> {
        self.base.spend(steps)
    }

    fn longest_row(&self) -> u64 {
        self.base.longest_row()
    }
}
