//! The secret that authenticates capabilities. Only the root directory's shard has it.

use stripefold_protocol::{Result, encode};

use crate::applier::Applier;
use crate::records::keys::Prefix;
use crate::records::reader::Reader;

const STORE_KEY: [u8; 1] = [Prefix::CapabilityKey as u8];

impl Reader<'_> {
    pub fn find_capability_key(&self) -> Result<Option<[u8; 32]>> {
        self.store.get_record(&STORE_KEY)
    }
}

pub(crate) fn initialize_capability_key(applier: &mut Applier, secret: [u8; 32]) -> Result<()> {
    if applier.get_reader().find_capability_key()?.is_none() {
        applier.store.put_new(STORE_KEY.to_vec(), encode(&secret));
    }
    Ok(())
}
