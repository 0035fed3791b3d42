# Where the time goes at 200,000

## The question

Only release 0.1 has carried 200,000 viewers on real sockets and clocks, and that was on the plain wire. One machine of 32 cores carries about a twentieth of that in real time.
So it cannot say whether today's mesh holds its promises at full size on WebRTC's wire, through halftime, or where a segment's 8 s go when the mesh is that deep.
Nor can it say whether the mesh holds while whole machines and the leading origin are destroyed.

The plan is to rehearse on a few machines, to learn how many viewers each can carry, and then to run `rtc-cup-final` on the fewest that can, with `--short-payloads`.
