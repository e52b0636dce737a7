//! The request handlers of a metadata node.

mod clients;
mod combining;
mod decoding;
mod images;
mod locks;
mod mutations;
mod policies;
mod queries;
mod recovery;
mod registry;
mod renewals;
mod scopes;
mod sessions;
mod snapshots;
mod space;
mod usage;
mod watches;

use std::sync::Arc;

use stripefold_rpc::Router;

use self::registry::Routes;
use crate::shards::Shards;

pub fn add_routes(shards: &Arc<Shards>, router: &mut Router) {
    scopes::add_scope_routes(shards, router);
    decoding::add_decoding_route(shards, router);
    combining::add_combining_routes(shards.member.get_cluster().clone(), router);
    let mut routes = Routes { shards, router };
    sessions::add_session_routes(&mut routes);
    renewals::add_renewal_routes(&mut routes);
    clients::add_client_routes(&mut routes);
    queries::add_query_routes(&mut routes);
    snapshots::add_snapshot_routes(&mut routes);
    mutations::add_mutation_routes(&mut routes);
    policies::add_policy_routes(&mut routes);
    watches::add_watch_routes(&mut routes);
    usage::add_usage_routes(&mut routes);
    locks::add_lock_routes(&mut routes);
    space::add_space_routes(&mut routes);
    images::add_image_routes(&mut routes);
    recovery::add_recovery_routes(&mut routes);
}
