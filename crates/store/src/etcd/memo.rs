//! What a server keeps on its disk to know its group again, when too few of the URLs answer to tell by their number.
//!
//! A group's id would not do. It is a hash of its first members' URLs, so another that is founded at those has the same.

use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;

use super::channel::Channel;
use super::wire::{RangeRequest, RangeResponse};
use crate::files;

/// A file with the addresses that were listed, a line break, the group's id, and the value of a key.
pub struct Memo {
    /// It may be lost or cut short at any time.
    pub path: PathBuf,
    /// A key whose value is random, and seldom changes.
    pub key: Bytes,
}

impl Memo {
    pub(super) fn question(&self) -> RangeRequest {
        RangeRequest { key: self.key.clone(), ..Default::default() }
    }

    /// Notes the answer of the group that these addresses are known to mean.
    pub(super) fn write(&self, listed: &[Arc<Channel>], answer: &RangeResponse) -> io::Result<()> {
        let Some(features) = features(answer) else { return Ok(()) };
        let addresses = Vec::from_iter(listed.iter().map(|it| &*it.address)).join(",");
        files::create_file(&self.path)?.write_all(&[addresses.as_bytes(), b"\n", &features].concat())
    }

    /// Whether an answer is that group's. A list that lacks any of its addresses may mean another by now.
    pub(super) fn fits(&self, listed: &[Arc<Channel>], answer: &RangeResponse) -> bool {
        let noted = std::fs::read(&self.path).unwrap_or_default();
        let Some(end) = noted.iter().position(|it| *it == b'\n') else { return false };
        let is_listed = |address: &[u8]| listed.iter().any(|it| it.address.as_bytes() == address);
        noted[..end].split(|it| *it == b',').all(is_listed)
            && features(answer).is_some_and(|it| it == noted[end + 1..])
    }
}

fn features(answer: &RangeResponse) -> Option<Vec<u8>> {
    Some([&answer.header.as_ref()?.cluster_id.to_le_bytes()[..], &answer.kvs.first()?.value].concat())
}

#[cfg(test)]
#[test]
fn only_the_same_id_and_value_fit_and_only_while_the_same_addresses_are_listed() {
    use super::wire::{KeyValue, ResponseHeader};

    let list = |urls: &str| Channel::for_group(urls, "", &super::Credentials::from_env()).unwrap();
    let answer = |cluster_id, value: Option<&'static str>| RangeResponse {
        header: Some(ResponseHeader { cluster_id, ..Default::default() }),
        kvs: Vec::from_iter(value.map(|it| KeyValue { value: it.into(), ..Default::default() })),
    };
    let (folder, ours, listed) =
        (tempfile::tempdir().unwrap(), answer(1, Some("ours")), list("http://a:1,http://b:1"));
    let memo = Memo { path: folder.path().join("memo"), key: "key".into() };
    assert!(!memo.fits(&listed, &ours));
    memo.write(&listed, &ours).unwrap();
    assert!(memo.fits(&list("http://c:1,http://b:1,http://a:1"), &ours));
    assert!(!memo.fits(&list("http://a:1,http://c:1"), &ours));
    let strangers = [answer(1, Some("theirs")), answer(1, None), answer(2, Some("ours"))];
    assert!(!strangers.iter().any(|it| memo.fits(&listed, it)));
}
