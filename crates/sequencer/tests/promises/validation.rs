//! Each rule in a case of its own, among them those that SQLite reaches too rarely for the serial replay.

use pagefold_format::{Page, PageNo, Version};
use pagefold_protocol::transaction::AbortReason;
use pagefold_sequencer::{Effects, Past, Proposal, Rejection, Validator, WriterId};

use crate::world::{Versions, interior, leaf};

const ANYONE: WriterId = WriterId { link: 0, handle: 0 };
const ROOT: u32 = 2;
/// The leaf of another tree.
const ELSEWHERE: u32 = 7;
/// Where a concurrent writer puts its first new page.
const NEW: u32 = 100;

struct World {
    past: Versions,
    validator: Validator,
}

impl World {
    fn new() -> Self {
        Self::with(interior("3 d 4 h 5 m 6"), ELSEWHERE)
    }

    fn with(root: Page, page_count: u32) -> Self {
        let (past, validator) =
            Versions::new([root].into_iter().chain(["a c", "e g", "j", "p", "z"].map(leaf)), page_count);
        Self { past, validator }
    }

    /// A transaction that began at version 0.
    fn early(&self, reads: &[u32], writes: &[(u32, Page)]) -> Proposal {
        self.past.propose(Version(0), reads, writes)
    }

    fn commit(&mut self, proposal: Proposal) -> Result<Effects, Rejection> {
        let effects = self.validator.commit(ANYONE, proposal, &self.past)?;
        self.past.append(&effects);
        self.validator.mark_saved(effects.version);
        Ok(effects)
    }

    /// Commits on top of the newest version.
    fn write(&mut self, writes: &[(u32, Page)]) {
        self.commit(self.past.propose(self.validator.head(), &[], writes)).unwrap();
    }

    /// Splits leaf 3, and so makes page 8.
    fn split_first(&mut self) {
        self.write(&[(ROOT, interior("3 b 100 d 4 h 5 m 6")), (3, leaf("a")), (NEW, leaf("c"))]);
    }

    fn early_split_of_last(&self) -> Proposal {
        self.early(&[], &[(ROOT, interior("3 d 4 h 5 m 6 q 100")), (6, leaf("p")), (NEW, leaf("r"))])
    }

    fn early_reader_of(&self, reads: &[u32]) -> Proposal {
        self.early(reads, &[(ELSEWHERE, leaf("y"))])
    }

    #[track_caller]
    fn assert_loses(&mut self, proposal: Proposal, page: u32) {
        assert_eq!(self.commit(proposal).err(), Some(Rejection::stale(PageNo(page))));
    }

    fn page(&self, number: u32) -> Option<Page> {
        self.past.page(PageNo(number), self.validator.head())
    }
}

#[test]
fn a_changed_leaf_is_a_conflict_even_once_the_validator_has_forgotten_the_commit() {
    let mut world = World::new();
    world.write(&[(5, leaf("j k"))]);
    world.assert_loses(world.early_reader_of(&[ROOT, 5]), 5);
    world.validator.trim(0);
    world.assert_loses(world.early_reader_of(&[ROOT, 5]), 5);
}

#[test]
fn a_snapshot_whose_later_commits_nobody_remembers_is_not_told_that_the_schema_changed() {
    struct Forgetful;
    impl Past for Forgetful {
        fn page(&self, _: PageNo, _: Version) -> Option<Page> {
            None
        }

        fn changed(&self, _: Version, _: Version) -> Option<pagefold_format::PageSet> {
            None
        }
    }
    let mut world = World::new();
    world.write(&[(5, leaf("j k"))]);
    world.validator.trim(0);
    let outcome = world.validator.commit(ANYONE, world.early_reader_of(&[]), &Forgetful);
    assert_eq!(outcome.err(), Some(AbortReason::SnapshotTooOld.into()));
}

#[test]
fn a_split_does_not_disturb_those_who_went_to_other_children() {
    let mut world = World::new();
    world.split_first();
    world.commit(world.early_reader_of(&[ROOT, 4])).unwrap();
}

#[test]
fn an_unchanged_child_that_stands_for_other_keys_is_a_conflict() {
    let mut world = World::new();
    world.write(&[(ROOT, interior("3 d 4 h 5 m 6 q 100")), (NEW, leaf("r"))]);
    world.assert_loses(world.early_reader_of(&[ROOT, 6]), ROOT);
}

#[test]
fn an_unchanged_child_that_has_left_its_slot_is_a_conflict() {
    let mut world = World::new();
    world.write(&[(ROOT, interior("3 d 4 h 100 m 6")), (NEW, leaf("j k"))]);
    world.assert_loses(world.early_reader_of(&[ROOT, 5]), ROOT);
}

#[test]
fn a_commit_is_judged_against_those_that_are_not_saved_yet() {
    let mut world = World::new();
    let append = world.early(&[], &[(ROOT, interior("3 d 4 h 5 m 6 q 100")), (NEW, leaf("r"))]);
    world.validator.commit(ANYONE, append, &world.past).unwrap();
    world.assert_loses(world.early_reader_of(&[ROOT, 6]), ROOT);
}

#[test]
fn an_entry_may_move_down_into_a_child_but_not_vanish_there() {
    let mut world = World::new();
    world.write(&[(ROOT, interior("3 e 4 h 5 m 6")), (3, leaf("a c d")), (4, leaf("g"))]);
    world.commit(world.early(&[ROOT], &[(6, leaf("p q"))])).unwrap();
    world.write(&[(3, leaf("a c"))]);
    world.assert_loses(world.early_reader_of(&[ROOT]), ROOT);
}

#[test]
fn splits_of_two_leaves_are_merged_and_their_new_pages_kept_apart() {
    let mut world = World::new();
    world.split_first();
    world.commit(world.early_split_of_last()).unwrap();
    assert_eq!(world.page(ROOT), Some(interior("3 b 8 d 4 h 5 m 6 q 9")));
    assert_eq!([8, 9].map(|page| world.page(page)), [Some(leaf("c")), Some(leaf("r"))]);
}

#[test]
fn two_edits_of_one_entry_conflict_though_neither_read_a_child() {
    let mut world = World::new();
    world.write(&[(ROOT, interior("3 e 4 h 5 m 6")), (3, leaf("a c d")), (4, leaf("g"))]);
    world.assert_loses(world.early(&[], &[(ROOT, interior("3 D 4 h 5 m 6"))]), ROOT);
}

#[test]
fn edits_that_do_not_fit_one_page_together_conflict() {
    // The shorter keys would fit, but for the page's header.
    for length in [96, 100] {
        let [b, d, h, m, q] = ["b", "d", "h", "m", "q"].map(|key| key.repeat(length));
        let mut world = World::with(interior(&format!("3 {d} 4 {h} 5 {m} 6")), ELSEWHERE);
        world.write(&[(ROOT, interior(&format!("3 {b} 100 {d} 4 {h} 5 {m} 6"))), (NEW, leaf("c"))]);
        let root = interior(&format!("3 {d} 4 {h} 5 {m} 6 {q} 100"));
        world.assert_loses(world.early(&[6], &[(ROOT, root), (NEW, leaf("r"))]), ROOT);
    }
}

#[test]
fn joins_that_share_a_child_conflict() {
    let mut world = World::with(interior("3 d 4 h 5"), ELSEWHERE);
    world.write(&[(ROOT, interior("3 h 5")), (3, leaf("a c d e g"))]);
    world.assert_loses(world.early(&[], &[(ROOT, interior("3 d 4"))]), ROOT);
}

#[test]
fn a_page_whose_dividers_changed_their_order_or_their_sort_is_a_conflict() {
    let mut as_table = interior("3 d 4 h 5 m 6").to_vec();
    as_table[0] = 5;
    for root in [interior("3 h 4 d 5 m 6"), as_table.into()] {
        let mut world = World::new();
        world.write(&[(ROOT, root), (3, leaf("d h m"))]);
        world.assert_loses(world.early_reader_of(&[ROOT]), ROOT);
    }
}

#[test]
fn a_changed_interior_page_can_be_neither_freed_nor_replaced_by_a_staged_one() {
    let mut world = World::new();
    world.split_first();
    let (mut frees, mut stages) = (world.early_reader_of(&[ROOT]), world.early_reader_of(&[ROOT]));
    frees.footprint.freed.insert(ROOT);
    stages.staged.insert(ROOT);
    world.assert_loses(frees, ROOT);
    world.assert_loses(stages, ROOT);
}

#[test]
fn pages_with_reserved_bytes_are_neither_passed_nor_renumbered() {
    let mut world = World::new();
    let mut first = world.early_split_of_last();
    first.footprint.opaque = true;
    assert!(world.commit(first).unwrap().repairs.altered.is_empty());
    let mut second = world.early_reader_of(&[ROOT, 4]);
    second.footprint.opaque = true;
    world.assert_loses(second, ROOT);
}

#[test]
fn no_page_is_renumbered_that_a_staged_page_may_link_to() {
    let mut world = World::new();
    let mut proposal = world.early_split_of_last();
    proposal.footprint.allocated.insert(NEW + 1);
    proposal.staged.insert(NEW + 1);
    assert!(world.commit(proposal).unwrap().repairs.altered.is_empty());
}

#[test]
fn a_page_with_two_links_is_not_renumbered() {
    let mut world = World::new();
    let proposal = world.early(&[], &[(ROOT, interior("3 d 4 h 100 m 100")), (NEW, leaf("r"))]);
    assert!(world.commit(proposal).unwrap().repairs.altered.is_empty());
}

#[test]
fn a_new_root_keeps_its_number_or_loses() {
    let mut world = World::new();
    let with_root = world.early(&[], &[(8, interior("100 b 101")), (100, leaf("a")), (101, leaf("c"))]);
    world.commit(with_root).unwrap();
    assert_eq!(world.page(8), Some(interior("9 b 10")));
    world.assert_loses(world.early(&[], &[(9, leaf("x"))]), 9);
}

#[test]
fn the_file_shrinks_only_if_nobody_has_committed_meanwhile() {
    let mut world = World::new();
    world.write(&[(3, leaf("a"))]);
    let mut shrink = world.early(&[ELSEWHERE], &[]);
    shrink.footprint.freed.insert(ELSEWHERE);
    (shrink.footprint.exact, shrink.footprint.reshapes, shrink.footprint.page_count) = (true, true, 6);
    assert_eq!(world.commit(shrink).err(), Some(AbortReason::NotAlone.into()));
}

#[test]
fn a_page_that_may_be_the_tail_of_a_row_is_judged_by_its_bytes() {
    // In a file this long, an interior page's first four bytes are also the number of a page.
    let mut world = World::with(interior("3 d 4 h 5 m 6"), 0x0300_0000);
    world.write(&[(ROOT, interior("3 e 4 h 5 m 6")), (3, leaf("a c d")), (4, leaf("g"))]);
    world.assert_loses(world.early_reader_of(&[ROOT]), ROOT);
}

#[test]
fn a_snapshot_moves_only_past_no_changed_byte_and_within_its_ceiling() {
    let mut world = World::new();
    world.split_first();
    let advance = |reads: &[u32], ceiling| {
        world.validator.advance(Version(0), &reads.iter().collect(), ceiling, &world.past)
    };
    assert_eq!(advance(&[1, ELSEWHERE], 8), Ok(Version(1)));
    assert_eq!(advance(&[1, ROOT], 8), Err(PageNo(ROOT)));
    assert_eq!(advance(&[1, ELSEWHERE], 7), Err(PageNo::FIRST));
}

#[test]
fn only_one_commit_that_leaves_a_gap_is_on_its_way_to_the_log_at_a_time() {
    let (mut versions, mut validator) = Versions::new([], 1);
    let root_at = |page, versions: &Versions| versions.propose(Version(0), &[], &[(page, leaf("a"))]);
    let first = validator.commit(ANYONE, root_at(500, &versions), &versions).unwrap();
    assert!(matches!(
        validator.commit(ANYONE, root_at(900, &versions), &versions),
        Err(Rejection::Aborted(AbortReason::SecondGap))
    ));
    versions.append(&first);
    validator.mark_saved(first.version);
    validator.commit(ANYONE, root_at(900, &versions), &versions).unwrap();
}

#[test]
fn one_who_counts_on_the_lock_loses_to_any_later_commit() {
    let mut world = World::new();
    world.write(&[(5, leaf("j k"))]);
    let locked = Proposal { is_exclusive: true, ..world.early_reader_of(&[]) };
    assert_eq!(world.commit(locked).err(), Some(AbortReason::LockLost.into()));
    world.commit(world.early_reader_of(&[])).unwrap();
}
