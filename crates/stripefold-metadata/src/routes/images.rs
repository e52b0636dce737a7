//! Routes for images, lazy directories and temporary trees.

use stripefold_protocol::image::{
    FindAttachedTree, FindCloneOrigin, FindImageTree, FindLazyDirectory, GetImageExtents,
    HasAttachment, ScanReferences,
};
use stripefold_protocol::metadata::*;
use stripefold_shard::Reader;

use super::registry::Routes;
use crate::stripe_states::read_image_states;

pub fn add_image_routes(routes: &mut Routes<'_>) {
    let shards = routes.shards.clone();
    routes.router.route(move |_, request| read_image_states(shards.clone(), request));
    routes.add(
        |request: &GetImageExtents| request.image.shard,
        |leader, _, request| async move {
            leader.query(move |reader| reader.get_image_extents(request.image)).await
        },
    );
    routes.add(
        |request: &ScanReferences| request.shard,
        |leader, _, request| async move {
            leader.query_in_pool(move |reader| reader.scan_references(&request)).await
        },
    );
    routes.add(
        |request: &FindAttachedTree| request.inode.get_shard(),
        |leader, _, request| async move {
            leader.query_in_pool(move |reader| reader.find_attached_tree(request.inode)).await
        },
    );
    routes.add(
        |request: &FindCloneOrigin| request.inode.get_shard(),
        |leader, _, request| async move {
            leader.query_in_pool(move |reader| reader.find_clone_origin(request.inode)).await
        },
    );
    routes.add(
        |request: &HasAttachment| request.shard,
        |leader, _, request| async move {
            leader.query_in_pool(move |reader| reader.has_attachment(request.attachment)).await
        },
    );
    routes.add(
        |request: &FindLazyDirectory| request.directory.get_shard(),
        |leader, _, FindLazyDirectory { directory }| async move {
            let find_directory = move |reader: Reader<'_>| {
                Ok(reader.find_lazy_directory(directory)?.map(|source| source.describe_directory()))
            };
            leader.query(find_directory).await
        },
    );
    routes.add(
        |request: &RenewTemporaryTree| request.shard,
        |leader, _, request| async move { leader.renew_temporary_tree(request.root).await },
    );
    routes.add(
        |request: &ForgetTemporaryTree| request.0.shard,
        |leader, _, request| async move { leader.forget_temporary_tree(request.0.root).await },
    );
    routes.add(
        |request: &FindImageTree| request.directory.get_shard(),
        |leader, _, request| async move {
            leader.query(move |reader| reader.find_image_tree(request.directory)).await
        },
    );
}
