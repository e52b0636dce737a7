//! The requests of the model kernel, which the mount's process answers as the FUSE adapter does.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use stripefold_client::{Client, EntryReply, LookupReply};
use stripefold_coherence::*;
use stripefold_protocol::metadata::AttributeChanges;
use stripefold_protocol::{Errno, FileKind, Inode, Name, Result, Role};
use stripefold_sim::{SimulatedCluster, describe_new_inode};
use stripefold_sim_platform::Machine;

use crate::kernel::{Kernel, KernelOptions, Visibility};

#[derive(Clone)]
pub struct Mount {
    pub machine: Machine,
    pub kernel: Kernel,
    pub client: Client,
    pub coherence: Coherence,
}

pub struct Thread {
    pub id: ThreadId,
    pub mount: Mount,
    pub request_count: Cell<u64>,
    /// How long the thread gets no CPU after its next reply.
    pub next_delay: Cell<Duration>,
}

pub struct GrantedEntry {
    pub inode: Arc<Inode>,
    pub timeouts: EntryTimeouts,
}

#[derive(Clone, Copy, Debug)]
pub enum Mutation {
    Make(FileKind),
    Remove(FileKind),
    Rename,
}

impl Mount {
    pub async fn start(cluster: &SimulatedCluster, name: &str, options: KernelOptions) -> Self {
        let (machine, kernel) =
            (cluster.add_machine(name), Kernel::new(cluster.get_world(), options));
        let (platform, config) =
            (machine.start(Role::Client), cluster.get_admin().get_config().clone());
        let client = Client::connect(platform.runtime, platform.network, config).await.unwrap();
        let coherence =
            Coherence::start(client.clone(), Arc::new(kernel.clone()), Arc::new(kernel.clone()));
        Self { machine, kernel, client, coherence }
    }

    fn grant_entry(
        &self,
        request: &Request,
        kind: ReplyKind,
        location: Location,
        reply: EntryReply,
    ) -> Option<GrantedEntry> {
        let timeouts = self.coherence.grant_entry(request, kind, location, &reply)?;
        Some(GrantedEntry { inode: reply.attributes.inode, timeouts })
    }

    async fn apply_mutation(
        &self,
        change: &Change,
        mutation: Mutation,
    ) -> Result<Option<EntryReply>> {
        let (directory, name) =
            (self.coherence.get_inode_id(change.location.0), &change.location.1);
        match (mutation, &change.rename_target) {
            (Mutation::Make(FileKind::Regular), _) => {
                let (entry, file) = self
                    .client
                    .create(directory, name, describe_new_inode(FileKind::Regular))
                    .await?;
                let client = self.client.clone();
                self.client
                    .get_runtime()
                    .spawn(async move { client.release(file.handle).await.unwrap() });
                Ok(Some(entry))
            }
            (Mutation::Make(kind), _) => {
                self.client.make_node(directory, name, describe_new_inode(kind)).await.map(Some)
            }
            (_, Some(((target, target_name), mode))) => {
                let target = self.coherence.get_inode_id(*target);
                self.client.rename(directory, name, target, target_name, *mode).await.map(|()| None)
            }
            (Mutation::Remove(FileKind::Directory), _) => {
                self.client.remove_directory(directory, name).await.map(|()| None)
            }
            _ => self.client.unlink(directory, name).await.map(|()| None),
        }
    }
}

impl Thread {
    pub fn new(id: ThreadId, mount: &Mount) -> Self {
        Self {
            id,
            mount: mount.clone(),
            request_count: Cell::default(),
            next_delay: Cell::default(),
        }
    }

    fn set_waiting(kernel: &Kernel, id: ThreadId, is_waiting: bool) {
        kernel.caches.lock().calls.get_mut(&id).expect("a system call is running").1 = is_waiting;
    }

    /// Returns when the thread runs again after the reply.
    async fn send_request<T, F>(
        &self,
        handle: impl FnOnce(Mount, Request) -> F + Send + 'static,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send,
    {
        let (mount, id) = (self.mount.clone(), self.id);
        let visible_id =
            if mount.kernel.options.visibility == Visibility::OtherNamespace { 0 } else { id };
        self.request_count.update(|count| count + 1);
        Self::set_waiting(&mount.kernel, id, true);
        let reply = self.mount.machine.spawn(async move {
            let request = mount.coherence.begin_request(visible_id);
            let result = handle(mount.clone(), request.clone()).await;
            if result.as_ref().is_err_and(|error| error.to_errno() == Errno::Stale) {
                mount.coherence.record_repetition(visible_id);
            }
            // The mount can lose its CPU before it writes the reply, too.
            mount.kernel.world.sleep(Duration::from_micros(20)).await;
            Self::set_waiting(&mount.kernel, id, false);
            drop(request);
            result
        });
        let result = reply.await.expect("the mount is running");
        self.mount.kernel.world.sleep(self.next_delay.take()).await;
        self.mount.kernel.preempt().await;
        result
    }

    pub async fn send_getattr(&self, id: KernelId) -> Result<(Arc<Inode>, Duration)> {
        let thread = self.id;
        self.send_request(move |Mount { client, coherence, .. }, request| async move {
            coherence.pass_gate(&request, id).await?;
            let needs_times = || coherence.needs_directory_times(thread);
            let reply =
                client.get_needed_attributes(coherence.get_inode_id(id), needs_times).await?;
            Ok((reply.inode.clone(), coherence.grant_attributes(&request, id, &reply)))
        })
        .await
    }

    pub async fn send_setattr(&self, id: KernelId, mode: u16) -> Result<()> {
        self.send_request(move |Mount { client, coherence, .. }, _| async move {
            let changes = AttributeChanges { mode: Some(mode), ..Default::default() };
            client.set_attributes(coherence.get_inode_id(id), None, changes).await.map(drop)
        })
        .await
    }

    /// Returns the entry, if the name is present, and the timeout of the name.
    pub async fn send_lookup(
        &self,
        location: Location,
    ) -> Result<(Option<GrantedEntry>, Duration)> {
        self.send_request(move |mount, request| async move {
            let coherence = &mount.coherence;
            match mount.client.lookup(coherence.get_inode_id(location.0), &location.1).await? {
                LookupReply::Absent(validity) => {
                    Ok((None, coherence.grant_absence(&request, location, &validity)))
                }
                LookupReply::Found(reply) => {
                    coherence
                        .prepare_lookup_reply(&request, &location, &reply.attributes.inode)
                        .await;
                    let entry =
                        mount.grant_entry(&request, ReplyKind::Lookup, location, reply).unwrap();
                    let timeout = entry.timeouts.name_timeout;
                    Ok((Some(entry), timeout))
                }
            }
        })
        .await
    }

    /// Returns the entries that have attributes.
    pub async fn send_readdirplus(&self, id: KernelId) -> Result<Vec<(Name, GrantedEntry)>> {
        self.send_request(move |mount, request| async move {
            let directory = mount.coherence.get_inode_id(id);
            let handle = mount.client.open_directory(directory);
            let entries = mount.client.read_directory(handle, 0, 100).await;
            mount.client.release_directory(handle);
            let grants = entries?.into_iter().filter_map(|entry| {
                let reply = mount.client.lookup_cached(directory, &entry.name)?;
                let location = (id, entry.name.clone());
                Some((
                    entry.name,
                    mount.grant_entry(&request, ReplyKind::Listing, location, reply)?,
                ))
            });
            Ok(grants.collect())
        })
        .await
    }

    pub async fn send_change(
        &self,
        change: Change,
        mutation: Mutation,
    ) -> Result<Option<GrantedEntry>> {
        self.send_request(move |mount, request| async move {
            mount.coherence.begin_change(&request, &change);
            let result = mount.apply_mutation(&change, mutation).await;
            let outcome =
                if result.is_ok() { ChangeOutcome::Applied } else { ChangeOutcome::Failed };
            mount.coherence.end_change(&request, &change, outcome);
            Ok(result?.and_then(|reply| {
                mount.grant_entry(&request, ReplyKind::Change, change.location, reply)
            }))
        })
        .await
    }
}
