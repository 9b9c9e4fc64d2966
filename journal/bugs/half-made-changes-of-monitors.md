# A half-made change of monitors cost a sound one its store or its vote

**Found by** a review of replacing and moving machines.

**How it showed.** A monitor whose supervisor died while giving it a new address was erased and filled again. And while a replaced monitor still ran, a machine with the old configuration removed its successor if that was away.

**Cause.** A move is two steps, and the second was taken only just after the first. And with four monitors in the map, each configuration took the one that it lacked for the retired one.

**Fix.** A monitor's folder notes the address that its store has, so the second step is taken whenever it is due. A monitor that joins under a new name first tells the others that it is the newcomer,
and no supervisor removes that one until another has joined.

Sparing whichever is last in the map was the first idea. It would have kept a monitor that was added by hand and never ran.

**Test.** `a_monitor_keeps_its_store_though_its_move_was_interrupted` and `an_outdated_configuration_does_not_remove_the_newest_monitor`.

**Cost.** Whoever gives up a replacement halfway, and goes back to the old monitor, must run `ceph mon remove` for the new one.
