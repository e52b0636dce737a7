//! `relatime`, compared with the local file system.

use super::support::*;
use crate::harness::{TestCluster, create_directory, wait_until};

#[test]
fn find_on_another_mount_sees_reads_from_the_page_cache() {
    let cluster = TestCluster::configure().with_setting("lease_term=1s").start();
    let (local_directory, [a, b]) = (create_directory(), cluster.get_mounts());
    let local = local_directory.path();
    let has_relatime = run_script(local, "findmnt -no OPTIONS -T .").contains("relatime");
    for (reader, cleaner) in has_relatime.then_some((local, local)).into_iter().chain([(&*a, &*b)])
    {
        let setup = "for file in read restored unused written noatime; do echo data > $file; done
            cp /bin/true executed; cat * > /dev/null; touch -d 2020-01-01 *";
        run_script(reader, setup);
        let list_unused_files = |mount| run_script(mount, "find * -atime +1 | xargs");
        warm_caches(|| assert_eq!(list_unused_files(cleaner), list_names(reader).join(" ")));
        let other_times = run_script(cleaner, "stat -c '%y %z' read");
        let accesses = "cat restored; touch -d 2020-01-01 restored; echo more >> written";
        run_script(reader, accesses);
        warm_caches(|| drop(list_unused_files(cleaner)));
        run_script(reader, "dd if=noatime iflag=noatime; cat read; ./executed");
        for mount in [cleaner, reader] {
            wait_until("the atimes arrive", || {
                list_unused_files(mount) == "noatime restored unused written"
            });
        }
        assert_eq!(run_script(cleaner, "stat -c '%y %z' read"), other_times);
    }
}
