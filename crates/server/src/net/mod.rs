//! Sockets. The task that reads a request also carries it out, unless that needs I/O.

mod acknowledgements;
mod claims;
mod liveness;
mod outbox;
mod reactors;
mod trunks;
mod unauthenticated;

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use pagefold_access::tls;
use pagefold_protocol::frame::{self, Decoder, Frame, FrameError};
use pagefold_protocol::{Answer, ProtocolVersion, Refusal, Request, Response};
use rustix::net::{RecvFlags, recv, sockopt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::OwnedReadHalf;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{Instant, timeout};

pub use self::liveness::answer_probes;
use self::outbox::Outbox;
pub use self::reactors::{ReactorThreads, Reactors};
use self::trunks::Wire;
pub use self::trunks::dial;
use self::unauthenticated::{UnauthenticatedPeer, UnauthenticatedPeers};
use crate::access::authorization::Security;
use crate::access::budget::Charge;
use crate::access::overload::AdmissionQueue;
use crate::access::tenant::{Slice, TIME_SLICE, Tenant, Tenants};
use crate::access::throttle::measure;
use crate::commit_store::groups::WATCHING;
use crate::node::{ClientSession, Node};
use crate::provenance::contact::CALLING;
use crate::provenance::identity::Run;
use crate::recovery::Contacts;
use crate::request::expiry;
use crate::request::reply::Peer;

/// Every client of a failed server arrives at once.
const BACKLOG: u32 = 4096;
/// When the kernel starts to ask whether a silent client's machine is still there.
const KEEPALIVE: Duration = Duration::from_secs(10);
/// When it gives that machine up. A commit of its that waits in line must be dropped before the client stops asking what became of
/// it, which is after a minute by default. Or it could be saved after another process has looked for its rows.
const UNREACHABLE_FOR: Duration = Duration::from_secs(30);
/// How long a connection may go without a good token, where one is needed.
const UNAUTHENTICATED_STAY: Duration = Duration::from_secs(10);
/// How much is read from a client that should have used TLS.
const UNAUTHENTICATED_BUFFER: usize = 64 << 10;
/// What a connection is charged while it is idle, for its task, its TLS, its buffer and its small requests.
const CONNECTION_BYTES: usize = (48 << 10) + frame::IDLE_BUFFER;
/// How long a client may stop in the middle of a frame.
const LONGEST_GAP: Duration = Duration::from_secs(30);
/// Well within the time after which a client suspects its owner.
const SIGN_OF_LIFE_EVERY: Duration = Duration::from_millis(100);
/// How old a client's reading of the stopwatch may be as it gets an answer.
const READING_EVERY: Duration = Duration::from_secs(5);
/// After this many, the other connections of its reactor get a turn.
const REQUESTS_IN_A_ROUND: usize = 16;

pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Serves clients until it is cancelled, which closes their connections.
pub async fn accept(listener: TcpListener, mut reactors: Reactors, node: Arc<Node>, security: Security) {
    let unauthenticated_peers = UnauthenticatedPeers::new();
    loop {
        let (node, security) = (node.clone(), security.clone());
        let accepted = listener.accept().await.and_then(|(socket, client)| {
            let socket = socket.into_std()?;
            let is_guarded = security.identity.is_some() || security.keyring.is_some();
            let unauthenticated_peer = is_guarded.then(|| unauthenticated_peers.admit(client.ip()));
            reactors.spawn(move |reactor, admission_queue| {
                let socket = TcpStream::from_std(socket);
                async move {
                    if let Err(error) = async {
                        serve(socket?, unauthenticated_peer, node, (reactor, admission_queue), security).await
                    }
                    .await
                    {
                        tracing::debug!(%client, %error, "closed a connection");
                    }
                }
            })
        });
        if let Err(error) = accepted {
            tracing::warn!(%error, "cannot accept a connection; is the limit on open files too low?");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

async fn serve(
    mut socket: TcpStream,
    mut unauthenticated_peer: Option<UnauthenticatedPeer>,
    node: Arc<Node>,
    (reactor, admission_queue): (usize, Arc<AdmissionQueue>),
    security: Security,
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    sockopt::set_socket_keepalive(&socket, true)?;
    sockopt::set_tcp_keepidle(&socket, KEEPALIVE)?;
    sockopt::set_tcp_keepintvl(&socket, KEEPALIVE)?;
    sockopt::set_tcp_user_timeout(&socket, UNREACHABLE_FOR.as_millis() as u32)?;
    let mut session = None;
    if let Some(identity) = &security.identity {
        as_unauthenticated(&mut unauthenticated_peer, insist_on_tls(&mut socket, &node)).await?;
        session = Some(identity.borrow().accept()?);
    }
    // Or the greeting, which tells a client of another version what is wrong, could be lost with the connection.
    socket.writable().await?;
    let (socket, writer) = socket.into_split();
    let ciphertext = session.is_some().then(|| vec![0; 16 << 10]);
    let outbox = Arc::new(Outbox::new(writer, session, Tenants::unauthenticated_budget()));
    outbox.send(&frame::MAGIC);
    let client_session = ClientSession::new(node.clone(), outbox.clone(), admission_queue.clone(), &security);
    let charge = client_session.authorization.budget.charge(CONNECTION_BYTES).ok_or_else(no_room)?;
    let tenant = client_session.authorization.tenant.clone();
    let inbox = Inbox {
        socket,
        ciphertext,
        unopened: 0,
        reading_since: None,
        stopwatch_shown: None,
        decoder: Decoder::default(),
        charge,
        large_frame: None,
        client_session,
        run: &node.run,
        outbox: &outbox,
        reactor,
        tenant,
    };
    let result = tokio::select! {
        biased;
        // First, or a client that never stops sending would use up each of this task's turns.
        error = outbox.flush() => Err(error),
        result = inbox.read(unauthenticated_peer, &node, admission_queue, security) => result,
    };
    outbox.close();
    result
}

/// Does `work`, unless that takes longer than an unauthenticated peer may stay, or its place is needed.
async fn as_unauthenticated(
    unauthenticated_peer: &mut Option<UnauthenticatedPeer>,
    work: impl Future<Output = io::Result<()>>,
) -> io::Result<()> {
    let Some(unauthenticated_peer) = unauthenticated_peer else { return work.await };
    tokio::select! {
        biased;
        result = timeout(UNAUTHENTICATED_STAY, work) => result?,
        () = unauthenticated_peer.evicted() => Err(io::Error::other("too many connections have yet to show a token")),
    }
}

async fn insist_on_tls(socket: &mut TcpStream, node: &Node) -> io::Result<()> {
    let mut first = [0];
    socket.peek(&mut first).await?;
    if first == [tls::FIRST_BYTE] {
        return Ok(());
    }
    look_for_watcher(first, node);
    let answer = if first == [CALLING] {
        Contacts::of(node).take_call(socket, None).await?
    } else {
        frame::WANTS_TLS.into()
    };
    socket.write_all(&answer).await?;
    // Closing with bytes unread would reset the connection, and the client might never see why.
    tokio::io::copy(&mut socket.take(UNAUTHENTICATED_BUFFER as u64), &mut tokio::io::sink()).await?;
    Err(io::Error::other("the client does not use TLS"))
}

/// Looks at the first byte of a connection.
fn look_for_watcher(first: [u8; 1], node: &Node) {
    if first == [WATCHING] {
        node.groups.note_watcher();
    }
}

/// The receiving half of a connection.
struct Inbox<'a> {
    socket: OwnedReadHalf,
    /// With TLS, where bytes arrive before they are opened.
    ciphertext: Option<Vec<u8>>,
    /// How many have. The end of a grant can cut the wait for a slice short, and TLS could not go on without them.
    unopened: usize,
    /// Since when a long request has been coming with no sign of life in return. The client's probes wait behind it.
    reading_since: Option<Instant>,
    /// When the client was last told what the stopwatch shows.
    stopwatch_shown: Option<Instant>,
    decoder: Decoder,
    charge: Charge,
    /// For the part of the decoder's buffer that an idle one lacks.
    large_frame: Option<Charge>,
    client_session: ClientSession,
    run: &'a Run,
    outbox: &'a Arc<Outbox>,
    reactor: usize,
    /// Whose time it uses. It follows the session's authorization.
    tenant: Arc<Tenant>,
}

impl Inbox<'_> {
    async fn read(
        mut self,
        mut unauthenticated_peer: Option<UnauthenticatedPeer>,
        node: &Arc<Node>,
        admission_queue: Arc<AdmissionQueue>,
        security: Security,
    ) -> io::Result<()> {
        let served = self.serve_client(&mut unauthenticated_peer, node).await;
        if self.decoder.ungreeted().starts_with(&crate::trunk::proof::MAGIC) {
            let wire = Wire::new(self.socket, self.ciphertext.is_some(), self.decoder, self.outbox.clone());
            return Box::pin(wire.serve(unauthenticated_peer, node, admission_queue, security)).await;
        }
        if self.decoder.ungreeted().first() != Some(&CALLING) {
            return served;
        }
        let calls = as_unauthenticated(&mut unauthenticated_peer, self.take_calls_over_tls(node));
        timeout(UNAUTHENTICATED_STAY, calls).await?
    }

    /// An empty call, by which the caller learns who has answered, and then at most one more.
    async fn take_calls_over_tls(&mut self, node: &Node) -> io::Result<()> {
        let (binding, mut start, mut calls) = (self.outbox.binding()?, 0, 0);
        while calls < 2 {
            let mut rest = &self.decoder.ungreeted()[start..];
            match Contacts::of(node).take_call(&mut rest, Some(binding)).await {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => self.fill().await?,
                answer => {
                    self.outbox.send(&answer?);
                    (start, calls) = (self.decoder.ungreeted().len() - rest.len(), calls + 1);
                }
            }
        }
        // The caller closes the connection once it has the answer.
        self.socket.read_u8().await.map(drop)
    }

    async fn serve_client(
        &mut self,
        unauthenticated_peer: &mut Option<UnauthenticatedPeer>,
        node: &Arc<Node>,
    ) -> io::Result<()> {
        let introduction = async {
            if self.ciphertext.is_none() {
                let mut first = [0];
                self.socket.peek(&mut first).await?;
                look_for_watcher(first, node);
                if first == [CALLING] {
                    self.outbox.send(&Contacts::of(node).take_call(&mut self.socket, None).await?);
                    // The caller closes the connection once it has the answer.
                    self.socket.read_u8().await?;
                    return Err(io::Error::other("a call has too many bytes"));
                }
            }
            self.await_grant().await
        };
        as_unauthenticated(unauthenticated_peer, introduction).await?;
        *unauthenticated_peer = None;
        loop {
            let end_of_grant = self.client_session.end_of_grant();
            tokio::select! {
                biased;
                () = end_of_grant => self.client_session.expel(),
                result = self.serve_requests(node) => return result,
            }
            // Its client would wait and go on, and not know that it has lost its locks and pins.
            if let Some(Refusal::Ailing(why)) = self.client_session.authorization.denial() {
                return Err(io::Error::other(why));
            }
            if !self.charge.set(&self.client_session.authorization.budget, CONNECTION_BYTES) {
                return Err(no_room());
            }
            // It stays for as long as a stranger may, so that requests which are on their way are told why they fail.
            timeout(UNAUTHENTICATED_STAY, self.await_grant()).await??;
        }
    }

    /// Goes on until the connection has a good token, and a place in its tenant's memory. If there is none, it may yet
    /// reclaim a lock, and so get one in the reserve.
    async fn await_grant(&mut self) -> io::Result<()> {
        self.follow_authorization();
        let mut has_warned = false;
        while !self.join_tenant() {
            // Or its client might send a commit just as the connection is closed, and could not ask what became of it.
            if let Some(denial) = self.client_session.authorization.denial()
                && !std::mem::replace(&mut has_warned, true)
            {
                send_unasked(self.outbox, self.decoder.has_named_version(), &Err(denial));
            }
            if !self.take_turn().await? {
                self.receive().await?;
            }
        }
        Ok(())
    }

    fn join_tenant(&mut self) -> bool {
        if !Arc::ptr_eq(&self.tenant, &self.client_session.authorization.tenant) {
            self.follow_authorization();
        }
        let session = &self.client_session;
        if session.authorization.is_unauthenticated() {
            return false;
        }
        let charge = session.authorization.budget.charge_for(CONNECTION_BYTES, || session.has_reservation());
        charge.map(|charge| self.charge = charge).is_some()
    }

    /// Has the connection use the time and the memory of the tenant that it now belongs to.
    fn follow_authorization(&mut self) {
        (self.tenant, self.large_frame) = (self.client_session.authorization.tenant.clone(), None);
        self.outbox.charge_to(self.client_session.authorization.budget.clone());
    }

    async fn serve_requests(&mut self, node: &Arc<Node>) -> io::Result<()> {
        let mut sampling = None::<tokio::task::JoinHandle<()>>;
        loop {
            for count in 1.. {
                if !self.take_turn().await? {
                    if count == 1 {
                        self.client_session.note_progress();
                    }
                    break;
                }
                if count % REQUESTS_IN_A_ROUND == 0 {
                    tokio::task::yield_now().await;
                }
                if self.decoder.backlog() == 0 {
                    break;
                }
            }
            self.receive().await?;
            sampling.take_if(|task| task.is_finished());
            if sampling.is_none()
                && let Some(turn) = node.groups.conditions().audibility.begin_sample()
            {
                let (node, sample) = (Arc::downgrade(node), acknowledgements::sample(self.outbox));
                sampling = Some(tokio::spawn(async move {
                    let sample = sample.await;
                    if let Some(node) = node.upgrade() {
                        node.groups.conditions().audibility.end_sample(turn, sample, Instant::now());
                    }
                }));
            }
        }
    }

    /// Waits for more bytes. None is lost if it is cancelled.
    async fn receive(&mut self) -> io::Result<()> {
        self.size_buffer()?;
        self.fill().await
    }

    /// The same, into the buffer as it is.
    async fn fill(&mut self) -> io::Result<()> {
        if self.unopened == 0 {
            self.unopened = self.read_socket().await?;
        }
        let Some(ciphertext) = &self.ciphertext else {
            self.decoder.filled(std::mem::take(&mut self.unopened));
            return Ok(());
        };
        // Nobody can tell whether these bytes are a claim until they are opened.
        let tenant = self.tenant.claims.as_ref().unwrap_or(&self.tenant);
        let slice = await_slice(tenant, self.reactor, self.outbox, self.decoder.has_named_version()).await;
        // A handshake is dear, and after a stall most of those that wait have been given up.
        if self.decoder.version().is_none() && has_hung_up(&self.socket) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        // Growing the buffer for large requests takes long, which must not hold claims back.
        let unopened = &ciphertext[..std::mem::take(&mut self.unopened)];
        measure(self.tenant.throttle.as_deref(), || self.outbox.open(unopened, &mut self.decoder))?;
        slice.end().await;
        Ok(())
    }

    /// Reads at least one byte, and says how many.
    async fn read_socket(&mut self) -> io::Result<usize> {
        let is_amid_frame = self.decoder.is_amid_frame();
        let read = self.socket.read(self.ciphertext.as_deref_mut().unwrap_or(self.decoder.space()));
        let count = if is_amid_frame { timeout(LONGEST_GAP, read).await?? } else { read.await? };
        if count == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        self.reading_since = is_amid_frame.then(|| self.reading_since.unwrap_or_else(Instant::now));
        if self.reading_since.take_if(|since| since.elapsed() >= SIGN_OF_LIFE_EVERY).is_some() {
            send_unasked(self.outbox, self.decoder.has_named_version(), &Ok(Answer::Done));
        }
        Ok(count)
    }

    /// Makes the buffer as large as the next bytes need and no larger, and charges for it.
    fn size_buffer(&mut self) -> io::Result<()> {
        self.decoder.shrink();
        self.decoder.space();
        let budget = &self.client_session.authorization.budget;
        let bytes = self.decoder.capacity() - frame::IDLE_BUFFER;
        if self.large_frame.as_ref().map_or(0, Charge::bytes) == bytes {
            return Ok(());
        }
        self.large_frame = None;
        if bytes > 0 {
            self.large_frame = budget.charge_for(bytes, || self.client_session.has_reservation());
            if self.large_frame.is_none() {
                return self.refuse_frame();
            }
        }
        Ok(())
    }

    /// Turns down the request that is arriving. A writer's connection stays, since all of its process's locks go with it.
    /// So does one that should be told that its token is no good.
    fn refuse_frame(&mut self) -> io::Result<()> {
        let authorization = &self.client_session.authorization;
        if authorization.budget.reserve().is_none() && authorization.denial().is_none() {
            return Err(no_room());
        }
        let id = self.decoder.skip().ok_or_else(no_room)?;
        self.client_session.refuse_unread(id, self.decoder.version().unwrap_or(ProtocolVersion::OLDEST));
        Ok(())
    }

    /// Carries out the next request in its tenant's time, and says whether there was one.
    ///
    /// A connection that has had to wait for its turn goes on with the requests behind that. Its holders each send several
    /// in a second, and with one in each turn it would fall ever further behind.
    async fn take_turn(&mut self) -> io::Result<bool> {
        let (tenant, asked) = (self.tenant.clone(), Instant::now());
        let was_stranger = self.client_session.authorization.is_unauthenticated();
        let slice = tokio::select! {
            biased;
            slice = await_slice(&tenant, self.reactor, self.outbox, self.decoder.has_named_version()) => slice,
            error = self.let_claims_pass() => return Err(error),
        };
        let (has_waited, mut handled) = (asked.elapsed() > TIME_SLICE, self.handle_one());
        let was_any = handled == Ok(true);
        // A stranger's token makes the requests behind it another tenant's.
        let may_go_on = has_waited && !was_stranger;
        while may_go_on && handled == Ok(true) && slice.has_time() {
            handled = self.handle_one();
        }
        slice.end().await;
        if let Some(introduction) = self.decoder.take_introduction() {
            self.client_session.process = Some(introduction.process);
            // Its client sends nothing until it has the answer.
            send_unasked(self.outbox, true, &Ok(Answer::Identity(self.run.answer(introduction).await)));
        }
        handled.map(|_| was_any).map_err(io::Error::other)
    }

    fn handle_one(&mut self) -> Result<bool, FrameError> {
        let known = self.decoder.version();
        // This is counted before the request is passed on, since another thread may answer that at once.
        let frame = measure(self.tenant.throttle.as_deref(), || self.decoder.frame());
        let version = self.decoder.version();
        if known.is_none() && self.decoder.has_named_version() {
            self.outbox.send(&frame::GREETING[frame::MAGIC.len()..]);
        }
        let Some((frame, version)) = frame?.zip(version) else { return Ok(false) };
        self.pass_on(frame, version, ClientSession::handle);
        Ok(true)
    }

    /// The one way from the socket to the session. No answer leaves before the reading from which a commit gets its expiry.
    fn pass_on(
        &mut self,
        frame: Frame<Request>,
        version: ProtocolVersion,
        handle: fn(&mut ClientSession, Frame<Request>, ProtocolVersion),
    ) {
        // A client reads its socket only while it waits for an answer.
        if frame.id != frame::ONE_WAY
            && version >= ProtocolVersion::OLDEST
            && self.client_session.process.is_some()
            && self.stopwatch_shown.is_none_or(|shown| shown.elapsed() > READING_EVERY)
        {
            self.stopwatch_shown = Some(Instant::now());
            send_unasked(self.outbox, true, &Ok(Answer::Stopwatch(expiry::reading())));
        }
        handle(&mut self.client_session, frame, version);
    }
}

/// Waits for a connection's turn at its tenant's time. Its probes lie unread meanwhile, so it is shown signs of life
/// unasked, or its client would hang up and send everything again. A client that has gone is found out by the same.
async fn await_slice<'a>(
    tenant: &'a Tenant,
    reactor: usize,
    outbox: &Outbox,
    has_named_version: bool,
) -> Slice<'a> {
    let mut slice = pin!(tenant.slice(reactor));
    // As a rule it need not wait, and even a timer that is never started touches memory that all threads share.
    if let Poll::Ready(slice) = futures::poll!(&mut slice) {
        return slice;
    }
    loop {
        if let Ok(slice) = timeout(SIGN_OF_LIFE_EVERY, &mut slice).await {
            return slice;
        }
        send_unasked(outbox, has_named_version, &Ok(Answer::Done));
    }
}

/// Sends a frame that answers no request, unless the client has named no version, and so expects none.
fn send_unasked(outbox: &Outbox, has_named_version: bool, message: &Response) {
    if has_named_version {
        outbox.send(&frame::encode(frame::ONE_WAY, message).expect("it fits in a frame"));
    }
}

fn has_hung_up(socket: &OwnedReadHalf) -> bool {
    matches!(recv(socket.as_ref(), &mut [0; 1], RecvFlags::DONTWAIT | RecvFlags::PEEK), Ok((0, _)))
}

fn no_room() -> io::Error {
    io::Error::other("its tenant has used up its share of memory")
}

#[cfg(test)]
mod tests {
    use pagefold_access::{Access, Grant, Keyring, Scope, SigningKey};
    use pagefold_format::{DatabaseId, Version};
    use pagefold_protocol::transaction::{self, HeldLock};
    use pagefold_protocol::{Handle, Refusal, Token};
    use tokio::sync::watch;

    use super::*;

    struct TlsClient(TcpStream, tls::Session, Decoder);

    impl TlsClient {
        /// Connects to a server that runs on this thread.
        async fn connect(node: Arc<Node>, mut security: Security) -> Self {
            let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
            let (certificate, file) = (made.cert.pem(), tempfile::NamedTempFile::new().unwrap());
            std::fs::write(&file, &certificate).unwrap();
            let identity =
                tls::Identity::new(certificate.as_bytes(), made.signing_key.serialize_pem().as_bytes());
            security.identity = Some(watch::channel(identity.unwrap()).1);
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let accepted = listener.accept().await.unwrap().0;
            tokio::spawn(async move { serve(accepted, None, node, Default::default(), security).await });
            let session = tls::Trust::new(Some(file.path())).unwrap().connect("127.0.0.1").unwrap();
            let mut client = Self(socket, session, Decoder::default());
            client.write(&frame::GREETING).await;
            client
        }

        async fn write(&mut self, plain: &[u8]) {
            self.0.write_all(&self.1.encrypt(plain).unwrap()).await.unwrap();
        }

        async fn send(&mut self, id: u32, request: Request) {
            self.write(&frame::encode(id, &request).unwrap()).await;
        }

        async fn receive(&mut self, id: u32) -> Response {
            self.receive_if(|it| it == id).await.message
        }

        async fn next_answer(&mut self) -> frame::Frame<Response> {
            self.receive_if(|id| id != frame::ONE_WAY).await
        }

        async fn receive_if(&mut self, is_wanted: impl Fn(u32) -> bool) -> frame::Frame<Response> {
            loop {
                match self.2.frame().unwrap() {
                    Some(frame) if is_wanted(frame.id) => return frame,
                    Some(_) => continue,
                    None => self.write(&[]).await,
                }
                let mut ciphertext = Vec::with_capacity(4096);
                assert_ne!(self.0.read_buf(&mut ciphertext).await.unwrap(), 0, "no answer came");
                self.1.open(&ciphertext, |plain| self.2.extend(plain)).unwrap();
            }
        }
    }

    /// A client that has joined its tenant, and the keys that its server trusts.
    async fn connect_as_tenant() -> (TlsClient, Arc<Tenant>, watch::Sender<Keyring>) {
        let (node, scope) = (crate::node::tests::start().await, Scope("shop".into()));
        let key = SigningKey::generate().unwrap();
        let (trust, keyring) = watch::channel(key.public().to_string().parse().unwrap());
        let security = Security { keyring: Some(keyring), ..Security::default() };
        let mut client = TlsClient::connect(node.clone(), security).await;
        let (subject, quota) = Default::default();
        let grant =
            Grant { databases: scope.clone(), access: Access::Write, expires: u64::MAX, subject, quota };
        client.send(frame::ONE_WAY, Request::Authenticate(Token(key.sign(&grant)))).await;
        client.send(1, Request::Probe(None)).await;
        client.receive(1).await.unwrap();
        (client, node.tenants.of(&scope), trust)
    }

    #[tokio::test]
    async fn short_requests_do_not_each_wait_behind_their_tenants_long_ones() {
        let (mut client, tenant, _trust) = connect_as_tenant().await;
        let short = || <Request>::Pin(DatabaseId(1), Handle(1), Version(0));
        client.write(&frame::encode(frame::ONE_WAY, &short()).unwrap().repeat(1000)).await;
        client.send(2, short()).await;
        let long_requests = async {
            for _ in 0..500 {
                let _slice = tenant.slice(0).await;
                tokio::time::sleep(2 * TIME_SLICE).await;
            }
        };
        tokio::select! {
            biased;
            () = long_requests => panic!("each has had a turn of its own"),
            answer = client.receive(2) => drop(answer.unwrap_err()),
        }
    }

    #[tokio::test]
    async fn a_claim_passes_the_requests_that_are_held_back_on_its_connection() {
        let (mut client, tenant, _trust) = connect_as_tenant().await;
        tenant.throttle.as_ref().unwrap().charge(Duration::from_secs(1000));
        let step = |step| Request::Transaction(DatabaseId(1), Handle(1), step);
        client.send(2, step(transaction::Request::FreePages(Version(0)))).await;
        client.send(frame::ONE_WAY, Request::Authenticate(Token("x".repeat(1 << 20)))).await;
        client.send(3, step(transaction::Request::Reclaim(HeldLock::PREDICATE))).await;
        let first = timeout(Duration::from_secs(60), client.next_answer()).await.expect("it has waited");
        assert_eq!(first.id, 3);
    }

    #[tokio::test]
    async fn a_claim_that_passes_is_answered_after_a_reading_of_the_stopwatch() {
        let (node, scope) = (crate::node::tests::start().await, Scope("shop".into()));
        let key = SigningKey::generate().unwrap();
        let (_trust, keyring) = watch::channel(key.public().to_string().parse().unwrap());
        let security = Security { keyring: Some(keyring), ..Security::default() };
        let mut client = TlsClient::connect(node.clone(), security).await;
        client.write(&frame::greeting_with(&Default::default())[frame::GREETING.len()..]).await;
        assert!(matches!(client.receive(frame::ONE_WAY).await, Ok(Answer::Identity(_))));
        let tenant = node.tenants.of(&scope);
        tenant.throttle.as_ref().unwrap().charge(Duration::from_secs(1000));
        let (subject, quota) = Default::default();
        let grant = Grant { databases: scope, access: Access::Write, expires: u64::MAX, subject, quota };
        client.send(frame::ONE_WAY, Request::Authenticate(Token(key.sign(&grant)))).await;
        client.send(1, Request::Probe(None)).await;
        loop {
            let frame = client.receive_if(|_| true).await;
            assert_eq!(frame.id, frame::ONE_WAY, "the answer has come first");
            if let Ok(Answer::Stopwatch(_)) = frame.message {
                break;
            }
        }
    }

    #[tokio::test]
    async fn a_request_that_waits_to_be_decrypted_when_its_grant_ends_is_answered() {
        let (mut client, tenant, trust) = connect_as_tenant().await;
        tenant.claims.as_ref().unwrap().throttle.as_ref().unwrap().charge(Duration::from_secs(1000));
        client.send(2, Request::Probe(None)).await;
        // A sign of life shows that the connection waits for its tenant's time.
        client.receive(frame::ONE_WAY).await.unwrap();
        trust.send(Keyring::default()).unwrap();
        assert!(matches!(client.receive(2).await, Err(Refusal::Denied(_))));
    }
}
