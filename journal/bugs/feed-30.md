# feed-30: a test of late sound measured the machine

**Found by** a whole `make test` on a busy machine.

**How it showed.** `TestALiveFeedWhoseSoundBeginsLateIsHeard` said that the sound never came. With 28 copies on three cores it fails every time.

**Cause.** Half a gigabyte of raw pictures comes before the sound. Under the race detector that takes nearly 4 s of processor, and the test allowed 30 s by the clock.
The feed was up at its second call, as it should be, and was still decoding when the time ran out. It cost as much before the later mends to feed-13, feed-17, feed-22 and feed-27.

**Mend.** The test was wrong. It has the same film, and now fails if that is once played to its end in silence, or is called for a seventh time. The old one allowed about ten calls, any of them silent.

**Test.** The new one passes under that load, in 38 s. It fails if there is no second try, or if the second pipe's sound is thrown away.

**Two more** showed with three copies of the whole package, 72 tests at once, on three cores.
- `TestATrackThatIsNotListedMayBeginLate` had the same flaw, with 40 s, and now allows six calls. It still fails without the mend to feed-27.
- A film's server that was being asked for its length just as the run ended was taken to have none, so a few old frames were let through. That was the encoder's fault, and came with the mend to [feed-28](feed-28.md).
  An ended run now learns nothing: `TestAFilmIsNotTakenForLiveBecauseItsRunEnded`.

**Limit.** Other tests here give up after a minute. In six runs under that load two did, with all their frames right so far. With 48 at once none did. See also [feed-32](feed-32.md).
