//! Keeping a caller's SQL to its one database, and away from files, extensions and the process's settings.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rusqlite::Connection;
use rusqlite::config::DbConfig;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::limits::Limit;

pub const REFUSAL: &str =
    "the gateway allows no ATTACH, VACUUM or extension, and only the pragmas that docs/gateway.md lists";

const LONGEST_VALUE: i32 = 16 << 20;

/// These may have an argument. None reaches beyond its database or its connection. The extension itself sets `mmap_size` and
/// `query_only`.
#[rustfmt::skip]
const PRAGMAS: [&str; 27] = [
    "application_id", "busy_timeout", "case_sensitive_like", "defer_foreign_keys", "foreign_key_check", "foreign_key_list", "foreign_keys",
    "ignore_check_constraints", "index_info", "index_list", "index_xinfo", "integrity_check", "journal_mode",
    "legacy_alter_table", "mmap_size", "optimize", "pagefold_ids", "pagefold_note", "pagefold_online_indexes", "query_only",
    "quick_check", "recursive_triggers", "synchronous", "table_info", "table_list", "table_xinfo", "user_version",
];

/// These may only be asked.
#[rustfmt::skip]
const QUESTIONS: [&str; 18] = [
    "auto_vacuum", "collation_list", "compile_options", "data_version", "encoding", "freelist_count", "function_list",
    "locking_mode", "module_list", "page_count", "page_size", "pagefold_database", "pagefold_error", "pagefold_hindrance",
    "pagefold_time", "pagefold_version", "schema_version", "writable_schema",
];

/// Returns a flag that is raised at each refusal, which SQLite's code does not tell from the cluster's.
pub fn confine(db: &mut Connection) -> rusqlite::Result<Arc<AtomicBool>> {
    // Sorts and temporary tables then count as the tenant's memory, and fill no disk.
    db.execute_batch("PRAGMA temp_store = MEMORY")?;
    db.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, true)?;
    db.set_limit(Limit::SQLITE_LIMIT_ATTACHED, 0)?;
    db.set_limit(Limit::SQLITE_LIMIT_WORKER_THREADS, 0)?;
    db.set_limit(Limit::SQLITE_LIMIT_LENGTH, LONGEST_VALUE)?;
    crate::searches::bound(db)?;
    let has_refused = Arc::new(AtomicBool::new(false));
    let flag = has_refused.clone();
    db.authorizer(Some(move |context: AuthContext<'_>| {
        if allows(context.action) {
            return Authorization::Allow;
        }
        flag.store(true, Relaxed);
        Authorization::Deny
    }))?;
    Ok(has_refused)
}

fn allows(action: AuthAction<'_>) -> bool {
    match action {
        // SQLite gives no name for an `ATTACH` whose file is an expression, and rusqlite then calls the action unknown.
        AuthAction::Attach { .. } | AuthAction::Detach { .. } | AuthAction::Unknown { .. } => false,
        AuthAction::Function { function_name } => {
            !matches!(function_name, "load_extension" | "fts3_tokenizer")
        }
        AuthAction::Pragma { pragma_name, pragma_value } => {
            let name = &*pragma_name.to_ascii_lowercase();
            match pragma_value {
                None => PRAGMAS.contains(&name) || QUESTIONS.contains(&name),
                // So the extension has SQLite read the schema again.
                Some("RESET") if name == "writable_schema" => true,
                // A long one would outlast the request's time, since no interruption ends that wait.
                Some(time) if name == "busy_timeout" => time.parse().is_ok_and(|time: u32| time <= 30_000),
                Some(_) => PRAGMAS.contains(&name),
            }
        }
        _ => true,
    }
}
