# relay-203: a relay kept and served a member's damaged video

**Found by** an independent test of relays and caches.

**How it showed.** Wrong bytes were served as `immutable`, when only good members were left.

**Cause.** Nothing that was fetched for a replay was checked.

**Mend.** Each object is checked against its manifest, and the next member is asked if it fails.

**Test.** `TestARelayPassesOnNothingThatAMemberHasDamaged`.
