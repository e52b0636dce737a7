//! The secret that authenticates capabilities. Only the root directory's shard has it.

use stripefold_protocol::{Result, encode};

use super::keys::Prefix;
use super::{Applier, Reader};

const STORE_KEY: [u8; 1] = [Prefix::CapabilityKey as u8];

impl Reader<'_> {
    pub fn find_capability_key(&self) -> Result<Option<[u8; 32]>> {
        self.store.get_record(&STORE_KEY)
    }
}

impl Applier<'_> {
    pub(super) fn initialize_capability_key(&mut self, secret: [u8; 32]) -> Result<()> {
        if self.get_reader().find_capability_key()?.is_none() {
            self.store.put_new(STORE_KEY.to_vec(), encode(&secret));
        }
        Ok(())
    }
}
