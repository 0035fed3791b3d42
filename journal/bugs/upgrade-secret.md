# upgrade-secret: a tracker and an origin of different releases took no visit by UDP

**Found** by reading, before 0.6 was released. Viewers came in only by WebSocket, at a third of the rate.

**Cause.** [The key for a door's passes](door-lost-turns.md) was added to the Secret message, and each release takes that only at its own length.

**Fix.** The Secret is as it was in 0.5, and the key has its own message, which 0.5 passes over. The changelog's upgrade step has gone.

**Cost.** Under an origin of 0.5, a tracker's turns do not outlast its restart, as in that release.

**Tests:** `TestATrackerIsGivenEachSecretInAMessageOfItsOwn`. `make test-upgrades` visits a real tracker by UDP, with either program from 0.5.
