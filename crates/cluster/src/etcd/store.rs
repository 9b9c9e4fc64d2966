//! What a member's store of keys, the file beside its log, says about damage.
//!
//! etcd keeps no checksums there. It crashes on most damage, but a flipped bit in a key or a value it just serves.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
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
/// In each page's header.
const KIND_AND_COUNT: Range<usize> = 8..12;
/// The last bucket is small enough to lie within the root's page, where this key comes just before its value.
const APPLIED_KEY: &[u8] = b"consistent_index";
/// Enough for nearly any store, and little enough to answer a peer in time.
const SEARCHED_PAGES: u64 = (1 << 30) / PAGE_BYTES as u64;

/// How far a stopped member had applied its log.
pub struct Applied {
    /// Up to here it was committed. No flipped bit can make it claim too much.
    pub proved: u64,
    /// Whether the store says that it has more than the log, although it was at rest. One of the two is then damaged.
    pub contradicts_log: bool,
}

/// The roots of a store's last two versions.
pub struct Roots {
    file: File,
    /// Only one if the other is gone. The next version's pages overwrite the older root, so a power loss can do that.
    numbers: Vec<u64>,
    /// The lower of their figures.
    index: u64,
}

impl Roots {
    pub fn read(folder: &Path) -> Option<Self> {
        let file = File::open(folder.join("member/snap/db")).ok()?;
        let root = |version| {
            let meta = page(&file, version).filter(|meta| meta[MAGIC.0..].starts_with(&MAGIC.1))?;
            let number = u64::from_le_bytes(*meta[ROOT_OFFSET..].first_chunk()?);
            Some((number, figure_in(&page(&file, number)?)?))
        };
        let (numbers, figures): (_, Vec<_>) = (0..2).filter_map(root).unzip();
        Some(Self { file, numbers, index: figures.into_iter().min()? })
    }

    /// `logged` is the last index in the member's log.
    pub fn applied(&self, logged: u64) -> Applied {
        let is_at_rest = matches!(self.numbers[..], [first, second] if first == second);
        let contradicts_log = is_at_rest && self.index > logged;
        let is_doubted = contradicts_log || self.numbers.len() == 1 && self.may_be_flipped(logged);
        let proved = if is_doubted { self.earlier_figure().unwrap_or(0) } else { u64::MAX };
        Applied { proved: proved.min(self.index), contradicts_log }
    }

    /// Whether one flipped bit would explain why the figure lies beyond the log.
    fn may_be_flipped(&self, logged: u64) -> bool {
        let lowered = (0..u64::BITS).map(|bit| self.index & !(1 << bit));
        let fitting = lowered.filter(|figure| self.index > logged && *figure <= logged).max();
        fitting.is_some_and(|figure| Some(figure) >= self.earlier_figure())
    }

    /// Where there is only one root, a second figure must come from an earlier root that has been freed.
    fn earlier_figure(&self) -> Option<u64> {
        let root = page(&self.file, self.numbers[0])?;
        let others = (2..SEARCHED_PAGES).filter(|number| *number != self.numbers[0]);
        let pages = others.map_while(|number| page(&self.file, number));
        pages.filter(|it| it[KIND_AND_COUNT] == root[KIND_AND_COUNT]).filter_map(|it| figure_in(&it)).max()
    }
}

fn page(file: &File, number: u64) -> Option<[u8; PAGE_BYTES]> {
    let mut page = [0; PAGE_BYTES];
    file.read_exact_at(&mut page, number.checked_mul(PAGE_BYTES as u64)?).ok()?;
    Some(page)
}

fn figure_in(root: &[u8; PAGE_BYTES]) -> Option<u64> {
    let key = root.windows(APPLIED_KEY.len()).rposition(|window| window == APPLIED_KEY)?;
    Some(u64::from_be_bytes(*root[key + APPLIED_KEY.len()..].first_chunk()?))
}

/// The index of a member's latest snapshot. It can send the entries after that, and otherwise sends its whole store.
pub fn snapshot_index(folder: &Path) -> io::Result<u64> {
    let mut latest = 0;
    for entry in fs::read_dir(folder.join("member/snap"))? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "snap") {
            latest = latest.max(super::wal::index_in_name(&path).unwrap_or(0));
        }
    }
    Ok(latest)
}

/// What comes of comparing the stores of two running members.
pub enum Comparison {
    Same,
    /// They differ, and only this one passes its checksums.
    Sound(usize),
    /// They differ, and nothing shows which is right.
    Disputed,
}

/// Fails if it cannot be told just now.
pub async fn compare(members: [&MemberClient; 2]) -> Result<Comparison> {
    let hashes = hashes(members).await?;
    if hashes[0].is_some() && hashes[0] == hashes[1] {
        return Ok(Comparison::Same);
    }
    Ok(match tokio::try_join!(members[0].passes_checksums(), members[1].passes_checksums())? {
        (true, false) => Comparison::Sound(0),
        (false, true) => Comparison::Sound(1),
        _ => Comparison::Disputed,
    })
}

/// Compares a running member with the other two, at once and then now and again. Ends if it must be replaced.
///
/// `goes_before` says for each of them whether this one is replaced first, if both have the same damage.
pub async fn until_it_differs(member: &MemberClient, others: [&MemberClient; 2], goes_before: [bool; 2]) {
    let (mut was_suspect, mut since) = (false, Instant::now());
    loop {
        match must_be_replaced(member, others, goes_before).await {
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

/// Two equal stores prove little, since one may be a copy of the other. So checksums come before the vote.
/// Fails if it cannot be told just now, or while another has to go first.
async fn must_be_replaced(
    member: &MemberClient,
    others: [&MemberClient; 2],
    goes_before: [bool; 2],
) -> Result<bool> {
    let hashes = hashes([member, others[0], others[1]]).await?;
    let twin = (0..2).find(|other| hashes[0].is_some() && hashes[0] == hashes[1 + other]);
    let do_others_agree = hashes[1].is_some() && hashes[1] == hashes[2];
    if twin.is_some() && do_others_agree {
        return Ok(false);
    }
    ensure!(twin.is_some() || do_others_agree, "all three differ");
    let rival = others[twin.map_or(0, |twin| 1 - twin)];
    let (is_sound, is_rival_sound) = tokio::try_join!(member.passes_checksums(), rival.passes_checksums())?;
    let is_outvoted = twin.is_none();
    let is_worse = if is_sound == is_rival_sound { is_outvoted } else { is_rival_sound };
    ensure!(is_worse && twin.is_none_or(|twin| goes_before[twin]), "another must be replaced first");
    Ok(true)
}

/// A checksum of each member's store, all as of one revision. One that has fallen behind for good has none.
async fn hashes<const N: usize>(members: [&MemberClient; N]) -> Result<Vec<Option<u32>>> {
    let revisions = async || try_join_all(members.map(MemberClient::current_revision)).await;
    let before = revisions().await?;
    let revision = before.iter().copied().max().unwrap_or(0);
    // Each has now applied all that any had, so it can be behind only if it made something else of it.
    let after = revisions().await?;
    let at = async |asked| {
        let hash = async |n: usize| match after[n] >= revision {
            true => members[n].hash(asked).await.map(Some),
            false => Ok(None),
        };
        try_join_all((0..N).map(hash)).await
    };
    let hashes = match at(revision).await {
        Ok(hashes) => hashes,
        // An idle group compacts its newest revision too, which can then be asked for only as the newest.
        Err(why) => {
            let hashes = at(0).await?;
            ensure!(revisions().await? == before, why);
            hashes
        }
    };
    let compactions: BTreeSet<_> = hashes.iter().flatten().map(|hash| hash.compacted).collect();
    ensure!(compactions.len() <= 1, "one of them was compacted meanwhile");
    Ok(hashes.into_iter().map(|hash| hash.map(|it| it.hash)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn applied_at_rest(figures: [u64; 2], logged: u64) -> (u64, bool) {
        applied([2, 2], figures, logged)
    }

    /// A store whose versions name these roots. Pages 2 and 3 have the figures, and page 4 is no root.
    fn applied(roots: [u8; 2], figures: [u64; 2], logged: u64) -> (u64, bool) {
        let mut pages = [[0; PAGE_BYTES]; 5];
        for (version, figure) in figures.into_iter().enumerate() {
            pages[version][MAGIC.0..][..4].copy_from_slice(&MAGIC.1);
            pages[version][ROOT_OFFSET] = roots[version];
            pages[2 + version][100..124].copy_from_slice(&[APPLIED_KEY, &figure.to_be_bytes()].concat());
        }
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir_all(folder.path().join("member/snap")).unwrap();
        fs::write(folder.path().join("member/snap/db"), pages.concat()).unwrap();
        let applied = Roots::read(folder.path()).unwrap().applied(logged);
        (applied.proved, applied.contradicts_log)
    }

    #[test]
    fn a_flipped_bit_in_a_store_at_rest_proves_no_commit_but_a_log_that_was_cut_is_found_out() {
        assert_eq!(applied_at_rest([50, 48], 50), (50, false));
        assert_eq!(applied_at_rest([50 | 1 << 24, 48], 50), (48, true));
        assert_eq!(applied_at_rest([50, 48], 10), (48, true));
    }

    #[test]
    fn a_store_that_lost_power_in_a_write_still_proves_its_commits_and_no_more() {
        for roots in [[2, 4], [4, 2]] {
            for (logged, earlier) in [(3, 48), (3, 5), (20, 19), (50, 48)] {
                assert_eq!(applied(roots, [50, earlier], logged), (50, false));
            }
            for bit in 0..u64::BITS {
                assert!(applied(roots, [50 ^ 1 << bit, 48], 50).0 <= 50);
            }
        }
    }
}
