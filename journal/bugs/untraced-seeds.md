# A seed with a wrong read (not reproduced)

**Found by** a search of 3,500 seeds on commit `e337cb3`, where `scripts/simulate --seed SEED` repeats it. It was not tried on real
processes, and no fix was attempted. The other failure of that search, seed 2636, is [fixed](read-showed-the-next-lock-holder.md).

| Seed | Log | Guess |
|---|---|---|
| 466 | A thread stores up to offset 22,321, truncates to 22,304, stores below that, and extends the file by 12 bytes. A read of those finds a nonzero byte. Another thread's read is pending throughout | A READ that began before the truncation fills the last page after it |

**Test.** Seeds have changed since, so `slow_read_restores_no_bytes_of_a_page_that_is_shortened_and_extended` replays that log with 192 timings and
three kinds of extension. Each read is right. The guess cannot hold in today's code: a READ keeps its page locked until its bytes are in it, and the
truncation zeroes and drops that page afterwards, before its call returns. The original cause was never traced.
