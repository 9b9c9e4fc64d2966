# A command's success is true

An independent check ran the commands as an operator would, and found several that succeeded, or kept silent, where they had not done what they were
asked. Nothing here was chosen by speed, so there are no timings. Unless an option says otherwise, it was weighed and not built.

## An interrupted `sql`

After Ctrl-C, `sql` had named 25 tenants and changed 26. It printed a line after each commit, and the signal came between the two. The import of a
folder had the same fault, through `cli/src/each.rs`.

| option | |
| --- | --- |
| Print a line before each database too. | It outlasts even SIGKILL. But it doubles the output, and still leaves the outcome of four databases unknown after every Ctrl-C. |
| **Catch the signal, finish what has begun, and say where it stopped.** | Chosen. A second signal names what is under way as unknown, and ends the command. |

The children that run the script have their own process group, or the terminal's signal would kill one in the middle of its commit. SIGHUP is
ignored. After SIGKILL, the note `pagefold sql FILE` in each database's log is the record. `backup` and `recover` also work on many databases, but
they keep their state in the stores, and are completed by running them again.

## Rows that `sql` threw away

A failing `integrity_check` was "applied". Showing the rows is not enough, since nobody reads 4,000 of them and the status was still 0. So SQLite's
three checks fail their database, and undo its transaction. They are known by their columns' names, which also covers
`SELECT * FROM pragma_quick_check`.

`sql` used to refuse a file that wrote with `foreign_keys` both on and off, because the pragma does nothing inside a transaction. It ran the file a
second time to try the other setting. `sqlite3_db_config` has no such rule, and no deferred key is broken where the file's own transactions end. Using
it deleted the second run and the refusal.

## `drop --forever`

A late request had made an empty database under a dropped one's name. `--forever` deleted the empty one, and said "for good".

Deleting every database of the name was the obvious cure. It is wrong for the operator who clears the empty one away in order to `undrop` the real
one, and it can't be undone. So the command deletes one, looks at what is left, and fails with the ids. It also fails if a group is down and it can't
look.

An independent check found three more things that it left without a word: a live database of the name after `--id`, a drop whose time was up and which was
no longer listed, and the packs of a lost or recovered database, which stay until `recover --release`. It now deletes the second, and tells of the others.
It also missed a dropped database that was lost with the commit store and had not been recovered. It now lists all checkpoints, reads those of the ids that the commit store lacks, and fails if one has the name.
So each erasure costs a listing of every cell, and fails after its deletion while one is down.
In an independent check, that failure took 20 s, where the command had succeeded in 0.1 s. It says that the database is deleted, as it does when a group is down, so it stays. A cell whose folder is not mounted lists as empty, and does not fail it.

## S3

`object_store` has two settings for the endpoint, and we set the weaker, so `AWS_ENDPOINT_URL_S3` overruled the URL. `store/src/s3.rs` now works out the
endpoints itself, checks them, and sets the stronger. `s3://HOST:PORT/bucket` took the host for a bucket, and is refused.

S3's answers reached tenants and the log whole, with a session token in one. They are cut down to status, code and message where they come in.

To keep the rest from tenants, a store's error could carry its details outside its text. That is the safer default. But these errors become strings in
three crates before anyone knows who will read them, and `backup` needs the details of its own store through the same code. So a reply cuts a refusal at the
words that introduce a store's error, unless its token is for `*`. Those words come from the error types themselves, and a test holds the two together.

Two messages lacked those words: damage in the commit store, which the history rewords, and a full disk, which named its folder. Damage is now hidden by its
kind, whatever it says, and the disk's error is a store's. Outages are still cut by words. To decide them by type, either every `Later` loses its text for
tenants, and with it those about their own limits, or the stores are wrapped to give only a reference, which the log, `status` and a failed start must each
look up. Neither was built.

## Tokens

Every failure of the JWT library was reported as an untrusted key, and `nbf` was off. The library now judges `nbf` and `aud`, and its reason is passed on. Its
minute of leeway stays, since a service that sets `nbf` to its own present would otherwise fail whenever its clock is ahead.

## `backup` and `recover --verify`

A backup of up to 16 MB is to be read whole, but that counted only packs. The log of actions now has the same rule.

`recover --verify` checked the databases that it had listed at its start. A fork that is made later has only its parent's packs, so at first this looked
harmless. It is not if the parent is then dropped for good before its turn: nobody reads packs that were damaged all along. The command now lists the
databases again at its end, and checks the new ones. A test forks and drops ahead of each request in turn.
