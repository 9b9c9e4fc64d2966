//! The owner's end of a trunk, with the test in the relay's place.

use pagefold_access::{Grant, SigningKey};
use pagefold_history::{Follower, Pushed};
use pagefold_protocol::Token;
use pagefold_protocol::trunk::{self, Ask, ClientNo, Decision, Down, Up};

use super::relays::{start_relaying, until};
use super::*;
use crate::relay::RelayState;
use crate::trunk::OwnerEnd;

const CLIENT: ClientNo = ClientNo(7);

/// Keeps what is sent down a trunk, with the owner's head at the moment at which it left.
struct Recorder(Arc<Owner>, Mutex<Vec<(Down, Version)>>);

impl Peer for Recorder {
    fn send(&self, frames: &[u8]) {
        let (mut decoder, head) = (Decoder::greeted(), self.0.history().head().version);
        decoder.extend(frames);
        self.1.lock().extend(std::iter::from_fn(|| decoder.frame().unwrap()).map(|it| (it.message, head)));
    }
}

struct Relay {
    end: OwnerEnd,
    wire: Arc<Recorder>,
    pushed: Pushed,
    database: DatabaseId,
}

impl Relay {
    async fn attach(node: &Arc<Node>, database: DatabaseId, name: &str, security: Security) -> Self {
        let wire = Arc::new(Recorder(node.owner(database).unwrap(), Mutex::default()));
        let end = OwnerEnd::attach(node, Arc::default(), security, (database, name.into()), wire.clone());
        let Down::Attached(attachment) = wire.1.lock().remove(0).0 else { panic!("it was refused") };
        let head = (attachment.head.version, attachment.head.time);
        let pushed = Follower::new(&node.archive, database).feed().attach(head).await.unwrap();
        Self { end: end.unwrap(), wire, pushed, database }
    }

    fn send(&mut self, message: Up) {
        self.end.handle([Frame { id: 0, length: 0, message }]);
    }

    fn open(&mut self, token: Option<Token>) {
        self.send(Up::Open { client: CLIENT, version: ProtocolVersion::CURRENT, process: None, token });
    }

    fn pass(&mut self, step: Step) {
        let request = Request::Transaction(self.database, Handle(0), step);
        self.send(Up::Request { client: CLIENT, id: 1, request, precheck: None });
    }

    /// Applies all that has come down, and returns the last message of another kind.
    async fn hear(&mut self) -> Option<Down> {
        self.end.trunk().flush();
        let (messages, mut last) = (std::mem::take(&mut *self.wire.1.lock()), None);
        for (message, owners_head) in messages {
            match message {
                Down::Log(value) => self.pushed.append(&value, |_, _| ()).await.unwrap(),
                Down::Manifest(stored) => self.pushed.adopt_manifest(stored).await.unwrap(),
                other => last = Some(other),
            }
            assert!(self.head() <= owners_head, "a relay is never ahead of its owner");
        }
        last
    }

    async fn answer(&mut self) -> Response {
        loop {
            match self.hear().await {
                Some(Down::Answers(CLIENT, frames)) => {
                    break trunk::responses(&frames).last().unwrap().unwrap().1;
                }
                None => sleep(Duration::from_millis(1)).await,
                other => panic!("{other:?}"),
            }
        }
    }

    fn head(&self) -> Version {
        self.pushed.versions().head().version
    }
}

fn begin_writing() -> Step {
    Step::Begin { at: At::Latest, seen: None, writer_hints: Some(Default::default()), lookups: Vec::new() }
}

#[tokio::test(start_paused = true)]
async fn a_vouch_and_a_decision_find_a_relay_with_every_acknowledged_commit() {
    let (node, database) = start_with_database().await;
    let mut direct = Client::connect(&node, Arc::default());
    let mut first = Relay::attach(&node, database, "first", Security::default()).await;
    let mut second = Relay::attach(&node, database, "second", Security::default()).await;
    first.open(None);
    for snapshot in 1..20 {
        let (commit, made) = (resize(snapshot, snapshot as u32 + 1), Version(snapshot + 1));
        if snapshot % 2 == 0 {
            direct.commit(database, commit).await;
            first.pass(begin_writing());
            assert!(matches!(first.hear().await, Some(Down::Decided(CLIENT, 1, Decision::Begin(_)))));
        } else {
            first.pass(Step::Commit(Commit { seen: Some(Version(1)), ..commit }));
            let Ok(Answer::Transaction(transaction::Answer::Saved { changes, .. })) = first.answer().await
            else {
                panic!("it was not saved")
            };
            assert_eq!((changes.from, changes.to), (None, made));
        }
        assert_eq!(first.head(), made);
        if snapshot % 5 == 0 {
            node.owner(database).unwrap().history().fold().await.unwrap();
        }
        second.send(Up::Ask(Ask::default()));
        let Some(Down::Vouch(Ok(vouch))) = second.hear().await else { panic!("it did not vouch") };
        assert_eq!((vouch.head, second.head()), (made, made));
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_leaves_while_a_push_is_ahead_of_the_owners_head() {
    let (node, database) = start_with_database().await;
    let owner = node.owner(database).unwrap();
    let mut relay = Relay::attach(&node, database, "relay", Security::default()).await;
    let commit = pagefold_history::Commit { version: Version(2), ..owner.history().head() };
    let record =
        pagefold_history::Record { commit, changes: Vec::new(), staged: None, author: Default::default() };
    let held = owner.trunks.push(&owner.history().log_write(std::slice::from_ref(&record)), commit);
    relay.send(Up::Ask(Ask::default()));
    assert!(relay.hear().await.is_none() && relay.head() == Version(1));
    owner.history().append(record, Vec::new());
    drop(held);
    assert!(matches!(relay.hear().await, Some(Down::Vouch(Ok(_)))) && relay.head() == Version(2));
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_stops_vouches_no_more() {
    let (node, database) = start_with_database().await;
    let mut relay = Relay::attach(&node, database, "relay", Security::default()).await;
    let owner = node.owner(database).unwrap();
    relay.send(Up::Serving);
    assert_eq!(owner.trunks.relays(), ["relay"]);
    owner.stop();
    relay.send(Up::Ask(Ask::default()));
    assert!(matches!(relay.hear().await, Some(Down::Detached(Refusal::NotOwner))));
    assert!(owner.trunks.relays().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_deposed_owner_that_has_become_a_relay_passes_nothing_on_for_its_own_relays() {
    let stores = Stores::new();
    let first = start_on(&stores, "first").await;
    let database = Client::connect(&first, Arc::default()).create("shop").await;
    let second = start_on(&stores, "second").await;
    let mut relay = Relay::attach(&first, database, "relay", Security::default()).await;
    let owner = first.owner(database).unwrap();
    first.members.home.leases.abandon();
    let vacant = owner.ownership().with(OwnershipState::Vacant { successor: Some("second".into()) });
    OwnershipRecord::key(&second.members.home, database).set(Some(&vacant)).await.unwrap();
    second.route(database, Vec::new(), true, Access::Admin).await.unwrap();
    until(&start_relaying(first, database, Arc::new(Some(second).into())), database, RelayState::Serving)
        .await;

    assert!(!owner.is_stopped(), "its trunks have ended");
    relay.open(None);
    let request = Request::CompareVia(database, Vec::new());
    relay.send(Up::Request { client: CLIENT, id: 1, request, precheck: None });
    let answer = relay.answer().await;
    assert!(matches!(answer, Err(Refusal::NotOwner | Refusal::Detached)), "{answer:?}");
}

#[tokio::test(start_paused = true)]
async fn an_owner_checks_a_relayed_token_again() {
    let (node, database) = start_with_database().await;
    let key = SigningKey::generate().unwrap();
    let (trust, keyring) = watch::channel(key.public().to_string().parse().unwrap());
    let security = Security { keyring: Some(keyring), ..Security::default() };
    let mut relay = Relay::attach(&node, database, "relay", security).await;
    let token = |scope: &str, access| {
        let (subject, quota) = Default::default();
        Some(Token(key.sign(&Grant {
            databases: Scope(scope.into()),
            access,
            expires: u64::MAX,
            subject,
            quota,
        })))
    };
    for token in [None, token("shop", Access::Read), token("other", Access::Write)] {
        relay.open(token);
        relay.pass(Step::Commit(resize(1, 2)));
        assert!(matches!(relay.answer().await, Err(Refusal::Denied(_))));
    }
    relay.open(token("shop", Access::Write));
    relay.pass(Step::Commit(resize(1, 2)));
    relay.answer().await.unwrap();
    trust.send(Default::default()).unwrap();
    relay.end.tick();
    assert!(matches!(relay.hear().await, Some(Down::Expelled(CLIENT))));
}
