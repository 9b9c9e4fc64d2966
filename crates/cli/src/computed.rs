//! Which tables have stored values that depend on the SQLite that wrote them.
//!
//! Releases round and print some numbers differently, as in `round(2.675, 2)`. So an index that one has filled can be corrupt
//! for another, and neither can tell that from damage.

/// A query for one such thing in a table, in words. It has no row if there is none.
///
/// A default matters because rows that are older than their column don't store it, while their index does. Every release reads
/// a string, a small integer and a time alike, and `true` and `false` too unless they become text.
pub fn query(table: &str) -> String {
    let table = format!("'{}', 'main'", table.replace('\'', "''"));
    format!(
        "SELECT 'the generated column ' || name FROM pragma_table_xinfo({table}) WHERE hidden = 3
         UNION ALL
         SELECT 'the index ' || i.name
         FROM pragma_index_list({table}) i, pragma_index_xinfo(i.name, 'main') k
         LEFT JOIN pragma_table_xinfo({table}) c ON c.cid = k.cid
         WHERE k.key AND (i.partial OR k.cid = -2 OR c.hidden = 2 OR NOT (
             c.dflt_value GLOB '''*'''
             OR c.dflt_value = CAST(CAST(c.dflt_value AS INTEGER) AS TEXT)
             OR upper(c.dflt_value) IN ('NULL', 'CURRENT_TIME', 'CURRENT_DATE', 'CURRENT_TIMESTAMP')
             OR upper(c.dflt_value) IN ('TRUE', 'FALSE')
                AND c.type NOT LIKE '%CHAR%' AND c.type NOT LIKE '%CLOB%' AND c.type NOT LIKE '%TEXT%'))"
    )
}
