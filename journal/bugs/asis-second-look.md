# asis-second-look: what the encoder's first fixes broke or missed

**Found** by an independent test of those fixes, with real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Seven missing files ended a rendition's sharing for good. | The margin outgrew the playlist, and only a success lowered it. | It stays within the playlist, and an outage is not learned from. | `TestSharingResumesAtOnceAfterFilesWereRefused` |
| One late file in 30 still left a 404. | Checks stopped after eight good files. | Every file is checked. | `TestTheEncoderLeavesNo404InACache` |
| A UUID from the master playlist was published. | Only names that looked random were hashed. | Only plain ones are not. | `TestANameIsHiddenOnlyIfItMayHaveASecret` |
| A public stream in `/championship/` was said to have tokens. | Any word of 12 letters counted. | It must have many short runs of letters and digits. | `TestAnyWayOfTellingViewersApartCountsAsAToken` |
| A fault of 2 s at every address left the encoder on the backup, and its viewers found other bytes. | It stayed wherever it was when the fault ended. | It first tries the main again. | `TestAFaultOfEveryAddressSendsNoEncoderToTheBackup` |
| That test showed a file lost some seconds after the fault. | The wait for the next file ran from a late reading, so that was found late too. | It runs from the reading before. | the same |

**Cost.** Each file takes one more request, which a cache passes on to the packager, and waits for its answer. More streams have hashed names.
Viewers who stay on a packager that the encoder has rightly left still find other bytes, and leave the mesh.
