//! A database's next commits, with their pages, for a change feed. The consumer finds the rows in them.

use std::collections::HashMap;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::try_join;
use futures::stream::FuturesOrdered;
use pagefold_format::{Page, PageNo, PageSet, Timestamp, Version};
use pagefold_history::{Commit, Error, Summary, Versions};
use pagefold_protocol::At;
use pagefold_protocol::feed::{self, Break, Commits, Content, PageChange, Read, Start, Touched};
use tokio::time::Instant;

use crate::access::sight::Sight;
use crate::reader::snapshot_of;

/// An answer ends with the commits that take it past either of these.
const ANSWER_BYTES: usize = 1 << 20;
const LONGEST_WORK: Duration = Duration::from_millis(200);
/// It lets others have the thread this often. A request that keeps it for long has all of its tenant's wait, writers too.
const LONGEST_STRETCH: Duration = Duration::from_micros(300);
const MOST_COMMITS: u64 = 1000;
/// The pages of a larger commit are only listed. Those of smaller ones are read this much at a time.
const COMMIT_BYTES: u64 = 512 << 10;
/// The most memory that a request takes: its answer, that in a frame, and the pages that its deltas build on.
pub const BYTES: usize = 3 * (ANSWER_BYTES + 2 * COMMIT_BYTES as usize);

pub async fn read(
    sight: Sight<'_>,
    created: Timestamp,
    owner: &str,
    Read { start, subject }: Read,
) -> Result<Result<Commits, Break>, Error> {
    let (history, deadline) = (sight.history, Instant::now() + LONGEST_WORK);
    let (base, is_beginning) = match find_base(sight, created, start).await? {
        Ok(found) => found,
        Err(reason) => return Ok(Err(reason)),
    };
    let (versions, head, gaps) = (history.versions(), history.head().version, history.gaps());
    let first =
        gaps.iter().find(|gap| gap.after == base.version).map_or(base.version.next(), |gap| gap.resumes);
    let (mut sender, mut previous) = (Sender::default(), base);
    for Summary { commit, author, .. } in
        versions.commits(first..=head.min(Version(first.0 + MOST_COMMITS))).await?
    {
        let gap = gaps.iter().find(|gap| (gap.after, gap.resumes) == (previous.version, commit.version));
        let changed = versions.changed(previous.version, commit.version).await?;
        let Some(changed) = changed.filter(|_| gap.is_some() || commit.version == previous.version.next())
        else {
            break;
        };
        let bytes = changed.len() * commit.shape.page_size.bytes() as u64;
        if sender.due_bytes + bytes > COMMIT_BYTES {
            sender.fill_in(versions).await?;
        }
        if !sender.commits.is_empty() && (sender.bytes > ANSWER_BYTES || Instant::now() > deadline) {
            break;
        }
        let is_sent = bytes <= COMMIT_BYTES
            && commit.shape.page_size == previous.shape.page_size
            && (subject.is_none() || author.subject == subject);
        let pages =
            if is_sent { sender.plan(changed, previous.version, bytes) } else { sender.list(changed) };
        let (snapshot, gap) = (snapshot_of(&commit), gap.copied().map(super::gap));
        sender.commits.push(feed::Commit { snapshot, author, gap, pages });
        previous = commit;
        sender.give_way().await;
    }
    sender.fill_in(versions).await?;
    let commits = sender.commits;
    if commits.is_empty() && base.version < head {
        return Err(Error::OutOfRange(format!("the commit after version {} is not kept", base.version)));
    }
    let (base, last_recovered) = (snapshot_of(&base), history.last_recovered().unwrap_or_default());
    Ok(Ok(Commits { base, is_beginning, commits, head, last_recovered, owner: owner.into() }))
}

/// The commit after which to start, and whether that is the database's beginning.
async fn find_base(
    sight: Sight<'_>,
    created: Timestamp,
    start: Start,
) -> Result<Result<(Commit, bool), Break>, Error> {
    let (history, oldest) = (sight.history, sight.oldest().await?);
    let (versions, head) = (history.versions(), history.head().version);
    let asked = match start {
        Start::Beginning | Start::Moment(At::Version(Version(0))) => None,
        Start::Moment(At::Time(time)) if time < created => None,
        Start::After(position) if position.version == Version(0) => None,
        Start::Moment(At::Time(time)) => match versions.commit_before(time).await? {
            Some(commit) => Some(commit.version),
            None if oldest == Version(0) => None,
            None => return Ok(Err(Break::Expired(oldest))),
        },
        Start::Moment(At::Version(version)) => Some(version),
        Start::Moment(At::Latest) => Some(head),
        Start::After(position) => Some(position.version),
    };
    let first = history.origins().last().map_or(Version(0), |origin| origin.last);
    let version = asked.unwrap_or(first);
    let commit = match version >= oldest {
        true => versions.commit_up_to(version).await?.filter(|commit| commit.version == version),
        false => None,
    };
    let seen =
        if let (Start::After(position), Some(_)) = (start, asked) { Some(position.time) } else { None };
    if let Some(commit) = commit.filter(|commit| seen.is_none_or(|time| time == commit.time)) {
        return Ok(Ok((commit, asked.is_none())));
    }
    // An owner that has been deposed lacks commits too, and this fails for it.
    history.logged().await?;
    Ok(Err(match seen {
        // A fork's first version has its parent's time.
        Some(time) if time < created && (version != first || version >= oldest) => Break::Replaced,
        _ if version < oldest => Break::Expired(oldest),
        _ => Break::Cut(head),
    }))
}

/// Writes one answer. The pages of several commits are read at once, since each may have to wait for the pack store.
#[derive(Default)]
struct Sender {
    commits: Vec<feed::Commit>,
    bytes: usize,
    /// What the consumer has of each page after the commits that have been filled in.
    known: HashMap<PageNo, Page>,
    /// The pages that it will have, or know to be free, after those that are due too.
    covered: PageSet,
    due: Vec<Due>,
    due_bytes: u64,
    resumed: Option<Instant>,
}

/// A commit whose pages have yet to be read.
struct Due {
    index: usize,
    previous: Version,
    pages: Vec<PageNo>,
    /// Those whose earlier content must be sent too.
    uncovered: Vec<PageNo>,
}

impl Sender {
    async fn give_way(&mut self) {
        if self.resumed.get_or_insert_with(Instant::now).elapsed() > LONGEST_STRETCH {
            tokio::task::yield_now().await;
            self.resumed = Some(Instant::now());
        }
    }

    fn list(&mut self, mut pages: PageSet) -> Touched {
        self.covered -= &pages;
        pages.optimize();
        self.bytes += pages.serialized_size();
        Touched::Listed(pages)
    }

    /// For the commit that is added next.
    fn plan(&mut self, changed: PageSet, previous: Version, bytes: u64) -> Touched {
        let pages = Vec::from_iter(changed.iter().map(PageNo));
        let uncovered = pages.iter().copied().filter(|page| self.covered.insert(page.0)).collect();
        self.due.push(Due { index: self.commits.len(), previous, pages, uncovered });
        self.due_bytes += bytes;
        Touched::Sent(Vec::new())
    }

    async fn fill_in(&mut self, versions: &Versions) -> Result<(), Error> {
        self.due_bytes = 0;
        let mut reads = FuturesOrdered::from_iter(self.due.drain(..).map(|due| {
            let version = self.commits[due.index].snapshot.version;
            async move {
                let earlier = versions.read_many(&due.uncovered, due.previous);
                let contents = try_join(earlier, versions.read_many(&due.pages, version)).await;
                contents.map(|contents| (due, contents))
            }
        }));
        while let Some((Due { index, pages, uncovered, .. }, (earlier, later))) = reads.try_next().await? {
            let mut earlier = uncovered.into_iter().zip(earlier).peekable();
            let changes = pages.into_iter().zip(later).map(|(page, new)| {
                let before =
                    earlier.next_if(|(other, _)| *other == page).map(|(_, old)| old.map(|it| it.page));
                self.change(page, before, new.map(|it| it.page))
            });
            self.commits[index].pages = Touched::Sent(changes.collect());
            self.give_way().await;
        }
        Ok(())
    }

    /// `earlier` is there unless the page is covered.
    fn change(&mut self, page: PageNo, earlier: Option<Option<Page>>, new: Option<Page>) -> PageChange {
        let known = self.known.remove(&page);
        let (after, bytes) = match (earlier.as_ref().unwrap_or(&known), &new) {
            (_, None) => (Content::Nothing, 0),
            (None, Some(new)) => (Content::Whole(new.clone()), new.len()),
            (Some(old), Some(new)) => {
                let delta = pagefold_format::Delta::between(old, new);
                let bytes = delta.as_bytes().len();
                (Content::Delta(delta), bytes)
            }
        };
        let before = earlier.flatten();
        self.bytes += size_of::<PageChange>() + bytes + before.as_ref().map_or(0, Page::len);
        self.known.extend(new.map(|new| (page, new)));
        PageChange { page, before, after }
    }
}
