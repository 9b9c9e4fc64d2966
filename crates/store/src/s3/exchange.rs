//! One request to S3 and its whole answer, for as long as bytes keep moving.
//!
//! A limit on the whole would be too short for a pack on a slow link, or too long for a request that has stalled.

use std::convert::Infallible;
use std::error::Error;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use http::{Request, Response};
use object_store::client::{HttpError, HttpErrorKind};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

const SILENCE_LIMIT: Duration = Duration::from_secs(20);
const CHUNK_BYTES: usize = 64 << 10;
/// An answer may claim any length.
const MOST_RESERVED_BYTES: u64 = 64 << 20;

/// How far an exchange has come.
#[derive(Clone, Copy)]
pub struct Progress {
    pub began: Instant,
    /// When bytes last moved, either way.
    pub moved: Instant,
    /// When the answer's head came.
    pub answered: Option<Instant>,
}

impl Progress {
    pub fn begin() -> watch::Sender<Self> {
        let began = Instant::now();
        watch::Sender::new(Self { began, moved: began, answered: None })
    }

    /// The kernel holds the end of a request for a while, and the longer, the more slowly it has taken the rest.
    fn deadline(self) -> Instant {
        let draining = if self.answered.is_none() { self.moved - self.began } else { Duration::ZERO };
        self.moved + SILENCE_LIMIT + draining.min(6 * SILENCE_LIMIT)
    }
}

pub async fn run(
    client: &reqwest::Client,
    request: &Request<Bytes>,
    progress: watch::Sender<Progress>,
) -> Result<Response<Bytes>, HttpError> {
    let deadline = || progress.borrow().deadline();
    let stalled = async {
        while Instant::now() < deadline() {
            sleep_until(deadline()).await;
        }
    };
    tokio::select! {
        biased;
        outcome = transfer(client, request, &progress) => outcome.map_err(explain),
        () = stalled => Err(HttpError::new_boxed(HttpErrorKind::Timeout, "the store has gone silent".into())),
    }
}

async fn transfer(
    client: &reqwest::Client,
    request: &Request<Bytes>,
    progress: &watch::Sender<Progress>,
) -> reqwest::Result<Response<Bytes>> {
    let request = request.clone().map(|body| watched(body, progress.clone()));
    let mut answer = client.execute(request.try_into()?).await?;
    progress.send_modify(|it| (it.moved, it.answered) = (Instant::now(), Some(Instant::now())));
    let mut body = Vec::with_capacity(answer.content_length().unwrap_or(0).min(MOST_RESERVED_BYTES) as usize);
    while let Some(chunk) = answer.chunk().await? {
        body.extend_from_slice(&chunk);
        progress.send_modify(|it| it.moved = Instant::now());
    }
    Ok(Response::from(answer).map(|_| body.into()))
}

fn watched(body: Bytes, progress: watch::Sender<Progress>) -> reqwest::Body {
    if body.len() <= CHUNK_BYTES {
        return body.into();
    }
    reqwest::Body::wrap_stream(stream::iter((0..body.len()).step_by(CHUNK_BYTES)).map(move |start| {
        progress.send_modify(|it| it.moved = Instant::now());
        Ok::<_, Infallible>(body.slice(start..body.len().min(start + CHUNK_BYTES)))
    }))
}

/// With its causes, since the last of those is what an operator can mend.
fn explain(error: reqwest::Error) -> HttpError {
    let kind = if error.is_connect() { HttpErrorKind::Connect } else { HttpErrorKind::Request };
    let error = error.without_url();
    let causes = std::iter::successors(Some(&error as &dyn Error), |&error| error.source());
    HttpError::new_boxed(kind, causes.map(ToString::to_string).collect::<Vec<_>>().join(": ").into())
}
