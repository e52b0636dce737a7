//! Gives a file that the kernel finds by its handle a dentry with a name.
//!
//! overlayfs finds the origin of a changed file in that way once its dentries are evicted. Since Linux 6.16,
//! the revalidation of a dentry without a name fails without a request, and so does each call on the file.

use std::time::Duration;

use stripefold_protocol::Result;
use tokio::sync::Semaphore;

use super::connection::Connection;
use super::views::Location;
use crate::admission::Gate;
use crate::helper_threads::hold_path;

/// Prevents another eviction before the kernel has taken the dentry, which it does not report.
const HOLD_DURATION: Duration = Duration::from_millis(10);

/// Leaves blocking threads for the requests of these walks.
static WALK_PERMITS: Semaphore = Semaphore::const_new(8);

impl Connection {
    /// Call it before the reply to a LOOKUP of `.` in the file `node`.
    pub async fn connect_dentry(&self, mut node: u64) -> Result<()> {
        // A restart that has closed this gate waits for the LOOKUP, and then serves no walk.
        let admission = self.context.invalidator.get_admission();
        let Some(_permit) = admission.try_acquire_permit(Gate::Helpers) else { return Ok(()) };
        let mut names = Vec::new();
        let root = loop {
            let (view, location) = self.find_location(node)?;
            let Some(Location { parent_node, entry_index }) = location else {
                break self.get_path(&view);
            };
            names.push(self.open_directory(parent_node).await?.index.get_name(entry_index));
            node = parent_node;
        };
        names.reverse();
        let _walk_permit = WALK_PERMITS.acquire().await;
        let hold = move || hold_path(root, names, HOLD_DURATION);
        if let Err(error) = self.context.client.get_runtime().run_blocking(hold).await {
            tracing::debug!(%error, "cannot open a file of a snapshot by its path");
        }
        Ok(())
    }
}
