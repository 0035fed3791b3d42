# group-10: a member with a full disk said that an ended match was live

An independent test of the group found it. The disk's error hid that the member was behind, and the guard did not count that error.

**Fix.** See [Fresh reads](../fresh-reads.md).

**Test.** `TestEveryRouteOfAStaleMemberGivesTheCurrentAnswerOrRefuses`.
