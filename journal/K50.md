# K50: a tab that does not share can send over a tenth of what it receives

**How it showed.** One run of `make bench-consent` gave 10.2% on a slow link. With a stream of 200 kbit/s it is 14%: 35 kbit/s.

**Cause.** Keepalives, handshakes and the asking for manifests cost the same however little video comes. The same costs come before a first picture, so one
who leaves within seconds may also be over [the promise](non-sharing-viewers.md) of 15% of what it played, plus 50 kbit/s.

**Tried.** Nothing. Fewer parents would cost less, and put the base at risk.

**Still open.** `TestATabThatDoesNotShareSendsUnderATenthOfAThinStream`.
