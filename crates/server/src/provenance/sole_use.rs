//! Keeping a copy out of its original's pack store.
//!
//! A server on a copy of the commit store finds its [mark](crate::provenance::marks) there, and would delete packs that the original
//! needs. So a server first notes a *question* in its commit store, and shows it to the others that use the mark. One
//! that does not find it in its own commit store is the original.
//!
//! It shows it in a call to their [contacts](crate::provenance::contact), which takes a moment. Unless that finds a peer, or proves that none
//! is running, it also puts it beside the mark, where an original soon deletes it. If none does, the stores have only
//! moved or restarted. A lone server skips all this while its folder is the one that last used the pack store.
//!
//! An original that is paused can do neither. So a server whose commit store has [moved](crate::provenance::whereabouts) also keeps out
//! for as long as one of those that it calls takes the connection and says nothing.
//!
//! One that is stopped leaves only its [stamps]. So if the commit store lacks the last, or is in a new place and the pack store is
//! not, the server keeps out until an operator has said, by `pagefold recover`, that the original will not come back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use pagefold_protocol::Refusal;
use pagefold_store::{PackError, PackStore};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use crate::commit_store::groups::{Group, Groups};
use crate::commit_store::keys::Key;
use crate::provenance::contact::{AT_ONCE, Contact, Outcome, Question, read_contacts, secret_key};
use crate::provenance::whereabouts::{Places, Whereabouts};
use crate::{peers::members, provenance::stamps};

/// How often a server looks for a question.
pub const LISTEN_EVERY: Duration = Duration::from_secs(2);
const NOTE_PLACES_EVERY: Duration = Duration::from_secs(10);
const TO_ANSWER: Duration = Duration::from_secs(7);
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Ends the name of an original's contact, once that has been asked. Later starts pass over it, but a recovery calls it.
const PARTED: &str = "-parted";

/// A server's claim to a pack store outside its folder.
pub struct SoleUse {
    places: Places,
    home: u16,
    is_move_confirmed: AtomicBool,
    /// The group that has the cluster's secret.
    first: Arc<Group>,
    address: String,
    question: Question,
    /// Whether it may use each group's. A no stands when the original stops, which still needs its packs.
    verdicts: Mutex<BTreeMap<u16, Permission>>,
    /// Is told when a call finds the original, whichever pack store that has.
    pub met_original: Notify,
}

/// Whether a server may change a pack store.
#[derive(Clone, Copy, PartialEq)]
pub enum Permission {
    Granted,
    /// The server that this is a copy of is using it.
    Taken,
    /// One that is stopped may still need it.
    Unconfirmed,
}

/// What the calls to the other users of a mark have shown.
enum Calls {
    Peer,
    NoOriginal,
    /// With the names of the contacts whose servers are the original's.
    Ask(Vec<String>),
}

fn folder_key(group: &Group) -> Key<'_, String> {
    Key::new(&group.records, "folder".into())
}

fn question_key(group: &Group, question: Question) -> Key<'_, u64> {
    Key::new(&group.records, format!("question/{:016x}", question.position))
}

fn questions(mark: &str) -> String {
    format!("{mark}.asked")
}

/// The folder whose one object is named for the last `--data` that a lone server has moved to.
fn users(mark: &str) -> String {
    format!("{mark}.user")
}

fn user(mark: &str, folder_id: &str) -> String {
    format!("{}/{:016x}", users(mark), xxh3_64(folder_id.as_bytes()))
}

/// The objects by which other folders have said that they use a mark.
async fn other_users(store: &dyn PackStore, mark: &str, folder_id: &str) -> Result<Vec<String>, PackError> {
    let names = store.list(&users(mark)).await?.into_iter().map(|it| it.name);
    Ok(names.filter(|name| *name != user(mark, folder_id)).collect())
}

fn parse_question(name: &str) -> Option<Question> {
    let (position, nonce) = name.rsplit('/').next()?.split_once('-')?;
    let number = |digits| u64::from_str_radix(digits, 16).ok();
    Some(Question { position: number(position)?, nonce: number(nonce)? })
}

fn unavailable(why: impl ToString) -> PackError {
    PackError::Unavailable(why.to_string())
}

/// Whether the server that asks has this very commit store.
pub async fn is_from_peer(group: &Group, question: Question) -> Result<bool, Refusal> {
    Ok(question_key(group, question).get().await? == Some(question.nonce))
}

/// Tells each copy that asks that this server is using a group's mark.
pub async fn answer(group: &Group, store: &dyn PackStore, mark: &str) -> Result<(), PackError> {
    for object in store.list(&questions(mark)).await? {
        if let Some(question) = parse_question(&object.name)
            && !is_from_peer(group, question).await.map_err(unavailable)?
        {
            store.delete(&object.name).await?;
        }
    }
    Ok(())
}

/// Whether there is an object.
pub async fn has(store: &dyn PackStore, name: &str) -> Result<bool, PackError> {
    match store.get(name).await {
        Err(PackError::Missing(_)) => Ok(false),
        found => found.map(|_| true),
    }
}

impl SoleUse {
    pub fn names(&self) -> &[String] {
        &self.places.shown
    }

    pub fn new(address: String, places: Places, first: Arc<Group>, home: u16) -> Self {
        let question = Question { position: members::position(&address), nonce: fastrand::u64(..) };
        Self {
            is_move_confirmed: places.holds_packs.into(),
            places,
            home,
            first,
            address,
            question,
            verdicts: Mutex::default(),
            met_original: Notify::new(),
        }
    }

    /// Notes that this server's commit store is the one which uses the pack store.
    pub async fn take(&self, group: &Group) -> Result<(), PackError> {
        if let Some(folder_id) = &self.places.folder_id {
            folder_key(group).set(Some(folder_id)).await.map_err(unavailable)?;
        }
        self.note_places(group).await?;
        self.verdicts.lock().insert(group.number, Permission::Granted);
        Ok(())
    }

    /// Takes an operator's word that the commit store will not run again in any earlier place.
    pub fn confirm_move(&self) {
        self.is_move_confirmed.store(true, SeqCst);
    }

    /// Of a group's commits, and of its packs.
    fn whereabouts<'a>(&'a self, group: &'a Group) -> [Whereabouts<'a>; 2] {
        let commits = match group.urls.is_empty() {
            true => Whereabouts::new(group, "packs", &self.places.folder),
            false => Whereabouts::of_etcd(group, "packs"),
        };
        [commits, Whereabouts::new(group, "pack-stores", &self.places.packs)]
    }

    fn together<'a>(&'a self, group: &'a Group) -> Whereabouts<'a> {
        Whereabouts::new(group, "both-stores", &self.places.together)
    }

    async fn note_places(&self, group: &Group) -> Result<(), PackError> {
        // In this order, or a copy of both stores that stopped between the two would seem to have its original's packs.
        for whereabouts in self.whereabouts(group).into_iter().chain([self.together(group)]) {
            whereabouts.note().await.map_err(unavailable)?;
        }
        Ok(())
    }

    /// Keeps up with members that are replaced while this server runs, until it is cancelled. Or its next start would see a move.
    pub async fn keep_places_noted(self: Arc<Self>, groups: Arc<Groups>) {
        loop {
            sleep(NOTE_PLACES_EVERY).await;
            let is_granted = self.verdicts.lock().get(&self.home) == Some(&Permission::Granted);
            if let Some(home) = groups.numbered(self.home).filter(|it| is_granted && !it.urls.is_empty())
                && let Err(error) = self.note_places(&home).await
            {
                tracing::debug!(%error, "could not note where the stores are");
            }
        }
    }

    async fn is_move_unconfirmed(&self, group: &Group) -> Result<bool, Refusal> {
        let [commits, packs] = self.whereabouts(group);
        let is_at_home = self.verdicts.lock().get(&self.home) == Some(&Permission::Granted);
        let together = self.together(group);
        Ok(!is_at_home
            && (together.is_unrecorded().await? || together.has_moved().await?)
            && !packs.has_moved().await?
            && (commits.has_moved().await? || self.has_left_unnamed_folder(group, &commits).await?)
            && !self.is_move_confirmed.load(SeqCst))
    }

    /// Protocol version 5 noted no names of a lone server's folder, but only its boot, device and inode.
    async fn has_left_unnamed_folder(
        &self,
        group: &Group,
        commits: &Whereabouts<'_>,
    ) -> Result<bool, Refusal> {
        let Some(own) = &self.places.folder_id else { return Ok(false) };
        let is_another = |last: String| match last.split(' ').next() == own.split(' ').next() {
            true => last != *own,
            // A reboot may number the devices anew.
            false => last.rsplit(' ').next() != own.rsplit(' ').next(),
        };
        Ok(commits.is_unrecorded().await? && folder_key(group).get().await?.is_some_and(is_another))
    }

    /// The same, unless a server with another commit store may be using the mark.
    pub async fn claim(
        &self,
        group: &Group,
        store: &dyn PackStore,
        mark: &str,
    ) -> Result<Permission, PackError> {
        if let Some(verdict) = self.verdicts.lock().get(&group.number) {
            return Ok(*verdict);
        }
        let calls = match &self.places.folder_id {
            Some(own)
                if folder_key(group).get().await.is_ok_and(|last| last.as_ref() == Some(own))
                    && other_users(store, mark, own).await?.is_empty() =>
            {
                if !self.catch_up(group, store, mark).await? {
                    return Ok(Permission::Unconfirmed);
                }
                return self.note_places(group).await.map(|()| Permission::Granted);
            }
            Some(_) => Calls::Ask(Vec::new()),
            None => self.call(group, store, mark).await?,
        };
        if let Calls::Ask(_) = calls {
            let (is_answered, is_paused) = futures::join!(
                self.is_answered(group, store, mark),
                self.may_have_paused_original(group, store)
            );
            if is_answered? {
                self.verdicts.lock().insert(group.number, Permission::Taken);
                return Ok(Permission::Taken);
            } else if is_paused? {
                return Ok(Permission::Taken);
            }
        }
        if !matches!(calls, Calls::Peer) && self.is_move_unconfirmed(group).await.map_err(unavailable)? {
            return Ok(Permission::Unconfirmed);
        }
        if !matches!(calls, Calls::Peer) && !self.catch_up(group, store, mark).await? {
            return Ok(Permission::Unconfirmed);
        }
        if let Calls::Ask(originals) = calls {
            // The pack store is a copy too, or else the original is cut off from it.
            for name in originals {
                store.put(&format!("{name}{PARTED}"), store.get(&name).await.map_err(unavailable)?).await?;
                store.delete(&name).await?;
            }
        }
        if let Some(own) = &self.places.folder_id {
            store
                .put(&user(mark, own), "A Pagefold server with another folder must ask first.\n".into())
                .await?;
            for name in other_users(store, mark, own).await? {
                store.delete(&name).await?;
            }
        }
        self.take(group).await.map(|()| Permission::Granted)
    }

    /// False if the commit store is [behind](stamps) a pack store that it shares with its original, and has no operator's word.
    async fn catch_up(&self, group: &Group, store: &dyn PackStore, mark: &str) -> Result<bool, PackError> {
        if !stamps::is_behind(group, store, mark).await? {
            return Ok(true);
        }
        let [_, packs] = self.whereabouts(group);
        let is_at_home = self.verdicts.lock().get(&self.home) == Some(&Permission::Granted);
        if is_at_home
            || self.is_move_confirmed.load(SeqCst)
            || packs.has_moved().await.map_err(unavailable)?
        {
            return stamps::stamp(group, store, mark).await.map(|()| true);
        }
        Ok(false)
    }

    /// Unless the commit store has moved, a server that is paused is taken for a peer, which must hold nobody up.
    async fn may_have_paused_original(
        &self,
        group: &Group,
        store: &dyn PackStore,
    ) -> Result<bool, PackError> {
        let [commits, _] = self.whereabouts(group);
        if self.places.folder_id.is_none() && !commits.has_moved().await.map_err(unavailable)? {
            return Ok(false);
        }
        let secret = secret_key(&self.first).get().await.ok().flatten();
        let contacts = read_contacts(store, &Contact::folder(group.number)).await?;
        let is_kin = |it: &&Contact| it.address != self.address && secret.is_none_or(|own| own == it.secret);
        let probes: Vec<_> =
            contacts.iter().map(|(_, it)| it).filter(is_kin).map(|it| it.probe().boxed()).collect();
        let mut probes = stream::iter(probes).buffer_unordered(AT_ONCE);
        while let Some((contact, outcome)) = probes.next().await {
            if outcome == Outcome::Silent {
                tracing::warn!(
                    "the server at {} seems paused, and this may be a copy of it. Wake it or end it. If another program \
                     has that address now, delete {}* from the pack store",
                    contact.address,
                    contact.place(group.number).1
                );
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn note_question(&self, group: &Group) -> Result<(), PackError> {
        question_key(group, self.question).set(Some(&self.question.nonce)).await.map_err(unavailable)
    }

    /// Calls the servers that are at home in a group, until one is a peer. That one has made its own claim.
    async fn call(&self, group: &Group, store: &dyn PackStore, mark: &str) -> Result<Calls, PackError> {
        let mut contacts = read_contacts(store, &Contact::folder(group.number)).await?;
        contacts.retain(|(_, contact)| !(contact.is_in_this_network() && contact.address == self.address));
        contacts.retain(|(name, _)| !name.ends_with(PARTED));
        if !contacts.is_empty() {
            self.note_question(group).await?;
        }
        let call = async |(name, contact): (String, Contact)| match contact.ask(self.question, mark).await {
            // A copy of a whole machine or network has the original's names and addresses.
            Outcome::Gone if !contact.is_in_this_network() => (name, Outcome::Unknown),
            outcome => (name, outcome),
        };
        let calls: Vec<_> = contacts.into_iter().map(|it| call(it).boxed()).collect();
        let mut calls = stream::iter(calls).buffer_unordered(AT_ONCE);
        let (mut originals, mut is_in_doubt) = (Vec::new(), false);
        while let Some((name, outcome)) = calls.next().await {
            match outcome {
                Outcome::Done => return Ok(Calls::Peer),
                Outcome::Original => originals.push(name),
                Outcome::Unknown | Outcome::Silent => is_in_doubt = true,
                Outcome::Gone => {}
            }
        }
        if !originals.is_empty() {
            self.met_original.notify_one();
        }
        Ok(if is_in_doubt || !originals.is_empty() { Calls::Ask(originals) } else { Calls::NoOriginal })
    }

    /// Puts the question beside the mark, and says whether an original has deleted it in time.
    async fn is_answered(&self, group: &Group, store: &dyn PackStore, mark: &str) -> Result<bool, PackError> {
        self.note_question(group).await?;
        let name =
            format!("{}/{:016x}-{:016x}", questions(mark), self.question.position, self.question.nonce);
        store.put(&name, "A Pagefold server asks whether another is using this.\n".into()).await?;
        let asked = Instant::now();
        while asked.elapsed() < TO_ANSWER {
            sleep(LOOK_EVERY).await;
            if !has(store, &name).await? {
                // A mount that has gone takes both with it.
                store.get(mark).await.map_err(unavailable)?;
                // A commit store that has just been put back has lost the question, and so peers delete it too.
                return match is_from_peer(group, self.question).await.map_err(unavailable)? {
                    true => Ok(true),
                    false => Err(unavailable("the commit store has gone back")),
                };
            }
        }
        store.delete(&name).await.map(|()| false)
    }
}
