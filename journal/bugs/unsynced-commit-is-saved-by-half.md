# With `synchronous=OFF` on Pagefold's file, a crash still saved half of a commit

**Found by** a review of the manual, whose exception for such settings had grown from the local file to any file.

**How it showed.** A transaction wrote Pagefold and a local file, and its process was killed once the cluster had the commit. The local file was rolled back in all six cases: `synchronous=OFF` or `journal_mode=MEMORY`,
set before or after the `ATTACH`, with either file as the main one. That was not new. On 5645dc8 the same six come apart, and so do the three with default settings.

**Cause.** SQLite makes a super-journal only if two files are synced and have a journal on disk. So [the voucher](crash-in-commit-saves-one-file.md) had no place.

**Fix.** Neither setting gains anything on Pagefold's file. Beside a writable local file the extension sets both back, after each `ATTACH` and each of those pragmas.
SQLite refuses that inside a transaction. One that attaches the file and writes both is therefore refused at its commit, and works when it is run again.

An independent test found two faults in the first form. It missed an `ATTACH` that went unheard, and took a pragma that an authorizer had refused for a safe setting (`transactions/unheard_attach_is_saved_by_half`).
The file now notes each setting as it is prepared, and refuses until it has seen that undone. And `MEMORY` can be left until a transaction's first write (`transactions/journal_mode_after_begin_is_refused`).
A second test found that this noted a `synchronous=OFF` inside a transaction too, which SQLite rejects, and so refused a safe commit. That is now left out (`programs/refused_pragma_refuses_commit`).

To ignore the pragmas everywhere would be simpler, but would change their answers for the many programs that attach nothing.

**Test.** `transactions/unsynced_commit_is_saved_by_half`, which fails without the fix. `a_commit_with_no_super_journal_is_not_saved_by_half` has one more setting, by which it still reaches a commit with none.

**Cost.** That refusal, and the pragmas read back differently. Such a commit now syncs a super-journal, and needs its folder to be writable.
