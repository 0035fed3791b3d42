# Losses in the baseline

`scripts/compare --save baseline` saves a loss only if it is named here, in the words that the refusal prints. Say what it buys, or what shows that it is luck.
[The rules](promises-beside-the-baseline.md) say what counts.

## Release 0.6

- `origin-line/takers`: switches from 4.696 to 7.707. Viewers now climb back when the line does, which took efficiency from 0.316 to 0.414. See [the bug](bugs/mesh-sole-source.md).

### With the new admission

Over all 2,588 runs, those that fail fell from 535 to 498, and the base that is lost after a first picture from 1.34% to 0.85%. This is what that cost.

A newcomer [starts only when it can go on](a-place-before-a-picture.md#results-and-costs), so its first picture is later. A wait beyond 10 s counts as missed, and an overfull mesh carries fewer viewers.

- `crowd/falling-behind`: efficiency from 0.6615 to 0.6278.
- `crowd/falling-behind`: picture_s from 15.33 to 18.52.
- `mixed/1000100`: picture_s from 10.79 to 12.32.
- `mixed/1001470`: picture_s from 19.86 to 23.61.
- `narrow-download/under-350-kbps`: picture_s from 4.396 to 5.061.
- `nats/fast-but-strict`: missed_% from 47.29 to 50.17.
- `nats/fast-but-strict`: efficiency from 0.3965 to 0.3749.
- `nats/fast-but-strict`: quality from 0.3965 to 0.3749.
- `nats/fast-but-strict`: picture_s from 36.53 to 45.03.
- `restart/tight`: picture_s from 6.448 to 6.783.
- `rush/all-at-once`: missed_% from 1.698 to 3.31.
- `rush/all-at-once`: picture_s from 10.02 to 10.9.
- `short-delay`: picture_s from 4.822 to 5.422.
- `short-delay/parents-lost`: picture_s from 4.005 to 5.308.
- `short-delay/two-seconds-tight`: picture_s from 9.024 to 10.39.
- `tight-mesh`: picture_s from 16.74 to 19.26.
- `tight-mesh/thin-stream`: picture_s from 13.02 to 31.67.
- `all`: missed_% from 0.6531 to 0.6703.
- `all`: picture_s from 6.875 to 7.097.

A watcher in a mesh that has become too poor now skips twice before it is queued. A skip counts as missed, and time in the queue does not. In all, less is lost: 5.7% for 6.9 in `exodus`, and 9.3% for 10.5 in `mixed/1175`.

- `exodus`: missed_% from 0.02401 to 0.7204.
- `exodus/all-alike`: missed_% from 0 to 1.187.
- `exodus/fast-tenth-of-less`: missed_% from 0.01666 to 1.436.
- `mixed/1175`: missed_% from 0.7078 to 2.844.

A base that a browser would show only in part [is now a skip](bugs/half-segment.md). These two began to fail with that change, and are marked.

- `restart/three-seconds`: failed from 0 to 0.08696.
- `short-delay/two-seconds`: failed from 0 to 0.05556.

**These were not traced, and buy nothing that is known.** Some may be luck, since about 1,000 figures are compared. The two that now fail are marked.

- `cdn/half-the-base`: efficiency from 0.5039 to 0.4815.
- `mixed`: switches from 6.357 to 6.637.
- `mixed/1000831`: lost_% from 2.316 to 4.131.
- `mixed/1000831`: switches from 0.7918 to 1.002.
- `mixed/1175`: switches from 1.545 to 3.987.
- `mixed/292`: switches from 2.611 to 5.006.
- `mixed/6200032`: switches from 6.388 to 9.047.
- `narrow-download/ample-origin`: backlog_% from 0.947 to 3.125.
- `restart/tight`: failed from 0 to 0.05556.
- `restart/twice`: switches from 16.24 to 17.84.
- `rush/unmeasured-few`: failed from 0 to 0.08333.
