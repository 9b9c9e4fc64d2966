//! A server's way into the funnel of one member. It is used only while that is known to answer.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::sleep;

use super::{GROUP, HASTE, PORT, is_read, is_wanted};
use crate::StoreError;
use crate::etcd::Credentials;
use crate::etcd::backoff::Backoff;
use crate::etcd::channel::{Channel, Failure};
use crate::etcd::wire::{StatusRequest, TxnRequest, TxnResponse};
use crate::hurry::Haste;

/// The variable in which a supervisor tells its servers of funnels, as `MEMBER=FUNNEL,...`. Both are URLs.
pub const FUNNELS: &str = "PAGEFOLD_ETCD_FUNNELS";

/// A call that takes longer than this has the funnel checked.
const SUSPICION: Duration = Duration::from_millis(80);
/// A funnel that is checked has this long before its member is asked too.
const HEAD_START: Duration = Duration::from_millis(30);
/// And this long after that has answered. It grows if the funnel is often late, since giving up leaves writes in doubt.
const SHORTEST_GRACE: Duration = Duration::from_millis(120);
const LONGEST_GRACE: Duration = Duration::from_secs(1);
const CHECK_LIMIT: Duration = Duration::from_secs(2);
/// While a group is slow, hundreds of servers have a late call. Their checks must not keep it so.
const SHORTEST_REST: Duration = Duration::from_millis(40);
const LONGEST_REST: Duration = Duration::from_millis(640);
const REST_AFTER_FAILURE: Duration = Duration::from_secs(1);

pub struct Entrance {
    funnel: Channel,
    is_open: AtomicBool,
    /// How many connections to the member had been made by the last check. After another, ours may be to a machine that has restarted.
    checked_at: AtomicU64,
    closed: Notify,
    is_being_checked: AtomicBool,
    grace: Backoff,
    rest: Backoff,
}

impl Entrance {
    /// For the member with this URL, if a list such as [`FUNNELS`] has names a funnel for it.
    pub fn among(all: &str, url: &str, credentials: &Credentials) -> Result<Option<Arc<Self>>, StoreError> {
        let funnel = all.split(',').find_map(|pair| pair.strip_prefix(url)?.strip_prefix('='));
        funnel.map(|url| Self::new(url, credentials)).transpose()
    }

    fn new(url: &str, credentials: &Credentials) -> Result<Arc<Self>, StoreError> {
        let (is_open, checked_at, closed, is_being_checked) = Default::default();
        let (funnel, grace) = (Channel::new(url, credentials)?, Backoff::new(SHORTEST_GRACE, LONGEST_GRACE));
        let rest = Backoff::new(SHORTEST_REST, LONGEST_REST);
        Ok(Arc::new(Self { funnel, is_open, checked_at, closed, is_being_checked, grace, rest }))
    }

    /// `None` if the member itself is to be called, since the request has not got to it or is only a read.
    pub async fn call(
        self: &Arc<Self>,
        member: &Arc<Channel>,
        group: u64,
        request: &TxnRequest,
    ) -> Option<Result<TxnResponse, Failure>> {
        let (closed, port) = (self.closed.notified(), member.address.rsplit(':').next()?.parse().ok()?);
        if !self.is_open.load(SeqCst) || self.checked_at.load(SeqCst) != member.connections_made() {
            self.check(member);
            return None;
        } else if !is_wanted(request) {
            return None;
        }
        let keep_checking = async {
            loop {
                sleep(SUSPICION).await;
                self.check(member);
            }
        };
        let headers = [(PORT, port), (GROUP, group), (HASTE, Haste::of_this_task() as u64)];
        tokio::select! {
            biased;
            outcome = self.funnel.call_with(&headers, request) => match outcome {
                Err(Failure::NotSent(_)) => None,
                outcome => Some(outcome),
            },
            () = closed => {
                let silence = || Failure::InDoubt(format!("the funnel at {} has gone silent", self.funnel.address));
                (!is_read(request)).then(|| Err(silence()))
            }
            never = keep_checking => never,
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
                sleep(HEAD_START).await;
                if this.is_open.load(SeqCst) && member.call(&StatusRequest {}).await.is_ok() {
                    let grace = this.grace.current();
                    this.grace.double();
                    sleep(grace).await;
                    this.set_open(false);
                }
                std::future::pending().await
            };
            let answers = tokio::select! {
                biased;
                answer = this.funnel.call_within(CHECK_LIMIT, &StatusRequest {}) => answer.is_ok(),
                never = overtake => never,
            };
            this.set_open(answers);
            this.checked_at.store(connections, SeqCst);
            sleep(if answers { this.rest.current() } else { REST_AFTER_FAILURE }).await;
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
