//! SQLite's counts of broken foreign keys. While they are zero, it does not look for any that a write would mend.

/// How many rows break an immediate key, and how many a deferred one, unless that is not known.
pub struct Violations(Option<[i64; 2]>);

impl Violations {
    /// Of a transaction's earlier statements, SQLite says only whether they have left any.
    pub fn new(has_any: bool) -> Self {
        Self((!has_any).then_some([0, 0]))
    }

    pub fn add(&mut self, is_deferred: bool, count: i32) {
        if let Some(counts) = &mut self.0 {
            counts[usize::from(is_deferred)] += i64::from(count);
        }
    }

    /// Whether there are none of one kind. `PRAGMA defer_foreign_keys` mixes the kinds, and may have been set.
    pub fn are_none(&self, is_deferred: bool) -> Option<bool> {
        let counts = self.0?;
        match (counts[usize::from(is_deferred)], counts[usize::from(!is_deferred)]) {
            (0, 0) => Some(true),
            (1.., 0..) => Some(false),
            _ => None,
        }
    }

    pub fn lose_count(&mut self) {
        self.0 = None;
    }
}
