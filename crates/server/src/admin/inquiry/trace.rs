//! Following one row back through the history.
//!
//! A search for the row reads a few pages, and would end the same way at every version since the last of them
//! was written. So the next search is at the version before that, however many commits it skips.

use std::collections::HashMap;

use pagefold_format::btree::Malformed;
use pagefold_format::search::{Cell, Datum, Search};
use pagefold_format::tree::{Pages, WorkBudget};
use pagefold_format::{Page, PageNo, Version};
use pagefold_history::{History, Stored};
use pagefold_protocol::Refusal;
use pagefold_protocol::audit::Trace;

use crate::request::refusal;

/// One request stops when it has read, compared and copied this many bytes, or has this many to report.
const WORK_BYTES: usize = 256 << 20;
const ANSWER_BYTES: usize = 2 << 20;
/// It lets other requests run after this much, which takes about a millisecond.
const SLICE_BYTES: usize = 2 << 20;
/// What a read of the packs, and a line of the answer, count as on top of their bytes.
const READ_BYTES: usize = 64 << 10;
const LINE_BYTES: usize = 128;
/// The most that is kept of one page's past, and of all pages' together.
const PAGE_HISTORY_BYTES: usize = 1 << 20;
const HELD_BYTES: usize = 8 << 20;
/// The most work for one search, during which no other request can run.
const SEARCH: WorkBudget = WorkBudget::TRANSACTION;
/// The most pages that one search reads. Only keys that fill overflow pages take it past a few.
const MOST_READS: usize = 128;
/// The pages of earlier searches are kept until there are more than this.
const FEW_PAGES: usize = 24;

pub async fn follow(history: &History, trace: Trace) -> Result<Vec<(Version, Option<Cell>)>, Refusal> {
    let Trace { root, key, table, encoding, reserved_bytes, newest, oldest } = trace;
    if oldest > newest {
        return Err(Refusal::Invalid("the oldest version is later than the newest".into()));
    }
    let _pin = history.versions().pin(oldest).map_err(refusal::of)?;
    let search = Search { root, key, encoding };
    let mut past = Past::new(newest, reserved_bytes.into());
    let (mut states, mut work, mut answer) = (Vec::<(Version, Option<Cell>)>::new(), 0, 0);
    let mut next_yield = SLICE_BYTES;
    while work < WORK_BYTES && answer < ANSWER_BYTES {
        if work >= next_yield {
            next_yield = work + SLICE_BYTES;
            tokio::task::yield_now().await;
        }
        past.begin_search();
        let found = find(&search, table, &mut past);
        work += SEARCH.left() - past.work_budget.left();
        let cell = match found {
            Ok(cell) => cell,
            Err(Obstacle::TooLarge) => return Err(too_long()),
            Err(Obstacle::Malformed(malformed)) => return Err(Refusal::Invalid(malformed.to_string())),
            Err(Obstacle::Unread(page)) => {
                work += READ_BYTES + past.read(history, page).await?;
                continue;
            }
        };
        work += cell.as_ref().map_or(0, |cell| cell.local.len());
        let since = past.unchanged_since.max(oldest);
        match states.last_mut() {
            Some((earliest, same)) if *same == cell => *earliest = since,
            _ => {
                // A copy, so that the answer keeps no whole page alive.
                let cell = cell.map(|cell| Cell { local: cell.local.to_vec().into(), ..cell });
                answer += LINE_BYTES + cell.as_ref().map_or(0, |cell| cell.local.len());
                states.push((since, cell));
            }
        }
        if since == oldest {
            break;
        }
        past.version = Version(since.0 - 1);
    }
    if states.is_empty() { Err(too_long()) } else { Ok(states) }
}

fn too_long() -> Refusal {
    Refusal::Invalid("the table's keys are too long for a row to be followed".into())
}

fn find(search: &Search, table: Option<PageNo>, past: &mut Past) -> Result<Option<Cell>, Obstacle> {
    let found = search.run(past)?;
    let (Some(entry), Some(table)) = (&found, table) else { return Ok(found) };
    match entry.values(past, search.key.len() + 1)?.pop() {
        Some(Datum::Integer(rowid)) => Search::for_rowid(table, rowid).run(past),
        _ => Err(Malformed(search.root).into()),
    }
}

/// Why a search has no answer yet.
enum Obstacle {
    Unread(PageNo),
    Malformed(Malformed),
    TooLarge,
}

impl From<Malformed> for Obstacle {
    fn from(malformed: Malformed) -> Self {
        Self::Malformed(malformed)
    }
}

/// Pages as of a version that only ever goes back.
struct Past {
    version: Version,
    reserved_bytes: usize,
    /// Each page's last contents, oldest first.
    pages: HashMap<PageNo, Vec<Stored>>,
    /// What the current search has read, and when the last of that was written.
    path: Vec<PageNo>,
    unchanged_since: Version,
    work_budget: WorkBudget,
}

impl Past {
    fn new(version: Version, reserved_bytes: usize) -> Self {
        let (pages, path) = Default::default();
        Self { version, reserved_bytes, pages, path, unchanged_since: Version(0), work_budget: SEARCH }
    }

    fn begin_search(&mut self) {
        self.path.clear();
        (self.unchanged_since, self.work_budget) = (Version(0), SEARCH);
    }

    /// Returns how many bytes that took.
    async fn read(&mut self, history: &History, page: PageNo) -> Result<usize, Refusal> {
        let Self { pages, path, .. } = self;
        let bytes = |contents: &Vec<Stored>| contents.iter().map(|stored| stored.page.len()).sum::<usize>();
        if pages.len() > FEW_PAGES + path.len() {
            pages.retain(|number, _| path.contains(number));
        }
        if pages.values().map(bytes).sum::<usize>() > HELD_BYTES {
            pages.values_mut().for_each(|contents| drop(contents.drain(..contents.len().saturating_sub(1))));
        }
        if path.len() > MOST_READS {
            return Err(too_long());
        }
        let contents = history
            .versions()
            .page_history(page, self.version, PAGE_HISTORY_BYTES)
            .await
            .map_err(refusal::of)?;
        if contents.last().is_none_or(|last| last.written > self.version) {
            return Err(Refusal::Invalid(Malformed(page).to_string()));
        }
        Ok(bytes(self.pages.entry(page).insert_entry(contents).get()))
    }
}

impl Pages<Obstacle> for Past {
    fn page(&mut self, number: PageNo) -> Result<Page, Obstacle> {
        let contents = self.pages.get_mut(&number).filter(|_| self.path.len() <= MOST_READS);
        let contents = contents.ok_or(Obstacle::Unread(number))?;
        while contents.pop_if(|stored| stored.written > self.version).is_some() {}
        let Stored { written, page } = contents.last().ok_or(Obstacle::Unread(number))?;
        self.unchanged_since = self.unchanged_since.max(*written);
        self.path.push(number);
        Ok(page.slice(..page.len() - self.reserved_bytes))
    }

    fn spend(&mut self, steps: usize) -> Result<(), Obstacle> {
        self.work_budget.spend(steps).map_err(|_| Obstacle::TooLarge)
    }
}
