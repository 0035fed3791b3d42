# ops-52: `doctor` passed a certificate that the origin could not reach, and failed an origin that root ran

**Found by** a model's independent test of the mend to [ops-51](ops-51.md).

| how it showed | cause | mend | test |
| --- | --- | --- | --- |
| `tls_cert` was in a folder that only root may enter, as certbot's is. `doctor` passed, and the origin did not start. | It looked only at each file's own mode. | It looks at the folders on the way too, and follows links. | `TestACertificateInAFolderThatOnlyRootMayEnterIsFound` |
| Root ran the origin in another user's folder. It was on air, and `doctor` failed. | It took the folder's owner for the origin's user. | It only warns if the origin is running, and root saved the newest segment. | `TestAnOriginThatRootRunsInAnothersFolderIsNotFailed` |

**Later.** Whatever a group might use still passed: a key of root's with mode 0640, for one. On Linux, `doctor` now looks whether the origin's user is in that group (`TestAKeyThatOnlyAnotherGroupMayReadIsFound`).
Beside a running origin that is only a warning, since a service can be given groups of its own.

**Limits.** A file with an access list, or a user whom the system does not list, is given the benefit of the doubt. Root's origin is still failed while it is stopped or has had no segment.
