# Slow and stalled requests to S3

**The problem.** Every request had 30 s, from its first byte to its last. That was wrong in both directions, as mocks showed.
One read that stalled failed everybody who needed its block, since clients give up after 20 s. And over 20 Mbit/s, three runs of a
backup sent 300 MB and stored none of its 136 MB, since sixteen packs shared the link and each ran out of time.

## Progress, and not duration

`object_store` has a `read_timeout`, but it sees nothing of a put until the answer comes. So it is now given an HTTP client of ours
(`store/src/s3/`), which hands a body over in pieces of 64 kB and fails after 20 s in which nothing has moved. The same backup then
stored 139 MB in one run, and sent 139 MB.

The kernel hides the end of an upload. It takes up to 4 MB, which at a sixteenth of that link is 26 s of apparent silence. Three ways round that were weighed on paper:

| option | verdict |
| --- | --- |
| allow time for 4 MB at some lowest rate | A stalled put on a fast link would hold up its fold for two minutes. |
| `TCP_NOTSENT_LOWAT` | Exact, but reqwest gives no access to the socket, and a client without reqwest would need its own proxies. |
| **allow as long again as the upload has taken, and send at most 16 large puts at once** | Chosen. It costs nothing on a fast link. |

## Repeating a read

A read is sent again, beside the first, after four times the mean latency and no sooner than 50 ms. A fixed 2 s, as Amazon advises,
is 400 reads' time on our own Ceph. A fixed 50 ms would multiply the load on a store that is merely busy. So repeats have a budget:
one that wins is free, and one that loses is paid for by twenty reads. In virtual time, 2,000 reads of 1.5 s each got fewer than 100 repeats.
The query that had failed after 20 s now takes under a second.

Puts are not repeated beside themselves. The loser could land after its pack had been deleted.

## A repeat does not get past a silent OSD

The hope was that it would. Ceph 16 and 18 send each read to one OSD, whichever gateway is asked. Ceph 20 can pick any of the three
copies (`rados_replica_read_policy = balance`), so a few repeats should have found a live one.

`cargo run -p pagefold-store --example paused_osd` pauses one of three OSDs and begins 800 reads in the next 8 s. On seven cores, in a debug build:

| | median, all well | reads over 1 s | worst |
| --- | --- | --- | --- |
| Ceph 16.2.15 | 4.8 ms | 219 | 5.2 s |
| Ceph 20.2.4 | 3.4 and 3.2 ms | 300 and 215 | 5.2 and 5.0 s |
| Ceph 20.2.4, any copy (commit 454d31f5) | 3.4 and 3.1 ms | 343 and 477 | 5.4 and 6.8 s |

It was worse, and has been removed. The first guess was the gateway's limit on bytes in flight, and raising that did not help (584).
The gateway's log showed two causes. Each GET is two or more operations, and any of them can pick the silent OSD. And under two seconds after
the pause no read ended at all, for four seconds, while the live copies answered "try again". That fits Ceph's read lease, which lasts 3.2 s
here and is renewed only if all three copies answer. A longer lease should only move the wait to after the OSD is marked down; that was not tried.

So a read that must not wait has to come from a server's own disk, which is what standbys are for.

## Other stores

- Deletes go one by one, as we never had two to send together.
- Each put has `x-amz-checksum-sha256`, for Object Lock. The signature needs that digest anyway. `Content-MD5` is older and more widely
  known, but our client could add it only after the request has been signed.
- `object_store` drops the `/` that ends a folder's marker. We store empty objects ourselves, so size can't tell them apart, and markers are cut from the listing before it is parsed.
