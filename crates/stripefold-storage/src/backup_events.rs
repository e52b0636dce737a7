//! Remembers which backups were released, for a restore onto empty metadata disks.

use std::sync::Arc;

use stripefold_disk::{read_record_file, write_record_file};
use stripefold_platform::Disk;
use stripefold_protocol::history::{BackupEvents, ExchangeBackupEvents};
use stripefold_protocol::{Error, Result};
use stripefold_rpc::Router;
use tokio::sync::{mpsc, oneshot};

const FILE_NAME: &str = "backup-events";

type Exchange = (BackupEvents, oneshot::Sender<Result<BackupEvents>>);

#[derive(Clone)]
pub struct BackupEventFile(mpsc::UnboundedSender<Exchange>);

impl BackupEventFile {
    /// The future serves the requests, and blocks on the disk.
    pub fn open(disk: Arc<dyn Disk>) -> (Self, impl Future<Output = ()> + Send) {
        let (sender, mut receiver) = mpsc::unbounded_channel::<Exchange>();
        let serve_requests = async move {
            while let Some((events, reply)) = receiver.recv().await {
                drop(reply.send(merge_events(&*disk, events).await));
            }
        };
        (Self(sender), serve_requests)
    }

    pub fn add_route(&self, router: &mut Router) {
        let exchanges = self.0.clone();
        router.route(move |_, ExchangeBackupEvents(events)| {
            let (sender, receiver) = oneshot::channel();
            drop(exchanges.send((events, sender)));
            async { receiver.await.unwrap_or(Err(Error::Busy)) }
        });
    }
}

/// An unreadable file counts as empty, because the other storage nodes have the same events.
async fn merge_events(disk: &dyn Disk, mut events: BackupEvents) -> Result<BackupEvents> {
    let stored: BackupEvents = read_record_file(disk, FILE_NAME).ok().flatten().unwrap_or_default();
    events.merge(stored.clone());
    if events != stored {
        write_record_file(disk, FILE_NAME, &events).await?;
    }
    Ok(events)
}
