//! Reading from a `CREATE INDEX` what it takes to build the same index for other rows.

use std::sync::LazyLock;

use pagefold_bytecode::{Listed, Origin, P4, ROOT_IN_REGISTER, Sorting};
use pagefold_callbacks::{HostView, StatementView, sql};
use pagefold_client::IndexRecipe;
use pagefold_format::PageNo;

use crate::api::Api;
use crate::internals::Listing;
use crate::query::Scratch;

// Gains an index that is built while its own table is written. It is off until it has been checked independently, since a
// mistake in it would save a wrong index. Turn it on, and delete this, after that check. See journal/online-index.md.
static IS_ON: LazyLock<bool> = LazyLock::new(|| std::env::var_os("PAGEFOLD_ONLINE_INDEX").is_some());

/// `None` unless it is all that the connection is doing, and a scratch connection would make the same entries.
pub fn recipe<H: HostView>(
    api: Api,
    host: &H,
    statement: H::Statement<'_>,
    listing: &Listing,
) -> Option<IndexRecipe> {
    let text = statement.sql().filter(|_| *IS_ON && host.autocommit() && is_sqlites_own(listing))?;
    let mut words = sql::tokens(text).filter(|word| !sql::is_any(word, &["unique"]));
    let [program] = &listing.routines[..] else { return None };
    if !sql::is_any(words.next()?, &["create"]) || !sql::is_any(words.next()?, &["index"]) {
        return None;
    }
    let all = |opcode| program.iter().filter(move |it: &&Listed| it.opcode == opcode);
    let [table] = all("OpenRead").collect::<Vec<_>>()[..] else { return None };
    let P4::Key(columns) = &all("OpenWrite").find(|it| it.p5 & ROOT_IN_REGISTER != 0)?.p4 else {
        return None;
    };
    let is_unique = sql::is_any(sql::tokens(text).nth(1)?, &["unique"]);
    let unique_columns = match all("SorterCompare").next().map(|it| &it.p4) {
        Some(&P4::Integer(count @ 1..)) if is_unique => Some(count as usize),
        None if !is_unique => None,
        _ => return None,
    };
    Some(IndexRecipe {
        sql: text.to_vec(),
        table: PageNo(table.operands[1] as u32),
        order: Sorting::new(columns).to_order()?,
        unique_columns,
        run: Box::new(move |file, sql| run(api, file, sql)),
    })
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

fn run(api: Api, file: &[u8], sql: &[u8]) -> Option<Vec<u8>> {
    let scratch = Scratch::open(api)?;
    if !file.is_empty() {
        scratch.load(file)?;
    }
    let mut query = scratch.query(str::from_utf8(sql).ok()?)?;
    query.listing().filter(is_sqlites_own)?;
    query.step()?;
    scratch.file()
}
