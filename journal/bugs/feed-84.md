# feed-84: when a device's feed dropped, the encoder exited without a word

**Found by** a model's independent test of the clients.

**How it showed.** A display that was being captured was restarted, or a named pipe's writer. `encode` exited with status 0, logged nothing, and the broadcast never resumed.

**Cause.** Any input that was not on the network was taken to be over when it ended, as a file is.

**Mend.** A device or named pipe that has once been up is waited for again, as a feed on the network is. Not so for a preview, with `-t` or `-to`, or for a pipe from the shell, which can have no second writer.

**Tests.** `TestANamedPipesFeedIsWaitedForAgain`, `TestOnlyAnInputThatMayReturnIsWaitedFor`.

**Cost.** A script that writes one film to a named pipe must now stop the encoder itself. No capture card was tried.
