# An export opened a private file to everyone

**Found by** an independent test of the operator's commands, on 5645dc8.

**How it showed.** `export` over a file of mode 600 left it 644.

**Cause.** A new file with a fixed mode took its place.

**Fix.** The new file begins private, and then gets the old one's owner and mode. A link is followed.

**Test.** `an_export_keeps_a_files_mode_and_a_link_to_it`.
