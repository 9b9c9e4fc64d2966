//! Carrying out a request that has been read: finding its stream, and a thread that may wait.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use pagefold_callbacks::sql::{is_any, tokens};
use pagefold_web::Permit;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::address::Address;
use crate::alarm::Alarms;
use crate::answer::{Form, Reply, Room};
use crate::baton::Position;
use crate::callers::{Caller, Callers};
use crate::failure::Failure;
use crate::guarded::Guarded;
use crate::management::{Job, Management};
use crate::memory::Charge;
use crate::opening;
use crate::readers::LoneQuery;
use crate::request::{Pipeline, Request};
use crate::session::Session;
use crate::stream::Stream;
use crate::streams::Streams;
use crate::verb::begins_with;

/// How often statements and streams are held against their limits on time.
const TICK: Duration = Duration::from_millis(100);
const PANICKED: &str = "the gateway has failed at this request";

pub struct Service {
    pub callers: Callers,
    pub request_time: Duration,
    streams: Streams,
    alarms: Alarms,
    management: Management,
    /// `None` if the gateway asks for no tokens.
    guarded: Option<Guarded>,
}

enum Start {
    Old(Box<Stream>),
    New(Permit),
}

impl Service {
    pub fn new(callers: Callers, streams: Streams, request_time: Duration, guarded: Option<Guarded>) -> Self {
        Self {
            callers,
            request_time,
            streams,
            alarms: Alarms::default(),
            management: Management::new(),
            guarded,
        }
    }

    /// This may wait for the cluster.
    pub fn check_cluster(&self) -> Result<(), Failure> {
        self.guarded.as_ref().map_or(Ok(()), Guarded::check)
    }

    /// Closing a connection may wait for the cluster, so that is left to other threads.
    pub async fn enforce_times(self: Arc<Self>) {
        loop {
            sleep(TICK).await;
            self.alarms.ring();
            for stream in self.streams.take_abandoned() {
                spawn_blocking(|| drop(stream));
            }
            let unused = self.callers.take_unused();
            if !unused.is_empty() {
                spawn_blocking(|| drop(unused));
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
            let mut stream = match start {
                Start::Old(stream) => *stream,
                Start::New(place) => {
                    self.check_cluster()?;
                    let open = || opening::open(&caller, &address, creates(&requests), &self.alarms);
                    // One to the past would answer without asking the cluster whether the token and the version are still good.
                    if let Some(query) = LoneQuery::of(&requests).filter(|_| address.past.is_none()) {
                        let mut room = Room::new(&caller.account);
                        let rows = caller.readers.ask(
                            &address.name,
                            query,
                            (&caller.account, &mut room),
                            deadline,
                            open,
                        )?;
                        return Ok(room.into_answer(
                            form,
                            None,
                            &[rows.map(Reply::Execute), Ok(Reply::Done("close"))],
                        ));
                    }
                    let session = Session::Open(open()?);
                    Stream::new(caller, address, session, Some(place))
                }
            };
            let mut room = Room::new(&stream.caller.account);
            let replies =
                Vec::from_iter(requests.iter().map(|request| stream.serve(request, &mut room, deadline)));
            drop((requests, charge));
            Ok(room.into_answer(form, self.streams.put(stream).as_deref(), &replies))
        });
        answer.await.map_err(|_| Failure::unknown(PANICKED))?
    }

    /// Answers a request that could not be read. That ends its stream, whose transaction would otherwise be saved without it.
    pub async fn refuse(
        &self,
        caller: &Arc<Caller>,
        address: &Address,
        baton: Option<String>,
        form: Form,
        failure: Failure,
    ) -> Result<Bytes, Failure> {
        let Some(stream) = baton.and_then(|baton| self.streams.take(&baton, caller, address).ok()) else {
            return Err(failure);
        };
        let had_transaction = stream.is_in_transaction();
        _ = spawn_blocking(|| drop(stream)).await;
        match form {
            Form::Cursor if had_transaction => {
                let baton = Position::FailedTransaction.new_baton();
                Ok(Room::new(&caller.account).into_answer(form, Some(&baton), &[Err(failure)]))
            }
            // A pipeline's answer would need a result for each of its requests.
            _ => Err(failure),
        }
    }

    /// The job goes on if the caller hangs up.
    pub async fn manage(self: Arc<Self>, caller: Arc<Caller>, job: Job) -> Result<(), Failure> {
        let done = tokio::spawn(async move {
            let service = self.clone();
            spawn_blocking(move || service.check_cluster()).await.map_err(Failure::unknown)??;
            self.management.run(&caller, job).await
        });
        done.await.map_err(|_| Failure::unknown(PANICKED))?
    }
}

/// Whether a stream's first request has a `CREATE`. Only that makes a missing database, so a late query can't undo a drop.
fn creates(requests: &[Request]) -> bool {
    requests.iter().any(|request| {
        let is_script = matches!(request, Request::Sequence(_));
        request.texts().into_iter().any(|sql| match is_script {
            // The word is reserved, so it only ever starts a statement.
            true => tokens(sql.as_bytes()).any(|word| is_any(word, &["create"])),
            false => begins_with(sql, &["create"]),
        })
    })
}
