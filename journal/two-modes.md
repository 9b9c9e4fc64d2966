# A connection is heard, or it is refused

## The problem

The extension's safeguards run from SQLite's one trace callback. Where it could not get in front of the application's, the connection went on *unheard* for good. That was a third mode beside full and plain, with its own paths,
and it could give an image with pages of zeros, lose a transaction, or answer from the past.

## The rule

Such a connection is refused its next snapshot or write. Statements can still go unheard for a while, from the moment that the callback is replaced until SQLite next calls a file, so most of the careful paths stay.
What went is `pagefold_stay_deaf` and the watch for silent commits.

**Finding out without private memory.** SQLite has no getter for the callback.

| | |
| --- | --- |
| Refuse if the statement was not heard to start | A statement that is prepared again, or stepped again after a busy error, announces no start. Those would be refused falsely. |
| Set our callback again | The application's log would go quiet without a word. |
| Run a statement of our own at every snapshot | It starts the busy handler's count afresh, so SQLite could wait for ever, and a profile callback is told of it. |
| **Run one only for a step whose start was not heard** | An ordinary connection hardly ever needs it. `VACUUM temp` is an empty program that no authorizer is asked about. |

The first version took a question that could not be asked, as while the schema loads, for a yes. An unheard `VACUUM` then got through.

An uncertified SQLite would have been refused every traced connection, after no more than an upgrade of the system. The callback's place is proved by searching, and has nothing to do with opcodes, so it is now used there too.
At first `PAGEFOLD_SQLITE_INTERNALS=off` refused them all as well, which stopped programs that had worked. Now the place is proved there too, but only once a replaced callback has been found. The value `never` keeps the process out with no exception.

## What the tests found

The tests that kept the relay away now set their callback around each statement, which is the worst that an application can do. That, and the loss of the faked counts, showed three bugs of 23cab19:

- A statement whose end went unheard was taken to be still inside its step, so a `RETURNING` row that was lost at the reset was never reported.
- An unheard `COMMIT` of the empty transaction that stands in for a failed one succeeded, and nothing told of it. Now the next use fails.
- In plain mode, our interruption of `sqlite3_serialize` beside a cursor stopped `ROLLBACK`, and the next `COMMIT` saved a local file's half.

An independent check compared the tests that changed with what they had been:

- `a_failed_flush_never_lets_the_commit_succeed` had become weaker. It lets an unheard `COMMIT` of the empty transaction succeed if the next use fails, and so no longer held any traced connection to its name.
  Now it also runs with a callback that is set once, as the old test's was, and there the `COMMIT` must fail. The allowance is left only to a callback that is set again just before that `COMMIT`.
- `a_failed_write_leaves_no_stale_answer_if_the_application_has_taken_the_trace_callback` expected a busy error and now expects success, but did not look at what that transaction sees. Now it must see the newest commit at once.
- `a_snapshot_that_is_kept_unseen…` is stricter. Both of its old forms must now give a fresh answer, in a test of their own, and it pins the narrower form that is left.
- A callback that is set around each statement keeps every start and reset unheard, as `pagefold_stay_deaf` did. A connection that stays unheard no longer exists.

## Attached to `:memory:`

There no file can refuse `locking_mode=EXCLUSIVE`. Unheard statements can set it, commit and set it back, and nothing then shows that SQLite has kept its snapshot. Refusing the attachment would cure that, but it is ordinary use.
So a snapshot that has only been read fails as soon as we find that statements went unheard on it. That covers every later call to the file: a page, a pragma that is being prepared, or a change of `mmap_size`.

One case is left, in which SQLite makes no call at all: a statement that was prepared earlier and needs only page 1 (`transactions/unheard_exclusive_mode_keeps_header`). From reading SQLite's source, nothing else can be put in its way.
Giving the memory database's file our methods makes its pager write to it. An authorizer or a progress handler of ours would take the application's, and can be replaced just as the callback was.
A rollback by a temporary R-tree is the same kind (`transactions/unheard_rollback_keeps_snapshot`).

## Hooks

An update hook or a progress handler can open a blob for writing in the middle of a statement. If that misses its row, and another call clears the error, nothing shows that it looked. A connection with either, or with a pre-update hook,
is now validated by pages. That also ends the worry that a hook might set a pre-update hook and clear it again, or replace the trace callback: no statement under a hook goes by rows. A trace callback that sets a hook spoils its statement's account.

The serial replay watches its rows through an update hook, and would have tested nothing but pages. It says `PRAGMA pagefold_trust_hooks`.
It can't do without, and nor can the tests that use a hook to get inside a statement. But the pragma takes a safeguard away, so only a debug build has it, and `scripts/replay` now uses that build.

Between two rows of a query, SQLite's count of cache hits is still the only sign of such a blob. An application that resets the count and makes up the very same number hides it (`transactions/reset_counts_hide_blob`).
The only cure that we know is to validate every query by pages.

## What a local file does too

- With FTS5 in SQLite 3.40, interrupting the reset of a `RETURNING` statement rolls back, and Python's `commit()` succeeds with nothing saved. That was measured on a local file with default settings.
- On SQLite 3.44, `integrity_check` inside a transaction gives "database is locked" as a finding while another connection writes. So it does on a local file with a rollback journal.
