//! Reading one database's history: its commits, and its stored pages at any version.

use std::collections::HashMap;
use std::sync::Arc;

use pagefold_format::row::Chain;
use pagefold_format::search::Cell;
use pagefold_format::{Page, PageNo, PageSet, Timestamp, Version};
use pagefold_protocol::admin::{self, MAX_ENTRIES, Manage};
use pagefold_protocol::audit::{Finding, Gap, Inquiry};
use pagefold_protocol::transaction::{self, Snapshot};
use pagefold_protocol::{Answer, Name, feed};

use crate::net::{Network, Outcome, Remote};
use crate::{At, Attested, Error, Info, Trace};

/// A line to one database, which stays the same one whatever becomes of its name. It caches nothing.
pub struct Inspector {
    network: Arc<Network>,
    remote: Remote,
    info: Info,
    /// The oldest version that is being kept from collection.
    held: Option<Version>,
}

impl Inspector {
    pub(crate) fn open(network: &Arc<Network>, name: &Name) -> Result<Self, Error> {
        Remote::open(network, name, false, |mut remote, _| match ask(network, &mut remote, Manage::Info)? {
            admin::Answer::Info(info) => Ok(Self { network: network.clone(), remote, info, held: None }),
            _ => Err(Error::unexpected_answer()),
        })
    }

    /// Another line to the same database, for another thread.
    pub fn duplicate(&self) -> Self {
        let (network, remote) = (self.network.clone(), self.remote.beside());
        Self { network, remote, info: self.info.clone(), held: None }
    }

    /// What the owner said of the database when this was opened.
    pub fn info(&self) -> &Info {
        &self.info
    }

    /// The version that `at` means. It stays readable for as long as this lives.
    pub fn locate(&mut self, at: At) -> Result<Snapshot, Error> {
        let request = transaction::Request::Begin { at, seen: None, writer_hints: None, lookups: Vec::new() };
        let transaction::Answer::Begun { snapshot, .. } = self.remote.ask(&request)? else {
            return Err(Error::unexpected_answer());
        };
        self.pin_snapshot(snapshot.version);
        Ok(snapshot)
    }

    /// Keeps a version, and all after it, from being collected.
    pub fn pin_snapshot(&mut self, version: Version) {
        self.held = Some(self.held.map_or(version, |held| held.min(version)));
        self.remote.pin_snapshot(self.held);
    }

    /// A page as it is stored, and the version that wrote it. `None` if it is free or past the end.
    pub fn page(&mut self, page: PageNo, snapshot: Version) -> Result<Option<(Version, Page)>, Error> {
        match self.remote.ask(&transaction::Request::Fetch { snapshot, page })? {
            transaction::Answer::Page(page) => Ok(page.map(|page| (page.written, page.content))),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Some pages of these chains, in one round trip. Any may be left out.
    pub fn prefetch(
        &mut self,
        chains: Vec<Chain>,
        snapshot: Version,
    ) -> Result<HashMap<PageNo, (Version, Page)>, Error> {
        match self.remote.ask(&transaction::Request::Prefetch { snapshot, chains })? {
            transaction::Answer::Pages(pages) => {
                Ok(pages.into_iter().map(|(number, page)| (number, (page.written, page.content))).collect())
            }
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// A version's free pages.
    pub fn free_pages(&mut self, version: Version) -> Result<PageSet, Error> {
        match self.remote.ask(&transaction::Request::FreePages(version))? {
            transaction::Answer::FreePages(pages) => Ok(pages),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Some of the commits between two versions, from the newest on. There are none only if none is kept.
    fn log(&mut self, newest: Version, oldest: Version) -> Result<Vec<Attested>, Error> {
        self.attested(Inquiry::Log { newest, oldest })
    }

    /// Every kept commit between two versions, newest first.
    pub fn history(
        &mut self,
        newest: Version,
        oldest: Version,
    ) -> impl Iterator<Item = Result<Attested, Error>> {
        let (mut next, mut batch) = (Some(newest), Vec::new().into_iter());
        std::iter::from_fn(move || {
            if batch.len() == 0 {
                let more = match self.log(next.take().filter(|next| *next >= oldest)?, oldest) {
                    Ok(more) => more,
                    Err(error) => return Some(Err(error)),
                };
                next = more.last()?.entry.version.0.checked_sub(1).map(Version);
                batch = more.into_iter();
            }
            batch.next().map(Ok)
        })
    }

    /// The commit that made a version.
    pub fn commit(&mut self, version: Version) -> Result<Attested, Error> {
        self.commits(&[version])?.pop().ok_or_else(Error::unexpected_answer)
    }

    /// The same for many.
    pub fn commits(&mut self, versions: &[Version]) -> Result<Vec<Attested>, Error> {
        let mut all = Vec::with_capacity(versions.len());
        for some in versions.chunks(MAX_ENTRIES) {
            all.extend(self.attested(Inquiry::Commits(some.into()))?);
        }
        Ok(all)
    }

    /// The last version at or before each time, or else the oldest that can be opened.
    pub fn timeline(&mut self, times: Vec<Timestamp>) -> Result<Vec<Version>, Error> {
        self.versions(Inquiry::Timeline(times))
    }

    /// The stretches of history that were lost, oldest first.
    pub fn gaps(&mut self) -> Result<Vec<Gap>, Error> {
        match self.inquire(Inquiry::Gaps)? {
            Finding::Gaps(gaps) => Ok(gaps),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// The last few versions that wrote a page, up to one that has it, oldest first.
    pub fn writers(&mut self, page: PageNo, version: Version) -> Result<Vec<Version>, Error> {
        self.versions(Inquiry::Writers(page, version))
    }

    /// At least the pages that were written, freed or dropped after `from`, up to `to`.
    pub fn changed(&mut self, from: Version, to: Version) -> Result<PageSet, Error> {
        match self.inquire(Inquiry::Changed { from, to })? {
            Finding::Pages(pages) => Ok(pages),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// A row's cells, newest first, each with the version since when it was so. It may end short of the oldest.
    pub fn trace(&mut self, trace: Trace) -> Result<Vec<(Version, Option<Cell>)>, Error> {
        match self.inquire(Inquiry::Trace(trace))? {
            Finding::Trace(states) if !states.is_empty() => Ok(states),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// The last version that came in through a recovery, as all before it did, or else 0.
    pub fn last_recovered(&mut self) -> Result<Version, Error> {
        self.versions(Inquiry::LastRecovered)?.pop().ok_or_else(Error::unexpected_answer)
    }

    /// Some commits with their pages, for a change feed.
    pub fn feed(&mut self, read: feed::Read) -> Result<Result<feed::Commits, feed::Break>, Error> {
        match ask(&self.network, &mut self.remote, Manage::Feed(read))? {
            admin::Answer::Fed(commits) => Ok(commits),
            _ => Err(Error::unexpected_answer()),
        }
    }

    fn attested(&mut self, inquiry: Inquiry) -> Result<Vec<Attested>, Error> {
        match self.inquire(inquiry)? {
            Finding::Commits(commits) => Ok(commits),
            _ => Err(Error::unexpected_answer()),
        }
    }

    fn versions(&mut self, inquiry: Inquiry) -> Result<Vec<Version>, Error> {
        match self.inquire(inquiry)? {
            Finding::Versions(versions) => Ok(versions),
            _ => Err(Error::unexpected_answer()),
        }
    }

    fn inquire(&mut self, inquiry: Inquiry) -> Result<Finding, Error> {
        match ask(&self.network, &mut self.remote, Manage::Inquire(inquiry))? {
            admin::Answer::Finding(finding) => Ok(finding),
            _ => Err(Error::unexpected_answer()),
        }
    }
}

impl Drop for Inspector {
    fn drop(&mut self) {
        if self.held.is_some() {
            self.remote.pin_snapshot(None);
            self.remote.tell(&transaction::Request::End { blamed: None });
        }
    }
}

/// Asks the owner something that changes nothing, until it is answered.
fn ask(network: &Network, remote: &mut Remote, request: Manage) -> Result<admin::Answer, Error> {
    let mut retries = network.deadline();
    loop {
        match remote.manage(request.clone(), &mut None, &mut retries, network.deadline()) {
            Outcome::Answered(Answer::Admin(answer)) => return Ok(answer),
            Outcome::Answered(_) => return Err(Error::unexpected_answer()),
            Outcome::Failed(error) => return Err(error),
            Outcome::Again(retry) => retry.wait(&mut retries)?,
            Outcome::Lost(reason) => retries.retry(&reason)?,
        }
    }
}
