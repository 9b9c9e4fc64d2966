# A purge succeeds only on what it knows

**The problem.** A purge succeeded with deleted bytes left in three ways: a put that landed after it, integer keys in the oldest kept version, and time that [nobody had counted](no-date-deletes.md).
The last two showed only in a time that it printed.

A purge now does all of its work, in forks, caches and the follower too, and then fails with each reason and the time to try again. A refusal from the owner would have skipped that work, so the reasons travel beside
the report (`Answer::Unfinished`). A command of version 6 gets them as a refusal.

## Late puts

| option | verdict |
| --- | --- |
| Fail for 15 minutes after any server of the cluster has died. | With a thousand machines no purge would succeed. |
| The same after an unclean end of this database's owner. | It fails for an owner that was idle. It also needs a record of clean ends, and a second mechanism for the puts that time out or that a move breaks off. |
| **Note each put in the commit store first, and remove the note once every attempt has been answered.** | Chosen. One mechanism, and the note's write is fenced, so a deposed owner begins no put. |

It costs two writes to the commit store for each pack, and for each checkpoint with rows in it. That was not measured. A folder gets no notes, since a dead process finishes no write.

A put that succeeds can be late too: the S3 client repeats an attempt that has gone silent, and the first may still arrive. So the transport counts unanswered attempts. A refused connection is an answer, and a proxy's 502 or 504 is none.
A noted put runs in a task of its own, and a stopping server waits 5 s for those. Otherwise every move during a fold would fail purges for 15 minutes.

It assumes that a store ends a request within 15 minutes. A purge also runs the sweep of a cancelled retirement's copies. Those copies have no notes, so one that lands after the purge stays until the next sweep.

## Integer keys

No purge can take a key out of a kept version, since versions are exact and have digests. The owner could clear dividers as it commits, but that changes where a row belongs, under writers that have the page cached.

| option | verdict |
| --- | --- |
| Fail whenever the purge has made a commit. | A second purge would succeed at once, with the keys still there. |
| Fail whenever the oldest version has such a key. | With a purge every day and steady deletions, it always has that day's. |
| **The same, unless the version of 25 hours later lacks it.** | Chosen. The next daily purge erases those. With a window of up to 10 s, the purge waits and runs again. |

It reads the tables of up to two more versions.

## Uncounted time

A busy database that has had one restart keeps some version a few seconds too long for a whole window. So a purge fails only for a hundredth of the window, or five minutes, and first waits up to 15 s if that is enough.

## A cancel that comes late

`retire-cell --cancel` first asks how many retirements of the cell have succeeded, and is carried out only if that has not changed. It uses the exchange of counted requests, so no message is new.
A count that has moved ends the command, where other requests would ask again: to go on would undo the later retirement all the same.

Under a load of over 100, `cells/remount_in_retirement_loses_packs` once had a retirement succeed with a pack missing. Our reading is that a put went to the bare mount point, and the look at the mark came after the mount was back.
It did not show again. A retirement now also lists its successor at the end, and fails if a copy is not there.

## Tried independently

**The listing at a retirement's end closed half of its race.** Between a put and the look at the mark, a copy reads its original again, which the old script slows by 2 s. A mount that came late fitted into that.
But the old cell can be listed as a bare mount point too, and then nothing was copied and nothing was missed. A retirement now copies in two passes.
`cells/brief_unmount_in_retirement_loses_packs` stages both moments with no timing. An ordinary put still has only the marks before and after it.

**The exception for keys that go within 25 hours gave a wrong answer.** The purge succeeded, named no key, and printed a time after the deletion, which is the manual's test of an erasure (`tenants/purge_hides_keys_that_go_tomorrow`).
Nothing says when such a row was deleted, so no earlier time can be printed. To fail always would fail every daily job that has steady deletions. So a purge fails, and such a job gives `--daily`.

Eleven purges on a small S3 followed a kill, a stop, a pause or a move in the middle of slow puts. One failed for its late put, and the other ten left nothing. Folds and purges went on after etcd had been
down for 20 s, twice, and after it had been full for as long. A note goes to the database's own group, which a fold needs for its manifest anyway.
Retention, purges and drops worked with either release's command before, during and after an upgrade from aebd363.
