//! A server's way into the funnel of one member. It is used only while that is known to answer.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::lookout::{HOLD, Look, Sighting};
use super::{GROUP, HASTE, PORT, is_read, is_wanted};
use crate::StoreError;
use crate::etcd::Credentials;
use crate::etcd::backoff::Backoff;
use crate::etcd::channel::{CALL_LIMIT, Channel, Failure};
use crate::etcd::wire::{StatusRequest, TxnRequest, TxnResponse};
use crate::hurry::Haste;

/// The variable in which a supervisor tells its servers of funnels, as `MEMBER=FUNNEL,...`. Both are URLs.
pub const FUNNELS: &str = "PAGEFOLD_ETCD_FUNNELS";

/// A call that takes longer than this, and than twice what others have lately taken, has the funnel checked.
const SUSPICION: Duration = Duration::from_millis(80);
/// A funnel that is checked has this much less than its grace before its member is asked too.
const HEAD_START_LESS: Duration = Duration::from_millis(90);
/// It has its grace after that has answered. It grows if the funnel is often late, since giving up leaves writes in doubt.
const SHORTEST_GRACE: Duration = Duration::from_millis(120);
const LONGEST_GRACE: Duration = Duration::from_secs(1);
/// And it is at least so many times what the member took.
const MEMBERS_TIMES: u32 = 20;
/// While a group is slow, hundreds of servers have a late call. Their checks must not keep it so.
const SHORTEST_REST: Duration = Duration::from_millis(40);
const LONGEST_REST: Duration = Duration::from_millis(640);
const REST_AFTER_FAILURE: Duration = Duration::from_secs(1);

pub struct Entrance {
    funnel: Channel,
    /// The member's.
    port: u64,
    is_open: AtomicBool,
    /// How many connections to the member had been made by the last check. After another, ours may be to a machine that has restarted.
    checked_at: AtomicU64,
    closed: Notify,
    is_being_checked: AtomicBool,
    grace: Backoff,
    rest: Backoff,
    late_after: Backoff,
}

impl Entrance {
    /// For the member with this URL, if a list such as [`FUNNELS`] has names a funnel for it.
    pub fn among(all: &str, url: &str, credentials: &Credentials) -> Result<Option<Arc<Self>>, StoreError> {
        let funnel = all.split(',').find_map(|pair| pair.strip_prefix(url)?.strip_prefix('='));
        let port = url::Url::parse(url).ok().and_then(|it| it.port_or_known_default());
        funnel.zip(port).map(|(url, port)| Self::new(url, port.into(), credentials)).transpose()
    }

    fn new(url: &str, port: u64, credentials: &Credentials) -> Result<Arc<Self>, StoreError> {
        let (is_open, checked_at, closed, is_being_checked) = Default::default();
        let (funnel, grace) =
            (Channel::new(url, credentials)?.patient(), Backoff::new(SHORTEST_GRACE, LONGEST_GRACE));
        let (rest, late_after) =
            (Backoff::new(SHORTEST_REST, LONGEST_REST), Backoff::new(SUSPICION, LONGEST_REST));
        Ok(Arc::new(Self {
            funnel,
            port,
            is_open,
            checked_at,
            closed,
            is_being_checked,
            grace,
            rest,
            late_after,
        }))
    }

    /// `None` if the member itself is to be called, since the request has not got to it or is only a read.
    pub async fn call(
        self: &Arc<Self>,
        member: &Arc<Channel>,
        group: u64,
        request: &TxnRequest,
    ) -> Option<Result<TxnResponse, Failure>> {
        let closed = self.closed.notified();
        if !self.prepare(member) || !is_wanted(request) {
            return None;
        }
        let began = Instant::now();
        let headers = [(PORT, self.port), (GROUP, group), (HASTE, Haste::of_this_task() as u64)];
        tokio::select! {
            biased;
            outcome = self.funnel.call_with(&headers, request) => match outcome {
                Err(Failure::NotSent(_)) => None,
                outcome => Some(outcome.inspect(|_| self.late_after.allow_for(began.elapsed()))),
            },
            () = closed => {
                let silence = || Failure::InDoubt(format!("the funnel at {} has gone silent", self.funnel.address));
                (!is_read(request)).then(|| Err(silence()))
            }
            never = self.keep_checking(member, Duration::ZERO) => never,
        }
    }

    /// `None` if the member itself is to be asked.
    pub async fn sight(
        self: &Arc<Self>,
        member: &Arc<Channel>,
        look: Look,
    ) -> Option<Result<Sighting, Failure>> {
        let closed = self.closed.notified();
        self.prepare(member);
        if !self.is_open.load(SeqCst) {
            return None;
        }
        let expected = if look.known.is_some() { HOLD + LONGEST_REST } else { Duration::ZERO };
        tokio::select! {
            biased;
            outcome = timeout(CALL_LIMIT, self.look(look)) => match outcome {
                Ok(outcome) => outcome.ok().map(Ok),
                Err(_) => Some(Err(self.funnel.abandon("no answer in time"))),
            },
            () = closed => None,
            never = self.keep_checking(member, expected) => never,
        }
    }

    /// Asks the funnel about its member, whether or not it is known to answer. That of 0.2.0 declines.
    pub async fn look(&self, look: Look) -> Result<Sighting, Failure> {
        self.funnel.call_with(&[(PORT, self.port)], &look).await
    }

    pub fn connections_made(&self) -> u64 {
        self.funnel.connections_made()
    }

    /// Whether it is ready for calls. If not, it is checked.
    pub fn prepare(self: &Arc<Self>, member: &Arc<Channel>) -> bool {
        let is_ready = self.is_open.load(SeqCst) && self.checked_at.load(SeqCst) == member.connections_made();
        if !is_ready {
            self.check(member);
        }
        is_ready
    }

    /// For as long as a call is later than `expected`.
    async fn keep_checking<T>(self: &Arc<Self>, member: &Arc<Channel>, expected: Duration) -> T {
        sleep(expected + self.late_after.current()).await;
        loop {
            self.check(member);
            sleep(SUSPICION).await;
        }
    }

    /// Opens it if the funnel answers, and closes it while the member does and the funnel does not. A machine that is slow as a
    /// whole must keep its funnel, or it would be slower still.
    fn check(self: &Arc<Self>, member: &Arc<Channel>) {
        if self.is_being_checked.swap(true, SeqCst) {
            return;
        }
        let (check, member) = (Check(self.clone()), member.clone());
        tokio::spawn(async move {
            let (this, connections) = (&*check.0, member.connections_made());
            let overtake = async {
                sleep(this.grace.current().max(this.late_after.current()) - HEAD_START_LESS).await;
                let asked = Instant::now();
                if this.is_open.load(SeqCst) && member.call(&StatusRequest {}).await.is_ok() {
                    let grace = this.grace.current().max(asked.elapsed() * MEMBERS_TIMES);
                    this.grace.double();
                    sleep(grace).await;
                    this.set_open(false);
                }
                std::future::pending().await
            };
            let answer = tokio::select! {
                biased;
                answer = timeout(CALL_LIMIT, this.funnel.call(&StatusRequest {})) => answer,
                never = overtake => never,
            };
            match &answer {
                Ok(answer) => this.set_open(answer.is_ok()),
                // Silence closes it only if the member has done better.
                Err(_) => drop(this.funnel.abandon("no answer in time")),
            }
            this.checked_at.store(connections, SeqCst);
            sleep(if matches!(answer, Ok(Ok(_))) { this.rest.current() } else { REST_AFTER_FAILURE }).await;
            this.rest.double();
        });
    }

    fn set_open(&self, is_open: bool) {
        if self.is_open.swap(is_open, SeqCst) && !is_open {
            self.closed.notify_waiters();
        }
    }
}

/// Lets the next check start, even if this one's runtime has ended.
struct Check(Arc<Entrance>);

impl Drop for Check {
    fn drop(&mut self) {
        self.0.is_being_checked.store(false, SeqCst);
    }
}
