# With one of three dates behind, versions are refused seconds before the window ends (open)

**Found by** a tester. be8351f has it too, and 0f4ad6b refused them almost at once.

**How it shows.** One machine's date is 50 s behind while its server commits. In a window of 40 s, versions were refused 35.2 to 38.5 s after they had been replaced.
Collection was on time in all but one of some 25 runs. There the date jumped twice, the server was killed, and a version went after 24.3 s of 25. That did not repeat.

**Cause,** from reading the code. `compare_with` takes the other machines' reports for the present, though they are seconds old. So [the backdating](slow-clock-eats-the-window.md) that is noted is too small.

**Still open, rank 3.** Left to try: add the greatest age of a report to how late it may be.

An earlier sighting, when the test machine's own date jumped by 22 s, probably had another cause. All clocks agreed then, and collection rightly believed them.

**Test.** `backups/slow_clock_refuses_window`, which is expected to fail.
