# Sound OSDs were formatted

**Found by** outside readers of 0f4ad6b.

**How it showed.** `cluster/new_monitors_erase_every_osd`: a cell's three monitors were replaced, and every OSD was erased at its next start.
[cells.md](../cells.md) tells of another that was erased after three starts failed for want of the kernel's slots for I/O.

**Cause.** A disk that the monitors' map did not know was taken for empty, and one that did not start for damaged.

**Fix.** A disk with data is cleared only if the map has an earlier id of that node, and other OSDs have all that this id had. A disk also notes
when its monitors were founded, since new ones give out the same ids again, and waits under any others. One that does not start must
fail BlueStore's deep check as well, while a new disk can be made beside it. If that check takes over two minutes, every placement group must answer without the disk.
Old packs come back only when an operator puts back the monitors' folders, or rebuilds them as docs/repairs.md says.

**Test.** `new_monitors_erase_no_osd_and_the_old_ones_can_be_put_back`, `a_sound_osd_is_not_erased_for_failing_to_start`.

**Cost.** A new file, `monitors`, in each OSD's folder. An OSD that keeps failing is read through before each further start. Not measured.
