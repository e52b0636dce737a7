//! `tree import`. The caller reads the source, so the kernel checks its permissions there.

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use stripefold_client::{ImportRecord, TreeImport};
use stripefold_protocol::{Name, decode, encode};

use super::{CommandContext, MountCommand};

const MAX_RECORD_LENGTH: usize = 1 << 20;
const PREFIX_LENGTH: usize = size_of::<u32>();

/// The input is a sequence of length-prefixed records.
#[derive(Serialize, Deserialize)]
pub struct ImportTree {
    pub name: Name,
    pub umask: u16,
}

impl ImportTree {
    pub fn append_record(input: &mut Vec<u8>, record: &ImportRecord) {
        let bytes = encode(record);
        input.extend((bytes.len() as u32).to_le_bytes());
        input.extend(bytes);
    }
}

impl MountCommand for ImportTree {
    type Reply = ();
    const NAME: &'static str = "import-tree";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        let (location, user) = ((context.directory, self.name), context.credentials.clone());
        let mut import =
            context.client.get_trees().begin_import(location, user, self.umask).await?;
        let store_tree = async {
            add_records(context, &mut import).await?;
            anyhow::Ok(import.seal_image().await?)
        };
        let tree = context.run_until_cancelled(store_tree).await??;
        Ok(import.attach_tree(tree).await.map(drop)?)
    }
}

async fn add_records(context: &CommandContext, import: &mut TreeImport) -> Result<()> {
    let mut decoder = RecordDecoder::default();
    while let Some(chunk) = context.read_input().await? {
        decoder.add_input(&chunk, import).await?;
    }
    ensure!(decoder.input.is_empty(), "the input ends within a record");
    Ok(())
}

/// Decodes what [`ImportTree::append_record`] has encoded.
#[derive(Default)]
pub struct RecordDecoder {
    input: BytesMut,
    last_path: Bytes,
}

impl RecordDecoder {
    /// Adds the records that `chunk` completes to `import`.
    pub async fn add_input(&mut self, chunk: &[u8], import: &mut TreeImport) -> Result<()> {
        let Self { input, last_path } = self;
        input.extend_from_slice(chunk);
        while let Some((prefix, rest)) = input.split_first_chunk() {
            let length = u32::from_le_bytes(*prefix) as usize;
            ensure!(length <= MAX_RECORD_LENGTH, "an entry exceeds {MAX_RECORD_LENGTH} bytes");
            let Some(record) = rest.get(..length).map(decode).transpose()? else { break };
            input.advance(PREFIX_LENGTH + length);
            if let ImportRecord::Inode { path, .. } | ImportRecord::HardLink { path, .. } = &record
            {
                *last_path = path.clone();
            }
            let result = import.add_record(record).await;
            result.with_context(|| format!("cannot add \"{}\"", last_path.escape_ascii()))?;
        }
        Ok(())
    }
}
