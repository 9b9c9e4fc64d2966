# Who says whether a listed file exists

## The problem

Under `pagefold run` both a folder and the cluster say whether a database exists. A program that believes the folder may run
`DROP TABLE IF EXISTS` over another machine's data. Up to 23cab19 `run` tried to make the two agree beforehand. It left a note for every database that a `*`
matched, put signs beside the notes (`FILE.noted`, and a folder called `FILE-wal`), kept records of earlier opens in the user's state and in `/var/tmp`, and
compared folders to guess which was another release. That made nine known issues, and five of them lost data or gave a wrong answer. Each had a script that showed it.

## The options

| option | result |
| --- | --- |
| Compare only at the open, and refuse a database that has data and no note | It is sound and small. But every new machine needs a further step, and so does every tenant who signs up elsewhere. It is kept for the programs that we can't hear. |
| The kernel's seccomp user notification | It was tried with a supervisor of 30 lines of C, outside the tree. See below. |
| **Come before the C library's `stat`, `access` and `open`, and ask the cluster** | Chosen. |

**Seccomp hears Go, and costs too much elsewhere.** A filter sent `newfstatat` and `statx` to a supervisor, which read the path and let the call go on.
These are three runs on a busy machine of 32 cores:

| | without | with the filter |
| --- | --- | --- |
| Go's `os.Stat` of any file, listed or not | 1.7 to 2.3 µs | 45 to 65 µs |
| after the supervisor has ended | | Every `stat` fails with `ENOSYS`, which many programs take for a missing file. |
| one supervisor within another | | The second can't start (`EBUSY`). |

A filter can't read a path, so every call pays. By the manual, and not tried, it also takes `no_new_privs`, which forbids `sudo` and `sendmail` to the program,
and the supervisor needs the right to trace a worker that has changed its user, which a container usually lacks.

**The library** asks only for a listed file that is missing or empty. The same machine, with a build that is not optimized:

| `stat` of | without `run` | under `run` |
| --- | --- | --- |
| a file that no pattern lists | 1.2 to 1.3 µs | 1.2 to 1.5 µs |
| a note | 0.9 to 1.1 µs | 2.1 to 2.6 µs |
| a listed file whose database is missing | 0.5 to 0.7 µs | 560 to 680 µs, with a server on the same machine |

## What it took

- **We had thought that Node can't be heard.** Its `fs.stat` does not call `statx`, but it does call the C library's `syscall`, which the library can come before.
  That is built for x86-64 only. Some releases use io_uring for it, so `run` sets `UV_USE_IO_URING=0`.
- **Go can't be heard,** so it gets the refusal. So does its child, since one may ask and the other open. The refusal leaves no note, because `database/sql` tries again
  and the second try would then set the database up. A program is known for Go's by its ELF section. One in another language that makes its own system calls from a dynamic executable is not known.
- **The list of functions was short at first.** `realpath -e` emptied a database in the test, since it asks by `readlink`.
- **The answer is a real note.** A made-up `stat` would leave `chmod`, `O_EXCL` and the size to be made up too. Only where the note can't be written does a file stand in for it.
  A stand-in under `/proc/self/fd` was the first idea for all calls, but `lstat` shows it as a link, and a program that resolves paths would follow that.
- **In an outage the call waits.** An error is no refusal here, since `os.path.exists` and `test -e` turn it into "missing", and the cluster may be back for the next call. Saying "exists" would be a guess.
- **A listing can't be answered.** To give it every database is what made each machine do every tenant's nightly job. So a program that has listed the folder gets the refusal.

## What an independent check found

At first only the process that had listed the folder was refused, and Python's listing of the home never counted. Each of these then emptied a database on a new machine,
where 23cab19's notes in advance had covered all databases that were older than the start:

- `ls | grep -q ann.db || sqlite3 ann.db …`, and Python's own `os.listdir()` of the home;
- a listing followed by any look, such as `realpath` or the `sqlite3` shell's own. The look left the note, and the note let the open in;
- the C library's `glob`, which PHP uses, and its `nftw`, `fts_open`, `scandirat` and `getdents64`, none of which comes to our `opendir`;
- `env -i test -e ann.db`, whose child has no server to ask;
- `test -d /var/tenants ||` set everything up, since only a folder of one database was answered for;
- a listing for a file that is named in full, and whose database was set up after the start.

| option for a listing | result |
| --- | --- |
| Answer it with every database. | Nothing is refused, but each machine does every tenant's nightly job again. It is used only for what a pattern names in full. |
| Share the doubt through an inherited descriptor, or through shared memory. | Python's `subprocess` closes the first, and `exec` drops the second. Neither was built. |
| Keep one mark for each folder. | A nightly job's listing would shut out the web server beside it. It was not built. |
| **An empty file for each `run` and path in doubt.** | Chosen. A `run` that never lists makes none. The cost is that a harmless `du` within a `run` asks for `pagefold link`. |

While a file is in doubt, a look at it still gets the cluster's answer, from a stand-in, and leaves no note. Python is asked which module is running, by its stable interface,
so that the listings of `importlib` and its kin can be left out. A missing folder costs a listing of the catalog from the folder's prefix. With a whole path and a `*`, on a busy machine:

| `stat` of a missing path | before | after |
| --- | ---: | ---: |
| a whole path elsewhere | 2.7 µs | 2.3 µs |
| a relative path elsewhere | 2.3 µs | 30 µs |
| an unlisted name in the folder of the `*` | 3.1 µs | 570 µs |
| a listed file whose database is missing | 600 µs | 1,300 µs |

These were weighed and left as they are:

- **The wait in an outage has no limit,** and a signal that the program handles does not end it. With a limit, `stat` would have to say "missing" of a database that exists.
- **`syscall` stays replaced.** It now answers `newfstatat`, `faccessat` and `getdents64` too, and passes all others straight to the kernel.
- **Looks that never come to us** are those outside `run`, and raw system calls in other languages. None of our code runs at the first, and only seccomp would hear the second
  (`unseen_look_takes_database_for_new`). The looks of a static or Go child were left too at first, since refusing after every such child also refuses whatever is started through a launcher in Go.
  But a helper of three lines emptied a database, and a refusal that names its cure is the lesser harm. So the library now reads each program's header as it is started, and doubts every file after one that it can't hear.
  `ldconfig` is static on Debian, and Python's `ctypes.util.find_library` starts it, so that one program is let off.
- **Another `run` can leave the note between a listing and its open.** The open can't tell that note from one by `pagefold link`, which must work for a running program.
- **Without `run` nothing answers,** as on 23cab19.

## What nothing could do better

- **A program outside `run` makes a local file where there is no note** (`program_outside_run_writes_local_file`). None of our code runs there, and a `*` matches more names than can be given notes.
  The next open now fails and names the file. The `FILE-wal` folder did stop such a program for a file that was named in full, between the start of `run` and the first open of a new database.
  That short time is now open too, which took the script's control away. The test `a_file_that_a_program_outside_run_has_made_is_reported_at_the_next_open` has both cases.
- **A folder that is removed and made anew goes on with its databases** (half of `removal_outside_run_keeps_old_data`). It is the same folder that a new machine has, and a new machine must open the database.
  The records told the two apart only for one user on one machine, and are gone. A note that `--retire` left is still missed, by `FILE.imported` beside it. The script's other half, a replaced file on another machine, is now refused.

The script `unknown_release_is_written_locally` lost its set-up too, since its first write is now refused for the local database in the release. Its layout is among the cases of `another_release_is_never_written_locally`.

The independent check compared both scripts with those tests. The second test never moved the link to the release and back, and never looked at the local file, so it now does both.
The first is stricter about the next open, but does not keep the script's control: a program outside `run` can write a named file of a new database until its first open, where 23cab19 gave it an error.

## What it costs

An import without `--retire` is no longer enough, unless the file is then moved away. A backup with the listed file's name needs a whole path after `!`. A job that lists the folder needs `pagefold link`.
The tests of the signs, the records and the guesses at releases went with them, and the tests of notes in advance became tests of `link`.
