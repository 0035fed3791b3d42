# relay-51: the dashboard counted a restarted relay's viewers twice

**Found by** a model's independent test of the mend to [relay-31](relay-31.md).

**How it showed.** A lone relay with 8 viewers was restarted, and `relay_children` was 16 for 20 s.

**Cause.** The new process has a new `server`, and the old one was remembered as if it stood beside it.

**Mend.** While a known server has not answered, the origin asks up to twelve times for each, and then forgets it. **Test.** `TestARelayThatHasRestartedIsCountedOnce`.

**Cost, and limits.** Two dozen requests after a restart.

**Later.** From over about 70 ms away those take longer than a round, and the relay was still counted twice. Its `/healthz` now has `uptime_ms`. A new server takes the place of one
that has not been heard since it began (`TestAFarRelayThatHasRestartedIsCountedOnce`). If a far balancer has only gained a server, another may so be left out until it next answers.
