# test-3: The core's tests fail on seed 51

**Open.** `make test-seeds SEEDS=51` meets a queue of 1.005 s in a narrow download, against a limit of 1 s (K31).

**Cause.** The estimate of the download grows untested, and a jam takes 1.5 s to see.

**Test.** `TestAnUnluckyLinkIsNotFlooded`, which is expected to fail.
