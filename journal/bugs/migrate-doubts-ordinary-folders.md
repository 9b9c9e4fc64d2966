# `migrate` misread or refused ordinary folders

**Found by** an independent test of [the stricter reading of folders](migrate-guesses-at-folders.md), which caused most of these.

| how it showed | cause | fix |
| --- | --- | --- |
| `v1.2fix.sql` ran before `v1.1_cents.sql`. | Digits before a word were dropped, for the sake of `1_2fa.sql`. | They count. Where they might be a word and that matters, the pair is refused. |
| `2_ldap_dn.sql` was left out. | Words with everyday meanings counted as certain. | Only plain words get a file left out. |
| `-- Round down` was refused. | Any short comment with such a word was a heading. | It takes a tool's mark or a bare heading. |
| An applied folder could be neither used nor changed. | The refusals asked no record. | `precedent.rs` takes files and their order from a database that has had them. |
| One tenant's own step failed all others. | Any one record was believed. | A step of just one among three or more, after steps of the folder, is its own. |
| A refused import marked a later database as unfinished. | The copy was logged before the limit was checked. | The server checks for room first. |
| A detached name could not be attached again. | Every DETACH was put off. | It is put off only once an attached file may have been used. |

A vote among the records was considered and dropped: it is wrong once most tenants are restored.

**Tests:** the last four in `tenants/migrate.rs`, and `a_refused_copy_leaves_no_mark_on_a_later_database_of_its_name`.

**Cost:** a file with an undoing half that an earlier release has applied is applied whole to the other databases too. If all databases
but one are restored to before a step that was deleted from the middle of the folder, there is only a warning.
