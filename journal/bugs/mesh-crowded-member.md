# mesh-crowded-member: viewers stayed on a crowded member for ever

**Found** by the fault explorer, at seed 61000305. After a restart, six of eight viewers were on one member, with 0.64 of a base each, and the other two members had one child each.

**Cause.** Nobody ever left a member that was alive.

**Fix.** In a group, a child that is skipping, and has most of a tight supply from its member, tries the next. They go by chance, or all would crowd that one.

| `group/crowded-member`, 96 fresh seeds | base on time |
| --- | --- |
| before | 81.0% |
| leave under a supply of one base, within about 3 s | 94.4% |
| that, and before any skip | 95.4% |
| under 1.3 bases | 96.0% |
| under 1.3 bases, within about 1 s | 96.6% |

The last was taken, with the cover that is called tight elsewhere, 1.22. On 24 further seeds, that took the base from 79.7% to 97.1%.

**Left.** A viewer moves only once it has skipped, and blindly, so every run still leaves some under 99%. A member that knew the others' loads could send a child on in time.

**Test:** `TestAChildThatAMemberStarvesTriesAnother`.
