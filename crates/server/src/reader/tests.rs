//! A reader on a server that does not own the database.

use pagefold_format::{DatabaseId, Delta, Page, PageNo, Shape};
use pagefold_history::{Archive, Change, Follower, History, Options, Record};
use pagefold_protocol::transaction::Answer;
use pagefold_store::{CommitStore, Memory, Objects};

use super::*;

const ID: DatabaseId = DatabaseId(7);

/// Vouches for a head for as long as it is the owner's.
pub struct AskingTheOwner(pub Arc<History>, pub Arc<Versions>);

impl Authority for AskingTheOwner {
    fn epoch(&self) -> Epoch {
        self.0.epoch()
    }

    fn confirm(&self) -> Result<(), Refusal> {
        if self.0.head() == self.1.head() { Ok(()) } else { Err(Refusal::NotOwner) }
    }

    fn check_settled(&self) -> Result<(), Refusal> {
        Ok(())
    }

    fn check_present(&self) -> Result<(), Refusal> {
        Ok(())
    }

    fn note_deposed(&self) {}

    fn locate(&self, _: At) -> BoxFuture<'_, Result<Commit, Refusal>> {
        Box::pin(async { Err(Refusal::NotOwner) })
    }
}

/// Makes the file one page that is filled with a byte.
async fn fill(history: &History, store: &Memory, byte: u8) {
    let (version, page) = (history.head().version.next(), Page::from(vec![byte; 4096]));
    let shape = Shape { page_count: 1, ..Shape::default() };
    let commit = Commit { version, time: history.times().stamp(version), shape, ..Commit::default() };
    let changes = vec![(PageNo::FIRST, Change::Image(Delta::image(&page)))];
    let record = Record { commit, changes, staged: None, author: Default::default() };
    let write = history.log_write(std::slice::from_ref(&record));
    assert_eq!(store.write(vec![write]).await.unwrap(), [true]);
    history.append(record, vec![(PageNo::FIRST, page)]);
}

async fn first_byte(reader: &Reader, snapshot: u64) -> Result<u8, Refusal> {
    match reader.fetch(Version(snapshot), PageNo::FIRST).await? {
        Answer::Page(Some(page)) => Ok(page.content[0]),
        other => panic!("{other:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_serves_snapshots_and_pages_that_its_authority_vouches_for() {
    let (store, packs) = (Arc::<Memory>::default(), Arc::new(Objects::memory()));
    let [here, there] = [(); 2].map(|()| {
        let store = store.clone();
        Archive::new(Arc::new(move |_| store.clone()), packs.clone(), Options::default())
    });
    let history = there.take_over(ID, None).await.unwrap();
    fill(&history, &store, 1).await;
    history.fold().await.unwrap();
    let mut follower = Follower::new(&here, ID);
    follower.step().await.unwrap();
    let versions = follower.versions().unwrap().clone();
    let reader = Reader::new(versions.clone(), AskingTheOwner(history.clone(), versions));
    assert_eq!(first_byte(&reader, 1).await, Ok(1));

    fill(&history, &store, 2).await;
    assert_eq!(reader.begin(None, None, Vec::new()).await.err(), Some(Refusal::NotOwner));
    assert_eq!((first_byte(&reader, 1).await, first_byte(&reader, 2).await), (Ok(1), Err(behind())));

    follower.step().await.unwrap();
    let begun = reader.begin(Some(Version(1)), None, Vec::new()).await;
    let Ok(Answer::Begun { snapshot, changes, .. }) = begun else { panic!("{begun:?}") };
    assert_eq!((snapshot.version, changes.pages), (Version(2), vec![PageNo::FIRST]));
    assert_eq!((first_byte(&reader, 1).await, first_byte(&reader, 2).await), (Ok(1), Ok(2)));
}
