//! Working out, from the file as SQLite leaves it, what a transaction wrote, allocated and freed.

use pagefold_format::header::{self, Header};
use pagefold_format::{Page, PageNo, PageSet};
use pagefold_protocol::rows::Rows;
use pagefold_protocol::transaction::Footprint;

use crate::relocate::Relocation;
use crate::view::FreeList;
use crate::{Connection, Error};

/// What a commit does, in the page size that its header names.
pub struct Plan {
    pub header: Header,
    /// Page 1 as SQLite wrote it.
    pub first_page: Page,
    pub footprint: Footprint,
    /// The pages whose content it sets.
    pub written: PageSet,
    /// The free list that it leaves, unless it never looked at one.
    pub free_list: Option<FreeList>,
    /// Where its new pages have moved, if it is to be staged. The sets above have their new numbers.
    pub relocation: Option<Relocation>,
    /// What it read as rows, and what it changes as rows if it writes no pages.
    pub rows: Rows,
}

impl Connection {
    pub(crate) fn plan(&mut self) -> Result<Plan, Error> {
        let mut start = [0; header::LENGTH];
        self.read_file(&mut start, 0, &mut || None)?;
        let header = Header::parse(&start).ok_or_else(|| damaged("page 1 has no SQLite header"))?;
        // SQLite shrinks the file only after the commit, so the header knows the size better than we do.
        let (page_size, page_count) = (header.page_size, header.page_count);
        if page_count == 0 || u64::from(page_count - 1) * page_size.bytes() as u64 >= self.write_set.size {
            return Err(damaged("the page count in the header does not fit the file"));
        }
        let first_page = self.write_set.page(PageNo::FIRST, page_size)?;
        if self.tracks_rows() && self.changes_more_than_stamp(&first_page)? {
            self.go_as_pages();
        }
        let rows = self.with_rows(|rows, connection| rows.prepare_commit(connection, &header));
        let rows = rows.transpose()?.unwrap_or_default();
        self.failure.clone().map_or(Ok(()), Err)?;
        if self.tracks_rows() {
            return Ok(self.plan_changes(header, first_page, rows));
        }
        let shape = self.view.shape();
        let is_resized = page_size != shape.page_size;
        let reshapes = is_resized || page_count < shape.page_count;
        if reshapes {
            self.inspect()?;
        }

        // The view's pages keep their meaning up to here.
        let inherited = if is_resized { 0 } else { shape.page_count };
        let mut written = self.write_set.blocks.numbers().clone();
        written.insert_range(if is_resized {
            1..=page_count
        } else {
            self.write_set.inherited + 1..=inherited
        });
        written.remove_range(page_count.saturating_add(1)..);
        written.remove(page_size.lock_page().0);

        let has_same_list = (header.first_trunk, header.free_count) == (shape.first_free, shape.free_count);
        if reshapes
            || !has_same_list
            || written.range(..=inherited).any(|page| !self.read_set.reads().contains(page))
        {
            self.load_free_pages()?;
        }
        let (mut allocated, mut freed, mut free_list) = (PageSet::new(), PageSet::new(), None);
        if let Some(was_free) = self.view.free_pages() {
            let read_written = |page: PageNo| {
                written.contains(page.0).then(|| self.write_set.page(page, page_size)).transpose()
            };
            let list = self.view.read_free_list(&header, &written, read_written)?;
            let list = free_list.insert(list.ok_or_else(|| damaged("the free list is malformed"))?);
            written -= &*list.pages;
            allocated = &written & &**was_free;
            freed = &*list.pages - &**was_free;
            if page_count < inherited {
                freed.insert_range(page_count + 1..=inherited);
                freed -= &**was_free;
                freed.remove(page_size.lock_page().0);
            }
            freed.remove_range(inherited.saturating_add(1)..);
        }
        allocated.extend(written.range(inherited.saturating_add(1)..));

        let footprint = Footprint {
            snapshot: self.snapshot.version,
            reads: (&written - &allocated)
                | &freed
                | self.read_set.reads()
                | PageSet::from([PageNo::FIRST.0]),
            allocated,
            freed,
            page_size,
            page_count,
            exact: self.view.is_exact(),
            reshapes,
            opaque: header.reserved_bytes != 0,
        };
        Ok(Plan { header, first_page, footprint, written, free_list, relocation: None, rows })
    }

    /// Whether SQLite has changed any of page 1 that is stored, such as the schema.
    fn changes_more_than_stamp(&mut self, first_page: &Page) -> Result<bool, Error> {
        let mut unstamped = first_page.to_vec();
        header::unstamp(&mut unstamped);
        Ok(self.stored_page(PageNo::FIRST)?.is_none_or(|stored| stored != unstamped))
    }

    /// The plan of a transaction that has changed nothing but rows that it knows of.
    fn plan_changes(&self, header: Header, first_page: Page, rows: Rows) -> Plan {
        let shape = self.snapshot.shape;
        let footprint = Footprint {
            snapshot: self.snapshot.version,
            reads: self.read_set.reads() | PageSet::from([PageNo::FIRST.0]),
            page_size: shape.page_size,
            page_count: shape.page_count,
            ..Footprint::default()
        };
        Plan {
            header,
            first_page,
            footprint,
            written: PageSet::new(),
            free_list: None,
            relocation: None,
            rows,
        }
    }

    /// One of a plan's pages, as it is to be stored.
    pub(crate) fn planned_page(&self, plan: &Plan, number: PageNo) -> Result<Page, Error> {
        let origin = plan.relocation.as_ref().map_or(number, |relocation| relocation.origin(number));
        let page = if number == PageNo::FIRST {
            let mut page = plan.first_page.to_vec();
            header::unstamp(&mut page);
            page.into()
        } else {
            self.write_set.page(origin, plan.header.page_size)?
        };
        Ok(match &plan.relocation {
            Some(relocation) => relocation.mend(number, &page, PageNo(plan.header.page_count)),
            None => page,
        })
    }
}

fn damaged(what: &str) -> Error {
    Error::Invalid(format!("{what}; the database that was being written is damaged, and nothing was saved"))
}
