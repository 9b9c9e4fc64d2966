# A replaced etcd store is kept

**The problem.** [A record that vanishes from one member's store](bugs/vanished-record-spreads.md) reached all three if the other two were cut off in turn
and went on running. etcd sends its whole store to a member that is far behind, and asks nobody. The last sound store was replaced, and a database failed
with "the log lacks version 3". An acknowledged commit was gone.

That entry lists the ways to prevent the copy, and why each fails. It also turned down keeping the old store, since "applications may have built on
the absence" of a record. That does not hold for a commit. A log shows its own gaps, by a later record or by its head, and no server opens a database that has one.

| option | why not |
| --- | --- |
| copy the store from time to time | up to 8 GB each time, and the copy lacks the newest commits |
| keep the old store, and leave the rest to an operator | the database is down until somebody finds the file |
| put back every key that the group lacks | most are lacking because they were deleted |
| put back every record of a log that is not yet folded | after a group has been rebuilt from one survivor, an old disk has records of a history that was given up |
| **a hard link, and records that exactly fill a gap** | chosen |

These were weighed on paper; only the last was built.

**Keeping** (`cluster/src/etcd/kept.rs`). The store in use has a second name, `kept/current`. etcd renames the new store over the old one, so the link
keeps the old at no cost in time. The supervisor sees within half a second that the two differ. It keeps the store of a folder that it erases in the same way.

**Mending** (`history/src/mend.rs`). The supervisor walks the kept file's pages, and skips those that are damaged. For each database that has records there it
finds the gaps in the live log. It writes records back only if they pass their checksums and cover a gap from its first version to its last. Each write is
guarded by the manifest, so that a fold or a drop in between makes it try again. This happens by itself, once for each store, and again on `recover --supervisor`.

**Room.** A member keeps two stores at most. A searched one goes after a week, or when the disk could not take one more store and 512 MB.

**Measured.** The reproduction, `vanished_record_reaches_running_third`, passes unchanged: its rows read as `first,second`. It takes four minutes, so the
suite has `lost_commits_come_back_from_a_replaced_store_by_themselves_or_on_request`, which takes 11 s. The time to search a large store was not measured.

**What is left.**

- Only commits are put back. A manifest, a fence or a name can change or be deleted, so an old copy proves nothing about it. If all three members lose a name outside the first
  group, whoever opens it may still create an empty database.
- A head names no version between a takeover and its first commit. If the last record vanishes from two members just then, nothing shows the gap.
- A gap is not filled if the record or head after it was written by a server of protocol version 4, which leaves no link.

**An independent check** (`history/tests/promises/mend.rs`) found that records were matched by their versions alone, and got a commit of a history that had been given up put into the new one.
A folded or dropped log stayed gone. A commit that was fenced
or never agreed on can't come back, since etcd's store has only what was applied and passed its guards. A search can be asked for only from one of the cluster's machines, and the caller supplies no data.

**Telling two histories apart.** The first cure refused a copy if any record that both had differed, and for a log's end unless the heads had the same epoch. A test got past both: the gap can
cover all that differs, and each history takes the next epoch after they part.

| option | why not |
| --- | --- |
| replay the log, and compare checksums | It needs the pack store, proves nothing at the log's end, and passes if the next commit overwrites the pages that differ. |
| a key for each takeover, with its first commit | Version 4 writes none, so its commits would be ascribed to the owner before. |
| **each write links to the one before** | chosen, and the only one built |

An owner draws a random *term*, and puts it in each write and in the head. Its first write also names the commit that it follows. A gap is filled only if what comes after it links to the
copy's last record. One owner writes one commit for each version, so that record is the lost one, and the copy's earlier records are its past. That replaces both of the earlier rules, and
a history that was given up now still gives the records from before it parted. By the format it adds about 35 bytes to a group commit and no request; it was not timed. Version 4 ignores those bytes.

`drop --forever` did not say that a kept store can have the database's last commits. It does now. To blank them there would gain little, since etcd's log and free pages have the same bytes for an unbounded time.
