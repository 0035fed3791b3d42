# feed-14: a pause ended the encoding of a file

**Found by** a model's independent test of the encoder and the players.

**How it showed.** `encode FILE` was frozen for 5 s. When it woke, it exited with "no picture came in time".

**Cause.** The first picture set the watchdog that is meant for the network, and a stall of any other input was fatal.

**Mend.** A file has no watchdog, and goes on from where it was. A device or a pattern that stalls is opened again.

**Test.** `TestAFileGoesOnAfterAPause`.

**Cost.** A file on a disk that hangs is waited for, with the origin at `no_feed`, where the encoder used to exit.
