# door-lost-turns: five ways in which a stall or a restart voided a turn

**Found by** a review of the code, an independent test of rushes, and the tests of these mends.

| cause | mend | test |
| --- | --- | --- |
| A turn lapsed 5 s after its time, and a pass 6 s, though the door had stalled or been cut off. | Both count from its return. | `TestTurnsOutlastALongStall`, `TestTurnsOutlastAnOutageOfTheLine` |
| Passes were stamped by one stream's secret, even after it was dismissed. The next process could have another. | The secret is the tracker's own. | `TestTurnsOutlastARestartWhicheverStreamsComeBackFirst` |
| A viewer whose stream had yet to come back was quoted a new turn, and gave up its own. | Its knock goes unanswered, so it shows its pass again. | the same |
| A socket has no pass, so a restart forgot its turn. An address inherited only six a second. | The file has the sockets' turns, and a tracker keeps one too. Large addresses share half of the door. | `TestTheTurnOfASocketOutlastsARestart`, `TestManyBehindOneAddressInheritTheirTurnsButNotWithoutEnd` |
| The file `queue` was rewritten in place, and was once read empty. | It is replaced. | `TestTheQueuesFileIsNeverSeenHalfWrittenAndHasTheTurnsOfSockets` |

**Cost.** The origin sends a tracker [one more message](upgrade-secret.md). The file grows by 38 bytes for each socket that waits, and a turn that was told in its last 0.2 to 2 s is still lost.
