# new-26: a flood of the admin port kept a new encoder out

**Found by** a review of the documents. **Cause.** It was turned away with the strangers, before it could show its token. Remembering encoders' addresses does not help one that is new.

**Mend.** A connection that is beyond the strangers' share waits, at no cost in upload, for its first bytes. It is let in if those have the token or, in a TLS hello, a hash of it. The members' port does the same.

**Cost.** Up to 256 more descriptors. One who overhears the hash can flood as before, and a third party's encoder must send it to gain by it over TLS.

**Test.** `TestANewEncoderGetsThroughAFloodFromManySources`.
