# The console's wrong answers

Tried in Chromium as an operator would, the console of aebd363 gave four wrong answers and hid three things. Each had one cause.

| what was seen | cause | rule now |
| --- | --- | --- |
| With two of three etcd members paused, "7 of 7 nodes are well" for seven seconds, and otherwise no nodes. Two slow queries in other tabs made a healthy cluster "not answer". | One refresh fetched the status, then waited up to 20 s for the hot tables, and then drew the old status. | Each question has its own loop and its own place. A late answer takes down only its own figures. Nothing is called well on an old answer, and what was sick stays in view. |
| A filter on Commits said "No row matches" after searching 50 of 1,103, and a CSV had a part without saying so. | A table did not know that it was a part. | A table is told where the rest is. It then says what it searched, and its file's name ends in `-part`. |
| The CSV of nodes lacked their health, a lone NULL was a blank line, and a database named `007` was a number. | A column had no heading, and a cell's kind was guessed from its text. | The column has a heading. Only a cell that was made as a number is saved as one. |
| A change from LF to CRLF, or by a zero-width space, looked like none. `diff` and `blame` hid the space too. | Such characters were drawn as they are. | A changed value shows them by their codes. Other values show only controls and marks that reorder a line, so that emoji and Persian stay as written. |
| "Next" from the last recovered version said that a version was lost. | It added one. | The server names the next version. |

## CSV is still written twice

`pagefold query --csv` guarded against the blank line, and the page did not, so one writer looked right. It would have to be the one in Rust.
But most tables are filtered and sorted in the page, which would then post up to 8 MB back for each file. That needs a route with a body 32 times
as large as any other, parsed before a token is checked. The two also differ on purpose: the page's files go into spreadsheets, so it quotes all
text and disarms formulas, and the command keeps every byte. So the page's writer stays, with a test of the lone NULL.

Letters of different scripts that look alike, such as a Cyrillic and a Latin `a`, are not told apart. The cell is still marked as changed.

## How it was checked

Four browser tests were run on aebd363, and failed. One pauses two members of a real etcd group, and reads the page ten times a second for 25 s.
A first form of the test for slow queries ran eight endless ones. It cost 80 s of processor time and had a window of 3 s, so it now holds the request back in the browser.
