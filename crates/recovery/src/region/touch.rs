//! Showing each server of a source that `follow` still reaches it.
//!
//! A source takes no writes once this has fallen silent without a farewell. So it has a thread and connections
//! of its own, which no slow link, no follower that is down and no unread output can hold up.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, thread};

use futures::future::join_all;
use pagefold_client::{Admin, Touch};
use pagefold_protocol::region::{DOWN_AFTER, Pledge};
use tokio::runtime::Builder;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, LocalSet, spawn_local};
use tokio::time::{Instant, sleep};

use crate::Cluster;

const EVERY: Duration = Duration::from_millis(200);
/// Each takes a thread while it is asked.
const MOST_SERVERS: usize = 4096;
const LIST_EVERY: Duration = Duration::from_secs(10);
/// A server that has failed for so long is left until it is listed again.
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);

/// Whoever will [say farewell](say_farewell) for a `follow` once that has ended.
pub trait Survivor: Send + 'static {
    /// That of its pledges.
    fn secret(&self) -> [u8; 16];

    /// Takes note of a server that is about to be given one.
    fn add(&mut self, server: &str);
}

/// What `follow` can say of the source's servers.
#[derive(Clone, Default)]
pub struct LastTouch(Arc<Mutex<Signs>>);

#[derive(Default)]
struct Signs {
    /// When any of them last took one.
    taken: Option<Instant>,
    /// Those that may go on though they hear no more: they have been told farewell, or are of 0.1.0.
    unpledged: HashSet<String>,
}

impl LastTouch {
    /// For how long all have been missing it, if all have to stop for that.
    pub fn silence(&self) -> Option<Duration> {
        let signs = self.signs();
        signs.taken.filter(|_| signs.unpledged.is_empty()).map(|it| it.elapsed())
    }

    fn signs(&self) -> MutexGuard<'_, Signs> {
        self.0.lock().expect("nothing panics under it")
    }

    fn note(&self, server: &str, is_pledged: bool) {
        let mut signs = self.signs();
        signs.taken = Some(Instant::now());
        _ = if is_pledged { signs.unpledged.remove(server) } else { signs.unpledged.insert(server.into()) };
    }
}

/// Goes on until the result is dropped.
pub fn keep_in_touch(
    source: Cluster,
    last: LastTouch,
    survivor: impl Survivor,
) -> io::Result<oneshot::Sender<()>> {
    let (runtime, (keep, dropped)) = (
        Builder::new_current_thread().enable_time().max_blocking_threads(MOST_SERVERS).build()?,
        oneshot::channel(),
    );
    thread::Builder::new().spawn(move || {
        let tasks = LocalSet::new();
        tasks.spawn_local(with_all(source, last, survivor));
        _ = tasks.block_on(&runtime, dropped);
        runtime.shutdown_background();
    })?;
    Ok(keep)
}

async fn with_all(source: Cluster, last: LastTouch, mut survivor: impl Survivor) {
    let (mut tasks, mut pledges) = (HashMap::<String, JoinHandle<()>>::new(), HashMap::new());
    loop {
        let servers = source.call(|admin| admin.servers()).await;
        tasks.retain(|_, task| !task.is_finished());
        if let Ok(servers) = &servers {
            last.signs().unpledged.retain(|it| servers.contains(it) || tasks.contains_key(it));
        }
        for server in servers.into_iter().flatten() {
            let pledge = pledges.entry(server.clone()).or_insert_with(|| {
                survivor.add(&server);
                Rc::new(Cell::new(Pledge { secret: survivor.secret(), serial: 0 }))
            });
            tasks.entry(server.clone()).or_insert_with(|| {
                spawn_local(with_one(source.clone(), server, last.clone(), pledge.clone()))
            });
        }
        sleep(LIST_EVERY).await;
    }
}

async fn with_one(source: Cluster, server: String, last: LastTouch, pledge: Rc<Cell<Pledge>>) {
    let (mut answered, touch) = (Instant::now(), SharedTouch::new(&source, &server));
    while answered.elapsed() < GIVE_UP_AFTER {
        let given = pledge.get();
        match touch.call(move |admin, touch| admin.keep_in_touch(touch, given)).await {
            Ok(Some(is_pledged)) => {
                answered = Instant::now();
                last.note(&server, is_pledged);
            }
            Ok(None) => {}
            // The end of a token must not stop the source. From here on nothing is attested, so it may go on.
            Err(_) => {
                last.note(&server, false);
                pledge.set(Pledge { serial: given.serial + 1, ..given });
                _ = touch.call(move |admin, touch| admin.say_farewell(touch, given)).await;
            }
        }
        sleep(EVERY).await;
    }
}

/// Tells servers that a `follow` has ended for good, so that they go on without it. It tries for as long as that can count.
pub async fn say_farewell(source: &Cluster, secret: [u8; 16], servers: &[String]) {
    let (pledge, began) = (Pledge { secret, serial: u64::MAX }, Instant::now());
    let tell = async |server: &String| {
        let touch = SharedTouch::new(source, server);
        while began.elapsed() < DOWN_AFTER
            && !matches!(touch.call(move |admin, touch| admin.say_farewell(touch, pledge)).await, Ok(true))
        {
            sleep(EVERY).await;
        }
    };
    join_all(servers.iter().map(tell)).await;
}

/// One server's connections, for calls that block.
struct SharedTouch<'a>(&'a Cluster, Arc<Mutex<Touch>>);

impl<'a> SharedTouch<'a> {
    fn new(source: &'a Cluster, server: &str) -> Self {
        Self(source, Arc::new(Mutex::new(Touch::new(server.into()))))
    }

    async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Admin, &mut Touch) -> Result<T, pagefold_client::Error> + Send + 'static,
    ) -> Result<T, pagefold_client::Error> {
        let touch = self.1.clone();
        self.0.call(move |admin| call(admin, &mut touch.lock().expect("the client does not panic"))).await
    }
}
