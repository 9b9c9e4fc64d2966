//! Switches for paired runs, each of which turns one rule off.

use std::sync::LazyLock;

pub fn is_on(name: &str) -> bool {
    static NAMES: LazyLock<Vec<String>> = LazyLock::new(|| {
        let names = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
        names.filter(|name| name.starts_with("TRY_")).collect()
    });
    NAMES.iter().any(|it| it == name)
}
