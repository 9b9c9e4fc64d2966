// Moves a program in with no change to it: pagefold run --files app.db=shop -- node --require pagefold/register app.js

require(".").load();
