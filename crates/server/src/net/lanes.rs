//! The threads that read sockets.
//!
//! A shared runtime has one thread poll the sockets and wake another for each request, and that wake-up costs
//! more than the request does. A lane polls its own sockets and answers them itself. Whatever takes longer, it
//! spawns on the shared runtime, where it holds up nobody.

use std::future::poll_fn;
use std::io;
use std::num::NonZero;
use std::pin::pin;
use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::overload::Door;
use crate::tenant::MOST_LANES;

/// A server with few clients needs few threads.
const CONNECTIONS_PER_LANE: usize = 4;
/// Or one busy database would leave most of a small machine idle.
const FEWEST_LANES: usize = 3;

/// Lanes, started as they are needed. Dropping them ends their threads, and so closes their connections.
#[derive(Default)]
pub struct Lanes {
    lanes: Vec<Lane>,
    threads: LaneThreads,
}

/// A way to reach the thread of every lane, those that start later too.
#[derive(Clone, Default)]
pub struct LaneThreads(Arc<Mutex<Vec<Handle>>>);

struct Lane {
    runtime: Handle,
    door: Arc<Door>,
    /// Each of its connections holds a clone.
    load: Arc<()>,
    _stop: oneshot::Sender<()>,
}

impl LaneThreads {
    /// Returns once each has run a task.
    pub async fn visit_all(&self) {
        let visits: Vec<_> = self.0.lock().iter().map(|runtime| runtime.spawn(async {})).collect();
        join_all(visits).await;
    }
}

impl Lanes {
    pub fn threads(&self) -> LaneThreads {
        self.threads.clone()
    }

    /// Serves a connection on the least busy lane. `start` is called there, with its number, to register the socket.
    pub fn spawn<F>(&mut self, start: impl FnOnce(usize, Arc<Door>) -> F + Send + 'static) -> io::Result<()>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let most = (cores / 4).clamp(cores.min(FEWEST_LANES), MOST_LANES);
        if self.lanes.len() < most
            && self.lanes.iter().all(|lane| Arc::strong_count(&lane.load) > CONNECTIONS_PER_LANE)
        {
            let lane = Lane::start()?;
            self.threads.0.lock().push(lane.runtime.clone());
            self.lanes.push(lane);
        }
        let least_busy = self.lanes.iter().enumerate().min_by_key(|(_, lane)| Arc::strong_count(&lane.load));
        let (number, lane) = least_busy.expect("there is a lane");
        let (door, load) = (lane.door.clone(), lane.load.clone());
        lane.run(move || {
            let connection = start(number, door);
            async move {
                connection.await;
                drop(load);
            }
        });
        Ok(())
    }
}

impl Lane {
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
        let (door, (stop, stopped)) = (Arc::<Door>::default(), oneshot::channel());
        let [its_door, kept] = [door.clone(), door.clone()];
        let runtime = Builder::new_current_thread()
            .enable_io()
            .on_thread_park(move || its_door.start_round())
            .build()?;
        let lane = Self { runtime: runtime.handle().clone(), door, load: Arc::default(), _stop: stop };
        lane.run(async move || kept.keep().await);
        std::thread::Builder::new().name("lane".into()).spawn(move || drop(runtime.block_on(stopped)))?;
        Ok(lane)
    }
}
