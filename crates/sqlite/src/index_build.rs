//! Reading from a `CREATE INDEX` what it takes to build the same index for other rows, and from a `DROP INDEX` which tree it frees.

use std::sync::Arc;

use pagefold_bytecode::{Listed, Origin, P4, ROOT_IN_REGISTER, Sorting};
use pagefold_callbacks::{StatementView, sql};
use pagefold_client::{IndexKey, IndexRecipe};
use pagefold_format::PageNo;

use crate::api::Api;
use crate::host::Statement;
use crate::internals::Listing;
use crate::query::Scratch;

/// `None` unless it builds an index in the connection's `database`, and a scratch connection would make the same entries,
/// or drops one there as a transaction of its own.
pub fn recipe(api: Api, statement: Statement<'_>, database: usize, is_lone: bool) -> Option<IndexRecipe> {
    let text = statement.sql().filter(|text| sql::creates_or_drops_index(text))?;
    let (listing, is_drop) = (statement.listing().ok()?, sql::is_any(sql::tokens(text).next()?, &["drop"]));
    let only =
        |opcode| <[_; 1]>::try_from(Vec::from_iter(all(&listing, opcode))).ok().map(|[it]| it.operands);
    let (root, place) = if is_drop {
        only("Destroy").filter(|_| is_lone).map(|[root, _, place]| (root, place))?
    } else {
        key_of(text, &listing).filter(|_| is_sqlites_own(&listing))?;
        only("OpenRead").map(|[_, root, place]| (root, place))?
    };
    (place as usize == database).then(|| IndexRecipe {
        sql: text.to_vec(),
        is_lone,
        is_drop,
        table: PageNo(root as u32),
        run: Arc::new(move |file, sql| run(api, file, sql)),
    })
}

/// The key of the index that a statement builds.
fn key_of(text: &[u8], listing: &Listing) -> Option<IndexKey> {
    let opening = all(listing, "OpenWrite").find(|it| it.p5 & ROOT_IN_REGISTER != 0);
    let P4::Key(columns) = &opening.filter(|_| listing.routines.len() == 1)?.p4 else { return None };
    let is_unique = sql::is_any(sql::tokens(text).nth(1)?, &["unique"]);
    let unique_columns = match all(listing, "SorterCompare").next().map(|it| &it.p4) {
        Some(&P4::Integer(count @ 1..)) if is_unique => Some(count as usize),
        None if !is_unique => None,
        _ => return None,
    };
    Some(IndexKey { order: Sorting::new(columns).to_order()?, unique_columns })
}

fn all<'a>(listing: &'a Listing, opcode: &'a str) -> impl Iterator<Item = &'a Listed> {
    listing.routines.iter().flatten().filter(move |it| it.opcode == opcode)
}

/// Whether a program uses no function and no collation that the application, or an extension, has defined.
fn is_sqlites_own(listing: &Listing) -> bool {
    listing.routines.iter().flatten().all(|listed| match &listed.p4 {
        P4::Function(function) => function.origin == Origin::Builtin,
        P4::Collation(collation) => collation.is_some(),
        P4::Key(columns) => columns.iter().all(|it| it.collation.is_some()),
        _ => true,
    })
}

fn run(api: Api, file: &[u8], sql: &[u8]) -> Option<(Vec<u8>, Option<IndexKey>)> {
    let scratch = Scratch::open(api)?;
    if !file.is_empty() {
        scratch.load(file)?;
    }
    let mut query = scratch.query(str::from_utf8(sql).ok()?)?;
    let key = key_of(sql, &query.listing().filter(is_sqlites_own)?);
    query.step()?;
    Some((scratch.file()?, key))
}
