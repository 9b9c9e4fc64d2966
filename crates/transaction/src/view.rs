//! The file that SQLite is shown.
//!
//! What is stored has no free list, and no size or change counter in page 1: every writer would collide on
//! those. Each transaction is given its own, and at its commit they are read back to learn what it allocated
//! and freed.

use std::sync::Arc;

use foldhash::HashMap;
use pagefold_format::free_list::{self, Trunk};
use pagefold_format::header::{self, Header};
use pagefold_format::{Page, PageNo, PageSet, Shape};

use crate::Error;

/// A snapshot dressed up as an ordinary file.
pub struct View {
    shape: Shape,
    change_counter: u32,
    is_exact: bool,
    /// The free pages, once somebody has needed them.
    free: Option<FreePages>,
    /// SQLite's own page 1 and trunks, if it has committed without letting go of them.
    left_behind: HashMap<PageNo, Page>,
}

struct FreePages {
    /// Those of the snapshot, from which the list is laid out.
    at_start: Arc<PageSet>,
    now: Arc<PageSet>,
}

/// The free list as a transaction leaves it.
pub struct FreeList {
    /// Every page on it.
    pub pages: Arc<PageSet>,
    /// The trunks that SQLite has written.
    trunks: Vec<(PageNo, Page)>,
}

impl View {
    /// The snapshot as it is: every page is in use or on the free list.
    pub(crate) fn exact(shape: Shape, change_counter: u32) -> Self {
        let mut view =
            Self { shape, change_counter, is_exact: true, free: None, left_behind: HashMap::default() };
        if shape.free_count == 0 {
            view.set_free_pages(Arc::default());
        }
        view
    }

    /// A view that also fits later snapshots, until the file has grown by `headroom` pages.
    ///
    /// It has no free pages, so SQLite puts new ones past its end, where no such snapshot has any.
    pub(crate) fn open(shape: Shape, headroom: u32, change_counter: u32) -> Self {
        let page_count = shape.page_count.saturating_add(headroom);
        let shape = Shape { page_count, free_count: 0, first_free: None, ..shape };
        Self { is_exact: false, ..Self::exact(shape, change_counter) }
    }

    /// What page 1 says.
    pub fn shape(&self) -> Shape {
        self.shape
    }

    pub(crate) fn change_counter(&self) -> u32 {
        self.change_counter
    }

    /// Whether it has the true length and free list.
    pub fn is_exact(&self) -> bool {
        self.is_exact
    }

    /// Whether it could show a version of this shape.
    pub(crate) fn fits(&self, shape: Shape) -> bool {
        if self.is_exact { shape == self.shape } else { shape.page_count <= self.shape.page_count }
    }

    /// The free pages, if they are known.
    pub(crate) fn free_pages(&self) -> Option<&Arc<PageSet>> {
        self.free.as_ref().map(|free| &free.now)
    }

    pub(crate) fn set_free_pages(&mut self, pages: Arc<PageSet>) {
        self.free = Some(FreePages { at_start: pages.clone(), now: pages });
    }

    /// Page 1, from its stored form.
    pub(crate) fn first_page(&self, stored: &[u8]) -> Page {
        let mut page = stored.to_vec();
        header::stamp(&mut page, self.change_counter, &self.shape);
        page.into()
    }

    /// The page, if it is known not to be a stored one.
    pub(crate) fn own_page(&self, number: PageNo) -> Option<Page> {
        self.left_behind.get(&number).cloned().or_else(|| {
            let free = self.free.as_ref().filter(|free| free.now.contains(number.0))?;
            Some(free_list::page(&free.at_start, number, self.shape.page_size))
        })
    }

    /// Reads the free list that a transaction has left. `None` if it isn't one, or the free pages are unknown.
    pub(crate) fn read_free_list(
        &self,
        header: &Header,
        written: &PageSet,
        read_written: impl Fn(PageNo) -> Result<Option<Page>, Error>,
    ) -> Result<Option<FreeList>, Error> {
        let Some(FreePages { at_start, .. }) = &self.free else { return Ok(None) };
        // SQLite works at the head of the list. From here on, what was laid out for it is untouched.
        let touched = written.iter().chain(self.left_behind.keys().map(|page| page.0));
        let last_touched = touched.filter(|page| at_start.contains(*page)).max();
        let (mut pages, mut trunks) = (PageSet::new(), Vec::new());
        let mut next = header.first_trunk;
        while let Some(number) = next {
            let page = read_written(number)?.or_else(|| self.left_behind.get(&number).cloned());
            let is_ours = page.is_none() && free_list::is_trunk(at_start, number, header.page_size);
            if is_ours && Some(number.0) > last_touched {
                let mut rest = PageSet::clone(at_start);
                rest.remove_range(..number.0);
                pages |= rest;
                break;
            }
            trunks.extend(page.clone().map(|page| (number, page)));
            let page = page.or_else(|| is_ours.then(|| free_list::page(at_start, number, header.page_size)));
            let Some(trunk) = page.and_then(|page| Trunk::parse(&page)) else { return Ok(None) };
            if !trunk.leaves.iter().chain([&number]).all(|page| pages.insert(page.0)) {
                return Ok(None);
            }
            next = trunk.next;
        }
        let is_sound = pages.len() == u64::from(header.free_count)
            && pages.max() <= Some(header.page_count)
            && pages.range_cardinality(..=PageNo::FIRST.0) == 0;
        Ok(is_sound.then(|| FreeList { pages: Arc::new(pages), trunks }))
    }

    /// SQLite has committed, and may go on with what it has cached.
    pub(crate) fn keep(&mut self, header: &Header, first_page: Page, free_list: Option<FreeList>) {
        if header.page_size != self.shape.page_size {
            self.set_free_pages(Arc::default());
        }
        self.change_counter = header.change_counter;
        self.shape = Shape {
            page_size: header.page_size,
            page_count: header.page_count,
            free_count: header.free_count,
            first_free: header.first_trunk,
        };
        if let (Some(free), Some(list)) = (&mut self.free, free_list) {
            free.now = list.pages;
            self.left_behind = list.trunks.into_iter().collect();
        }
        self.left_behind.insert(PageNo::FIRST, first_page);
    }
}
