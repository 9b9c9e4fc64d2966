//! Sending a commit's pages ahead of it.

use pagefold_format::{CommitId, Page, PageNo, PageSet, PageSize, Version};
use pagefold_protocol::transaction::{Answer, BATCH_BYTES, Batch, Request};

use crate::Error;
use crate::net::Outcome;
use crate::session::ClientSession;

/// The batches of one attempt.
pub struct Upload<'a> {
    request: &'a dyn Fn(Batch) -> Request,
    attempt: CommitId,
    snapshot: Version,
    page_size: PageSize,
    was_full: bool,
    /// How many have been sent.
    pub batches: u32,
}

impl<'a> Upload<'a> {
    /// If the owner `was_full`, the first batch is one page, so that it costs little to be put off again.
    pub fn new(
        request: &'a dyn Fn(Batch) -> Request,
        attempt: CommitId,
        snapshot: Version,
        page_size: PageSize,
        was_full: bool,
    ) -> Self {
        Self { request, attempt, snapshot, page_size, was_full, batches: 0 }
    }

    /// Sends some pages, or returns what interrupted that. Their `content` is `None` if they are freed.
    pub fn send(
        &mut self,
        session: &mut ClientSession,
        pages: &PageSet,
        content: impl Fn(PageNo) -> Result<Option<Page>, Error>,
    ) -> Result<(), Box<Outcome>> {
        let Self { request, attempt, snapshot, page_size, was_full, .. } = *self;
        let (mut numbers, mut sent) = (pages.iter().map(PageNo), None);
        loop {
            // Each batch is read while the owner works on the one before.
            let count = if was_full && self.batches == 0 { 1 } else { BATCH_BYTES / page_size.bytes() };
            let pages = numbers.by_ref().take(count).map(|page| Ok((page, content(page)?)));
            let pages: Vec<_> = pages.collect::<Result<_, _>>().map_err(Outcome::Failed)?;
            let mut deadline = session.process.network.deadline();
            match sent.take().map(|call| session.remote.answer(call, &mut deadline)) {
                None | Some(Outcome::Answered(Answer::Staged)) if pages.is_empty() => return Ok(()),
                None | Some(Outcome::Answered(Answer::Staged)) => {}
                Some(outcome) => return Err(outcome.into()),
            }
            let request = request(Batch { attempt, number: self.batches, snapshot, page_size, pages });
            sent = Some(session.remote.send(&request, &mut deadline).map_err(Outcome::Failed)?);
            self.batches += 1;
        }
    }
}
