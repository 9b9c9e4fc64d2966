# Working with one earlier release only

## The problem

A server of version 4 ran beside versions 2 and 3, and its client worked with their servers. 63 lines in 33 files named a
version. Each was a second path that ordinary use never took: a lock that fell back to advice, a log without authors, a
drop that could not be undone. The suite built both old releases, which took 238 s, and 23cab19 would have been a third.

## The rule

Programs work with the release before them, and data of every release opens. A store is taken to version 4 before a server
serves from it, so nothing asks whether a feature of version 3 or 4 may be used.

## Starting on an old store

| option | why not, or what it costs |
| --- | --- |
| Refuse a store that 23cab19 has not upgraded. | Data would no longer open without a program that the user may not have. |
| Wait as in a rolling upgrade: an hour for a crashed member, and 20 s after the last has left. | The old server can be waited for because the new one serves meanwhile. Here it can't, so a cluster that lost power would be down for an hour. |
| **Refuse while an older member has reported in the last 10 s, and otherwise upgrade at once.** | An old server that was only paused is shut out early. It can then own nothing, as after any upgrade. |

The new server removes its own address from the list of members first, and adds itself only afterwards. If it added itself,
old servers would hand it databases that it will not serve. If it left its old record, three servers that crashed together
would each wait for the others' records to age.

A server used to start with any one group of the commit store that answered. It now needs one that has the marker of a
complete upgrade. So a new cluster starts only once all of its groups have been up together, where it used to start with
every feature of versions 3 and 4 off.

## Refusing old clients

Version 3 names itself, and each of its requests is refused as invalid, in words that say what to upgrade. Closing the
connection would have hidden the words, and a refusal as unavailable becomes a busy error that applications retry for ever.

Version 2 names no version, and the plan was to refuse whoever does not. But the scripts of the independent checks speak
the protocol by hand in just that way, and nothing on the wire tells them from that extension. So a client that names no
version is answered as version 4. The extension of version 2 then meets some reasons for a conflict that it can't decode.
It takes that for a broken link, and asks what became of its commit, so it gets an error and no wrong answer. That was
reasoned from its code's successor, and not run.

## The lists of versions

They used to name the old variants, so that a forgotten one counted as new. That was safe, and took 280 lines. They now
name only what is new, and a forgotten one would be sent to a server that closes the connection. So a test asks serde for
the variants of each enum, and demands a sample for each that follows version 4's last. A sample's version is checked
already. This also covers enums inside lists, such as `MaxRowid`.

## Second meanings

The fixes before 23cab19 avoided a new version, and so gave second meanings to what there was.

| version 4 | version 5 |
| --- | --- |
| `Later` with certain words | `Refusal::NoRoom` |
| a `LockName` of generation 0, whose version is microseconds; another of all ones | `HeldLock::Predicate { unconfirmed }`, `HeldLock::Nothing` |
| mending a pack named `marks` | `ReplaceLostStore` |
| a member's load of `u64::MAX` | `is_starved`, beside its real load |

`protocol/src/version_4.rs` translates the first three. The client translates in `Link::send`, since only there is it
certain which server gets the bytes: a choice made by the caller can be overtaken by a failover. Over a link that has not
answered yet it sends version 4's form, which every server takes. A lock is reclaimed over just such a link, and asking
for the version first would add a round trip to every failover.

`Answer::NotSaved` still has two meanings, but the request tells them apart. The text in `Action::detail` and in a report of
fallbacks is still parsed. The first is stored and hashed, and neither decides a retry.

## What went wrong

- The client skipped the question of a server's version for a request `== V2`. With the constant changed to `OLDEST`, every
  request of versions 2 and 3 asked it first. A test of a silent owner failed, and the comparison is now `<=`.
- The simulation failed in most seeds, with records such as `invite/` in the first format. Its servers began on a store with
  no marker, and served from it with every feature, which a real server no longer does. It now begins at version 4. It checks
  as before that no record is in the first format, and also that all which version 4 needs are in one that it can't read.
- Two tests ran version 3's `backup` and `recover` against this release, to see that they were refused. Both commands are now
  refused at their first request, which `a_client_of_version_3_is_refused_and_told_what_to_upgrade` checks.

## An independent check

**The simulation is as strict as it was.** Four faults were put into the rewriting of records, both in 23cab19 and here. These are the seeds, of 200, in which the simulated upgrade failed:

| fault | 23cab19 | now |
| --- | ---: | ---: |
| names are not rewritten | 200 | 200 |
| ownership records are not rewritten | 23 | 25 |
| a write in the old format ignores the marker (a unit test fails for this) | 0 | 0 |
| a batch is not read again after it has lost a race | 0 | 0 |

Its seeds, timing and faults are unchanged. It no longer has clients at work on a store of version 2 or 3, since no server serves from one.

**Real programs of 23cab19** were run on either side. The 19 tests of reclaiming a lock passed both ways, and so did three of a tenant without memory. A fourth speaks the protocol by hand,
expects `NoRoom`, and so passes only with the new server. The lost pack store was only read.

**Starting,** with two groups of etcd: a new cluster that lacks one gives up after 30 s, and names the member that it can't reach. 23cab19 started after 5 s. A cluster that has
been up, under either release, starts with either group down.
