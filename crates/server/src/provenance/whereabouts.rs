//! Telling that a store has moved, and so may be a copy.
//!
//! A group notes the names, such as URLs, by which servers have reached each store. A server that has none of those was given
//! either the store in a new place or a copy of it. That proves neither, so it only makes the server careful.

use pagefold_protocol::Refusal;

use crate::commit_store::groups::Group;
use crate::commit_store::keys::{Key, bounded};

const NAMES_KEPT: usize = 64;

/// Where a server's stores are, other than in etcd.
#[derive(Default)]
pub struct Places {
    /// For a lone server whose packs are not in their usual place: what tells its folder from any copy of it. It may change
    /// with a reboot, which delays the first write to the pack store by some seconds.
    pub folder_id: Option<String>,
    /// Names of that folder. They may all change at once only if an operator moves or copies it.
    pub folder: Vec<String>,
    /// Names for each pack store, with no secret in them.
    pub packs: Vec<String>,
    /// One of those for each, which an operator knows it by.
    pub shown: Vec<String>,
    /// A name for the folder and the pack stores together, if they are on one file system. Only that, or a snapshot of it, has it.
    pub together: Vec<String>,
    /// Whether the folder has the packs inside after all, so that they have gone wherever it has.
    pub holds_packs: bool,
    /// For a server on etcd: what tells its own folder from a new one, and from a copy of its files.
    pub disk: Option<String>,
}

/// A group's records of a store's names, and this server's names for it. Each part of a server has records of its own, which it
/// brings up to date once it has dealt with a move.
pub struct Whereabouts<'a> {
    group: &'a Group,
    subject: &'static str,
    own: &'a [String],
    is_etcd: bool,
}

/// A record, and the names that it should have.
struct Names<'a>(Key<'a, Vec<String>>, Vec<String>);

impl<'a> Whereabouts<'a> {
    pub fn new(group: &'a Group, subject: &'static str, own: &'a [String]) -> Self {
        Self { group, subject, own, is_etcd: false }
    }

    /// Those of the group's own etcd. A proxy has the same URL wherever it leads, so the members' own URLs count too.
    pub fn of_etcd(group: &'a Group, subject: &'static str) -> Self {
        Self { is_etcd: true, ..Self::new(group, subject, &group.urls) }
    }

    pub async fn has_moved(&self) -> Result<bool, Refusal> {
        for names in self.records().await? {
            let noted = names.noted().await?;
            if !noted.is_empty() && !names.1.iter().any(|name| noted.contains(name)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub async fn is_unrecorded(&self) -> Result<bool, Refusal> {
        let [names, _] = self.records().await?;
        Ok(names.noted().await?.is_empty())
    }

    pub async fn note(&self) -> Result<(), Refusal> {
        for names in self.records().await? {
            let (mut noted, Names(key, own)) = (names.noted().await?, names);
            if !own.iter().all(|name| noted.contains(name)) {
                noted.retain(|name| !own.contains(name));
                noted.extend_from_slice(&own);
                noted.drain(..noted.len().saturating_sub(NAMES_KEPT.max(own.len())));
                key.set(Some(&noted)).await?;
            }
        }
        Ok(())
    }

    async fn records(&self) -> Result<[Names<'a>; 2], Refusal> {
        let key = |suffix| Key::new(&self.group.records, format!("reached/{}{suffix}", self.subject));
        let members =
            if self.is_etcd { bounded(self.group.store.replicas()).await?.concat() } else { Vec::new() };
        Ok([Names(key(""), self.own.into()), Names(key("-members"), members)])
    }
}

impl Names<'_> {
    /// A damaged record is as good as none, since it is written again.
    async fn noted(&self) -> Result<Vec<String>, Refusal> {
        if self.1.is_empty() {
            return Ok(Vec::new());
        }
        match self.0.get().await {
            Err(Refusal::Damaged(_)) => Ok(Vec::new()),
            noted => noted.map(Option::unwrap_or_default),
        }
    }
}
