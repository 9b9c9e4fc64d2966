//! The routes, and what every request must satisfy.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{BodyDataStream, HttpBody};
use axum::extract::{Path, Query, Request as HttpRequest, State};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{any, get};
use axum::{Json, Router};
use futures::StreamExt;
use pagefold_access::Access;
use pagefold_web::{bearer_token, is_from_other_site};
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::time::timeout;

use crate::address::Address;
use crate::answer::Form;
use crate::baton;
use crate::callers::Caller;
use crate::failure::{Failure, Kind};
use crate::management::Job;
use crate::memory::Charge;
use crate::request::{Cursor, Pipeline, Request};
use crate::service::Service;

const MOST_REQUEST_BYTES: usize = 8 << 20;
/// Once it has been parsed, a request may take so many times its length.
const GROWTH: usize = 16;
/// The start of a request is always read, since it has the baton. A request that only ends a stream is no longer.
const FREE_BYTES: usize = 256;
/// How long a request that is refused for its length may take to show its start.
const WAIT_FOR_START: Duration = Duration::from_secs(1);
/// For so long the rest of a refused request is read. A caller whose socket is closed as it sends never sees the refusal.
const DRAIN_FOR: Duration = Duration::from_secs(5);

const ONLY_HTTP: &str = "this gateway speaks Hrana 2 and 3 in JSON, over HTTP, at /db/NAME/v2/pipeline. A client's URL \
    is /db/NAME/ with its last slash. There are no WebSockets, Protobuf or embedded replicas, so give the client an http: or \
    https: URL, and no syncUrl";

/// It `is_local` if it listens on loopback with no certificate.
pub fn router(service: Arc<Service>, is_local: bool) -> Router {
    let routes =
        Router::new().route("/db/{*path}", any(answer)).fallback(async || Kind::NotFound.because(ONLY_HTTP));
    routes
        .layer(middleware::from_fn_with_state(is_local, guard))
        .route("/health", get(()))
        .with_state(service)
}

/// The gateway has no page of its own, so whatever a browser sends for a page is another site's.
async fn guard(State(is_local): State<bool>, request: HttpRequest, next: Next) -> Result<Response, Failure> {
    let headers = request.headers();
    if is_from_other_site(&request, is_local) || headers.contains_key(header::ORIGIN) {
        return Err(
            Kind::Denied.because("no web page may use the gateway, and on loopback no other host name")
        );
    }
    if headers.get(header::UPGRADE).is_some_and(|to| to.as_bytes().eq_ignore_ascii_case(b"websocket")) {
        return Err(Kind::Unsupported.because(ONLY_HTTP));
    }
    Ok(next.run(request).await)
}

async fn answer(
    State(service): State<Arc<Service>>,
    Path(path): Path<String>,
    Query(query): Query<Vec<(String, String)>>,
    request: HttpRequest,
) -> Result<Response, Failure> {
    let (head, body) = request.into_parts();
    let mut body = body.into_data_stream();
    let response = route(service, &head, &path, &query, &mut body).await;
    if !body.is_end_stream() {
        tokio::spawn(timeout(DRAIN_FOR, async move { while let Some(Ok(_)) = body.next().await {} }));
    }
    response
}

async fn route(
    service: Arc<Service>,
    head: &Parts,
    path: &str,
    query: &[(String, String)],
    body: &mut BodyDataStream,
) -> Result<Response, Failure> {
    let before = |ends: &[&str]| ends.iter().find_map(|end| path.strip_suffix(end));
    let (name, form) = match head.method {
        Method::GET if before(&["/v2", "/v3"]).is_some() => return Ok(StatusCode::OK.into_response()),
        Method::POST if let Some(name) = before(&["/v2/pipeline", "/v3/pipeline"]) => {
            (name, Some(Form::Pipeline))
        }
        Method::POST if let Some(name) = before(&["/v3/cursor"]) => (name, Some(Form::Cursor)),
        Method::PUT | Method::DELETE => (before(&["/"]).unwrap_or(path), None),
        _ => return Err(Kind::NotFound.because(ONLY_HTTP)),
    };
    let caller = service.callers.admit(bearer_token(&head.headers).unwrap_or_default())?;
    let address = Address::parse(name, query)?;
    caller.may(Access::Read, &address.name)?;
    let (mut bytes, too_slow) = (Vec::new(), |_| Err(Kind::TooSlow.because("the request came too slowly")));
    let charge =
        timeout(service.request_time, read(&caller, body, &mut bytes)).await.unwrap_or_else(too_slow);
    let Some(form) = form else {
        let _charge = charge?;
        return manage(service, caller, address, &head.method, &bytes).await;
    };
    let answer = match charge.and_then(|charge| Ok((parse_sql(&bytes, form)?, charge))) {
        Ok(request) => service.run_sql(caller, address, request, form).await?,
        Err(failure) => service.refuse(&caller, &address, baton::find(&bytes), form, failure).await?,
    };
    Ok(([(header::CONTENT_TYPE, "application/json")], answer).into_response())
}

async fn manage(
    service: Arc<Service>,
    caller: Arc<Caller>,
    Address { name, past }: Address,
    method: &Method,
    body: &[u8],
) -> Result<Response, Failure> {
    let job = match past {
        Some(_) => return Err(Kind::Invalid.because("the past can't be created or dropped")),
        None if method == Method::DELETE => Job::drop(&caller, &name)?,
        None => Job::create(&caller, &name, parse(if body.is_empty() { b"{}" } else { body })?)?,
    };
    service.manage(caller, job).await?;
    Ok(Json(json!({"name": name})).into_response())
}

/// If this fails, `bytes` still has the request's start.
async fn read(caller: &Caller, body: &mut BodyDataStream, bytes: &mut Vec<u8>) -> Result<Charge, Failure> {
    let too_large = || Kind::TooLarge.because(format!("a request may have {} MiB", MOST_REQUEST_BYTES >> 20));
    let is_too_large = HttpBody::size_hint(body).lower() > MOST_REQUEST_BYTES as u64;
    let mut charge = caller.account.charge();
    loop {
        let chunk = match is_too_large {
            true => timeout(WAIT_FOR_START, body.next()).await.map_err(|_| too_large())?,
            false => body.next().await,
        };
        let Some(chunk) = chunk else { return Ok(charge) };
        let chunk = chunk.map_err(|why| Kind::Invalid.because(why))?;
        let (start, rest) = chunk.split_at(chunk.len().min(FREE_BYTES.saturating_sub(bytes.len())));
        bytes.extend_from_slice(start);
        if !rest.is_empty() {
            if is_too_large || bytes.len() + rest.len() > MOST_REQUEST_BYTES {
                return Err(too_large());
            }
            charge.add(rest.len() * GROWTH)?;
            bytes.extend_from_slice(rest);
        }
    }
}

fn parse_sql(body: &[u8], form: Form) -> Result<Pipeline, Failure> {
    match form {
        Form::Pipeline => parse(body),
        Form::Cursor => {
            let Cursor { baton, batch } = parse(body)?;
            Ok(Pipeline { baton, requests: vec![Request::Batch(batch)] })
        }
    }
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Failure> {
    serde_json::from_slice(body)
        .map_err(|why| Kind::Invalid.because(format!("nothing was run: {:.300}", why.to_string())))
}
