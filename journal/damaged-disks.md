# Damaged disks

Read [rejoin.md](rejoin.md) first. It holds back a replica that restarts until its disk, which may be old, can do no harm.

**The problem.** An outside check cut the power, damaged one disk of three, and found that the cluster stayed down.
Both rules in rejoin.md assumed that a disk which has data can also run.

- An etcd member with a sound log and a ruined store counted as the most advanced. It crashed at every start, and the
  member that lagged waited for it for ever. Without a lagging member the group healed, which is why no test had seen it.
- A damaged OSD was given up only when all placement groups were *active* without it. Under the guard they need three
  OSDs to be active, so they waited for each other.
- On reading the code we found a third: a monitor whose store could not be read gave no position, and the other two waited for one.

Our tests had damaged one disk only while the other two worked, and had restarted everything only with old or empty disks.

## Voters

Call the damaged disk B. If it is the only bad one, the other two are an ordinary majority, and one of them has every
commit. The difficulty is that we cannot know that it is the only one. If A is an old copy and X lagged, B alone has
acknowledged writes. That is more than promise 7 covers, but the cure for one fault must not erase the last copy in another.

| option | why not |
| --- | --- |
| treat B as empty | with A old and X lagging it loses commits that can still be read, and then erases them |
| wait whenever B's log is ahead of the others | under load it often is, by entries that were never committed, so one damaged disk would again need an operator |
| wait only if B's log *says* that it has commits that they lack | a member records a commit after the client has heard of it, and does not sync that record, so the last writes would be lost |
| give B a copy of another member's store, and let it run | moves up to 8 GB, and does nothing for a damaged log |
| **copy the end of B's log to another member; if that is impossible, wait only on proof** | chosen |

These were weighed on paper; only the last was built.

**Knowing that a disk is damaged.** A log is damaged if sound records follow a bad one. For all else we let the engine
judge: a voter whose last start failed is *failing*. That may be a mistake, as when its disk was full, so the mark takes
nothing away. A failing voter keeps trying. The others only stop counting on it, and it is erased only once they have committed a write without it, and [on proof](erasure.md).

**Salvage** (`src/etcd/salvage.rs`). Before it starts, a member that is behind a damaged log asks B's supervisor for the entries that it lacks, and
appends them to its own log. One that is already running is stopped for this. The first entry must be, byte for
byte, one that it has. This is what a late message from the leader would have done, and it leaves the member with a log that B really had. So the rule
of rejoin.md holds as it stands, with that member as the most advanced. The entries are users' data, so they travel encrypted.

**Proof.** If the damage lies in the very entries that are missing, nothing can be copied. Then we ask what B knew to be
committed: the last commit index in its log, read from beyond the damage, and the index that its store had applied. If neither of the others
reaches that far, one of them is old, and all wait for an operator. With one bad disk that cannot happen, so false proof is
the only danger to healing. The store has no checksums, so we take the lower of its last two versions, [if both are left](bugs/torn-store-proves-nothing.md). The log's checksums
leave out a record's kind, and one flipped bit turns an entry into a commit index, so we check that the fields suit the kind. An
entry can hold bytes that a tenant chose to look like records, so we never search inside a frame whose length can be read.

A monitor's store is not copied from. RocksDB's repair runs on a copy of it, and only the counters are used, as proof.

**Damage that etcd does not notice.** A flipped bit in a stored key or value is simply served. So each supervisor compares
its member's checksum of all keys with those of the other two, after each start and every ten minutes, and replaces the member if it
alone differs twice in a row. etcd's own check at start-up does not say which side is wrong, and skips peers that have compacted.

**Checksums of our own** (`crates/store/src/checksummed.rs`). The comparison needs all three members and takes up to ten minutes, and
meanwhile a flipped bit in a log record became a wrong page. No record in the commit store had a checksum: only packs did. One in each record
type would have been a dozen changes, and the next type would have forgotten it, so a wrapper around the store adds one to every value.
A reader that meets a bad one asks each member for itself, and reports damage if none has a sound copy. Guards compare bytes, so
a write whose guard fails reads the value, and is sent again if it differed only in having a checksum.

A flipped bit in a *key* makes the record vanish, and no checksum shows that. A log without its last record looks complete, and a
database without its fence looks new. So an absent key, a replayed log and the list of a database's forks must be confirmed by a second member, which sends
only the keys. If no other member answers within a second, the first is believed.

## OSDs

A disk that fails three starts is now given up once every placement group has *peered* on two other OSDs with nothing
missing, whether or not the guard lets it answer. From there it is an empty disk, as before.

That alone would erase the last copy when A is old and X lags, and BlueStore's tools cannot read a disk that will not mount. So the proof
must come from elsewhere. The monitors record an epoch that each OSD had stored when it last led a placement group. A disk whose
own epoch is lower is certainly old. It waits until the groups have found their history without it. If only B has that history they
never do, so nothing answers and B is kept. The small files beside an OSD's data are made again from its label. Before, losing one of them erased the disk.

## Measured

On one busy machine, in a debug build, from the restart until `pagefold status` succeeds:

| after a power loss | 918622f | now |
| --- | --- | --- |
| an etcd store zeroed, and another member lagging | still down after 45 s | 2 s |
| an OSD's first 16 KB zeroed | down (the outside check waited 150 s) | 43 s |

In a four-minute run six writers kept committing while files of one etcd member were removed, cut, zeroed or flipped at random,
26 times: with that member restarting alone, with a second, or with everything. The cluster was well again after 1.3 to 12 s each
time, and all 81,974 acknowledged rows were there. The comparison of stores replaced one member, after a round that had flipped bits in its store.
In 53 faults of the fault check, none of which damaged a disk, it replaced none.

## What is still assumed

- With two bad disks, a loss that leaves no proof goes unnoticed here: if B's log and store are both gone, or if an OSD's old copy was made after its last
  change of peers. The servers' own checks for a store that has gone back, or a pack that is missing, then remain.
- A database's record from the previous release has no checksum until it is next written, which for all but a fork's holds is its next takeover or fold.
- Each member judges a write's guards by its own copy, so a flipped bit there makes it skip writes that the others make. We
  notice that on a read of the damaged value or of the log. Until the comparison replaces it, such a member, if it leads, could also
  accept a deposed owner's write, which needs the bit to be in the very fence that a rival has just raised.
- Damage that no checksum shows can be copied to a second member. It is [put right from the third](bugs/vanished-record-spreads.md), unless that one has been away so long that it is filled too.
  Damage to a page's header is [found only at a start](bugs/damaged-page-spreads.md).
- A damaged node that runs but never joins is reported, and [left to an operator](erasure.md).
- If a power loss drops the start of an entry and keeps its middle, a tenant's bytes there could pass for proof and make the group wait. They could not be copied.

## What went wrong on the way

- The test with an old OSD and a damaged one first saw the damaged one erased. `ceph-objectstore-tool` exits with 82 after it has
  printed a superblock, and we had taken that for a disk that could not be read.
- That run also showed that a disk too damaged to give its name was formatted at once, as if empty. It now waits like any other.
