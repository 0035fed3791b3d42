# group-29: an encoder went round a group for ever, because one member was slow

It showed in a rerun of the script for [group-23](group-23.md), which passed while the viewer played nothing. After a silence, each member refuses the first request, in case it was held up.
An encoder that follows the guide then tries the next member. With one member's download at a third of the stream, each round took 5 s, which the other two took for another silence.

**Fix.** A member believes the request that follows such a refusal. It also sends an encoder on when two segments in a row take longer to arrive than they last, at most once in 30 s.
A request that is held up just after a refusal is now believed, and its age is too low.

**Test.** `TestAnEncoderThatComesBackByWayOfAHungMemberIsBelieved` and `TestAnEncoderIsSentOnFromAMemberThatSegmentsReachTooSlowly`.
