# busy-5: A test of a busy reader waited for slices that had expired

**Found by** CI on a full machine. With twelve copies on two cores, `TestAnHonestConnectionOutlastsABusyReader` failed every time, at a45fed75 too.

**Cause.** It counts every slice of a burst of 2 MB, but the transport gives one up after 1.5 s, as it should.

**Mend.** The test's connection keeps slices for as long as the test waits. It asks for the same frames as before, and eight copies on two cores pass.
