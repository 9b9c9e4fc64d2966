//! The objects in which pack stores and backups keep the cluster's log.

use xxhash_rust::xxh3::xxh3_64;

use crate::admin::MAX_ENTRIES;
use crate::audit::Batch;

/// Their folder.
pub const FOLDER: &str = "actions";
/// An object's first bytes, of which the last is the format's version. The first version has only entries.
pub const UNCHAINED: &[u8; 8] = b"PGFACTS1";
/// The second version also names the batches before it.
pub const CHAINED: &[u8; 8] = b"PGFACTS2";
/// Ends the name of an object that a client supplied, after the batch's digest. A client could match another object's
/// checksum, and so overwrite it, but not its digest.
pub const RECOVERED: &str = ".recovered";
/// No batch that a server writes is larger.
const OBJECT_BYTES: usize = 2 << 20;

/// How the name of a batch's object begins. A reader of the entries since some time passes over the earlier names.
pub fn prefix(batch: &Batch) -> String {
    format!("{FOLDER}/{:016x}-", batch.actions.iter().map(|action| action.time.0).max().unwrap_or(0))
}

/// An object's name and content.
pub fn encode(batch: &Batch, magic: &[u8; 8], suffix: &str) -> (String, Vec<u8>) {
    let content = match magic {
        UNCHAINED => postcard::to_extend(&batch.actions, magic.to_vec()),
        _ => postcard::to_extend(batch, magic.to_vec()),
    };
    let content = content.expect("plain data can be encoded");
    let digest = if suffix == RECOVERED { format!("-{}", batch.digest()) } else { String::new() };
    (format!("{}{:016x}{digest}{suffix}", prefix(batch), xxh3_64(&content)), content)
}

/// An object's batch, unless it is damaged.
pub fn decode(name: &str, content: &[u8]) -> Option<Batch> {
    (content.len() <= OBJECT_BYTES && hash_in(name)? == xxh3_64(content)).then_some(())?;
    let batch = match content.split_first_chunk()? {
        (UNCHAINED, body) => Batch { actions: postcard::from_bytes(body).ok()?, previous: Vec::new() },
        (CHAINED, body) => postcard::from_bytes(body).ok()?,
        _ => return None,
    };
    (batch.actions.len() <= MAX_ENTRIES).then_some(batch)
}

/// The checksum in an object's name.
pub fn hash_in(name: &str) -> Option<u64> {
    let (_, rest) = name.split_once('-')?;
    let hash = if rest.ends_with(RECOVERED) { rest.split_once('-')?.0 } else { rest };
    u64::from_str_radix(hash, 16).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_keep_their_bytes_and_their_digests() {
        let write = |batch: &Batch| encode(batch, CHAINED, "").1;
        let read = |content: &[u8]| decode(&format!("-{:x}", xxh3_64(content)), content).ok_or("no batch");
        let batches = pagefold_samples::check(4, "action-batch", write, read);
        assert_eq!(
            batches[0].digest().to_string(),
            "a491ee241722420fff716947f86194dfae5095d737429430ddae9c89a2fc0648"
        );
    }
}
