# Files that were never repacked

About 2% of the simulator's seeds failed the `[overhead]` check. There were two causes, each found by printing the scan's decisions for the file.

- A file with over 1,024 extents is read in several pages, and a stripe whose extents were on two pages was never a candidate. Every other scan now shifts the boundaries.
- A revalidation that ended after the file's last close requested a data lease, which stayed until its idle timeout. It now requests none for a closed file.

**Wrong guesses.** A removed file that a kernel still pins shares the stripe: exempting those changed nothing. `install_grant` resets the mark of a pending
eviction: in the traced seed no request was pending. The request came from `lease_file_data`: a check there changed nothing.

Both guesses were other ways to keep a lease, and are fixed too: a grant keeps the mark (`lease_that_is_evicted_during_its_request_…`), and each request checks afterwards whether its file is still open.
