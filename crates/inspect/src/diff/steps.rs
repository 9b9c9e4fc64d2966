//! One database's commits, each as the [`Diff`] from the version before it.
//!
//! The owner sends a small commit's pages along. The schema and the interior pages are kept from one commit to the next, so
//! most commits take no further request.

use std::collections::HashMap;
use std::sync::Arc;

use pagefold_client::feed::{Commit, Content, PageChange, Touched};
use pagefold_client::{At, Inspector, Snapshot};
use pagefold_format::btree::Malformed;
use pagefold_format::{Page, PageNo, PageSet};

use super::dirty::Dirty;
use super::{Diff, Selection, Side, subtrees};
use crate::Error;

/// What one commit did to the pages.
pub struct Step {
    snapshot: Snapshot,
    changed: PageSet,
    /// The contents of those that are in use, before and after, if they were sent.
    contents: Option<[Vec<(PageNo, Page)>; 2]>,
}

/// Makes the steps of one answer, whose deltas build on each other.
#[derive(Default)]
pub struct Unpacker(HashMap<PageNo, Page>);

impl Unpacker {
    /// It must be given every commit of the answer, in order.
    pub fn unpack(&mut self, commit: &Commit) -> Result<Step, Error> {
        let changes = match &commit.pages {
            Touched::Sent(changes) => changes,
            Touched::Listed(changed) => {
                self.0.retain(|page, _| !changed.contains(page.0));
                return Ok(Step { snapshot: commit.snapshot, changed: changed.clone(), contents: None });
            }
        };
        let (mut changed, mut contents) = (PageSet::new(), [Vec::new(), Vec::new()]);
        for PageChange { page, before, after } in changes {
            let before = before.clone().or(self.0.remove(page));
            let after = match after {
                Content::Nothing => None,
                Content::Whole(content) => Some(content.clone()),
                Content::Delta(delta) => Some(
                    before.as_ref().and_then(|before| delta.apply(before).ok()).ok_or(Malformed(*page))?,
                ),
            };
            self.0.extend(after.clone().map(|after| (*page, after)));
            if before != after {
                changed.insert(page.0);
                contents[0].extend(before.map(|content| (*page, content)));
                contents[1].extend(after.map(|content| (*page, content)));
            }
        }
        Ok(Step { snapshot: commit.snapshot, changed, contents: Some(contents) })
    }
}

/// A place in one database's history, which moves forward by commits. After an error it is of no more use.
pub struct Steps(Diff);

impl Steps {
    /// Starts at a version.
    pub fn open(inspector: &Inspector, snapshot: Snapshot, selection: &Selection) -> Result<Self, Error> {
        let mut side = Side::open(inspector.duplicate(), snapshot, selection)?;
        side.reader.use_little_memory();
        let twin = Side {
            reader: side.reader.duplicate(),
            layout: side.layout.clone(),
            schema_pages: side.schema_pages.clone(),
            snapshot,
        };
        Ok(Self(Diff { sides: [side, twin], dirty: Dirty::Everything, renamings: HashMap::new() }))
    }

    /// The version that it is at.
    pub fn snapshot(&self) -> Snapshot {
        self.0.sides[1].snapshot
    }

    /// Shows `visit` that version as the difference from an empty database.
    pub fn whole<T>(&mut self, visit: impl FnOnce(&mut Diff) -> Result<T, Error>) -> Result<T, Error> {
        let mut pin = self.0.sides[1].reader.inspector.duplicate();
        pin.locate(At::Version(self.snapshot().version))?;
        let layout = std::mem::take(&mut self.0.sides[0].layout);
        self.0.dirty = Dirty::Everything;
        self.0.sides[1].reader.begin_pass(0);
        visit(&mut self.0).inspect(|_| self.0.sides[0].layout = layout)
    }

    /// Moves over the next commit, and shows `visit` what that changed.
    pub fn take<T>(
        &mut self,
        step: &Step,
        visit: impl FnOnce(&mut Diff) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let diff = &mut self.0;
        let keeps_schema = diff.sides[1].advance(step)?;
        let mut dirty = None;
        if let Some(contents) = &step.contents {
            diff.sides[0].reader.supply(&contents[0]);
            if keeps_schema {
                diff.sides.iter_mut().for_each(|side| side.reader.begin_pass(0));
                let in_use = contents.each_ref().map(|pages| pages.iter().map(|(page, _)| page.0).collect());
                dirty = subtrees::find(&mut diff.sides, &in_use)?;
            }
        }
        diff.dirty = dirty.map_or_else(|| Dirty::find(&mut diff.sides), Ok)?;
        diff.sides.iter_mut().for_each(|side| side.reader.begin_pass(0));
        diff.renamings.clear();
        if !keeps_schema {
            diff.find_renamings();
        }
        let seen = visit(diff)?;
        diff.sides[0].advance(step).map(|_| seen)
    }

    /// Moves over the next commit unseen.
    pub fn skip(&mut self, step: &Step) -> Result<(), Error> {
        self.0.sides.iter_mut().try_for_each(|side| side.advance(step).map(drop))
    }

    /// Why there are no rows of this name, if there is no such table.
    pub fn explain_absence(&self, table: &str) -> Option<String> {
        let schema = &self.0.sides[1].layout.schema;
        let unknown = || format!("there is no table named {table}; {}", schema.suggestion());
        schema.explain(table).or_else(|| schema.find("table", table).is_none().then(unknown))
    }

    /// Lets go of the pages that the owner would send again, and returns roughly the memory that it still takes.
    pub fn shrink(&mut self) -> usize {
        let layout = &self.0.sides[1].layout;
        let share = 2 * layout.bytes() / Arc::strong_count(layout);
        share + self.0.sides.iter_mut().map(|side| side.reader.keep_only_interior()).sum::<usize>()
    }
}

impl Side {
    /// Goes to the next version, and says whether the schema's pages are as they were.
    fn advance(&mut self, step: &Step) -> Result<bool, Error> {
        self.snapshot = step.snapshot;
        self.reader.advance(step.snapshot.version, &step.changed);
        step.contents.iter().for_each(|[_, after]| self.reader.supply(after));
        let keeps_schema = self.schema_pages.is_disjoint(&step.changed);
        if !keeps_schema {
            self.reader.reopen(step.snapshot.version)?;
            (self.layout, self.schema_pages) = Self::read_layout(&mut self.reader, &self.layout.selection)?;
        }
        Ok(keeps_schema)
    }
}
