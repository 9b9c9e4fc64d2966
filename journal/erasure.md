# When a node's folder may be erased

Read [rejoin.md](rejoin.md) and [damaged-disks.md](damaged-disks.md) first.

**The problem.** A supervisor took a failed start for a bad disk. Under etcd 3.5, which has renamed one of our flags, a member exited with a
usage error, and its supervisor removed it from its group and emptied its sound folder. An upgrade of one machine after another would have
left no member running. Reading the three roles' code showed that this was one case of a kind:

| role | what erased a sound folder |
| --- | --- |
| etcd member | any one failed start, such as a taken port; two minutes without catching up; a new address; another group's disk mounted there |
| monitor | any one failed start; ten minutes without catching up; a new address |
| OSD | a check of the disk that took over two minutes, as any large disk's does; a check that failed on a locked file; another OSD's disk mounted there |

Each was done only while the other two had everything, so none lost data by itself. But each left two copies where there had been three.

## The rule

One pure function decides (`cluster/src/erasure.rs`), and clearing a folder needs the value that it returns. It erases a folder that has data
only if that is *damaged* or *disowned*, and the others can spare it. The question was what should count as proof of damage.

| option | why not |
| --- | --- |
| tell usage errors from others by the exit status | etcd exits with 2 for a bad flag and for a panic on a damaged store |
| match the program's last words | every release has other words, and a wrong match erases |
| only our own reading of the files | it can't be complete. etcd also gives up on an old disk that is sound in itself, and we can't read a monitor's store at all |
| erase after several failures in a row | a bad flag fails any number of times |
| one control run on a new folder | a port that is freed between the crash and the control convicts the disk |
| **our own reading, or else a crash between two controls that pass** | chosen |

These were weighed on paper; only the last was built. A *control* is the same program with the same settings, on a new folder on the same disk
(`control.rs`). It has other ports, since a server that reached an empty group of one at a member's address would believe it. So the node's own
ports are tried apart, and so are its files, which may be closed to us or locked.

A program also refuses what another release has written, and that looks exactly like damage. So the release under which a node last worked
is noted beside its folder, and a crash under any other proves nothing.

An OSD has a check of its own, which now runs for as long as it takes, once for each run of failures. A voter with a new address is given it,
by `MemberUpdate` or `--inject-monmap`, and keeps its data. An etcd log names its member and its group, which tells a disowned disk from a foreign one.

**Formats.** We read and append to etcd's files. Releases 3.4 to 3.7 are taken to write them alike, and under any other no member is started or
touched. The same holds for a folder that last ran under an unknown release. The suite's etcd tests pass on 3.4.23, and 32 of them were run on 3.5.16 too, and passed. For 3.6 and
3.7 only the names of the flags are tested, against a stand-in.

## What it costs

- A voter whose damage only its program notices crashes twice before it is replaced, and not once. For a monitor that added about 6 s on a busy machine.
- A node that hangs on a damaged disk is never replaced, nor is one that is damaged during an upgrade of its program, or before it has once run under
  this rule. `status` fails until an operator empties the folder.
- An OSD that passes its check and can never start stays down. That loses nothing: `status` fails, its disk is kept, and Ceph makes its copies again elsewhere where there is room.

## Retired voters

A monitor with a new name joins by itself, and the one that it replaces stayed in the map. `status` succeeded with four voters, one of them dead.

The first idea was to fail for any voter that the configuration lacks. That would have stopped the documented replacement, in which the other machines
keep the old configuration until `status` succeeds: to them the newcomer is the stranger. So a voter's check goes by the count alone. A monitor is
removed only by a supervisor whose three all take part, which an outdated one never sees. An etcd member takes another's place only if that one does not answer, so a
retired machine that is switched on again can't oust its successor.

## What an independent check found

It read the three roles again with one question: which sound disk can still be erased? Two could, and both were reproduced.

| disk | why it was erased | now |
| --- | --- | --- |
| one of another kind of node, as when two mounts of one machine are swapped | each role looked only for its own files, and took the folder for empty. A monitor or an OSD did not even wait for the others | a folder with `member`, `store.db` or `block` is used only by the role that makes that (`control::check_kind`) |
| the monitor's disk of another cluster or cell | it can't listen at the address in its store, which is a crash between two controls that pass | the cluster's id is read from the store before each start |

A label of our own in each folder would cover both, but folders of earlier releases have none. A store too damaged to give its id is still judged by its crashes.

It found no fault in the count of voters, by reading. One sentence above is too strong: while the old machine still runs, an outdated supervisor does see its three take part, and removes a
newcomer that is away just then. The three have everything, so nothing is lost. Also by reading: a monitor whose supervisor dies between `mon set-addrs` and `--inject-monmap` crashes at its old
address, and is then refilled from the other two.

## Tests

`rejoin/erasure.rs`, the tables in `erasure.rs`, `an_etcd_that_refuses_its_flags_or_is_of_an_unknown_release_costs_no_folder`,
`a_machine_that_moves_to_a_new_address_keeps_its_etcd_members_folder`, `a_retired_monitor_is_reported_and_loses_its_vote` and
`a_group_is_not_well_while_a_fourth_member_has_a_vote`.
