# Link-time and profile-guided optimization

## The problem

A client wakes with cold caches about four times for each commit ([client-path.md](client-path.md)). So it pays for every line of code that it runs, and for every call
that the processor can't predict. In a shared library, each call from one of the compiler's modules to another goes through a table.

## The options

These are µs of the client's CPU for a commit of `hot`, on a shared machine. The builds in one column ran side by side against one server, once.
Only those can be compared, and a difference under 2% means nothing. The later columns have later code.

| the extension is built with | calls through the table | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- | --- |
| no LTO | 33,100 | 1,102 | | | | |
| thin LTO | 22,300 | 1,038 | | | | |
| thin LTO and one codegen unit | 25,800 | | 1,160 | | | |
| fat LTO and one codegen unit | 7,900 | 924 | 1,083 | 893; 908 | 1,162 | 1,013 |
| **fat LTO** | | | | | 1,180 | |
| fat LTO and one unit, optimized for size | | | | 941 | | |
| the same for speed, with its hot functions side by side | | | | 910 | | |
| the same, guided by a profile | | | | | | 888 |

**The wrong guess** was that pages of code are what costs. Putting the 800 functions of the profile next to each other gained nothing, and a third less code was slower.

## What was chosen

`cargo build --release` gives the command thin LTO, and the shared libraries fat. Cargo sets LTO for a whole profile, and fat LTO runs on one core, for about a minute
on the extension. The command has six times as much code. So `scripts/rustc` adds the flag for libraries alone.

`scripts/build-optimized` trains a profile on eight scenarios other than the booking workload, and `scripts/package` ships its programs. No profile is kept in the
repository, since it would be out of date with the next change. LLVM's continuous mode would have spared the workers from exiting in good order, but its files could not be merged.

## A profile that was ignored

`fleet`'s server side was [1.14 of aebd363's](notices-and-new-processes.md#where-it-stands) when both were built by their own `scripts/build-optimized`. We suspected relays, the file of the present and writes by rows. Plain builds on new clusters showed next to nothing of it:

| `fleet`, one run for each figure | the servers' µs | etcd's | the reactors' switches for a transaction |
| --- | --- | --- | --- |
| aebd363 | 396; 389; 392 | 156; 158; 139 | 1.6; 1.8; 1.1 |
| d4e1351d | 383; 415; 406 | 162; 170; 151 | 1.6; 1.5; 0.9 |
| with `PAGEFOLD_RELAYS=0` | 423; 386 | 177; 156 | 1.1; 1.7 |
| with `PAGEFOLD_DISK_CACHE=0` | 412 | 161 | 1.7 |

The two scripts differed. Since 10769674 only the second build had line tables. Cargo hashes that setting into the name of every Rust function, as a program of two functions confirmed, and LLVM says nothing of a function that the profile lacks.
So the packages, and that series, had been built without the profile's help. Both builds now have the same settings. Nothing tests that, since a test would take two release builds.

That may not be all. A later series without link-time optimization kept both clusters up, on a host that withheld 450 s of processor time in 182 s. The servers took 511, 441 and 371 µs for aebd363's 474, 370 and 329, and etcd 206, 177 and 154 for 163, 111 and 129.
A profile of the servers was as flat as before, so no code was changed. With a profile that applies, the server side is [1.08 of aebd363's](benchmark-runs.md#020-as-a-whole), and the rest is spread over the reactors and the log's thread. So the ignored profile explains about half at most.
