//! The sockets of a [trunk](crate::trunk), at both of its ends.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use pagefold_access::tls::unverified;
use pagefold_format::DatabaseId;
use pagefold_protocol::frame::{self, Decoder};
use pagefold_protocol::trunk::{ASK_EVERY, Down, Up};
use rustix::net::sockopt;
use serde::de::DeserializeOwned;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use super::outbox::Outbox;
use super::unauthenticated::UnauthenticatedPeer;
use super::{UNAUTHENTICATED_STAY, UNREACHABLE_FOR, as_unauthenticated};
use crate::access::authorization::Security;
use crate::access::budget::Budget;
use crate::access::overload::AdmissionQueue;
use crate::commit_store::groups::Groups;
use crate::node::Node;
use crate::request::reply::Peer;
use crate::trunk::OwnerEnd;
use crate::trunk::proof::{self, Nonce, Opening, Proofs};

/// A relay is cut off once this much waits for it, beyond what the kernel holds. Its buffer may be twice as large.
const MOST_BEHIND: usize = 4 << 20;
/// An owner takes large requests only as fast as it works on them, and their senders have paid for the memory.
const MOST_UNSENT_BY_A_RELAY: usize = 4 * frame::MAX_BODY;
/// A relay asks ten times a second. One that has not for this long is paused or cut off, and its clients have gone elsewhere.
const LONGEST_SILENCE: u32 = 5;
const CIPHERTEXT_BYTES: usize = 64 << 10;

/// The receiving half of either end.
pub(super) struct Wire {
    socket: OwnedReadHalf,
    /// With TLS, where bytes arrive before they are opened.
    ciphertext: Option<Vec<u8>>,
    decoder: Decoder,
    outbox: Arc<Outbox>,
}

/// What comes down a trunk.
pub struct Downs(Wire);

impl Wire {
    /// Goes on with a connection, whose `decoder` has all that has come.
    pub(super) fn new(socket: OwnedReadHalf, has_tls: bool, decoder: Decoder, outbox: Arc<Outbox>) -> Self {
        Self { socket, ciphertext: has_tls.then(|| vec![0; CIPHERTEXT_BYTES]), decoder, outbox }
    }

    /// Waits for more bytes. None is lost if it is cancelled.
    async fn fill(&mut self) -> io::Result<()> {
        let space = match &mut self.ciphertext {
            Some(ciphertext) => ciphertext,
            None => self.decoder.space(),
        };
        match (self.socket.read(space).await?, &self.ciphertext) {
            (0, _) => return Err(io::ErrorKind::UnexpectedEof.into()),
            (count, Some(ciphertext)) => self.outbox.open(&ciphertext[..count], &mut self.decoder)?,
            (count, None) => self.decoder.filled(count),
        }
        Ok(())
    }

    /// Some bytes of the opening, by their place in the stream.
    async fn bytes_at<const N: usize>(&mut self, start: usize) -> io::Result<[u8; N]> {
        loop {
            match self.decoder.ungreeted().get(start..).and_then(<[u8]>::first_chunk) {
                Some(bytes) => return Ok(*bytes),
                None => self.fill().await?,
            }
        }
    }

    /// Takes the proof at `start`, which ends the opening.
    async fn expect_proof(&mut self, start: usize, proof: blake3::Hash) -> io::Result<()> {
        if proof != self.bytes_at::<{ blake3::OUT_LEN }>(start).await? {
            return Err(io::Error::other("the other end of a trunk is no server of this cluster"));
        }
        let opened = std::mem::replace(&mut self.decoder, Decoder::greeted());
        self.decoder.extend(&opened.ungreeted()[start + blake3::OUT_LEN..]);
        Ok(())
    }

    fn binding(&self) -> io::Result<Option<[u8; 32]>> {
        self.ciphertext.as_ref().map(|_| self.outbox.binding()).transpose()
    }

    async fn next<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            match self.decoder.frame().map_err(io::Error::other)? {
                Some(frame) => return Ok(frame.message),
                None => self.fill().await?,
            }
        }
    }

    /// Is the owner's end, of a connection that has begun with [`proof::MAGIC`]. The caller flushes the outbox.
    pub(super) async fn serve(
        mut self,
        mut unauthenticated_peer: Option<UnauthenticatedPeer>,
        node: &Arc<Node>,
        admission_queue: Arc<AdmissionQueue>,
        security: Security,
    ) -> io::Result<()> {
        let mut attach = None;
        let open = async { self.admit(node).await.map(|it| attach = Some(it)) };
        timeout(UNAUTHENTICATED_STAY, as_unauthenticated(&mut unauthenticated_peer, open)).await??;
        drop(unauthenticated_peer);
        self.outbox.charge_to(Budget::new(2 * MOST_BEHIND, None));
        let (attach, wire) = (attach.expect("it has been admitted"), self.outbox.clone());
        let Some(mut end) = OwnerEnd::attach(node, admission_queue, security, attach, wire) else {
            return Ok(());
        };
        end.cores = std::thread::available_parallelism().map_or(1, usize::from);
        let (trunk, mut seconds, mut silent_for) = (end.trunk().clone(), interval(Duration::from_secs(1)), 0);
        // Counting ticks spares the relay when it is this server that stalls.
        seconds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut flushing = std::pin::pin!(trunk.keep_flushing());
        let mut showed_life = Instant::now();
        while silent_for <= LONGEST_SILENCE {
            let mut failure = None;
            end.handle(std::iter::from_fn(|| self.decoder.frame().map_err(|it| failure = Some(it)).ok()?));
            failure.map_or(Ok(()), |error| Err(io::Error::other(error)))?;
            if silent_for == 0 && self.decoder.is_amid_frame() && showed_life.elapsed() >= ASK_EVERY / 2 {
                showed_life = Instant::now();
                trunk.show_life();
            }
            tokio::select! {
                biased;
                () = &mut flushing => return Ok(()),
                _ = seconds.tick() => {
                    end.tick();
                    silent_for += 1;
                }
                filled = self.fill() => silent_for = filled.map(|()| 0)?,
            }
        }
        Err(io::Error::other(format!("the relay at {} is silent", trunk.relay)))
    }

    /// The database and the relay's address, once that has proved itself.
    async fn admit(&mut self, node: &Node) -> io::Result<(DatabaseId, String)> {
        let opening = self.bytes_at::<{ Opening::BYTES }>(0).await?;
        let opening = Opening::decode(&opening).ok_or(io::ErrorKind::InvalidData)?;
        node.standbys.hear_call(opening.database);
        node.await_takeover(opening.database).await;
        let owner =
            node.owner(opening.database).ok_or_else(|| io::Error::other("a relay seeks another owner"))?;
        let read = async || proof::secret(&*node.groups.of(opening.database).await?).await;
        let secret = owner.trunks.secret.get_or_try_init(read).await.map_err(io::Error::other)?;
        let nonce = proof::random()?;
        let proofs = Proofs::new(secret, opening, nonce, self.binding()?);
        self.outbox.send(&[&nonce[..], proofs.owner.as_bytes()].concat());
        self.expect_proof(Opening::BYTES, proofs.relay).await?;
        match self.next::<Up>().await? {
            Up::Attach { database, relay } if database == opening.database => Ok((database, relay)),
            _ => Err(io::Error::other("a relay did not attach first")),
        }
    }
}

/// Opens a trunk to a database's owner. It gives the way up, which takes whole frames and never waits, and the way down.
/// It fails if the database is not owned there. The caller limits its time.
pub async fn dial(
    groups: &Groups,
    address: &str,
    has_tls: bool,
    database: DatabaseId,
) -> io::Result<(Arc<dyn Peer>, Downs)> {
    let secret = async { proof::secret(&*groups.of(database).await?).await };
    let (secret, socket) = tokio::try_join!(secret.map_err(io::Error::other), TcpStream::connect(address))?;
    socket.set_nodelay(true)?;
    sockopt::set_tcp_user_timeout(&socket, UNREACHABLE_FOR.as_millis() as u32)?;
    socket.writable().await?;
    let session = has_tls.then(|| unverified::connect(address)).transpose()?;
    let (socket, writer) = socket.into_split();
    let outbox = Arc::new(Outbox::new(writer, session, Budget::new(MOST_UNSENT_BY_A_RELAY, None)));
    let mut wire = Wire::new(socket, has_tls, Decoder::default(), outbox.clone());
    let opening = Opening { database, nonce: proof::random()? };
    outbox.send(&opening.encode());
    if wire.bytes_at(0).await? != frame::MAGIC {
        return Err(io::Error::other("the owner takes only TLS, or is no page server"));
    }
    let nonce = wire.bytes_at(frame::MAGIC.len()).await?;
    let proofs = Proofs::new(&secret, opening, nonce, wire.binding()?);
    wire.expect_proof(frame::MAGIC.len() + size_of::<Nonce>(), proofs.owner).await?;
    outbox.send(proofs.relay.as_bytes());
    Ok((outbox, Downs(wire)))
}

impl Downs {
    /// The next message. None is lost if it is cancelled. While it waits, it also sends what did not fit in the socket.
    pub async fn next(&mut self) -> io::Result<Down> {
        if let Some(frame) = self.0.decoder.frame().map_err(io::Error::other)? {
            return Ok(frame.message);
        }
        let outbox = self.0.outbox.clone();
        tokio::select! {
            biased;
            error = outbox.flush() => Err(error),
            message = self.0.next() => message,
        }
    }
}

impl Drop for Downs {
    fn drop(&mut self) {
        self.0.outbox.close();
        // Others may still hold the way up, and the owner should pass its clients' locks on at once.
        _ = rustix::net::shutdown(self.0.outbox.socket(), rustix::net::Shutdown::Both);
    }
}

#[cfg(test)]
mod tests {
    use pagefold_access::tls;
    use tokio::net::TcpListener;
    use tokio::sync::watch;

    use super::*;
    use crate::node::tests::{start, start_with_database};

    /// The address of a server that takes one connection.
    async fn listen(node: Arc<Node>, has_tls: bool) -> String {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let identity =
            tls::Identity::new(made.cert.pem().as_bytes(), made.signing_key.serialize_pem().as_bytes());
        let identity = has_tls.then(|| watch::channel(identity.unwrap()).1);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            let (socket, security) =
                (listener.accept().await.unwrap().0, Security { identity, ..Security::default() });
            crate::net::serve(socket, None, node, Default::default(), security).await
        });
        address
    }

    async fn attach(node: &Arc<Node>, database: DatabaseId, has_tls: bool) -> (Arc<dyn Peer>, Downs) {
        let address = listen(node.clone(), has_tls).await;
        let (up, mut downs) = dial(&node.groups, &address, has_tls, database).await.unwrap();
        let messages: [Up; 2] = [Up::Attach { database, relay: "relay".into() }, Up::Ask(Default::default())];
        up.send(&messages.map(|it| frame::encode(frame::ONE_WAY, &it).unwrap()).concat());
        assert!(matches!(downs.next().await, Ok(Down::Attached(_))));
        assert!(matches!(downs.next().await, Ok(Down::Manifest(_))));
        assert!(matches!(downs.next().await, Ok(Down::Vouch(Ok(_)))));
        (up, downs)
    }

    #[tokio::test]
    async fn only_a_server_of_the_cluster_attaches() {
        let ((node, database), stranger) = (start_with_database().await, start().await);
        for has_tls in [false, true] {
            attach(&node, database, has_tls).await;
            let address = listen(node.clone(), has_tls).await;
            assert!(dial(&stranger.groups, &address, has_tls, database).await.is_err());
        }
        // One that goes on without believing the owner.
        let mut socket = TcpStream::connect(listen(node.clone(), false).await).await.unwrap();
        let attach = frame::encode(0, &Up::<()>::Attach { database, relay: "stranger".into() }).unwrap();
        let bytes = [Opening { database, nonce: [0; 16] }.encode(), vec![0; 32], attach].concat();
        tokio::io::AsyncWriteExt::write_all(&mut socket, &bytes).await.unwrap();
        let mut told = Vec::new();
        socket.read_to_end(&mut told).await.unwrap();
        assert_eq!(told.len(), frame::MAGIC.len() + size_of::<Nonce>() + blake3::OUT_LEN);
    }

    #[tokio::test]
    async fn a_relay_that_does_not_read_is_cut_off_and_holds_nothing_up() {
        let (node, database) = start_with_database().await;
        let (owner, _ends) = (node.owner(database).unwrap(), attach(&node, database, false).await);
        let ops = vec![pagefold_store::Op::Put("log".into(), vec![0; 1 << 20].into())];
        let write = pagefold_store::Write { guards: Vec::new(), ops };
        for _ in 0..64 {
            drop(owner.trunks.push(&write, owner.history().head()));
        }
        tokio::task::yield_now().await;
        while owner.trunks.count() > 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
}
