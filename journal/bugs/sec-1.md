# sec-1: A stranger on the feed's port was broadcast

**Found by** the independent review of f5c650e.

**Showed.** The README's command for OBS signed anyone's video (K37). In the Compose example ffmpeg could read the signing key (K38).

**Cause.** A passphrase was optional, and the encoder shared the origin's volume for the sake of one token.

**Mended.** An input that listens beyond loopback is refused unless it is SRT with an enforced passphrase, or has `--allow-any-sender` (`feed/address.go`). That covers the ways of asking ffmpeg itself to listen, and UDP and RTP.
ffmpeg binds `udp://127.0.0.1` to every address, and is now told not to. In Compose, a service that runs once copies the token to the encoder's own volume; that file has not been run since, for want of Docker.

**Tests.** `TestAListenerBeyondThisMachineNeedsASecretOrTheOperatorsWord`, `TestOnlyASenderWithThePassphraseIsHeard`, `TestTheEncoderWillNotListenToEveryone`, `TestTheComposeExampleKeepsTheKeyFromTheEncoder`.

**Cost.** Commands that listened to everyone stop, and say what to add.

**Later.** `async:udp:0.0.0.0:9000` and `tls:0.0.0.0:9000?listen=1` still listened to everyone. They are refused, with `sctp:`, `sap:`, a listener within `concat:`, and an SDP file by another name or on the web.
`-- -i udp://0.0.0.0:9000`, and the same address as a filter's `movie=`, did too, as `ss` showed. Both are refused, and are cases of the first test.
So are a filter with a name (`movie@in=`), one with quotes within its address, and one that listens by `format_opts`, each of which passed at first.

**An allow-list.** That list of ffmpeg's ways had been got round three times, and is gone. Without `--allow-any-sender` an input must be a file, a device, a plain pattern or an address of a known scheme, and each option must be a known one
(`feed/allowed.go`). ffmpeg is also told which protocols it may use, so nothing that the input names or answers can open a UDP port. RTSP is asked for on its own connection: on its UDP ports, a stranger's video was taken for the camera's.
The tests are `TestOnlyWhatIsKnownNotToListenIsAllowed`, `TestADescriptionOfPortsUnderAnotherNameOpensNone` and `TestACameraIsAskedToSendOnItsConnection`. A harmless option that is not on the list needs the flag too.
`-f:0 lavfi`, which ffmpeg takes for `-f`, let any graph of filters through, and is a case of the first of those.
