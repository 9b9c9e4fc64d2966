//! What lets another process learn the outcome of a commit, once the one that sent it has died.

use std::str::FromStr;
use std::{fmt, io};

use pagefold_format::{CommitId, Epoch, Version};
use pagefold_protocol::Name;
use pagefold_protocol::transaction::Answer;

use crate::net::Remote;
use crate::unsettled::Sent;
use crate::{Client, Error};

/// Keeps the voucher of an attempt that is about to be sent. If that fails, it is not sent.
pub type VoucherKeeper = Box<dyn FnMut(&Voucher) -> io::Result<()> + Send>;

/// Names one attempt to commit. It has no address and no token, so a forged one can send neither anywhere.
pub struct Voucher {
    pub(crate) name: Name,
    pub(crate) attempt: Sent,
}

impl Voucher {
    /// The database that it was sent to.
    pub fn name(&self) -> &Name {
        &self.name
    }

    /// Whether the attempt was saved. If not, it never will be.
    ///
    /// The database is looked for in the clusters that this process has used, and in that of its environment.
    pub fn was_saved(&self) -> Result<bool, Error> {
        let unusable = Client::from_env().err();
        let mut failure = None;
        for client in Client::all_shared() {
            match self.ask(&client) {
                Ok(was_saved) => return Ok(was_saved),
                Err(error) => _ = failure.get_or_insert(error),
            }
        }
        Err(failure.or(unusable).unwrap_or_else(|| self.not_found()))
    }

    fn ask(&self, client: &Client) -> Result<bool, Error> {
        let mut remote = Remote::open_afresh(&client.process()?.network, &self.name)?;
        if remote.database() != self.attempt.database {
            return Err(self.not_found());
        }
        // A follower may not have been given the commit yet.
        if !remote.is_writable() {
            return Err(Error::ReadOnly);
        }
        match remote.ask(&self.attempt.question())? {
            Answer::Saved { .. } => Ok(true),
            Answer::NotSaved(_) => Ok(false),
            _ => Err(Error::unexpected_answer()),
        }
    }

    fn not_found(&self) -> Error {
        Error::NotFound(format!("{} is not the database that the commit was sent to", self.name))
    }
}

impl fmt::Display for Voucher {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Sent { database, id, snapshot, epoch } = self.attempt;
        write!(f, "pagefold-commit {id} {database} {snapshot} {epoch} {}", self.name)
    }
}

impl FromStr for Voucher {
    type Err = Box<dyn std::error::Error>;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let words: Vec<_> = text.splitn(6, ' ').collect();
        let ["pagefold-commit", id, database, snapshot, epoch, name] = words[..] else {
            return Err("that is no voucher".into());
        };
        let attempt = Sent {
            database: database.parse()?,
            id: CommitId(u128::from_str_radix(id, 16)?),
            snapshot: Version(snapshot.parse()?),
            epoch: Epoch(epoch.parse()?),
        };
        Ok(Self { name: name.parse()?, attempt })
    }
}
