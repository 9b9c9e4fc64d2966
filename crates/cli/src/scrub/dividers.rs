//! Taking deleted rows' rowids out of a database that is in use. SQLite keeps some as dividers in a table's interior pages.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Result, ensure};
use pagefold_client::{At, Client, Connection, Error, Name, Purpose, Target};
use pagefold_format::btree::{Kind, Malformed, Node, Tree};
use pagefold_format::schema::Walk;
use pagefold_format::{Label, PageNo, Timestamp};

use super::{MOST_LEVELS, last_rowid};
use crate::options::busy_handler;

/// Writers wait for one such batch at a time.
const BATCH: usize = 256;
const MOST_ATTEMPTS: usize = 4;

/// Returns the time of its last commit, if there was anything to take out.
pub fn clear(name: &Name) -> Result<Option<Timestamp>> {
    let target = Target { name: name.to_string(), at: At::Latest, create: false, read_only: false };
    let (mut db, mut time) = (Connection::open(Client::from_env()?, target)?, None);
    db.set_note(Some(Label::truncated("pagefold gc: clear the keys of deleted rows")));
    for batch in find(&mut db)?.chunks(BATCH) {
        let mut attempts = 1..MOST_ATTEMPTS;
        while let Err(error) = replace(&mut db, batch) {
            db.rollback();
            match error.downcast_ref() {
                Some(Error::Conflict { .. } | Error::Busy(_)) if attempts.next().is_some() => {}
                // A follower gets these commits from its source.
                Some(Error::ReadOnly) => return Ok(time),
                _ => return Err(error),
            }
        }
        time = Some(db.time());
        db.end();
    }
    Ok(time)
}

/// The dividers of one version that [`clear`] would take out.
pub fn in_version(client: &Client, name: &Name, at: At) -> Result<BTreeSet<(PageNo, i64)>> {
    let target = Target { name: name.to_string(), at, create: false, read_only: true };
    Ok(find(&mut Connection::open(client.clone(), target)?)?.into_iter().collect())
}

/// Each divider that is no row's, with its table's root.
fn find(db: &mut Connection) -> Result<Vec<(PageNo, i64)>> {
    db.begin(Purpose::Read, &mut busy_handler())?;
    let (mut found, mut seen) = (Vec::new(), HashSet::new());
    for root in roots(db)? {
        let mut due = vec![root];
        while let Some(number) = due.pop() {
            ensure!(seen.insert(number), Malformed(number));
            let page = load(db, number)?;
            let node = Node::guess(number, &page);
            if node.kind() != Kind::Interior(Tree::Table) {
                continue;
            }
            for index in 0..node.cell_count() {
                if replacement(db, number, &page, index)?.is_some() {
                    found.push((root, divider(&node, index).ok_or(Malformed(number))?));
                }
            }
            due.extend(Vec::from_iter(node.children()).into_iter().rev());
        }
    }
    db.end();
    Ok(found)
}

/// Others may have moved the dividers since they were found.
fn replace(db: &mut Connection, dividers: &[(PageNo, i64)]) -> Result<()> {
    db.begin(Purpose::Exclusive { is_asked_for: true }, &mut busy_handler())?;
    let roots = roots(db)?;
    db.begin_write()?;
    for &(mut number, key) in dividers.iter().filter(|(root, _)| roots.contains(root)) {
        for _ in 0..MOST_LEVELS {
            let mut page = load(db, number)?;
            let node = Node::guess(number, &page);
            if node.kind() != Kind::Interior(Tree::Table) {
                break;
            }
            let index = (0..node.cell_count()).find(|index| divider(&node, *index) >= Some(key));
            if let Some(index) = index.filter(|index| divider(&node, *index) == Some(key)) {
                if let Some((place, plain)) = replacement(db, number, &page, index)? {
                    page[place..][..plain.len()].copy_from_slice(&plain);
                    db.write(&page, offset(db, number))?;
                }
                break;
            }
            number = index.map_or(node.last_child(), |index| node.child(index)).ok_or(Malformed(number))?;
        }
    }
    Ok(db.commit(&mut busy_handler())?)
}

fn divider(node: &Node, index: usize) -> Option<i64> {
    node.row(index)?.rowid
}

/// The place of a divider and the bytes to put there, unless it has those.
fn replacement(
    db: &mut Connection,
    number: PageNo,
    page: &[u8],
    index: usize,
) -> Result<Option<(usize, Vec<u8>)>> {
    let node = Node::guess(number, page);
    let last = last_rowid(node.child(index).ok_or(Malformed(number))?, |number| load(db, number))?;
    let (place, plain) = node.plain_divider(index, last).ok_or(Malformed(number))?;
    Ok((!page[place..].starts_with(&plain)).then_some((place, plain)))
}

fn roots(db: &mut Connection) -> Result<BTreeSet<PageNo>> {
    let (mut walk, mut roots) = (Walk::default(), BTreeSet::new());
    while let Some(number) = walk.next_page().filter(|_| db.page_count() > 0) {
        roots.extend(walk.visit(number, &load(db, number)?).iter().map(|entry| entry.root));
    }
    Ok(roots)
}

fn load(db: &mut Connection, number: PageNo) -> Result<Vec<u8>> {
    ensure!(number.0 > 0, Malformed(number));
    let mut page = vec![0; db.page_size().bytes()];
    db.read(&mut page, offset(db, number), &mut busy_handler())?;
    Ok(page)
}

fn offset(db: &Connection, number: PageNo) -> u64 {
    u64::from(number.0 - 1) * db.page_size().bytes() as u64
}
