//! What every pack store promises.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::thread;
use std::time::Instant;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pagefold_cluster::{Local, Supervisor};
use pagefold_store::{Objects, PackError, PackStore};

#[tokio::test]
async fn memory_conforms() {
    conforms(&Objects::memory()).await;
}

#[tokio::test]
async fn a_folder_conforms() {
    let folder = tempfile::tempdir().unwrap();
    conforms(&Objects::open(folder.path().join("new/packs").to_str().unwrap()).unwrap()).await;
}

#[test]
fn a_place_that_is_not_understood_is_refused() {
    for place in
        ["file:///mnt/backup", "file:backup", "nas:/backup", "me@nas:/backup", "~/backup", "gs://backup"]
    {
        assert!(Objects::open(place).is_err(), "{place}");
    }
}

#[tokio::test]
async fn ceph_conforms() {
    let folder = tempfile::tempdir().unwrap();
    let plan = Local { data: folder.path().into(), ..Local::default() }.plan().unwrap();
    let bucket = plan.packs(Local::MACHINE).unwrap();
    assert!(bucket.starts_with("s3://"), "Ceph is not installed; scripts/test installs it");
    let supervisor = Supervisor::start(plan, Local::MACHINE, "pagefold".as_ref()).await.unwrap();
    supervisor.ready().await;
    conforms(&Objects::open(&bucket.replacen('?', "/some/prefix?", 1)).unwrap()).await;

    let elsewhere = Objects::open(&bucket.replacen("packs", "no-such-bucket", 1)).unwrap();
    assert!(matches!(elsewhere.get("1.pack").await, Err(PackError::Unavailable(_))));
    assert!(elsewhere.delete("1.pack").await.is_err());

    let endpoints = format!("endpoint={},", stranger());
    let beside_a_stranger = Objects::open(&bucket.replacen("endpoint=", &endpoints, 1)).unwrap();
    let began = Instant::now();
    // The search for another endpoint has a limit, which a busy machine can miss.
    while let Err(error) = beside_a_stranger.get("some/prefix/db2/1").await {
        assert!(matches!(error, PackError::Unavailable(_)) && began.elapsed().as_secs() < 120, "{error}");
    }
}

#[tokio::test]
#[ignore = "for an S3 of your own: PAGEFOLD_PACKS must name an empty prefix in it"]
async fn the_named_store_conforms() {
    conforms(&Objects::open(&std::env::var("PAGEFOLD_PACKS").unwrap()).unwrap()).await;
}

/// A web server that knows no page.
fn stranger() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            let _ = socket.read(&mut [0; 4096]);
            let _ =
                socket.write_all(b"HTTP/1.1 404 Not Found\r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
        }
    });
    url
}

async fn conforms(store: &dyn PackStore) {
    a_pack_reads_back_whole_and_in_ranges(store).await;
    a_missing_pack_is_told_from_a_failure(store).await;
    a_listing_is_whole_and_sorted(store).await;
    let folders = store.folders().await.unwrap();
    assert!(folders.is_sorted() && folders.contains(&"db2".into()), "{folders:?}");
}

async fn a_pack_reads_back_whole_and_in_ranges(store: &dyn PackStore) {
    let content: Bytes = (0..3_000_000_u32).flat_map(u32::to_le_bytes).collect();
    for _ in 0..2 {
        store.put("big/1.pack", content.clone()).await.unwrap();
    }
    assert!(store.get("big/1.pack").await.unwrap() == content);
    let end = content.len();
    for range in [0..1, 9..9, 4_194_000..4_195_000, end - 5..end] {
        let read = store.get_range("big/1.pack", range.start as u64..range.end as u64).await.unwrap();
        assert_eq!(read, content[range]);
    }
    assert!(store.get_range("big/1.pack", end as u64 - 5..end as u64 + 1).await.is_err());
}

async fn a_missing_pack_is_told_from_a_failure(store: &dyn PackStore) {
    store.put("gone/1.pack", "x".into()).await.unwrap();
    for _ in 0..2 {
        store.delete("gone/1.pack").await.unwrap();
    }
    assert!(matches!(store.get("gone/1.pack").await, Err(PackError::Missing(_))));
    assert!(matches!(store.get_range("gone/1.pack", 0..1).await, Err(PackError::Missing(_))));
    assert_eq!(store.list("gone").await.unwrap(), []);
    assert_eq!(store.list("never").await.unwrap(), []);
}

async fn a_listing_is_whole_and_sorted(store: &dyn PackStore) {
    // More than S3 gives in one answer.
    let names: Vec<_> = (0..1010).map(|n| format!("db/{n:04}.pack")).chain(["db/staged/1".into()]).collect();
    let puts =
        names.iter().rev().map(String::as_str).chain(["db2/1"]).map(|name| store.put(name, "abc".into()));
    stream::iter(puts).buffer_unordered(16).try_collect::<()>().await.unwrap();
    let listing = store.list("db").await.unwrap();
    assert!(listing.iter().map(|entry| &entry.name).eq(&names));
    assert!(listing.iter().all(|entry| entry.size == 3));
}

#[tokio::test]
async fn packs_that_cephs_gateway_has_compressed_are_read_through_it() {
    let folder = tempfile::tempdir().unwrap();
    let plan = Local { data: folder.path().into(), ..Local::default() }.plan().unwrap();
    let bucket = plan.packs(Local::MACHINE).unwrap();
    let (store, content) = (Objects::open(&bucket).unwrap(), Vec::from_iter((0..=255).cycle().take(100_000)));
    let start = async || {
        let supervisor = Supervisor::start(plan.clone(), Local::MACHINE, "pagefold".as_ref()).await.unwrap();
        supervisor.ready().await;
        supervisor
    };
    let supervisor = start().await;
    store.put("plain.pack", content.clone().into()).await.unwrap();
    let compress =
        "zone placement modify --rgw-zone default --placement-id default-placement --compression zlib";
    let mut admin = std::process::Command::new("radosgw-admin");
    admin.arg("-c").arg(folder.path().join("ceph.conf")).args(compress.split(' '));
    assert!(admin.output().unwrap().status.success());
    supervisor.stop().await;
    let _supervisor = start().await;
    store.put("compressed.pack", content.clone().into()).await.unwrap();

    let no_gateway = Objects::open(&format!("{bucket}&endpoint={}", stranger())).unwrap();
    let began = Instant::now();
    while let Err(error) = no_gateway.get_range("plain.pack", 0..100).await {
        assert!(began.elapsed().as_secs() < 120, "no read is direct: {error}");
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    assert!(no_gateway.get_range("compressed.pack", 0..100).await.is_err());
    assert_eq!(store.get_range("compressed.pack", 0..100).await.unwrap(), content[..100]);
}
