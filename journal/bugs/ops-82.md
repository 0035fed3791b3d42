# ops-82: with the package, the guide's advice turned receipts off

**Found by** a model's independent test of the operator's tools, under systemd.

**How it showed.** `--receipts` named another disk, as advised. The encoder warned once and kept nothing, so a lost disk then cost the link. `doctor`'s advice to move `data` stopped the origin.
Two lesser steps stopped the encoder: opening `admin` to another one, and `--receipts ''` inside the quotes of `ARGS`.

**Cause.** The units let a service write only its own folder, and nothing said so.

**Mend.** The advice was the fault, and the units stay as strict. The guide, the warning and `doctor` now say how to use another disk. The two steps are put right.

A second model ran the first wording, which was only to mount the disk on the folder. A blank one made a new key. A copy left the original under the mount, and after a reboot without
either service's disk, 8 numbers were signed twice. So the guide now has the files moved, and the unit wait for the mount.

**Test.** `TestTheGuideNamesTheFoldersThatTheServicesCanWrite`.
