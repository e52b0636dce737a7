//! Typed access to a shard's key-value store.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Deref, Range};

use serde::Serialize;
use serde::de::DeserializeOwned;
use stripefold_protocol::{Result, decode, encode};
use stripefold_raft::{CacheMisses, GroupStore};

use crate::records::keys::{Prefix, build_key, build_prefix_end};

/// A shard's store as one reader sees it.
#[derive(Clone, Copy)]
pub struct RecordStore<'a> {
    pub store: &'a GroupStore,
    /// If present, a read that needs the disk is recorded here and fails with `Busy`.
    pub misses: Option<&'a CacheMisses>,
}

impl<'a> RecordStore<'a> {
    /// Its reads wait for the disk.
    pub fn new(store: &'a GroupStore) -> Self {
        Self { store, misses: None }
    }

    pub fn get_record<T: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<T>> {
        self.store.get_or_record(key, self.misses)?.map(|value| decode(&value)).transpose()
    }

    /// Visits the records in `start..end` while `visitor` returns true.
    pub fn scan_records<T: DeserializeOwned>(
        &self,
        start: &[u8],
        end: &[u8],
        mut visitor: impl FnMut(&[u8], T) -> Result<bool>,
    ) -> Result<()> {
        self.scan_values(start, end, |key, value| visitor(key, decode(value)?))
    }

    pub fn has_keys(&self, start: &[u8], end: &[u8]) -> Result<bool> {
        let mut has_keys = false;
        self.scan_values(start, end, |_, _| {
            has_keys = true;
            Ok(false)
        })?;
        Ok(has_keys)
    }

    pub fn scan_values(
        &self,
        start: &[u8],
        end: &[u8],
        mut visitor: impl FnMut(&[u8], &[u8]) -> Result<bool>,
    ) -> Result<()> {
        if let Some(misses) = self.misses {
            self.store.record_scan(start, end, misses)?;
        }
        let mut result = Ok(true);
        self.store.scan(start, end, &mut |key, value| {
            result = visitor(key, value);
            if result == Ok(true) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        result.map(drop)
    }
}

/// Unlike `collect`, it continues after an error, so that one attempt records all cache misses.
pub fn collect_reads<T>(reads: impl Iterator<Item = Result<T>>) -> Result<Vec<T>> {
    Vec::from_iter(reads).into_iter().collect()
}

/// Declares a struct of [`Table`]s, each with the [`Prefix`] of its keys. The fields are private to the
/// declaring module, which so owns those rows.
macro_rules! define_tables {
    ($(#[$documentation:meta])* pub struct $name:ident {
        $($(#[$field_documentation:meta])* $field:ident: Table<$key:ty, $value:ty> = $prefix:ident,)+
    }) => {
        $(#[$documentation])*
        #[derive(Clone)]
        pub struct $name {
            $($(#[$field_documentation])* $field: $crate::records::store::Table<$key, $value>,)+
        }

        impl $name {
            pub(crate) fn load(store: &stripefold_raft::GroupStore) -> stripefold_protocol::Result<Self> {
                Ok(Self { $($field: $crate::records::store::Table::load($crate::records::keys::Prefix::$prefix, store)?,)+ })
            }

            pub(crate) fn observe_change(
                &mut self,
                key: &[u8],
                value: Option<&[u8]>,
            ) -> stripefold_protocol::Result<()> {
                $(self.$field.observe_change(key, value)?;)+
                Ok(())
            }
        }
    };
}

pub(crate) use define_tables;

/// A map that is held in memory and written through to the store. For state that grows with the
/// number of clients, not with the number of files.
#[derive(Clone)]
pub struct Table<K, V> {
    prefix: Prefix,
    rows: BTreeMap<K, V>,
}

impl<K, V> Table<K, V>
where
    K: Copy + Ord + Serialize + DeserializeOwned,
    V: Serialize + DeserializeOwned,
{
    pub fn load(prefix: Prefix, store: &GroupStore) -> Result<Self> {
        let mut rows = BTreeMap::new();
        RecordStore::new(store).scan_records(
            &[prefix as u8],
            &build_prefix_end(prefix),
            |key, value| {
                rows.insert(decode(&key[1..])?, value);
                Ok(true)
            },
        )?;
        Ok(Self { prefix, rows })
    }

    /// Follows a change of the store. Returns the row's key if the change belongs to this table.
    pub fn observe_change(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<Option<K>> {
        if key.first() != Some(&(self.prefix as u8)) {
            return Ok(None);
        }
        let key = decode(&key[1..])?;
        match value {
            Some(value) => self.rows.insert(key, decode(value)?),
            None => self.rows.remove(&key),
        };
        Ok(Some(key))
    }

    pub fn insert(&mut self, store: &mut GroupStore, key: K, value: V) {
        let (stored_key, stored_value) = (self.build_key(key), encode(&value));
        match self.rows.insert(key, value) {
            Some(_) => store.put(stored_key, stored_value),
            None => store.put_new(stored_key, stored_value),
        }
    }

    pub fn remove(&mut self, store: &mut GroupStore, key: K) -> Option<V> {
        let value = self.rows.remove(&key)?;
        store.delete(self.build_key(key));
        Some(value)
    }

    pub fn remove_range(&mut self, store: &mut GroupStore, range: Range<K>) {
        while let Some((&key, _)) = self.rows.range(range.clone()).next() {
            self.remove(store, key);
        }
    }

    /// Returns the keys for which `predicate` holds, in order.
    pub fn find_keys(&self, predicate: impl Fn(&K, &V) -> bool) -> Vec<K> {
        self.rows.iter().filter(|(key, value)| predicate(key, value)).map(|(key, _)| *key).collect()
    }

    fn build_key(&self, key: K) -> Vec<u8> {
        build_key(self.prefix, &[], &encode(&key))
    }
}

impl<K, V> Deref for Table<K, V> {
    type Target = BTreeMap<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.rows
    }
}
