# new-15: other users could fetch the encoder's input (open but on Linux)

**Found by** a review of the documents. **Cause.** The loopback port that lends a film to ffmpeg answered anyone, and its address is in ffmpeg's arguments.

**Mend.** On Linux, the encoder asks the kernel whose socket each caller is. A kernel without `sock_diag` cannot say, and then nothing is lent. A secret in the address would be in the arguments too. One in `http_proxy` would also catch a manifest's other hosts.

**Open.** macOS and Windows each need a call of their own. Neither was written, since neither could be run. **Test.** `TestAnotherUserCannotFetchWhatIsLentToFFmpeg`.
