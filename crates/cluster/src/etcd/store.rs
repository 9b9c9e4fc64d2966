//! What a member's store of keys, the file beside its log, says about damage.
//!
//! etcd keeps no checksums there. It crashes on most damage, but a flipped bit in a key or a value it just serves.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use pagefold_store::etcd::MemberClient;
use tokio::time::{Instant, sleep};

/// Each comparison reads all three stores.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(600);
const FIRST_RETRY: Duration = Duration::from_millis(200);
const LAST_RETRY: Duration = Duration::from_secs(30);

/// The file is bbolt's. Its first two pages each name the root of a recent version.
const PAGE_BYTES: usize = 4096;
const MAGIC: (usize, [u8; 4]) = (16, 0xED0C_DAED_u32.to_le_bytes());
const ROOT_OFFSET: usize = 32;
/// The last bucket is small enough to lie within the root's page, where this key comes just before its value.
const APPLIED_KEY: &[u8] = b"consistent_index";

/// An index up to which a stopped member had applied its log, and which was therefore committed.
///
/// It is the lower of two versions' figures, so that no flipped bit can claim too much.
pub fn applied_index(folder: &Path) -> Option<u64> {
    let file = File::open(folder.join("member/snap/db")).ok()?;
    let page = |number: u64| {
        let mut page = [0; PAGE_BYTES];
        file.read_exact_at(&mut page, number.checked_mul(PAGE_BYTES as u64)?).ok()?;
        Some(page)
    };
    let in_version = |number| {
        let meta = page(number).filter(|meta| meta[MAGIC.0..].starts_with(&MAGIC.1))?;
        let root = page(u64::from_le_bytes(*meta[ROOT_OFFSET..].first_chunk()?))?;
        let key = root.windows(APPLIED_KEY.len()).rposition(|window| window == APPLIED_KEY)?;
        Some(u64::from_be_bytes(*root[key + APPLIED_KEY.len()..].first_chunk()?))
    };
    Some(in_version(0)?.min(in_version(1)?))
}

/// Compares a running member with the other two, at once and then now and again. Ends if it is the odd one out.
pub async fn until_it_differs(member: &MemberClient, others: [&MemberClient; 2]) {
    let (mut was_suspect, mut since) = (false, Instant::now());
    loop {
        match differs(member, others).await {
            Ok(true) if was_suspect => return,
            Ok(true) => was_suspect = true,
            Ok(false) => {
                sleep(COMPARISON_INTERVAL).await;
                (was_suspect, since) = (false, Instant::now());
            }
            Err(_) => sleep((since.elapsed() / 4).clamp(FIRST_RETRY, LAST_RETRY)).await,
        }
    }
}

/// Fails if it cannot be told just now.
async fn differs(member: &MemberClient, [first, second]: [&MemberClient; 2]) -> Result<bool> {
    let revisions = tokio::try_join!(first.current_revision(), second.current_revision())?;
    let revision = revisions.0.min(revisions.1);
    // It has applied all that they had, so it can be behind only if it made something else of it.
    if member.current_revision().await? < revision {
        return Ok(true);
    }
    let (own, first, second) =
        tokio::try_join!(member.hash(revision), first.hash(revision), second.hash(revision))?;
    if own == first || own == second {
        return Ok(false);
    }
    ensure!(first == second, "the other two differ, or were compacted meanwhile");
    ensure!(own.compacted == first.compacted, "it was compacted meanwhile");
    Ok(true)
}
