# Contention and faults with 2,000 mounts

**Questions.** Does each load in which all mounts use one lock, file or directory end without a wrong result, a failed call or a node that is marked as down? Does a checked record of
files, logs, clones, owned trees, repacking and expiry hold while machines lose power and a rebuild runs? One machine runs about 100 mounts, and the earlier bugs of this kind began at several hundred.
