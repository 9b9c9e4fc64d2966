//! Needs `rusqlite`, and `pagefold-sqlite` with its feature `rusqlite`. Try `cargo run --example shop`.

use rusqlite::{Connection, ErrorCode, Result, TransactionBehavior};

fn visit(db: &mut Connection) -> Result<()> {
    let transaction = db.transaction_with_behavior(TransactionBehavior::Immediate)?;
    transaction.execute("CREATE TABLE IF NOT EXISTS visits(client TEXT)", [])?;
    transaction.execute("INSERT INTO visits VALUES (?)", ["rust"])?;
    transaction.commit()
}

fn main() -> Result<()> {
    pagefold_sqlite::register()?;
    let mut db = Connection::open("file:shop?vfs=pagefold")?;
    for _ in 0..100 {
        match visit(&mut db) {
            // Nothing was saved, and dropping the transaction has rolled it back.
            Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy) => {}
            result => return result,
        }
    }
    visit(&mut db)
}
