//! The part of the cluster's log that is in the pack store: batches of entries, each of which names those before it.
//!
//! The commit store has the digest of the newest batch, and a compare-and-swap puts the servers' batches in one order.
//! Before a digest is given out, a batch is added that names all that no other does. So the chain takes in what an
//! earlier release wrote and what a recovery brought, and goes on after the commit store is lost.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use pagefold_format::proof::Digest;
use pagefold_protocol::Refusal;
use pagefold_protocol::admin::MAX_ENTRIES;
use pagefold_protocol::audit::{Action, Batch, Bookmark, LogPart};
use pagefold_protocol::log_objects::{
    CHAINED, FOLDER, RECOVERED, UNCHAINED, decode, encode, hash_in, prefix,
};
use pagefold_store::{PackError, PackStore};

use super::PARALLEL_REQUESTS;
use crate::commit_store::keys::{Key, Records};

const MOST_PREVIOUS: usize = 1024;
const OBJECTS_IN_AN_ANSWER: usize = 256;

pub struct Batches {
    records: Records,
    packs: Arc<dyn PackStore>,
}

impl Batches {
    pub fn new(records: Records, packs: Arc<dyn PackStore>) -> Self {
        Self { records, packs }
    }

    /// The digest of the newest batch, once the chain has been started.
    async fn head(&self) -> Result<Option<Digest>, Refusal> {
        self.head_key().get().await
    }

    /// A digest that covers all the batches.
    pub async fn digest(&self) -> Result<Digest, Refusal> {
        let (head, mut others) = (self.head().await?, self.unreferenced().await?);
        others.retain(|digest| Some(*digest) != head);
        match head {
            Some(head) if others.is_empty() => Ok(head),
            _ => self.append(&[], &others).await,
        }
    }

    /// Adds a batch that follows the newest one and some `others`, and returns its digest.
    pub async fn append(&self, actions: &[Action], others: &[Digest]) -> Result<Digest, Refusal> {
        loop {
            let head = self.head().await?;
            let mut previous: Vec<_> = head.iter().chain(others).copied().collect();
            while previous.len() > MOST_PREVIOUS {
                let some = Batch {
                    actions: Vec::new(),
                    previous: previous.split_off(previous.len() - MOST_PREVIOUS),
                };
                self.put(&some, CHAINED, "").await?;
                previous.push(some.digest());
            }
            let batch = Batch { actions: actions.into(), previous };
            self.put(&batch, CHAINED, "").await?;
            // The entries of a batch that loses are in the next too, and are shown once.
            if self.head_key().swap(head.as_ref(), Some(&batch.digest())).await? {
                return Ok(batch.digest());
            }
        }
    }

    /// The batch in an object from elsewhere, unless the log has it already.
    pub async fn if_new(&self, name: &str, content: &[u8]) -> Result<Option<Batch>, Refusal> {
        let damaged = || Refusal::Invalid(format!("{name:?}, a part of the cluster's log, is damaged"));
        let batch = decode(name, content).ok_or_else(damaged)?;
        for (magic, suffix) in [(CHAINED, RECOVERED), (CHAINED, ""), (UNCHAINED, "")] {
            let (name, content) = encode(&batch, magic, suffix);
            match self.packs.get(&name).await {
                Ok(stored) if stored == content => return Ok(None),
                Ok(_) | Err(PackError::Missing(_)) => {}
                Err(error) => return Err(unavailable(error)),
            }
        }
        Ok(Some(batch))
    }

    /// Stores such a batch, under a name that says for ever that this cluster did not write it.
    pub async fn put_recovered(&self, batch: &Batch) -> Result<(), Refusal> {
        self.put(batch, CHAINED, RECOVERED).await
    }

    /// Some of the objects after a name, and where to go on.
    pub async fn read(&self, after: &str) -> Result<(Vec<LogPart>, Option<Bookmark>), Refusal> {
        let (mut objects, mut parts, mut size) = (self.objects(after).await?.boxed(), Vec::new(), 0);
        while let Some((name, part)) = objects.try_next().await? {
            size += part.batch().map_or(0, |batch| batch.actions.len() + batch.previous.len() / 8);
            parts.push(part);
            if size >= MAX_ENTRIES || parts.len() == OBJECTS_IN_AN_ANSWER {
                return Ok((parts, Some(Bookmark::Archived(name))));
            }
        }
        Ok((parts, None))
    }

    /// The batches that no other names. A recovered one counts only if all that it follows is here too, or a client
    /// could make every later digest fail.
    async fn unreferenced(&self) -> Result<Vec<Digest>, Refusal> {
        let (mut objects, mut batches, mut own) =
            (self.objects("").await?.boxed(), Vec::new(), HashSet::new());
        while let Some((_, part)) = objects.try_next().await? {
            let Some((digest, batch)) = part.batch().map(|batch| (batch.digest(), batch)) else { continue };
            own.extend(matches!(part, LogPart::Archived(_)).then_some(digest));
            batches.push((digest, batch.previous.clone()));
        }
        let incomplete = incomplete(&batches);
        batches.retain(|(digest, _)| own.contains(digest) || !incomplete.contains(digest));
        let named: HashSet<_> = batches.iter().flat_map(|(_, previous)| previous).collect();
        Ok(batches.iter().map(|(digest, _)| *digest).filter(|digest| !named.contains(digest)).collect())
    }

    /// All of the objects after a name.
    pub async fn objects(
        &self,
        after: &str,
    ) -> Result<impl Stream<Item = Result<(String, LogPart), Refusal>> + Send + use<'_>, Refusal> {
        let mut objects = self.packs.list(FOLDER).await.map_err(unavailable)?;
        // An unfinished write has a longer name, and so no hash at its end.
        objects.retain(|object| *object.name > *after && hash_in(&object.name).is_some());
        let read = move |name: String| async move {
            let batch = decode(&name, &self.packs.get(&name).await.map_err(unavailable)?);
            let part = match batch.filter(|batch| name.starts_with(&prefix(batch))) {
                Some(batch) if name.ends_with(RECOVERED) => LogPart::Recovered(batch),
                Some(batch) => LogPart::Archived(batch),
                None => LogPart::Damaged(name.clone()),
            };
            Ok((name, part))
        };
        let names: Vec<_> = objects.into_iter().map(|object| object.name).collect();
        Ok(stream::iter(names).map(read).buffered(PARALLEL_REQUESTS))
    }

    async fn put(&self, batch: &Batch, magic: &[u8; 8], suffix: &str) -> Result<(), Refusal> {
        let (name, content) = encode(batch, magic, suffix);
        self.packs.put(&name, content.into()).await.map_err(unavailable)
    }

    fn head_key(&self) -> Key<'_, Digest> {
        Key::new(&self.records, "actions-head".into())
    }
}

/// Of some batches, each given with those that it names, the ones that lead back to a batch which is not among them.
fn incomplete(batches: &[(Digest, Vec<Digest>)]) -> HashSet<Digest> {
    let mut followers = HashMap::<Digest, Vec<Digest>>::new();
    for (digest, previous) in batches {
        previous.iter().for_each(|previous| followers.entry(*previous).or_default().push(*digest));
    }
    let present: HashSet<_> = batches.iter().map(|(digest, _)| digest).collect();
    let mut due: Vec<_> = followers.keys().filter(|digest| !present.contains(digest)).copied().collect();
    let mut found = HashSet::new();
    while let Some(digest) = due.pop() {
        due.extend(followers.remove(&digest).into_iter().flatten().filter(|it| found.insert(*it)));
    }
    found
}

fn unavailable(error: PackError) -> Refusal {
    Refusal::Unavailable(error.to_string())
}
