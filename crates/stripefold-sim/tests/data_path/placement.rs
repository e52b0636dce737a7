//! The choice of placement groups on a cluster with many nodes.

use std::collections::BTreeSet;

use crate::fixture::*;

#[test]
fn short_stripes_stay_in_one_group_until_a_holder_fails() {
    run_test_on_cluster(
        1,
        |options| options.storage_node_count = 32,
        async |fixture| {
            let write_stripes = async |count| {
                let mut stripes = Vec::new();
                for _ in 0..count {
                    let (inode, data) = fixture.write_file(64 * KIB).await;
                    fixture.assert_content(inode, &data).await;
                    stripes.extend(fixture.get_stripes(inode).await);
                }
                assert!(stripes.iter().all(|stripe| stripe.data_count == 4));
                let groups = BTreeSet::from_iter(stripes.iter().map(|stripe| stripe.group));
                (stripes, groups)
            };
            let (stripes, first_groups) = write_stripes(20).await;
            assert_eq!(first_groups.len(), 1);
            fixture.get_holders(&stripes[0])[0].machine.kill();
            let (_, later_groups) = write_stripes(800).await;
            assert!(later_groups.is_disjoint(&first_groups));
            assert!((2..=5).contains(&later_groups.len()), "{later_groups:?}");
        },
    );
}
