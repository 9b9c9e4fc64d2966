# `gc` on a machine whose date is ahead collected history inside the window

**Found by** the server's simulation.

**How it showed.** The server's simulation, whose operator vouches for any time, had a version collected 0.6 s early once another change had moved its schedule. All three clocks were ahead there, but one is enough.
A lone server was down for an hour, over a window ago. Its date jumps a year, someone runs `pagefold gc` on it, and all history goes. So it does on an owner whose clock the other two have overruled for a whole window.

**Cause.** An operator's word counts once a step of the clock has been doubted for a window, since what came before the step has expired, and what came after it is dated ahead by as much. But the word then counted
for the clock's whole lead, though most of that might be a second old. And a clock that is overruled does not date the commits, so those were not ahead at all.
An outage that the trusted clock had made up for stayed a step too, and looked older by its own length.

**Fix.** Vouching gains no more than the step that was doubted, and each commit cuts that down to how far ahead it is dated itself (`history/src/time.rs`). What is left is doubted for a window of its own.
A new owner cuts it down by the commits in the log, which the manifest may not know of. Whatever the trusted clock makes up for comes out of the step, and does not age it.

**Test.** `an_old_step_of_the_clock_lets_nobody_vouch_for_a_new_one`, `vouching_for_a_clock_that_is_overruled_does_not_eat_the_window`, `nor_does_it_after_a_crash_with_commits_that_are_not_folded`,
`an_outage_that_another_clock_has_made_up_for_cannot_be_vouched_for_again`, `restarts_of_a_lone_server_do_not_keep_an_outage_from_being_vouched_for`.

**Cost.** After several outages of a lone server, `gc` makes up for the first at once, and for the others a window later. Until then history is kept longer by that much.
A restart can put that off again for a database that has long been idle.
