# asis-backup: a backup's files were signed under the main packager's names

**Found** by an independent test of the loader, and by reading the mends that followed it.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Only the encoder lost the main packager, for 25 s. A viewer that was still on it found other bytes, and left the mesh for good. | A rendition's names did not say whose its files were. | [A backup is a track of its own](../a-guest-at-the-cdn.md#backups). | `TestAnEncoderThatAloneLosesTheMainPackagerSignsNoOtherBytesUnderItsNames` |
| Files that the origin did not sign were left out of what the encoder took, so the saving was too high. | A file was taken for counted once it was queued. | Only an answer that it is signed does that. | `TestFilesThatTheOriginDoesNotSignAreCounted` |
| A check left a 404 in a cache that ignores queries. | Only the query kept it out. | It says `no-store` too. [Other caches are still spoiled](asis-early.md). | `TestTheEncoderLeavesNo404InACache` |

The first version of the first fix told a backup at the same paths from the main one by the digits of its files' numbers. Its test found that.

**Cost.** A backup's swarm is new, so its viewers use the CDN while they join it.
