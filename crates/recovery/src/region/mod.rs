//! A second region: [`follow`] keeps one cluster a copy of another, and [`promote`] has it take that one's place.
//!
//! Both take a `census` of the two clusters, `arrange` for each of the source's databases to have a copy, and `stream` the
//! commits to that. All that lasts is in the two clusters, so either command can be killed, and both can run at once.
//! journal/second-region.md has the design.

mod arrange;
mod census;
mod farewell;
mod follow;
mod promote;
mod remains;
mod resume;
mod shortfall;
mod stream;
mod touch;

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;

use pagefold_protocol::admin::Listing;
use pagefold_protocol::region::{Answer, Change, Overview, Request, Step, Ties};
use tokio::sync::Semaphore;

pub use self::farewell::{Farewell, Survivor};
pub use self::follow::{Lag, follow};
pub use self::promote::{Promoted, Word, promote};
use self::remains::Remains;
pub use self::resume::FollowerWord;
pub use self::touch::Hold;
use crate::{Cluster, Error, Progress};

/// How many databases have their packs copied at a time.
const PARALLEL_SEEDS: usize = 64;
const PARALLEL_LARGE_SEEDS: usize = 8;

/// A source and its follower.
pub struct Pair {
    source: Cluster,
    follower: Cluster,
    /// Whether a copy is dropped, or makes way for a new one, even if it has commits that the source has lost.
    pub replaces_diverged: bool,
    /// Whether to follow a source again that has been told to forget this follower.
    pub rejoins: bool,
    /// How far the work has come.
    pub progress: Progress,
    warn: fn(String),
    seeds: Semaphore,
    large_seeds: Semaphore,
    /// For each of the source's servers, the room for the bytes that have been asked of it.
    windows: RefCell<HashMap<String, Rc<Semaphore>>>,
    in_source: Remains,
    in_follower: Remains,
    /// The serial of the source's ties while its last commits were taken.
    drained_at: Cell<Option<u64>>,
}

impl Pair {
    /// `warn` is told whatever an operator should know of, and does not end the work.
    pub fn new(source: Cluster, follower: Cluster, warn: fn(String)) -> Self {
        Self {
            source,
            follower,
            replaces_diverged: false,
            rejoins: false,
            progress: Progress::default(),
            warn,
            seeds: Semaphore::new(PARALLEL_SEEDS),
            large_seeds: Semaphore::new(PARALLEL_LARGE_SEEDS),
            windows: RefCell::default(),
            in_source: Remains::default(),
            in_follower: Remains::default(),
            drained_at: Cell::default(),
        }
    }
}

impl Cluster {
    /// Who it is, and what it is to other regions.
    pub async fn overview(&self) -> Result<Overview, Error> {
        overview(self.ask(Request::Describe).await?)
    }

    /// Fails if another change has been made since the cluster was `seen`.
    async fn change_from(&self, seen: &Overview, change: Change) -> Result<Overview, Error> {
        overview(self.ask(Request::ChangeFrom(seen.ties.serial, change)).await?)
    }

    async fn change(&self, change: Change) -> Result<Overview, Error> {
        overview(self.ask(Request::Change(change)).await?)
    }

    async fn ask(&self, request: Request) -> Result<Answer, Error> {
        Ok(self.call(|admin| admin.ask_region(None, request)).await?)
    }

    async fn ask_server(&self, server: &str, request: Request) -> Result<Answer, Error> {
        let server = server.to_owned();
        Ok(self.call(move |admin| admin.ask_region(Some(&server), request)).await?)
    }

    async fn ask_owner(&self, listing: &Listing, step: Step) -> Result<Answer, Error> {
        let Listing { name, id, .. } = listing.clone();
        Ok(self.call(move |admin| admin.region_step(&name, Some(id), step)).await?)
    }
}

/// A cluster's ties to another region, or none if it does not say, as to a tenant's token.
pub fn visible_ties(admin: &pagefold_client::Admin) -> Ties {
    match admin.ask_region(None, Request::Describe) {
        Ok(Answer::Overview(overview)) => overview.ties,
        _ => Ties::default(),
    }
}

/// False if both clusters say who they are, and the first is not the follower of the `source`.
pub fn may_be_follower(cluster: &pagefold_client::Admin, source: &pagefold_client::Admin) -> bool {
    match (cluster.ask_region(None, Request::Describe), visible_ties(source).follower) {
        (Ok(Answer::Overview(overview)), Some(follower)) => overview.identity == follower.identity,
        _ => true,
    }
}

fn overview(answer: Answer) -> Result<Overview, Error> {
    if let Answer::Overview(overview) = answer { Ok(overview) } else { Err(unexpected()) }
}

fn unexpected() -> Error {
    pagefold_client::Error::unexpected_answer().into()
}

/// Whether an error says only that a database has been dropped since the census.
fn is_gone(error: &Error) -> bool {
    matches!(error, Error::Cluster(pagefold_client::Error::NotFound(_)))
}
