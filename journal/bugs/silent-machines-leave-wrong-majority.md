# Two wrong clocks of five deleted history once two right machines were lost

**Found by** an independent test of the fixes to clocks.

**How it showed.** Two machines were 40 days ahead, and overruled. Two others lost power, and a history that was a minute old was collected.

**Cause.** A machine was forgotten after 10 s of silence, and the certain time was what most of the rest had reached.

**Fix.** A silent machine still counts, by its last word counted on, or by the certain time if that is later. The result is never later than
that of the living alone, so nothing is collected sooner than before. The certain time goes on by the steady clock, so retired machines can't stop collection.
To forget a machine with its record was rejected, since the wrong clocks also judge when a record is old.

**Test.** `load/two_of_five_outvote_the_rest` and `silent_machines_count_against_a_leap_and_never_for_one`.

**Cost.** If half of the machines that a server has heard are gone, and the rest then step ahead, it keeps history longer by that step until it restarts.

**Left as it is.** A server that starts while the right machines are down has never heard them. The living also still decide the date of commits.
