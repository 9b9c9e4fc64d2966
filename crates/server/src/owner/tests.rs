//! What an owner does while its writers' lock is held, or its log writer has yet to take that.

use std::sync::mpsc;

use pagefold_format::{PageNo, Version};
use pagefold_history::{Commit, Record};
use pagefold_protocol::frame::{Decoder, GREETING};
use pagefold_protocol::transaction::{HeldLock, Request, SURELY_HELD, WriterHints};
use pagefold_protocol::{Answer, At, Handle, ProtocolVersion, Response};

use super::serial::{Question, Visit};
use super::waiter::Waiter;
use super::*;
use crate::access::caller::Caller;
use crate::access::limits::Limits;
use crate::access::throttle::Throttle;
use crate::node::tests::start_with_database;
use crate::request::Step;
use crate::request::reply::Peer;

mod holds;

/// Does something while the lock of the serial part is held.
struct UnderTheLock<F>(F);

impl<T, F: FnOnce() -> T> Question for UnderTheLock<F> {
    type Answer = T;

    fn answer(self, _: &mut Visit) -> T {
        self.0()
    }
}

impl Owner {
    pub fn panic_under_the_lock(&self) {
        self.ask(UnderTheLock(|| panic!("a bug")));
    }
}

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
    owner.served.cache_progress.start();
    let requests = [
        Request::Begin { at: At::Latest, seen: Some(Version(1)), writer_hints: None, lookups: Vec::new() },
        Request::Fetch { snapshot: Version(1), page: PageNo::FIRST },
    ];
    let ((sender, answers), reader) = (mpsc::channel(), owner.clone());
    let read = move || {
        let _entered = runtime.enter();
        for request in requests {
            let reply = Reply::new(Arc::new(Inbox(sender.clone())), 1, ProtocolVersion::CURRENT);
            let (step, _) = Step::of(request, &reader.served);
            reader.handle(Caller { peer: PeerId(9), handle: Handle(0) }, Limits::default(), step, reply);
        }
    };
    let [begun, page] = owner.ask(UnderTheLock(|| {
        std::thread::spawn(read);
        [(); 2].map(|()| answers.recv_timeout(Duration::from_secs(60)).expect("it waits"))
    }));
    assert!(begun.len() < 4096 && page.len() > 4096);
    assert!(!owner.served.reader.tick(), "its snapshot is pinned");
}

#[tokio::test]
async fn a_writer_begins_at_the_version_that_a_reader_has_already_been_given() {
    let (node, database) = start_with_database().await;
    let (owner, version) = (node.owner(database).unwrap(), Version(2));
    // The log writer has come this far with a batch.
    let commit = Commit { version, time: owner.history.times().stamp(version), ..owner.history.head() };
    let record = Record { commit, changes: Vec::new(), staged: None, author: Default::default() };
    owner.history.append(record, Vec::new());

    let (sender, mut answers) = tokio::sync::mpsc::unbounded_channel::<Vec<u8>>();
    for (peer, writer_hints) in [(8, None), (9, Some(WriterHints::default()))] {
        let begin =
            Request::Begin { at: At::Latest, seen: Some(Version(1)), writer_hints, lookups: Vec::new() };
        let reply = Reply::new(Arc::new(sender.clone()), 1, ProtocolVersion::CURRENT);
        let (step, _) = Step::of(begin, &owner.served);
        owner.handle(Caller { peer: PeerId(peer), handle: Handle(0) }, Limits::default(), step, reply);
        let mut decoder = Decoder::default();
        decoder.extend(&[&GREETING[..], &answers.recv().await.unwrap()].concat());
        let response: Response = decoder.frame().unwrap().unwrap().message;
        let Ok(Answer::Transaction(answer)) = response else { panic!("{response:?}") };
        assert_eq!(answer.snapshot().map(|it| it.version), Some(version), "{writer_hints:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_a_leader_has_left_does_not_wait_for_another_tenants_throttle() {
    let (node, database) = start_with_database().await;
    let (owner, throttle) = (node.owner(database).unwrap(), Arc::new(Throttle::default()));
    throttle.charge(Duration::from_secs(1000));
    let begin = |peer, throttle| {
        let (sender, answers) = tokio::sync::mpsc::unbounded_channel::<Vec<u8>>();
        let mut reply = Reply::new(Arc::new(sender), 1, ProtocolVersion::CURRENT);
        reply.throttle = throttle;
        let waiter = Waiter::new(Caller { peer: PeerId(peer), handle: Handle(0) }, reply, None);
        (pagefold_sequencer::Request::Begin(WriterHints::default()), waiter, answers)
    };
    for (request, waiter, _) in (10..30).map(|peer| begin(peer, Some(throttle.clone()))) {
        owner.serial.submit((request, waiter));
    }
    let (request, waiter, mut answers) = begin(9, None);
    owner.submit(request, waiter);
    tokio::time::timeout(Duration::from_millis(100), answers.recv()).await.expect("it waits").unwrap();
}

#[tokio::test]
async fn admission_learns_who_has_the_lock_without_waiting_for_the_sequencer() {
    let (node, database) = start_with_database().await;
    let (owner, (sender, mut answers)) =
        (node.owner(database).unwrap(), tokio::sync::mpsc::unbounded_channel::<Vec<u8>>());
    let [holder, other] = [8, 9].map(|peer| Caller { peer: PeerId(peer), handle: Handle(0) });
    let send = |request| {
        let reply = Reply::new(Arc::new(sender.clone()), 1, ProtocolVersion::CURRENT);
        owner.handle(holder, Limits::default(), Step::of(request, &owner.served).0, reply);
    };
    let seen = |caller: Caller| {
        let status = owner.status();
        owner.ask(UnderTheLock(|| {
            (
                status.has_reservation(caller),
                status.has_holder_on(caller.peer),
                status.has_predicate_lock(caller),
            )
        }))
    };
    send(Request::Lock { seen: None, position: None, is_reclaimable: false });
    answers.recv().await.unwrap();
    assert_eq!([seen(holder), seen(other)], [(true, true, false), (false, false, false)]);
    send(Request::End { blamed: None });
    assert_eq!(seen(holder), (false, false, false));
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_is_told_that_it_has_the_lock_keeps_it_without_renewals() {
    let (node, database) = start_with_database().await;
    let (owner, (sender, mut answers)) =
        (node.owner(database).unwrap(), tokio::sync::mpsc::unbounded_channel::<Vec<u8>>());
    let holder = Caller { peer: PeerId(8), handle: Handle(0) };
    let lock = Request::Lock { seen: None, position: None, is_reclaimable: false };
    // These servers let a holder be silent for a minute.
    for request in [lock].into_iter().chain(vec![Request::Reclaim(HeldLock::Nothing); 100]) {
        let reply = Reply::new(Arc::new(sender.clone()), 1, ProtocolVersion::CURRENT);
        owner.handle(holder, Limits::default(), Step::of(request, &owner.served).0, reply);
        answers.recv().await.unwrap();
        tokio::time::sleep(SURELY_HELD).await;
        owner.tick();
        assert!(owner.status().has_reservation(holder));
    }
}
