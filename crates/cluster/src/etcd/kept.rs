//! The stores that a member has had before.
//!
//! A leader sends its whole store to a running member that is far behind, and nobody is asked. The store that this
//! replaces may have been the last to have some record. So a second name keeps each store beyond its replacement, and
//! every commit that the group then turns out to lack is put back from it. journal/kept-stores.md has the reasons.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use pagefold_store::{Checksummed, Etcd};
use prost::Message;
use prost::bytes::Bytes;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use uuid::Uuid;

use super::structure;
use crate::erasure::{KeptStore, surplus_store};
use crate::files::{self, KEPT};
use crate::node::Node;

/// How the warning begins of a member that keeps a store.
pub const KEEPS_STORE: &str = "keeps an earlier store";
const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// The endings of a store that has yet to be searched for lost commits, and of one that has been.
const NEW: &str = "db";
const SEARCHED: &str = "searched";
/// A member needs this much for its log, beside room for one more copy of its store.
const LOG_BYTES: u64 = 512 << 20;
/// etcd files each key and value under its revision. The name of a deletion is longer.
const REVISION_BYTES: usize = 17;

#[derive(Message)]
struct KeyValue {
    #[prost(bytes = "vec", tag = 1)]
    key: Vec<u8>,
    #[prost(bytes = "bytes", tag = 5)]
    value: Bytes,
}

fn store(folder: &Path) -> PathBuf {
    folder.join("member/snap/db")
}

/// The second name of the store that is in use. It takes no room until that is replaced.
fn link(folder: &Path) -> PathBuf {
    folder.join(KEPT).join("current")
}

fn inode(path: &Path) -> io::Result<Option<u64>> {
    files::unless_damaged(fs::metadata(path).map(|file| Some(file.ino())))
}

/// Gives a member's store its second name. If that is still on an earlier store, that one is kept.
pub fn hold(folder: &Path) -> Result<()> {
    let (held, used) = (inode(&link(folder))?, inode(&store(folder))?);
    if held != used && held.is_some() {
        keep_held(folder)?;
    }
    if held != used && used.is_some() {
        files::create_folder(&folder.join(KEPT))?;
        fs::hard_link(store(folder), link(folder)).context("its store cannot be given a second name")?;
        pagefold_store::files::sync_folder_of(&link(folder))?;
    }
    Ok(())
}

/// For a stopped member whose store is about to be replaced by a true copy, so that there is no point in keeping it.
pub fn let_go(folder: &Path) -> Result<()> {
    if inode(&link(folder))? == inode(&store(folder))? {
        files::remove(&link(folder))
    } else {
        keep_held(folder)
    }
}

/// For a stopped member whose folder is about to be erased.
pub fn keep_before_erasing(folder: &Path) -> Result<()> {
    hold(folder)?;
    keep_held(folder)
}

fn keep_held(folder: &Path) -> Result<()> {
    if inode(&link(folder))?.is_some() {
        let kept = folder.join(KEPT).join(format!("{}.{NEW}", Uuid::new_v4()));
        fs::rename(link(folder), &kept)?;
        pagefold_store::files::sync_folder_of(&kept)?;
    }
    Ok(())
}

/// Runs for as long as a member's supervisor does, since a member may need the room in order to start.
pub async fn keep_tending(node: &Node) -> Infallible {
    let folder = node.folder();
    let bound = async {
        let mut last_complaint = None;
        loop {
            sleep(LOOK_INTERVAL).await;
            let held = if node.state.borrow().alive { hold(&folder) } else { Ok(()) };
            let complaint = remove_surplus(&folder).and(held).err().map(|why| format!("{why:#}"));
            if let Some(why) = complaint.as_ref().filter(|_| complaint != last_complaint) {
                tracing::warn!("{} cannot look after its earlier stores: {why}", node.me.name);
            }
            last_complaint = complaint;
        }
    };
    let search = async {
        loop {
            sleep(LOOK_INTERVAL).await;
            if let Err(why) = search(node, &[NEW]).await {
                tracing::info!("an earlier store of {} is yet to be searched: {why:#}", node.me.name);
                sleep(10 * LOOK_INTERVAL).await;
            }
        }
    };
    tokio::join!(bound, search).0
}

/// Searches all of a member's kept stores once more, and says in words what has been put back.
pub async fn search_again(node: &Node) -> Result<Vec<String>> {
    search(node, &[NEW, SEARCHED]).await
}

async fn search(node: &Node, endings: &[&str]) -> Result<Vec<String>> {
    let mut mended = Vec::new();
    for (path, _) in list(&node.folder())?.into_iter().filter(|(path, _)| has_ending(path, endings)) {
        mended.extend(mend_from(node, &path).await.with_context(|| path.display().to_string())?);
        files::unless_damaged(fs::rename(&path, path.with_extension(SEARCHED)))?;
    }
    Ok(mended)
}

async fn mend_from(node: &Node, path: &Path) -> Result<Vec<String>> {
    let urls = node.plan.client_urls(node.plan.with_role(node.me.role));
    let group = Etcd::with_credentials(&urls, &node.plan.credentials(node.machine()))?;
    let Some(file) = files::unless_absent(File::open(path))? else { return Ok(Vec::new()) };
    let (places, file) = spawn_blocking(move || (index(&file), file)).await?;
    let places = places?;
    let read = |key: &Bytes| Checksummed::value_of(key, read_at(&file, &places[key]).ok()??.value).ok();
    let (group, keys) =
        (Checksummed::new(Arc::new(group), || true), BTreeSet::from_iter(places.keys().cloned()));
    let mended = pagefold_history::mend_logs(&group, &keys, read).await?.into_iter().map(|(id, versions)| {
        let ((first, last), name) = (versions.into_inner(), &node.me.name);
        format!("versions {first} to {last} of database {id} are back, from an earlier store of {name}")
    });
    Ok(mended.inspect(|line| tracing::warn!("{line}")).collect())
}

/// Where in a store each key is, as far as that can be read.
fn index(file: &File) -> io::Result<BTreeMap<Bytes, Range<u64>>> {
    let mut places = BTreeMap::new();
    for place in structure::values(file, |name| name.len() == REVISION_BYTES)? {
        if let Some(KeyValue { key, .. }) = read_at(file, &place)? {
            places.insert(key.into(), place);
        }
    }
    Ok(places)
}

fn read_at(file: &File, place: &Range<u64>) -> io::Result<Option<KeyValue>> {
    let mut bytes = vec![0; (place.end - place.start) as usize];
    match file.read_exact_at(&mut bytes, place.start) {
        Err(error) if structure::shows_damage(&error) => Ok(None),
        read => read.map(|()| KeyValue::decode(Bytes::from(bytes)).ok()),
    }
}

fn has_ending(path: &Path, endings: &[&str]) -> bool {
    path.extension().is_some_and(|ending| endings.iter().any(|it| ending == *it))
}

/// The kept stores, oldest first. A store's age counts from its last change of name.
fn list(folder: &Path) -> io::Result<Vec<(PathBuf, KeptStore)>> {
    let entries = files::unless_damaged(
        fs::read_dir(folder.join(KEPT)).and_then(Iterator::collect::<io::Result<Vec<_>>>),
    )?;
    let mut stores = Vec::new();
    for entry in entries.into_iter().filter(|entry| has_ending(&entry.path(), &[NEW, SEARCHED])) {
        let file = entry.metadata()?;
        let renamed = UNIX_EPOCH + Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32);
        let (is_searched, age) =
            (has_ending(&entry.path(), &[SEARCHED]), renamed.elapsed().unwrap_or_default());
        stores.push((entry.path(), KeptStore { is_searched, age }));
    }
    stores.sort_by_key(|(_, store)| std::cmp::Reverse(store.age));
    Ok(stores)
}

/// What a member keeps, in words that follow its name. No purge reaches that.
pub fn describe(folder: &Path) -> Option<String> {
    let stores = list(folder).ok()?;
    let (since, are_searched) =
        (stores.first()?.1.age.as_secs(), stores.iter().all(|(_, it)| it.is_searched));
    let until = if are_searched { "for a week" } else { "until it has been searched for lost commits" };
    Some(format!(
        "{KEEPS_STORE} in {}, with the last commits of {} ago, {until}",
        folder.join(KEPT).display(),
        pagefold_format::words::duration(Duration::from_secs(since))
    ))
}

fn remove_surplus(folder: &Path) -> Result<()> {
    let (paths, stores): (Vec<_>, Vec<_>) = list(folder)?.into_iter().unzip();
    let Some(any) = paths.first() else { return Ok(()) };
    let disk = rustix::fs::statvfs(any)?;
    let largest =
        paths.iter().chain([&store(folder)]).filter_map(|it| Some(fs::metadata(it).ok()?.len())).max();
    let is_short_of_room = disk.f_bavail.saturating_mul(disk.f_frsize) < largest.unwrap_or(0) + LOG_BYTES;
    surplus_store(&stores, is_short_of_room).map_or(Ok(()), |surplus| files::remove(&paths[surplus]))
}
