# Which process may act as a node

**Problem.** A heartbeat proved only that a node could reach the controller. Four storage nodes with an unreachable
advertised port received slots: 21 of 60 files were unreadable while the health was `ok`. A copied `advertise` evicted the live
node, because "a new id at a known address" meant a replaced disk. A copied directory moved the original's id to the copy.

**Options.**

| Option | Verdict |
|---|---|
| The node probes its own address | Fails behind a NAT without hairpinning, and passes behind a firewall. Kept only so that a metadata node exits before Raft starts if *another* process answers |
| The leader probes, and compares node ids | Does not tell a copy with the same address from the original |
| The leader probes, and compares a random process id | Chosen |
| Clients report unreachable nodes | Sees more links, but one client with a broken network could evict any node |

The old status probe excused a failure if a heartbeat followed it, to tolerate one broken link. That excuse is what kept the
health `ok`. Now other metadata nodes repeat a failed probe, which tolerates the link and nothing else.

**What went wrong.** A move first waited 3 s for the old process's heartbeats to stop, always. When all nodes moved at once, the
test found 8 of 11 groups without a leader after 10 s: each new map version had overwritten the addresses learned from
announcements, which the immediate admission used to hide. Corrections now outlast map versions, and only a *silent* old
address causes the wait.

## Storage nodes on empty directories

Three of six nodes that started without their disks got the slots of their predecessors at once. No rebuild could complete, and
when the disks returned, the temporary ids were the missing sources, so the health stayed `unavailable`. Writes in between would
have put three fragments into directories that the mount then hides.

| Option | Verdict |
|---|---|
| An operator confirms each replaced disk | Safest, but breaks the documented replacement |
| Wait for `node_out_timeout` | Only postpones it, and adds a minute to every real replacement |
| At most m recent successors per group | A small rebuild ends in well under a second, so the outcome depends on timing |
| No slot for a successor in a group that cannot be rebuilt, after a delay of 5 s | Chosen. The delay lets nodes that restart together be seen together |

Nodes that are replaced one after the other, each with a complete rebuild, do hold the only current data in their temporary
directories. The returning disk is then refused with that explanation.

## Founding

Nothing in an empty directory tells the first start from an unmounted disk. A `--found` flag would, but it breaks the documented
first start and stays in unit files. A deadline in `cluster.toml` fails both slow operators and early accidents. Two guards
remain. A marker in the configuration directory covers the case that every disk is missing, but needs a writable directory. The
storage nodes cover the case without a marker, at the price that a new cluster accepts no mount before they have joined. Their
fragment count was not enough evidence, since small files are inline; they report the founding ids that they have witnessed.
