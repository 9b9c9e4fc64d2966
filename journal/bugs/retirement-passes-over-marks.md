# A retirement wrote into bare mount points, and cells needed each other

**Found by** an independent test of storage.

| how it showed | cause | fix |
| --- | --- | --- |
| Commits were lost in a missing mount after `--cancel`. | The mark's copy was found in the first cell. | A mark is looked for only in its own cell. |
| `retire-cell` copied into a bare mount point. | It used the cells unguarded. | Each step, and each change that is passed on, needs the marks before and after. So does a delete in a folder. |
| An erased database stayed in a successor's successor. | Changes were passed on once. | They follow the chain, and such a second retirement is refused. |
| A failover during the restarts called a database damaged. | Reads never looked in the successor. | Reads and listings do. |
| A cell that a database had left stopped its collection. | `used` never shrank. | A cell that was seen empty need not answer. |
| Moved databases held their old cell's permits. | The share went by the group. | It goes by the cell for new layers. |
| A cache's hung disk took every blocking thread. | Nothing bounded them. | Reads and writes get 64 each. |

**Test.** `servers::retirements`. The last two rows have no test in the suite.

**Cost.** A delete in a folder reads the mark twice. Closing a cell needs every cell to answer, and listing a closed one needs its successor.
