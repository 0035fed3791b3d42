# Joining up after a partition

**Decided.** A viewer goes back to parents that it lost. An idle one invites a stranger, and two more for each who accepts. A stranger accepts only if
the inviter beats its worst parent, so invitations double until shares are even, and then die out.

**Problem.** Every rule for choosing neighbours is local, and a mesh that is split heals each half separately. When the network comes
back, a few links are enough to carry manifests across, so nobody feels cut off any longer, and the halves stay apart for good. The
fault explorer showed it first (seed 62): nine slow viewers missed the base for a minute, beside a mesh with five times what they needed.

At 1,000 viewers, with a partition of 15 s:

| cut off | before | going back to lost parents | and inviting strangers |
| --- | --- | --- | --- |
| a quarter, all slow: viewers under 99% | 44 | 0 | 0 |
| the fastest tenth (`scenarios/extra/island.toml`): efficiency | 0.745 | 0.743 | 0.901 |

The fast island is the harder one. Its members have plenty, their shares look usual to each other, and a parent on the mainland looks
crowded and is the first to be dropped. Its supply read 10.9 Mbit/s while the rest had 2.1.

**Options.**

- *Drop the oldest parent, not the most crowded, for a while after a cut.* Tried: 0.745. Mainland parents never got to deliver anything,
  and so never counted.
- *Swap a parent at random now and then.* Not built. It costs handshakes always, and at 200,000 viewers the only random addresses are the
  tracker's, which come every quarter of an hour.
- **Invitations.** On `plenty`, where most slow viewers are idle, they took handshakes from 0.3% of upload to 0.4%.

**A wrong guess on the way.** Dials were charged to a budget when they were made, so a viewer spent it all on a dead network, and then
could not afford to come back. An unanswered dial now costs a fifth.
