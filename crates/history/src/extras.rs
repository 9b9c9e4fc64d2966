//! The part of a manifest that can grow. It is stored as JSON, so a field with a default can be added at any time.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Error, History};

/// A database's settings, by name. The history keeps them, and does not look into them.
pub type Settings = BTreeMap<String, String>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Extras {
    pub settings: Settings,
}

impl History {
    /// The database's settings.
    pub fn settings(&self) -> Settings {
        self.manifest().extras.settings.clone()
    }

    /// Changes one setting. The previous release cannot read the manifest afterwards.
    pub async fn set_setting(&self, name: &str, value: &str) -> Result<(), Error> {
        self.publish(|manifest| drop(manifest.extras.settings.insert(name.into(), value.into()))).await
    }
}
