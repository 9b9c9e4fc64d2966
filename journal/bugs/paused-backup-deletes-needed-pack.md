# A paused backup deleted a pack that another run had counted on

**Found by** an independent test of the operator's tools.

**How it showed.** A run was paused just before it deleted a spare pack. A second took its lock for dead after 20 s, found the pack, listed it in a checkpoint and succeeded. The first woke and deleted it.

**Cause.** The lock rested on time. It was checked before a delete, and nothing can fence the delete itself.

**Fix.** A name that may still be deleted is never used again. A run stores a notice in `backup/doomed` of the layers that it means to delete, and only then looks for other runs and reads the checkpoints once more. A run that copies takes its lock, and then reads the notices. So one of the two sees the other.

The mirror image had the same fault: a run that was paused before it stored a checkpoint could replace a whole one with one whose packs had been pruned. It now stores a badge once, which whoever prunes deletes first, and it deletes no checkpoint unless the badge is still there after it has stored the new one.

A lock that never runs out would be as safe, but one killed run would then stop all backups.

**Test.** `tests/scenarios/backups/paused_backup_deletes_needed_pack`.

**Cost.** A second survey in a run that has something to delete, and one small read for each database that has changed. A run that is killed as it deletes leaves its notice for good, at eight bytes a layer. A command of 5645dc8 knows of neither object, and is held back by time alone as before.
