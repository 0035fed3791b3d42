# base-312: the origin spent a backlog's time on repeats and upper layers

**Found by** tracing simulated failures.

**How it showed, and why.** A small origin repeated the oldest base until it was due, so each later one left too late to spread (seed 81001399). A larger one gave a third of its upload to upper layers meanwhile, and stopped offering a base 0.7 s before it was due (81000825, 81000700). Honest children were charged for first copies, so the repeats went to children who kept them.

**Fix.** While a segment that was held back is not yet due, upper blocks wait behind the bases. If the origin can feed all its children, a held base ranks by the time that it has left now. With over 0.4 s of first copies to send, those go first. A backlog's first copies are not charged as a claim. The cost is quality, for up to one delay after an outage.

**Test.** `TestNoUpperBlockTakesTheUploadFromTheBasesOfABacklog` and `TestASmallOriginSendsAllOfABacklogOnceBeforeItRepeatsTheOldest`.
