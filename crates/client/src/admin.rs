//! Managing databases and their history.

mod id_choice;
mod locks;
mod settings;

use std::thread;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use pagefold_format::proof::Digest;
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_protocol::admin::{self, Cluster, MAX_ENTRIES, Manage};
use pagefold_protocol::fallbacks::ValidationReport;
use pagefold_protocol::placement::{RelayReport, ServerPlacement};
use pagefold_protocol::{Answer, Name, Request, feed};

pub use self::id_choice::IdChoice;
use crate::net::{Attempts, Deadline, LONGEST_WORK, Network, Outcome, Remote};
use crate::{Activity, At, Client, Error, Info, Inspector, Listing, LogEntry, LogPart, NodeStatus, Status};

/// How many servers are asked at a time.
pub(crate) const PROBES_AT_ONCE: usize = 64;

/// The operations behind the `pagefold` command.
pub struct Admin {
    pub(crate) client: Client,
    /// A name that must still stand for this database.
    expected: Option<(Name, DatabaseId)>,
}

/// Each server's address, and what it has found or why it did not say.
pub type Examinations = Vec<(String, Result<Examination, String>)>;

/// What one server has found of its surroundings.
pub struct Examination {
    /// This machine's date before it was asked.
    pub asked: SystemTime,
    /// Its own.
    pub told: SystemTime,
    /// This machine's date afterwards.
    pub answered: SystemTime,
    /// Each has the name of its check for a role.
    pub findings: Vec<NodeStatus>,
}

impl Admin {
    /// Manages the cluster that `client` leads to.
    pub fn new(client: Client) -> Self {
        Self { client, expected: None }
    }

    /// The same, for a command of several steps. What it asks of a database of this name is done to this one, or fails.
    pub fn expecting(&self, name: &Name, database: DatabaseId) -> Self {
        Self { client: self.client.clone(), expected: Some((name.clone(), database)) }
    }

    /// Makes an empty database, unless another has the name. Of several who try at once, one succeeds.
    pub fn create(&self, name: &Name) -> Result<DatabaseId, Error> {
        self.create_with_nonce(name, self.client.process()?.commit_id().0 as u64)
    }

    /// The same, but it also succeeds if a request with this nonce has made the database that has the name.
    pub fn create_with_nonce(&self, name: &Name, nonce: u64) -> Result<DatabaseId, Error> {
        let (process, request) = (self.client.process()?, Cluster::Create { name: name.clone(), nonce });
        let answer = process.network.ask_any(request)?.map_err(|refusal| Error::refused(refusal, name))?;
        let admin::Answer::Opened { database, .. } = answer else { return Err(Error::unexpected_answer()) };
        // Its history begins when an owner first loads it. It has been made, whatever becomes of this.
        _ = self.expecting(name, database).info(name.as_str());
        Ok(database)
    }

    /// The client that it asks through.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Every database, in order of name.
    pub fn list(&self) -> Result<Vec<Listing>, Error> {
        self.list_under("")
    }

    /// Those whose names start with `prefix`.
    pub fn list_under(&self, prefix: &str) -> Result<Vec<Listing>, Error> {
        let just_before = prefix.get(..prefix.len().saturating_sub(1));
        let (mut all, mut after) = (Vec::new(), just_before.and_then(|name| name.parse().ok()));
        loop {
            let more = self.list_after(after)?;
            let may_go_on = |last: &Name| last.as_str() < prefix || last.as_str().starts_with(prefix);
            after = more.last().map(|last| last.name.clone()).filter(may_go_on);
            all.extend(more.into_iter().filter(|listing| listing.name.as_str().starts_with(prefix)));
            if after.is_none() {
                return Ok(all);
            }
        }
    }

    /// Waits for a moment for commits in the databases that one server owns.
    pub fn watch(&self, server: &str, watch: feed::Watch) -> Result<feed::Heads, Error> {
        let (network, request) = (&self.client.process()?.network, Request::Cluster(Cluster::Watch(watch)));
        match network.ask_at(server, &request, &mut network.deadline()).map_err(Error::Unavailable)?? {
            Answer::Admin(admin::Answer::Heads(heads)) => Ok(heads),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Some of the databases that follow a name, or none if there are no more.
    pub(crate) fn list_after(&self, after: Option<Name>) -> Result<Vec<Listing>, Error> {
        match self.client.process()?.network.ask_any(Cluster::List { after })?? {
            admin::Answer::Listed(more) => Ok(more),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// The token that it sends.
    pub fn token(&self) -> Result<Option<String>, Error> {
        Ok(self.client.process()?.network.token().map(|token| token.0))
    }

    /// What time it is in the cluster.
    pub fn present(&self) -> Result<admin::Present, Error> {
        match self.client.process()?.network.ask_any(Cluster::Present)?? {
            admin::Answer::Present(present) => Ok(present),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Logs that a database of this name is about to be made as a copy.
    pub fn announce_copy(&self, name: &Name) -> Result<(), Error> {
        Ok(self.client.process()?.network.ask_any(Cluster::AnnounceCopy(name.clone()))?.map(drop)?)
    }

    /// Whether a database has this name now.
    pub fn exists(&self, name: &str) -> Result<bool, Error> {
        match Remote::open_afresh(&self.client.process()?.network, &name.parse()?) {
            Err(Error::NotFound(_)) => Ok(false),
            opened => opened.map(|_| true),
        }
    }

    /// What a database's owner knows of it.
    pub fn info(&self, name: &str) -> Result<Info, Error> {
        match self.manage(name, Manage::Info)? {
            Answer::Admin(admin::Answer::Info(info)) => Ok(info),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Up to `limit` retained commits, newest first, starting at `from`.
    pub fn log(&self, name: &str, mut from: At, limit: usize) -> Result<Vec<LogEntry>, Error> {
        let (mut all, mut overlap) = (Vec::new(), 0);
        loop {
            let request = Manage::Log { from, limit: limit.saturating_sub(all.len()) + overlap };
            let more = match self.manage(name, request) {
                Ok(Answer::Admin(admin::Answer::Log(more))) => more,
                Ok(_) => return Err(Error::unexpected_answer()),
                // The previous answer ended with the oldest commit that is kept.
                Err(Error::NotFound(_)) if !all.is_empty() => return Ok(all),
                Err(error) => return Err(error),
            };
            all.extend_from_slice(&more[overlap.min(more.len())..]);
            match more.get(MAX_ENTRIES - 1) {
                // The version before it may be one that a recovery has lost.
                Some(last) => (from, overlap) = (At::Version(last.version), 1),
                None => return Ok(all),
            }
        }
    }

    /// Deletes a database and its history, for good.
    pub fn drop(&self, name: &str) -> Result<(), Error> {
        self.manage(name, Manage::Drop).map(drop)
    }

    /// Makes a new database that starts as one version of another, byte for byte, with whatever deleted rows have left in it.
    /// Clearing that takes SQLite, so a fork for anybody else is made by `pagefold fork`.
    pub fn fork_for_same_tenant(&self, name: &str, new: &str, at: At) -> Result<(), Error> {
        let nonce = self.client.process()?.commit_id().0 as u64;
        self.manage(name, Manage::Fork { name: new.parse()?, at, nonce }).map(drop)
    }

    /// Reads a version back and holds it against the checksum recorded at its commit.
    pub fn verify(&self, name: &str, at: At) -> Result<LogEntry, Error> {
        match self.manage(name, Manage::Verify(at))? {
            Answer::Admin(admin::Answer::Commit(entry)) => Ok(entry),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Has the owner read the whole history, and check the indexes that lead to its commits and pages.
    pub fn verify_indexes(&self, name: &str) -> Result<(), Error> {
        self.manage(name, Manage::VerifyIndexes).map(drop)
    }

    /// Sets how long history is kept.
    pub fn set_retention(&self, name: &str, window: Duration) -> Result<(), Error> {
        self.manage(name, Manage::Retain(window)).map(drop)
    }

    /// Opens the times between two that writers' clocks have disputed, and says in words what has come of it.
    pub fn trust_dates(&self, name: &str, from: Timestamp, to: Timestamp) -> Result<String, Error> {
        match self.manage(name, Manage::TrustDates(from, to))? {
            Answer::Admin(admin::Answer::Described(outcome)) => Ok(outcome),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Hands a database to the server with this address, and waits until that owns it.
    pub fn move_to(&self, name: &str, server: &str) -> Result<(), Error> {
        self.manage(name, Manage::Move(server.into()))?;
        match self.info(name)?.owner {
            owner if owner == server => Ok(()),
            owner => Err(Error::Unavailable(format!("{server} did not take {name}, so it is on {owner}"))),
        }
    }

    /// Lets the cluster choose a database's server again, after [`Self::move_to`].
    pub fn unassign(&self, name: &str) -> Result<(), Error> {
        self.manage(name, Manage::Unassign).map(drop)
    }

    /// Folds and collects now, and waits for that.
    pub fn collect(&self, name: &str) -> Result<(), Error> {
        let now = Timestamp(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64);
        self.manage(name, Manage::Collect(now)).map(drop)
    }

    /// What admins have done since a time to the databases in the token's scope, as it is stored.
    pub fn action_log(&self, since: Timestamp) -> Result<Vec<LogPart>, Error> {
        let (network, mut all, mut after) = (&self.client.process()?.network, Vec::new(), None);
        loop {
            let admin::Answer::ActionLog(parts, next) =
                network.ask_any(Cluster::ActionLog { since, after })??
            else {
                return Err(Error::unexpected_answer());
            };
            all.extend(parts);
            after = next;
            if after.is_none() {
                return Ok(all);
            }
        }
    }

    /// The digest of the cluster's log, with every entry so far.
    pub fn digest_action_log(&self) -> Result<Digest, Error> {
        match self.client.process()?.network.ask_any(Cluster::DigestActionLog)?? {
            admin::Answer::Digest(digest) => Ok(digest),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Opens a database's history.
    pub fn inspect(&self, name: &str) -> Result<Inspector, Error> {
        Inspector::open(&self.client.process()?.network, &name.parse()?)
    }

    /// The cluster's health. Each server is probed from here, as an application would reach it.
    pub fn status(&self) -> Result<Status, Error> {
        let network = &self.client.process()?.network;
        let admin::Answer::Status(mut status, servers) = network.ask_any(Cluster::Status)?? else {
            return Err(Error::unexpected_answer());
        };
        status.nodes.extend(for_each(&servers, |server| probe(network, server)));
        Ok(status)
    }

    /// Has every server check what it runs on, and one of them the stores. Also gives the address of a supervisor.
    pub fn examine(&self) -> Result<(Option<String>, Examinations), Error> {
        let network = &self.client.process()?.network;
        let admin::Answer::Status(status, servers) = network.ask_any(Cluster::Status)?? else {
            return Err(Error::unexpected_answer());
        };
        let ask = |server: &str, with_stores| {
            let (request, asked) = (Request::Cluster(Cluster::Examine { with_stores }), SystemTime::now());
            match network.ask_at(server, &request, &mut network.deadline())? {
                Ok(Answer::Admin(admin::Answer::Examined(date, findings))) => {
                    let told = SystemTime::UNIX_EPOCH + Duration::from_micros(date.0);
                    Ok(Examination { asked, told, answered: SystemTime::now(), findings })
                }
                Ok(_) => Err(Error::unexpected_answer().to_string()),
                Err(refusal) => Err(refusal.to_string()),
            }
        };
        let mut all = for_each(&servers, |server| (server.to_owned(), ask(server, false)));
        if let Some((server, answer)) = all.iter_mut().find(|(_, answer)| answer.is_ok()) {
            *answer = ask(server, true);
        }
        Ok((status.supervisor, all))
    }

    /// What one database's writers have met with.
    pub fn activity(&self, name: &str) -> Result<Activity, Error> {
        match self.manage(name, Manage::Activity)? {
            Answer::Admin(admin::Answer::Activity(mut one)) => one.pop().ok_or_else(Error::unexpected_answer),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// How one database's writers have been validated.
    pub fn validation(&self, name: &str) -> Result<ValidationReport, Error> {
        match self.manage(name, Manage::Validation)? {
            Answer::Admin(admin::Answer::Validation(report)) => Ok(report),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// The address of a supervisor, if the cluster has any. That takes a token for all databases.
    pub fn supervisor(&self) -> Result<Option<String>, Error> {
        match self.client.process()?.network.ask_any(Cluster::Status)?? {
            admin::Answer::Status(status, _) => Ok(status.supervisor),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Every server's address. That takes a token for all databases.
    pub fn servers(&self) -> Result<Vec<String>, Error> {
        match self.client.process()?.network.ask_any(Cluster::Status)?? {
            admin::Answer::Status(_, servers) => Ok(servers),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// How full each of these is, and why its databases are there. One that is down is left out.
    pub fn placements(&self, servers: &[String]) -> Vec<(String, ServerPlacement)> {
        let ask = |server: &str| match self.ask_server(server, Cluster::Placement)? {
            Ok(admin::Answer::Placement(placement)) => Some((server.into(), placement)),
            _ => None,
        };
        for_each(servers, ask).into_iter().flatten().collect()
    }

    /// The relays of those of some servers' databases that have any, and whose names start with `prefix`.
    pub fn relays(&self, servers: &[String], prefix: &str) -> Vec<(Name, Vec<RelayReport>)> {
        let ask = |server: &str| match self.ask_server(server, Cluster::Relays(prefix.into())) {
            Some(Ok(admin::Answer::Relays(databases))) => databases,
            _ => Vec::new(),
        };
        for_each(servers, ask).concat()
    }

    /// `None` if it can't be reached.
    pub(crate) fn ask_server(
        &self,
        server: &str,
        question: Cluster,
    ) -> Option<Result<admin::Answer, pagefold_protocol::Refusal>> {
        let network = &self.client.process().ok()?.network;
        match network.ask_at(server, &Request::Cluster(question), &mut network.deadline()).ok()? {
            Ok(Answer::Admin(answer)) => Some(Ok(answer)),
            response => response.err().map(Err),
        }
    }

    pub(crate) fn manage(&self, name: &str, request: Manage) -> Result<Answer, Error> {
        self.manage_whichever(name, request).map(|(_, answer)| answer)
    }

    /// The same, and says which database had the name.
    pub(crate) fn manage_whichever(
        &self,
        name: &str,
        request: Manage,
    ) -> Result<(DatabaseId, Answer), Error> {
        let network = &self.client.process()?.network;
        let ask = |mut remote: Remote| {
            if self
                .expected
                .as_ref()
                .is_some_and(|(own, id)| own.as_str() == name && *id != remote.database())
            {
                return Err(Error::NotFound(format!("another database has got the name {name} meanwhile")));
            }
            let (mut retries, mut attempts, mut lost) = (network.deadline(), None, false);
            let error = loop {
                let outcome = remote.manage(
                    request.clone(),
                    &mut attempts,
                    &mut retries,
                    Deadline::after(LONGEST_WORK),
                );
                let waited = match (outcome, &request) {
                    (Outcome::Answered(answer), _) => return Ok((remote.database(), answer)),
                    (Outcome::Failed(Error::NotFound(_)), Manage::Drop | Manage::Discard) if lost => {
                        return Ok((remote.database(), Answer::Done));
                    }
                    (Outcome::Failed(error), _) => Err(error),
                    (Outcome::Lost(reason), _) => {
                        lost = true;
                        retries.retry(&reason)
                    }
                    (Outcome::Again(retry), _) => retry.wait(&mut retries),
                };
                if let Err(error) = waited {
                    break error;
                }
            };
            Err(Attempts::give_up(attempts, error))
        };
        match request.needs_count() {
            // A change is for the database that has the name now, and never for one that gets it later.
            true => ask(Remote::open_afresh(network, &name.parse()?)?),
            false => Remote::open(network, &name.parse()?, false, |remote, _| ask(remote)),
        }
    }
}

pub(crate) fn for_each<T: Send>(servers: &[String], ask: impl Fn(&str) -> T + Sync) -> Vec<T> {
    let ask_together = |servers: &[String]| -> Vec<T> {
        thread::scope(|scope| {
            let asking: Vec<_> = servers.iter().map(|server| scope.spawn(|| ask(server))).collect();
            asking.into_iter().map(|thread| thread.join().expect("asking does not panic")).collect()
        })
    };
    servers.chunks(PROBES_AT_ONCE).flat_map(ask_together).collect()
}

fn probe(network: &Network, server: &str) -> NodeStatus {
    let (healthy, detail) =
        match network.ask_at(server, &Request::Cluster(Cluster::Describe), &mut network.deadline()) {
            Ok(Ok(Answer::Admin(admin::Answer::Described(detail)))) => (true, detail),
            Ok(Ok(_)) => (false, Error::unexpected_answer().to_string()),
            Ok(Err(refusal)) => (false, refusal.to_string()),
            Err(reason) => (false, reason),
        };
    NodeStatus { name: server.into(), role: "server".into(), healthy, detail }
}
