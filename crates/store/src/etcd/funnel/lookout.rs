//! Asking a member how it is, on behalf of all servers.
//!
//! They want to know that when a group is slow or has an election, which is when it has no time to tell each of them. So the funnel
//! has one question under way at most, and rests in proportion to the time that it took. Nobody is given the answer to a question
//! that is older than their own.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prost::Message;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::etcd::channel::{CALL_LIMIT, Channel};
use crate::etcd::member::Metrics;
use crate::etcd::wire::{Request, StatusRequest, StatusResponse};

/// The longest that a request waits for the member's view to change.
pub const HOLD: Duration = Duration::from_secs(1);
/// While any does, the member is asked ever less often.
const FIRST_POLL: Duration = Duration::from_millis(20);
const LAST_POLL: Duration = Duration::from_millis(100);
/// How long an unhurried request waits for others to share its question.
const UNHURRIED: Duration = Duration::from_millis(400);
const LONGEST_REST: Duration = Duration::from_millis(100);

/// Who leads, as far as one member knows.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct View {
    #[prost(uint64, tag = 1)]
    pub term: u64,
    #[prost(uint64, tag = 2)]
    leader: u64,
}

/// What a server asks a funnel about its member.
#[derive(Clone, Copy, Message)]
pub struct Look {
    /// The answer is held back for as long as this is the member's view, up to [`HOLD`].
    #[prost(message, optional, tag = 1)]
    pub known: Option<View>,
    #[prost(bool, tag = 2)]
    pub wants_facts: bool,
    #[prost(bool, tag = 3)]
    pub is_unhurried: bool,
}

#[derive(Clone, Message)]
pub struct Sighting {
    #[prost(message, optional, tag = 1)]
    pub status: Option<StatusResponse>,
    /// Why there is none.
    #[prost(string, tag = 2)]
    pub trouble: String,
    /// The [lasting](Metrics::lasting) metrics of the process that gave the status.
    #[prost(string, optional, tag = 3)]
    pub facts: Option<String>,
}

impl Request for Look {
    const METHOD: &str = "/pagefold.Funnel/Look";
    type Response = Sighting;
}

impl From<&StatusResponse> for View {
    fn from(status: &StatusResponse) -> Self {
        Self { term: status.raft_term, leader: status.leader }
    }
}

pub struct Lookout {
    /// By when somebody wants the next question asked.
    due: watch::Sender<Option<Instant>>,
    /// With the time at which it was asked for.
    latest: watch::Sender<Option<(Instant, Sighting)>>,
    /// Its receivers are those who wait for a change.
    view: watch::Sender<View>,
}

impl Lookout {
    pub fn start(member: Arc<Channel>) -> Arc<Self> {
        let (due, latest, view) = Default::default();
        let lookout = Arc::new(Self { due, latest, view });
        tokio::spawn(lookout.clone().keep_asking(member));
        lookout
    }

    pub async fn answer(&self, look: Look) -> Sighting {
        let mut wait = if look.is_unhurried { UNHURRIED } else { Duration::ZERO };
        if let Some(known) = look.known {
            let mut view = self.view.subscribe();
            self.ask_within(LAST_POLL);
            if timeout(HOLD, view.wait_for(|now| *now != known)).await.is_err() {
                wait = wait.max(LAST_POLL);
            }
        }
        let mut sighting = self.next(wait).await;
        while look.wants_facts && sighting.status.is_some() && sighting.facts.is_none() {
            sighting = self.next(LAST_POLL).await;
        }
        sighting
    }

    async fn next(&self, wait: Duration) -> Sighting {
        let (came, mut latest) = (Instant::now(), self.latest.subscribe());
        self.ask_within(wait);
        let found = latest.wait_for(|it| it.as_ref().is_some_and(|(asked, _)| *asked >= came)).await;
        found.ok().and_then(|it| Some(it.as_ref()?.1.clone())).expect("the sender is ours")
    }

    fn ask_within(&self, wait: Duration) {
        let wanted = Instant::now() + wait;
        self.due.send_if_modified(|due| {
            let is_sooner = due.is_none_or(|due| wanted < due);
            *due = if is_sooner { Some(wanted) } else { *due };
            is_sooner
        });
    }

    async fn until_due(&self) {
        let mut due = self.due.subscribe();
        loop {
            let Some(at) = *due.borrow_and_update() else {
                _ = due.changed().await;
                continue;
            };
            if at <= Instant::now() {
                break;
            }
            tokio::select! {
                () = sleep_until(at) => {}
                _ = due.changed() => {}
            }
        }
        self.due.send_replace(None);
    }

    async fn keep_asking(self: Arc<Self>, member: Arc<Channel>) {
        let (mut facts, mut pause, mut last_poll) = (Facts::default(), FIRST_POLL, Instant::now());
        loop {
            self.until_due().await;
            let (asked, known) = (Instant::now(), facts.read.lock().clone());
            let sighting = match member.call_within(CALL_LIMIT, &StatusRequest {}).await {
                Ok(status) => {
                    let view = View::from(&status);
                    self.view.send_if_modified(|last| std::mem::replace(last, view) != view);
                    let known = known.filter(|(connection, _)| *connection == member.connections_made());
                    if known.is_none() {
                        facts.ask(&member);
                    }
                    Sighting { status: Some(status), trouble: String::new(), facts: known.map(|it| it.1) }
                }
                Err(failure) => Sighting { status: None, trouble: failure.to_string(), facts: None },
            };
            self.latest.send_replace(Some((asked, sighting)));
            if self.view.receiver_count() > 0 {
                pause =
                    if last_poll.elapsed() > HOLD { FIRST_POLL } else { LAST_POLL.min(pause + pause / 16) };
                last_poll = Instant::now();
                self.ask_within(pause);
            }
            sleep(LONGEST_REST.min(asked.elapsed() * 2)).await;
        }
    }
}

/// The metrics that last as long as a member's process. A page of them costs it as much as hundreds of calls, so it is read once for
/// each connection. One that answers both before and after that has led to the same process.
#[derive(Default)]
struct Facts {
    /// With the number of the connection that answered before.
    read: Arc<Mutex<Option<(u64, String)>>>,
    reader: Option<JoinHandle<()>>,
}

impl Facts {
    fn ask(&mut self, member: &Arc<Channel>) {
        let (connection, read, member) = (member.connections_made(), self.read.clone(), member.clone());
        let is_read = read.lock().as_ref().is_some_and(|(last, _)| *last == connection);
        if !is_read && self.reader.as_ref().is_none_or(JoinHandle::is_finished) {
            self.reader = Some(tokio::spawn(async move {
                match member.metrics().await {
                    Ok(page) => *read.lock() = Some((connection, Metrics(page).lasting())),
                    Err(_) => sleep(HOLD).await,
                }
            }));
        }
    }
}
