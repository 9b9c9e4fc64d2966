//! A client that sends whatever it is told to.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use pagefold_format::DatabaseId;
use pagefold_protocol::admin::{self, Cluster};
use pagefold_protocol::frame::{self, Decoder};
use pagefold_protocol::identity::{Introduction, ProcessId};
use pagefold_protocol::{Answer, Refusal, Request, Response, Token};
use pagefold_tests::Pagefold;

pub struct Raw {
    pub socket: TcpStream,
    decoder: Decoder,
}

impl Raw {
    pub fn connect(pagefold: &Pagefold, token: Option<&str>) -> Self {
        Self::connect_to(pagefold.url.rsplit('/').next().unwrap(), token)
    }

    pub fn connect_as(pagefold: &Pagefold, process: ProcessId) -> Self {
        let mut raw = Self::connect(pagefold, None);
        let greeting = frame::greeting_with(&Introduction { known: Vec::new(), process });
        raw.socket.write_all(&greeting[frame::GREETING.len()..]).unwrap();
        assert!(matches!(raw.receive_under(frame::ONE_WAY).unwrap(), Ok(Answer::Identity(_))));
        raw
    }

    pub fn connect_to(address: &str, token: Option<&str>) -> Self {
        let mut socket = TcpStream::connect(address).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        socket.set_nodelay(true).unwrap();
        socket.write_all(&frame::GREETING).unwrap();
        let mut raw = Self { socket, decoder: Decoder::default() };
        if let Some(token) = token {
            raw.send(frame::ONE_WAY, &Request::Authenticate(Token(token.into()))).unwrap();
        }
        raw
    }

    pub fn send(&mut self, id: u32, request: &Request) -> io::Result<()> {
        self.socket.write_all(&frame::encode(id, request).unwrap())
    }

    pub fn ask(&mut self, request: &Request) -> Response {
        self.try_ask(request).unwrap()
    }

    /// A server that is starved for a second and a half takes its commit store for silent. Like any client, this asks again.
    /// It would hide a stall that another tenant has caused, so it is only for tests of what an answer says.
    pub fn ask_patiently(&mut self, request: &Request) -> Response {
        let give_up = Instant::now() + Duration::from_secs(60);
        loop {
            match self.ask(request) {
                Err(Refusal::Later(why))
                    if why.contains("commit store did not answer") && Instant::now() < give_up => {}
                response => return response,
            }
        }
    }

    /// Passes over the answers to requests that were sent under other ids than 1.
    pub fn try_ask(&mut self, request: &Request) -> io::Result<Response> {
        self.send(1, request)?;
        self.receive()
    }

    /// The answer to the request that was sent under id 1.
    pub fn receive(&mut self) -> io::Result<Response> {
        self.receive_under(1)
    }

    pub fn receive_under(&mut self, id: u32) -> io::Result<Response> {
        loop {
            match self.decoder.frame().unwrap() {
                Some(frame) if frame.id == id => return Ok(frame.message),
                Some(_) => {}
                None => match self.socket.read(self.decoder.space())? {
                    0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                    count => self.decoder.filled(count),
                },
            }
        }
    }

    pub fn id_of(&mut self, name: &str) -> DatabaseId {
        match self.ask(&Request::Cluster(Cluster::Open {
            name: name.parse().unwrap(),
            create: false,
            may_recall: false,
        })) {
            Ok(Answer::Admin(admin::Answer::Opened { database, .. })) => database,
            other => panic!("{other:?}"),
        }
    }

    /// Reads until the server closes the connection, and says whether it did.
    pub fn is_closed_on(&mut self) -> bool {
        !io::copy(&mut self.socket, &mut io::sink())
            .is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    }
}
