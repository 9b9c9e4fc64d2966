//! The pack store, for a command that cannot reach it or has no key to it.

use std::ops::Range;

use bytes::Bytes;
use pagefold_protocol::Refusal;
use pagefold_protocol::recovery::{Answer, READ_BYTES};
use pagefold_store::{PackError, PackStore};

const MOST_LISTED: usize = 50_000;

pub async fn list(store: &dyn PackStore, folder: &str, after: &str) -> Result<Answer, Refusal> {
    let mut entries = store.list(checked(folder)?).await.map_err(later)?;
    entries.retain(|entry| *entry.name > *after);
    let has_more = entries.len() > MOST_LISTED;
    let entries = entries.into_iter().take(MOST_LISTED).map(|entry| (entry.name, entry.size, entry.stored));
    Ok(Answer::Packs(entries.collect(), has_more))
}

pub async fn read(store: &dyn PackStore, name: &str, range: Range<u64>) -> Result<Answer, Refusal> {
    if range.end.saturating_sub(range.start) > READ_BYTES {
        return Err(Refusal::Invalid(format!("at most {READ_BYTES} bytes can be read at once")));
    }
    match store.get_range(checked(name)?, range).await {
        Err(PackError::Missing(_)) => Ok(Answer::Bytes(None)),
        read => Ok(Answer::Bytes(Some(read.map_err(later)?))),
    }
}

pub async fn upload(
    store: &dyn PackStore,
    name: &str,
    (part, is_last): (u8, bool),
    content: Bytes,
) -> Result<(), Refusal> {
    match store.get_range(checked(name)?, 0..1).await {
        Err(PackError::Missing(_)) => {}
        // A fork may be using it already, so it is never replaced.
        present => return present.map(drop).map_err(later),
    }
    let Some(pack) = assemble(store, name, (part, is_last), content).await? else { return Ok(()) };
    store.put(name, pack).await.map_err(later)?;
    delete_parts(store, name, part).await
}

/// The whole pack, once its last part has come. Nearly every pack comes in one. The others' parts wait in the store,
/// so any server can take the next.
pub async fn assemble(
    store: &dyn PackStore,
    name: &str,
    (part, is_last): (u8, bool),
    content: Bytes,
) -> Result<Option<Bytes>, Refusal> {
    let name = checked(name)?;
    if !is_last {
        return store.put(&format!("{name}.part{part}"), content).await.map(|()| None).map_err(later);
    }
    let mut parts = Vec::new();
    for part in 0..part {
        parts.push(store.get(&format!("{name}.part{part}")).await.map_err(later)?);
    }
    parts.push(content);
    Ok(Some(parts.concat().into()))
}

pub async fn delete_parts(store: &dyn PackStore, name: &str, count: u8) -> Result<(), Refusal> {
    for part in 0..count {
        store.delete(&format!("{name}.part{part}")).await.map_err(later)?;
    }
    Ok(())
}

/// A name that cannot lead out of a folder of packs.
fn checked(name: &str) -> Result<&str, Refusal> {
    let is_plain = |part: &str| {
        part.starts_with(|first: char| first.is_ascii_alphanumeric())
            && part.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
    };
    // A contact has its cluster's secret.
    let is_valid = name.len() <= 200
        && name.split('/').all(is_plain)
        && !name.starts_with(crate::provenance::contact::FOLDER);
    is_valid.then_some(name).ok_or_else(|| Refusal::Invalid("that is not the name of a pack".into()))
}

pub fn later(error: PackError) -> Refusal {
    Refusal::Later(error.to_string())
}
