# Invalid text could start a new cell in the console's CSV

**Found by** an independent test of the clients, by reading. [An earlier fix](console-confuses-unusual-values.md) had made it.

**How it showed.** Text that is not UTF-8 is saved as SQL, without quotes. A spreadsheet that splits at `;` would take what follows `;=` in it for a formula.

**Cause.** Only commas, quotes and line ends were written as bytes.

**Fix.** So are semicolons and tabs.

**Test.** `invalid_text_holds_no_separator_of_cells`. No spreadsheet was tried.

**Cost.** None.
