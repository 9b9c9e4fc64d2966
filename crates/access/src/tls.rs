//! TLS 1.3 between clients and servers.
//!
//! Both ends share one socket among threads, with one reading while others write. So a [`Session`] only
//! turns bytes into bytes, and its lock is never held while anyone waits for the network.

pub mod unverified;

use std::io::{self, BufRead, Write};
use std::net::TcpStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::version::TLS13;
use rustls::{ClientConfig, ClientConnection, Connection, ConnectionCommon, ServerConfig, ServerConnection};

use crate::Authorities;

/// The first byte that a TLS client sends.
pub const FIRST_BYTE: u8 = 0x16;

/// A server's certificate and private key.
#[derive(Clone)]
pub struct Identity {
    config: Arc<ServerConfig>,
    /// When the first certificate of the chain to end does so, in seconds since 1970.
    pub expiry: Option<i64>,
}

impl Identity {
    /// Reads a chain of certificates and its key, both in PEM.
    pub fn new(certificates: &[u8], key: &[u8]) -> io::Result<Self> {
        let chain = CertificateDer::pem_slice_iter(certificates).collect::<Result<Vec<_>, _>>();
        let chain = chain.map_err(|_| io::Error::other("the certificate is not in PEM"))?;
        let parsed = chain.iter().filter_map(|der| x509_parser::parse_x509_certificate(der).ok());
        let expiry = parsed.map(|(_, certificate)| certificate.validity().not_after.timestamp()).min();
        // The parser's own message could quote the key.
        let key =
            PrivateKeyDer::from_pem_slice(key).map_err(|_| io::Error::other("the key is not in PEM"))?;
        let config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .with_no_client_auth()
            .with_single_cert(chain, key);
        let mut config = config.map_err(io::Error::other)?;
        // Connections last, so there is nothing to gain from resuming one.
        config.send_tls13_tickets = 0;
        Ok(Self { config: Arc::new(config), expiry })
    }

    /// For a server that speaks another protocol, such as HTTP.
    pub fn config(&self) -> Arc<ServerConfig> {
        self.config.clone()
    }

    /// Starts a server's side. The handshake happens as bytes are decrypted and encrypted.
    pub fn accept(&self) -> io::Result<Session> {
        Ok(Session::new(ServerConnection::new(self.config.clone()).map_err(io::Error::other)?.into()))
    }
}

/// The authorities that a client believes.
#[derive(Clone)]
pub struct Trust(Arc<ClientConfig>);

impl Trust {
    /// Those in a PEM file, or else the system's.
    pub fn new(authorities: Option<&Path>) -> io::Result<Self> {
        Ok(Self(Arc::new(Authorities::new(authorities)?.client(&[&TLS13]).with_no_client_auth())))
    }

    /// Starts to shake hands with the server at `host:port`.
    pub fn connect(&self, address: &str) -> io::Result<Session> {
        let name = server_name(address)?;
        Ok(Session::new(ClientConnection::new(self.0.clone(), name).map_err(io::Error::other)?.into()))
    }
}

/// The host in `host:port`.
pub fn server_name(address: &str) -> io::Result<ServerName<'static>> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    ServerName::try_from(host.to_owned()).map_err(io::Error::other)
}

/// Bytes that only the two ends of one connection have (RFC 9266). A proof that covers them is of no use on another.
pub fn binding<Side>(connection: &ConnectionCommon<Side>) -> io::Result<[u8; 32]> {
    connection.export_keying_material([0; 32], b"EXPORTER-Channel-Binding", None).map_err(io::Error::other)
}

/// Reports a signal as a timeout. rustls would otherwise read again by itself, for as long as a timer keeps firing.
struct Interruptible<'a>(&'a TcpStream);

impl Interruptible<'_> {
    fn as_timeout(error: io::Error) -> io::Error {
        if error.kind() == io::ErrorKind::Interrupted { io::ErrorKind::WouldBlock.into() } else { error }
    }
}

impl io::Read for Interruptible<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).map_err(Self::as_timeout)
    }
}

impl io::Write for Interruptible<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes).map_err(Self::as_timeout)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// One end of one connection.
pub struct Session(Connection);

impl Session {
    /// Goes on with a client's handshake, over a socket whose reads time out. Says whether it was done by the deadline.
    pub fn shake_hands(&mut self, socket: &TcpStream, deadline: Instant) -> io::Result<bool> {
        while self.0.is_handshaking() {
            match self.0.complete_io(&mut Interruptible(socket)) {
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
                _ if Instant::now() > deadline => break,
                _ => {}
            }
        }
        Ok(!self.0.is_handshaking())
    }

    fn new(mut connection: Connection) -> Self {
        // Its callers take all that it has after every call, and bound that themselves.
        connection.set_buffer_limit(None);
        Self(connection)
    }

    /// Its [`binding`], once the handshake is done.
    pub fn binding(&self) -> io::Result<[u8; 32]> {
        match &self.0 {
            Connection::Client(client) => binding(client),
            Connection::Server(server) => binding(server),
        }
    }

    /// The bytes to send for `plain`, after any that TLS has to send of its own.
    pub fn encrypt(&mut self, plain: &[u8]) -> io::Result<Vec<u8>> {
        self.0.writer().write_all(plain)?;
        let mut ciphertext = Vec::new();
        while self.0.wants_write() {
            self.0.write_tls(&mut ciphertext)?;
        }
        Ok(ciphertext)
    }

    /// Takes bytes that were received, and hands on what they say.
    pub fn open(&mut self, mut ciphertext: &[u8], mut plain: impl FnMut(&[u8])) -> io::Result<()> {
        loop {
            self.0.process_new_packets().map_err(io::Error::other)?;
            let mut reader = self.0.reader();
            while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
                plain(chunk);
                let length = chunk.len();
                reader.consume(length);
            }
            if ciphertext.is_empty() {
                return Ok(());
            }
            if self.0.read_tls(&mut ciphertext)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
    }
}
