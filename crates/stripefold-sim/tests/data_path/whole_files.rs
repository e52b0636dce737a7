//! Files that one mutation creates with their bytes.

use bytes::Bytes;
use futures::future::join_all;
use stripefold_client::{Client, LookupReply};
use stripefold_protocol::metadata::NewInode;
use stripefold_protocol::{Errno, FileKind, InodeId, Name, Result, ShardId};

use crate::fixture::*;

const XATTR_NAME: &[u8] = b"user.test";

async fn create_whole_file(client: &Client, name: &Name, data: &Bytes) -> Result<Option<InodeId>> {
    let (inode, xattr) =
        (NewInode::new(FileKind::Regular, 0o644, 0, 0), (XATTR_NAME.into(), "value".into()));
    let inode = client.create_whole_file((InodeId::ROOT, name), inode, data, Some(xattr)).await?;
    Ok(inode.map(|inode| inode.id))
}

#[test]
fn whole_file_is_created_once_across_a_split_and_node_failures() {
    run_test(
        4,
        |settings| settings.directory_split_entries = 16,
        async |fixture| {
            let race_for_name = async |index: usize| {
                let name = Name::new(index.to_string().as_bytes()).unwrap();
                let length = [0, 100, 16 * KIB, 200 * KIB][index % 4];
                let contents = [(); 2].map(|()| Bytes::from(fixture.generate_data(length)));
                // The reader can now have a lease on the absence of the name.
                fixture.reader.lookup(InodeId::ROOT, &name).await.unwrap();
                fixture.sleep_milliseconds(index as u64 * 5).await;
                let create = async |data| loop {
                    match create_whole_file(&fixture.writer, &name, data).await {
                        Ok(None) => {}
                        result => break result.map(Option::unwrap),
                    }
                };
                let results = join_all(contents.iter().map(create)).await;
                let winner = results.iter().position(Result::is_ok).unwrap();
                assert_eq!(results[1 - winner], Err(Errno::Exists.into()));

                let LookupReply::Found(entry) =
                    fixture.reader.lookup(InodeId::ROOT, &name).await.unwrap()
                else {
                    panic!("{name:?} is absent");
                };
                let inode = entry.attributes.inode;
                assert_eq!(Ok(inode.id), results[winner]);
                let value = fixture.reader.get_xattr(inode.id, XATTR_NAME).await.unwrap();
                assert_eq!(value, format!("value{}", inode.format_content_version()));
                (inode.id, contents[winner].clone())
            };
            let kill_nodes = async {
                fixture
                    .sleep_milliseconds(fixture.world.get_runtime().generate_index(200) as u64)
                    .await;
                fixture.storage_nodes[0].machine.kill();
                fixture.cluster.find_leader(ShardId(0)).unwrap().machine.kill();
            };
            let (files, ()) = futures::join!(join_all((0..48).map(race_for_name)), kill_nodes);
            // The sweep of the refused stripes must spare the committed ones.
            fixture.sleep_milliseconds(120_000).await;
            fixture.storage_nodes[1].machine.kill();
            for (inode, content) in files {
                fixture.assert_content(inode, &content).await;
            }
        },
    );
}
