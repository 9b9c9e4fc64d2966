//! The routes, and a request's way from its socket to a thread that may wait.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{Path, Query, Request as HttpRequest, State};
use axum::http::{Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{any, get};
use axum::{Json, Router};
use futures::StreamExt;
use pagefold_access::Access;
use pagefold_client::{Client, Name, Settings};
use pagefold_web::{bearer_token, is_from_other_site};
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::address::Address;
use crate::alarm::Alarms;
use crate::answer::{Reply, Room};
use crate::callers::{Caller, Callers};
use crate::connection::begins_with;
use crate::failure::{Failure, Kind};
use crate::management::{Job, Management, Origin};
use crate::memory::Charge;
use crate::request::{Cursor, Pipeline, Request};
use crate::stream::Stream;
use crate::streams::Streams;
use crate::{Config, opening};

const MOST_REQUEST_BYTES: usize = 8 << 20;
/// Once it has been parsed, a request may take so many times its length.
const GROWTH: usize = 16;

const ONLY_HTTP: &str = "this gateway speaks Hrana 2 and 3 in JSON, over HTTP, at /db/NAME/ with its last slash. It has no \
    WebSockets, Protobuf or embedded replicas, so give the client an http: or https: URL, and no syncUrl";

pub struct Gateway {
    /// Without TLS, on loopback, no other name than the machine's own should lead here.
    is_local: bool,
    request_time: Duration,
    callers: Callers,
    streams: Streams,
    alarms: Alarms,
    management: Management,
}

/// How the answer is to be written.
#[derive(Clone, Copy)]
enum Form {
    Pipeline,
    Cursor,
}

impl Gateway {
    pub fn new(config: &Config) -> anyhow::Result<Self> {
        // A mistake in the environment shows now, and not at each request.
        Client::new(Settings { token_file: None, ..Settings::from_env()? })?;
        Ok(Self {
            is_local: config.identity.is_none() && config.listen.ip().is_loopback(),
            request_time: config.request_time,
            callers: Callers::new(config.keyring.clone(), config.memory),
            streams: Streams::new(config.idle_transaction),
            alarms: Alarms::default(),
            management: Management::new(),
        })
    }

    pub fn sweep(&self) {
        self.alarms.ring();
        drop(self.streams.take_abandoned());
        self.callers.sweep();
    }

    async fn read(&self, caller: &Caller, body: Body) -> Result<(Vec<u8>, Charge), Failure> {
        let check = |length| match length > MOST_REQUEST_BYTES {
            true => {
                Err(Kind::TooLarge.because(format!("a request may have {} MiB", MOST_REQUEST_BYTES >> 20)))
            }
            false => Ok(()),
        };
        check(body.size_hint().lower().try_into().unwrap_or(usize::MAX))?;
        let read = async {
            let (mut chunks, mut bytes, mut charge) =
                (body.into_data_stream(), Vec::new(), caller.account.charge());
            while let Some(chunk) = chunks.next().await {
                let chunk = chunk.map_err(|why| Kind::Invalid.because(why))?;
                check(bytes.len() + chunk.len())?;
                charge.add(chunk.len() * GROWTH)?;
                bytes.extend(chunk);
            }
            Ok((bytes, charge))
        };
        timeout(self.request_time, read)
            .await
            .map_err(|_| Kind::TooSlow.because("the request came too slowly"))?
    }

    async fn run_sql(
        self: Arc<Self>,
        caller: Arc<Caller>,
        address: Address,
        form: Form,
        body: Body,
    ) -> Result<Response, Failure> {
        caller.may(Access::Read, &address.name)?;
        let (body, charge) = self.read(&caller, body).await?;
        let Pipeline { baton, requests } = match form {
            Form::Pipeline => parse(&body)?,
            Form::Cursor => parse(&body)
                .map(|Cursor { baton, batch }| Pipeline { baton, requests: vec![Request::Batch(batch)] })?,
        };
        let stream_or_place = match baton {
            Some(baton) => Ok(self.streams.take(&baton, &caller, &address)?),
            None => Err(self.streams.place_for(&caller).await?),
        };
        // This goes on if the caller hangs up. Its stream then waits out its limit.
        let answer = spawn_blocking(move || {
            let _charge = charge;
            let stream = stream_or_place.or_else(|place| {
                let spare = address.past.is_none().then(|| caller.take_spare(&address.name)).flatten();
                let open = || opening::open(&caller, &address, creates(&requests), &self.alarms);
                spare.map_or_else(open, Ok).map(|db| Stream::new(caller, address, db, place))
            });
            stream.map(|stream| self.serve(stream, &requests, form))
        });
        let answer =
            answer.await.map_err(|_| Failure::unknown("the gateway has failed at this request"))??;
        Ok(([(header::CONTENT_TYPE, "application/json")], answer).into_response())
    }

    fn serve(&self, mut stream: Stream, requests: &[Request], form: Form) -> Bytes {
        let (mut room, deadline) = (Room::new(&stream.caller.account), Instant::now() + self.request_time);
        let mut replies =
            Vec::from_iter(requests.iter().map(|request| stream.serve(request, &mut room, deadline)));
        if stream.has_lost_database() {
            self.callers.forget(&stream.address.name);
        }
        let baton = self.streams.put(stream);
        match (form, replies.pop()) {
            (Form::Cursor, Some(Ok(Reply::Batch(outcomes)))) => {
                room.into_cursor(baton.as_deref(), &Ok(outcomes))
            }
            (Form::Cursor, Some(Err(failure))) => room.into_cursor(baton.as_deref(), &Err(failure)),
            (_, last) => {
                replies.extend(last);
                room.into_pipeline(baton.as_deref(), &replies)
            }
        }
    }

    /// The job goes on if the caller hangs up.
    async fn manage(self: Arc<Self>, caller: Arc<Caller>, name: Name, job: Job) -> Result<Response, Failure> {
        let answer = Json(json!({"name": name}));
        let done = tokio::spawn(async move {
            let done = self.management.run(&caller, job).await;
            _ = spawn_blocking(move || self.callers.forget(&name)).await;
            done
        });
        done.await.map_err(|_| Failure::unknown("the gateway has failed at this request"))??;
        Ok(answer.into_response())
    }
}

pub fn router(gateway: Arc<Gateway>) -> Router {
    let routes =
        Router::new().route("/db/{*path}", any(answer)).fallback(async || Kind::NotFound.because(ONLY_HTTP));
    routes
        .layer(middleware::from_fn_with_state(gateway.clone(), guard))
        .route("/health", get(()))
        .with_state(gateway)
}

/// The gateway has no page of its own, so whatever a browser sends for a page is another site's.
async fn guard(State(gateway): State<Arc<Gateway>>, request: HttpRequest, next: Next) -> Response {
    let headers = request.headers();
    if is_from_other_site(&request, gateway.is_local) || headers.contains_key(header::ORIGIN) {
        return Kind::Denied
            .because("no web page may use the gateway, and on loopback no other host name")
            .into_response();
    }
    if headers.get(header::UPGRADE).is_some_and(|to| to.as_bytes().eq_ignore_ascii_case(b"websocket")) {
        return Kind::Unsupported.because(ONLY_HTTP).into_response();
    }
    next.run(request).await
}

async fn answer(
    State(gateway): State<Arc<Gateway>>,
    Path(path): Path<String>,
    Query(query): Query<Vec<(String, String)>>,
    request: HttpRequest,
) -> Result<Response, Failure> {
    let (head, body) = request.into_parts();
    let caller = || gateway.callers.admit(bearer_token(&head.headers).unwrap_or_default());
    let before = |ends: &[&str]| ends.iter().find_map(|end| path.strip_suffix(end));
    let (name, form) = match head.method {
        Method::GET if before(&["/v2", "/v3"]).is_some() => return Ok(StatusCode::OK.into_response()),
        Method::POST if let Some(name) = before(&["/v2/pipeline", "/v3/pipeline"]) => (name, Form::Pipeline),
        Method::POST if let Some(name) = before(&["/v3/cursor"]) => (name, Form::Cursor),
        Method::PUT | Method::DELETE => {
            let (caller, address) = (caller()?, Address::parse(before(&["/"]).unwrap_or(&path), &query)?);
            let job = match address.past {
                Some(_) => return Err(Kind::Invalid.because("the past can't be created or dropped")),
                None if head.method == Method::DELETE => Job::drop(&caller, &address.name)?,
                None => {
                    let (body, _charge) = gateway.read(&caller, body).await?;
                    Job::create(
                        &caller,
                        &address.name,
                        if body.is_empty() { Origin::default() } else { parse(&body)? },
                    )?
                }
            };
            return gateway.manage(caller, address.name, job).await;
        }
        _ => return Err(Kind::NotFound.because(ONLY_HTTP)),
    };
    let caller = caller()?;
    gateway.run_sql(caller, Address::parse(name, &query)?, form, body).await
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Failure> {
    serde_json::from_slice(body)
        .map_err(|why| Kind::Invalid.because(format!("nothing was run: {:.300}", why.to_string())))
}

/// Whether a stream's first request has a `CREATE`. Only that makes a missing database, so a late query can't undo a drop.
fn creates(requests: &[Request]) -> bool {
    requests.iter().any(|request| {
        let is_script = matches!(request, Request::Sequence(_));
        request
            .texts()
            .iter()
            .flat_map(|sql| sql.split(move |it| is_script && it == ';'))
            .any(|it| begins_with(it, &["create"]))
    })
}
