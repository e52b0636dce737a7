//! The encoded inodes of a capture. Those beyond a buffer are in a temporary image.

use std::ops::Range;

use bytes::Bytes;
use stripefold_protocol::{ExtentData, Result, ShardId};

use crate::{CaptureContext, OpenImage};

pub(crate) struct RecordLog<'a, C: CaptureContext> {
    context: &'a C,
    /// The home of the temporary image.
    shard: ShardId,
    image: Option<C::Image>,
    spilled_parts: Vec<ExtentData>,
    spilled_length: u64,
    buffer: Vec<u8>,
}

impl<'a, C: CaptureContext> RecordLog<'a, C> {
    pub fn new(context: &'a C, shard: ShardId) -> Self {
        let (image, spilled_parts, spilled_length, buffer) = Default::default();
        Self { context, shard, image, spilled_parts, spilled_length, buffer }
    }

    /// Returns the offset of `record`.
    pub fn append_record(&mut self, record: &[u8]) -> u64 {
        let offset = self.spilled_length + self.buffer.len() as u64;
        self.buffer.extend_from_slice(record);
        offset
    }

    pub async fn spill_full_buffer(&mut self) -> Result<()> {
        if self.buffer.len() < C::BUFFER_LENGTH {
            return Ok(());
        }
        let image = match &self.image {
            Some(image) => image,
            None => self.image.insert(self.context.open_image(self.shard).await?),
        };
        self.spilled_length += self.buffer.len() as u64;
        self.spilled_parts.extend(image.store_data(std::mem::take(&mut self.buffer).into()).await?);
        Ok(())
    }

    /// Call it after the last spill, and before the first read.
    pub async fn seal_log(&mut self) -> Result<()> {
        let Some(image) = &self.image else { return Ok(()) };
        image.seal_content(std::mem::take(&mut self.spilled_parts)).await
    }

    pub async fn read_record(&self, range: Range<u64>) -> Result<Bytes> {
        if let Some(image) = self.image.as_ref().filter(|_| range.start < self.spilled_length) {
            return self.context.read_image(image.get_image_id(), range).await;
        }
        let [start, end] =
            [range.start, range.end].map(|offset| (offset - self.spilled_length) as usize);
        Ok(Bytes::copy_from_slice(&self.buffer[start..end]))
    }
}
