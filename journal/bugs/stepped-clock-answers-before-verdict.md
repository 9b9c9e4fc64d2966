# A stepped clock answered before it was overruled

**Found by** a reading of the code, and then shown on four machines.

**How it showed.** One machine's date stepped 3 s ahead. Until it was overruled, `at=` the present lacked a commit that it had acknowledged.

**Cause.** The step's commits came into doubt only once it was taken back.

**Fix.** For up to a minute after a step, while the other machines' last word is against the date, a time after the step waits for their verdict.

To refuse such times was the first idea, but all machines may step together, and then every time must open (`clocks/common_step_is_overruled`).
The first form still failed the script: word that is 3 s old allows a date that is 3 s ahead, so nothing was suspected. A step that the word does not bear out is now suspected at once. The proof that is needed to overrule it is the same.

**Test.** `clocks/stepped_clock_answers_before_it_is_overruled` and `a_time_after_a_step_waits_for_the_other_machines_to_judge_that`.

**Cost.** That wait, of some seconds as a rule. [What is left](../doubtful-times.md#a-clock-that-stays-wrong) has scripts.
