# Each silent waiter kept all writers out for 3 s

**Found by** outside readers of 0f4ad6b.

**How it showed.** `programs/silent_waiters_stall_writers`: a process with eight connections in line for the lock was frozen, and nobody could write for 24 s.

**Cause.** The renewals of one who only waited were ignored, so each was granted the lock and a fresh 3 s.

**Fix.** A waiter that has been silent for 1.5 s when its turn comes is passed over. If it wakes, it asks again.

**Test.** `waiters_that_have_fallen_silent_are_passed_over`, in the sequencer.

**Cost.** A live waiter whose renewals are that late goes to the back of the line.
