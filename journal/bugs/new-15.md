# new-15: other users could fetch the encoder's input

**Found by** a review of the documents. **Cause.** The loopback port that lends a film to ffmpeg answered anyone, and its address is in ffmpeg's arguments.

**First fix.** On Linux, the encoder asked the kernel whose socket each caller was. Other systems stayed open. A secret in the address would be in the arguments too, and one in `http_proxy` would also catch a manifest's other hosts.

**Fix.** The port has a password, which ffmpeg reads on its standard input, in a list for its `concatf` protocol. The code is the same on every system, and has been run only on Linux, with ffmpeg 5.1 and 9.

**Test.** `TestAnotherUserCannotFetchWhatIsLentToFFmpeg`.
