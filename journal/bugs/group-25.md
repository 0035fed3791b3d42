# group-25: a hung disk stopped every TLS handshake

Reading the code found it. The certificate's files were read again under a lock that each handshake takes.

**Fix.** They are read on a goroutine of their own, which is waited for for 50 ms.

**Test.** `TestADiskThatHangsHoldsUpNoHandshake`.
