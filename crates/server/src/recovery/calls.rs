//! Telling an old cluster of a recovery when the pack store can't.
//!
//! A cluster goes on committing while its pack store is down, and so can't see a fence there. So each server leaves a
//! *contact* in the pack store, and a recovery *calls* the servers of every other cluster that it finds. One that
//! answers is enough: see `suspensions`. The contact has its cluster's secret, so a call proves that the caller can
//! read the pack store.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::unix::net::UnixDatagram;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use pagefold_format::DatabaseId;
use pagefold_history::Archive;
use pagefold_protocol::Refusal;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::{Instant, sleep, timeout};

use super::packs::later;
use crate::commit_store::groups::{Group, Groups};
use crate::node::Node;
use crate::peers::members::Members;
use crate::provenance::contact::{
    ASKING, AT_ONCE, Contact, DONE, FAILED, FOLDER, IDS_IN_A_CALL, ORIGINAL, Outcome, Question, STRANGER,
    Secret, bound, host_name, read_contact, read_contacts, secret_key, signature,
};
use crate::provenance::identity::Run;
use crate::provenance::marks::Marked;
use crate::recovery::Suspensions;
use crate::{peers::members, provenance::sole_use};

const TO_ANSWER: Duration = Duration::from_secs(12);
const TO_LEAVE: Duration = Duration::from_secs(1);
/// A contact is put back this soon after its pack store has been replaced.
const RENEW_EVERY: Duration = Duration::from_secs(60);
const RETRY_EVERY: Duration = Duration::from_secs(2);
const TO_READ_A_POOL: Duration = Duration::from_secs(3);
/// A server that does not report here within this long may be running on the original of this commit store.
const TO_REPORT: Duration = Duration::from_secs(8);
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// This server's end of the calls.
#[derive(Default)]
pub struct Calls {
    secret: Mutex<Option<Secret>>,
    /// The name of its contact, once that is stored.
    stored: Mutex<Option<String>>,
    sign_of_life: OnceLock<UnixDatagram>,
}

/// Names any number of databases to a server, until a call fails.
async fn tell(contact: &Contact, ids: &[DatabaseId]) -> Outcome {
    for ids in ids.chunks(IDS_IN_A_CALL) {
        match contact.call(ids, TO_ANSWER).await {
            Outcome::Done => {}
            failed => return failed,
        }
    }
    Outcome::Done
}

/// Calls one cluster's servers until one has taken all the ids. If none does, returns those that may be running.
///
/// Each group's ids go in calls of their own, so that a group which is down there keeps no other from being told.
async fn call_cluster<'a>(contacts: &[&'a Contact], groups: &[Vec<DatabaseId>]) -> Vec<&'a Contact> {
    let probes: Vec<_> = contacts.iter().map(|contact| contact.probe().boxed()).collect();
    let (mut probes, mut unknown) = (stream::iter(probes).buffer_unordered(AT_ONCE), Vec::new());
    while let Some((contact, mut outcome)) = probes.next().await {
        if outcome == Outcome::Done {
            let outcomes = join_all(groups.iter().map(|ids| tell(contact, ids))).await;
            outcome = outcomes.into_iter().find(|it| *it != Outcome::Done).unwrap_or(Outcome::Done);
        }
        match outcome {
            // It has been told nothing, and is running.
            Outcome::Done if groups.is_empty() => return vec![contact],
            Outcome::Done => return Vec::new(),
            Outcome::Gone => {}
            Outcome::Unknown | Outcome::Silent | Outcome::Original => unknown.push(contact),
        }
    }
    unknown
}

/// Those of some servers that report to a group from now on, since a copy has the reports that came before it. A group that
/// is down can't say, and so has them all.
async fn those_reporting(group: &Group, addresses: BTreeSet<String>) -> BTreeSet<String> {
    let (mut silent, mut first, began) = (addresses.clone(), None, Instant::now());
    while !silent.is_empty() && began.elapsed() < TO_REPORT {
        let Ok(Ok(pool)) = timeout(TO_READ_A_POOL, members::all(group)).await else { return addresses };
        let reports: BTreeSet<_> = pool.into_iter().map(|it| (it.address, it.reported)).collect();
        for (address, _) in reports.difference(first.get_or_insert_with(|| reports.clone())) {
            silent.remove(address);
        }
        sleep(LOOK_EVERY).await;
    }
    &addresses - &silent
}

/// This server's contact, and the calls to and from other clusters.
#[derive(Clone, Copy)]
pub struct Contacts<'a> {
    address: &'a String,
    archive: &'a Arc<Archive>,
    calls: &'a Calls,
    groups: &'a Arc<Groups>,
    marked: &'a Arc<OnceLock<Arc<Marked>>>,
    members: &'a Arc<Members>,
    run: &'a Run,
    suspensions: Suspensions<'a>,
}

impl<'a> Contacts<'a> {
    pub fn of(node: &'a Node) -> Self {
        Self {
            address: &node.address,
            archive: &node.archive,
            calls: &node.calls,
            groups: &node.groups,
            marked: &node.marked,
            members: &node.members,
            run: &node.run,
            suspensions: Suspensions::of(node),
        }
    }

    /// Keeps this server's contact in the pack store until it is cancelled.
    pub async fn keep_contact(self) {
        loop {
            let stored = self.store_contact().await;
            sleep(if stored.is_ok() { RENEW_EVERY } else { RETRY_EVERY }).await;
        }
    }

    /// Stores it, unless it is there, in place of any that its own predecessor has left.
    pub async fn store_contact(self) -> Result<(), Refusal> {
        let has_tls = self.members.security.get().is_some_and(|it| it.identity.is_some());
        let contact = Contact::new(self.address.clone(), self.secret().await?, self.run.number(), has_tls);
        if let Ok(sign) = contact.show_life() {
            _ = self.calls.sign_of_life.set(sign);
        }
        let bytes = postcard::to_extend(&contact, Vec::new()).expect("our own types can be encoded");
        let ((folder, start), store) = (contact.place(self.members.home.number), self.archive.pack_store());
        let name = format!("{start}{}", &blake3::hash(&bytes).to_hex()[..16]);
        if store.get(&name).await.is_err() {
            store.put(&name, bytes.into()).await.map_err(later)?;
            for earlier in store.list(&folder).await.map_err(later)? {
                if earlier.name.starts_with(&start)
                    && earlier.name != name
                    && read_contact(store, &earlier.name)
                        .await
                        .map_err(later)?
                        .is_none_or(|it| contact.succeeds(&it))
                {
                    store.delete(&earlier.name).await.map_err(later)?;
                }
            }
        }
        *self.calls.stored.lock() = Some(name);
        Ok(())
    }

    /// For a server that has stopped serving, so that no recovery need wonder about it.
    pub async fn remove_contact(self) {
        let Some(name) = self.calls.stored.lock().take() else { return };
        _ = timeout(TO_LEAVE, self.archive.pack_store().delete(&name)).await;
    }

    /// The cluster's secret. If the first group has lost it, the servers that still run put it back.
    async fn secret(self) -> Result<Secret, Refusal> {
        let first = self.groups.first();
        let key = secret_key(&first);
        loop {
            let stored = match key.get().await {
                Err(Refusal::Damaged(_)) => key.set(None).await.map(|()| None),
                stored => stored,
            };
            if let Some(secret) = stored? {
                return Ok(*self.calls.secret.lock().insert(secret));
            }
            let mut fresh = Secret::default();
            getrandom::fill(&mut fresh).map_err(|error| Refusal::Later(error.to_string()))?;
            let secret = self.calls.secret.lock().unwrap_or(fresh);
            key.swap(None, Some(&secret)).await?;
        }
    }

    /// Tells the other clusters on this pack store that `ids` are fenced. Returns the addresses of the servers that may
    /// be running, of each cluster that could not be told.
    pub(super) async fn call_others(self, ids: &[DatabaseId]) -> Result<Vec<String>, Refusal> {
        let (others, mut clusters) = (self.other_contacts().await?, BTreeMap::<_, Vec<_>>::new());
        others.iter().for_each(|(_, contact)| clusters.entry(contact.secret).or_default().push(contact));
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        ids.iter().for_each(|id| groups.entry(self.groups.number_of(*id)).or_default().push(*id));
        let groups: Vec<_> = groups.into_values().collect();
        let unknown = join_all(clusters.values().map(|it| call_cluster(it, &groups))).await;
        Ok(unknown.concat().into_iter().map(Contact::describe).collect())
    }

    /// Deletes the other clusters' contacts. Any server that is running after all puts its own back.
    pub(super) async fn forget_others(self) -> Result<(), Refusal> {
        for (name, _) in self.other_contacts().await? {
            self.archive.pack_store().delete(&name).await.map_err(later)?;
        }
        Ok(())
    }

    /// The contacts of all servers but this cluster's. A copy of a commit store has the original's secret, so a server
    /// with the same secret is this cluster's only if it goes on reporting here.
    async fn other_contacts(self) -> Result<Vec<(String, Contact)>, Refusal> {
        let (own, host) = (self.secret().await?, host_name());
        let mut contacts = read_contacts(self.archive.pack_store(), FOLDER).await.map_err(later)?;
        let find_peers = async |group: Arc<Group>| {
            let folder = Contact::folder(group.number);
            let in_pool = contacts.iter().filter(|(name, it)| it.secret == own && name.starts_with(&folder));
            let addresses = in_pool.map(|(_, it)| it.address.clone()).filter(|it| *it != *self.address);
            those_reporting(&group, addresses.collect()).await
        };
        let peers = join_all(self.groups.all().into_iter().map(|it| find_peers(it).boxed())).await;
        // Lone servers on two machines may have the same address.
        let is_member = |contact: &Contact| match contact.address == *self.address {
            true => contact.host == host,
            false => peers.iter().any(|pool| pool.contains(&contact.address)),
        };
        contacts.retain(|(_, contact)| contact.secret != own || !is_member(contact));
        Ok(contacts)
    }

    /// Only the very run that left the contact answers, since a copy may listen where that once did.
    async fn take_question(self, numbers: &[u64]) -> &'static [u8] {
        let question = Question { position: numbers[0], nonce: numbers[1] };
        let mark = self.marked.get().and_then(|marked| marked.home_mark());
        if mark.is_none_or(|mark| question.to_numbers(self.run.number(), &mark) != numbers) {
            return STRANGER;
        }
        match sole_use::is_from_peer(&self.members.home, question).await {
            Ok(true) => DONE,
            Ok(false) => ORIGINAL,
            Err(_) => FAILED,
        }
    }

    /// Reads a call from its first byte on, does what it says, and returns the answer. One over TLS has a `binding`.
    pub async fn take_call(
        self,
        socket: &mut (impl AsyncRead + Unpin),
        binding: Option<[u8; 32]>,
    ) -> io::Result<Vec<u8>> {
        let (_, kind) = (socket.read_u8().await?, socket.read_u16().await?);
        let count = if kind == ASKING { 4 } else { usize::from(kind) };
        if count > IDS_IN_A_CALL {
            return Err(io::Error::other("a call names too many databases"));
        }
        let (mut body, mut proof) = (vec![0; count * size_of::<u64>()], [0; blake3::OUT_LEN]);
        socket.read_exact(&mut body).await?;
        socket.read_exact(&mut proof).await?;
        let Some(secret) = *self.calls.secret.lock() else { return Ok(FAILED.into()) };
        let secret = binding.map_or(secret, |binding| bound(&secret, binding));
        if blake3::keyed_hash(&secret, &body) != proof {
            return Ok(STRANGER.into());
        }
        let numbers: Vec<_> = body.as_chunks().0.iter().map(|it| u64::from_be_bytes(*it)).collect();
        let word =
            if kind == ASKING { self.take_question(&numbers).await } else { self.take_fences(numbers).await };
        Ok([signature(&secret, proof.into(), word).as_bytes(), word].concat())
    }

    async fn take_fences(self, ids: Vec<u64>) -> &'static [u8] {
        match self.suspensions.suspend(ids.into_iter().map(DatabaseId).collect()).await {
            Ok(()) => DONE,
            Err(refusal) => {
                tracing::warn!(%refusal, "could not suspend the databases that another cluster is recovering");
                FAILED
            }
        }
    }
}
