# The fleet on separate machines

[fleet-runs.md](fleet-runs.md) has the machines and the results. This is what went wrong first. A rehearsal on ten
machines, at a tenth of the size, showed neither collapse: both need thousands of threads waiting at once.

## The driver

Each thread had its own arrivals and connections, so one slow request delayed every later one of that thread, and a stalled
database soon held them all. A process's threads now share one queue and one pool, as an application server's do. Loading and
checking are split among machines too: 600 GB takes three minutes that way.

## The rehearsal

At 8,000 a second the first run fell 18 s behind. Servers were cold, and handed databases to each other while they had most of their
cores idle; each move means reading from S3 until the disk cache fills. A server now gives databases away only if it is busy.

I also blamed two spikes of 1 s on moves. The logs put the moves at other times, and one spike on a needless etcd election.

## The first collapse: asking a slow group how it is

Half a minute into the full load, one etcd group stopped answering and its three machines had no processor to spare. It
recovered only when the load ended. Its followers had each been asked for their status over 500,000 times, and other groups' under 500.

- Every call slower than 100 ms watched for an election by itself, polling three members every 25 ms. So a slow group got 120 more
  calls a second for each call that it was late with. All slow calls of a client now share one survey, which slows down as it lasts.
- Every application thread that was kept waiting had some server read an ownership record. A client of etcd now has 16 reads under way at most,
  and equal ones merge while they wait. Joining a read that is already sent would merge more, but could miss a write made before
  the caller asked.

A longer election timeout would have hidden this for a while, and lengthened every real election.

## The second collapse: telling every waiter everything

With that mended, the fleet carried half its load. One machine was full: the owner of the busiest database, sending 154 MB a second.

- An answer brings a process's cache up to date from where it stood *when the request was sent*. A writer that had waited 5 s
  was sent thousands of commits, which its process's other threads had long had. So the longer the line, the more each answer cost.
  `hot` never shows this, since each process there has one writer.
- That server read all its sockets on one thread, since it allowed one for every four cores. It now allows three at least.

For the first, the owner could have remembered what it had *sent* on each link. But answers overtake each other, and a client
that got the later one first would lose its cache. It uses instead the newest version that the link has *reported*, in any later
request. That can't be ahead of the cache, and needs no change to the client.

The next run carried the whole load. It also had twice the client cache, two thirds of the threads, and a warm-up that ramps,
so **I can't say how much each change gave.** The same owner then sent 111 MB a second.

## Restarting lost the disks' caches

A restarted server's databases were spread like a dead one's, so restarting all of them made every one cold. A server that is
back, and that the client doesn't suspect, now gets its own again.

## Two false alarms

- Every database was once reported as damaged. A metrics endpoint had been given a gateway's port, and its 404 was taken for
  a missing pack. Nothing was lost. Only S3's `NoSuchKey` means that now, and the supervisor refuses the clash.
- In one run, 38 inserts failed on a duplicate random key, which is how a commit that was saved but called busy would look. But the
  databases had gained exactly the acknowledged bookings, and all 38 came from one machine. The driver seeded its threads from
  the clock, which there moves in steps of 10 ns, so two workers very probably drew the same keys. It now seeds them from the system.

## What is left

- The busiest database bounds the fleet, with little room at a 2 ms round trip. After a stall its backlog drains slowly.
- A new owner reads from S3 until its disk fills. For a planned move it could copy the packs first.
- A small database can fall to a quarter of its capacity under a fixed rate: 335 writes a second in one run of `peak --mb 3.9`,
  where `hot` does 1,571 on 4 MB. Logging the scheduler showed that concurrency limits drift down to 1 or 2 there, because every loss shrinks
  one and it grows only while it has a line. One backlog that I did log had no escalated lock: a burst of losses had taken the concurrency limits to 2.6 and 1.9, with 220 writers
  in line. A shut concurrency limit also allows an escalated lock of 60 s, which would fit the worst runs, but I never saw one. Next I would stop shrinking a concurrency limit
  where that does not reduce its losses, and start an escalated lock's duration short, checking both against `fts5`.
