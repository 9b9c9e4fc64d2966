use pagefold_store::Objects;

use super::*;

const BLOCK: u32 = 2000;

fn content(pack: u32, block: u32) -> Bytes {
    [pack, block].map(u32::to_le_bytes).as_flattened().repeat(BLOCK as usize / 8).into()
}

/// Reads a block as a reader would, and says whether the disk had it.
async fn is_hit(cache: &Arc<DiskCache>, pack: u32, block: u32) -> bool {
    let (name, range) = (format!("a/{pack}.pack"), block * BLOCK..(block + 1) * BLOCK);
    if let Some(copied) = cache.read(&name, std::slice::from_ref(&range), true).await {
        assert_eq!(copied.blocks, [Some(content(pack, block))]);
        return true;
    }
    cache.offer(name, vec![(range.start, content(pack, block))], &(Arc::new(Objects::memory()) as _));
    sleep(2 * GATHER).await;
    false
}

fn bytes_in(folder: &tempfile::TempDir) -> u64 {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len()).sum()
}

#[tokio::test(start_paused = true)]
async fn blocks_that_are_reused_outlast_the_rest_of_their_packs_and_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let cache = DiskCache::open(folder.path().into(), 1 << 20).unwrap();
    let mut misses = 0;
    // Twenty times the cache passes through, beside one busy block in each pack.
    for block in 1..500 {
        for pack in 0..20 {
            assert!(!is_hit(&cache, pack, block).await);
            misses += u32::from(!is_hit(&cache, pack, 0).await);
        }
        assert!(bytes_in(&folder) <= 1 << 20);
    }
    assert_eq!(misses, 20);

    let cache = DiskCache::open(folder.path().into(), 1 << 20).unwrap();
    assert!(is_hit(&cache, 7, 0).await);
    cache.forget(cache.packs().await.unwrap()).await.unwrap();
    assert_eq!(bytes_in(&folder), 0);
}

#[tokio::test(start_paused = true)]
async fn a_block_that_was_on_its_way_is_forgotten_too() {
    let folder = tempfile::tempdir().unwrap();
    let cache = DiskCache::open(folder.path().into(), 1 << 20).unwrap();
    cache.offer("a/0.pack".into(), vec![(8, content(0, 0))], &(Arc::new(Objects::memory()) as _));
    cache.forget(cache.packs().await.unwrap()).await.unwrap();
    sleep(2 * GATHER).await;
    assert_eq!(bytes_in(&folder), 0);
}

#[test]
fn a_torn_file_keeps_its_whole_blocks() {
    let mut file = Vec::new();
    [50, 8].into_iter().for_each(|offset| copy::encode(&mut file, offset, b"block"));
    let counts = (0..=file.len()).map(|length| PackCopy::parse(&file[..length]).blocks.len());
    assert!(counts.eq((0..=file.len()).map(|length| length / 13)));
}

#[tokio::test(start_paused = true)]
async fn a_full_cache_takes_the_packs_of_a_follower_and_one_that_keeps_being_missed() {
    let (folder, store) = (tempfile::tempdir().unwrap(), Arc::new(Objects::memory()) as Arc<dyn PackStore>);
    let (cache, name) =
        (DiskCache::open(folder.path().into(), 32 << 20).unwrap(), |it| format!("a/{it}.pack"));
    for pack in 0..12 {
        store.put(&name(pack), content(pack, 0).repeat(2000).into()).await.unwrap();
    }
    for pack in 0..11 {
        cache.fetch(&name(pack), &*store).await.unwrap();
        assert!(is_hit(&cache, pack, 0).await);
    }
    for block in 1..20 {
        cache.offer(name(11), vec![(block * BLOCK, content(11, 0))], &store);
        sleep(2 * GATHER).await;
    }
    assert!(is_hit(&cache, 11, 0).await && bytes_in(&folder) <= 32 << 20);
}
