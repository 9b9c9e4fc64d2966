# A closed output made a failure exit 0

**Found by** outside readers of 0f4ad6b.

**How it showed.** With `| head`, failed migrations exited 0, and `import --retire` did so without retiring (`programs/closed_output_hides_failure`).

**Cause.** Any command ended with success at the first line that it could not print.

**Fix.** Only `log`, `diff` and `top`, whose work is to print, end there. Every other command finishes, and exits with its real status.

**Test.** `a_closed_output_neither_hides_a_failure_nor_cuts_work_short`.

**Cost.** `backup --every` and the servers go on when their output is closed.
