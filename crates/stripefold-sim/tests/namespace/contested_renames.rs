//! What other mounts get from a rename: a result in a contest, and the writes to the moved files.

use stripefold_protocol::Errno;
use stripefold_protocol::metadata::RenameMode;

use crate::*;

#[test]
fn each_rename_to_a_contested_name_gets_its_result() {
    run_default_scenario(async |Scenario { cluster, .. }| {
        let mut jobs = Vec::new();
        for index in 0..40 {
            let name = format!("job-{index}");
            let mount = cluster.add_mount(&name).await;
            let job = mount.make_directory(ROOT, name).await.unwrap();
            let output = mount.make_directory(job, "output").await.unwrap();
            mount.write_file(&create_location(output, "result"), b"data").await.unwrap();
            jobs.push((mount, create_location(job, "output")));
        }
        // Different creators give the levels different shards.
        let mut cache = ROOT;
        for (mount, _) in &jobs[..12] {
            cache = mount.make_directory(cache, "cache").await.unwrap();
        }
        let latency = Duration::from_millis(15);
        cluster.get_world().get_network().set_latency(latency..=latency);
        let target = create_location(cache, "entry");
        let renames =
            jobs.iter().map(|(mount, source)| mount.rename(source, &target, RenameMode::Replace));
        let errors = join_all(renames).await.into_iter().filter_map(Result::err);
        let errors = Vec::from_iter(errors.map(|error| error.to_errno()));
        assert!(!errors.contains(&Errno::Io), "renames have failed with EIO: {errors:?}");
        assert_eq!(errors, vec![Errno::NotEmpty; jobs.len() - 1]);
    });
}

#[test]
fn exchange_saves_the_writes_of_both_names() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        for index in 0..2 {
            let names = create_files(b, ROOT, &index.to_string(), 2).await;
            let inode = scenario.warm_name(&a.client, &names[index]).await.unwrap();
            let file = a.open_for_writing(inode).await.unwrap();
            a.client.write(file.handle, 0, b"data").await.unwrap();
            a.rename(&names[0], &names[1], RenameMode::Exchange).await.unwrap();
            assert_eq!(b.lookup(&names[1 - index]).await, Ok(Some(inode)));
            let content = b.read_file(inode).await.unwrap();
            assert_eq!(content, "data", "the file of name {index} lacks its write");
            file.close().await.unwrap();
        }
    });
}
