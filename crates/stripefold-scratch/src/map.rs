//! The typed map, and the merge of its runs.

use std::borrow::Cow;
use std::convert::Infallible;
use std::fmt;
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;

use grenad::{ChunkCreator, CompressionType, Merger, Reader, Sorter, Writer};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use stripefold_protocol::{Error, Result, decode, encode};

use crate::Scratch;
use crate::file::{Run, RunFile};
use crate::pages::{Page, PageReader, RunCursor};

/// Its frames have checksums.
const COMPRESSION: CompressionType = CompressionType::Snappy;
/// `grenad` does not split the top two levels. They get an entry for about 100 MB of rows.
const INDEX_LEVEL_COUNT: u8 = 3;
const MAX_MERGED_RUN_COUNT: usize = 128;
/// What a run that is being merged can keep in memory.
const CURSOR_BYTES: usize = 64 << 10;
/// What the sorter stores for a row besides its key and value.
const ROW_OVERHEAD_BYTES: usize = 16;

struct KeepLast;

impl grenad::MergeFunction for KeepLast {
    type Error = Infallible;

    fn merge<'a>(&self, _: &[u8], values: &[Cow<'a, [u8]>]) -> Result<Cow<'a, [u8]>, Infallible> {
        Ok(values.last().cloned().unwrap_or_default())
    }
}

/// An ordered map whose reads see only the insertions before the last [`flush`](Self::flush).
///
/// Keys have the order of a derived `Ord`. A lookup takes less than 1 us if keys ascend in small
/// steps, and otherwise reads several blocks.
pub struct ScratchMap<K, V = ()> {
    scratch: Scratch,
    flushed_run: Option<Arc<Mutex<PageReader>>>,
    /// Oldest first.
    unflushed_runs: Vec<RunCursor>,
    unflushed_file: RunFile,
    /// With the size of its rows.
    sorter: Option<(Sorter<KeepLast, RunFile>, usize)>,
    appended_count: u64,
    types: PhantomData<fn() -> (K, V)>,
}

impl Scratch {
    pub fn create_map<K, V>(&self) -> ScratchMap<K, V> {
        ScratchMap {
            scratch: self.clone(),
            flushed_run: None,
            unflushed_runs: Vec::new(),
            unflushed_file: RunFile::new(self),
            sorter: None,
            appended_count: 0,
            types: PhantomData,
        }
    }

    pub fn create_writer<K, V>(&self) -> Result<AscendingWriter<K, V>> {
        let writer = self.convert_result(start_run(&RunFile::new(self)))?;
        Ok(AscendingWriter { map: self.create_map(), writer, last_key: Vec::new() })
    }
}

impl<K: Serialize + DeserializeOwned, V: Serialize + DeserializeOwned> ScratchMap<K, V> {
    /// Replaces an earlier value of `key`.
    pub fn insert(&mut self, key: &K, value: &V) -> Result<()> {
        let (sorter, byte_count) = self.sorter.get_or_insert_with(|| {
            let mut builder = Sorter::builder(KeepLast).chunk_creator(self.unflushed_file.clone());
            builder.chunk_compression_type(COMPRESSION).index_levels(INDEX_LEVEL_COUNT);
            (builder.build(), 0)
        });
        let (key, value) = (encode_key(key), encode(value));
        *byte_count += ROW_OVERHEAD_BYTES + key.len() + value.len();
        self.scratch.convert_result(sorter.insert(key, value))?;
        if *byte_count >= self.scratch.buffer_bytes { self.spill_buffer() } else { Ok(()) }
    }

    /// Rewrites the whole map, unless nothing was inserted since the last call.
    pub fn flush(&mut self) -> Result<()> {
        self.spill_buffer()?;
        let flushed_run = self.flushed_run.take().map(|run| run.lock().open_cursor());
        let mut runs = Vec::from_iter(flushed_run.into_iter().chain(self.unflushed_runs.drain(..)));
        self.unflushed_file = RunFile::new(&self.scratch);
        let fan_in = (self.scratch.buffer_bytes / CURSOR_BYTES).clamp(2, MAX_MERGED_RUN_COUNT);
        while runs.len() > 1 {
            let file = RunFile::new(&self.scratch);
            let merged_runs = runs.chunks(fan_in).map(|runs| merge_runs(runs, &file));
            runs = self.scratch.convert_result(merged_runs.collect::<grenad::Result<_>>())?;
        }
        self.flushed_run = runs.pop().map(|run| Arc::new(Mutex::new(PageReader::new(run))));
        Ok(())
    }

    fn spill_buffer(&mut self) -> Result<()> {
        if let Some((sorter, _)) = self.sorter.take() {
            self.unflushed_runs.extend(self.scratch.convert_result(sorter.into_reader_cursors())?);
        }
        Ok(())
    }

    pub fn count_rows(&self) -> u64 {
        self.flushed_run.as_ref().map_or(0, |run| run.lock().open_cursor().len())
    }

    pub fn is_empty(&self) -> bool {
        self.count_rows() == 0
    }

    pub fn get(&self, key: &K) -> Result<Option<V>> {
        if self.flushed_run.is_none() {
            return Ok(None);
        }
        Ok(self.iterate_prefix(key).next().transpose()?.map(|(_, value)| value))
    }

    pub fn contains_key(&self, key: &K) -> Result<bool> {
        Ok(self.get(key)?.is_some())
    }

    pub fn contains_prefix(&self, fields: &impl Serialize) -> Result<bool> {
        Ok(self.iterate_prefix(fields).next().transpose()?.is_some())
    }

    pub fn iterate_rows(&self) -> Rows<K, V> {
        self.iterate_prefix(&())
    }

    pub fn iterate_keys(&self) -> impl Iterator<Item = Result<K>> + use<K, V> {
        self.iterate_rows().map_ok(|(key, _)| key)
    }

    /// The rows whose keys are tuples or structs that start with `fields`.
    pub fn iterate_prefix(&self, fields: &impl Serialize) -> Rows<K, V> {
        let prefix = encode_key(fields);
        self.create_rows(prefix.clone(), Limit::Prefix(prefix))
    }

    pub fn iterate_range(&self, range: Range<K>) -> Rows<K, V> {
        self.create_rows(encode_key(&range.start), Limit::End(encode_key(&range.end)))
    }

    fn create_rows(&self, start: Vec<u8>, limit: Limit) -> Rows<K, V> {
        let (scratch, run) = (self.scratch.clone(), self.flushed_run.clone());
        Rows { scratch, run, next_start: Some(start), limit, position: None, types: PhantomData }
    }
}

impl<K: Serialize + DeserializeOwned, V: Serialize + DeserializeOwned> ScratchMap<(K, u64), V> {
    /// Inserts `value` after the earlier values of `key`.
    pub fn append(&mut self, key: K, value: &V) -> Result<()> {
        self.appended_count += 1;
        self.insert(&(key, self.appended_count), value)
    }

    /// Calls `visit` with each key and its values. After an error, the last values are incomplete.
    pub fn visit_groups(
        &self,
        visit: impl FnMut(K, &mut dyn Iterator<Item = V>) -> Result<()>,
    ) -> Result<()>
    where
        K: Copy + PartialEq,
    {
        self.iterate_rows().visit_groups(visit)
    }
}

impl<K, V> fmt::Debug for ScratchMap<K, V>
where
    K: fmt::Debug + Serialize + DeserializeOwned,
    V: fmt::Debug + Serialize + DeserializeOwned,
{
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.iterate_rows().flatten()).finish()
    }
}

/// Builds a map from rows that are already sorted.
pub struct AscendingWriter<K, V> {
    map: ScratchMap<K, V>,
    writer: Writer<Run>,
    last_key: Vec<u8>,
}

impl<K: Serialize + DeserializeOwned, V: Serialize + DeserializeOwned> AscendingWriter<K, V> {
    pub fn append_row(&mut self, key: &K, value: &V) -> Result<()> {
        if std::mem::replace(&mut self.last_key, encode_key(key)) >= self.last_key {
            let key = self.last_key.escape_ascii();
            return Err(Error::Invalid(format!("key {key} is not greater than the previous key")));
        }
        self.map.scratch.convert_result(self.writer.insert(&self.last_key, encode(value)))
    }

    pub fn into_map(mut self) -> Result<ScratchMap<K, V>> {
        self.map.unflushed_runs.push(self.map.scratch.convert_result(finish_run(self.writer))?);
        self.map.flush().map(|()| self.map)
    }
}

enum Limit {
    Prefix(Vec<u8>),
    End(Vec<u8>),
}

/// In ascending order. A later flush of the map does not affect it.
pub struct Rows<K, V> {
    scratch: Scratch,
    run: Option<Arc<Mutex<PageReader>>>,
    /// The key at which to continue after the current page.
    next_start: Option<Vec<u8>>,
    limit: Limit,
    position: Option<(Arc<Page>, usize)>,
    types: PhantomData<fn() -> (K, V)>,
}

impl<K: DeserializeOwned, V: DeserializeOwned> Rows<K, V> {
    fn read_row(&mut self) -> Result<Option<(K, V)>> {
        loop {
            if let Some((page, index)) = &mut self.position
                && let Some([key, value]) = page.get_row(*index)
            {
                match &self.limit {
                    Limit::Prefix(prefix) if !key.starts_with(prefix) => return Ok(None),
                    Limit::End(end) if key >= &end[..] => return Ok(None),
                    _ => *index += 1,
                }
                let key = self.scratch.convert_result(memcomparable::from_slice(key))?;
                return Ok(Some((key, decode(value)?)));
            }
            let (Some(run), Some(start)) = (&self.run, self.next_start.take()) else {
                return Ok(None);
            };
            let page = self.scratch.convert_result(run.lock().read_page(&start))?;
            let index = page.count_rows_before(&start);
            (self.next_start, self.position) = (page.end.clone(), Some((page, index)));
        }
    }
}

impl<K: DeserializeOwned + Copy + PartialEq, V: DeserializeOwned> Rows<(K, u64), V> {
    /// See [`ScratchMap::visit_groups`].
    pub fn visit_groups(
        self,
        mut visit: impl FnMut(K, &mut dyn Iterator<Item = V>) -> Result<()>,
    ) -> Result<()> {
        self.process_results(|rows| {
            let groups = rows.chunk_by(|((key, _), _)| *key);
            groups.into_iter().try_for_each(|(key, rows)| visit(key, &mut rows.map(|row| row.1)))
        })?
    }
}

impl<K: DeserializeOwned, V: DeserializeOwned> Iterator for Rows<K, V> {
    type Item = Result<(K, V)>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_row().transpose()
    }
}

fn encode_key(key: &impl Serialize) -> Vec<u8> {
    let mut serializer = memcomparable::Serializer::new(Vec::with_capacity(64));
    key.serialize(&mut serializer).expect("keys contain no maps");
    serializer.into_inner()
}

fn start_run(file: &RunFile) -> grenad::Result<Writer<Run>> {
    let mut builder = Writer::builder();
    Ok(builder.compression_type(COMPRESSION).index_levels(INDEX_LEVEL_COUNT).build(file.create()?))
}

fn finish_run(writer: Writer<Run>) -> grenad::Result<RunCursor> {
    Reader::new(writer.into_inner()?)?.into_cursor()
}

fn merge_runs(runs: &[RunCursor], file: &RunFile) -> grenad::Result<RunCursor> {
    let (mut builder, mut writer) = (Merger::builder(KeepLast), start_run(file)?);
    builder.extend(runs.iter().cloned());
    builder.build().write_into_stream_writer(&mut writer)?;
    finish_run(writer)
}
