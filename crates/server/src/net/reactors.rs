//! The threads that read sockets.
//!
//! A shared runtime has one thread poll the sockets and wake another for each request, and that wake-up costs
//! more than the request does. A reactor polls its own sockets and answers them itself. Whatever takes longer, it
//! spawns on the shared runtime, where it holds up nobody.

use std::future::{pending, poll_fn};
use std::io;
use std::num::NonZero;
use std::pin::pin;
use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::access::overload::AdmissionQueue;
use crate::access::tenant::MOST_REACTORS;
use crate::owner::Mailbox;

/// A server with few clients needs few threads.
const CONNECTIONS_PER_REACTOR: usize = 4;
/// Or one busy database would leave most of a small machine idle.
const FEWEST_REACTORS: usize = 3;

/// Reactors, started as they are needed. Dropping them ends their threads, and so closes their connections.
#[derive(Default)]
pub struct Reactors {
    reactors: Vec<Reactor>,
    threads: ReactorThreads,
}

/// A way to reach the thread of every reactor, those that start later too.
#[derive(Clone, Default)]
pub struct ReactorThreads(Arc<Mutex<Vec<Handle>>>);

struct Reactor {
    runtime: Handle,
    admission_queue: Arc<AdmissionQueue>,
    /// Each of its connections holds a clone.
    load: Arc<()>,
    _stop: oneshot::Sender<()>,
}

impl ReactorThreads {
    /// Returns once each has run a task.
    pub async fn visit_all(&self) {
        let visits: Vec<_> = self.0.lock().iter().map(|runtime| runtime.spawn(async {})).collect();
        join_all(visits).await;
    }

    /// Returns once each has stopped for good, which cancels a task that would never end.
    pub async fn stopped(&self) {
        let waits: Vec<_> = self.0.lock().iter().map(|runtime| runtime.spawn(pending::<()>())).collect();
        join_all(waits).await;
    }

    #[cfg(test)]
    pub fn first(&self) -> Option<Handle> {
        self.0.lock().first().cloned()
    }
}

impl Reactors {
    pub fn threads(&self) -> ReactorThreads {
        self.threads.clone()
    }

    /// Serves a connection on the least busy reactor. `start` is called there, with its number, to register the socket.
    pub fn spawn<F>(
        &mut self,
        start: impl FnOnce(usize, Arc<AdmissionQueue>) -> F + Send + 'static,
    ) -> io::Result<()>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let most = (cores / 4).clamp(cores.min(FEWEST_REACTORS), MOST_REACTORS);
        if self.reactors.len() < most
            && self.reactors.iter().all(|reactor| Arc::strong_count(&reactor.load) > CONNECTIONS_PER_REACTOR)
        {
            let reactor = Reactor::start()?;
            self.threads.0.lock().push(reactor.runtime.clone());
            self.reactors.push(reactor);
        }
        let least_busy =
            self.reactors.iter().enumerate().min_by_key(|(_, reactor)| Arc::strong_count(&reactor.load));
        let (number, reactor) = least_busy.expect("there is a reactor");
        let (admission_queue, load) = (reactor.admission_queue.clone(), reactor.load.clone());
        reactor.run(move || {
            let connection = start(number, admission_queue);
            async move {
                connection.await;
                drop(load);
            }
        });
        Ok(())
    }
}

impl Reactor {
    fn run<F: Future<Output = ()> + Send>(&self, start: impl FnOnce() -> F + Send + 'static) {
        let shared = Handle::current();
        self.runtime.spawn(async move {
            let mut task = pin!(start());
            poll_fn(|context| {
                let _spawn_there = shared.enter();
                task.as_mut().poll(context)
            })
            .await;
        });
    }

    fn start() -> io::Result<Self> {
        let (admission_queue, (stop, stopped)) = (Arc::<AdmissionQueue>::default(), oneshot::channel());
        let [its_admission_queue, kept] = [admission_queue.clone(), admission_queue.clone()];
        let runtime = Builder::new_current_thread()
            .enable_io()
            // Other threads wake it for its mailbox, and those answers must not wait for many new requests.
            .global_queue_interval(2)
            .on_thread_park(move || its_admission_queue.start_round())
            .build()?;
        let reactor =
            Self { runtime: runtime.handle().clone(), admission_queue, load: Arc::default(), _stop: stop };
        reactor.run(async move || pagefold_store::vital(kept.keep()).await);
        reactor.run(async || pagefold_store::vital(Mailbox::serve()).await);
        std::thread::Builder::new().name("lane".into()).spawn(move || drop(runtime.block_on(stopped)))?;
        Ok(reactor)
    }
}
