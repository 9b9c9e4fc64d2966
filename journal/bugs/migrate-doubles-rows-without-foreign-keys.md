# `migrate` ran every step with foreign keys off, and did not say so

**Found by** an independent tester of outside programs.

**How it showed.** Steps that were written for sqlx left every child row twice, and orphans (`outside/migrate_doubles_rows_without_foreign_keys`). The sweep also showed that a step of Drizzle's which rebuilds two tables deleted the second one's children, since it turns foreign keys on in between.

**Cause.** Tools differ over the setting, and the command took SQLite's default for all.

**Fix.** A step whose rows depend on the setting is refused until the file or `--foreign-keys` says which. See [the design](../foreign-keys-of-steps.md).

**Test.** `tenants/step_never_depends_on_unchosen_foreign_keys`, a random sweep against a local file with each setting. The independent test of a first fix added `tenants/step_cascades_with_nothing_chosen`, `advised_choice_leaves_orphans`, `refused_file_is_saved` and `trigger_makes_harmless_step_refused`.

**Cost.** Such a step needs the option, though it ran without on 0.2.0. So does one whose rows would only agree in the end. With no choice, a write that has triggers runs twice.
