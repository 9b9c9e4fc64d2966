# Under `--never-asks`, Go removed a listed file and the next tenant got its rows

**Found by** an independent tester.

**How it showed.** `os.Remove` succeeded, and the next open wrote the note again (`go_removes_note_and_keeps_data`).

**Cause.** Go makes its own system calls, and a missing note was taken for a new machine's.

**Fix.** A process that has had the note is refused the database, if that has data. Another process still can't tell.

**Test.** `programs/removed_note_comes_back_with_data`.

**Cost.** Such a process remembers each path that it has opened.
