# Tokens, TLS and hostile clients

**The problem.** Many tenants share a server, and a client is code in someone else's process: it can send
anything. Checking it must cost the plain loopback path next to nothing, since that is the one that is measured.

## Choices

**Tokens are JWTs signed with Ed25519.** A shared secret (HS256) would be one file less, but every server could then
make tokens. A table of tokens in etcd would allow revoking one, but it would be something that all databases share,
on a transaction's path. So a signature is checked once for a connection, and again when the keyring changes; each
request costs a look at the clock and a comparison of prefixes. The price is that only keys can be revoked.

**One way in.** Requests name databases by id, and an id is no secret. Every request passes `ClientSession::admit`, and the
matches in `authorization.rs` have no wildcard, so a new kind of request does not compile until someone says what it needs.
Taking a turn counts as writing, or an auditor could hold writers up.

**TLS turns bytes into bytes.** Both ends write to a socket from whichever thread has an answer, which a TLS stream
type would have forbidden. rustls's connection sits under a lock that is never held across a wait. We first chose
`ring` for its size, but rustls has deprecated that provider and the S3 client brings `aws-lc-rs` anyway. The
extension is 5.0 MB stripped.

**Memory is charged to tenants.** Limits for each connection bounded nothing, since connections are free.

**Being alone is charged to the database.** Each writer could be alone for an hour, "and those who waited go next". But
those who wait give up after their busy timeout and rejoin at the back, so two hostile connections could hold a database
for ever. A shorter limit for each has the same flaw. Asking for proof of work fails because a sort or a generated insert
shows the owner nothing for minutes. So all share one budget (`scheduling/exclusive_budget.rs`). The price: a transaction that
holds other writers up for longer than that loses its protection, and may need them stopped.

## What TLS costs

`scripts/tls-cost 3 --seconds 10`, which is `hot` with 200 writers on a new cluster each time, at c71b385 on a quiet 32-core
machine. Runs alternate, and tokens were on together with TLS. Every check passed.

| | plain | TLS |
| --- | --- | --- |
| commits a second | 7,456, 7,726, 7,016 | 6,573, 7,651, 6,566 |
| write p99, ms | 80, 81, 84 | 95, 74, 92 |
| server-side CPU for a commit, µs | 906, 890, 965 | 1,033, 938, 1,064 |
| client CPU for a commit, µs | 901, 894, 937 | 1,029, 979, 1,062 |

TLS was slower in every pair, by 12%, 1% and 6%; by the medians, 12%. It added 130 to 260 µs of CPU to a commit of 5.7 round
trips, both ends together, or 7 to 14%. What the checks add to the plain path was not measured apart.

A first try, at 957e55b under a load average of 75 to 92 from other work, gave 1,874, 1,415 and 1,647 commits a second against
1,681, 1,277 and 1,017, which said more about the other work. At a fixed 500 writes a second it put the CPU at 8% more.

## What fuzzing found

The fuzzers are seeded and not guided by coverage. Random bytes never get past the first check of a commit, so the
server's fuzzer builds requests that are nearly right. Its first version saved only 203 commits in 96,000 requests,
because it forgot to read page 1; counting the answers showed that.

| target | inputs in the last run | |
| --- | --- | --- |
| a running server | 10,560,000 requests | 392,329 commits were saved; at 4573b23, 4 minutes on 4 cores |
| blocks of packs | 10,000,000 | found nothing |
| `import` | 10,080,000 files | 3,071,338 were accepted; seeds 1 to 4 at 0455b2c, a core each, 20 to 29 minutes |

The first fuzzer for `import` started a process for each file, and managed 26,400. Calling it in one process, with a
server in memory, takes 0.45 ms a file. The fuzzers found these, all fixed:

- **A page that was its own child kept the owner in a loop** when it went down a tree for a client. The limit counted
  only pages that it had not met yet.
- **A tiny commit took the server past 8 GB.** It only said that the file had grown. The history indexes each page
  that enters unwritten, at some 250 bytes, and weighed it at 32. We had guessed that a listed page costs 16.
- **The embedded store read a value after its transaction had ended.** redb's documentation says that the value keeps
  the transaction alive; its code does not. One of its debug assertions fired in the long run.
- **Import accepted headers with mixed format versions,** which SQLite could then not open through Pagefold.
- **Import cut a file short without a word** if the page count in its header was stale, as SQLite before 3.7 leaves it.
  The fuzzer in one process found this in its first thousand files.
- **`drop` once said that there was no such database,** on a nearly full and busy disk. The one path that we found
  to this is a write that timed out and landed, which is now reported as in doubt. It has not come back, but we did
  not reproduce it.
