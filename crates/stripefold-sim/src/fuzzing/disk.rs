//! The target for disk formats. It writes an input with valid checksums, so that the input reaches
//! the decoders behind them, and then restarts the cluster and reads its files.

use std::ops::ControlFlow;
use std::time::Duration;

use bytes::{Buf, Bytes};
use serde::ser::{Serialize, SerializeTuple, Serializer};
use stripefold_disk::{LogEvent, LogOptions, SegmentLog, write_record_file};
use stripefold_platform::{KeyValueStore, NodePlatform};
use stripefold_protocol::{InodeId, Result, Role};

use super::Inputs;
use super::fixture::{FILE_COUNT, Fixture};
use crate::{SimulatedMount, create_location};

const READ_TIMEOUT: Duration = Duration::from_secs(3);
const RAFT_TRAILER_LENGTH: usize = 12;
const LOG_RECORD: u8 = 0;
const STORE_VALUE: u8 = 1;
const RECORD_FILE: u8 = 2;
/// The only kind that is written without a checksum.
const SEGMENT_BYTES: u8 = 3;

/// Is encoded as exactly these bytes.
struct RawValue<'a>(&'a [u8]);

impl Serialize for RawValue<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

/// The names in the data directory of a stopped node.
struct Layout {
    log_name: &'static str,
    store_name: String,
    segment_name: String,
    record_file_names: Vec<String>,
}

/// Stops all processes. Returns the layouts of the metadata node and of the first storage node.
fn stop_cluster(fixture: &Fixture) -> [Layout; 2] {
    fixture.mount.machine.kill();
    fixture.nodes.iter().for_each(|node| node.machine.kill());
    let id = fixture.cluster.find_node_id(&fixture.nodes[0]).expect("the node has joined");
    let names = [
        (0, &*format!("{id}-raft-log").leak(), format!("{id}-raft-state")),
        (1, "fragments", "fragment-index".to_owned()),
    ];
    names.map(|(index, log_name, store_name)| {
        let (mut log_files, record_file_names): (Vec<_>, Vec<_>) =
            (fixture.nodes[index].machine.get_disk().list_files().into_iter())
                .partition(|name| name.starts_with(log_name));
        Layout { log_name, store_name, segment_name: log_files.remove(0), record_file_names }
    })
}

async fn open_log(platform: &NodePlatform, name: &'static str) -> Result<(SegmentLog, Vec<Bytes>)> {
    let mut records = Vec::new();
    let collect_record = |event| {
        if let LogEvent::Record { payload, .. } = event {
            records.push(payload);
        }
        Ok(())
    };
    let (runtime, disk) = (platform.runtime.clone(), platform.disk.clone());
    let version = if name == "fragments" { 1 } else { 2 };
    let options = LogOptions { name, version, segment_size: 2 << 20 };
    let log = SegmentLog::open(runtime, disk, options, Default::default(), collect_record).await?;
    Ok((log, records))
}

fn list_pairs(store: &dyn KeyValueStore) -> Result<Vec<(Bytes, Bytes)>> {
    let mut pairs = Vec::new();
    store.scan(&[], &[0xff; 32], &mut |key, value| {
        pairs.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
        ControlFlow::Continue(())
    })?;
    Ok(pairs)
}

/// An input is the node's index, the kind, an index or offset, and the new content.
pub async fn collect_records(fixture: &Fixture) -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (node_index, layout) in stop_cluster(fixture).iter().enumerate() {
        let platform = fixture.nodes[node_index].machine.start(Role::Node);
        for (kind, contents) in read_contents(&platform, layout).await.expect("the disk is valid") {
            for (index, content) in contents.iter().enumerate() {
                let head = [[node_index as u8, kind], (index as u16).to_le_bytes()];
                seeds.push([head.as_flattened(), content].concat());
            }
        }
    }
    seeds
}

async fn read_contents(platform: &NodePlatform, layout: &Layout) -> Result<[(u8, Vec<Bytes>); 4]> {
    let pairs = list_pairs(&*platform.disk.open_store(&layout.store_name)?)?;
    // A mutated value of a Raft group passes only without its checksum. Checkpoints have none.
    let remove_trailer = |(key, value): (Bytes, Bytes)| {
        let has_trailer = layout.store_name.ends_with("raft-state") && key[..4] != [0; 4];
        value.slice(..value.len() - if has_trailer { RAFT_TRAILER_LENGTH } else { 0 })
    };
    let read_record_file = |name: &String| {
        let file = platform.disk.open_file(name)?;
        Ok(file.read_at(4, file.get_length()? as usize - 8)?)
    };
    Ok([
        (LOG_RECORD, open_log(platform, layout.log_name).await?.1),
        (STORE_VALUE, pairs.into_iter().map(remove_trailer).collect()),
        (
            RECORD_FILE,
            layout.record_file_names.iter().map(read_record_file).collect::<Result<_>>()?,
        ),
        (SEGMENT_BYTES, vec![platform.disk.open_file(&layout.segment_name)?.read_at(0, 256)?]),
    ])
}

async fn write_input(platform: &NodePlatform, layout: &Layout, mut input: &[u8]) -> Result<()> {
    let (kind, index) = (input.get_u8() % 4, usize::from(input.get_u16_le()));
    let (disk, content) = (&*platform.disk, Bytes::copy_from_slice(input));
    match kind {
        LOG_RECORD => {
            let (mut log, _) = open_log(platform, layout.log_name).await?;
            log.append(&[vec![content]]).await?;
            log.sync().await
        }
        STORE_VALUE => {
            let store = disk.open_store(&layout.store_name)?;
            let pairs = list_pairs(&*store)?;
            store.write(vec![(pairs[index % pairs.len()].0.clone(), Some(content))])?;
            Ok(store.sync().await?)
        }
        RECORD_FILE => {
            let names = &layout.record_file_names;
            write_record_file(disk, &names[index % names.len()], &RawValue(input)).await
        }
        _ => Ok(disk.open_file(&layout.segment_name)?.write_at(index as u64, &[content])?),
    }
}

/// Counts the inputs after which all files were readable.
pub async fn recover_records(fixture: &Fixture, inputs: Inputs<'_>) -> usize {
    let layouts = stop_cluster(fixture);
    let disks = fixture.nodes.iter().map(|node| node.machine.get_disk());
    let snapshots: Vec<_> = disks.map(|disk| (disk, disk.create_snapshot())).collect();
    let mut success_count = 0;
    for input in inputs.filter(|input| input.len() >= 4) {
        snapshots.iter().for_each(|(disk, snapshot)| disk.restore_snapshot(snapshot));
        let node_index = usize::from(input[0] % 2);
        let platform = fixture.nodes[node_index].machine.start(Role::Node);
        write_input(&platform, &layouts[node_index], &input[1..]).await.expect("the disk works");
        fixture.nodes.iter().for_each(|node| node.start());
        success_count += usize::from(read_and_remove_files(fixture).await.is_ok());
        fixture.mount.machine.kill();
        fixture.nodes.iter().for_each(|node| node.machine.kill());
    }
    success_count
}

async fn read_and_remove_files(fixture: &Fixture) -> Result<()> {
    let runtime = fixture.world.get_runtime();
    let mount = runtime.run_with_timeout(READ_TIMEOUT, read_files(fixture)).await??;
    // The removal waits for the lease that the killed mount took when it last opened the file.
    let timeout = READ_TIMEOUT + fixture.cluster.get_settings().lease_term;
    runtime.run_with_timeout(timeout, mount.unlink(&create_location(InodeId::ROOT, "b"))).await?
}

async fn read_files(fixture: &Fixture) -> Result<SimulatedMount> {
    let mount = fixture.cluster.start_mount(&fixture.mount.machine).await?;
    mount.list_directory(InodeId::ROOT).await?;
    for index in 0..FILE_COUNT {
        let location = create_location(InodeId::ROOT, index.to_string());
        let Some(inode) = mount.lookup(&location).await? else { continue };
        let file = mount.open_for_writing(inode).await?;
        mount.client.read(file.handle, 0, 4096).await?;
        file.close().await?;
    }
    Ok(mount)
}
