//! What a client costs a member that has fallen behind.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use bytes::{BufMut, Bytes};
use futures::future::join_all;
use h2::RecvStream;
use h2::server::SendResponse;
use prost::Message;
use tokio::net::TcpListener;
use tokio::time::sleep;

use super::channel::Channel;
use super::wire::{RangeRequest, Request, ResponseHeader, StatusRequest, StatusResponse};
use super::{Credentials, Etcd};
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
}

impl SlowMember {
    async fn start() -> (Arc<Self>, String) {
        let (member, listener) = (Arc::new(Self::default()), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let (url, serving) = (format!("http://{}", listener.local_addr().unwrap()), member.clone());
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let (member, number) = (serving.clone(), serving.connections.fetch_add(1, SeqCst));
                tokio::spawn(async move {
                    let Ok(mut connection) = h2::server::handshake(socket).await else { return };
                    while let Some(Ok((request, reply))) = connection.accept().await {
                        tokio::spawn(member.clone().answer(number, request, reply));
                    }
                });
            }
        });
        (member, url)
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
            message = StatusResponse { header, leader: 1, ..Default::default() }.encode_to_vec();
        } else {
            sleep(READ_TAKES).await;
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
