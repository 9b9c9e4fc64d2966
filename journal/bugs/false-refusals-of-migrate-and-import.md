# False refusals of `migrate` and `import`

**Found by** an independent test of [their new guards](gaps-in-the-guards-of-packages-and-migrate.md).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After a `DETACH`, a pragma was refused for a table that the statement before had made. Just after a `DROP`, it read the detached file's table. | The step's own names were listed one statement too early. | They are listed after each statement. | `tenants/pragma_after_detach_is_refused`, `a_step_can_attach_and_detach_a_file_which_a_rehearsal_leaves_alone` |
| A sound full-text index with `0.1 + 0.2` in it seemed damaged. | The built-in SQLite makes 17 digits of a `REAL`, and older ones 15. | It is checked again with 15. | `tenants/import_refuses_sound_text_index` |

Each test failed before. `SQLITE_DBCONFIG_FP_DIGITS` does nothing since 3.55, so the digits are set by the test control, on a connection that only reads. If that goes too, the refusal returns. An index that both kinds of release have written is still refused.

## Still refused

| script | what was considered | why not |
| --- | --- | --- |
| `other_application_stops_migrate` | Disowning a record as soon as a step of the folder has the number of one of its own. | The same files and records arise if a deleted step's number is used again, and a restored tenant would then skip that step. |
| the same | Disowning a record that has another step in the place of one that the database and the folder both have. | That was done, and [let a tenant skip a step](replaced-step-hides-deleted-one.md). |
| `fork_of_own_step_fails_all_others` | Counting a fork and its parent as one. | [One is enough](migrate-votes-on-deleted-steps.md), since it may be a canary. |
| `commented_backfill_is_taken_for_undo` | Passing a second `UPDATE` that has no condition. | `SET a = 1 WHERE b`, and then `SET a = 0`, is just what an undo half looks like. |
| `repeated_import_advises_drop` | Putting the file's hash in the log's entry for the copy, which outlasts the window. | That is written before the commit, so it does not show that the file arrived, and `--retire` would trust it. It takes a second entry, and so a new request. |
