# sec-11: unused connections, a gate's queue and a handshake were kept for ever

**Found by** the independent review of f5c650e.

**How it showed.** A goodbye and a Resume or a signal, every 4 s, kept a connection that the mesh never used. An overdrawn gate for 400 remembered 19,932. A handshake that ended during a Resume leaked a connection.

**Cause.** The far end could renew the connection's deadline. Only the gate's dispatcher took connections out of its queues, and it does not run while overdrawn. Ending the resuming connection dialled afresh, in the middle of the proof.

**Mended.** The 20 s count from when the mesh last used the connection. One that the gate ends leaves its queues at once. The handshake that has been proved answers the Resume.

**Tests.** `TestAConnectionThatTheMeshNeverUsesIsClosed`, `TestAnOverdrawnGateForgetsTheConnectionsThatItResets`, `TestAHandshakeThatEndsDuringAResumeLeaksNothing`.
