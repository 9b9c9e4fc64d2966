// Moves a program in with no change to it: PAGEFOLD_FILES=app.db=shop node --require pagefold/register app.js

require(".").load();
