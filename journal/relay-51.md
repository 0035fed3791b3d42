# relay-51: the dashboard counted a restarted relay's viewers twice

**Found by** an independent tester of the mend to [relay-31](relay-31.md).

**How it showed.** A lone relay with 8 viewers was restarted, and `relay_children` was 16 for 20 s.

**Cause.** The new process has a new `server`, and the old one was remembered as if it stood beside it.

**Mend.** While a known server has not answered, the origin asks up to twelve times for each, and then forgets it. **Test.** `TestARelayThatHasRestartedIsCountedOnce`.

**Cost, and limits.** Two dozen requests after a restart. A relay so far off that they take over 5 s, with a round trip of over about 70 ms, is still counted twice for up to 20 s.
