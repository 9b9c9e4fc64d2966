//! A database's next commits, with their pages, for a change feed. The consumer finds the rows in them.

use std::collections::HashMap;
use std::time::Duration;

use pagefold_format::{Page, PageNo, PageSet, Timestamp, Version};
use pagefold_history::{Commit, Error, Summary, Versions};
use pagefold_protocol::At;
use pagefold_protocol::feed::{self, Break, Commits, Content, PageChange, Read, Start, Touched};
use tokio::time::Instant;

use crate::reader::snapshot_of;
use crate::sight::Sight;

/// An answer ends with the commit that takes it past either of these.
const ANSWER_BYTES: usize = 1 << 20;
const LONGEST_WORK: Duration = Duration::from_millis(200);
/// It lets others have the thread this often. A request that keeps it for long has all of its tenant's wait, writers too.
const LONGEST_STRETCH: Duration = Duration::from_micros(300);
const MOST_COMMITS: u64 = 1000;
/// The pages of a larger commit are only listed.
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
    let (mut sender, mut commits, mut previous) = (Sender::default(), Vec::new(), base);
    let mut resumed = Instant::now();
    for Summary { commit, author, .. } in
        versions.commits(first..=head.min(Version(first.0 + MOST_COMMITS))).await?
    {
        let gap = gaps.iter().find(|gap| (gap.after, gap.resumes) == (previous.version, commit.version));
        let changed = versions.changed(previous.version, commit.version).await?;
        let Some(changed) = changed.filter(|_| gap.is_some() || commit.version == previous.version.next())
        else {
            break;
        };
        let is_small = changed.len() * commit.shape.page_size.bytes() as u64 <= COMMIT_BYTES
            && commit.shape.page_size == previous.shape.page_size;
        let pages = match is_small && (subject.is_none() || author.subject == subject) {
            true => sender.send(versions, &changed, previous.version, commit.version).await?,
            false => sender.list(changed),
        };
        commits.push(feed::Commit {
            snapshot: snapshot_of(&commit),
            author,
            gap: gap.copied().map(super::gap),
            pages,
        });
        previous = commit;
        if sender.bytes > ANSWER_BYTES || Instant::now() > deadline {
            break;
        }
        if resumed.elapsed() > LONGEST_STRETCH {
            tokio::task::yield_now().await;
            resumed = Instant::now();
        }
    }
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
    let version = asked.unwrap_or_else(|| history.origins().last().map_or(Version(0), |origin| origin.last));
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
        Some(time) if time < created => Break::Replaced,
        _ if version < oldest => Break::Expired(oldest),
        _ => Break::Cut(head),
    }))
}

/// Writes the pages of one answer.
#[derive(Default)]
struct Sender {
    /// What the consumer has of each page after the commits so far.
    known: HashMap<PageNo, Page>,
    bytes: usize,
}

impl Sender {
    fn list(&mut self, mut pages: PageSet) -> Touched {
        self.known.retain(|page, _| !pages.contains(page.0));
        pages.optimize();
        self.bytes += pages.serialized_size();
        Touched::Listed(pages)
    }

    async fn send(
        &mut self,
        versions: &Versions,
        pages: &PageSet,
        from: Version,
        to: Version,
    ) -> Result<Touched, Error> {
        let pages = Vec::from_iter(pages.iter().map(PageNo));
        let unknown = Vec::from_iter(pages.iter().copied().filter(|page| !self.known.contains_key(page)));
        let mut earlier = versions.read_many(&unknown, from).await?.into_iter();
        let mut changes = Vec::with_capacity(pages.len());
        for (&page, new) in pages.iter().zip(versions.read_many(&pages, to).await?) {
            let known = self.known.remove(&page);
            let before = if known.is_some() { None } else { earlier.next().flatten().map(|it| it.page) };
            let (after, bytes) = match (known.as_ref().or(before.as_ref()), &new) {
                (_, None) => (Content::Nothing, 0),
                (None, Some(new)) => (Content::Whole(new.page.clone()), new.page.len()),
                (Some(old), Some(new)) => {
                    let delta = pagefold_format::Delta::between(old, &new.page);
                    let bytes = delta.as_bytes().len();
                    (Content::Delta(delta), bytes)
                }
            };
            self.bytes += size_of::<PageChange>() + bytes + before.as_ref().map_or(0, Page::len);
            self.known.extend(new.map(|new| (page, new.page)));
            changes.push(PageChange { page, before, after });
        }
        Ok(Touched::Sent(changes))
    }
}
