# How the benchmark is built

**The problem.** Every decision rests on its figures, so it must not flatter us, must notice a wrong answer, and must
make a new workload cheap enough that we try many.

- **Workers are processes,** each with its own cache and socket, as on real machines. Threads would share a cache and
  hide most misses. The driver opens no database, and the final check runs in new processes.
- **A transaction is a function of a random source,** and a retry gets a clone of it. So a scenario needs no request
  type, and is one file of 30 to 100 lines.
- **Every scenario has a balance** that each commit moves by a known amount. Invariants alone would pass with whole
  commits missing.
- **Data is generated locally and copied in.** Loading row by row through the cluster would leave a long history and
  its folding under the measurement.
- **SQLite is compiled in,** so that `cargo run -- demo` needs no package. It is the unmodified amalgamation, and the
  benchmark loads the real `libpagefold.so` into it when that lies beside the program.

## Does it agree with an outside driver?

Quayline has a driver in C that shares no code with ours. For 20 MB, the two load trees whose page counts differ by
under 3% (`bookings`: 2,033 and 2,029 with random keys, 1,707 and 1,704 with serial ones).

`hot` with random keys, in turn on one database of one cluster, 4 s a run, at 957e55b. The machine had a load
average of over 80 from other work, so this would show a gross difference and no more.

| | the C driver | `pagefold bench` |
| --- | --- | --- |
| 1 writer, commits a second | 275, 382, 341 | 361, 336, 341 |
| 200 writers, commits a second | 1,468, 1,319, 1,280 | 1,161, 1,768, 1,173 |
| 200 writers, aborts | 2.8%, 2.6%, 4.1% | 3.3%, 2.4%, 3.7% |

## A round trip without netem

The kernels that we measure on have no netem, and tokio's timers tick once a millisecond, which is the whole delay.
The relay uses a timerfd, delays only replies so that an exchange needs one timer, and subtracts its own measured
cost. Asked for 1 ms, it gave a median of 1.044 ms on one idle connection. Under load it competes for the same cores,
so it errs on the slow side.

## A failure that was seen once

One run of `hot` with four processes, over TLS at b6ecdd4, failed with 351 duplicate ids. The likely cause is that two workers
drew the same arguments: `fastrand` seeds a thread from the clock and the thread's number alone, and workers start together.
Retries of commits that had been saved would not explain it, as its rate of aborts comes to only about a third as many. Threads are now seeded by the
system (e4ec373). That is not proof: 248 more runs with the old seeding had neither equal seeds nor a failure.
