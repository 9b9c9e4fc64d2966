//! Working out, from the file as SQLite leaves it, what a transaction wrote, allocated and freed.

use std::collections::BTreeMap;

use pagefold_format::header::{self, Header};
use pagefold_format::zeroing::zero_after;
use pagefold_format::{Page, PageNo, PageSet};
use pagefold_protocol::protection::SequenceUse;
use pagefold_protocol::rows::Rows;
use pagefold_protocol::transaction::Footprint;

use super::relocate::Relocation;
use crate::post_commit::PostCommitCursor;
use crate::view::FreeList;
use crate::{Context, Error, FileState, Transaction};

/// What a commit does, in the page size that its header names.
pub struct Plan {
    pub(super) header: Header,
    /// Page 1 as SQLite wrote it.
    pub(super) first_page: Page,
    pub(super) footprint: Footprint,
    /// The pages whose content it sets.
    pub(super) written: PageSet,
    /// The free list that it leaves, unless it never looked at one.
    pub(super) free_list: Option<FreeList>,
    /// Whether it has asked where to put its new pages.
    pub(super) is_placed: bool,
    /// Pages that are saved in place of SQLite's, by its numbers.
    pub(super) edited: BTreeMap<PageNo, Page>,
    /// Where its new pages have moved. The sets above have their new numbers.
    pub(super) relocation: Option<Relocation>,
    /// The last pages of overflow chains that are stored only up to some byte.
    pub(super) unclean_ends: BTreeMap<PageNo, usize>,
    /// What it depends on of `sqlite_sequence`, if that is known.
    pub(super) sequences: Option<SequenceUse>,
    /// What it read as rows, and what it changes as rows if it writes no pages.
    pub(super) rows: Rows,
    /// Whether it is changes to rows, be there none. The pages that SQLite has written are then never saved.
    pub(super) is_of_changes: bool,
}

impl Plan {
    /// Works out what a transaction's commit does. Fails if it has failed.
    pub fn new(transaction: &mut Transaction, context: &mut dyn Context) -> Result<Self, Error> {
        transaction.file.status.check()?;
        if transaction.is_post_commit() {
            return Err(PostCommitCursor::error());
        }
        let mut start = [0; header::LENGTH];
        transaction.read(&mut start, 0, context)?;
        transaction.file.is_settled = true;
        let header = Header::parse(&start).ok_or_else(|| damaged("page 1 has no SQLite header"))?;
        // SQLite shrinks the file only after the commit, so the header knows the size better than we do.
        let (page_size, page_count) = (header.page_size, header.page_count);
        if page_count == 0 || u64::from(page_count - 1) * page_size.bytes() as u64 >= transaction.file.size()
        {
            return Err(damaged("the page count in the header does not fit the file"));
        }
        let first_page = transaction.file.write_set.page(PageNo::FIRST, page_size)?;
        if header.auto_vacuum {
            // Padding has no entries in the pointer maps.
            transaction.inspect(context)?;
        }
        if transaction.tracks_rows() && changes_more_than_stamp(&transaction.file, &first_page, context)? {
            transaction.go_as_pages(context);
        }
        let rows = transaction.rows_mut().map(|(rows, file)| rows.prepare_commit(file, context, &header));
        let rows = rows.transpose()?.unwrap_or_default();
        transaction.file.status.check()?;
        if transaction.tracks_rows() {
            return Ok(Self::of_changes(&transaction.file, header, first_page, rows));
        }
        let shape = transaction.file.view.shape();
        let is_resized = page_size != shape.page_size;
        let reshapes = is_resized || page_count < shape.page_count;
        if reshapes {
            transaction.inspect(context)?;
        }
        let file = &mut transaction.file;

        // The view's pages keep their meaning up to here.
        let inherited = if is_resized { 0 } else { shape.page_count };
        let mut written = file.write_set.blocks.numbers().clone();
        written.insert_range(if is_resized {
            1..=page_count
        } else {
            file.write_set.inherited + 1..=inherited
        });
        written.remove_range(page_count.saturating_add(1)..);
        written.remove(page_size.lock_page().0);

        let has_same_list = (header.first_trunk, header.free_count) == (shape.first_free, shape.free_count);
        if reshapes
            || !has_same_list
            || written.range(..=inherited).any(|page| !file.read_set.reads().contains(page))
        {
            file.load_free_pages(context)?;
        }
        let (mut allocated, mut freed, mut free_list) = (PageSet::new(), PageSet::new(), None);
        if let Some(was_free) = file.view.free_pages() {
            let read_written = |page: PageNo| {
                written.contains(page.0).then(|| file.write_set.page(page, page_size)).transpose()
            };
            let list = file.view.read_free_list(&header, &written, read_written)?;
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
            snapshot: file.snapshot.version,
            reads: (&written - &allocated)
                | &freed
                | file.read_set.reads()
                | PageSet::from([PageNo::FIRST.0]),
            allocated,
            freed,
            page_size,
            page_count,
            exact: file.view.is_exact(),
            reshapes,
            opaque: header.is_opaque(),
        };
        Ok(Plan {
            header,
            first_page,
            footprint,
            written,
            free_list,
            is_placed: false,
            edited: BTreeMap::new(),
            relocation: None,
            unclean_ends: Default::default(),
            sequences: None,
            rows,
            is_of_changes: false,
        })
    }

    /// The plan of a transaction that has changed nothing but rows that it knows of.
    fn of_changes(file: &FileState, header: Header, first_page: Page, rows: Rows) -> Plan {
        let shape = file.snapshot.shape;
        let footprint = Footprint {
            snapshot: file.snapshot.version,
            reads: file.read_set.reads() | PageSet::from([PageNo::FIRST.0]),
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
            is_placed: false,
            edited: BTreeMap::new(),
            relocation: None,
            unclean_ends: Default::default(),
            sequences: None,
            rows,
            is_of_changes: true,
        }
    }

    /// One of its pages, as it is to be stored.
    pub fn page(&self, file: &FileState, number: PageNo) -> Result<Page, Error> {
        let origin = self.relocation.as_ref().map_or(number, |relocation| relocation.origin(number));
        let edited = self.edited.get(&origin);
        let page = if number == PageNo::FIRST {
            let mut page = edited.unwrap_or(&self.first_page).to_vec();
            header::unstamp(&mut page);
            page.into()
        } else if let Some(page) = edited {
            page.clone()
        } else {
            file.write_set.page(origin, self.header.page_size)?
        };
        let page = self.unclean_ends.get(&number).map(|used| zero_after(&page, *used)).unwrap_or(page);
        Ok(match &self.relocation {
            Some(relocation) => relocation.mend(number, &page),
            None => page,
        })
    }

    /// Whether it changes the schema, or the file's header.
    pub(super) fn changes_first_page(
        &self,
        file: &FileState,
        context: &mut dyn Context,
    ) -> Result<bool, Error> {
        Ok(self.written.contains(PageNo::FIRST.0)
            && changes_more_than_stamp(file, &self.first_page, context)?)
    }
}

/// Whether SQLite has changed any of page 1 that is stored, such as the schema.
fn changes_more_than_stamp(
    file: &FileState,
    first_page: &Page,
    context: &mut dyn Context,
) -> Result<bool, Error> {
    let mut unstamped = first_page.to_vec();
    header::unstamp(&mut unstamped);
    Ok(file.stored_page(PageNo::FIRST, context)?.is_none_or(|stored| stored != unstamped))
}

fn damaged(what: &str) -> Error {
    Error::Invalid(format!("{what}; the database that was being written is damaged, and nothing was saved"))
}
