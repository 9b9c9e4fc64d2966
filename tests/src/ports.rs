//! Ports that no other test will take, even while nothing listens on them.

use std::net::{TcpListener, TcpStream};
use std::sync::{LazyLock, Mutex};

/// Below the ports that Linux gives to outgoing connections.
const RANGE: std::ops::Range<u16> = 12_000..32_000;

/// A run of free ports on the loopback address.
pub struct Ports {
    /// The first of [`Ports::COUNT`].
    pub first: u16,
    /// Listens just below them, which is how other tests see that they are taken.
    _claim: TcpListener,
}

impl Ports {
    /// How many there are.
    pub const COUNT: u16 = 99;

    /// Finds some, and keeps them until this is dropped.
    pub fn claim() -> Self {
        // Not by listening: another test's child could inherit the socket, and hold it for a moment too long.
        let is_free = |port| TcpStream::connect(("127.0.0.1", port)).is_err();
        let claim = |port| {
            let ports = Self { first: port + 1, _claim: TcpListener::bind(("127.0.0.1", port)).ok()? };
            (ports.first..ports.first + Self::COUNT).all(is_free).then_some(ports)
        };
        // A process keeps what it has learned for each URL, so a test must not get that of one before it.
        // Each process starts at a place of its own, or it would get the ports of the test that has just ended.
        static NEXT: LazyLock<Mutex<u16>> = LazyLock::new(|| {
            let runs = RANGE.len() / (usize::from(Ports::COUNT) + 1);
            Mutex::new(RANGE.start + fastrand::u16(..runs as u16) * (Ports::COUNT + 1))
        });
        let mut next = NEXT.lock().unwrap();
        let mut firsts = (*next..RANGE.end).chain(RANGE.start..*next).step_by(usize::from(Self::COUNT) + 1);
        let ports = firsts.find_map(claim).expect("no ports are free");
        *next = ports.first + Self::COUNT;
        ports
    }
}
