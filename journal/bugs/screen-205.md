# screen-205: a download that broke off twice stopped the page

**Found by** an independent test of the clients.

**How it showed.** It said "The player has stopped", though its host was well again.

**Cause.** A second bad copy was taken for the host's own file.

**Mend.** That holds only if the answer had a length, and was not a web page.

**Test.** `TestADownloadThatIsCutShortOrIsAPortalsPageIsAskedForAgain`.
