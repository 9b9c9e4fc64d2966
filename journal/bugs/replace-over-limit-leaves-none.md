# `undrop --replace` dropped one database and could bring back neither

**Found by** an independent tester who followed leads in the code.

**How it showed.** A scope had more databases than the token's `--max-databases`. The command dropped the live one, and both were then refused for the limit.

**Cause.** The server said that the name was taken before it looked at the limit.

**Fix.** If one drop would not make room, it refuses for the limit, and the command drops nothing.

**Test.** `undrop_replaces_nothing_unless_that_makes_room_under_the_limit`.

**Cost.** An undrop whose name is taken counts the scope's databases.
