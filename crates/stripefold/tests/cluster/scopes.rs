//! Restricted certificates. Requests go through the RPC library too, past the client's own checks.

use std::fs::{self, Permissions};
use std::io::Read;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;

use bytes::Bytes;
use stripefold::config::ClusterOptions;
use stripefold_platform::Runtime;
use stripefold_protocol::access::{Access, GetCapabilityKey, Resource};
use stripefold_protocol::image::{AttachOptions, FindImageTree, ImageTree};
use stripefold_protocol::metadata::*;
use stripefold_protocol::storage::*;
use stripefold_protocol::*;
use stripefold_rpc::{Capability, ClusterClient};

use crate::harness::*;
use crate::operations::HelperMount;
use crate::posix::support::run_cli_script;

const CACHE: CacheId = CacheId(7);
const PACKED_LENGTH: usize = 5000;
const STRIPED_LENGTH: usize = 300_000;

struct Caller {
    cluster: ClusterClient,
    tokio: tokio::runtime::Runtime,
    options: ClusterOptions,
}

impl Caller {
    /// Issues a certificate with the options `restrictions`.
    fn connect(cluster: &TestCluster, name: &str, restrictions: &[&str]) -> Self {
        let path = cluster.get_state_directory().join(name).with_extension("pem");
        let mut command = cluster.create_command(&["admin", "issue-certificate", name, "--output"]);
        run_command(command.arg(&path).args(restrictions));
        let options =
            ClusterOptions { credentials: Some(path), ..cluster.local.get_cluster_options() };
        let tokio = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let runtime = Runtime::from_tokio(tokio.handle().clone());
        let network = options.create_network(&[Role::Client]).unwrap();
        let cluster = ClusterClient::new(runtime, network, options.load_config().unwrap());
        tokio.block_on(cluster.wait_for_map_version(1));
        Self { cluster, tokio, options }
    }

    fn start_mount(&self, cluster: &TestCluster) -> HelperMount {
        let path = self.options.credentials.as_ref().unwrap();
        let mut mount = HelperMount::configure(cluster, &format!("credentials={}", path.display()));
        run_command(&mut mount.command);
        mount
    }

    fn call_shard<R: Request>(&self, shard: ShardId, request: R) -> Result<R::Response> {
        let deadline = self.cluster.get_runtime().now() + WAIT_TIMEOUT;
        self.tokio.block_on(self.cluster.call_leader(shard, &request, deadline))
    }

    fn call_holder<R: Request>(&self, stripe: Stripe, index: u8, request: R) -> Result<Bytes> {
        let map = self.cluster.get_map();
        let slot = stripe.iterate_slots().nth(index.into()).unwrap();
        let node = &map.nodes[&map.get_placement_group(stripe.group).unwrap().slots[slot].holder];
        let call =
            self.cluster.get_rpc().call_with_payload(&node.address, &request, vec![], WAIT_TIMEOUT);
        self.tokio.block_on(call).map(|(_, payload)| payload)
    }

    fn open_session(&self, shard: ShardId) -> SessionHandle {
        self.call_shard(shard, OpenSession { shard, client: Default::default() }).unwrap().session
    }

    /// Sends `operation` to the shard of `inode`.
    fn send_operation(&self, inode: InodeId, operation: Operation) -> Result<Effects> {
        let session = self.open_session(inode.get_shard());
        let (sequence, completed_below, stripe_watermark, observed_time, ticket) =
            Default::default();
        self.call_shard(
            session.shard,
            Mutate {
                session,
                cache: CACHE,
                sequence,
                completed_below,
                stripe_watermark,
                observed_time,
                operation,
                ticket,
            },
        )
    }

    fn look_up_name(&self, directory: InodeId, name: &str) -> Result<FoundEntry> {
        let (shard, name) = (directory.get_shard(), create_name(name));
        Ok(self
            .call_shard(shard, Lookup { shard, directory, name, cache: CACHE, is_prefetch: false })?
            .value
            .unwrap())
    }

    fn read_first_extent(&self, inode: InodeId) -> Result<ExtentData> {
        let page = self.call_shard(inode.get_shard(), GetExtents { inode, start: 0, end: 1 })?;
        Ok(page.value.extents[0].data.clone())
    }

    fn wait_for_stripe(&self, inode: InodeId) -> (Stripe, std::ops::Range<u32>) {
        let find_stripe = || match self.read_first_extent(inode).unwrap() {
            ExtentData::Stripe { stripe, offset, length } => {
                Some((stripe, offset..offset + length))
            }
            ExtentData::Inline(_) => None,
        };
        wait_until("the file is packed", || find_stripe().is_some());
        find_stripe().unwrap()
    }

    #[track_caller]
    fn assert_stripe_refused(&self, stripe: Stripe, offset: u32) {
        let range = offset..offset + 1;
        let (index, _) = stripe.locate_range(&range).unwrap();
        assert_denied(self.call_holder(
            stripe,
            index,
            ReadStripeRange { stripe, range: range.clone() },
        ));
        assert_denied(self.call_shard(stripe.id.shard, DecodeStripeRange { stripe, range }));
        for index in 0..stripe.get_fragment_count() as u8 {
            let (read, holder) = (ReadFragment::new(stripe, index, 0..1), Default::default());
            assert_denied(self.call_holder(stripe, index, read.clone()));
            assert_denied(self.call_holder(stripe, index, ReadOrRedirect(read.clone())));
            assert_denied(self.call_holder(stripe, index, ReadCachedFragment { read, holder }));
        }
        assert_denied(self.write_fragment(stripe));
    }

    fn write_fragment(&self, stripe: Stripe) -> Result<Bytes> {
        let (node, fragment_index, group_epoch, may_use_reserve, latency_sample) =
            Default::default();
        self.call_holder(
            stripe,
            0,
            WriteFragment {
                node,
                stripe,
                fragment_index,
                group_epoch,
                may_use_reserve,
                latency_sample,
            },
        )
    }
}

#[track_caller]
fn assert_denied<T: std::fmt::Debug>(result: Result<T>) {
    assert_eq!(result.unwrap_err(), Errno::AccessDenied.into());
}

#[track_caller]
fn assert_errno<T: std::fmt::Debug>(result: std::io::Result<T>, expected: i32) {
    assert_eq!(result.unwrap_err().raw_os_error(), Some(expected));
}

fn create_name(text: &str) -> Name {
    Name::new(text.as_bytes()).unwrap()
}

fn get_inode_id(path: impl AsRef<Path>) -> InodeId {
    InodeId(fs::metadata(path).unwrap().ino())
}

fn build_creation(directory: InodeId, uid: u32) -> Operation {
    let inode = NewInode::new(FileKind::Regular, 0o644, uid, 1);
    Operation::Create { directory, name: create_name("new"), inode }
}

fn build_truncation(inode: InodeId) -> Operation {
    let changes = vec![FileChange::SetSize { size: 0 }];
    Operation::Commit { inode, changes, attributes: Default::default() }
}

fn build_rename(source_directory: InodeId, target_directory: InodeId) -> Operation {
    Operation::Rename(Rename {
        source_directory,
        source_name: create_name("packed"),
        target_directory,
        target_name: create_name("renamed"),
        target_shard: target_directory.get_shard(),
        mode: RenameMode::Replace,
    })
}

/// `/tenant` and `/secret` each have the files `packed` and `striped`, all created in `/secret`.
fn start_cluster() -> TestCluster {
    let cluster = TestCluster::configure().with_storage_nodes(6).with_mounts(1).start();
    let [tenant, secret] = ["tenant", "secret"].map(|name| cluster.get_mountpoint(0).join(name));
    [&tenant, &secret].into_iter().for_each(|directory| fs::create_dir(directory).unwrap());
    for (name, length) in [("packed", PACKED_LENGTH), ("striped", STRIPED_LENGTH)] {
        fs::write(secret.join("moved"), generate_bytes(1, length)).unwrap();
        fs::write(secret.join(name), generate_bytes(2, length)).unwrap();
        fs::rename(secret.join("moved"), tenant.join(name)).unwrap();
    }
    cluster
}

#[test]
fn nodes_refuse_inodes_and_stripes_outside_the_subtree() {
    let cluster = start_cluster();
    let root = cluster.get_mountpoint(0);
    fs::write(root.join("tenant/left"), "text").unwrap();
    fs::rename(root.join("tenant/left"), root.join("secret/left")).unwrap();
    let [tenant, secret, packed, striped, left] =
        ["tenant", "secret", "secret/packed", "secret/striped", "secret/left"]
            .map(|path| get_inode_id(root.join(path)));
    let unrestricted = Caller::connect(&cluster, "unrestricted", &[]);
    let caller = Caller::connect(&cluster, "tenant", &["--subtree", "/tenant"]);
    let own_file = caller.look_up_name(tenant, "packed").unwrap().entry.inode;

    // Neither a tag of another file nor one of another certificate is accepted.
    let other = Caller::connect(&cluster, "other", &["--subtree", "/secret"]);
    other.look_up_name(secret, "striped").unwrap();
    let [table, other_table] =
        [&caller, &other].map(|caller| caller.cluster.get_rpc().get_capabilities().unwrap());
    let [own, foreign] = [(table, own_file), (other_table, striped)].map(|(table, inode)| {
        table.find_capability(&Access::Inode(inode, Permission::Read)).unwrap()
    });
    table.insert_capability(Capability { resource: Resource::from_file(packed), ..own });
    table.insert_capability(foreign);

    for inode in [InodeId::ROOT, secret, packed, striped, left] {
        let shard = inode.get_shard();
        let result =
            caller.call_shard(shard, GetInodes { shard, inodes: vec![inode], cache: CACHE });
        assert_eq!(result.err(), (inode != InodeId::ROOT).then_some(Errno::AccessDenied.into()));
        assert_denied(caller.call_shard(shard, GetXattrs { inode }));
        assert_denied(caller.read_first_extent(inode));
        assert_denied(caller.send_operation(inode, build_truncation(inode)));
        let (name, target) = (create_name("link"), Entry { inode, kind: FileKind::Regular });
        assert_denied(
            caller.send_operation(tenant, Operation::Link { directory: tenant, name, target }),
        );
        let (session, lock) =
            (caller.open_session(shard), FileLock::for_range(LockMode::Shared, 0, 1));
        let kind = LockRequestKind::Try;
        assert_denied(
            caller.call_shard(shard, RequestLock { session, inode, lock, kind, ticket: None }),
        );
    }
    for directory in [InodeId::ROOT, secret] {
        let (shard, name) = (directory.get_shard(), create_name("packed"));
        assert_denied(caller.look_up_name(directory, "packed"));
        assert_denied(caller.send_operation(directory, build_creation(directory, 1)));
        assert_denied(caller.send_operation(directory, Operation::Unlink { directory, name }));
        assert_denied(caller.send_operation(directory, build_rename(directory, tenant)));
        assert_denied(caller.send_operation(tenant, build_rename(tenant, directory)));
        let request = ReadTree {
            shard,
            directories: vec![directory],
            max_weight: 99,
            should_materialize: false,
            cache: CACHE,
        };
        let items = caller.call_shard(shard, request).unwrap().value;
        assert!(matches!(&items[..], [TreeItem { content: None, .. }]), "{items:?}");
        let keys = [LeaseKey::Contents, LeaseKey::Attributes, LeaseKey::Exclusive]
            .map(|build_key| build_key(directory));
        let request = AcquireLeases {
            session: caller.open_session(shard),
            cache: CACHE,
            keys: keys.into(),
            urgent_keys: keys.into(),
        };
        let grants = caller.call_shard(shard, request).unwrap();
        // The attributes of an ancestor hold its quota.
        let expected = [false, directory == InodeId::ROOT, false];
        assert!(grants.iter().map(Option::is_some).eq(expected), "{grants:?}");
    }

    let (shard, inodes) = (InodeId::ROOT.get_shard(), vec![InodeId::ROOT]);
    assert_denied(caller.call_shard(shard, usage::GetUsage { shard, inodes: inodes.clone() }));
    let request =
        GetPartitionReport { shard, directory: InodeId::ROOT, cache: CACHE, is_prefetch: false };
    assert_denied(caller.call_shard(shard, request));
    let reply = caller.call_shard(shard, GetInodes { shard, inodes, cache: CACHE }).unwrap();
    let ancestor = reply.value[0].as_ref().unwrap();
    assert_eq!((ancestor.mode, ancestor.link_count, ancestor.mtime), (0, 2, Timestamp(0)));

    let (pack, own_range) = caller.wait_for_stripe(own_file);
    let range = own_range.start..own_range.start + 1;
    let index = pack.locate_range(&range).unwrap().0;
    let bytes = caller.call_holder(pack, index, ReadStripeRange { stripe: pack, range }).unwrap();
    assert_eq!(bytes, generate_bytes(1, PACKED_LENGTH)[..1]);
    for inode in [packed, striped] {
        let (stripe, range) = unrestricted.wait_for_stripe(inode);
        caller.assert_stripe_refused(stripe, range.start);
        caller.assert_stripe_refused(stripe, range.end - 1);
        let data = ExtentData::Stripe { stripe, offset: range.start, length: 1 };
        let changes = vec![FileChange::Write { offset: 0, data }];
        let commit = Operation::Commit { inode: own_file, changes, attributes: Default::default() };
        assert!(matches!(caller.send_operation(own_file, commit), Err(Error::Invalid(_))));
    }

    // A truncation leaves the removed bytes in the stripe.
    fs::File::options()
        .write(true)
        .open(root.join("secret/striped"))
        .unwrap()
        .set_len(9999)
        .unwrap();
    fs::rename(root.join("secret"), root.join("tenant/secret")).unwrap();
    caller.look_up_name(secret, "striped").unwrap();
    caller.assert_stripe_refused(caller.wait_for_stripe(striped).0, 9999);
    fs::rename(root.join("tenant/secret"), root.join("secret")).unwrap();
    wait_until("the moved directory is refused", || {
        caller.look_up_name(secret, "striped").is_err()
    });
    assert_eq!(caller.read_first_extent(striped), Err(Errno::Stale.into()));
    fs::rename(root.join("tenant/packed"), root.join("secret/moved")).unwrap();
    wait_until("the moved file is refused", || {
        caller.send_operation(own_file, build_truncation(own_file)).err()
            == Some(Errno::Stale.into())
    });
}

#[test]
fn a_subtree_mount_works_with_two_storage_nodes_down() {
    let cluster = start_cluster();
    let caller = Caller::connect(&cluster, "tenant", &["--subtree", "/tenant"]);
    let mount = caller.start_mount(&cluster);
    let (inside, outside) = (&mount.mountpoint, cluster.get_mountpoint(0).join("tenant"));
    let entry = caller.look_up_name(get_inode_id(inside), "packed").unwrap().entry;
    let (pack, range) = caller.wait_for_stripe(entry.inode);

    fs::create_dir_all(inside.join("a/b")).unwrap();
    for length in [10, PACKED_LENGTH, 5 << 20] {
        let (temporary, content) = (inside.join("a/b/file"), generate_bytes(3, length));
        fs::write(&temporary, &content).unwrap();
        fs::rename(&temporary, inside.join("file")).unwrap();
        assert!(fs::read(outside.join("file")).unwrap() == content);
        let (mut file, mut bytes) = (fs::File::open(inside.join("file")).unwrap(), Vec::new());
        fs::remove_file(outside.join("file")).unwrap();
        assert!(!inside.join("file").exists());
        file.read_to_end(&mut bytes).unwrap();
        assert!(bytes == content);
    }

    run_command(
        cluster
            .create_command(&["quota", "set", "--bytes", "20MiB"])
            .arg(cluster.get_mountpoint(0)),
    );
    assert_errno(fs::write(inside.join("a/large"), vec![1; 30 << 20]), libc::EDQUOT);
    run_command(cluster.create_command(&["tree", "usage"]).arg(inside));
    let mut clone = cluster.create_command(&["tree", "clone", "a", "copy"]);
    let output = run_failing_command(clone.current_dir(inside));
    assert!(output.contains("restricted certificate"), "{output}");
    run_command(cluster.create_command(&["tree", "remove"]).arg(inside.join("a")));

    let map = caller.cluster.get_map();
    for slot in
        pack.iterate_slots().skip((range.start / pack.get_fragment_length()) as usize).take(2)
    {
        let holder = map.get_placement_group(pack.group).unwrap().slots[slot].holder;
        cluster.kill_process(&map.nodes[&holder].name);
    }
    assert!(fs::read(inside.join("packed")).unwrap() == generate_bytes(1, PACKED_LENGTH));
    assert!(fs::read(inside.join("striped")).unwrap() == generate_bytes(1, STRIPED_LENGTH));
}

#[test]
fn status_warns_of_a_policy_whose_certificate_is_revoked() {
    let cluster = TestCluster::start();
    let run = |arguments: &[&str]| run_command(&mut cluster.create_command(arguments));
    let caller = Caller::connect(&cluster, "setter", &[]);
    let mount = caller.start_mount(&cluster);
    let script = "mkdir logs; stripefold policy set logs --expire-after 10s";
    run_cli_script(&mount.mountpoint, script);
    drop(mount);
    assert!(!run(&["status"]).contains("policy"));
    run(&["admin", "revoke-certificate", "setter"]);
    wait_until("status warns", || {
        let is_warning =
            |line: &str| line.contains("/logs") && line.contains("revoked certificate");
        run(&["status"]).lines().any(is_warning)
    });
}

#[test]
fn a_read_only_certificate_changes_nothing() {
    let cluster = start_cluster();
    let caller = Caller::connect(&cluster, "reader", &["--read-only"]);
    let mount = caller.start_mount(&cluster);
    let path = mount.mountpoint.join("secret/striped");
    assert!(fs::read(&path).unwrap() == generate_bytes(2, STRIPED_LENGTH));
    assert_errno(fs::write(&path, ""), libc::EROFS);

    let (file, directory) = (get_inode_id(&path), get_inode_id(path.parent().unwrap()));
    let accesses =
        vec![FileAccess { inode: file, previous_atime: Timestamp(0), time: Timestamp(1) }];
    let errors = [
        caller
            .call_shard(file.get_shard(), RecordAccesses { shard: file.get_shard(), accesses })
            .unwrap_err(),
        caller.send_operation(file, build_truncation(file)).unwrap_err(),
        caller.send_operation(directory, build_creation(directory, 1)).unwrap_err(),
        caller.send_operation(directory, build_rename(directory, directory)).unwrap_err(),
        caller.write_fragment(caller.wait_for_stripe(file).0).unwrap_err(),
    ];
    assert_eq!(errors.map(|error| error.to_errno()), [Errno::ReadOnly; 5]);
    let result = caller.call_shard(InodeId::ROOT.get_shard(), GetCapabilityKey);
    assert!(matches!(result, Err(Error::Unauthorized(_))));
}

#[test]
fn a_squashed_certificate_lacks_the_rights_of_root() {
    let cluster = start_cluster();
    let root = cluster.get_mountpoint(0);
    fs::write(root.join("inline"), "text").unwrap();
    let unrestricted = Caller::connect(&cluster, "unrestricted", &[]);
    let build_chown = |inode, id, mode| {
        let attributes = AttributeChanges {
            mode: Some(mode),
            uid: Some(id),
            gid: Some(id),
            ..Default::default()
        };
        Operation::Commit { inode, changes: vec![], attributes }
    };
    let files = [
        ("inline", 0o600),
        ("tenant/striped", 0o600),
        ("tenant/packed", 0o644),
        ("secret/packed", 0o666),
        ("secret", 0o700),
    ];
    let [inline, private, public, hidden, secret] = files.map(|(path, mode)| {
        let inode = get_inode_id(root.join(path));
        wait_until("no write lease conflicts", || {
            unrestricted.send_operation(inode, build_chown(inode, 0, mode)).is_ok()
        });
        inode
    });
    let caller = Caller::connect(&cluster, "squashed", &["--squash-root"]);
    let tenant = get_inode_id(root.join("tenant"));
    assert_eq!(caller.look_up_name(InodeId::ROOT, "inline").unwrap().inode.unwrap().extents, None);
    ["striped", "packed"]
        .into_iter()
        .for_each(|name| drop(caller.look_up_name(tenant, name).unwrap()));
    [inline, private, hidden]
        .into_iter()
        .for_each(|inode| assert_denied(caller.read_first_extent(inode)));
    caller.assert_stripe_refused(unrestricted.wait_for_stripe(private).0, 0);
    assert_denied(caller.look_up_name(secret, "packed"));
    assert_denied(caller.send_operation(public, build_truncation(public)));
    for (inode, operation) in [
        (public, build_chown(public, 1, 0o666)),
        (tenant, build_chown(tenant, 0, 0o777)),
        (InodeId::ROOT, build_creation(InodeId::ROOT, 0)),
        (
            InodeId::ROOT,
            Operation::Unlink { directory: InodeId::ROOT, name: create_name("inline") },
        ),
    ] {
        assert_eq!(
            caller.send_operation(inode, operation).unwrap_err(),
            Errno::NotPermitted.into()
        );
    }

    let mount = caller.start_mount(&cluster);
    let get_path = |path| mount.mountpoint.join(path);
    assert!(fs::read(get_path("tenant/packed")).unwrap() == generate_bytes(1, PACKED_LENGTH));
    assert_errno(fs::read(get_path("inline")), libc::EACCES);
    assert_errno(fs::write(get_path("tenant/packed"), ""), libc::EACCES);
    assert_errno(
        fs::set_permissions(get_path("inline"), Permissions::from_mode(0o666)),
        libc::EPERM,
    );
    // The same tree now belongs to another user, whose rights the certificate has.
    for (inode, mode) in
        [(private, 0o600), (public, 0o644), (hidden, 0o666), (secret, 0o700), (tenant, 0o755)]
    {
        wait_until("no write lease conflicts", || {
            unrestricted.send_operation(inode, build_chown(inode, 2001, mode)).is_ok()
        });
    }
    assert!(fs::read(get_path("tenant/packed")).unwrap() == generate_bytes(1, PACKED_LENGTH));
    for result in [
        fs::read(get_path("tenant/striped")).map(drop),
        fs::read(get_path("secret/packed")).map(drop),
        fs::read_dir(get_path("secret"))
            .and_then(|mut entries| entries.try_for_each(|entry| entry.map(drop))),
        fs::write(get_path("tenant/packed"), ""),
        fs::write(get_path("tenant/new"), ""),
        fs::remove_file(get_path("tenant/packed")),
        fs::rename(get_path("tenant/packed"), get_path("moved")),
        fs::hard_link(get_path("secret/packed"), get_path("link")),
        rustix::fs::listxattr(get_path("secret/packed"), &mut [0; 64])
            .map(drop)
            .map_err(Into::into),
    ] {
        assert_errno(result, libc::EACCES);
    }
    assert_errno(
        fs::set_permissions(get_path("secret"), Permissions::from_mode(0o777)),
        libc::EPERM,
    );
    assert_errno(fs::rename(get_path("secret"), get_path("moved")), libc::EPERM);

    fs::create_dir(get_path("own")).unwrap();
    fs::write(get_path("own/file"), "text").unwrap();
    assert_errno(chown(get_path("own/file"), Some(0), None), libc::EPERM);
    assert_ne!(root.join("own/file").metadata().unwrap().uid(), 0);
    fs::remove_dir_all(get_path("own")).unwrap();
}

#[test]
fn a_mounted_subdirectory_is_coherent_and_survives_a_rename() {
    let cluster = start_cluster();
    let root = cluster.get_mountpoint(0);
    let mut mount = HelperMount::configure(&cluster, "subdirectory=/tenant/jobs");
    assert!(run_failing_command(&mut mount.command).contains("no entry \"jobs\""));
    fs::create_dir(root.join("tenant/jobs")).unwrap();
    run_command(&mut mount.command);
    fs::rename(root.join("tenant/jobs"), root.join("jobs")).unwrap();
    for round in 0..20 {
        let path = mount.mountpoint.join("file");
        assert!((0..10).all(|_| !path.exists()));
        fs::write(root.join("jobs/file"), [round]).unwrap();
        assert!((0..10).all(|_| fs::read(&path).unwrap() == [round]));
        assert_eq!(fs::read_dir(&mount.mountpoint).unwrap().count(), 1);
        fs::remove_file(root.join("jobs/file")).unwrap();
    }
    fs::set_permissions(root.join("jobs"), Permissions::from_mode(0o701)).unwrap();
    assert_eq!(mount.mountpoint.metadata().unwrap().mode() & 0o777, 0o701);
}

#[test]
fn workspaces_use_only_readable_snapshots_from_within_the_subtree_needs_root() {
    crate::posix::support::require_root();
    let cluster = start_cluster();
    let root = cluster.get_mountpoint(0);
    let secret_snapshot = run_cli_script(
        &root,
        "umask 022; chmod 777 tenant; mkdir -p tenant/{base,private,closed/inner} secret/base
         mv tenant/{packed,striped} tenant/base; install -m 600 secret/packed tenant/private
         chmod 700 tenant/closed; cp secret/packed secret/base
         for source in tenant/{base,private,closed/inner} secret/base; do
             stripefold snapshot create $source main-1
         done | tail -1
         chmod 755 tenant/closed; rm secret/base/packed tenant/base/striped; mv secret/base tenant/moved",
    );
    let caller = Caller::connect(&cluster, "tenant", &["--subtree", "/tenant", "--squash-root"]);
    let mount = caller.start_mount(&cluster);
    let script = "stripefold tree clone base@main clone
        stripefold workspace run base@main job --publish output/striped=file --publish output=directory \\
            -- sh -c 'mkdir output; cp packed striped output; ln -s packed output/symlink'; ls -A";
    assert_eq!(
        run_cli_script(&mount.mountpoint, script),
        "base\nclone\nclosed\ndirectory\nfile\nmoved\nprivate"
    );
    for path in ["file", "clone/striped", "directory/striped"] {
        assert!(
            fs::read(root.join("tenant").join(path)).unwrap() == generate_bytes(1, STRIPED_LENGTH)
        );
    }

    let [tenant, secret, moved, clone] = ["tenant", "secret", "tenant/moved", "tenant/clone"]
        .map(|path| get_inode_id(root.join(path)));
    let find_tree = |caller: &Caller, root, path: &[&str]| {
        let key = SnapshotKey {
            source: path.iter().copied().map(create_name).collect(),
            name: create_name("main"),
        };
        let query = SnapshotQuery { root, key, owner_uid: 0, user: UserCredentials::ROOT };
        caller.call_shard(ShardId(0), FindSnapshotTree(query)).map(|reply| reply.value)
    };
    assert_denied(find_tree(&caller, InodeId::ROOT, &["secret", "base"]));
    assert_denied(find_tree(&caller, moved, &[]));
    for (root, errno) in [(secret, Errno::AccessDenied), (clone, Errno::NotFound)] {
        let result = caller.call_shard(ShardId(0), RenewTemporaryTree { shard: ShardId(0), root });
        assert_eq!(result.unwrap_err(), errno.into());
    }
    assert_eq!(find_tree(&caller, tenant, &["moved"]).unwrap_err(), Errno::NotFound.into());
    assert!(find_tree(&caller, tenant, &["private"]).unwrap().is_none());
    assert!(find_tree(&caller, tenant, &["closed", "inner"]).unwrap().is_none());
    let unrestricted = Caller::connect(&cluster, "unrestricted", &[]);
    let names = Path::new(&secret_snapshot).strip_prefix(&root).unwrap().iter();
    let directory = names.fold(InodeId::ROOT, |parent, name| {
        unrestricted.look_up_name(parent, name.to_str().unwrap()).unwrap().entry.inode
    });
    assert_denied(caller.call_shard(directory.get_shard(), FindImageTree { directory }));

    let user = UserCredentials { uid: 1, gid: 1, groups: None, capabilities: 0 };
    let options = AttachOptions { new_owner: Some(user.clone()), ..Default::default() };
    let [own_tree, foreign_tree] = [
        find_tree(&caller, tenant, &["base"]),
        find_tree(&unrestricted, InodeId::ROOT, &["secret", "base"]),
    ]
    .map(|tree| tree.unwrap().unwrap());
    let altered_tree = ImageTree { image: foreign_tree.image, ..own_tree.clone() };
    for (directory, tree, options) in [
        (tenant, &foreign_tree, options.clone()),
        (tenant, &altered_tree, options.clone()),
        (secret, &own_tree, options.clone()),
        (tenant, &own_tree, AttachOptions::default()),
        (tenant, &own_tree, AttachOptions { is_read_only: true, ..options.clone() }),
        (tenant, &own_tree, AttachOptions { inherited_gid: Some(0), ..options.clone() }),
        (tenant, &own_tree, AttachOptions { new_owner: Some(UserCredentials::ROOT), ..options }),
    ] {
        let (name, tree) = (create_name("new"), Box::new(tree.clone()));
        let temporary_tree = TemporaryTree { directory, name: name.clone(), creator: user.clone() };
        let content = TreeContent::Image(tree.clone(), options.clone());
        for operation in [
            Operation::CreateTemporaryTree(temporary_tree, content.into()),
            Operation::AttachImage { directory, name, tree, options },
        ] {
            let error = caller.send_operation(directory, operation).unwrap_err();
            assert!(
                matches!(
                    error,
                    Error::Unauthorized(_)
                        | Error::Posix(Errno::AccessDenied | Errno::NotPermitted)
                ),
                "{error}"
            );
        }
    }
    let (name, tree) = (create_name("new"), own_tree.into());
    caller
        .send_operation(tenant, Operation::AttachImage { directory: tenant, name, tree, options })
        .unwrap();
}

#[test]
fn file_in_the_subtree_is_permitted_without_a_lookup() {
    let cluster = start_cluster();
    let [own, foreign] = ["tenant/striped", "secret/striped"]
        .map(|path| get_inode_id(cluster.get_mountpoint(0).join(path)));
    let caller = Caller::connect(&cluster, "tenant", &["--subtree", "/tenant"]);
    wait_until("the file's shard knows its new name", || caller.read_first_extent(own).is_ok());
    assert_denied(caller.read_first_extent(foreign));
}

#[test]
fn store_is_saved_in_a_file_that_was_created_outside_the_subtree() {
    check_stores_to_moved_file("");
}

#[test]
fn store_is_saved_in_an_unlinked_file_from_outside_the_subtree() {
    check_stores_to_moved_file(r#"os.unlink("packed"); time.sleep(4)"#);
}

#[test]
fn unlinked_file_of_another_tenant_gets_no_lease() {
    let cluster = start_cluster();
    let path = cluster.get_mountpoint(0).join("secret/striped");
    let (_file, inode) = (fs::File::open(&path).unwrap(), get_inode_id(&path));
    fs::remove_file(&path).unwrap();
    let (shard, keys) = (inode.get_shard(), vec![LeaseKey::Contents(inode)]);
    let caller = Caller::connect(&cluster, "tenant", &["--subtree", "/tenant"]);
    let pin = Operation::SetPinned { inodes: vec![inode], is_pinned: true };
    assert_denied(caller.send_operation(inode, pin));
    let session = caller.open_session(shard);
    let request = AcquireLeases { session, cache: CACHE, urgent_keys: keys.clone(), keys };
    assert!(matches!(caller.call_shard(shard, request).unwrap()[..], [None]));
}

/// Runs the Python statement `setup` once both mounts have opened the file.
fn check_stores_to_moved_file(setup: &str) {
    let cluster = start_cluster();
    let remote = cluster.get_mountpoint(0).join("tenant/packed");
    let caller = Caller::connect(&cluster, "tenant", &["--subtree", "/tenant"]);
    let has_name = || caller.read_first_extent(get_inode_id(&remote)).is_ok();
    wait_until("the file's shard knows its new name", has_name);
    let script = format!(
        r#"python3 -c '
import mmap, os, time
file = open("packed", "r+b")
remote = "/proc/self/fd/%d" % os.open({remote:?}, os.O_RDONLY)
{setup}
mapping = mmap.mmap(file.fileno(), 0)
for _ in range(10):
    value = mapping[0]
    with open(remote, "r+b") as writer:
        writer.write(bytes([value ^ 1]))
    mapping[0] = value
    mapping.flush()
    assert open(remote, "rb").read()[0] == value, "the store is lost"
'"#
    );
    run_cli_script(&caller.start_mount(&cluster).mountpoint, &script);
}

#[test]
#[should_panic(expected = "the write has failed: Os { code: 116")]
fn known_issue_replaced_open_file_with_an_outer_link_stays_usable() {
    let cluster = start_cluster();
    let root = cluster.get_mountpoint(0);
    fs::hard_link(root.join("tenant/packed"), root.join("secret/link")).unwrap();
    let mount =
        Caller::connect(&cluster, "tenant", &["--subtree", "/tenant"]).start_mount(&cluster);
    let file = crate::posix::support::open_read_write(mount.mountpoint.join("packed"));
    fs::rename(mount.mountpoint.join("striped"), mount.mountpoint.join("packed")).unwrap();
    // The refusal begins once the file's shard has learned that the name is gone.
    let deadline = std::time::Instant::now() + WAIT_TIMEOUT;
    while std::time::Instant::now() < deadline {
        let result = std::io::Write::write_all(&mut &file, b"text").and_then(|()| file.sync_all());
        result.expect("the write has failed");
    }
}

#[test]
#[should_panic(expected = "./program: Permission denied")]
fn known_issue_squashing_keeps_the_rights_of_other_users_needs_root() {
    crate::posix::support::require_root();
    let cluster = start_cluster();
    run_cli_script(
        &cluster.get_mountpoint(0),
        "chmod 755 tenant; install -m 711 /bin/true tenant/program; install -m 622 /dev/null tenant/log",
    );
    let caller = Caller::connect(&cluster, "tenant", &["--subtree", "/tenant", "--squash-root"]);
    let script =
        "setpriv --reuid 1234 --regid 1234 --clear-groups sh -ec 'flock 3 3>>log; ./program'";
    run_cli_script(&caller.start_mount(&cluster).mountpoint, script);
}

#[test]
#[should_panic(expected = "root can stat a private file")]
fn known_issue_squashed_root_cannot_stat_a_private_file_needs_root() {
    let cluster = start_cluster();
    let directory = cluster.get_mountpoint(0).join("secret");
    chown(&directory, Some(2001), Some(2001)).unwrap();
    fs::set_permissions(&directory, Permissions::from_mode(0o700)).unwrap();
    let mount = Caller::connect(&cluster, "squashed", &["--squash-root"]).start_mount(&cluster);
    let result = fs::metadata(mount.mountpoint.join("secret/packed"));
    assert!(result.is_err(), "root can stat a private file");
}

#[test]
fn squashed_root_can_truncate_an_open_file_whose_directory_is_deleted_needs_root() {
    let cluster = TestCluster::configure().with_setting("garbage_retention=2s").start();
    let mount = Caller::connect(&cluster, "squashed", &["--squash-root"]).start_mount(&cluster);
    let directory = mount.mountpoint.join("directory");
    fs::create_dir(&directory).unwrap();
    let file = fs::File::create(directory.join("file")).unwrap();
    for mode in [0, 0o700] {
        fs::set_permissions(&directory, Permissions::from_mode(mode)).unwrap();
        file.set_len(1).unwrap();
    }
    fs::remove_dir_all(directory).unwrap();
    for length in 0..20 {
        file.set_len(length).unwrap();
        file.set_permissions(Permissions::from_mode(0o600)).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(500));
    }
}

#[test]
fn squashed_root_moves_no_directory_that_it_cannot_write_needs_root() {
    let cluster = start_cluster();
    let root = cluster.get_mountpoint(0);
    let script = "mkdir -m 777 source target source/open; mkdir -m 755 source/{root,user}; chown 2001 source/user";
    run_cli_script(&root, script);
    let caller = Caller::connect(&cluster, "squashed", &["--squash-root"]);
    let [source_directory, target_directory] =
        ["source", "target"].map(|name| get_inode_id(root.join(name)));
    let rename = Rename {
        source_directory,
        source_name: create_name("root"),
        target_directory,
        target_name: create_name("root"),
        target_shard: target_directory.get_shard(),
        mode: RenameMode::Replace,
    };
    assert_denied(caller.send_operation(source_directory, Operation::Rename(rename)));

    let mount = caller.start_mount(&cluster);
    let rename =
        |source, target| fs::rename(mount.mountpoint.join(source), mount.mountpoint.join(target));
    assert_errno(rename("source/root", "target/root"), libc::EACCES);
    assert_errno(rename("source/user", "target/user"), libc::EACCES);
    rename("source/root", "source/renamed").unwrap();
    rename("source/open", "target/open").unwrap();
}
