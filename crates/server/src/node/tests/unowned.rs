//! A server that answers reads of a database that another owns.

use pagefold_history::Follower;

use super::*;
use crate::reader::Reader;
use crate::reader::tests::AskingTheOwner;
use crate::served::Served;

async fn ask(client: &mut Client, database: DatabaseId, step: Step) -> Result<transaction::Answer, Refusal> {
    client.send(Request::Transaction(database, Handle(0), step));
    let Answer::Transaction(answer) = client.receive().await? else { panic!("it is no step's answer") };
    Ok(answer)
}

#[tokio::test(start_paused = true)]
async fn a_session_reads_through_a_server_with_no_owner_and_writes_only_through_the_owner() {
    let stores = Stores::new();
    let first = start_on(&stores, "first").await;
    let mut writer = Client::connect(&first, Arc::default());
    let database = writer.create("shop").await;
    let owner = first.owner(database).unwrap();
    owner.history().fold().await.unwrap();

    let second = start_on(&stores, "second").await;
    let mut client = Client::connect(&second, Arc::default());
    let fetch = |version| Step::Fetch { snapshot: Version(version), page: PageNo::FIRST };
    let begin = |writer_hints| Step::Begin { at: At::Latest, seen: None, writer_hints, lookups: Vec::new() };
    assert_eq!(ask(&mut client, database, fetch(1)).await.err(), Some(Refusal::NotOwner));

    let mut follower = Follower::new(&second.archive, database);
    follower.step().await.unwrap();
    let versions = follower.versions().unwrap().clone();
    let reader = Reader::new(versions.clone(), AskingTheOwner(owner.history().clone(), versions));
    let served = Served::new(owner.served.listing.clone(), Vec::new(), reader);
    second.unowned.install(served.clone(), &second.owners.backlog);

    let begun = ask(&mut client, database, begin(None)).await.unwrap();
    assert_eq!(begun.snapshot().unwrap().version, Version(1));
    let Ok(transaction::Answer::Page(Some(page))) = ask(&mut client, database, fetch(1)).await else {
        panic!()
    };
    assert_eq!(page.content[..], [1; 4096]);
    assert!(served.traffic.answer_bytes.load(Relaxed) > 4096);

    let caller = crate::caller::Caller { peer: crate::caller::PeerId(0), handle: Handle(0) };
    client.send(Request::Pin(database, Handle(0), Version(1)));
    assert!(matches!(client.receive().await, Ok(Answer::Done)) && served.reader.has_pinned(caller));
    client.send(Request::Transaction(database, Handle(0), Step::End { blamed: None }));
    _ = client.receive().await;
    assert!(!served.reader.has_pinned(caller));

    for step in [begin(Some(Default::default())), Step::Commit(resize(1, 1))] {
        assert_eq!(ask(&mut client, database, step).await.err(), Some(Refusal::NotOwner));
    }

    // Its authority no longer vouches for its head, until it has caught up.
    writer.commit(database, resize(1, 2)).await;
    assert_eq!(ask(&mut client, database, begin(None)).await.err(), Some(Refusal::NotOwner));
    follower.step().await.unwrap();
    let begun = ask(&mut client, database, begin(None)).await.unwrap();
    assert_eq!(begun.snapshot().unwrap().version, Version(2));

    served.reader.stop();
    assert_eq!(ask(&mut client, database, fetch(1)).await.err(), Some(Refusal::NotOwner));
    assert_eq!(second.owners.count(), 0);
}
