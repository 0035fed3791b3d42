# screen-321: a replay showed nothing if the decoder refused an upper layer

**Found by** an independent test of the clients.

**Cause.** Only the live picture fell back to the base. A replay passed over each segment in turn.

**Fix.** It tries the same position with the base, and keeps to that for two minutes. **Test.** `TestAReplayShowsTheBaseOfWhatItsDecoderRefuses`.
