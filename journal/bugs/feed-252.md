# feed-252: UDP mixed in other groups and other senders, and `localaddr` lost timed data

**Found by** an independent test of the feed.

**Cause.** A multicast socket is bound to its port on every address, and the encoder read whatever came. With `localaddr`, `sources` or `block`, it left the socket to ffmpeg.

**Fix.** It checks each datagram's destination, takes one sender at a time, and handles those settings itself.

**Test.** `TestAGroupIsHeardAloneOnAPortThatOthersShare`, `TestASecondSenderOnUDPWaitsForTheFirstToStop`.

The first fix threw away a new sender's first half second, and so its key frame. An independent test found that, and those datagrams are now kept.
