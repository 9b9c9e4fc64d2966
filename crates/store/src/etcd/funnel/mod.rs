//! Merging many servers' calls into a few, on the machine of the etcd member that they are for.
//!
//! A call costs a leader about the same whatever it holds, in processor time and in packets to its followers. So a supervisor runs
//! a *funnel* beside its members. That keeps nothing and judges nothing, and a server that can't use it calls the member
//! itself. journal/funnels.md has the figures.

mod batch;
mod entrance;
mod line;
mod lookout;
mod timetable;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use h2::RecvStream;
use h2::server::SendResponse;
use parking_lot::Mutex;
use prost::Message;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

pub(super) use self::entrance::Entrance;
pub use self::entrance::FUNNELS;
use self::line::Line;
use self::lookout::Lookout;
pub(super) use self::lookout::{HOLD, Look, Sighting, View};
use self::timetable::Overlap;
use super::Credentials;
use super::channel::{Channel, Failure, NOT_SENT, PREFIX_BYTES, Socket, WINDOW_BYTES, frame};
use super::wire::{Request, StatusRequest, TxnRequest};
use crate::StoreError;
use crate::hurry::Haste;

/// A larger request gains nothing from a batch, and would hold it up.
const LARGEST_REQUEST: usize = 128 << 10;
/// The headers that name the member's port, and the id of the group that the caller expects there.
const PORT: &str = "member-port";
const GROUP: &str = "group-id";
/// This one has the number of a [`Haste`].
const HASTE: &str = "haste";
/// Those who have proved nothing yet get this many sockets, for this long.
const MOST_HANDSHAKES: usize = 256;
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(5);
const CALLS_ON_A_CONNECTION: u32 = 256;
const STATUS_LIMIT: Duration = Duration::from_secs(1);

/// One machine's funnel. It runs on a thread of its own, until this is dropped.
pub struct Funnel(mpsc::Sender<std::net::TcpStream>);

struct Shared {
    tls: Option<TlsAcceptor>,
    handshakes: Semaphore,
    credentials: Credentials,
    url_at: Box<dyn Fn(u16) -> Option<String> + Send + Sync>,
    members: Mutex<BTreeMap<u16, Arc<Member>>>,
}

struct Member {
    channel: Arc<Channel>,
    /// The number of a connection, and the group that has answered over it.
    heard: tokio::sync::Mutex<Option<(u64, u64)>>,
    reads: Line,
    writes: Line,
    lookout: Arc<Lookout>,
}

impl Funnel {
    /// `url_at` gives the URL of this machine's member with some port. If the credentials have a certificate, callers must show
    /// one of the same authority, as they must to the member.
    pub fn start(
        credentials: Credentials,
        url_at: impl Fn(u16) -> Option<String> + Send + Sync + 'static,
    ) -> Result<Self, StoreError> {
        let shared = Arc::new(Shared {
            tls: credentials.for_server()?.map(|config| Arc::new(config).into()),
            handshakes: Semaphore::new(MOST_HANDSHAKES),
            credentials,
            url_at: Box::new(url_at),
            members: Mutex::default(),
        });
        let (sender, mut sockets) = mpsc::channel(MOST_HANDSHAKES);
        let serve = async move {
            while let Some(socket) = sockets.recv().await {
                tokio::spawn(shared.clone().serve(socket));
            }
        };
        let cannot = |why| StoreError::Refused(format!("cannot start a funnel: {why}"));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(cannot)?;
        std::thread::Builder::new()
            .name("funnel".into())
            .spawn(move || runtime.block_on(serve))
            .map_err(cannot)?;
        Ok(Self(sender))
    }

    /// Whether a connection that begins with this byte is for a funnel: with TLS, or with the preface of HTTP/2.
    pub fn is_meant(first_byte: u8) -> bool {
        matches!(first_byte, 0x16 | b'P')
    }

    /// Serves a connection from which nothing has been read, or closes it if too many are waiting.
    pub fn take(&self, socket: TcpStream) {
        _ = socket.into_std().map(|socket| self.0.try_send(socket));
    }
}

impl Shared {
    async fn serve(self: Arc<Self>, socket: std::net::TcpStream) -> io::Result<()> {
        let greet = async {
            let _place = self.handshakes.try_acquire().map_err(io::Error::other)?;
            socket.set_nodelay(true)?;
            let socket = TcpStream::from_std(socket)?;
            let socket: Box<dyn Socket> = match &self.tls {
                Some(tls) => Box::new(tls.accept(socket).await?),
                None => Box::new(socket),
            };
            let mut settings = h2::server::Builder::new();
            settings.initial_window_size(WINDOW_BYTES).initial_connection_window_size(WINDOW_BYTES);
            settings.max_concurrent_streams(CALLS_ON_A_CONNECTION);
            // A caller that gives up on many calls at once must not be driven to the member.
            settings.max_pending_accept_reset_streams(CALLS_ON_A_CONNECTION as usize);
            settings.handshake(socket).await.map_err(io::Error::other)
        };
        let mut connection = timeout(HANDSHAKE_LIMIT, greet).await??;
        while let Some(Ok((request, reply))) = connection.accept().await {
            tokio::spawn(self.clone().answer(request, reply));
        }
        Ok(())
    }

    async fn answer(self: Arc<Self>, request: http::Request<RecvStream>, mut reply: SendResponse<Bytes>) {
        let outcome = tokio::select! {
            biased;
            _ = std::future::poll_fn(|context| reply.poll_reset(context)) => return,
            outcome = self.carry_out(request) => outcome,
        };
        let head = http::Response::builder().header("content-type", "application/grpc");
        let (head, body) = match outcome {
            Ok(answer) => (head.header("grpc-status", "0"), answer),
            Err(failure) => {
                let status = if let Failure::InDoubt(_) = failure { "14" } else { NOT_SENT };
                let why = failure.to_string().replace(|it: char| !matches!(it, ' '..='~'), "?");
                (head.header("grpc-status", status).header("grpc-message", why), Bytes::new())
            }
        };
        let head = head.body(()).expect("the headers are plain text");
        _ = reply.send_response(head, false).and_then(|mut stream| stream.send_data(body, true));
    }

    async fn carry_out(&self, request: http::Request<RecvStream>) -> Result<Bytes, Failure> {
        let (head, body) = request.into_parts();
        let message = read_message(body).await;
        // The caller only wants a sign of life.
        if head.uri.path() == StatusRequest::METHOD {
            return Ok(frame(&()));
        }
        let decline = |why: &str| Failure::NotSent(why.into());
        let number = |name| head.headers.get(name)?.to_str().ok()?.parse::<u64>().ok();
        let member = number(PORT).and_then(|port| self.member(port.try_into().ok()?));
        let member = member.ok_or_else(|| decline("this machine has no such member"))?;
        if head.uri.path() == Look::METHOD {
            let look = message.and_then(|it| Look::decode(it).ok());
            return Ok(frame(&member.lookout.answer(look.ok_or_else(|| decline("it was cut short"))?).await));
        }
        // One with a field that this release does not know would come out shorter.
        let decode =
            |it: Bytes| TxnRequest::decode(it.clone()).ok().filter(|read| read.encoded_len() == it.len());
        let request =
            message.and_then(decode).filter(|it| head.uri.path() == TxnRequest::METHOD && is_wanted(it));
        let request = request.ok_or_else(|| decline("no funnel takes such a request"))?;
        let (connection, group) = member.group().await.map_err(|why| decline(&why.to_string()))?;
        if number(GROUP) != Some(group) {
            return Err(decline("its member is of another group"));
        }
        let haste = Haste::numbered(number(HASTE));
        let (line, heeded) = match is_read(&request) {
            true => (&member.reads, Haste::Unhurried),
            false => (&member.writes, Haste::Pressing),
        };
        Ok(frame(&line.call(request, connection, if haste == heeded { haste } else { Haste::Usual }).await?))
    }

    fn member(&self, port: u16) -> Option<Arc<Member>> {
        let mut members = self.members.lock();
        if let Some(member) = members.get(&port) {
            return Some(member.clone());
        }
        let channel = Arc::new(Channel::new(&(self.url_at)(port)?, &self.credentials).ok()?.patient());
        let [reads, writes] = [Overlap::None, Overlap::Half].map(|it| Line::start(channel.clone(), it));
        let lookout = Lookout::start(channel.clone());
        let member = Member { channel, heard: Default::default(), reads, writes, lookout };
        Some(members.entry(port).or_insert(member.into()).clone())
    }
}

impl Member {
    async fn group(&self) -> Result<(u64, u64), Failure> {
        let mut heard = self.heard.lock().await;
        if let Some(known) = heard.filter(|(connection, _)| self.channel.is_connected_by(*connection)) {
            return Ok(known);
        }
        let status = self.channel.call_within(STATUS_LIMIT, &StatusRequest {}).await?;
        Ok(*heard.insert((self.channel.connections_made(), status.header.map_or(0, |it| it.cluster_id))))
    }
}

/// `None` if it is cut short or too large.
async fn read_message(mut body: RecvStream) -> Option<Bytes> {
    let mut message = BytesMut::new();
    while let Some(chunk) = body.data().await {
        let chunk = chunk.ok()?;
        body.flow_control().release_capacity(chunk.len()).ok()?;
        message.put(chunk);
        if message.len() > PREFIX_BYTES + LARGEST_REQUEST {
            return None;
        }
    }
    let (is_compressed, length) = (message.try_get_u8().ok()? != 0, message.try_get_u32().ok()?);
    (!is_compressed && length as usize == message.len()).then(|| message.freeze())
}

fn is_read(request: &TxnRequest) -> bool {
    request.success.iter().all(|it| it.range.is_some())
}

/// A write that only deletes goes by itself, since a group that is full takes no other.
fn is_wanted(request: &TxnRequest) -> bool {
    let mut nested = request.success.iter().flat_map(|it| &it.txn).flat_map(|it| &it.success);
    request.compare.is_empty()
        && !request.success.is_empty()
        && (is_read(request) || nested.any(|it| it.put.is_some()))
        && request.encoded_len() <= LARGEST_REQUEST
}
