# `import --retire` left the old file usable, and trusted its folder

**Found by** outside readers of 0f4ad6b.

**How it showed.** A program with an idle connection went on committing to the renamed file (`programs/retire_misses_open_program`). A power cut
brought the old file back, or an empty one (`power/retire_is_not_durable`). The note was written through a planted link (`programs/retire_follows_planted_link`).

**Cause.** The file was renamed, so its inode stayed a database. Only SQLite's locks were looked for. Nothing was synced, and the note had a name that anybody could foresee.

**Fix.** The file is copied, the copy is synced, and the note is then written over the original and synced. Whoever still has that open, or opens it during the
import, or has another link to it, gets "file is not a database". A lease shows beforehand whether anybody has it open. Only new files are created, no side file
may be a link, and a link on the way to the file must belong to the operator, to root or to the file's owner. A file that was imported and not retired is known
by the hash in its commit's note, as in a folder, so the command can be repeated.

**Test.** `a_file_that_is_open_is_not_retired_and_no_way_to_a_retired_one_is_left`, the two whose names begin with `retiring_`, and
`import_follows_no_link_of_another_user_to_a_file_that_is_not_theirs`.

**Cost.** Retiring needs room and time for a copy, not measured. `FILE.imported` has mode 0600. Another hard link to the file becomes the note too.
