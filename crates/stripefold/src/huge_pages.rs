//! Clearing the allocator's first huge pages would take most of a short command's CPU time.

use std::sync::OnceLock;

use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};

static WERE_DISABLED: OnceLock<bool> = OnceLock::new();

/// Call before the first allocation. A failure costs only time.
pub fn disable_huge_pages() {
    WERE_DISABLED.get_or_init(|| transparent_huge_pages_are_disabled().unwrap_or_default());
    _ = disable_transparent_huge_pages(true);
}

/// Call before running a user's program, which inherits the setting.
pub(crate) fn restore_huge_pages() {
    _ = disable_transparent_huge_pages(WERE_DISABLED.get() == Some(&true));
}
