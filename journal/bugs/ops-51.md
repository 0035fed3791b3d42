# ops-51: `doctor` passed an origin that could not start again, and hung with the disk

**Found by** a model's independent test of the operator's tools.

| how it showed | cause | mend | test |
| --- | --- | --- | --- |
| A renewal had left a key that did not match. | Beside a running origin it looked only at the certificate that was served. | It judges the files too. | `TestARunningOriginWhoseCertificatesFilesAreBrokenIsFailed` |
| A key was restored with `sudo cp`, and the service could not read it. | It tried everything as root. | It fails what the folder's owner may not use. | `TestWhatOnlyRootMayUseIsFound` |
| With syncs of 30 s it gave no verdict. | It waited for every check, and a call to a disk cannot be interrupted. | A check that is 3 s over its time has failed. | `TestACheckThatHangsIsFailed` |

**Limits.** It cannot know who will run the origin. So a whole folder that belongs to root draws only a warning, and that only if the one above it is another user's. Whatever a group may use passes.
A check of the disk that is given up may leave a folder named `doctor-` and some digits, which can be deleted.
