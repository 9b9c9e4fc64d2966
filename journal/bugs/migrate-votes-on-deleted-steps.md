# `migrate` skipped deleted steps, and gave a new tenant another order

**Found by** independent tests of the tenant tools.

**How it showed.** A step that only a canary had had was skipped by the others once its file was deleted. So was one that all had had, by a restored tenant that was migrated first.
A new tenant got `6_add.sql` before `6_3d_models.sql`, unlike the others. A folder that 5645dc8 had applied against its numbers was refused. And one database waited for another whose group was down.

**Cause.** Four heuristics chose which records to believe, by counting them. Their order counted only if a name looked doubtful.

**Fix.** A database takes no step past one that a relative has had and it lacks. A relative is in the pattern, or is beside it and shares a step. One is enough.
Only `NAME.skip` in the folder lifts that. The records' order always counts, if some release could have given it.
A silent database beside it gets 5 s. It is waited for, and then fails the command, only if the steps skip a number and no record shows the way to the last.

**Test.** `first_tenant_skips_deleted_step`, `deleted_step_of_one_tenant_is_skipped`, `new_tenant_gets_steps_in_other_order`, `migrate_waits_for_unrelated_database`, and
`a_record_in_an_earlier_releases_order_is_followed_though_two_of_its_steps_tie`.

**Cost.** One tenant's own step, or a trial in staging, stops the others until the folder says so. A deleted `1.1` between `1` and `2` is missed if all who have had it are silent.

**What nothing can do.** `fork_of_own_step_fails_all_others` wants the others to go on unasked. Its folder and records are those of a step that was deleted after two canaries, where going on gives wrong rows. So it stays refused.
