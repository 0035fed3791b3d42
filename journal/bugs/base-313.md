# base-313: a lone viewer kept to a dead connection for seconds after a group restarted

**Found by** tracing simulated failures.

**How it showed, and why.** A viewer that hears no other parent gives the origin up only when a tracker answers. In seed 81000342 each of its five sockets was stale, so five Hellos were lost in turn, which took 3.4 s.

**Fix.** A socket that is reset in answer to a Hello also shows that the viewer's own link works.

**Test.** `TestSimulatedLoneViewerMissesNothingWhenAGroupRestartsAtOnce`.
