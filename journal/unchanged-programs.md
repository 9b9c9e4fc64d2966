# Programs that nobody has changed

## The problem

A study ran 31 cases of other people's software with 32 writers, and 17 did worse than on a local file. They count on what SQLite documents:
once `BEGIN IMMEDIATE` has succeeded, `COMMIT` is not busy. [The exclusive lock](exclusive-lock.md) gives them that. This is about the rest:
getting such a program in, the settings that it brings, and what it takes to get from one writer's speed to full speed.

None of the choices in the next three sections was made by measuring speed.

## Getting in: `pagefold run`

| option | why not |
| --- | --- |
| A `libsqlite3.so.0` of ours, in `LD_LIBRARY_PATH` | The program would no longer run the SQLite that it was tested with, and we would have to ship SQLite's security fixes. |
| Preload the extension, and register it as the process starts | That initializes SQLite, and `sqlite3_config` fails from then on. The `sqlite3` shell calls it. And Python has not yet loaded any SQLite. |
| A hook for each language, such as `sitecustomize` and `RUBYOPT` | One for each, and none for C or Go. It is what is left for better-sqlite3, which has its own SQLite. |
| **Preload a small library that comes before `sqlite3_open`** | Chosen. It finds the SQLite that its caller would have got, and loads the extension into that. |

The danger is a program that runs well and writes a local file. A SQLite that is built into the program never calls our `sqlite3_open`, but it
does call the C library's `open`, always with an absolute path and `O_NOFOLLOW`. So the library refuses that for a file that Pagefold stands in for.
The same flag tells the extension, as it loads, that SQLite has such a file open already. A static program, or SQLite written in Go, calls
neither. `run` looks at the program's ELF headers for those, and so misses one that a script starts.

**We thought that was all of them, and a reader found five more.** PHP loads its modules with `RTLD_DEEPBIND`, which passes both hooks by. A pattern
was matched only after links were followed. A child can have its own environment, a program a file capability, and an ORM its own better-sqlite3.
The first two are cured, but the list has no end. So the rule is that *the local file must be unusable*, and then any way round is an error:

| option | |
| --- | --- |
| **`import --retire` leaves a line of text in the file's place** | Chosen. Only `import` knows where the file is, since a pattern may be a bare name, and it holds for programs that were never under `run`. |
| `run` refuses while a real database is there, or moves it away | A first try should neither fail nor touch the only copy. It warns, and holds a lock on the file that its children inherit. |
| A seccomp filter on `openat` | It can't read a path, so it needs a supervising process, and it forbids `sudo` and `sendmail` to the program. |

## Harmless settings

**`auto_vacuum`.** A file can answer a pragma in SQLite's place, but the statement then has a column. With a row, rusqlite's `execute` fails.
With no row the column has no name, and Python raises `MemoryError`. So the file writes `0` over the value that SQLite shows it, and SQLite
goes on as usual. That is SQLite's memory, so under `PAGEFOLD_SQLITE_INTERNALS=off` the file answers with a row.

**`page_count` and `freelist_count` are still busy in a padded view,** which a transaction has if it writes beside others and did not begin with the
lock. They were meant to answer there, and we found no way to make the answer true:

| option | why not |
| --- | --- |
| Leave them to SQLite, and refuse only `sqlite3_serialize`, which begins with `page_count` and is known by the call stack. 7ed2eef has it. | SQLite counts the padding, and none of the free pages. A reader got 5,348 pages and none free where the truth was 5,015 and 5,012, and committed that. |
| The file answers with the snapshot's counts | Its answer is text, so `count * size` in Python is a long string, and the column's name is that text too. It misses the transaction's own writes, which are in SQLite's cache. |

A program with `writers=many` retries a busy transaction, and the retry has an exact view. So has `BEGIN IMMEDIATE` with `writers=one`.

## Retrying a request

Running a request again is safe if it has had no effect. We can see its effects on databases, and no others.

- **The whole request is repeated, not the view.** Django's admin queues its message of success inside the transaction, and views change the
  session. A view that is called again with the same request does those twice. So the middleware comes first, keeps the body, and
  starts each attempt from a copy. It unwinds a lost one with a `BaseException`, which Django neither logs nor turns into a page.
- **Any commit ends the retries,** even one that wrote nothing, since `on_commit` hooks run then.
- **Later transactions take the lock.** A request that commits twice and loses the second time is half saved, which is what the study saw in
  Wagtail. The other cure is to keep a transaction's statements and replay them, checking that each result is the same. That keeps full speed,
  but still fails when a result differs, which is the case that matters.
- **Not so under SQLAlchemy.** It begins a transaction for any read, and reads every object again after a commit. Nearly every request would
  lock the database to read it. So only [those that mean to write](bugs/request-left-half-done.md) take the lock.
- **An attempt is over later than it seems.** A reader had one request saved three times from Flask's teardown, which runs after the response has
  started, and twice from the other branch of a `Promise.all`. So the choice to repeat is made after the response is closed, and in Node after all
  that the attempt started has ended. Making what was left of it throw came first, and ended the process from a `setImmediate`.
  [It takes both](bugs/node-retry-saves-twice.md).
- **Any body is kept,** on disk if it is long. At first a long one made the request take the lock instead, and so let a slow client hold the database.
- `@pagefold.retry` in Python was the programmer's word that a function can be repeated, whatever it commits.
  [That saved an order twice](bugs/retry-repeats-saved-transaction.md), so it now has the middleware's rule.

## A plain `BEGIN` that reads first

[The suite of real programs](../design/testing.md#other-peoples-programs) showed that the lock had made two of them *worse*. Django as it comes, and TypeORM,
send a plain `BEGIN`, read, and then write. With `writers=one` such a transaction waited for the lock after its reads, and by then those
ahead of it had changed them. We had expected it to fail far less often than on a local file. It failed as often.

| failed of 320, with 32 writers | Django's admin | TypeORM |
| --- | ---: | ---: |
| a local file in WAL mode | 262 | 301 |
| the first release, whose scheduler guesses that it will write | 46 | 99 |
| `writers=one`, taking the lock at the first write | 270 | 308 |
| **the same, but after one such failure it begins *alone*** | 20 | 32 |

A process already knows how often each first statement leads to a write. Once one has been overtaken, and if all have written, later ones ask to be
alone before they read. The scheduler lets one who is alone take the lock without going to the back of the line.

- Taking the lock itself at the first read was rejected. A wrong guess would keep writers out for as long as a reader thinks, and a program that
  writes through a second connection meanwhile would wait for itself. Being alone is advice, and lapses.
- At first (f28cca0) it was enough that half had written. A reader showed that readers then waited out their timeout again and again, and that a long report
  made writers fail. Under `ATOMIC_REQUESTS` every request begins with the same statement. Now one transaction that only reads ends the guess for good, so such a
  program does as on a local file, and no better. **The first such reader can still wait.** The issue asks both that none does and that no more
  fail than in the first release, and we found no way to have both in full.
- Guessing before any failure was rejected too, so that a program with no such conflicts never has a reader wait. The price is one failure for each process.
- Redmine needed none of this. It failed 195 times on the file, and never with the lock.

## Speed

The aim was that all writers with `writers=one` together come within 10% of one writer. **The median misses that, at 11%.** This is `pagefold bench hot` at
f28cca0, on a cluster of three with packs in a folder, on a quiet 32-core machine, in three alternating rounds of 4 s:

| | commits/s | round trips for each | client's CPU µs for each |
| --- | --- | --- | --- |
| one writer | 373, 424, 420 | 3.9 to 4.0 | 399 to 469 |
| `writers=one`, 32 processes | 389, 374, 342 | 4.6 to 4.8 | 873 to 979 |
| `writers=one`, 32 threads of one process | 406, 390, 312 | 3.9 to 4.1 | 695 to 906 |

The holder fetches pages while everyone waits. Each of 32 processes has seen a thirty-second of the commits, so its cache is colder than one writer's.
Threads share a cache, and are 7% behind. Single runs on another machine, with 1 ms between clients and servers, gave 137 against 155. With 200 new processes
and a tenth of the data they gave 58 against 129, in a run so short that each made one commit. No cure has been built. The one to try is to refresh a waiter's
cache while it stands in line, which takes a new message.

The middleware is worth having where transactions seldom meet. In the suite Django's admin took 0.8 s with it and 2.8 s with the lock. Wagtail commits
several times in a request, so it takes the lock for most of its work and gains little: 27 s against 29. Both are single runs on a busy machine.
