# sec-16: One source stopped the seeding, the contacts or the referrals

**Found by** the independent review of f5c650e.

**Showed.** Subscribes from 400 addresses stopped a 16 Mbps origin's seeding. False newcomers left other viewers no contacts. 240,000 addresses put every newcomer out of turn for the origin.

**Cause.** Each address had its own debt, but the answers shared one uplink. A surge was counted over all sources. Addresses shared slots in the table of turns.

**Mended.** At the origin, greetings, refusals on the spot and manifests beyond a child's first share 15% of the upload, whoever asks (`serving.Ration`). A source that sends over ten newcomers a second has a surge of its own.
A turn binds only the address that drew it.

**Cost.** While that ration is used up, a new child waits up to 0.7 s for its first advert, gets no manifest older than itself from the origin, and may have a request go unanswered.

**Test.** `TestOneSourcesSubscribesCannotStopTheSeeding`, `TestOneSourceCannotStopTheTrackerGivingContacts`, `TestOneSourceCannotPutEveryNewcomerOutOfTurn`.
