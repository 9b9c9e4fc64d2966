//! The simulated transactions that lock, take ids and stage.

use std::time::Duration;

use pagefold_format::btree::Node;
use pagefold_format::tree::{BTree, KeyRange};
use pagefold_format::{Epoch, PageNo, Version};
use pagefold_protocol::rows::{
    Acquire, AllocationKind, Counter, GrantedLocks, IdRequest, LockMode, MaxRowid, Need, Needs,
    PredicateLock, Rows,
};
use pagefold_protocol::transaction::{
    AbortReason, AdvisoryLock, Answer, Changes, HeldLock, Position, Request, Route, SURELY_HELD, Snapshot,
    Want, WriterHints,
};
use pagefold_protocol::{At, Handle};
use tokio::time::sleep;

use super::client::{Client, EXACT_IDS, Form, LOOSE_IDS, Outcome, PAGES, Transaction, two_pages, writer};
use super::record::Hold;
use super::{NOW, millis};

/// The exclusive lock or a predicate lock, as its holder knows it.
struct Reservation {
    claim: HeldLock,
    /// What a new owner is told of a predicate lock.
    description: Option<PredicateLock>,
    /// When the last request was sent whose answer said that it was held.
    confirmed: Duration,
}

impl Client {
    /// Runs one transaction, of any kind.
    pub async fn take_turn(&mut self) {
        self.handle = Handle(fastrand::u32(Handle::LEAST_RANDOM..u32::MAX));
        self.gives_up_after = self.world.strikes(4).then(|| millis(0..80));
        match fastrand::u8(..16) {
            0..2 => self.lock_database().await,
            2..4 => self.lock_predicate().await,
            4..6 => self.lock_rows().await,
            6..8 => self.lock_pages().await,
            8..12 => self.take_id().await,
            12..14 => self.stage().await,
            _ => self.transact().await,
        };
        self.let_go();
        self.gives_up_after = None;
        self.tell(Request::End { blamed: None });
    }

    /// Runs one that takes no lock, or now and then one whose reservation closes the entry for all.
    pub async fn pass_or_reserve(&mut self) {
        self.handle = Handle(fastrand::u32(Handle::LEAST_RANDOM..u32::MAX));
        match fastrand::u8(..12) {
            0 => self.lock_database().await,
            1 => self.lock_predicate().await,
            _ => self.pass().await,
        };
        self.let_go();
        self.tell(Request::End { blamed: None });
    }

    /// Asks for each of two pages without a lock, and reads them as pages or as rows.
    async fn pass(&mut self) -> Option<()> {
        // The entry is known to be open only for a moment after a visit, and these few writers seldom make one.
        self.tell(Request::Renew);
        let (writer_hints, lookups, needs) = Default::default();
        let answer = self
            .take_snapshot(Request::BeginWriting { seen: Version(1), writer_hints, lookups, needs })
            .await?;
        let Answer::BegunWriting { snapshot, epoch, .. } = answer else { return self.lose(answer) };
        let (pages, form) = (two_pages(), if fastrand::bool() { Form::Rows } else { Form::Pages });
        let mut transaction = Transaction { snapshot, epoch, form, ..Transaction::default() };
        for page in pages {
            let keys = vec![Need { lock: None, ..need(page) }];
            let mut wanted = wanted(&transaction, Needs { keys, ..Needs::default() });
            if form == Form::Pages {
                wanted.ranges.clear();
                wanted.reads.extend(transaction.reads.iter().map(|(page, _)| page.0));
            }
            sleep(millis(0..60)).await;
            self.tell(Request::Renew);
            self.ask_for(&mut transaction, wanted).await?;
            self.read_into(&mut transaction, &[page]).await?;
        }
        self.finish(Transaction { writes: vec![pages[fastrand::usize(..2)]], ..transaction }).await
    }

    /// Takes the exclusive lock, at the start of a transaction or after a read.
    async fn lock_database(&mut self) -> Option<()> {
        let (mut transaction, pages, mut position) = (Transaction::default(), two_pages(), None);
        if fastrand::bool() {
            transaction = self.begin(At::Latest).await?;
            self.read_into(&mut transaction, &pages[..1]).await?;
            let (snapshot, reads) = (transaction.snapshot.version, [1, pages[0].0].into());
            position = Some(Position { snapshot, reads, ceiling: u32::MAX, losses: 0 });
        }
        let confirmed = NOW.get();
        let answer = self.take_snapshot(Request::Lock { seen: None, position, is_reclaimable: true }).await?;
        let Answer::Locked { snapshot, epoch, name, .. } = answer else { return self.lose(answer) };
        self.count("exclusive locks");
        self.move_to(&mut transaction, snapshot);
        let claim = HeldLock::Exclusive(name.expect("a reclaimable lock has a name"));
        let reservation = Reservation { claim, description: None, confirmed };
        self.note_hold(&transaction, &reservation);
        let unread = &pages[transaction.reads.len()..];
        self.read_into(&mut transaction, unread).await?;
        let form = [Form::Pages, Form::Rows, Form::Staged][fastrand::usize(..3)];
        let (writes, is_exclusive) = (pages.into(), fastrand::bool());
        self.finish_reserved(Transaction { epoch, writes, form, is_exclusive, ..transaction }, reservation)
            .await
    }

    async fn lock_predicate(&mut self) -> Option<()> {
        let (mut transaction, pages) = (self.begin(At::Latest).await?, two_pages());
        self.read_into(&mut transaction, &pages).await?;
        (transaction.writes, transaction.form) = (vec![pages[fastrand::usize(..2)]], Form::Rows);
        let wanted = PredicateLock {
            snapshot: transaction.snapshot.version,
            reads: [1].into(),
            rows: Rows { ranges: transaction.ranges(), ..Rows::default() },
            writes: vec![need(transaction.writes[0])],
        };
        let confirmed = NOW.get();
        let answer = self.step(Request::PredicateLock(wanted.clone().into())).await?;
        let Answer::PredicateLocked = answer else { return self.lose(answer) };
        self.count("predicate locks");
        let reservation = Reservation { claim: HeldLock::PREDICATE, description: Some(wanted), confirmed };
        self.note_hold(&transaction, &reservation);
        self.finish_reserved(transaction, reservation).await
    }

    /// Keeps a reservation for a while, and then commits or rolls back.
    async fn finish_reserved(
        &mut self,
        mut transaction: Transaction,
        mut reservation: Reservation,
    ) -> Option<()> {
        // Only a holder that is slow meets the faults, and only renewals keep its reservation for that long.
        let pauses = if self.world.strikes(12) { fastrand::u8(..50) } else { 1 };
        for pause in 0..pauses {
            sleep(millis(0..if pauses > 1 { 200 } else { 60 })).await;
            self.tell(Request::Renew);
            if pause % 4 == 3 {
                self.confirm(&transaction, &mut reservation).await;
            }
        }
        if fastrand::u8(..8) == 0 {
            return None;
        }
        let (mut must_convert, mut converted_in) =
            (reservation.description.is_some() && fastrand::u8(..6) == 0, None);
        loop {
            let is_held = self.confirm(&transaction, &mut reservation).await;
            if std::mem::take(&mut must_convert) {
                converted_in = Some(self.convert(&mut transaction).await?);
                continue;
            }
            self.let_go();
            let outcome = self.commit(&mut transaction).await;
            let is_sure = is_held && NOW.get() < reservation.confirmed + SURELY_HELD;
            // The attempt may have ended the reservation.
            reservation.confirmed = reservation.confirmed.min(NOW.get().saturating_sub(SURELY_HELD));
            match outcome {
                Outcome::Again => {}
                Outcome::Over => return Some(()),
                Outcome::Lost(reason) => {
                    // A predicate lock keeps conflicts away, but not limits. A new owner gives it back unconverted.
                    must_convert = reservation.description.is_some()
                        && converted_in
                            .map_or(reason == AbortReason::SnapshotTooOld, |epoch| epoch < transaction.epoch);
                    assert!(
                        must_convert || !is_sure,
                        "no silent loss: a holder's commit has lost for {reason:?}"
                    );
                    must_convert.then_some(())?;
                }
            }
        }
    }

    /// Makes a predicate lock keep all others out, so that its statement can commit as pages. Returns the owner's epoch.
    async fn convert(&mut self, transaction: &mut Transaction) -> Option<Epoch> {
        let answer = self.take_snapshot(Request::ConvertLock { seen: None }).await?;
        let Answer::Locked { snapshot, epoch, .. } = answer else { return self.lose(answer) };
        self.count("predicate locks converted");
        self.move_to(transaction, snapshot);
        (transaction.epoch, transaction.form, transaction.is_exclusive) = (epoch, Form::Pages, true);
        Some(epoch)
    }

    /// Asks whether it still has a reservation, which it reclaims if its link or the owner is new.
    async fn confirm(&mut self, transaction: &Transaction, reservation: &mut Reservation) -> bool {
        loop {
            let sent = NOW.get();
            if let HeldLock::Predicate { unconfirmed } = &mut reservation.claim {
                *unconfirmed = sent - reservation.confirmed;
            }
            match (self.step(Request::Reclaim(reservation.claim)).await, &reservation.description) {
                (Some(Answer::Reserved(true)), _) => {
                    reservation.confirmed = sent;
                    self.note_hold(transaction, reservation);
                    return true;
                }
                (Some(Answer::Reserved(false)), _) => {
                    assert!(
                        NOW.get() >= reservation.confirmed + SURELY_HELD,
                        "no silent loss: a reservation ended early"
                    );
                    self.count("reservations lost");
                    return false;
                }
                (Some(Answer::NotSaved(_)), Some(wanted)) => {
                    self.count("predicate locks described");
                    self.send(self.request(Request::PredicateLock(wanted.clone().into()))).await;
                    sleep(millis(0..100)).await;
                }
                (other, _) => panic!("{other:?}"),
            }
        }
    }

    fn note_hold(&self, transaction: &Transaction, reservation: &Reservation) {
        let pages = reservation
            .description
            .as_ref()
            .map(|_| transaction.reads.iter().map(|(page, _)| *page).collect());
        let (version, until) = (transaction.snapshot.version, reservation.confirmed + SURELY_HELD);
        self.note(|record| record.holds.push(Hold { client: self.number, version, pages, until }));
    }

    /// What it sends next may end its reservation.
    fn let_go(&self) {
        self.note(|record| {
            let own = record.holds.iter_mut().filter(|hold| hold.client == self.number);
            own.for_each(|hold| hold.until = hold.until.min(NOW.get()));
        });
    }

    /// Locks each of two rows before it reads it, in either order.
    async fn lock_rows(&mut self) -> Option<()> {
        let (mut transaction, mut pages) = (self.begin(At::Latest).await?, two_pages());
        fastrand::shuffle(&mut pages);
        for page in pages {
            self.acquire(&mut transaction, Needs { keys: vec![need(page)], ..Needs::default() }).await?;
            self.read_into(&mut transaction, &[page]).await?;
        }
        self.finish(Transaction { writes: pages.into(), form: Form::Rows, ..transaction }).await
    }

    /// The same with pages.
    async fn lock_pages(&mut self) -> Option<()> {
        let (mut transaction, pages) = (self.begin(At::Latest).await?, two_pages());
        for page in pages {
            let route = Route { page, tree: page, parent: None, is_last_child: true };
            let wanted = AdvisoryLock {
                want: Want::Page { route, is_cached: false },
                snapshot: transaction.snapshot.version,
                reads: transaction.reads.iter().map(|(page, _)| page.0).chain([1]).collect(),
                ceiling: u32::MAX,
                seen: None,
                class: pages[0],
                losses: 0,
            };
            let answer = self.step(Request::AdvisoryLock(wanted, Vec::new())).await?;
            let Answer::Granted { moved, page: Some(fetched), .. } = answer else { return self.lose(answer) };
            self.follow(&mut transaction, moved);
            self.note_read(transaction.snapshot.version, page, &fetched.content);
            transaction.reads.push((page, fetched.content));
        }
        self.finish(Transaction { writes: pages.into(), ..transaction }).await
    }

    /// Adds a row under an id that it asks for as it begins, or after a read.
    async fn take_id(&mut self) -> Option<()> {
        let (table, kind) = match fastrand::u8(..4) {
            0 => (LOOSE_IDS, AllocationKind::Loose),
            1 => (EXACT_IDS, AllocationKind::Certain),
            _ => (EXACT_IDS, AllocationKind::InOrder),
        };
        let counter = Counter { table, sequence: None };
        let needs = Needs {
            ids: vec![IdRequest { counter: counter.clone(), count: Some(1), kind }],
            ..Needs::default()
        };
        let (mut transaction, grant) = if fastrand::bool() {
            let (seen, writer_hints, needs) = (Version(1), WriterHints::default(), needs.into());
            let answer = self
                .take_snapshot(Request::BeginWriting { seen, writer_hints, lookups: Vec::new(), needs })
                .await?;
            let Answer::BegunWriting { snapshot, epoch, grant, .. } = answer else {
                return self.lose(answer);
            };
            (Transaction { snapshot, epoch, ..Transaction::default() }, grant)
        } else {
            let mut transaction = self.begin(At::Latest).await?;
            self.read_into(&mut transaction, &two_pages()[..1]).await?;
            let grant = self.acquire(&mut transaction, needs).await?;
            (transaction, grant)
        };
        let allocation = *grant.allocations.first()?;
        let (row, max_rowid) = ((table, allocation.max_rowid + 1), allocation.max_rowid);
        transaction.new_row = Some(match allocation.loose {
            Some(epoch) => {
                self.note(|record| record.loose_ids.push((epoch, row.1, allocation.last_id())));
                (row, MaxRowid::Loose(counter, allocation))
            }
            None => (row, MaxRowid::Exactly(counter, max_rowid)),
        });
        sleep(millis(0..100)).await;
        // Those who have the next ids have counted on this commit.
        if fastrand::u8(..4) == 0 {
            return None;
        }
        self.finish(Transaction { form: Form::Rows, ..transaction }).await
    }

    async fn stage(&mut self) -> Option<()> {
        let mut transaction = self.begin(At::Latest).await?;
        let first = fastrand::u32(2..PAGES - 1);
        let writes: Vec<_> = (first..first + 3).map(PageNo).collect();
        self.read_into(&mut transaction, &writes).await?;
        self.finish(Transaction { writes, form: Form::Staged, ..transaction }).await
    }

    async fn acquire(&mut self, transaction: &mut Transaction, needs: Needs) -> Option<GrantedLocks> {
        self.ask_for(transaction, wanted(transaction, needs)).await
    }

    async fn ask_for(&mut self, transaction: &mut Transaction, wanted: Acquire) -> Option<GrantedLocks> {
        let answer = self.step(Request::Acquire(wanted.into())).await?;
        let Answer::Acquired { moved, pages, grant } = answer else { return self.lose(answer) };
        self.follow(transaction, moved);
        let snapshot = transaction.snapshot.version;
        pages.iter().for_each(|(page, fetched)| self.note_read(snapshot, *page, &fetched.content));
        grant.waited_in.inspect(|_| self.count("waits for rows"));
        Some(grant)
    }

    fn follow(&self, transaction: &mut Transaction, moved: Option<(Snapshot, Changes)>) {
        if let Some((snapshot, _)) = moved {
            self.count("snapshots moved");
            self.move_to(transaction, snapshot);
        }
    }

    /// All that it has read must be the same in its new snapshot.
    fn move_to(&self, transaction: &mut Transaction, snapshot: Snapshot) {
        assert!(snapshot.version >= transaction.snapshot.version, "one version: a snapshot has moved back");
        transaction.snapshot = snapshot;
        transaction.reads.iter().for_each(|(page, content)| self.note_read(snapshot.version, *page, content));
    }

    fn lose<T>(&self, answer: Answer) -> Option<T> {
        let Answer::Lost(reason) = answer else { panic!("{answer:?}") };
        self.count(if reason == AbortReason::NoTurn { "turns given up" } else { "turns lost" });
        None
    }

    async fn finish(&mut self, mut transaction: Transaction) -> Option<()> {
        while self.commit(&mut transaction).await == Outcome::Again {}
        Some(())
    }

    /// Lists the rows that have been added to the tables of ids.
    pub async fn read_ids_back(&mut self, head: Version) {
        let mut unread = vec![(EXACT_IDS, EXACT_IDS), (LOOSE_IDS, LOOSE_IDS)];
        while let Some((table, number)) = unread.pop() {
            let page = self.read(head, number).await.unwrap();
            let node = Node::guess(number, &page);
            unread.extend(node.children().map(|child| (table, child)));
            for index in (0..node.cell_count()).filter(|_| !node.is_interior()) {
                let (rowid, cell) = (node.row(index).unwrap().rowid.unwrap(), node.body(index).unwrap());
                let earlier = (rowid > 1)
                    .then(|| self.note(|record| record.inserted.insert((table, rowid), writer(cell))));
                assert!(earlier.flatten().is_none(), "unique ids: table {table} has {rowid} twice");
            }
        }
    }
}

/// The request of a transaction that has read its pages as rows.
fn wanted(transaction: &Transaction, needs: Needs) -> Acquire {
    Acquire {
        needs,
        snapshot: transaction.snapshot.version,
        seen: None,
        reads: [1].into(),
        ranges: transaction.ranges(),
        changed: Vec::new(),
        ceiling: u32::MAX,
        losses: 0,
    }
}

/// The one row of a page, with a lock.
fn need(page: PageNo) -> Need {
    Need {
        tree: BTree::table(page),
        range: KeyRange::rowid(1),
        lock: Some(LockMode::Exclusive.into()),
        leads_to: None,
    }
}
