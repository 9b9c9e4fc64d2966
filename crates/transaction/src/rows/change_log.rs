//! A transaction's changes, statement by statement, beside what SQLite's journal holds for each statement.
//!
//! Nothing has to tell us of savepoints. `ROLLBACK TO` plays the journal back through the file: for each page that has
//! been written since the savepoint, SQLite writes the content that it had then. Say that three statements have
//! written page 5, page 5 and page 9. If the file is now given page 5 as the second found it and page 9 as the third
//! did, then those two have been undone. A playback that fits no statement is never guessed at. Nor is one
//! that fits two with a change between them: equal pages need not be equal rows, once a snapshot has moved or a mark
//! has been made, and changes that cancel out in the snapshot need not in the newest version.

use foldhash::HashMap;
use pagefold_bytecode::Read;
use pagefold_format::tree::{Action, Change, Projection};
use pagefold_format::{Page, PageNo, PageSet};

/// Each page that a statement has written, with the content that SQLite had been given. A new page had none.
pub type BeforeImages = Vec<(PageNo, Option<Page>)>;

/// The pages that SQLite has written without reading them, and that may be those of its journal.
pub type Playback = HashMap<PageNo, Page>;

#[derive(Default)]
pub struct ChangeLog {
    changes: Vec<Change>,
    /// Statements that have been undone stay, since their pages stay in the journal.
    statements: Vec<Entry>,
    /// The pages of which they have an image with content, and how many such images there are.
    journaled: PageSet,
    image_count: usize,
}

struct Entry {
    /// How many of the changes came before it.
    start: usize,
    images: BeforeImages,
    /// The generation of the transaction's pages that its images are part of.
    generation: u32,
    has_freed: bool,
    /// False once a rollback has gone back beyond its start, and so has dropped any savepoint there.
    may_follow_savepoint: bool,
}

/// What a playback has turned out to undo.
#[derive(Debug, PartialEq, Eq)]
pub struct Undo {
    /// The oldest generation that its pages may be from.
    pub generation: u32,
    /// The new pages that SQLite has dropped.
    pub dropped: Vec<PageNo>,
    /// Whether it is known which changes were undone. If not, the list is as it was, and must not be used again.
    pub is_certain: bool,
}

impl ChangeLog {
    pub fn changes(&self) -> &[Change] {
        &self.changes
    }

    /// What must hold of the snapshot for a read that has seen these changes. A guard of a column that they have added to
    /// says nothing of the snapshot's value, so it takes that value.
    pub fn as_read_of_snapshot(&self, read: &Read) -> Read {
        let mut read = read.clone();
        let Read { tree, range, projection: Projection::Columns(columns), .. } = &mut read else {
            return read;
        };
        for change in self.changes.iter().filter(|change| change.tree == *tree) {
            if let Action::Merge(merge) = change.action
                && tree.order.overlap(&change.key(), range)
            {
                columns.replace_guards(merge.added);
            }
        }
        read
    }

    /// How many statements have written a page.
    pub fn statement_count(&self) -> usize {
        self.statements.len()
    }

    /// How many pages it keeps in memory.
    pub fn image_count(&self) -> usize {
        self.image_count
    }

    /// Whether SQLite's free list may name a page, which a later snapshot might be using.
    pub fn has_freed(&self) -> bool {
        self.statements.iter().any(|statement| statement.has_freed)
    }

    /// Adds a statement that has written pages.
    pub fn push(&mut self, changes: Vec<Change>, images: BeforeImages, generation: u32, has_freed: bool) {
        assert!(self.statements.last().is_none_or(|last| last.generation <= generation));
        for (number, _) in images.iter().filter(|(_, image)| image.is_some()) {
            self.journaled.insert(number.0);
            self.image_count += 1;
        }
        self.statements.push(Entry {
            start: self.changes.len(),
            images,
            generation,
            has_freed,
            may_follow_savepoint: true,
        });
        self.changes.extend(changes);
    }

    /// The oldest generation from which the journal holds this content of a page, if it holds it at all.
    pub fn generation_of(&self, number: PageNo, content: &Page) -> Option<u32> {
        if !self.journaled.contains(number.0) {
            return None;
        }
        let is_it =
            |(other, image): &(PageNo, Option<Page>)| *other == number && image.as_ref() == Some(content);
        self.statements.iter().find(|statement| statement.images.iter().any(is_it)).map(|it| it.generation)
    }

    /// Drops the changes that a playback has undone. `None` if it fits no statement.
    pub fn undo(&mut self, playback: &Playback) -> Option<Undo> {
        let (mut journal, mut fits) = (HashMap::default(), Vec::new());
        for (place, statement) in self.statements.iter().enumerate().rev() {
            journal.extend(statement.images.iter().map(|(number, image)| (*number, image.as_ref())));
            let is_played = |(number, image): (&PageNo, &Option<&Page>)| playback.get(number) == *image;
            if statement.may_follow_savepoint
                && journal.values().flatten().count() == playback.len()
                && journal.iter().all(is_played)
            {
                let dropped = journal.iter().filter(|(_, image)| image.is_none()).map(|(number, _)| *number);
                fits.push((place, dropped.collect()));
            }
        }
        let earliest = &self.statements[fits.last()?.0];
        let (place, dropped) = fits.swap_remove(0);
        let (latest, generation) = (&self.statements[place], earliest.generation);
        if earliest.start != latest.start {
            return Some(Undo { generation, dropped: Vec::new(), is_certain: false });
        }
        self.changes.truncate(latest.start);
        for undone in &mut self.statements[place..] {
            (undone.start, undone.has_freed) = (self.changes.len(), false);
        }
        self.statements[place + 1..].iter_mut().for_each(|undone| undone.may_follow_savepoint = false);
        Some(Undo { generation, dropped, is_certain: true })
    }

    /// For tests of the commit's check.
    pub fn lose_last_change(&mut self) {
        if self.statements.last().is_some_and(|last| last.start < self.changes.len()) {
            self.changes.pop();
        }
    }
}

#[cfg(test)]
mod tests {
    use pagefold_format::tree::{Action, BTree};

    use super::*;

    /// Adds a statement that changes the row whose id is its place, and finds pages that are all of one byte.
    fn push(log: &mut ChangeLog, generation: u32, images: &[(u32, Option<u8>)]) {
        let (tree, rowid) = (BTree::table(PageNo(2)), log.statement_count() as i64);
        let change = Change { tree, action: Action::Update, rowid, record: Page::new() };
        let images =
            images.iter().map(|(number, byte)| (PageNo(*number), byte.map(|byte| vec![byte].into())));
        log.push(vec![change], images.collect(), generation, false);
    }

    fn play(log: &mut ChangeLog, pages: &[(u32, u8)]) -> Option<(Vec<i64>, Undo)> {
        let undo =
            log.undo(&pages.iter().map(|(number, byte)| (PageNo(*number), vec![*byte].into())).collect())?;
        Some((log.changes().iter().map(|change| change.rowid).collect(), undo))
    }

    fn three_statements() -> ChangeLog {
        let mut log = ChangeLog::default();
        push(&mut log, 0, &[(5, Some(1))]);
        push(&mut log, 0, &[(5, Some(2)), (70, None)]);
        push(&mut log, 1, &[(9, Some(3)), (70, Some(4))]);
        log
    }

    #[test]
    fn a_playback_says_which_statements_it_undoes() {
        let undo = Undo { generation: 0, dropped: vec![PageNo(70)], is_certain: true };
        assert_eq!(play(&mut three_statements(), &[(5, 2), (9, 3)]), Some((vec![0], undo)));
        let undo = Undo { generation: 1, dropped: Vec::new(), is_certain: true };
        assert_eq!(play(&mut three_statements(), &[(9, 3), (70, 4)]), Some((vec![0, 1], undo)));
    }

    #[test]
    fn a_playback_with_a_page_too_many_or_too_few_or_of_other_content_undoes_nothing() {
        for pages in [&[(5, 2)][..], &[(5, 2), (9, 3), (6, 1)], &[(5, 7), (9, 3)], &[(5, 2), (9, 3), (70, 4)]]
        {
            let mut log = three_statements();
            assert_eq!((play(&mut log, pages), log.changes().len()), (None, 3), "{pages:?}");
        }
    }

    #[test]
    fn a_second_rollback_to_a_savepoint_plays_the_pages_of_the_first_again() {
        let mut log = three_statements();
        play(&mut log, &[(5, 2), (9, 3)]).unwrap();
        push(&mut log, 2, &[(6, Some(8))]);
        assert_eq!(play(&mut log, &[(5, 2), (9, 3), (6, 8)]).unwrap().0, [0]);
    }

    #[test]
    fn no_rollback_goes_back_to_the_middle_of_what_another_has_undone() {
        let mut log = ChangeLog::default();
        [1, 2, 1].into_iter().for_each(|found| push(&mut log, 0, &[(5, Some(found))]));
        assert_eq!(play(&mut log, &[(5, 2)]).unwrap().0, [0]);
        assert_eq!(play(&mut log, &[(5, 1)]).unwrap().0, []);
    }

    #[test]
    fn a_page_that_two_statements_found_the_same_does_not_say_which_is_meant() {
        for later_generation in [0, 1] {
            let mut log = ChangeLog::default();
            push(&mut log, 0, &[(5, Some(1))]);
            push(&mut log, later_generation, &[(5, Some(1))]);
            let undo = Undo { generation: 0, dropped: Vec::new(), is_certain: false };
            assert_eq!(play(&mut log, &[(5, 1)]), Some((vec![0, 1], undo)));
        }
    }
}
