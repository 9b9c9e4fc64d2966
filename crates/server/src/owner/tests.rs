//! What an owner does while its writers' lock is held.

use std::sync::mpsc;

use pagefold_format::{PageNo, Version};
use pagefold_protocol::transaction::Request;
use pagefold_protocol::{At, Handle, ProtocolVersion};

use super::*;
use crate::limits::Limits;
use crate::node::tests::start_with_database;
use crate::reply::Peer;
use crate::request::Step;

struct Inbox(mpsc::Sender<Vec<u8>>);

impl Peer for Inbox {
    fn send(&self, frame: &[u8]) {
        self.0.send(frame.into()).unwrap();
    }
}

#[tokio::test]
async fn a_reader_begins_and_reads_while_the_writers_lock_is_held() {
    let (node, database) = start_with_database().await;
    let (owner, runtime) = (node.owner(database).unwrap(), tokio::runtime::Handle::current());
    owner.cache_progress.start();
    let requests = [
        Request::Begin { at: At::Latest, seen: Some(Version(1)), writer_hints: None, lookups: Vec::new() },
        Request::Fetch { snapshot: Version(1), page: PageNo::FIRST },
    ];
    let ((sender, answers), reader) = (mpsc::channel(), owner.clone());
    let _held = owner.state.lock();
    std::thread::spawn(move || {
        let _entered = runtime.enter();
        for request in requests {
            let reply = Reply::new(Arc::new(Inbox(sender.clone())), 1, ProtocolVersion::CURRENT);
            let (step, _) = Step::of(request, &reader);
            reader.handle(Caller { peer: PeerId(9), handle: Handle(0) }, Limits::default(), step, reply);
        }
    });
    let [begun, page] = [(); 2].map(|()| answers.recv_timeout(Duration::from_secs(60)).expect("it waits"));
    assert!(begun.len() < 4096 && page.len() > 4096);
    assert!(!owner.reader.tick(), "its snapshot is pinned");
}
