# The groups of an ordinary user's job

Without `CAP_SYS_ADMIN` a job needs a user namespace for its mounts, and can map only its user and its primary group. Each other id
appeared as 65534, and a call that passed it back got `EINVAL`. So `patch` failed in every farm with a shared group.

The owner of a user namespace can enter it at any time, with all capabilities. It can therefore assume each id that the namespace maps.

| Option | Result |
|---|---|
| The mount maps all ids to themselves | Any user becomes root |
| The mount builds a mount namespace without a user namespace | The job cannot enter it. If the mount started the job, a user could cover `/etc` for a setuid program |
| `newgidmap` | It permits only the ranges of `/etc/subgid`, not the caller's groups |
| The clone takes the primary group | It repairs only `patch`, and published files lose the shared group |
| A seccomp filter that turns `EINVAL` into `EPERM` | It would also refuse the valid calls of a container inside the job |
| **The mount maps the groups that the caller has** | Chosen. It grants what `sg` does. `setgroups` stays denied |

The mount reads the ids from the caller's own `/proc` directory and takes none from the command. A user without supplementary groups sends no command.

fakeroot passes uid 0 to the kernel and tolerates only `EPERM`. No safe map helps, so the job gets fakeroot's own switch, `FAKEROOTDONTTRYCHOWN`.

An ACL that names another user still cannot be copied in the job. A mount that is not root's, or is in another PID namespace, cannot write the map.
