//! Putting a database back as it was. This is an ordinary large transaction, which copies from a snapshot
//! the pages that have changed since.

use std::time::{Duration, Instant};

use pagefold_format::row::Chain;
use pagefold_format::{Label, PageNo, PageSet, Version, free_list, header};
use pagefold_protocol::Answer;
use pagefold_protocol::admin::{self, Manage};
use pagefold_transaction::Plan;

use crate::context::TransactionContext;
use crate::{Admin, At, BusyHandler, Connection, Error, Purpose, Target};

/// How long a restore waits for other writers.
const LONGEST_WAIT: Duration = Duration::from_secs(60);

impl Admin {
    /// Makes a new commit that equals an old one, and returns its version. Other writers wait meanwhile.
    pub fn restore(&self, name: &str, at: At) -> Result<Version, Error> {
        let open = |at| {
            Connection::open(
                self.client.clone(),
                Target { name: name.into(), at, create: false, read_only: false },
            )
        };
        let (mut past, mut live) = (open(at)?, open(At::Latest)?);
        past.begin(Purpose::Read, &mut self.client.own_busy_handler())?;
        if past.size() == 0 {
            return Err(Error::Invalid(format!("{name} was empty then; drop it instead")));
        }
        // Most of the search is done before others have to wait.
        let mut pages = self.differences(name, past.version(), live.version())?;
        let mut inspector = self.inspect(name)?;
        live.set_note(Some(Label::truncated(&format!("restore to version {}", past.version()))));
        let (mut searched, deadline) = (live.version(), Instant::now() + LONGEST_WAIT);
        let mut busy_handler = || deadline.checked_duration_since(Instant::now());
        loop {
            live.begin(Purpose::Bulk, &mut busy_handler)?;
            pages |= inspector.changed(searched, live.version())?;
            searched = live.version();
            live.write_as_copy(self, name)?;
            let outcome = overwrite(&mut live, &mut past, pages.clone());
            match outcome.and_then(|()| save_directly_after(&mut live, searched, &mut busy_handler)) {
                // Its turn lapsed, or the owner changed, and another writer got in.
                Err(Error::Conflict { .. } | Error::Busy(_)) if busy_handler().is_some() => {}
                outcome => return outcome.map(|()| live.version()),
            }
        }
    }

    /// This also enters the restore in the cluster's log.
    fn differences(&self, name: &str, from: Version, to: Version) -> Result<PageSet, Error> {
        match self.manage(name, Manage::Differences { from, to })? {
            Answer::Admin(admin::Answer::Pages(pages)) => Ok(pages),
            _ => Err(Error::unexpected_answer()),
        }
    }
}

impl Connection {
    /// Has the open transaction on the database `name` keep its pages' unused bytes, unless that has `secure_delete on`.
    pub fn write_as_copy(&mut self, admin: &Admin, name: &str) -> Result<(), Error> {
        if !admin.storage(name)?.is_some_and(|it| it.zeroes) {
            self.require_active()?.0.write_verbatim();
        }
        Ok(())
    }
}

/// A restore reads only the pages that differ, yet a commit to any other page would spoil it too.
fn save_directly_after(
    live: &mut Connection,
    version: Version,
    busy_handler: &mut dyn BusyHandler,
) -> Result<(), Error> {
    let (transaction, mut context) = live.require_active()?;
    let mut plan = Plan::new(transaction, &mut context)?;
    if plan.footprint().snapshot != version {
        return Err(Error::no_turn());
    }
    plan.insist_on_snapshot();
    context.save(transaction, plan, busy_handler)
}

/// Makes `live` the same as `past`, from which it differs only in `pages` and in what is not stored.
fn overwrite(live: &mut Connection, past: &mut Connection, mut pages: PageSet) -> Result<(), Error> {
    live.inspect()?;
    let mut present = [0; header::LENGTH];
    live.read(&mut present, 0, &mut || None)?;

    let (transaction, mut context) = past.require_active()?;
    let (snapshot, free) = (transaction.file().snapshot(), transaction.free_pages(&mut context)?);
    let shape = snapshot.shape;
    pages -= &free;
    pages.extend(free.iter().filter(|page| free_list::is_trunk(&free, PageNo(*page), shape.page_size)));
    pages.insert(PageNo::FIRST.0);

    let mut content = vec![0; shape.page_size.bytes()];
    let batch = TransactionContext::pages_in_a_batch(snapshot);
    for (count, page) in pages.range(..=shape.page_count).enumerate() {
        if count % batch == 0 {
            let chains = pages.range(page..).take(batch).map(PageNo).map(Chain::single).collect();
            past.require_active()?.1.fetch_early(snapshot, chains)?;
        }
        let offset = u64::from(page - 1) * content.len() as u64;
        past.read(&mut content, offset, &mut || None)?;
        if page == PageNo::FIRST.0 {
            header::supersede_schema(&mut content, &present);
        }
        live.write(&content, offset)?;
    }
    live.truncate(shape.file_size())
}
