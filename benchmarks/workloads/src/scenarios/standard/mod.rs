//! Workloads that others defined, and one in the manner of Rails. All run on PostgreSQL too.
//!
//! They are not audited results: nobody thinks between transactions, and money is in cents. Rows are locked in a
//! fixed order where the definition allows, which spares PostgreSQL deadlocks.

/// A rule's query. It counts the keys whose entries, which are rows of a key and an amount, do not add up to zero.
macro_rules! unbalanced {
    (by $key:literal: $first:literal $(, $more:literal)*) => {
        concat!(
            "WITH entries(", $key, ", amount) AS (", $first, $(" UNION ALL ", $more,)* ") ",
            "SELECT count(*) FROM (SELECT sum(amount) AS gap FROM entries GROUP BY ", $key, ") sums WHERE gap != 0"
        )
    };
}

pub mod saas;
pub mod smallbank;
pub mod sysbench;
pub mod tatp;
pub mod tpcb;
pub mod tpcc;
