# feed-236: passthrough refuses a ladder whose only sound is HE-AAC

**Found by** a review of the documented limits.

**Cause.** A layer's sound is AAC-LC at 44.1 or 48 kHz. The refusal comes at once, with its reason.

**Closed with no change.** Passthrough promises to refuse, with the reason, a ladder that does not fit, and its manual lists HE-AAC as such. To carry it would widen the layers' format, on which every player relies. Neither Debian's main archive nor conda-forge had an encoder with which to test that.

**Test.** The refusal is one of passthrough's tested reasons.
