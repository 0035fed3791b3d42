# ops-30: a renewal whose chain was cut short replaced a good certificate

**Found by** a model's independent test of the packages, relays and page.

**How it showed.** A renewal wrote `tls_key`, and all but the last 100 bytes of `tls_cert`, as on a full disk. The origin served the new certificate without its issuer's, and logged nothing. Clients could not verify it.

**Cause.** Package tls passes over a block that has no end.

**Mend.** Such a file is unusable like any other: the old certificate stays, and the log says why. **Test.** `TestARenewedCertificateIsServedOnceItIsWhole`.

**Limits.** A server that starts on such a file has no other, so it serves that one, and warns. A file that is cut just between two blocks looks whole.
