//! Why a server was of no use, and whether the cluster should hear of that.

use std::io;

use rustix::io::Errno;

/// What this machine says when it is short of something itself, or can't use a kind of address.
const LOCAL: [Errno; 6] =
    [Errno::MFILE, Errno::NFILE, Errno::NOBUFS, Errno::NOMEM, Errno::ADDRNOTAVAIL, Errno::AFNOSUPPORT];

/// Whose failure it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The server's: it is silent, or refuses connections. It may lose its databases for that.
    Server,
    /// This process's, its resolver's, or that of a store for which the server waits. Another owner would not help.
    Elsewhere,
}

#[derive(Clone, Debug)]
pub struct Failure {
    pub fault: Fault,
    pub reason: String,
}

impl Failure {
    pub fn of_server(reason: String) -> Self {
        Self { fault: Fault::Server, reason }
    }

    pub fn elsewhere(reason: String) -> Self {
        Self { fault: Fault::Elsewhere, reason }
    }

    pub fn to_connect(address: &str, error: &io::Error) -> Self {
        match Errno::from_io_error(error) {
            Some(code) if LOCAL.contains(&code) => {
                Self::elsewhere(format!("this process cannot make a connection to {address}: {error}"))
            }
            _ => Self::of_server(format!("cannot connect to {address}: {error}")),
        }
    }
}
