# num-87: a second restore, by hard links, can pass for the original (open)

**Found by** a model's independent test of the mend to [num-85](num-85.md).

**How it shows.** A stopped origin is backed up with `cp -al`. An older backup is restored, and signs 10 to 13. The first is then linked back, and with no witness the origin signs 8 to 17.
Since num-85, the backup may also be one that was made after a crash in the midst of a save.

**Cause.** The origin marks a record as out of date when it replaces it. Here the operator removed it.

**No mend in the folder is possible without a gap.** It then has the very files, with as many links, as it had just after the backup, when to resume was right. To doubt every record that has a second name was weighed: each restart
after such a backup would leave a gap. As with [an image](num-5.md), any witness corrects it, and the guide says to delete `broadcasts/` from whatever is restored.

**Test.** `TestARecordThatTheOperatorReplacedIsNotWholeWhenItIsLinkedBack` is expected to fail.
