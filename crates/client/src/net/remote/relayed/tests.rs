//! A line to a database whose relays are scripted.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

use pagefold_format::{DatabaseId, Epoch, PageNo, Version};
use pagefold_protocol::admin::Destination;
use pagefold_protocol::frame;
use pagefold_protocol::identity::{Comparison, OwnerId, ServerId};
use pagefold_protocol::placement::{ListedRelay, RelayList};
use pagefold_protocol::transaction::{HeldLock, Snapshot};

use super::*;
use crate::net::course::Course;
use crate::net::meeting::welcome_of;
use crate::net::route::Route;
use crate::net::{Credentials, Network};
use crate::{Settings, lock};

const OWNER: OwnerId = OwnerId { server: ServerId { position: 0, run: 0 }, epoch: Epoch(1) };
const FETCH: transaction::Request = transaction::Request::Fetch { snapshot: Version(1), page: PageNo::FIRST };
const LOCK: transaction::Request =
    transaction::Request::Lock { seen: None, position: None, is_reclaimable: true };

struct Script {
    /// What a step gets. With `None` the server says nothing at all.
    response: Option<Response>,
    steps: Vec<transaction::Request>,
}

struct Server {
    address: String,
    script: Arc<Mutex<Script>>,
}

impl Server {
    fn start(run: u64) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let response = Some(Ok(transaction::Answer::Page(None).into()));
        let script = Arc::new(Mutex::new(Script { response, steps: Vec::new() }));
        let own = script.clone();
        thread::spawn(move || {
            for socket in listener.incoming() {
                let script = own.clone();
                thread::spawn(move || play(&script, socket.unwrap(), run));
            }
        });
        Self { address, script }
    }

    fn respond(&self, response: Option<Response>) {
        lock(&self.script).response = response;
    }

    fn has_had(&self, is: fn(&transaction::Request) -> bool) -> bool {
        lock(&self.script).steps.iter().any(is)
    }
}

fn play(script: &Mutex<Script>, mut socket: TcpStream, run: u64) {
    let mut decoder = frame::Decoder::default();
    socket.write_all(&welcome_of(run)).unwrap();
    while let Ok(count @ 1..) = socket.read(decoder.space()) {
        decoder.filled(count);
        while let Some(frame) = decoder.frame::<Request>().unwrap() {
            let script = &mut *lock(script);
            let response = match frame.message {
                Request::Transaction(.., step) => (script.steps.push(step), None).1,
                _ if matches!(script.response, Some(Err(Refusal::Detached))) => None,
                Request::CompareVia(..) => Some(Ok(Answer::ComparedBy(Comparison::Continues, OWNER))),
                _ => Some(Ok(Answer::Done)),
            };
            if let Some(usual) = script.response.clone().filter(|_| frame.id != frame::ONE_WAY) {
                _ = socket.write_all(&frame::encode(frame.id, &response.unwrap_or(usual)).unwrap());
            }
        }
    }
}

/// A line to a database that has these relays in these racks.
fn line_to<'a>(owner: &Server, relays: impl Iterator<Item = (u32, &'a Server)>) -> Remote {
    let owner = owner.address.clone();
    let credentials = Credentials::new(&Settings::new(&owner)).unwrap();
    let network = Network::new(vec![owner.clone()], credentials, Duration::from_secs(120));
    let route = Arc::new(Route::new(
        &network,
        "shop".parse().unwrap(),
        DatabaseId(1),
        true,
        Destination::Owner(owner),
    ));
    let list =
        |(rack, server): (u32, &Server)| ListedRelay { address: server.address.clone(), fault_domain: rack };
    route.relays.hear(RelayList { edition: 1, relays: relays.map(list).collect() }, network.process());
    Remote::new(network.clone(), route, network.handle())
}

/// A line through the first of two relays, that relay, the other, and the owner.
fn line() -> (Remote, [Server; 3]) {
    let mut servers = [(); 3].map(|()| Server::start(OWNER.server.run));
    let remote = line_to(&servers[2], (0..2).zip(&servers));
    let (network, route) = (remote.network.clone(), remote.route.clone());
    loop {
        remote.course.reconsider();
        if let std::task::Poll::Ready(Ok(Some(way))) =
            remote.course.poll_relay(&network, &mut network.deadline())
            && route.relays.ready_besides(Some(&way.link)).is_some()
        {
            let own = servers.iter().position(|it| it.address == way.link.address).unwrap();
            servers.swap(0, own);
            return (remote, servers);
        }
        route.relays.await_news();
    }
}

fn once(remote: &mut Remote, request: &transaction::Request) -> Outcome {
    remote.ask_once(request, &mut remote.network.deadline())
}

#[test]
fn a_relay_that_has_become_the_owner_is_spared_while_there_are_two_others() {
    // Relays are ranked by their addresses, which differ each time.
    for _ in 0..16 {
        let servers = [OWNER.server.run, 1, 2].map(Server::start);
        let Remote { network, route, .. } = &line_to(&servers[0], servers.iter().map(|it| (0, it)));
        let way = loop {
            match route.relays.choose(network, None) {
                std::task::Poll::Ready(Some(way)) => break way,
                _ => route.relays.await_news(),
            }
        };
        assert_ne!(way.link.address, servers[0].address);
    }
}

#[test]
fn a_read_that_one_relay_leaves_unanswered_is_answered_by_the_other() {
    let (mut remote, [silent, other, _owner]) = line();
    silent.respond(None);
    remote.ask(&FETCH).unwrap();
    assert!(remote.traffic.repeated_reads > 0);
    while !other.has_had(|_| true) {
        thread::sleep(SLICE);
    }
}

#[test]
fn a_writer_leaves_a_silent_relay_and_gives_back_what_it_has_asked_for_there() {
    let (mut remote, [silent, other, _owner]) = line();
    silent.respond(None);
    remote.keep_alive().unwrap();
    assert!(matches!(once(&mut remote, &LOCK), Outcome::Lost(_)));
    assert!(!other.has_had(|it| matches!(it, transaction::Request::Lock { .. })), "only a read is repeated");
    remote.ask(&LOCK).unwrap();
    remote.stop_keeping_alive();
    while !silent.has_had(|it| matches!(it, transaction::Request::End { .. })) {
        thread::sleep(SLICE);
    }
}

#[test]
fn a_new_transaction_keeps_away_from_a_relay_that_has_left_another_thread_waiting() {
    let (remote, [silent, other, _owner]) = line();
    silent.respond(None);
    let request = <Request>::Transaction(DatabaseId(1), remote.handle, LOCK);
    let _waiting = Call::send(remote.course.current().unwrap(), None, &request, &|| false).unwrap();
    thread::sleep(SLICE);
    remote.course.reconsider();
    assert_eq!(
        remote.course.link(&remote.network, &mut remote.network.deadline()).unwrap().address,
        other.address
    );
}

#[test]
fn relays_that_lack_an_owner_are_waited_for_beyond_a_second_while_that_is_silent() {
    let (remote, [one, other, owner]) = line();
    let Remote { network, route, course, .. } = &remote;
    route.link(network, &mut network.deadline()).unwrap();
    [one, other].iter().for_each(|it| it.respond(Some(Err(Refusal::Detached))));
    owner.respond(None);
    let since = Instant::now();
    while let Some(Way { via: Some(via), .. }) = route.relays.ready_besides(None) {
        via.relay.note(Condition::Detached(since));
    }
    course.reconsider();
    while course.poll_relay(network, &mut network.deadline()).is_pending() {}
    assert!(since.elapsed() >= Duration::from_secs(2));
}

#[test]
fn the_heartbeat_never_gives_a_lock_back_as_it_leaves_a_relay() {
    let (mut remote, [silent, ..]) = line();
    let link = remote.course.current().unwrap();
    silent.respond(None);
    assert!(matches!(
        once(&mut remote, &transaction::Request::Reclaim(HeldLock::PREDICATE)),
        Outcome::Lost(_)
    ));
    link.tell_all(
        [Request::Transaction(DatabaseId(1), remote.handle, transaction::Request::Renew)].into_iter(),
    );
    while !silent.has_had(|it| matches!(it, transaction::Request::Renew)) {
        thread::sleep(SLICE);
    }
    assert!(!silent.has_had(|it| matches!(it, transaction::Request::End { .. })));
}

#[test]
fn a_commit_that_a_relay_abandons_may_yet_be_ordered() {
    let (mut remote, [relay, ..]) = line();
    relay.respond(Some(Err(Refusal::Abandoned)));
    assert!(matches!(once(&mut remote, &LOCK), Outcome::Lost(_)) && !remote.was_abandoned);
}

#[test]
fn the_owner_has_the_last_word_on_a_page_that_relays_cannot_read() {
    let (mut remote, [one, other, owner]) = line();
    [one, other].iter().for_each(|it| it.respond(Some(Err(Refusal::Damaged("a pack is lost".into())))));
    remote.ask(&FETCH).unwrap();
    assert!(owner.has_had(|_| true));
}

#[test]
fn answers_count_only_from_the_owner_that_has_been_shown_all_that_was_seen() {
    let (remote, _servers) = line();
    let (lineage, [one, other]) = (remote.lineage(), &remote.route.relays.links()[..]) else {
        panic!("not two")
    };
    let at = |version| Snapshot { version: Version(version), ..Snapshot::default() };
    let settle = |shown, by| lineage.settle(other, &[at(shown)], Comparison::Continues, Some(by));
    let proof = lineage.proof(one);
    assert!(lineage.accept(one, proof, Some(at(5))));

    lineage.doubt(other);
    assert!(settle(4, OWNER), "all that came since is that owner's");
    assert!(lineage.accept(one, proof, Some(at(6))));

    let next = OwnerId { epoch: Epoch(2), ..OWNER };
    lineage.doubt(other);
    assert!(!settle(5, next) && settle(6, next));
    assert!(!lineage.accept(one, proof, Some(at(7))));
    assert!(lineage.accept(other, lineage.proof(other), Some(at(7))));
}

#[test]
fn readers_go_mostly_to_the_quicker_relay_and_a_writer_stays_where_it_is() {
    let servers = [1, 2, 3, OWNER.server.run].map(Server::start);
    let Remote { network, route, course, .. } = &line_to(&servers[3], (0..3).zip(&servers));
    let next = |prepare: fn(&Course)| {
        prepare(course);
        while course.poll_relay(network, &mut network.deadline()).is_pending() {}
        course.current().map(|it| it.address.clone())
    };
    let quick = loop {
        next(Course::reconsider);
        match route.relays.next_share() {
            Some(relay) => break relay,
            None => route.relays.await_news(),
        }
    };
    let mut others = std::iter::from_fn(|| route.relays.next_share());
    let slow = others.find(|it| !Arc::ptr_eq(it, &quick)).unwrap();
    route.relays.note_begin(&quick, Duration::from_millis(5));
    route.relays.note_begin(&slow, Duration::from_millis(10));
    let mut to_quick = 0;
    for _ in 0..100 {
        let readers = next(Course::take_share);
        assert_eq!(next(Course::reconsider), readers);
        to_quick += usize::from(readers.unwrap() == quick.listed.address);
    }
    assert!((79..=81).contains(&to_quick), "{to_quick}");
}
