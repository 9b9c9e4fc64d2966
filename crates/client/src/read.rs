//! Finding the bytes that SQLite asks for: in the transaction's own writes, the view, the cache or the owner.

use std::sync::Arc;

use pagefold_format::{Page, PageNo};
use pagefold_protocol::transaction::{Answer, Fetched, Request};

use crate::{BusyHandler, Connection, Error, Purpose};

impl Connection {
    /// The file's length, as this transaction sees it.
    pub fn size(&self) -> u64 {
        self.write_set.size
    }

    /// Reads from the file, and returns how many bytes it had. The rest of `buffer` is zeroed.
    ///
    /// Outside a transaction, as when SQLite peeks at the header on opening, this reads the last
    /// snapshot, or an empty file if there has been none. SQLite looks again once it has a lock.
    pub fn read(
        &mut self,
        buffer: &mut [u8],
        offset: u64,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<usize, Error> {
        if self.purpose.is_some() {
            self.follow_fork()?;
            return self.read_file(buffer, offset, busy_handler);
        }
        self.start(self.snapshot, Purpose::Read, None, None);
        let result = self.read_file(buffer, offset, busy_handler);
        self.end();
        result
    }

    /// Reads the snapshot as the buffered writes leave it.
    pub(crate) fn read_file(
        &mut self,
        buffer: &mut [u8],
        mut offset: u64,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<usize, Error> {
        let length = self.write_set.size.saturating_sub(offset).min(buffer.len() as u64) as usize;
        let (mut wanted, past_end) = buffer.split_at_mut(length);
        past_end.fill(0);
        while !wanted.is_empty() {
            let (number, start) = self.write_set.locate(offset).ok_or_else(Error::too_large)?;
            let (part, rest) =
                wanted.split_at_mut(wanted.len().min(self.write_set.block_size.bytes() - start));
            // SQLite does not always undo a statement whose read failed, so the commit must fail too.
            match self.block(number, busy_handler).inspect_err(|error| self.failure = Some(error.clone()))? {
                Some(block) => part.copy_from_slice(&block[start..][..part.len()]),
                None => part.fill(0),
            }
            (offset, wanted) = (offset + part.len() as u64, rest);
        }
        Ok(length)
    }

    /// What the file holds at a page's place; `None` for zeros.
    fn block(&mut self, number: PageNo, busy_handler: &mut dyn BusyHandler) -> Result<Option<Page>, Error> {
        if number != PageNo::FIRST && self.rows.is_some() {
            self.check_readable()?;
            self.rows.iter_mut().for_each(|rows| rows.note_read(number));
        }
        if let Some(block) = self.write_set.blocks.get(number)? {
            if number != PageNo::FIRST {
                self.with_rows(|rows, connection| rows.note_own_read(connection, number));
            }
            return Ok(Some(block));
        }
        if let Some(post_commit) = &self.post_commit
            && let Some(block) = post_commit.writes.blocks.get(number)?
        {
            return Ok(Some(block));
        }
        if number.0 > self.write_set.inherited || number == self.write_set.block_size.lock_page() {
            return Ok(None);
        }
        self.predictor.approach(number);
        if Some(number) == self.view.shape().first_free {
            self.load_free_pages()?;
        }
        if let Some(page) = self.view.own_page(number) {
            return Ok(Some(page));
        }
        if number != PageNo::FIRST
            && let Some(rows) = &mut self.rows
        {
            if rows.is_in_statement() {
                return self.page_for_rows(number);
            }
            rows.note_ordinary_read();
        }
        self.keep_turn();
        self.prefetch(number)?;
        self.check_post_commit_read(number)?;
        let page = match self.acquire_page_lock(number, busy_handler)? {
            Some(page) => Some(page),
            None => self.stored_page(number)?,
        };
        let Some(page) = page else { return self.page_without_content(number) };
        self.read_set.add(number, &page);
        self.predictor.add(number, &page);
        self.stats.prefetch_hits += u64::from(self.ahead.remove(number));
        Ok(Some(if number == PageNo::FIRST { self.view.first_page(&page) } else { page }))
    }

    /// A stored page for a statement that is validated by its rows. It stays out of the read set.
    fn page_for_rows(&mut self, number: PageNo) -> Result<Option<Page>, Error> {
        let page =
            self.with_rows(|rows, connection| rows.read_stored(connection, number)).transpose()?.flatten();
        let Some(page) = page else { return self.page_without_content(number) };
        self.predictor.add(number, &page);
        Ok(Some(page))
    }

    /// A page as it is stored for the snapshot. `None` if it is free.
    pub(crate) fn stored_page(&mut self, number: PageNo) -> Result<Option<Page>, Error> {
        if let Some(page) = self.page_at_hand(number) {
            self.stats.cache_hits += 1;
            return Ok(Some(page));
        }
        self.look_ahead(number)?;
        if let Some(page) = self.page_at_hand(number) {
            return Ok(Some(page));
        }
        match self.remote.ask(&Request::Fetch { snapshot: self.snapshot.version, page: number })? {
            Answer::Page(fetched) => fetched.map(|fetched| self.receive_page(number, fetched)).transpose(),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// A page of the snapshot, if that takes no round trip.
    pub(crate) fn page_at_hand(&self, number: PageNo) -> Option<Page> {
        self.read_set.page(number).cloned().or_else(|| self.cached(number).map(|(_, page)| page))
    }

    pub(crate) fn receive_page(&mut self, number: PageNo, fetched: Fetched) -> Result<Page, Error> {
        if fetched.content.len() != self.snapshot.shape.page_size.bytes() {
            return Err(Error::unexpected_answer());
        }
        self.stats.cache_misses += 1;
        self.process.cache.insert(self.remote.database(), number, fetched.clone());
        Ok(fetched.content)
    }

    pub(crate) fn load_free_pages(&mut self) -> Result<(), Error> {
        if self.view.free_pages().is_none() {
            let Answer::FreePages(pages) = self.remote.ask(&Request::FreePages(self.snapshot.version))?
            else {
                return Err(Error::unexpected_answer());
            };
            self.view.set_free_pages(Arc::new(pages));
        }
        Ok(())
    }

    /// Only something that reads the whole file, such as a backup, gets here.
    fn page_without_content(&mut self, number: PageNo) -> Result<Option<Page>, Error> {
        self.inspect()?;
        self.load_free_pages()?;
        Ok(self.view.own_page(number))
    }
}
