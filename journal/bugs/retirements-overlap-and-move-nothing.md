# Steps of retirements overlapped, and none moved a database

**Found by** an independent test of cells and erasure.

| how it showed | cause | fix |
| --- | --- | --- |
| `--cancel` on a copy of etcd deleted the original's packs. | A step checked the marks as a reader does, who need not know whether it is a copy. | It checks them as a writer does. |
| A retirement copied on after `--cancel`, and two of one cell both succeeded. | Each step looked at `closed` and then acted, with no lock. | One step runs at a time, under a lease in the first group. A copy needs `closed` to name its successor. A cancel asks it to stop, and waits for its last put. |
| `retire-cell` moved no database. | `Admin::storage` took an owner to which there was no link yet for an old one. | It asks first. So an import or a restore whose link has just broken no longer overlooks `secure_delete` either. A closed cell's new layers now go to its successor, if that has room. |
| It failed after 20 s of copying. | It had the deadline of an ordinary request. | It has that of other long work. |
| A dropped database could not be recovered. | A signpost's failed put was ignored, since a closed cell counts as full. A listing then found it in the old cell alone. | Only a cell that is really full is excused, and its successor is not. A signpost in a closed cell is put again, and a retirement adds any that were left out before. |
| A move that ran out of room made each later `gc` fail. | It stayed in force. | A move ends when it fails, or when its next layer does not fit. |
| An overtaken move blamed the room. | It took any change of cell for that. | It says which it was. |

**Not chosen.** Putting in the successor first would only move the signpost's loss to `--cancel`.

**Left.** The pack store has no fence. A server that is paused for over 22 s while it copies can still finish up to 8 puts after a cancel
(`cells/late_copy_outlives_cancel`). No wait is long enough for every such put, so a cure has to sweep the former successor later. That was not tried.
Servers of 5645dc8 take no lease.

**Tests.** In tests/scenarios: `cells/copy_of_etcd_cancels_retirement`, `retirement_copies_on_after_cancel`, `two_retirements_of_one_cell_succeed`,
`retirement_moves_no_database`, `long_retirement_times_out`, `retirement_loses_signpost` and `overtaken_move_blames_room`, and `replicas/refused_move_stops_purge`.

**Cost.** Each step needs the first etcd group. After one was interrupted the next waits 12 s, or 22 s if its server died. Retirements of different cells take turns.
