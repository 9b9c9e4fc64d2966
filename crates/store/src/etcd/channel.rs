//! Unary gRPC calls to one etcd member, straight over HTTP/2.
//!
//! A general gRPC client hides whether a failed request ever left this machine, and that is the
//! difference between a write that can go to another member and one whose outcome is unknown.

use std::fmt::Display;
use std::io;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use h2::client::ResponseFuture;
use http::HeaderMap;
use prost::Message;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use url::Url;

use super::connection::{Connection, Sender};
use super::funnel::{Entrance, Look, Sighting};
use super::tls::Credentials;
use super::wire::{Request, StatusRequest};
use crate::{StoreError, names};

/// For TCP alone. The kernel answers that, however busy etcd is.
const CONNECT_LIMIT: Duration = Duration::from_secs(1);
/// It acknowledges what is sent, too.
const UNACKNOWLEDGED_LIMIT: Duration = Duration::from_secs(2);
pub const CALL_LIMIT: Duration = Duration::from_secs(10);
const METRICS_LIMIT: Duration = Duration::from_secs(5);
const USUAL_MEMBERS: usize = 3;
pub const WINDOW_BYTES: u32 = 16 << 20;
/// A flag for compression, then the message's length.
pub const PREFIX_BYTES: usize = 5;
/// The status with which a funnel says that it has not passed a request on. gRPC has no such one.
pub const NOT_SENT: &str = "100";

/// How far a failed call got.
#[derive(Clone, Debug, thiserror::Error)]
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
            Failure::NotSent(why) => Self::Unreached(why),
            Failure::Rejected(why) => Self::Refused(why),
            Failure::InDoubt(why) => Self::Unknown(why),
        }
    }
}

/// A connection that is made when first needed, and again after it breaks.
pub struct Channel {
    /// `HOST:PORT`.
    pub address: String,
    /// Which of the host's addresses it tries first.
    place: usize,
    tls: Option<Tls>,
    connection: Arc<Connection>,
    is_patient: bool,
    pub entrance: Option<Arc<Entrance>>,
}

struct Tls {
    name: ServerName<'static>,
    /// They are read for each connection, so a renewal needs no restart.
    credentials: Credentials,
    /// For while they make no sense, as between the renewal of a certificate and that of its key.
    last: Mutex<ClientConfig>,
}

impl Tls {
    fn connector(&self, protocol: &str) -> TlsConnector {
        let read = self.credentials.read();
        let mut last = self.last.lock().unwrap_or_else(PoisonError::into_inner);
        if let Ok(config) = read {
            *last = config;
        }
        last.alpn_protocols = vec![protocol.into()];
        Arc::new(last.clone()).into()
    }
}

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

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
                let last = credentials.read()?.into();
                Some(Tls { name: name.to_owned(), credentials: credentials.clone(), last })
            }
            _ => return Err(malformed()),
        };
        Ok(Self {
            address: format!("{host}:{port}"),
            place: 0,
            tls,
            connection: Connection::new(false),
            is_patient: false,
            entrance: None,
        })
    }

    /// For a supervisor's machine, which many servers call and no proxy hides. Its kernel tells a dead connection from a slow
    /// process, so that is not dialled again by them all.
    pub fn patient(self) -> Self {
        Self { connection: Connection::new(true), is_patient: true, ..self }
    }

    /// One for each member. A lone name stands for a whole group, with a member at each of its addresses.
    pub fn for_group(
        urls: &str,
        funnels: &str,
        credentials: &Credentials,
    ) -> Result<Vec<Arc<Self>>, StoreError> {
        let is_lone_name = !urls.contains(',') && Url::parse(urls).is_ok_and(|url| url.domain().is_some());
        let places = 0..if is_lone_name { USUAL_MEMBERS } else { 1 };
        let members = urls.split(',').flat_map(|url| places.clone().map(move |place| (url.trim(), place)));
        let channel = |(url, place)| {
            let entrance = Entrance::among(funnels, url, credentials)?;
            let channel = Self { place, entrance, ..Self::new(url, credentials)? };
            Ok(Arc::new(if channel.entrance.is_some() { channel.patient() } else { channel }))
        };
        members.map(channel).collect()
    }

    /// The answer to a request for `/metrics`, which etcd serves on the same port, but only over HTTP/1.
    pub async fn metrics(&self) -> Result<String, Failure> {
        let mut answer = Vec::new();
        let ask = async {
            let mut socket = self.open("http/1.1").await?;
            socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await?;
            socket.flush().await?;
            // A port that is for gRPC alone just hangs up.
            _ = socket.take(WINDOW_BYTES.into()).read_to_end(&mut answer).await;
            io::Result::Ok(())
        };
        timeout(METRICS_LIMIT, ask).await.map_err(|e| self.in_doubt(e))?.map_err(|e| self.in_doubt(e))?;
        Ok(String::from_utf8_lossy(&answer).into())
    }

    /// Calls with a limit on the wait, through the member's funnel if it has one and its group is known.
    pub async fn call_in<R: Request>(
        self: &Arc<Self>,
        group: Option<u64>,
        limit: Duration,
        request: &R,
    ) -> Result<R::Response, Failure> {
        let call = async {
            if let Some((entrance, group)) = self.entrance.as_ref().zip(group)
                && let Some((txn, read)) = request.as_txn()
                && let Some(outcome) = entrance.call(self, group, &txn).await
            {
                return read(outcome?).ok_or_else(|| self.in_doubt("the answer was cut short"));
            }
            self.call(request).await
        };
        timeout(limit, call).await.unwrap_or_else(|_| Err(self.abandon("no answer in time")))
    }

    /// What the member's funnel says of it. `None` if the member itself is to be asked.
    pub async fn sight(self: &Arc<Self>, look: Look) -> Option<Result<Sighting, Failure>> {
        self.entrance.as_ref()?.sight(self, look).await
    }

    pub async fn call<R: Request>(&self, request: &R) -> Result<R::Response, Failure> {
        self.call_with(&[], request).await
    }

    pub async fn call_with<R: Request>(
        &self,
        headers: &[(&'static str, u64)],
        request: &R,
    ) -> Result<R::Response, Failure> {
        tracing::trace!(
            to = %self.address,
            method = %R::METHOD,
            key = %request.as_txn().map_or_else(String::new, |(it, _)| it.first_key().escape_ascii().to_string()),
        );
        let connect = || {
            let socket = self.open("h2");
            async move { handshake(socket.await?).await }
        };
        let sender = self.connection.ready(connect).await.map_err(|e| Failure::NotSent(self.explain(e)))?;
        let mut head = self.head::<R>().map_err(|e| Failure::Rejected(self.explain(e)))?;
        for (name, number) in headers {
            head.headers_mut().insert(*name, (*number).into());
        }
        let response = send(sender, head, request).map_err(|e| self.in_doubt(e))?;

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

    /// Gives up on a call, and on its connection too if that turns out to be dead.
    pub fn abandon(&self, why: &str) -> Failure {
        if let Ok(head) = self.head::<StatusRequest>() {
            self.connection.doubt(|sender| {
                let answer = async { send(sender.ready().await?, head, &StatusRequest {})?.await };
                async { answer.await.is_ok() }
            });
        }
        self.in_doubt(why)
    }

    pub fn connections_made(&self) -> u64 {
        self.connection.made()
    }

    /// Whether the connection of this number is the last, and is not known to have ended.
    pub fn is_connected_by(&self, number: u64) -> bool {
        self.connection.is_open(number)
    }

    fn head<R: Request>(&self) -> http::Result<http::Request<()>> {
        http::Request::post(format!("http://{}{}", self.address, R::METHOD))
            .header("content-type", "application/grpc")
            .header("te", "trailers")
            .body(())
    }

    fn open(&self, protocol: &str) -> impl Future<Output = io::Result<Box<dyn Socket>>> + Send + use<> {
        let (address, place, is_patient) = (self.address.clone(), self.place, self.is_patient);
        let tls = self.tls.as_ref().map(|tls| (tls.connector(protocol), tls.name.clone()));
        async move {
            let socket = timeout(CONNECT_LIMIT, names::connect_from(&address, place)).await??;
            socket.set_nodelay(true)?;
            if is_patient {
                rustix::net::sockopt::set_tcp_user_timeout(&socket, UNACKNOWLEDGED_LIMIT.as_millis() as u32)?;
            }
            Ok(match tls {
                Some((connector, name)) => Box::new(connector.connect(name, socket).await?) as _,
                None => Box::new(socket) as _,
            })
        }
    }

    fn check_status(&self, trailers: &HeaderMap) -> Result<(), Failure> {
        let field = |name| trailers.get(name).and_then(|value| value.to_str().ok());
        let message = field("grpc-message").unwrap_or("the answer is not gRPC");
        match field("grpc-status") {
            Some("0") => Ok(()),
            Some(NOT_SENT) => Err(Failure::NotSent(self.explain(message))),
            // Invalid argument, permission denied, unauthenticated. "Out of space" is not among them:
            // etcd applies the write that crosses its quota, and then reports an error.
            Some("3" | "7" | "16") => Err(Failure::Rejected(
                self.explain(format!("{message} (docs/deploy.md lists the settings that etcd needs)")),
            )),
            Some("8") if message.contains("received message larger than max") => {
                Err(Failure::Rejected(self.explain(format!("{message}; raise its --max-request-bytes"))))
            }
            _ => Err(self.in_doubt(message)),
        }
    }

    fn in_doubt(&self, why: impl Display) -> Failure {
        Failure::InDoubt(self.explain(why))
    }

    fn explain(&self, why: impl Display) -> String {
        format!("etcd at {}: {why}", self.address)
    }
}

async fn handshake(socket: Box<dyn Socket>) -> io::Result<Sender> {
    let mut settings = h2::client::Builder::new();
    settings.initial_window_size(WINDOW_BYTES).initial_connection_window_size(WINDOW_BYTES);
    let (sender, connection) = settings.handshake(socket).await.map_err(io::Error::other)?;
    // On the caller's runtime, so that a thread of its own hands nothing to another thread.
    tokio::spawn(connection);
    Ok(sender)
}

fn send(
    mut sender: Sender,
    head: http::Request<()>,
    request: &impl Message,
) -> Result<ResponseFuture, h2::Error> {
    let (response, mut stream) = sender.send_request(head, false)?;
    stream.send_data(frame(request), true)?;
    Ok(response)
}

pub fn frame(message: &impl Message) -> Bytes {
    let length = message.encoded_len();
    let mut framed = BytesMut::with_capacity(PREFIX_BYTES + length);
    framed.put_u8(0);
    framed.put_u32(length as u32);
    message.encode(&mut framed).expect("the buffer grows as needed");
    framed.freeze()
}
