# Six doubts about the stores, and what came of them

Five came from reading the code, and one from a failed test. [rejoin.md](rejoin.md) explains the guard and its permits.

## The test of a late supervisor failed under load

`a_supervisor_that_wakes_in_the_next_outage_cannot_take_the_guard_down` once waited 240 s for "still ending the last outage", and saw only the message that follows. So the
guard had gone on. It does that only when no monitor lists a session under the permit. Either it had overlooked one, or the test's session was gone.

**The test was wrong.** It took for granted that its one session lasts, and Ceph does not promise that. By hand, on Ceph 16:

| what was done | the session |
| --- | --- |
| the permit's rights were taken away | kept `allow rw`, which is why the guard must wait for it |
| then two monitors were paused for 8 s | was made anew with `allow r`, and its command got `EACCES` |
| its client was paused | was dropped after 30 s |

Pausing the test's client, and two monitors for 10 s, as a starved machine might, gave just what the failed run saw: the OSDs went straight to "all copies must be compared". Our first guess, that a stall of
the monitors is enough, was wrong. With all three paused for 9 s, three times, the client was back before the guard looked, and the old test passed. The failed run left no logs, so its cause is inferred.

The test now reads the monitors' sessions through their sockets. An OSD must say that it waits, or else no session that may write may exist. With the guard's look at the sessions
taken out, it fails at once with "osd1 relies on a guard that can still be taken down".

**An independent check** agreed that the old test was wrong: a guard must go on once no session is left, and the test failed it for that. But the new one was less strict. It passed if Ceph ended the session,
without ever seeing the guard wait, which the old one required. It now passes only on a round in which both OSDs have waited. A round that loses its session is checked as before, and is then
set up again, three times at most. A failed assertion is never tried again. With the guard's look at the sessions taken out, it still fails with "osd1 relies on a guard that can still be taken down".

## Permits, with a monitor absent: fixed in part

A monitor that had been out of the quorum for ten seconds was taken to hold no command. But one that is frozen with a command in its socket may pass it on when it wakes, in any later outage.

| option | why not |
| --- | --- |
| tie the lowering to one monitor, with `mon_client_target_rank` | Ceph 16.2.15 does not have it |
| always wait for the third monitor | that was [a bug](bugs/second-osd-restart-stops-cell.md): a lost rack stopped its cell |
| wait if there has been an election since the permit was made | a busy pair of monitors holds elections too, and would then wait for a rack that is gone |
| **wait for a monitor that has left since the permit was made** | chosen |

A permit's name now says which monitor was away as it was made, and that one has never seen the key. Any other must be asked, however long that takes. Permits last a few seconds, and one that
its maker left behind is revoked within two minutes. So the new wait needs a machine to be lost in those seconds, and another OSD to need the guard before it is back.

What still rests on timers is a monitor that joins the quorum, takes the command and freezes, all within one lowering. Even then nothing is lost unless the next outage is the hard case. Only the rule is tested; no monitor was frozen with a command in hand.

## A placement group's last OSD comes back old while others are filled from it: ruled out

Shares are given to newcomers only once every group has peered since the last OSD went down (`outages.rs`). The last OSD has then led the group, and before it does that it has the monitors record an epoch that it has stored.
Every write that only it has is older than that. So a copy of its disk that lacks such a write also lacks that epoch, is known to be old, and waits until the group has found its history elsewhere. A later write needs
two OSDs, so a newcomer has it. The cell may then need an operator, but nothing is overwritten.

`an_osd_that_was_left_with_the_only_copy_is_not_believed_if_it_comes_back_old` tests the premise, with a copy made after the OSD's last change of peers. It has no newcomers. The argument did have a hole: if the tool that reads the
disk's epoch printed nothing, the disk counted as not old. It now does so only if it can't be mounted either.

## An OSD that passes its check but never starts: no loss

It is kept, as [erasure.md](erasure.md) wants. `status` fails for as long as it is down.

## A store that is written over itself for want of room: held

We ran the reproduction of [the failed `fsync`](bugs/failed-fsync-is-acknowledged.md) on a simulated drive with 18 and 20 MB free, beside a store of 6.7 MB, and checked that the file kept its inode. One write failed, nine more commits
followed, and the power was cut. All 60 acknowledged rows were there in all eight runs: on ext4 and XFS, with the server left running or restarted, and with a failing commit of 20 KB or of 0.5 MB, which made the file grow. That was a lone server.
An etcd member's files go through the same function. A file system that copies on write needs room even for this, so the start should fail there; that was not tried.

## etcd's quota: no loss

etcd applies the write that crosses its quota and then reports an error, so the danger is to call that write refused. We call its outcome unknown. Under etcd 3.4.16 with a quota of 4 MiB, 348 commits were acknowledged, the next
"may or may not have been saved", and later ones failed. After the server and etcd were killed, and the alarm cleared, all 348 were there and `verify` passed. The stall itself remains.
