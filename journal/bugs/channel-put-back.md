# channel-put-back: a channel that returned lacked a relay that an edit had put back

**Found** by an independent test of the first fixes. One edit turned it off and removed the relay, and another undid both.

**Cause.** It followed the old removal, and edits that add were never repeated.

**Fix.** They are, if every member's settings have the server. The book also notes that this member's settings lacked it, so it sees the second edit even if no channel that saw the first is running.

**Test:** `TestAChannelThatReturnsListsWhatAnEditHasPutBack`.
