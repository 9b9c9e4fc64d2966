# A fork or a copy of a template gave a new tenant deleted rows

**Found by** an independent test of tenants, and a reading of the manual's warnings.

**How it showed.** A read token for a fork alone exported all 50 rows that had been deleted from the parent. `create --from` left a deleted R-tree row's id and coordinates.

**Cause.** A fork shares whole pages, with their unused space. `create --from` cleared that space, but an R-tree keeps old cells inside a live blob. Reading on found three more.
FTS5's `optimize` leaves a lone segment as it is. An index with the application's own tokenizer gave only a warning. Other modules' tables were passed over.

**Fix.** `cli/src/scrub/modules.rs` clears each kind of virtual table that SQLite has, and refuses any other that stores data. With a token, `fork` scrubs a local copy.
If that changes anything, it forks to a name beside the parent's, commits the changed pages there, forks that as the new name, and drops the one in between. A token's sight begins at the
last fork that it does not cover, so this needs no new request, and at no moment can the new name show the remains.

| turned down | why |
| --- | --- |
| Refusing a fork under another prefix | `tenants/a` and `tenants/b` have one prefix, as `acme/shop` and `acme/trial` do. |
| Zeroing pages as they are served | Checksums and deltas go by the stored bytes, and a server can't merge a full-text index. |
| Clearing in the new fork itself | Its first version would stay in sight. |

**What is left.** A deleted row's rowid can stay as a divider in its table's tree, or in `sqlite_sequence`. Forks that exist already are as they were, and so are those made by an older command
or by `Admin::fork`.

**Test.** `security::remains`.

**Cost.** With a token, a fork reads the whole version, needs twice its size in the temporary folder, and mostly has one more version and two more entries in the cluster's log.
For a moment it counts twice against `--max-databases`. `--same-tenant` costs what it did.
