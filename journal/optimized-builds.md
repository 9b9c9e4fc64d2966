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
