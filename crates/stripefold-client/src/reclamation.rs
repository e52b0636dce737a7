//! How long a call waits for garbage collection to return space.

use std::time::Duration;

use stripefold_platform::Instant;
use stripefold_protocol::space::MAX_RECLAMATION_WAIT;
use stripefold_protocol::timing::compute_idle_renewal_interval;
use stripefold_rpc::ClusterClient;

/// How long a call waits for garbage collection. A dead mount delays that until its session expires.
pub(crate) fn compute_reclamation_deadline(cluster: &ClusterClient) -> Instant {
    let settings = cluster.get_settings();
    let idle_interval =
        compute_idle_renewal_interval(&cluster.get_map(), settings.get_effective_lease_term());
    cluster.get_runtime().now()
        + settings.session_timeout
        + idle_interval
        + settings.request_timeout
}

/// `duration` is that of a request that has failed with `NoSpace`. The clocks' rates can differ.
pub(crate) fn can_space_return(duration: Duration) -> bool {
    duration >= MAX_RECLAMATION_WAIT.get_value().mul_f64(0.9)
}
