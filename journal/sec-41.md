# sec-41: Thousands of networks can fill a tracker

**Showed.** Among 4,000 sources that vouch for each other, a stranded viewer met 0.1 real viewers of 30 in each Introduction.

**Cause.** A source is all that a tracker can count. [The older entry](sybil-contacts.md) has more.

**Tried.** Nothing. Tickets make an address cost something.

**Test.** `TestThousandsOfNetworksThatVouchForEachOtherCannotHideTheAudience`, which fails.
