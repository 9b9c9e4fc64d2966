# A listed table got loose ids if one commit copied it and gave its name to a third

**Found by** an independent check of [ids for each table](../ids-for-each-table.md). It was a known issue of 0.2.0.

**How it showed.** One migration copied `orders` to `sales`, dropped it, and made another `orders`. The list kept only that name.

**Cause.** By the schema alone that looks like a remake beside a new table, which is too common to make all ids exact for.

**Fix.** When a listed table has left its place, the owner also reads where each table ends. One that is new or changed and has rows joins the list, unless it evidently has its own: it ends where it did and the listed table ended elsewhere, or
it has kept columns that differ from the listed table's. A table without rows has no ids to keep.

**Test.** `tenants/copied_table_keeps_exact_ids`, 60 random migrations, of which the first fails on 0.2.0.

**Cost.** A table that is made and filled in the same commit as a remake of a listed one gets exact ids too, which `info` shows. Such a commit makes the owner read one path of each table.
