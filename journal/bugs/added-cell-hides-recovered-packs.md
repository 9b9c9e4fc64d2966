# Adding a cell hid packs that had been recovered in place

**Found by** outside readers of 0f4ad6b.

**How it showed.** `cluster/added_cell_hides_recovered_packs`.

**Cause.** Packs of a group that the cluster did not have are in the first cell. Once it had that group, reads fell back on the first cell, and listings did not.

**Fix.** A folder that has no packs in its own cell is listed in the first too. A pack that is mended goes back beside its siblings, since in the new
cell it hid them again (`cluster/mended_pack_hides_siblings`). Always listing both would make every cell depend on the first.

**Test.** `a_database_needs_only_its_own_cell_and_everything_else_is_found_from_any`.

**Cost.** Listing a database that has no packs needs the first cell.
