//! The routes, and what every request and response must satisfy.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::body::{Body, Bytes};
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Form, Json, Router};
use pagefold_client::{Admin, At, Client, Name, Settings};
use pagefold_format::Version;
use pagefold_web::{Limiter, Permit, bearer_token, is_from_other_site};
use serde::Deserialize;
use serde_json::json;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::job::Job;
use super::questions::Question;
use super::sandbox;
use crate::commands::export;

const FILES: [(&str, &str, &str); 10] = [
    ("/", "text/html; charset=utf-8", include_str!("page/index.html")),
    ("/style.css", "text/css", include_str!("page/style.css")),
    ("/icon.svg", "image/svg+xml", include_str!("page/icon.svg")),
    ("/main.js", "text/javascript", include_str!("page/main.js")),
    ("/parts.js", "text/javascript", include_str!("page/parts.js")),
    ("/tables.js", "text/javascript", include_str!("page/tables.js")),
    ("/values.js", "text/javascript", include_str!("page/values.js")),
    ("/timeline.js", "text/javascript", include_str!("page/timeline.js")),
    ("/database.js", "text/javascript", include_str!("page/database.js")),
    ("/cluster.js", "text/javascript", include_str!("page/cluster.js")),
];

/// Nothing is fetched from elsewhere, and the browser itself refuses to make HTML of any string.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
    form-action 'self'; base-uri 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

const MOST_QUESTIONS: usize = 64;
const MOST_JOBS: usize = 8;
const MOST_EXPORTS: usize = 4;
const REQUEST_BYTES: usize = 256 << 10;
/// Each visitor's token gets a client of its own, with this much cache.
const CACHE_BYTES: u64 = 16 << 20;
/// How long a request waits for its turn, and an export for a browser that has stopped reading.
const TIMEOUT: Duration = Duration::from_secs(30);

struct Console {
    /// It has no token.
    settings: Settings,
    has_tls: bool,
    questions: Limiter,
    jobs: Limiter,
    exports: Limiter,
}

impl Console {
    fn client(&self, token: Option<String>) -> anyhow::Result<Client> {
        Ok(Client::shared(Settings { token, cache_bytes: CACHE_BYTES, ..self.settings.clone() })?)
    }
}

pub fn router(settings: Settings, has_tls: bool) -> Router {
    let [questions, jobs, exports] = [MOST_QUESTIONS, MOST_JOBS, MOST_EXPORTS].map(Limiter::new);
    let console = Arc::new(Console { settings, has_tls, questions, jobs, exports });
    let mut router =
        Router::new().route("/ask", post(ask)).route("/run", post(run)).route("/export", post(download));
    for (path, kind, content) in FILES {
        router = router.route(path, get(([(header::CONTENT_TYPE, kind)], content)));
    }
    let router = router.layer(middleware::from_fn_with_state(console.clone(), guard));
    router.layer(DefaultBodyLimit::max(REQUEST_BYTES)).with_state(console)
}

/// Keeps other sites out.
async fn guard(State(console): State<Arc<Console>>, request: Request, next: Next) -> Response {
    if is_from_other_site(&request, !console.has_tls) {
        return (StatusCode::FORBIDDEN, "Open the console at the address that it printed.").into_response();
    }
    let headers = [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    (headers, next.run(request).await).into_response()
}

async fn ask(
    State(console): State<Arc<Console>>,
    headers: HeaderMap,
    Json(question): Json<Question>,
) -> Result<Response, Failure> {
    if let Question::Hot { database } = question {
        return run(State(console), headers, Json(Job::Hot { database })).await;
    }
    let turn = take_turn(&console.questions, token(&headers)).await?;
    let answer = spawn_blocking(move || {
        let _turn = turn;
        question.answer(&Admin::new(console.client(token(&headers))?))
    });
    Ok(Json(answer.await??).into_response())
}

async fn run(
    State(console): State<Arc<Console>>,
    headers: HeaderMap,
    Json(job): Json<Job>,
) -> Result<Response, Failure> {
    // Somebody who may not read the database gets no process.
    let (name, visitor, shared) = (job.database().clone(), token(&headers), console.clone());
    let turn = take_turn(&console.questions, token(&headers)).await?;
    spawn_blocking(move || {
        let _turn = turn;
        anyhow::Ok(Admin::new(shared.client(visitor)?).inspect(name.as_str()).map(drop)?)
    })
    .await??;
    let _turn = take_turn(&console.jobs, token(&headers)).await?;
    let answer = sandbox::run(&job, token(&headers)).await?;
    Ok(([(header::CONTENT_TYPE, "application/json")], answer).into_response())
}

/// A form, since only a navigation is saved to disk as it arrives.
#[derive(Deserialize)]
struct Download {
    database: Name,
    version: u64,
    token: Option<String>,
}

async fn download(
    State(console): State<Arc<Console>>,
    Form(Download { database, version, token }): Form<Download>,
) -> Result<Response, Failure> {
    let disposition =
        format!("attachment; filename=\"{}-{version}.sqlite\"", database.as_str().replace('/', "-"));
    let token = token.filter(|token| !token.is_empty());
    let turn = take_turn(&console.exports, token.clone()).await?;
    let client = console.client(token)?;
    let mut source =
        spawn_blocking(move || export::open(client, &database, At::Version(Version(version)))).await??;
    // With the length known, the browser can tell a download that has failed from a whole one.
    let headers = [
        (header::CONTENT_TYPE, "application/vnd.sqlite3".into()),
        (header::CONTENT_DISPOSITION, disposition),
        (header::CONTENT_LENGTH, source.db.size().to_string()),
    ];
    let (chunks, mut received) = mpsc::channel(2);
    spawn_blocking(move || {
        let _turn = turn;
        let send = |chunk| Handle::current().block_on(chunks.send_timeout(chunk, TIMEOUT));
        if let Err(error) = export::copy(&mut source, |chunk| Ok(send(Ok(Bytes::copy_from_slice(chunk)))?)) {
            _ = send(Err(error));
        }
    });
    let body = Body::from_stream(futures::stream::poll_fn(move |context| received.poll_recv(context)));
    Ok((headers, body).into_response())
}

fn token(headers: &HeaderMap) -> Option<String> {
    bearer_token(headers).map(Into::into)
}

async fn take_turn(limiter: &Limiter, token: Option<String>) -> anyhow::Result<Permit> {
    timeout(TIMEOUT, limiter.acquire(token.as_deref())).await.context("the console is busy; try again")
}

/// An error, as the page shows it.
struct Failure(anyhow::Error);

impl<E: Into<anyhow::Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        use pagefold_client::Error;
        let cause = match self.0.downcast_ref() {
            Some(pagefold_inspect::Error::Client(error)) => Some(error),
            _ => self.0.downcast_ref(),
        };
        let (status, text) = match cause {
            Some(denial @ Error::Denied(_)) => (StatusCode::FORBIDDEN, denial.to_string()),
            Some(Error::NotFound(_)) => (StatusCode::NOT_FOUND, format!("{:#}", self.0)),
            Some(Error::Unavailable(_) | Error::Busy(_)) => {
                (StatusCode::SERVICE_UNAVAILABLE, format!("{:#}", self.0))
            }
            _ => (StatusCode::BAD_REQUEST, format!("{:#}", self.0)),
        };
        (status, Json(json!({"error": text}))).into_response()
    }
}
