# Serving only the last release

## The problem

Six of the 37 known losses needed a program of 5645dc8 or 23cab19. A server kept such extensions from their own mistakes by
giving them answers that said less: a ceiling one page lower, an emptied cache, "every page was altered". Each was a guess at
what the old program would conclude, and the six were where no answer helped, since the program asked nothing. The suite also
built both releases.

## Options

| option | result |
| --- | --- |
| Refine the answers. | Not possible for the six. `old_extension/cursor_keeps_old_rows` sends no request between the commit and the stale read. |
| Serve old programs for reading only. | Not built. Three of the six are wrong reads. |
| Refuse all before protocol version 6. | Chosen. Users take one more step, through 0.1.0, or stop everything once. |

## What it took

Making version 6 the oldest was enough for servers: one that starts completes the upgrade to the oldest version first, or fails
while an older member has reported in the last 10 s. So every gate on versions 5 and 6 became true, and went.

A cluster of 0.1.0 that has not finished its own upgrade has three cases.

- An old server is alive. The new server exits, and leaves the marker alone.
- It has been silent for over 10 s. The new server shuts it out. 0.1.0 would wait an hour, but this release can't serve
  meanwhile, and the fence is the same one that a wait of an hour ends in.
- It comes back. It trips over the marker, or can read no lease.

The real programs of both releases were run by hand against a new server. The command prints the refusal, and the extension logs
it to the standard error and fails to open. Their first bytes are in `upgrade/old_clients.rs`.

## Wrong guesses

- `owner/older_changes.rs` was on the list to delete. It is about old snapshots, not old programs, and stays.
- The five older forms of a commit looked unused, since 0.1.0 sends `CommitBy` whenever its link has been shown the stopwatch. By
  reading, a link whose only answered request was a `Compare` that passed a throttled tenant's queue has not been shown it. So
  0.1.0 can send each form, and they are still served. Only `ReclaimLock` is retired.
- A limit of 512 KB in `deliver_predicate_locked` was version 4's, so it was raised to the servers' 896 KB. Four tests of
  conversions then converted nothing. It is back, under a name of its own.
- The first sample of 0.1.0's forks hid one version too many. That command clears a fork with a
  commit of its own, so the sample is made with `--same-tenant`.

## Tests without the old builds

Eleven scripts and five tests used an old build only to make data. They now open samples, 400 KB for the scripts. A store notes the
path of its packs, so a sample opened elsewhere would pass for a moved store, and the script would test another case. Those scripts get
the same folder each time, in a mount namespace. One sample dates commits 50 years ahead, where the live test used two minutes,
so that they are still ahead when the test runs.

Scripts in which the old build stood for "an older program" now run 0.1.0.

The history's option `may_reshape` stays, though every server now sets it. Tests write layers of the old kinds with it.

## Tried independently

Each deleted gate of the two main commits was read for what it gave a program of version 6. No second slip was found. Servers of 23cab19, 5645dc8 and aebd363 wrote a database and its fork, on an embedded store and on etcd, and
were killed. This release read the same rows from all six stores, at the head and at three earlier versions, and took writes from its own extension and from aebd363's. It added to the backups of all three.
The two older releases' extensions and their `list`, `gc`, `backup`, `recover` and `drop` were refused with the upgrade step, and changed nothing. Their servers could no longer serve from those stores.
