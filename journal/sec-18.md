# sec-18: Secrets showed in `ps` and in the log

**Showed.** Any local user could read the feed's passphrase and the HLS secret. A password with punctuation was logged.

**Cause.** The packages put them in `$ARGS`, and the encoder passed the address on to ffmpeg's command line. An address that did not parse as a URL was logged whole.

**Mended.** The packages use variables. On Linux the program blanks any secret in its own command line as it starts. ffmpeg 5.1 reads no input option from a file, so an SRT address with a passphrase
goes to its standard input, as a playlist of one entry for its `hls` protocol, which passes bytes through untouched. An ffmpeg without that protocol gets the command line, with a warning. The log has only a host and port.

**Still open.** The password or stream key of any other source, such as an RTSP camera, is on ffmpeg's command line. RTSP is not a stream of bytes, so cannot go the same way.
The `concat` demuxer could hide it, but takes none of the options after `--`; it was not tried.

**Tests.** `TestOtherUsersCannotReadTheEncodersSecrets`, `TestAPasswordWithPunctuationIsNotLogged`; and, failing, `TestOtherUsersCannotReadACamerasPassword`.

**Cost.** With a passphrase, SRT's rarer options must be in the address.

**Later.** An address with its slashes left out was not blanked (`TestAnAddressWithoutSlashesIsHiddenToo`).
