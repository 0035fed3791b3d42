# A package whose guide is its test

**Decided.** `make dist` uses nfpm for the Debian package, run by its version so that `go.mod` never sees it, and tar and zip for the archives. `make test-deb` takes the first
block of commands from [the guide](../docs/operators/operating.md) and runs it, word for word, on a clean Debian under systemd. The old guide had a user, a key and two units to
make by hand, and its units had never been run under systemd.

| question | chosen | rejected |
| --- | --- | --- |
| The tool | nfpm, and a script of 36 lines. Two builds of one commit on one machine had the same checksums. | GoReleaser, which was not tried: its recent releases need a newer Go than `go.mod` names, and it would repeat `make cross`. |
| Whose user | Only the origin is `layermesh`. The others get a user from systemd, and the encoder a copy of the token. | One for all, as before: ffmpeg, which parses what strangers send, could read the signing key. |
| An upgrade | It restarts nothing. | Debian's custom, which would change the protocol in the middle of a match. |
| A container's network | The host's. | Published ports, which can hide the addresses that [the gate](public-port.md) shares by. |
| What `doctor` believes | A running origin's own limits, and a real join through each tracker. | The shell's limits, which are not the service's, and a port that merely answers. |

## What failed

Three of the first four runs of `make test-deb` failed, on a busy machine.

- The machine's clock was stepped 14 s forward while the origin was being restarted. The new origin took the new time, and the viewer reported six skips.
  A running origin ignores such a step, but a restart does not, which is why `doctor` asks for a time server.
- A disk was deleted 0.1 s after a segment was saved on it, and before any viewer had that. The test was wrong to expect it, and now waits.
- The test restarted the encoder, and forgot to restart what was sending to it.
