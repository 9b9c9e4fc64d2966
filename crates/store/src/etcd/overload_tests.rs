//! What a client costs a member that has fallen behind.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use bytes::{BufMut, Bytes};
use futures::future::join_all;
use h2::RecvStream;
use h2::server::SendResponse;
use prost::Message;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use super::channel::Channel;
use super::wire::{RangeRequest, Request, ResponseHeader, StatusRequest, StatusResponse};
use super::{Credentials, Etcd, Funnel, Vigil};
use crate::CommitStore;

const READ_TAKES: Duration = Duration::from_millis(250);
const TOO_SHORT: Duration = Duration::from_millis(20);

/// A leader that is slow to read.
#[derive(Default)]
struct SlowMember {
    connections: AtomicUsize,
    questions: AtomicUsize,
    /// The connections before this one get no more answers.
    first_heard: AtomicUsize,
    /// How often its metrics have been read.
    pages: AtomicUsize,
    reads: AtomicUsize,
    read_takes_longer: AtomicBool,
    hangs_up: AtomicBool,
    term: AtomicU64,
    started: AtomicU64,
    restarted: tokio::sync::Notify,
}

impl SlowMember {
    async fn start() -> (Arc<Self>, String) {
        let (member, listener) = (Arc::new(Self::default()), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let (url, serving) = (format!("http://{}", listener.local_addr().unwrap()), member.clone());
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let (member, number) = (serving.clone(), serving.connections.fetch_add(1, SeqCst));
                tokio::spawn(async move {
                    tokio::select! {
                        () = member.restarted.notified() => {}
                        _ = member.clone().serve(number, socket) => {}
                    }
                });
            }
        });
        (member, url)
    }

    async fn serve(self: Arc<Self>, number: usize, mut socket: TcpStream) -> Option<()> {
        let mut request = [0; 256];
        let length = socket.peek(&mut request).await.ok()?;
        if self.hangs_up.load(SeqCst) {
            return None;
        } else if request.starts_with(b"GET") {
            self.pages.fetch_add(1, SeqCst);
            socket.read_exact(&mut request[..length]).await.ok()?;
            let started = self.started.load(SeqCst);
            let page = format!("etcd_server_id{{server_id=\"1\"}} 1\nprocess_start_time_seconds {started}\n");
            return socket.write_all(page.as_bytes()).await.ok();
        }
        let mut connection = h2::server::handshake(socket).await.ok()?;
        while let Some(Ok((request, reply))) = connection.accept().await {
            tokio::spawn(self.clone().answer(number, request, reply));
        }
        None
    }

    async fn answer(
        self: Arc<Self>,
        connection: usize,
        request: http::Request<RecvStream>,
        mut reply: SendResponse<Bytes>,
    ) {
        let mut message = Vec::new();
        if connection < self.first_heard.load(SeqCst) {
            return std::future::pending().await;
        } else if request.uri().path() == StatusRequest::METHOD {
            self.questions.fetch_add(1, SeqCst);
            let header = Some(ResponseHeader { member_id: 1, ..Default::default() });
            message =
                StatusResponse { header, leader: 1, raft_term: self.term.load(SeqCst), ..Default::default() }
                    .encode_to_vec();
        } else {
            self.reads.fetch_add(1, SeqCst);
            sleep(READ_TAKES * if self.read_takes_longer.load(SeqCst) { 24 } else { 1 }).await;
        }
        let mut frame = vec![0];
        frame.put_u32(message.len() as u32);
        frame.extend(message);
        let head = http::Response::builder().header("grpc-status", "0").body(()).unwrap();
        _ = reply.send_response(head, false).and_then(|mut stream| stream.send_data(frame.into(), true));
    }
}

#[tokio::test]
async fn calls_share_a_dial_and_late_ones_keep_the_connection() {
    let (member, url) = SlowMember::start().await;
    let (channel, read) = (Channel::new(&url, &Credentials::default()).unwrap(), RangeRequest::default());
    join_all((0..50).map(|_| channel.call(&read))).await;
    for _ in 0..20 {
        _ = channel.call_within(TOO_SHORT, &read).await;
    }
    // A machine that stands still for a second costs one more.
    assert!((1..10).contains(&member.connections.load(SeqCst)), "{:?} connections", member.connections);
}

#[tokio::test]
async fn a_connection_that_answers_nothing_is_replaced() {
    let (member, url) = SlowMember::start().await;
    let channel = Channel::new(&url, &Credentials::default()).unwrap();
    while channel.call(&StatusRequest {}).await.is_err() {}
    let dead = member.connections.load(SeqCst);
    member.first_heard.store(dead, SeqCst);
    while channel.call_within(READ_TAKES, &StatusRequest {}).await.is_err() {}
    assert!(member.connections.load(SeqCst) > dead);
}

#[tokio::test]
async fn a_leader_that_is_only_slow_is_seldom_asked_whether_it_leads() {
    let (member, url) = SlowMember::start().await;
    let (etcd, began) = (Etcd::with_credentials(&url, &Credentials::default()).unwrap(), Instant::now());
    for _ in 0..16 {
        _ = etcd.get("key".into()).await;
    }
    let (questions, seconds) = (member.questions.load(SeqCst), began.elapsed().as_secs() as usize);
    assert!((1..=15 + 5 * seconds).contains(&questions), "{questions} questions in {seconds} s");
}

/// Starts a funnel before a member, and gives the list that names it.
async fn funnel_for(url: &str) -> String {
    let (member, listener) = (url.to_owned(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let funnel = Funnel::start(Credentials::default(), move |_| Some(member.clone())).unwrap();
    let list = format!("{url}=http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            funnel.take(socket);
        }
    });
    list
}

async fn breaks(vigil: &Vigil) -> u64 {
    loop {
        if let Ok(count) = vigil.reconnect().await {
            return count;
        }
    }
}

#[tokio::test]
async fn an_election_costs_a_member_no_page_of_metrics_and_a_restart_is_still_a_break() {
    let (member, url) = SlowMember::start().await;
    let funnels = funnel_for(&url).await;
    let vigils = [(); 20].map(|()| Vigil::with_funnels(url.clone(), funnels.clone()));
    let look = async || join_all(vigils.iter().map(breaks)).await;
    assert_eq!(look().await, [1; 20]);
    member.term.fetch_add(1, SeqCst);
    assert_eq!(look().await, [1; 20]);
    // A machine that stands still for seconds costs one more.
    assert!((1..5).contains(&member.pages.load(SeqCst)), "{:?} pages", member.pages);
    assert!(member.connections.load(SeqCst) < 10, "{:?} connections", member.connections);

    // The funnel and the connections to it outlast this.
    member.term.fetch_add(1, SeqCst);
    member.started.fetch_add(1, SeqCst);
    member.restarted.notify_waiters();
    assert_eq!(look().await, [2; 20]);

    // A copy that is put back can come to the same term.
    member.started.fetch_add(1, SeqCst);
    member.restarted.notify_waiters();
    assert_eq!(look().await, [3; 20]);
}

#[tokio::test]
async fn a_vigil_does_not_dial_a_silent_member_at_each_look() {
    let (member, url) = SlowMember::start().await;
    let vigil = Vigil::with_funnels(url, String::new());
    breaks(&vigil).await;
    let (before, began) = (member.connections.load(SeqCst), Instant::now());
    member.first_heard.store(usize::MAX, SeqCst);
    assert!(vigil.reconnect().await.is_err());
    let dials = member.connections.load(SeqCst) - before;
    assert!(dials as u64 <= began.elapsed().as_secs() / 10, "{dials} dials");
}

#[tokio::test]
async fn late_calls_of_many_servers_share_their_questions() {
    const SERVERS: usize = 40;
    let (member, url) = SlowMember::start().await;
    let funnels = funnel_for(&url).await;
    let servers =
        [(); SERVERS].map(|()| Etcd::with_funnels(&url, &funnels, &Credentials::default()).unwrap());
    let read = async |times| {
        join_all(servers.iter().map(async |etcd| {
            for _ in 0..times {
                _ = etcd.get("key".into()).await;
            }
        }))
        .await
    };
    read(8).await;
    member.read_takes_longer.store(true, SeqCst);
    let (before, began) = (member.questions.load(SeqCst), Instant::now());
    read(1).await;
    let (questions, seconds) = (member.questions.load(SeqCst) - before, began.elapsed().as_secs() as usize);
    assert!(questions < SERVERS * seconds, "{questions} questions in {seconds} s");
}

#[tokio::test]
async fn a_member_that_is_down_is_dialled_ever_less_often() {
    let (member, url) = SlowMember::start().await;
    let etcd = Etcd::with_funnels(&url, &funnel_for(&url).await, &Credentials::default()).unwrap();
    while etcd.get("key".into()).await.is_err() {}
    member.hangs_up.store(true, SeqCst);
    member.restarted.notify_waiters();
    let (before, began) = (member.connections.load(SeqCst), Instant::now());
    for _ in 0..3 {
        assert!(etcd.get("key".into()).await.is_err());
    }
    let (dials, seconds) = (member.connections.load(SeqCst) - before, began.elapsed().as_secs() as usize);
    assert!(dials <= 10 + 4 * seconds, "{dials} dials in {seconds} s");
}

#[tokio::test]
async fn lookups_leave_places_for_other_reads() {
    let (member, url) = SlowMember::start().await;
    let etcd = Etcd::with_credentials(&url, &Credentials::default()).unwrap();
    while etcd.get("key".into()).await.is_err() {}
    let lookups = join_all((0..100).map(|number| crate::as_lookup(etcd.get(number.to_string().into()))));
    let read = async {
        _ = etcd.get("key".into()).await;
        member.reads.load(SeqCst)
    };
    let before = member.reads.load(SeqCst);
    let (_, sent) = tokio::join!(biased; lookups, read);
    assert!(sent - before < 100, "it waited for all the lookups");
}
