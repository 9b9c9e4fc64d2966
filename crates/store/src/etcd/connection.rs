//! The one connection that a channel has to its member.
//!
//! A TLS handshake costs etcd as much as ten requests. If hundreds of servers each made one for every call that was late, a group
//! that had fallen behind would never catch up. So all calls share one dial, which outlasts them, and a connection is
//! given up only when it does not answer at all.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use h2::client::SendRequest;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::backoff::Backoff;

/// How long a call waits for a dial.
const WAIT_LIMIT: Duration = Duration::from_secs(1);
const SHORTEST_PROBE: Duration = Duration::from_secs(1);
const LONGEST_PROBE: Duration = Duration::from_secs(8);
/// For a connection that the kernel ends if the other machine does not acknowledge what is sent.
const PATIENT_PROBE: Duration = Duration::from_secs(15);

pub type Sender = SendRequest<Bytes>;
type Dial = Shared<BoxFuture<'static, Result<Sender, String>>>;

pub struct Connection {
    /// The last dial, which may be under way.
    dial: Mutex<Option<Dial>>,
    made: AtomicU64,
    is_in_doubt: AtomicBool,
    /// How long the member may take over a probe. A dial gets twice that.
    probe_limit: Backoff,
}

impl Connection {
    pub fn new(is_patient: bool) -> Arc<Self> {
        let probe_limit = match is_patient {
            true => Backoff::new(PATIENT_PROBE, PATIENT_PROBE),
            false => Backoff::new(SHORTEST_PROBE, LONGEST_PROBE),
        };
        Arc::new(Self { dial: Mutex::default(), made: 0.into(), is_in_doubt: false.into(), probe_limit })
    }

    /// How many dials have succeeded.
    pub fn made(&self) -> u64 {
        self.made.load(SeqCst)
    }

    /// Whether the connection of this number is the last, and is not known to have ended.
    pub fn is_open(&self, number: u64) -> bool {
        let mut context = Context::from_waker(Waker::noop());
        let open = self.open();
        self.made() == number
            && open.is_some_and(|(_, mut it)| !matches!(it.poll_ready(&mut context), Poll::Ready(Err(_))))
    }

    /// The way to send a request. It calls `connect` if there is neither a connection nor a dial.
    pub async fn ready<F>(self: &Arc<Self>, connect: impl Fn() -> F) -> Result<Sender, String>
    where
        F: Future<Output = io::Result<Sender>> + Send + 'static,
    {
        let mut may_be_stale = true;
        loop {
            let dial = Dial::clone(self.dial.lock().get_or_insert_with(|| {
                may_be_stale = false;
                self.start(connect())
            }));
            let failure = match timeout(WAIT_LIMIT, dial.clone()).await.map_err(|why| why.to_string())? {
                Ok(sender) => match sender.ready().await {
                    Ok(sender) => return Ok(sender),
                    Err(why) => why.to_string(),
                },
                Err(why) => why,
            };
            self.forget(&dial);
            if !std::mem::take(&mut may_be_stale) {
                return Err(failure);
            }
        }
    }

    /// Gives up the connection unless it answers `probe` in time. After a partition TCP can take minutes to notice.
    pub fn doubt<F>(self: &Arc<Self>, probe: impl FnOnce(Sender) -> F)
    where
        F: Future<Output = bool> + Send + 'static,
    {
        let Some((dial, sender)) = self.open().filter(|_| !self.is_in_doubt.swap(true, SeqCst)) else {
            return;
        };
        let (doubt, answer) =
            (Doubt(Arc::downgrade(self)), timeout(self.probe_limit.current(), probe(sender)));
        tokio::spawn(async move {
            if answer.await != Ok(true)
                && let Some(this) = doubt.0.upgrade()
            {
                this.probe_limit.double();
                this.forget(&dial);
            }
            drop(doubt);
        });
    }

    fn open(&self) -> Option<(Dial, Sender)> {
        let dial = self.dial.lock().clone()?;
        let sender = dial.peek()?.clone().ok()?;
        Some((dial, sender))
    }

    fn forget(&self, dial: &Dial) {
        self.dial.lock().take_if(|last| last.ptr_eq(dial));
    }

    fn start(self: &Arc<Self>, connect: impl Future<Output = io::Result<Sender>> + Send + 'static) -> Dial {
        let this = self.clone();
        let task = tokio::spawn(async move {
            let sender = timeout(this.probe_limit.current() * 2, connect).await;
            let sender = sender.inspect_err(|_| this.probe_limit.double())??;
            this.made.fetch_add(1, SeqCst);
            io::Result::Ok(sender)
        });
        task.map(|outcome| outcome.unwrap_or_else(|why| Err(why.into())).map_err(|why| why.to_string()))
            .boxed()
            .shared()
    }
}

/// Lets the next probe start, even if this one's runtime has ended.
struct Doubt(Weak<Connection>);

impl Drop for Doubt {
    fn drop(&mut self) {
        if let Some(connection) = self.0.upgrade() {
            connection.is_in_doubt.store(false, SeqCst);
        }
    }
}
