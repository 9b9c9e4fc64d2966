# A crafted file made `diff` and `blame` take quadratic time

**Found by** reading the code, during the work on this release. Who read it was not recorded.

**How it showed.** By reading, and then in tests. Any number of tables could name one tree, and `diff` read it for each. Rows could share an overflow chain, which `blame`'s check
of their order read for each. And `diff` found each object by going through the schema, which took over 40 s for 150,000 views.

**Cause.** Nothing counted the work of a whole pass.

**Fix.** A pass may read 16 times the pages that it has met, and 64 MB. Beyond that the file is refused as malformed. The search for the changed pages' tables has a
larger allowance, after which `diff` compares everything instead. Objects are found by name. `--sql` refuses a schema that has a name twice. It makes a table anew,
instead of adding columns, if its definition has over 64 kB. Once it has tried indexes and triggers on 64 MB of definitions, it writes the rest as values.

`blame` still reads the schema, and under `NOCASE` or `RTRIM` the key, once for each change of schema and each time that the row is absent.

**Test.** `hostile::tables_that_share_one_tree_cannot_make_diff_read_the_file_once_for_each` and `hostile::nor_can_they_make_blame_read_the_file_once_for_each`, in
`tests/tests/security`. That honest files still get true answers past these limits is tested in `tests/tests/auditors`, by
`a_search_that_is_given_up_among_many_tables_hides_no_change` and `a_table_too_large_to_alter_or_to_try_indexes_on_still_gets_a_true_script`.

**Cost.** With hundreds of tables and changes to a large share of the pages, `diff` may compare everything where it searched before. Not measured. `diff` of those views takes 1 s.
