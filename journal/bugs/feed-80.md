# feed-80: tests of playlists ran out of time on starved cores

*Superseded by [go-owns-the-bytes](../go-owns-the-bytes.md), which removed the cause, and with it the code and some of the tests named here.*

**Found by** the author of the mend to [feed-30](feed-30.md), running the package under heavy load.

**How it showed.** Three copies of the package ran under the race detector, 72 tests at once, on three cores. `TestAPlaylistThatIsOpenedAgainRepeatsNothing` gave up after its minute in all three, and so did three
others, with every frame right so far. In an earlier run `TestAPlaylistOfMP4FragmentsHasSoundFromItsStart` had too.

**Cause.** To hide an address from `ps`, the encoder learns ffmpeg's options from its help, twice. It searched all of that megabyte with a regular expression.
That takes 26 ms of processor, but 430 under the race detector, and each test had only a few hundredths of a core. So much of the minute went before the source was called.

**Mend.** Only lines that could match are searched: 5 ms, or 34. It finds the same 832 options.

**Test.** No test was changed. Under the same load all three copies passed. The first of those tests took 36 to 39 s, of which it needs about 18 on an idle machine, and the second at most 38, where it took 50.

**Limit.** They still give up after a minute, so a machine that is starved enough will fail them.
