# Old data, the packages and the manual, tried as a user would

The suite opens a lone server's folder from each earlier release. It has no cluster from before 23cab19, and nothing checked that a lone server with `--packs` goes on storing packs after
an upgrade. That matters now that [a commit store which seems to have moved](copies-of-a-cluster.md#an-original-that-is-stopped) stores none.

All runs shared 32 cores with much other work, so their rates show only that the job ran.

## Old data

Each release's own programs wrote eight databases and dropped a ninth. They had large commits, a full-text index, a new page size, collected history, a fork of a fork, a fork of the dropped database,
and two seconds of bookings from six writers. An optimized build of 20e87f0d then started on the same folders and ports.

Every commit had to be in `log` as the old release had listed it. About 100 versions, which is all but those of the bookings and a dozen of these, were opened by number and by time. They had to have the rows that the old
release had shown, and pass `integrity_check` and `verify`. Then came more writes, a new fork, a new database, `gc` and SIGKILL, and the same check of about 155 versions.

| the stores | the old release got | 918622f | 9bf803e | 23cab19 |
| --- | --- | --- | --- | --- |
| `serve` | SIGKILL | passed | passed | passed |
| `serve --packs` | SIGTERM | passed | passed | passed |
| `cluster up --packs --groups 2` | SIGKILL | passed | passed | passed |
| `cluster up`, with Ceph | SIGTERM | passed | passed | passed |

No server asked for a recovery. Four trials on an earlier debug build passed too, two of them with `--port 0`. The first two attempts failed before writing anything, since they ran on a Python that can't load extensions.
`upgrade_in_place` in the suite now has the second and third kinds of store for 23cab19. The later changes to merges and to the verdicts on copies (32fc23ef, ca4acb7b) were not in these runs.

## The packages

From each installation, outside the checkout, we started `cluster up --packs` and ran `bench hot`, a `fleet` of 20 databases, and the bookings as a program in C. Four Python and four Node processes
then made 400 bookings through `transaction(fn)`. Every check passed, and the database had exactly the ids that those had been given.

| from | `hot` with 16 writers, a second | `fleet`, of 500 a second offered |
| --- | --- | --- |
| the unpacked Debian package, with the wheel and the npm package as clients | 47 | 80 |
| the wheel's own command, with the same clients | 57 | 108 |
| a git URL, by `pip` and `npm` | 1,177 | 500 |

The first two ran at a load average near 300, and looked like a fault. A few minutes later the Debian package's program made 693 and 651 in `hot`, and 23cab19 made 708 and 700, so we put them down to the machine.

The git installs ran Cargo themselves, but in the target folder of a fresh clone, so `pip` had nothing to compile. In that clone the README's `demo` and the commands after it worked.
The demonstration ended with a stray warning from its server, which is now a known issue.

## The manual

About 60 of its commands were run against lone servers. Those for many machines, systemd and repairs were only read.

- `pagefold sql shop VACUUM`, in the steps for erasure, failed: the command takes a file.
- The README imported a file that a newcomer does not have, and the page on tenants made a token without naming a key.
- The drill stood whole on two pages, and the steps for moving a commit store were hidden under its heading.
