# A script's time in the gateway grew with the square of its length

**Found by** an independent tester of the gateway.

**How it showed.** A dump of 7 MB got `TIME_LIMIT` (`gateway/script_takes_square_of_its_length`).

**Cause.** SQLite copies a text that does not end with a NUL, and was given the script's whole rest for each statement.

**Fix.** The script gets a NUL once.

**Test.** `gateway/limits_lose_nothing` loads 250,000 statements in one request.

**Cost.** One copy of the script.
