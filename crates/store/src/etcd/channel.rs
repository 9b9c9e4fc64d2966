//! Unary gRPC calls to one etcd member, straight over HTTP/2.
//!
//! A general gRPC client hides whether a failed request ever left this machine, and that is the
//! difference between a write that can go to another member and one whose outcome is unknown.

use std::fmt::Display;
use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use h2::client::SendRequest;
use http::HeaderMap;
use prost::Message;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use url::Url;

use super::tls::Credentials;
use super::wire::Request;
use crate::StoreError;

const CONNECT_LIMIT: Duration = Duration::from_secs(1);
const WINDOW_BYTES: u32 = 16 << 20;
/// A flag for compression, then the message's length.
const PREFIX_BYTES: usize = 5;

/// How far a failed call got.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// The request never left.
    #[error("{0}")]
    NotSent(String),
    /// etcd turned it down before proposing it, and would again.
    #[error("{0}")]
    Rejected(String),
    /// It may have taken effect.
    #[error("{0}")]
    InDoubt(String),
}

impl From<Failure> for StoreError {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::NotSent(why) | Failure::Rejected(why) => Self::Refused(why),
            Failure::InDoubt(why) => Self::Unknown(why),
        }
    }
}

/// A connection that is made when first needed, and again after it breaks.
pub struct Channel {
    /// `HOST:PORT`.
    address: String,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    connection: Mutex<Option<SendRequest<Bytes>>>,
}

impl Channel {
    pub fn new(url: &str, credentials: &Credentials) -> Result<Self, StoreError> {
        let malformed =
            || StoreError::Refused("write etcd's addresses as http://HOST:PORT or https://HOST:PORT".into());
        let url = Url::parse(url).map_err(|_| malformed())?;
        let (host, port) = url.host_str().zip(url.port_or_known_default()).ok_or_else(malformed)?;
        let tls = match url.scheme() {
            "http" => None,
            "https" => {
                let name = ServerName::try_from(host.trim_matches(['[', ']'])).map_err(|_| malformed())?;
                Some((credentials.connector()?, name.to_owned()))
            }
            _ => return Err(malformed()),
        };
        Ok(Self { address: format!("{host}:{port}"), tls, connection: Mutex::default() })
    }

    pub async fn call<R: Request>(&self, request: &R) -> Result<R::Response, Failure> {
        let mut sender = self.ready().await.map_err(|e| Failure::NotSent(self.explain(e)))?;
        let head = http::Request::post(format!("http://{}{}", self.address, R::METHOD))
            .header("content-type", "application/grpc")
            .header("te", "trailers")
            .body(())
            .map_err(|e| Failure::Rejected(self.explain(e)))?;
        let (response, mut stream) = sender.send_request(head, false).map_err(|e| self.in_doubt(e))?;
        stream.send_data(frame(request), true).map_err(|e| self.in_doubt(e))?;

        let (head, mut body) = response.await.map_err(|e| self.in_doubt(e))?.into_parts();
        let mut message = BytesMut::new();
        while let Some(chunk) = body.data().await {
            let chunk = chunk.map_err(|e| self.in_doubt(e))?;
            body.flow_control().release_capacity(chunk.len()).map_err(|e| self.in_doubt(e))?;
            message.put(chunk);
        }
        self.check_status(&body.trailers().await.map_err(|e| self.in_doubt(e))?.unwrap_or(head.headers))?;
        if message.len() < PREFIX_BYTES {
            return Err(self.in_doubt("the answer was cut short"));
        }
        message.advance(PREFIX_BYTES);
        R::Response::decode(message.freeze()).map_err(|e| self.in_doubt(e))
    }

    /// Calls with a limit on the wait.
    pub async fn call_within<R: Request>(
        &self,
        limit: Duration,
        request: &R,
    ) -> Result<R::Response, Failure> {
        timeout(limit, self.call(request)).await.unwrap_or_else(|_| Err(self.abandon("no answer in time")))
    }

    /// Gives up on a call, and on its connection: after a partition TCP can take minutes to notice.
    pub fn abandon(&self, why: &str) -> Failure {
        *self.connection() = None;
        self.in_doubt(why)
    }

    async fn ready(&self) -> Result<SendRequest<Bytes>, Box<dyn std::error::Error>> {
        let open = self.connection().clone();
        if let Some(open) = open
            && let Ok(sender) = open.ready().await
        {
            return Ok(sender);
        }
        let sender = timeout(CONNECT_LIMIT, self.connect()).await??;
        *self.connection() = Some(sender.clone());
        Ok(sender.ready().await?)
    }

    async fn connect(&self) -> io::Result<SendRequest<Bytes>> {
        let socket = TcpStream::connect(&self.address).await?;
        socket.set_nodelay(true)?;
        match &self.tls {
            Some((connector, name)) => handshake(connector.connect(name.clone(), socket).await?).await,
            None => handshake(socket).await,
        }
    }

    fn check_status(&self, trailers: &HeaderMap) -> Result<(), Failure> {
        let field = |name| trailers.get(name).and_then(|value| value.to_str().ok());
        let message = field("grpc-message").unwrap_or("the answer is not gRPC");
        match field("grpc-status") {
            Some("0") => Ok(()),
            // Invalid argument, permission denied, unauthenticated. "Out of space" is not among them:
            // etcd applies the write that crosses its quota, and then reports an error.
            Some("3" | "7" | "16") => Err(Failure::Rejected(
                self.explain(format!("{message} (docs/deploy.md lists the settings that etcd needs)")),
            )),
            _ => Err(self.in_doubt(message)),
        }
    }

    fn connection(&self) -> MutexGuard<'_, Option<SendRequest<Bytes>>> {
        self.connection.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn in_doubt(&self, why: impl Display) -> Failure {
        Failure::InDoubt(self.explain(why))
    }

    fn explain(&self, why: impl Display) -> String {
        format!("etcd at {}: {why}", self.address)
    }
}

async fn handshake(
    socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
) -> io::Result<SendRequest<Bytes>> {
    let mut settings = h2::client::Builder::new();
    settings.initial_window_size(WINDOW_BYTES).initial_connection_window_size(WINDOW_BYTES);
    let (sender, connection) = settings.handshake(socket).await.map_err(io::Error::other)?;
    // On the caller's runtime, so that a thread of its own hands nothing to another thread.
    tokio::spawn(connection);
    Ok(sender)
}

fn frame(message: &impl Message) -> Bytes {
    let length = message.encoded_len();
    let mut framed = BytesMut::with_capacity(PREFIX_BYTES + length);
    framed.put_u8(0);
    framed.put_u32(length as u32);
    message.encode(&mut framed).expect("the buffer grows as needed");
    framed.freeze()
}
