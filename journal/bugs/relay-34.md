# relay-34: the base on time left out viewers at relays

**Found by** a second look at the operator's figures, and then shown with real processes.

**How it showed.** Of six viewers with no UDP, two played at relays and four were queued there. `base_on_time_ratio`, on which the guide says to alert, was 1.

**Cause.** They say Hello to their relay, and not to the tracker that keeps the census. The relay passed on only how many there were.

**Mend.** A relay's `/healthz` has `reports` and `on_time`, from its children's last Hellos and its queue, and the origin adds them in, viewer for viewer. The same case gives 0.5, since the two relays count as viewers too.
Good news counts only from a child that takes the base, so it costs a stranger as much as watching.

**Tests.** `TestTheBaseOnTimeCountsViewersAtARelay`, `TestViewersAtRelaysWeighAsMuchAsThoseInTheMesh`.

**Limits.** A child reports every 10 s, and the origin asks every 5, so the news is up to 15 s old. One that has just moved to a relay is counted twice for up to 20 s. The ratio now rests on the listed relays' word too, and is still unknown whenever the census is.
