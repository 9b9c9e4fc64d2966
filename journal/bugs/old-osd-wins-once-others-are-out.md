# A newcomer stood in for the OSD that had the data

**Found by** outside readers of 0f4ad6b.

**How it showed.** `cluster/old_osd_wins_once_others_are_out`: three of six machines were off for two minutes, and one came back with an old disk. Packs were lost for good.

**Cause.** The guard counts three OSDs, whichever they are. Ceph had given the absent ones' shares to others, and one of those made the third.

**Fix.** The monitors' settings now forbid marking an OSD out. Each monitor's supervisor allows it only while every placement group has
found its history on OSDs that are up (`ceph/outages.rs`). And an OSD that has no share, being out or new, takes none while some group does not answer and an OSD that has a share is down.

We feared that a group which is being copied to newcomers from its one remaining OSD is lost if that very OSD then comes back old. [It waits instead](../guard-suspicions.md).

**Test.** `no_share_is_given_away_while_a_group_has_its_history_only_on_osds_that_are_down` has the rule. The whole case takes four minutes, and is not in the suite.

**Cost.** While one placement group has lost all its current copies, no copies of any other are made again. `mon_osd_down_out_interval` can no longer be changed
with `ceph config set`. The rule holds once all three monitors' machines are upgraded.
