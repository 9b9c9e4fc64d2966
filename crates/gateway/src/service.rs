//! Carrying out a request that has been read: finding its stream, and a thread that may wait.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use pagefold_client::Name;
use pagefold_web::Permit;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::address::Address;
use crate::alarm::Alarms;
use crate::answer::{Form, Reply, Room};
use crate::callers::{Caller, Callers};
use crate::connection::begins_with;
use crate::failure::Failure;
use crate::management::{Job, Management};
use crate::memory::Charge;
use crate::opening;
use crate::request::{Pipeline, Request};
use crate::stream::Stream;
use crate::streams::Streams;

/// How often statements and streams are held against their limits on time.
const TICK: Duration = Duration::from_millis(100);
const PANICKED: &str = "the gateway has failed at this request";

pub struct Service {
    pub callers: Callers,
    pub request_time: Duration,
    streams: Streams,
    alarms: Alarms,
    management: Management,
}

enum Start {
    Old(Box<Stream>),
    New(Permit),
}

struct Served {
    stream: Stream,
    room: Room,
    replies: Vec<Result<Reply, Failure>>,
}

impl Service {
    pub fn new(callers: Callers, streams: Streams, request_time: Duration) -> Self {
        Self { callers, request_time, streams, alarms: Alarms::default(), management: Management::new() }
    }

    /// Closing a connection may wait for the cluster, so that is left to other threads.
    pub async fn enforce_times(self: Arc<Self>) {
        loop {
            sleep(TICK).await;
            self.alarms.ring();
            for stream in self.streams.take_abandoned() {
                spawn_blocking(|| drop(stream));
            }
            let spares = self.callers.take_unused();
            if !spares.is_empty() {
                spawn_blocking(|| drop(spares));
            }
        }
    }

    /// This goes on if the caller hangs up, and its stream then waits out its limit. `charge` is for the request's memory.
    ///
    /// The answer always waits for the SQL to end. Until then that may still commit, behind the back of a caller who has been
    /// told of an unknown outcome, has looked, and has repeated it.
    pub async fn run_sql(
        self: Arc<Self>,
        caller: Arc<Caller>,
        address: Address,
        (Pipeline { baton, requests }, charge): (Pipeline, Charge),
        form: Form,
    ) -> Result<Bytes, Failure> {
        let start = match baton {
            Some(baton) => Start::Old(self.streams.take(&baton, &caller, &address)?.into()),
            None => Start::New(self.streams.place_for(&caller).await?),
        };
        let deadline = Instant::now() + self.request_time;
        let answer = spawn_blocking(move || {
            let Served { stream, room, replies } = match start {
                Start::Old(stream) => self.serve(*stream, &requests, deadline),
                Start::New(place) => self.serve_new(caller, address, place, &requests, deadline)?,
            };
            drop((requests, charge));
            Ok(room.into_answer(form, self.streams.put(stream).as_deref(), &replies))
        });
        answer.await.map_err(|_| Failure::unknown(PANICKED))?
    }

    fn serve_new(
        &self,
        caller: Arc<Caller>,
        address: Address,
        mut place: Permit,
        requests: &[Request],
        deadline: Instant,
    ) -> Result<Served, Failure> {
        if address.past.is_none()
            && let Some(spare) = caller.take_spare(&address.name)
        {
            let served =
                self.serve(Stream::new(caller.clone(), address.clone(), spare, place), requests, deadline);
            // The spare's database has been dropped, and the name may stand for another by now.
            if !served.stream.has_lost_database() || served.stream.may_have_saved() {
                return Ok(served);
            }
            place = served.stream.into_place();
        }
        let db = opening::open(&caller, &address, creates(requests), &self.alarms)?;
        Ok(self.serve(Stream::new(caller, address, db, place), requests, deadline))
    }

    fn serve(&self, mut stream: Stream, requests: &[Request], deadline: Instant) -> Served {
        let mut room = Room::new(&stream.caller.account);
        let replies = requests.iter().map(|request| stream.serve(request, &mut room, deadline)).collect();
        if stream.has_lost_database() {
            self.callers.forget(&stream.address.name);
        }
        Served { stream, room, replies }
    }

    /// The job goes on if the caller hangs up.
    pub async fn manage(self: Arc<Self>, caller: Arc<Caller>, name: Name, job: Job) -> Result<(), Failure> {
        let done = tokio::spawn(async move {
            let done = self.management.run(&caller, job).await;
            _ = spawn_blocking(move || self.callers.forget(&name)).await;
            done
        });
        done.await.map_err(|_| Failure::unknown(PANICKED))?
    }
}

/// Whether a stream's first request has a `CREATE`. Only that makes a missing database, so a late query can't undo a drop.
fn creates(requests: &[Request]) -> bool {
    requests.iter().any(|request| {
        let is_script = matches!(request, Request::Sequence(_));
        let mut statements =
            request.texts().into_iter().flat_map(|sql| sql.split(move |it| is_script && it == ';'));
        statements.any(|sql| begins_with(sql, &["create"]))
    })
}
