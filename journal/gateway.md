# The gateway: many tokens in one process

Serverless code, pure Go and musl can't load the extension. `pagefold gateway` runs their SQL for them, in libSQL's protocol, because that has clients for
Drizzle and Prisma. The hard part is that one process holds many tenants' SQLite connections, and is between a caller and the news of its commit.

## What is kept apart, and how

| what | choice | passed over |
| --- | --- | --- |
| pages and links | A client for each token, which the extension gives for `token=`. The URI always has one, if only an empty one, or the environment's would be used. | One cache for a tenant's tokens would save memory, and need a proof that a revoked token can't read it. |
| memory | SQLite's allocator is wrapped, and charges the tenant for whom the thread works. | `hard_heap_limit` is for the process, so one sort would fail everybody's statements. |
| connections | One is used again only by its token, and only if each statement began with one of thirteen words, and none failed but for a constraint. | Asking the authorizer which statements leave state. It can't tell a caller's `query_only` from the extension's, and cached statements don't come to it. |
| `changes()` and `total_changes()` | They are replaced, since SQLite can't reset them. The same undoes an attempt that has lost. | A new connection after each write, which would read the schema and prepare each time. |
| time | Another thread interrupts. | A progress handler has the connection validated by pages. With the authorizer alone, 90 of 90 commits of bookings went as rows. |
| create, fork, drop | A child runs the command with the caller's token. | Moving them into a library. They take their client from the environment, and read a tenant's whole file. |

**One call of a function can't be interrupted.** `ltrim` of two 60 KB texts took 11 s under a limit of 3, and its time grows with the square. The console has a process for each query for that reason, which 20,000 reads a
second rule out. A process for each tenant would cure it, at one more hop, and is untried. So is a rewrite of the five or six quadratic functions, which must match SQLite's to the byte. A thread's
priority can be lowered, but not raised again without privilege. The caller is answered, and the tenant's share of streams bounds the harm.

So the searches are now bounded beforehand. `instr`, `replace`, `unhex` and the trims refuse two texts whose lengths multiply to over 2³², and a second connection makes SQLite's own call, so that nothing has to match
to the byte. That costs 0.75 µs a call in a debug build, and the extension sees an application's function in them. `LIKE` and `GLOB` get SQLite's own limit on a pattern. `ltrim` took 3.3 ns and `LIKE` 1.1 ns for each unit of
the product, which makes 14 and 18 s at the limits. **This cures accidents, and not ill will:** SQLite looks for an interruption only between rows, so thousands of slow calls in one row still run on, as does `json_patch`.

Now a statement that has ignored its interruption for half a second gets no more memory, and its limit on a pattern falls to 0, since `LIKE` takes none. Either fails its next call, and `json_patch` is bounded like the searches.
Replacing `LIKE` would have cost it its indexes. What still runs on is one call, which took 18 s for the worst `LIKE`, and a row of calls that need neither, such as thousands of `length()` of one huge text.

## Never a false "nothing was saved"

- The extension counts each thread's commits that are or may be saved. A statement that fails after such a one is called unknown whatever its code, and a batch is repeated only if there was none.
- **An answer that grows too large can't simply be dropped.** Resetting an `INSERT … RETURNING` commits it. The statement is interrupted and stepped once more.
- **A stream that a limit has ended still gets a baton.** The specification says to give none, but `@libsql/client` then opens a new stream unasked, and would save the rest of its transaction statement by statement.
- Only the part of a batch from `BEGIN` to `COMMIT` is repeated, since that client's `migrate` puts pragmas round it. An overloaded or stuck database ends the repeats.

## The protocol

The crate `libsql-hrana` did not serve. Its text must be UTF-8, and an infinity becomes `null`. Bytes that are not UTF-8 could have become a blob, which changes the type, or U+FFFD, which loses them.
Lone surrogates go through JavaScript's and Python's JSON unchanged, both ways.

`@libsql/client` refuses a query in its URL and decodes `%2F`. So a name may have plain slashes, and the past is `NAME@version=N`. Without a last slash it drops the name's last part, and `tenants/ann` and `tenants/bob` both lead to
`tenants`. That is why a missing database is made only by a `CREATE`, and not if names exist under it.

PyPI's `libsql-client` and `django-libsql-backend` speak only version 1 over HTTP, so the tests use `turso-serverless`. That splits a cursor at U+2028 too, which is therefore escaped.

## Wrong at first

- A spare connection outlived a drop by the command, and told the name's new database's first caller that there was none. A first request that meets that, and has saved nothing, now starts again on a new connection.
- **An unknown outcome was not final.** Ten seconds past its time a caller was told so, while its SQL ran on. It looked, found nothing, and the row was saved 9 s later. A commit hook could have barred that,
  but not a commit that was already waiting for the cluster. So that answer is gone, and the caller waits for the SQL to end (`slow_row_is_saved_after_its_answer`).
- A request of 20 MB got a broken pipe and not its refusal. The rest of a refused body is now read and thrown away.

## Checks

`tests/scenarios/gateway/quayline_through_kills.py` replays every answer on a local SQLite. With `KILLS=100` it had 5,619 confirmed, 813 refused and 175 unknown transactions, and no answer differed. Its owner is one server that
restarts, and not a cluster that fails over. A build without the reset of the counters, the interruption of a large answer and the unknown outcome failed three of the scripts.

Independent trials ran the same replay on three servers and three members of etcd, with six kills and six pauses of the owner and six SIGTERMs of the gateway: 6,723 confirmed, 361 refused, 5 unknown, and no answer differed.
The past of forks across scopes, sources and names with odd encodings, expired tokens and an operator's token file leaked nothing. But a text was charged only after it had become JSON, so 15 MB of NULs took 170 MB
under a limit of 32. A long one is now measured first.

## Speed

The aims are under 0.5 ms added to a point read's median, and 20,000 of those a second on eight cores, which allows 400 µs of CPU each. These are three runs of `scripts/bench-gateway`, without LTO or TLS, on 32 cores that other
work kept at a load of 80 to 150. So its rates, of 5,200 to 7,300 a second, say nothing, and 20,000 seemed to follow from the CPU time.

| | runs |
| --- | --- |
| one caller's median, direct and through the gateway | 98 and 466 µs; 73 and 239 µs; 102 and 465 µs |
| the gateway's CPU for a read, with 64 callers | 277, 278 and 223 µs |

Half of that is the kernel's, mostly to switch threads: a request goes from a reactor to a thread that may wait, and back. No function of ours has 1%.

**On 32 idle cores it made 17,425 a second, and so missed the 20,000.** It adds 341 µs to the median, which meets the other aim. That is one run at 98fb0a7e, of 5 s for each row, again without LTO or TLS.

| callers | reads a second | median, µs | p99, µs | the gateway's CPU for a read, µs |
| --- | --: | --: | --: | --: |
| 1, direct | 4,906 | 197 | 293 | |
| 1 | 1,811 | 538 | 737 | 373 |
| 16 | 16,223 | 901 | 2,298 | 334 |
| 64 | 17,425 | 3,558 | 15,465 | 334 |

The gateway then used 5.8 of its eight cores, so it was wrong to reckon the rate from the CPU time.

### What held it there

A profile on the busy machine showed only switches of threads, four for a read. The first guess was the hop to a thread that may wait. So each guess got a switch, and one run of 3 s with 64 callers on 32 idle cores, without LTO or TLS.
5ea7ac2f has them. A second token gives a second link, with no change of code.

| | reads a second | the gateway's CPU for a read, µs | a lone caller's median, µs |
| --- | --: | --: | --: |
| as it was | 14,895 | 355 | 562 |
| two reactors, and not eight | 16,395 | 285 | 566 |
| `block_in_place` | 16,516 | 338 | 458 |
| a thread for each socket, which runs the SQL itself | 15,737 | 297 | 349 |
| two links | 22,456 | 289 | 548 |
| **the thread that writes to the link takes others' requests along** | 22,616 | 281 | 520 |
| that, and two reactors | 19,252 | 263 | 564 |
| that, and a thread for each socket | 30,444 | 217 | 469 |
| two links, and a thread for each socket | 33,347 | 215 | 460 |

The ceiling was the client's lock on writing to its one socket. A write to loopback does the receiver's work too, and then the next writer has to be woken. So the bold row is in the client, for every process with many threads
(`client/net/outbox.rs`). There a writer comes back 16 times at most, and takes nothing along behind a large request, which the trial did not bound. It costs a notice that is left just as its process exits.

A thread for each socket would add a third. It was left, since each of 8,192 idle strangers would then hold a thread and a reactor, and the aim does not need it.
