# The old reproductions and other people's programs, on 0.2.0

Each bug of 0.1.0 (aebd363) and of 5645dc8 was reported with a script. Those are kept outside this repository, and had not been run since the rules of
[losses-by-rule.md](losses-by-rule.md) came in. No script showed a loss or a wrong answer. Reading why one of them still fails [found two new losses](bugs/jump-spoils-threads-other-connections.md), which are fixed.

All runs used the optimized debug build, on 32 cores under a load of 40 to 400.

| run | on | fixed | still show | unclear |
| --- | --- | --- | --- | --- |
| the 21 of aebd363 | d4e1351d with the first of those fixes | 14 | 1 | 6 |
| the 128 of 5645dc8 | the same | 119 | 0 | 9 |
| the 21 of aebd363 | bc01d94c | 14 | 1 | 6 |
| the 128 of 5645dc8 | the same | 119 | 0 | 9 |

## Those that still show

| script | what happens |
| --- | --- |
| `hogs_are_billed_to_database` | The database had not moved after 25 s. The old cause is gone: the owner reports 0.23 to 0.30 of a core, and not 0.7. We first blamed the loaded host. But on bc01d94c and an idle one, a run missed its fault and the next showed it: the other two servers had become relays, and the owner stayed overloaded. With `PAGEFOLD_RELAYS=0` the database moved after 5 s, in one run. **This is open.** |
| `timeout_in_ruby_keeps_lock_for_good`, once its set-up is mended as below | Other writers go on. The connection that timed out gives I/O errors, which is the known issue `client/jump_ends_connection`. |

## Those that are unclear

A later change has taken each one's set-up away. Where that could be mended, a copy was run with only that changed.

| scripts | why | instead |
| --- | --- | --- |
| `one_wrong_time_server_deletes_history`, `named_file_is_taken_for_new`, `typeorm_sweep` | They import test code that has moved. | With that code from aebd363, all three pass. The sweep saved 2,331 rows in 400 rounds, with none lost or leaked. |
| `laravel_worker_never_recovers_from_conflict`, `ruby_threads_wait_40_ms_each`, `timeout_in_ruby_keeps_lock_for_good` | `run` now refuses a database whose file is missing. | With `--looks-inside` the first two pass. Three threads made 155 commits a second, and three processes 132. |
| `waiting_follow_never_fences` | `promote` now needs `--accept-two-histories` there. | With that it passes. |
| `old_backup_deletes_new_history`, `old_recover_discards_folded_commits`, `old_server_ignores_revocation`, `recovery_in_upgrade_stores_new_format`, `old_extension_is_busy_at_fence` | They need programs of 23cab19, which are no longer served, and were not built. | The first three have scripts of the same names in `tests/scenarios`. |
| `knex_loss_leaves_foreign_keys_off`, `schema_version_is_off_by_a_million`, `failed_recovery_blocks_promotion` | They [missed their faults on 0.1.0 too](correctness-round.md). | Their tests in the suite. |

`etcd_with_new_advertised_url_needs_operator` passes because the manual now names the flag, which the script accepts. Such a cluster still needs an operator.

## Other people's programs

`tests/programs/run` passed all 12 on the first build. On Pagefold nothing was lost or saved unasked. Of 320 operations, Django with a plain `BEGIN` failed 19 and TypeORM 32,
where a local file failed 284 and 303. No other program failed any. On bc01d94c all 12 passed again, with 15 and 32.

Those two read and then write with `writers=one`, and a process has to lose once before it waits for the lock. So they were run beside 0.1.0's server and extension, on d2688d14:

| failed of 320 | 0.1.0 | now |
| --- | --- | --- |
| TypeORM | 32 | 32 |
| Django, four pairs | 13, 19, 14, 23 | 23, 20, 26, 21 |

By the runner's rule, which allows no more failures than the earlier release has, **three of Django's four runs failed.** The ranges overlap, and the cause was not looked for.
