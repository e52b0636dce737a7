//! A process's settings, with the shared ones following the cluster map.

use std::sync::OnceLock;

use stripefold_protocol::{Settings, SharedSettings};

/// An append-only list, so that readers need no lock. It grows only when an operator changes a setting.
pub(crate) struct SettingsHistory {
    settings: Settings,
    next: OnceLock<Box<Self>>,
}

impl SettingsHistory {
    pub fn new(settings: Settings) -> Self {
        Self { settings, next: OnceLock::new() }
    }

    fn get_last(&self) -> &Self {
        self.next.get().map_or(self, |next| next.get_last())
    }

    pub fn get_current(&self) -> &Settings {
        &self.get_last().settings
    }

    /// Calls must not overlap.
    pub fn set_shared(&self, shared: SharedSettings) {
        let last = self.get_last();
        if last.settings.get_shared() != shared {
            last.next.get_or_init(|| Box::new(Self::new(last.settings.with_shared(shared))));
        }
    }
}
