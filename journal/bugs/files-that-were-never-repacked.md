# Files that were never repacked

About 2% of the simulator's seeds failed the `[overhead]` check. There were two causes, each found by printing the scan's decisions for the file.

- A file with over 1,024 extents is read in several pages, and a stripe whose extents were on two pages was never a candidate. Every other scan now shifts the boundaries.
- A data lease was requested 6 ms after the file's last handle had released it, so it stayed until its idle timeout. The request now releases it if the file is closed.

**Wrong guesses.** A removed file that a kernel still pins shares the stripe: exempting those changed nothing. `install_grant` resets the mark of a pending
eviction: in the traced seed no request was pending. That can still keep a lease whose caller was canceled.
