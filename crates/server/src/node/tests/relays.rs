//! A relay whose trunk is in memory.

use pagefold_protocol::identity::Comparison;
use pagefold_protocol::transaction::Snapshot;

use super::*;
use crate::relay::RelayState;
use crate::simulation::trunks::{be_owners_end, messages};

/// The server that trunks lead to, if any does.
type Target = Arc<Mutex<Option<Arc<Node>>>>;

async fn relay(stores: &Arc<Stores>, database: DatabaseId, target: Target) -> Arc<Node> {
    start_relaying(start_on(stores, "relay").await, database, target)
}

pub(super) fn start_relaying(node: Arc<Node>, database: DatabaseId, target: Target) -> Arc<Node> {
    _ = node.relays.dial.set(Box::new(move |_, _| {
        let ((up, ups), (down, downs)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        target.lock().clone().map(|owner| tokio::spawn(be_owners_end(owner, ups, down)));
        Box::pin(async { Ok((Arc::new(up) as _, messages(downs))) })
    }));
    let relay = node.clone();
    tokio::spawn(async move { relay.relays.serve(&relay, database).await });
    node
}

pub(super) async fn until(node: &Node, database: DatabaseId, state: RelayState) {
    let wait = async {
        while node.relays.state(database) != Some(state) {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(60), wait).await.expect("the relay did not get there");
}

async fn ask(client: &mut Client, request: Request) -> Response {
    client.send(request);
    client.receive().await
}

async fn begin(client: &mut Client, database: DatabaseId) -> Result<Snapshot, Refusal> {
    let step = Step::Begin { at: At::Latest, seen: None, writer_hints: None, lookups: Vec::new() };
    match ask(client, Request::Transaction(database, Handle(0), step)).await? {
        Answer::Transaction(begun) => Ok(begun.snapshot().unwrap()),
        other => panic!("{other:?}"),
    }
}

async fn last_byte(client: &mut Client, database: DatabaseId, snapshot: Snapshot) -> Result<u8, Refusal> {
    let step = Step::Fetch { snapshot: snapshot.version, page: PageNo::FIRST };
    match ask(client, Request::Transaction(database, Handle(0), step)).await? {
        Answer::Transaction(transaction::Answer::Page(Some(page))) => Ok(page.content[4095]),
        other => panic!("{other:?}"),
    }
}

/// Makes version 2, in which the only page ends with this byte.
async fn write(node: &Arc<Node>, database: DatabaseId, byte: u8) {
    let mut page = [1; 4096];
    page[4095] = byte;
    let (epoch, writes) = (
        node.owner(database).unwrap().history().epoch(),
        vec![(PageNo::FIRST, Delta::between(&[1; 4096], &page))],
    );
    Client::connect(node, Arc::default()).commit(database, Commit { epoch, writes, ..resize(1, 1) }).await;
}

#[tokio::test(start_paused = true)]
async fn a_relay_shows_no_page_of_another_history_once_the_commit_store_has_gone_back() {
    let stores = Stores::new();
    let first = start_on(&stores, "first").await;
    let database = Client::connect(&first, Arc::default()).create("shop").await;
    let (keys, target) = (Bytes::from("db/")..Bytes::from("db0"), Target::new(Some(first.clone()).into()));
    let copy = stores.commits.scan(keys.clone(), usize::MAX).await.unwrap();
    let relay = relay(&stores, database, target.clone()).await;
    until(&relay, database, RelayState::Serving).await;
    write(&first, database, 2).await;

    let mut client = Client::connect(&relay, Arc::default());
    assert_eq!(begin(&mut client, database).await, Err(Refusal::NotOwner));
    ask(&mut client, Request::CompareVia(database, Vec::new())).await.unwrap();
    let old = begin(&mut client, database).await.unwrap();

    // With no owner it begins nothing, and still serves what is open.
    let owner = first.owner(database).unwrap();
    *target.lock() = None;
    owner.stop();
    until(&relay, database, RelayState::Detached).await;
    assert_eq!(begin(&mut client, database).await, Err(Refusal::Detached));
    assert_eq!(last_byte(&mut client, database, old).await, Ok(2));

    let second = start_on(&stores, "second").await;
    let puts = copy.into_iter().map(|(key, value)| Op::Put(key, value)).collect();
    for ops in [vec![Op::Delete(keys)], puts] {
        stores.commits.write(vec![Write { guards: Vec::new(), ops }]).await.unwrap();
    }
    let vacant = owner.ownership().with(OwnershipState::Vacant { successor: Some("second".into()) });
    OwnershipRecord::key(&second.members.home, database).set(Some(&vacant)).await.unwrap();
    second.route(database, Vec::new(), true, Access::Admin).await.unwrap();
    write(&second, database, 3).await;
    second.owner(database).unwrap().history().fold().await.unwrap();
    sleep(Duration::from_secs(2)).await;
    assert_ne!(last_byte(&mut client, database, old).await, Ok(3));

    *target.lock() = Some(second.clone());
    until(&relay, database, RelayState::Serving).await;
    let compared = ask(&mut client, Request::CompareVia(database, vec![old])).await;
    assert!(matches!(compared, Ok(Answer::ComparedBy(Comparison::Diverged(_), _))), "{compared:?}");
    assert_eq!(last_byte(&mut client, database, old).await, Err(Refusal::NotOwner));
    ask(&mut client, Request::CompareVia(database, Vec::new())).await.unwrap();
    let new = begin(&mut client, database).await.unwrap();
    assert_eq!(last_byte(&mut client, database, new).await, Ok(3));
}

#[tokio::test(start_paused = true)]
async fn a_lock_whose_grant_a_relay_will_never_pass_on_is_given_back() {
    let stores = Stores::new();
    let first = start_on(&stores, "first").await;
    let database = Client::connect(&first, Arc::default()).create("shop").await;
    let relay = relay(&stores, database, Target::new(Some(first.clone()).into())).await;
    until(&relay, database, RelayState::Serving).await;
    let lock = || {
        Request::Transaction(
            database,
            Handle(7),
            Step::Lock { seen: None, position: None, is_reclaimable: false },
        )
    };
    for is_relay_ending in [false, true] {
        let mut client = Client::connect(&relay, Arc::default());
        ask(&mut client, Request::CompareVia(database, Vec::new())).await.unwrap();
        sleep(Duration::from_millis(10)).await;
        client.send(lock());
        if is_relay_ending {
            relay.relays.halt();
        } else {
            client.session.expel();
        }
        assert_eq!(client.receive().await.err(), Some(Refusal::Abandoned));
        sleep(Duration::from_millis(10)).await;
        assert!(!first.owner(database).unwrap().status().has_holders());
    }
}
