# sec-18: Secrets showed in `ps` and in the log

**Found by** the independent review of f5c650e.

**Showed.** Any local user could read the feed's passphrase and the HLS secret. A password with punctuation was logged.

**Cause.** The packages put them in `$ARGS`, and the encoder passed the address on to ffmpeg's command line. An address that did not parse as a URL was logged whole.

**Mended.** The packages use variables. On Linux the program blanks any secret in its own command line as it starts. ffmpeg 5.1 reads no input option from a file, so an SRT address with a passphrase
goes to its standard input, as a playlist of one entry for its `hls` protocol, which passes bytes through untouched. An ffmpeg without that protocol gets the command line, with a warning. The log has only a host and port.

Any other address that is called goes the same way as a list for the `concat` demuxer, which can open RTSP and playlists too. The options that ffmpeg lists for its protocols and formats go in that list, and the rest stay outside.
That demuxer cannot be told a format, so with an unusual `-f` the address is read as bytes.

A line of the list cannot hold a line break, and there is no escape for one. At first `-headers` with several put everything back on the command line, with a warning. Now `User-Agent` and `Referer` go as options of their own,
and what still has several lines is refused. So are headers, cookies and RTMP's names with an unusual `-f`, which left them outside.

**Tests.** `TestOtherUsersCannotReadTheEncodersSecrets`, `TestAPasswordWithPunctuationIsNotLogged`, `TestOtherUsersCannotReadACamerasPassword`, `TestAHiddenSourceGetsItsPasswordAndOptions`, `TestHeadersOfSeveralLinesAreHiddenOrRefused`.

**Cost.** A source that needs two other headers must be fetched through a proxy that adds them. With a passphrase, SRT's rarer options must be in the address. With an unusual `-f`, a protocol takes no options. Of a master playlist, every variant is fetched, so name the one that is wanted.

**Later.** An address with its slashes left out was not blanked (`TestAnAddressWithoutSlashesIsHiddenToo`). With `-f mp4` a file on the web was read as bytes, and so could not be opened if its index was at its end.
Formats that need to seek now go in the list, which is a case of `TestAHiddenSourceGetsItsPasswordAndOptions`.

An independent model found that with an unusual `-f`, a `Referer` or `User-Agent` became an option that stayed on the command line, and that ffmpeg rejected. Those are now refused too.

Another found that `-headers:v` was taken for harmless, but not for a secret, so `ps` showed its value while ffmpeg rejected it again and again. A secret option for some streams only is now refused, and blanked.
So are the values of `-user_agent` and `-referer` blanked, in the encoder's own command line (`TestAnOptionsValueIsHiddenHoweverItIsNamed`).
