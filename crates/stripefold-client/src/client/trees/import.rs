//! Builds an image from an untrusted stream of records, and attaches it.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefold_capture::OpenImage;
use stripefold_platform::Task;
use stripefold_protocol::image::{AttachOptions, ImageBuilder, ImageInode, ImageTree};
use stripefold_protocol::metadata::NewInode;
use stripefold_protocol::usage::Usage;
use stripefold_protocol::*;

use super::Trees;
use crate::Client;
use crate::{ImageWriter, LookupReply};

pub const MAX_IMPORT_PATH_LENGTH: usize = 4096;
const ROOT_KEY: u64 = 0;
const MAX_PENDING_PACK_COUNT: usize = 16;
const MAX_XATTR_VALUE_LENGTH: usize = 64 << 10;
/// Estimates of the memory until the attach, without names and values.
const ENTRY_BYTES: usize = 600;
const EXTENT_BYTES: usize = 200;
const XATTR_BYTES: usize = 100;
const QUOTA_CHECK_INTERVAL_BYTES: u64 = 64 << 20;

/// Paths are relative to the target, and a later record replaces an earlier one, as in an archive.
#[derive(Serialize, Deserialize)]
pub enum ImportRecord {
    /// `xattrs` includes the ACLs and the file capability. `extents`, `security` and `ctime` are ignored.
    Inode {
        path: Bytes,
        inode: Box<ImageInode>,
    },
    HardLink {
        path: Bytes,
        target: Bytes,
    },
    /// Bytes of the preceding inode, in order of offset.
    Data {
        offset: u64,
        bytes: Bytes,
    },
}

/// The key of a file, an offset in it, and the range of a pack that holds its bytes from there on.
type Piece = (u64, u64, Range<u64>);
type PackWrite = Task<Result<Vec<ExtentData>>>;

/// Dropping it leaves nothing, and frees the data that it has stored.
pub struct TreeImport {
    client: Client,
    parent: Arc<Inode>,
    name: Name,
    user: UserCredentials,
    /// The attributes of a directory without a record.
    default_directory: ImageInode,
    builder: ImageBuilder,
    last_key: u64,
    /// An estimate for the entries.
    memory_bytes: usize,
    /// By key, the names besides the first. The image repeats the inode for each.
    link_counts: BTreeMap<u64, usize>,
    writer: Arc<ImageWriter>,
    data_bytes: u64,
    pack: Vec<u8>,
    pieces: Vec<Piece>,
    pending_packs: VecDeque<(Vec<Piece>, PackWrite)>,
}

impl Trees<'_> {
    /// Fails at once if `user` cannot create `name`.
    pub async fn begin_import(
        self,
        (directory, name): (InodeId, Name),
        user: UserCredentials,
        umask: u16,
    ) -> Result<TreeImport> {
        let parent = self.client.get_walk_attributes(directory).await?;
        user.check_access(&parent.get_access_rules(), WRITE_ACCESS | EXECUTE_ACCESS)?;
        if let LookupReply::Found(_) = self.client.lookup(directory, &name).await? {
            return Err(Errno::Exists.into());
        }
        parent.check_writable()?;
        let shard_count = self.client.get_cluster().get_map().count_writable_shards();
        let shard = ShardId(self.client.get_runtime().generate_index(shard_count.into()) as u16);
        let inode = NewInode::new(FileKind::Directory, PERMISSION_BITS, user.uid, user.gid);
        let inode = NewInode { umask, ..inode }.inherit_from(&parent);
        let inode = inode.into_inode(
            directory,
            directory,
            0,
            self.client.0.metadata.context.clock.choose_time(),
        );
        let writer = Arc::new(self.begin_image(shard).await?);
        let mut import = TreeImport {
            client: self.client.clone(),
            parent,
            name,
            user,
            default_directory: ImageInode::new(&inode, Vec::new(), Vec::new()),
            builder: ImageBuilder::default(),
            last_key: ROOT_KEY,
            memory_bytes: 0,
            link_counts: BTreeMap::new(),
            writer,
            data_bytes: 0,
            pack: Vec::new(),
            pieces: Vec::new(),
            pending_packs: VecDeque::new(),
        };
        import.builder.insert_inode(ROOT_KEY, import.default_directory.clone());
        Ok(import)
    }
}

fn parse_path(path: &[u8]) -> Result<Vec<Name>> {
    if path.len() > MAX_IMPORT_PATH_LENGTH {
        return Err(Errno::NameTooLong.into());
    }
    let parse_component = |component: &[u8]| match component {
        b"" | b"." => None,
        b".." => Some(Err(Error::Invalid("a path contains \"..\"".into()))),
        _ => Some(Name::new(component)),
    };
    path.split(|byte| *byte == b'/').filter_map(parse_component).collect()
}

/// False for what Linux could neither set nor read, such as the attributes of macOS.
fn is_xattr_supported(name: &[u8], kind: FileKind) -> bool {
    name.starts_with(b"trusted.")
        || name.starts_with(b"security.")
        || name.starts_with(b"user.") && matches!(kind, FileKind::Regular | FileKind::Directory)
}

impl TreeImport {
    /// After an error the import has to be dropped.
    pub async fn add_record(&mut self, record: ImportRecord) -> Result<()> {
        match record {
            ImportRecord::Inode { path, inode } => self.add_inode(&path, *inode),
            ImportRecord::HardLink { path, target } => self.add_hard_link(&path, &target),
            ImportRecord::Data { offset, bytes } => self.add_data(offset, &bytes).await,
        }?;
        self.charge_memory().await
    }

    async fn charge_memory(&self) -> Result<()> {
        let pack_bytes = self.writer.get_stripe_length().min(self.data_bytes as usize);
        self.writer.charge_memory(self.memory_bytes + pack_bytes).await
    }

    /// Returns once all data and the image are durable.
    pub async fn seal_image(&mut self) -> Result<ImageTree> {
        self.write_pack(0).await?;
        for (key, link_count) in take(&mut self.link_counts) {
            let length = self.builder.find_inode(key).map_or(0, |inode| encode(inode).len());
            self.memory_bytes += 2 * length * link_count;
        }
        self.charge_memory().await?;
        self.writer.seal(take(&mut self.builder), ROOT_KEY).await
    }

    pub async fn attach_tree(self, tree: ImageTree) -> Result<Arc<Inode>> {
        self.client
            .get_trees()
            .attach_image(self.parent.id, &self.name, tree, AttachOptions::default())
            .await
    }

    fn is_directory(&mut self, key: u64) -> bool {
        self.builder.find_inode(key).is_some_and(|inode| inode.kind == FileKind::Directory)
    }

    fn insert_inode(&mut self, key: Option<u64>, inode: ImageInode) -> u64 {
        let xattrs =
            inode.xattrs.iter().map(|(name, value)| XATTR_BYTES + name.len() + value.len());
        let length =
            inode.symlink_target.len() + inode.security.count_bytes() + xattrs.sum::<usize>();
        self.memory_bytes += 2 * length;
        self.last_key += 1;
        let key = key.unwrap_or(self.last_key);
        self.builder.insert_inode(key, inode);
        key
    }

    fn insert_entry(&mut self, parent_key: u64, name: Name, key: u64) -> Result<u64> {
        if self
            .builder
            .find_entry(parent_key, &name)
            .is_some_and(|key| self.builder.has_entries(key))
        {
            return Err(Errno::IsDirectory.into());
        }
        self.memory_bytes += ENTRY_BYTES + 2 * name.as_bytes().len();
        self.builder.insert_entry(parent_key, name, key).map(|()| key)
    }

    /// Like `mkdir -p`, but follows no symlink.
    fn make_directories(&mut self, names: Vec<Name>) -> Result<u64> {
        names.into_iter().try_fold(ROOT_KEY, |parent_key, name| {
            match self.builder.find_entry(parent_key, &name) {
                Some(key) if self.is_directory(key) => Ok(key),
                Some(_) => Err(Error::Invalid(format!("its ancestor {name:?} is not a directory"))),
                None => {
                    let key = self.insert_inode(None, self.default_directory.clone());
                    self.insert_entry(parent_key, name, key)
                }
            }
        })
    }

    fn add_inode(&mut self, path: &[u8], inode: ImageInode) -> Result<()> {
        let (mut names, inode) = (parse_path(path)?, self.restrict_inode(inode)?);
        let is_directory = inode.kind == FileKind::Directory;
        let Some(name) = names.pop() else {
            is_directory.then_some(()).ok_or(Errno::IsDirectory)?;
            self.insert_inode(Some(ROOT_KEY), inode);
            return Ok(());
        };
        let parent_key = self.make_directories(names)?;
        let directory_key = (self.builder.find_entry(parent_key, &name))
            .filter(|key| is_directory && self.is_directory(*key));
        let key = self.insert_inode(directory_key, inode);
        if directory_key.is_none() {
            self.insert_entry(parent_key, name, key)?;
        }
        Ok(())
    }

    fn add_hard_link(&mut self, path: &[u8], target: &[u8]) -> Result<()> {
        let find_entry = |key, name| self.builder.find_entry(key, &name);
        let key = parse_path(target)?.into_iter().try_fold(ROOT_KEY, find_entry);
        let key = key.filter(|key| !self.is_directory(*key)).ok_or_else(|| {
            Error::Invalid(format!("link target \"{}\" is no earlier file", target.escape_ascii()))
        })?;
        let mut names = parse_path(path)?;
        let name = names.pop().ok_or(Errno::IsDirectory)?;
        let parent_key = self.make_directories(names)?;
        *self.link_counts.entry(key).or_default() += 1;
        self.insert_entry(parent_key, name, key).map(drop)
    }

    /// Returns what the user's system calls could make of `inode`.
    fn restrict_inode(&self, mut inode: ImageInode) -> Result<ImageInode> {
        let user = &self.user;
        match inode.kind {
            FileKind::CharacterDevice | FileKind::BlockDevice => {
                let is_whiteout = (inode.kind, inode.device) == (FileKind::CharacterDevice, 0);
                let is_permitted = is_whiteout || user.has_capability(Capability::Mknod);
                is_permitted.then_some(()).ok_or(Errno::NotPermitted)?;
            }
            FileKind::Symlink => (inode.mode, inode.device) = (PERMISSION_BITS, 0),
            _ => inode.device = 0,
        }
        let is_time_valid =
            |time: Timestamp| i64::try_from(time.0.div_euclid(1_000_000_000)).is_ok();
        if !(is_time_valid(inode.atime) && is_time_valid(inode.mtime))
            || inode.size > MAX_FILE_SIZE
            || inode.symlink_target.contains(&0)
        {
            return Err(Error::Invalid(format!(
                "one of atime {} ns, mtime {} ns, size {} and symlink target {:?} is out of range",
                inode.atime.0, inode.mtime.0, inode.size, inode.symlink_target
            )));
        }
        (inode.extents, inode.security) = Default::default();
        (inode.mode, inode.ctime) = (inode.mode & MODE_MASK, self.default_directory.ctime);
        for (name, value) in BTreeMap::from_iter(take(&mut inode.xattrs)) {
            if name.contains(&0) || value.len() > MAX_XATTR_VALUE_LENGTH {
                return Err(Error::Invalid(format!("extended attribute {name:?} is invalid")));
            }
            if let Some(xattr) = SecurityXattr::from_name(&name) {
                if xattr != SecurityXattr::Capability && Acl::parse(&value)?.has_undefined_id() {
                    return Err(Error::Invalid("its ACL names an unmapped user or group".into()));
                }
                inode.security.set_value(xattr, Some(&value), inode.kind, &mut inode.mode)?;
            } else if is_xattr_supported(&name, inode.kind) {
                inode.xattrs.push((name, value));
            }
        }
        user.check_owners_known(inode.uid, inode.gid)?;
        // The primary group is only a default, which a setgid directory overrides.
        let keeps_group = user.is_in_group(inode.gid) == Some(true)
            && (inode.gid != user.gid
                || inode.kind != FileKind::Directory && inode.mode & SETGID_BIT != 0);
        inode.restrict_to(user, None);
        if !user.has_capability(Capability::Chown) && !keeps_group {
            let ImageInode { gid, mode, .. } = self.default_directory;
            match inode.kind {
                FileKind::Directory => inode.mode |= mode & SETGID_BIT,
                _ if inode.gid != gid => inode.mode &= !SETGID_BIT,
                _ => {}
            }
            inode.gid = gid;
        }
        if inode.uid == u32::MAX || inode.gid == u32::MAX {
            return Err(Error::Invalid(format!("{} is not a valid uid or gid", u32::MAX)));
        }
        inode.validate().map(|()| inode)
    }

    async fn add_data(&mut self, mut offset: u64, mut bytes: &[u8]) -> Result<()> {
        let (end, capacity) =
            (offset.saturating_add(bytes.len() as u64), self.writer.get_stripe_length());
        let inode = self.builder.find_inode(self.last_key);
        if inode.is_none_or(|inode| inode.kind != FileKind::Regular || end > inode.size) {
            return Err(Error::Invalid(format!("the data up to offset {end} is outside the file")));
        }
        self.data_bytes += bytes.len() as u64;
        // The attach charges the quota, but an endless stream would fill the cluster before that.
        if self.data_bytes % QUOTA_CHECK_INTERVAL_BYTES < bytes.len() as u64 {
            let usage = Usage::from_bytes(self.data_bytes);
            self.client.reserve_quota(self.parent.id, usage).await?.cancel_charge();
        }
        while !bytes.is_empty() {
            let (start, length) = (self.pack.len(), bytes.len().min(capacity - self.pack.len()));
            self.pack.reserve_exact(capacity - start);
            self.pack.extend_from_slice(&bytes[..length]);
            let range = start as u64..self.pack.len() as u64;
            match self.pieces.last_mut() {
                Some((key, last_offset, last))
                    if (*key, *last_offset + (last.end - last.start))
                        == (self.last_key, offset) =>
                {
                    last.end = range.end;
                }
                _ => {
                    self.memory_bytes += EXTENT_BYTES;
                    self.pieces.push((self.last_key, offset, range));
                }
            }
            (offset, bytes) = (offset + length as u64, &bytes[length..]);
            if self.pack.len() == capacity {
                self.write_pack(MAX_PENDING_PACK_COUNT).await?;
            }
        }
        Ok(())
    }

    /// Starts to write the open pack, and waits until at most `max_pending_count` are unfinished.
    async fn write_pack(&mut self, max_pending_count: usize) -> Result<()> {
        let (writer, pack) = (self.writer.clone(), Bytes::from(take(&mut self.pack)));
        let permit = writer.reserve_write_memory().await;
        let task = self.client.get_runtime().spawn_scoped(async move {
            let _permit = permit;
            writer.write_data(pack).await
        });
        self.pending_packs.push_back((take(&mut self.pieces), task));
        while self.pending_packs.len() > max_pending_count
            && let Some((pieces, task)) = self.pending_packs.pop_front()
        {
            let mut pack_offset = 0;
            for data in task.await? {
                let part = Extent { offset: pack_offset, data };
                pack_offset = part.get_end();
                for (key, offset, range) in &pieces {
                    if let Some(mut extent) = part.intersect(range.start, range.end)
                        && let Some(inode) = self.builder.find_inode(*key)
                    {
                        extent.offset = offset + (extent.offset - range.start);
                        inode.extents.reserve_exact(usize::from(inode.extents.is_empty()));
                        inode.extents.push(extent);
                    }
                }
            }
        }
        Ok(())
    }
}
