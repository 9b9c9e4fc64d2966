//! One database as a server answers for it, whether or not that server owns it.
//!
//! A [`Served`] answers reads by itself, and completes with pages what an owner has decided for a writer. It orders
//! nothing. What only an owner knows comes through its reader's [`Authority`](crate::reader::Authority).

mod completion;
mod passing;
mod progress;
mod reads;

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use pagefold_history::Origin;
use pagefold_protocol::Refusal;
use pagefold_protocol::admin::Listing;
use pagefold_protocol::transaction::Answer;
use tokio::time::timeout;

pub use self::completion::{Asker, Decider, Decision};
use self::progress::CacheProgress;
use crate::access::throttle::measure;
use crate::metrics::traffic::Traffic;
use crate::metrics::work_time::WorkTime;
use crate::reader::Reader;
use crate::request::reply::Reply;

/// What puts an answer together.
type Work = dyn Future<Output = Result<Answer, Refusal>> + Send;

pub struct Served {
    pub listing: Listing,
    /// The databases that it descends from by forks, which decide how far back a token may read.
    pub origins: Vec<Origin>,
    pub reader: Reader,
    pub cache_progress: CacheProgress,
    pub traffic: Arc<Traffic>,
    pub work_time: WorkTime,
    /// At a relay, how long an answer may wait for its pages. Then its client is sent to the owner.
    read_limit: Option<Duration>,
}

impl Served {
    pub fn new(listing: Listing, origins: Vec<Origin>, reader: Reader) -> Arc<Self> {
        Self::with_read_limit(listing, origins, reader, None)
    }

    pub fn with_read_limit(
        listing: Listing,
        origins: Vec<Origin>,
        reader: Reader,
        read_limit: Option<Duration>,
    ) -> Arc<Self> {
        let (cache_progress, traffic, work_time) = Default::default();
        Arc::new(Self { listing, origins, reader, cache_progress, traffic, work_time, read_limit })
    }

    /// Answers from a task of its own, for a request that needs I/O.
    pub fn later(
        self: &Arc<Self>,
        reply: Reply,
        work: impl Future<Output = Result<Answer, Refusal>> + Send + 'static,
    ) {
        tokio::spawn(self.clone().answer_with(Some(reply), Box::pin(work)));
    }

    /// The same for a request that reads only a few pages, and so may not have to wait at all.
    pub fn promptly(
        self: &Arc<Self>,
        reply: Reply,
        work: impl Future<Output = Result<Answer, Refusal>> + Send + 'static,
    ) {
        let (mut reply, mut work) = (Some(reply), Box::pin(work));
        if self.poll_answer(&mut reply, work.as_mut(), &mut Context::from_waker(Waker::noop())).is_pending() {
            tokio::spawn(self.clone().answer_with(reply, work));
        }
    }

    async fn answer_with(self: Arc<Self>, mut reply: Option<Reply>, mut work: Pin<Box<Work>>) {
        let answer = poll_fn(|context| self.poll_answer(&mut reply, work.as_mut(), context));
        let Some(read_limit) = self.read_limit else { return answer.await };
        _ = timeout(read_limit, answer).await;
        reply.into_iter().for_each(|it| it.refuse(Refusal::Ailing("the relay is slow to read pages".into())));
    }

    /// Goes on with an answer, and sends it if it is ready. Its time is counted, but it is never held back half done,
    /// since others may wait for it.
    fn poll_answer(
        &self,
        reply: &mut Option<Reply>,
        work: Pin<&mut Work>,
        context: &mut Context,
    ) -> Poll<()> {
        let throttle = reply.as_ref().and_then(|reply| reply.throttle.clone());
        let send = |answer: Result<_, _>| {
            reply
                .take()
                .expect("it is answered once")
                .send(answer.inspect_err(|refusal| self.reader.heed(refusal)))
        };
        measure(throttle.as_deref(), || self.work_time.count(|| work.poll(context).map(send)))
    }
}
