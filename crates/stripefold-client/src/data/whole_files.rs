//! Commits the bytes of a new file together with its name.

use bytes::Bytes;
use stripefold_protocol::metadata::{Effects, Operation, WholeFile};
use stripefold_protocol::{Errno, Error, Result};
use stripefold_stripes::SpaceClass;

use super::Files;
use super::batch::{Change, convert_changes};
use super::stored_data::{is_committable, store_data};

impl Files {
    /// Returns `None`, without an effect, in the cases that the commit of an open file waits out or repeats.
    pub async fn commit_whole_file(
        &self,
        file: &WholeFile,
        data: &Bytes,
    ) -> Result<Option<Effects>> {
        let (context, metadata) = (&self.0, &self.0.metadata);
        let session = metadata
            .sessions
            .get_session(metadata.cache.locate_name(file.directory, &file.name).shard)
            .await?;
        let mut stored = None;
        if !context.space.try_take_inline_credit(&session, data.len()) {
            match store_data(
                context,
                &session,
                data,
                context.compute_deadline(),
                SpaceClass::Unreserved,
            )
            .await
            {
                Ok(data) if is_committable(&data, &context.nodes, &session) => stored = Some(data),
                Ok(_) | Err(Error::Posix(Errno::NoSpace)) => return Ok(None),
                Err(error) => return Err(error),
            }
        }
        let mut file = Box::new(file.clone());
        if !data.is_empty() {
            let write = Change::Write { offset: 0, bytes: 0..data.len(), base: None };
            convert_changes(&[write], data, stored.as_ref(), &mut file.changes);
        }
        let reservations = stored.map(|stored| stored.reservations).unwrap_or_default();
        match metadata
            .mutations
            .mutate_in_session(&session, Operation::CreateWholeFile(file), reservations)
            .await
        {
            Err(Error::SessionExpired) => Ok(None),
            result => result.map(Some),
        }
    }
}
