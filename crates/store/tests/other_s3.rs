//! The ways in which other people's S3 stores, and the links to them, differ from our own Ceph.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use pagefold_store::{Objects, PackStore};

/// A bucket whose status and body for each request depend on its head. It reads so much of a put every 10 ms.
fn bucket(step: u64, answer: impl Fn(&str) -> (u16, String) + Send + Sync + 'static) -> Objects {
    let (listener, answer) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(answer));
    let endpoint = format!("endpoint=http://localhost:{}", listener.local_addr().unwrap().port());
    thread::spawn(move || {
        for (socket, answer) in listener.incoming().flatten().zip(std::iter::repeat(answer)) {
            thread::spawn(move || {
                let mut reader = BufReader::new(&socket);
                let lines = reader.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty());
                let head: Vec<_> = lines.collect();
                let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
                let mut body = reader.take(length.unwrap_or(0));
                while body.by_ref().take(step).read_to_end(&mut Vec::new()).is_ok_and(|read| read > 0) {
                    thread::sleep(Duration::from_millis(10));
                }
                let (status, body) = answer(&head.join("\n"));
                let head = format!(
                    "connection: close\r\netag: 1\r\nx-amz-expiration: in a week\r\ncontent-length: {}",
                    body.len()
                );
                _ = write!(&socket, "HTTP/1.1 {status} -\r\n{head}\r\n\r\n{body}");
            });
        }
    });
    let rest = "access_key_id=key&secret_access_key=secret&proxy_url=http://unused&proxy_excludes=localhost";
    Objects::open(&format!("s3://bucket/packs?{endpoint}&{rest}")).unwrap()
}

fn unless(is_refused: bool, code: &str) -> (u16, String) {
    if is_refused { (400, format!("<Error><Code>{code}</Code></Error>")) } else { (200, String::new()) }
}

#[tokio::test]
async fn a_read_that_stalls_is_answered_by_its_repeat() {
    let (is_first, is_repeated) = (AtomicBool::new(true), AtomicBool::new(false));
    let store = bucket(1, move |_| {
        if is_first.swap(false, SeqCst) {
            thread::sleep(Duration::from_secs(15));
            return (200, is_repeated.load(SeqCst).to_string());
        }
        is_repeated.store(true, SeqCst);
        (200, "true".into())
    });
    assert_eq!(store.get("db/1.pack").await.unwrap(), "true");
}

#[tokio::test]
async fn a_put_takes_as_long_as_a_slow_link_needs() {
    let store = bucket(2600, |_| unless(false, ""));
    store.put("db/1.pack", vec![7; 8 << 20].into()).await.unwrap();
}

#[tokio::test]
async fn a_lifecycle_rule_is_noticed_at_the_first_put() {
    let store = bucket(100, |_| unless(false, ""));
    assert_eq!(store.expiry(), None);
    store.put("db/1.pack", "abc".into()).await.unwrap();
    assert_eq!(store.expiry(), Some("in a week"));
}

#[tokio::test]
async fn a_store_needs_no_bulk_delete_and_may_have_object_lock() {
    let store = bucket(100, |head| match head.starts_with("PUT") {
        true => unless(!head.contains("x-amz-checksum-"), "InvalidRequest"),
        false => unless(!head.starts_with("DELETE"), "NotImplemented"),
    });
    store.put("db/1.pack", "abc".into()).await.unwrap();
    store.delete("db/1.pack").await.unwrap();
}

#[tokio::test]
async fn a_put_that_the_store_has_timed_out_is_sent_again() {
    let is_first = AtomicBool::new(true);
    let store = bucket(100, move |_| unless(is_first.swap(false, SeqCst), "RequestTimeout"));
    store.put("db/1.pack", "abc".into()).await.unwrap();
}

#[tokio::test]
async fn a_listing_has_our_empty_objects_and_nobodys_folder_markers() {
    let entry = |key| {
        let rest = "<Size>0</Size><LastModified>2027-01-04T09:00:00Z</LastModified>";
        format!("<Contents><Key>packs/{key}</Key>{rest}</Contents>")
    };
    let entries = ["", "db/", "db/empty", "db/unused/", "db_$folder$"].map(entry).concat();
    let store = bucket(1, move |_| (200, format!("<ListBucketResult>{entries}</ListBucketResult>")));
    assert!(store.list("").await.unwrap().iter().map(|entry| &entry.name).eq(["db/empty"]));
}

#[tokio::test]
async fn a_page_that_is_no_listing_is_not_an_empty_one() {
    let pages =
        ["", "ok", "<html><p>Back soon</p></html>", "<Error><Code>Oops</Code></Error>", "<ListBucketResult>"];
    for page in pages {
        let store = bucket(1, move |_| (200, page.into()));
        let (objects, folders) = tokio::join!(store.list(""), store.folders());
        assert!(objects.is_err() && folders.is_err(), "{page}");
    }
    let store = bucket(1, |_| (200, "<?xml version='1.0'?>\n<ListBucketResult xmlns='x'/>".into()));
    assert_eq!(store.list("").await.unwrap(), []);
}

#[tokio::test]
async fn a_listing_that_is_cut_short_with_no_way_on_is_an_error() {
    let page =
        "<ListBucketResult><IsTruncated>true</IsTruncated><NextMarker>a</NextMarker></ListBucketResult>";
    let store = bucket(1, move |_| (200, page.into()));
    assert!(store.list("").await.unwrap_err().to_string().contains("cut short"));
    assert!(store.folders().await.unwrap_err().to_string().contains("cut short"));
}
