# Gaps in the new guards of the packages, `migrate` and `import`

**Found by** an independent test of those fixes.

| script | cause | fix |
| --- | --- | --- |
| `typeorm_sibling_loses_confirmed_item` | Nested transactions shared their runner, so each seemed inside the one before. | Each gets its own. |
| `typeorm_subscriber_lets_transactions_overlap` | A start that a subscriber held up was not counted yet. | Others wait for it. |
| `merge_from_second_engine_overwrites` | Whole URLs were compared. | Only the names are. |
| `django_connection_stays_ended` | Only a rollback ended a lost transaction. | So does `set_autocommit(True)`. |
| `rebuild_is_taken_for_undo` | A name that begins with `_` was taken for a sign. | It is a name. |

**Still open,** for lack of time: `import_refuses_sound_text_index`, `other_application_stops_migrate` and
`pragma_after_detach_is_refused`. Each is a refusal or a stall that a fix for a loss or a wrong answer has brought. Some other ordinary steps need `.whole` too, such as a backfill after a comment.
The last three were [taken up later](false-refusals-of-migrate-and-import.md).

`typeorm_commit_waits_for_unawaited_job` is open too, and no cure was built. To commit at once would save half of the job. To wait without limit would hang the process if the job awaits that commit.
