//! One connection takes hold after hold over three links, on each of which its messages may lie for any time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use pagefold_format::Version;
use pagefold_protocol::frame::{Decoder, GREETING};
use pagefold_protocol::identity::ProcessId;
use pagefold_protocol::rows::PredicateLock;
use pagefold_protocol::transaction::{Answer, CourseNo, HeldLock, HoldNo, Request};
use pagefold_protocol::{Handle, ProtocolVersion, Refusal, Response, locks};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use crate::access::budget::Budget;
use crate::access::caller::{Caller, PeerId};
use crate::access::limits::Limits;
use crate::node::tests::start_with_database;
use crate::owner::Owner;
use crate::owner::serial::Input;
use crate::request::Step;
use crate::request::reply::Reply;

const LOCK: Request = Request::Lock { seen: None, position: None, is_reclaimable: true };
const END: Request = Request::End { blamed: None };

struct Connection {
    owner: Arc<Owner>,
    handle: Handle,
    /// What has been sent over each, and has yet to arrive.
    links: [VecDeque<(HoldNo, Request)>; 3],
    link: usize,
    course: CourseNo,
    hold: HoldNo,
}

impl Connection {
    fn new(owner: &Arc<Owner>, number: u32) -> Self {
        let (owner, handle) = (owner.clone(), Handle(Handle::LEAST_RANDOM + number));
        Self { owner, handle, links: Default::default(), link: 0, course: CourseNo(0), hold: HoldNo(0) }
    }

    fn arrive(
        &self,
        link: usize,
        (hold, request): (HoldNo, Request),
        prepare: impl FnOnce(&mut Reply),
    ) -> UnboundedReceiver<Vec<u8>> {
        let (sender, answers) = unbounded_channel();
        let mut reply = Reply::new(Arc::new(sender), 1, ProtocolVersion::CURRENT);
        (reply.process, reply.hold) = (Some(ProcessId([1; 16])), Some(hold));
        prepare(&mut reply);
        let caller = Caller { peer: PeerId(link as u64 + 10), handle: self.handle };
        self.owner.handle(caller, Limits::default(), Step::of(request, &self.owner.served).0, reply);
        answers
    }

    fn send(&mut self, request: Request) {
        self.links[self.link].push_back((self.hold, request));
    }

    async fn deliver(&mut self, link: usize, most: usize) {
        for _ in 0..most.min(self.links[link].len()) {
            let message = self.links[link].pop_front().unwrap();
            let _unread = self.arrive(link, message, |_| {});
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    async fn ask_with(
        &mut self,
        request: Request,
        prepare: impl FnOnce(&mut Reply),
    ) -> Result<Answer, Refusal> {
        self.deliver(self.link, usize::MAX).await;
        let mut answers = self.arrive(self.link, (self.hold, request), prepare);
        let frame = tokio::time::timeout(Duration::from_secs(1), answers.recv()).await;
        let mut decoder = Decoder::default();
        decoder
            .extend(&[&GREETING[..], &frame.expect("it waits for its own earlier hold").unwrap()].concat());
        let response: Response = decoder.frame().unwrap().unwrap().message;
        response.map(|answer| match answer {
            pagefold_protocol::Answer::Transaction(answer) => answer,
            other => panic!("{other:?}"),
        })
    }

    async fn ask(&mut self, request: Request) -> Answer {
        self.ask_with(request, |_| {}).await.unwrap()
    }

    fn turn(&mut self, chance: &mut fastrand::Rng) {
        (self.link, self.course) = ((self.link + chance.usize(1..3)) % 3, CourseNo(self.course.0 + 1));
    }

    async fn take_hold(&mut self, request: Request) -> HeldLock {
        self.hold = self.hold.next();
        match self.ask(request).await {
            Answer::Locked { name, .. } => HeldLock::Exclusive(name.unwrap()),
            Answer::PredicateLocked => HeldLock::PREDICATE,
            other => panic!("it was refused for its own earlier hold: {other:?}"),
        }
    }
}

fn any_request(chance: &mut fastrand::Rng) -> Request {
    let wanted = PredicateLock {
        snapshot: Version(1),
        reads: [1].into(),
        rows: Default::default(),
        writes: Vec::new(),
    };
    if chance.bool() { LOCK } else { Request::PredicateLock(wanted.into()) }
}

fn holds(owner: &Owner) -> Vec<u64> {
    owner.locks().holds.iter().map(|hold| hold.number).collect()
}

#[tokio::test(start_paused = true)]
async fn no_late_or_lost_message_costs_a_connection_its_hold_or_leaves_one_behind() {
    let (node, database) = start_with_database().await;
    let owner = node.owner(database).unwrap();
    for seed in 0..200 {
        let (chance, mut it) = (&mut fastrand::Rng::with_seed(seed.into()), Connection::new(&owner, seed));
        for _ in 0..8 {
            while chance.u8(..3) == 0 {
                // A try whose answer never comes.
                it.hold = it.hold.next();
                it.send(any_request(chance));
                it.deliver(it.link, chance.usize(..3)).await;
                it.turn(chance);
            }
            let claim = it.take_hold(any_request(chance)).await;
            let granted = holds(&owner);
            assert_eq!(granted.len(), 1, "seed {seed}");
            for _ in 0..chance.usize(..6) {
                if chance.bool() {
                    it.send(Request::ReclaimOn(claim, it.course));
                    it.turn(chance);
                }
                it.deliver(chance.usize(..3), chance.usize(..4)).await;
                let answer = it.ask(Request::ReclaimOn(claim, it.course)).await;
                assert!(matches!(answer, Answer::Reserved(true)), "seed {seed}: {answer:?}");
                assert_eq!(holds(&owner), granted, "seed {seed}");
            }
            it.send(END);
            if chance.bool() {
                it.turn(chance);
            }
        }
        it.send(Request::LetGo { is_ended: false });
        for link in [it.link, 0, 1, 2] {
            it.deliver(link, usize::MAX).await;
            assert_eq!(holds(&owner), [0; 0], "seed {seed}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_grant_whose_answer_fails_is_taken_back() {
    let (node, database) = start_with_database().await;
    let (owner, chance) = (node.owner(database).unwrap(), &mut fastrand::Rng::with_seed(0));
    for number in 0..8 {
        let has_no_room = |reply: &mut Reply| {
            (reply.charge, reply.answer_bytes) = (Budget::new(1000, None).charge_for(1, || true), 1 << 40);
        };
        let answer = Connection::new(&owner, number).ask_with(any_request(chance), has_no_room).await;
        assert_eq!(answer.unwrap_err(), Refusal::NoRoom);
        assert_eq!(holds(&owner), [0; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_end_succeeds_only_on_the_word_of_the_holder() {
    let (node, database) = start_with_database().await;
    let owner = node.owner(database).unwrap();
    let mut it = Connection::new(&owner, 0);
    for (word, is_late) in [(Some(true), false), (Some(false), false), (None, true)] {
        let HeldLock::Exclusive(name) = it.take_hold(LOCK).await else { unreachable!() };
        let (asked, order) = (owner.clone(), locks::Request::End(holds(&owner)[0]));
        let mut ending = tokio::spawn(async move { asked.answer_about_locks(order).await });
        tokio::time::sleep(Duration::from_millis(100)).await;
        if is_late {
            owner.tell(Input::Disconnect(PeerId(10)));
            while !ending.is_finished() {
                owner.tell(Input::Second { is_unread: false });
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            assert!((&mut ending).await.unwrap().is_err(), "a silent holder has been ended");
        }
        let answer = it.ask(Request::Reclaim(HeldLock::Endable(name, Duration::ZERO))).await;
        assert!(matches!(answer, Answer::Lost(_)), "{word:?}: {answer:?}");
        if let Some(is_ended) = word {
            it.send(END);
            it.send(Request::LetGo { is_ended });
            it.deliver(it.link, 2).await;
            assert_eq!(ending.await.unwrap().is_ok(), is_ended);
        }
    }
}
