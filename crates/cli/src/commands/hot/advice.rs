//! What would help with a tree, judged by the schema, the database's settings and the owner's counts.
//!
//! The counts do not say what a writer was doing, so where two causes would look the same the advice names both.

use std::collections::HashMap;

use pagefold_client::{Activity, IdChoice, Ids, TreeReport, Validation, ValidationReport};
use pagefold_format::PageNo;
use pagefold_inspect::TreeKind;

const RECIPE: &str = "docs/full-text-search.md";
/// A queue with less of all the waiting is not blamed for the rest. The share is small, since one holder's wait there is
/// counted again for each writer that waits for the holder.
const BOTTLENECK_SHARE: f64 = 0.01;

/// What is known of one database.
pub struct Advisor<'a> {
    pub activity: Activity,
    pub validation: &'a ValidationReport,
    pub validation_setting: Validation,
    pub ids: IdChoice,
    /// Empty if the schema can't be read.
    pub kinds: HashMap<PageNo, TreeKind>,
}

impl Advisor<'_> {
    pub fn advise(&self, report: &TreeReport) -> String {
        match self.kinds.get(&report.root) {
            Some(TreeKind::Schema) => {
                "Schema changes make every open write start over. Make them together, and seldom.".into()
            }
            Some(TreeKind::FullText(index)) => format!(
                "This is a part of the full-text index {index}, whose writers can only go one at a time. Have them \
                 add to a table of pending rows, and let one process index those in batches: see {RECIPE}."
            ),
            Some(TreeKind::Sequences) => format!(
                "Transactions that are validated by pages all change this page when they insert with AUTOINCREMENT. \
                 {} Failing that, drop the keyword.",
                self.way_to_rows()
            ),
            _ if is_appended_to(report) => self.on_appends(report.root),
            _ if report.conflicts > report.waits => self.on_conflicts(report.root),
            _ => self.on_waits(),
        }
    }

    /// Whether a tree may be why locks on others are held for long: its writers queue for it while they hold those.
    pub fn is_bottleneck(&self, report: &TreeReport) -> bool {
        let is_queue = matches!(self.kinds.get(&report.root), Some(TreeKind::FullText(_)))
            || is_appended_to(report) && self.way_to_loose_ids(report.root).is_some();
        is_queue && report.waited > self.activity.waited.mul_f64(BOTTLENECK_SHARE)
    }

    fn on_appends(&self, root: PageNo) -> String {
        if let Some(cure) = self.way_to_loose_ids(root) {
            return format!("Inserts wait for each other's rowids. {cure}");
        }
        let otherwise = match self.kinds.get(&root) {
            Some(TreeKind::HiddenRowid) => {
                "make the table WITHOUT ROWID, so that its own key places its rows"
            }
            Some(TreeKind::IntegerKey) => "let the application choose random ids",
            Some(TreeKind::Index) => "drop the index, or put a varied column first in it",
            _ => "give it a key that does not always rise",
        };
        format!(
            "New rows all go on the last page, where transactions that are validated by pages take turns. {} \
             Failing that, {otherwise}.",
            self.way_to_rows()
        )
    }

    fn on_conflicts(&self, root: PageNo) -> String {
        let mut advice = String::from(
            "Transactions read this and then find it changed. Keep them short, read no more rows than they need, \
             and if any that write start with plain BEGIN, make it BEGIN IMMEDIATE.",
        );
        if self.is_mostly_by_pages() {
            advice +=
                &format!(" By pages, a change to a neighbouring row counts too. {}", self.way_to_rows());
        } else if let Some(cure) = self.way_to_loose_ids(root) {
            advice += &format!(" An insert also loses when another takes its rowid. {cure}");
        }
        advice
    }

    fn on_waits(&self) -> String {
        if self.is_mostly_by_pages() {
            return format!(
                "Writers want the same pages, though perhaps not the same rows. {} Do slow work before BEGIN or \
                 after COMMIT.",
                self.way_to_rows()
            );
        }
        let mut advice = String::from(
            "Writers want the same rows, and each keeps them until it has committed. Write such a row late in the \
             transaction, and do slow work before BEGIN or after COMMIT. A total can be split over several rows, \
             and a column that changes often can move to a table of its own.",
        );
        if let Some((tree, _)) = self.activity.trees.iter().find(|(_, other)| self.is_bottleneck(other)) {
            advice += &format!(
                " But see to {tree} first: a writer that waits there keeps its rows here meanwhile."
            );
        }
        advice
    }

    /// How a table's inserts could stop depending on each other's rowids, if they now do. Only rows have loose ids.
    fn way_to_loose_ids(&self, root: PageNo) -> Option<String> {
        let set = |ids: &str| format!("`pagefold set {} ids {ids}`", self.activity.name);
        let ids = self.ids.ids;
        let out_of_order = match self.kinds.get(&root).filter(|_| !self.is_mostly_by_pages())? {
            TreeKind::HiddenRowid | TreeKind::IntegerKey | TreeKind::Keyless if ids == Ids::Loose => {
                return self.way_off_exact_list(root);
            }
            TreeKind::HiddenRowid if matches!(ids, Ids::Exact | Ids::Ordered) => format!(
                "The table has a hidden rowid beside its primary key. If those may have gaps and commit out of order, \
                 so that polling with `rowid > ?` would miss rows, run {}, or make the table WITHOUT ROWID.",
                set("declared")
            ),
            TreeKind::IntegerKey | TreeKind::Keyless => format!(
                "If every id that SQLite assigns in this database may have gaps and commit out of order, run {}. Add \
                 `--exact TABLE,TABLE` for any that must not.",
                set("loose")
            ),
            _ => return None,
        };
        Some(match ids {
            Ids::Exact => format!(
                "If ids may have gaps, run {}: they still rise in the order of commits, and transactions with a varying \
                 number of inserts run side by side. {out_of_order}",
                set("ordered")
            ),
            Ids::Ordered | Ids::Declared | Ids::Loose => out_of_order,
        })
    }

    /// The same under `ids loose`, where a table has exact ids only by `--exact`.
    fn way_off_exact_list(&self, root: PageNo) -> Option<String> {
        let (database, exact) = (&self.activity.name, &self.ids.exact);
        if !exact.missing.is_empty() {
            return Some(format!(
                "Every table has exact ids, since it is not known what has become of {}. Run `pagefold set {database} ids \
                 loose --exact TABLE,TABLE` again.",
                exact.missing.join(", ")
            ));
        }
        let (tree, _) = self.activity.trees.iter().find(|(_, report)| report.root == root)?;
        let table = tree.strip_prefix("table ")?;
        let mut rest = self.ids.clone();
        rest.exact.names.remove(exact.names.iter().position(|it| it.eq_ignore_ascii_case(table))?);
        Some(format!(
            "This table keeps exact ids, as `--exact` asks. Insert into it late in the transaction, and the same number of rows \
             each time. If its ids may have gaps and commit out of order after all, run `pagefold set {database} ids {rest}`."
        ))
    }

    /// This goes by statements, since a lone writer's commits are pages too, and hold up nobody.
    fn is_mostly_by_pages(&self) -> bool {
        let statements = &self.validation.statements;
        self.validation_setting == Validation::Pages || statements.by_pages > statements.by_rows
    }

    fn way_to_rows(&self) -> String {
        match self.validation_setting {
            Validation::Pages => {
                format!(
                    "Validation by rows is off: `pagefold set {} validation columns`.",
                    self.activity.name
                )
            }
            Validation::Rows | Validation::Columns => {
                format!(
                    "`pagefold hot {} --statements` says why they fall back to pages.",
                    self.activity.name
                )
            }
        }
    }
}

fn is_appended_to(report: &TreeReport) -> bool {
    report.waits_to_append > report.waits / 2
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const APPENDS: TreeReport = TreeReport {
        root: PageNo(2),
        waits: 10,
        waits_to_append: 9,
        waited: Duration::from_secs(1),
        conflicts: 1,
    };
    const WAITS: TreeReport = TreeReport { root: PageNo(3), waits_to_append: 0, ..APPENDS };

    /// The advice on `asked`, where inserts queue in `orders`, which is of this kind.
    fn advice(kind: TreeKind, ids: Ids, validation: Validation, asked: TreeReport) -> String {
        advice_under(kind, IdChoice { ids, exact: Default::default() }, validation, asked)
    }

    fn advice_under(
        kind: TreeKind,
        ids: IdChoice,
        validation_setting: Validation,
        asked: TreeReport,
    ) -> String {
        let activity = Activity {
            name: "shop".parse().unwrap(),
            epoch: Default::default(),
            version: Default::default(),
            size: 0,
            stored_bytes: 0,
            unfolded_commits: 0,
            waits: 20,
            waited: APPENDS.waited + asked.waited,
            conflicts: 2,
            trees: vec![("table warehouse".into(), WAITS), ("table orders".into(), APPENDS)],
        };
        let kinds = [(APPENDS.root, kind), (WAITS.root, TreeKind::IntegerKey)].into();
        Advisor { activity, validation: &ValidationReport::default(), validation_setting, ids, kinds }
            .advise(&asked)
    }

    #[test]
    fn under_loose_ids_a_queue_for_exact_ones_is_blamed_on_the_list() {
        let advice = |ids, asked| advice_under(TreeKind::IntegerKey, ids, Validation::Rows, asked);
        let listed: IdChoice = "loose --exact invoices,Orders".parse().unwrap();
        assert!(advice(listed.clone(), APPENDS).ends_with("`pagefold set shop ids loose --exact invoices`."));
        assert!(advice(listed, WAITS).contains("see to table orders first"));
        let mut unlisted: IdChoice = "loose --exact invoices".parse().unwrap();
        assert!(!advice(unlisted.clone(), APPENDS).contains("pagefold set"));
        unlisted.exact.missing.push("invoices".into());
        assert!(advice(unlisted, APPENDS).contains("what has become of invoices"));
    }

    #[test]
    fn a_table_with_a_key_of_its_own_is_never_told_to_use_random_ids() {
        let by_rows = advice(TreeKind::HiddenRowid, Ids::Exact, Validation::Rows, APPENDS);
        assert!(
            by_rows.contains("ids declared")
                && by_rows.contains("WITHOUT ROWID")
                && !by_rows.contains("random")
        );
        let by_pages = advice(TreeKind::HiddenRowid, Ids::Exact, Validation::Pages, APPENDS);
        assert!(by_pages.contains("validation columns") && by_pages.contains("WITHOUT ROWID"));
        assert!(!by_pages.contains("ids"), "no kind of id helps pages: {by_pages}");
    }

    #[test]
    fn a_setting_is_suggested_only_where_it_would_change_something() {
        let suggests = |kind, ids| advice(kind, ids, Validation::Rows, APPENDS).contains("pagefold set");
        assert!(suggests(TreeKind::IntegerKey, Ids::Exact) && suggests(TreeKind::Keyless, Ids::Exact));
        assert!(!suggests(TreeKind::IntegerKey, Ids::Loose) && !suggests(TreeKind::HiddenRowid, Ids::Loose));
        let suggests_order =
            |ids| advice(TreeKind::IntegerKey, ids, Validation::Rows, APPENDS).contains("ids ordered");
        assert!(suggests_order(Ids::Exact) && !suggests_order(Ids::Ordered));
        assert!(!suggests(TreeKind::WithoutRowid, Ids::Exact) && !suggests(TreeKind::Index, Ids::Exact));
    }

    #[test]
    fn a_hot_row_is_not_blamed_on_its_page_and_names_the_queue_that_its_holders_are_in() {
        let behind_ids = advice(TreeKind::HiddenRowid, Ids::Exact, Validation::Rows, WAITS);
        assert!(behind_ids.contains("see to table orders first") && !behind_ids.contains("page"));
        assert!(!advice(TreeKind::HiddenRowid, Ids::Loose, Validation::Rows, WAITS).contains("orders"));
        let far_longer = TreeReport { waited: 1000 * APPENDS.waited, ..WAITS };
        assert!(!advice(TreeKind::HiddenRowid, Ids::Exact, Validation::Rows, far_longer).contains("orders"));
    }
}
