# feed-316: an interstitial's address gave televisions the encoder's token

**Found by** an independent test of clients.

**How it showed.** A relay listed `advert.m3u8?token=SECRET`, which also led nowhere.

**Cause.** Only secrets that came by `EXT-X-DEFINE` were removed.

**Mend.** An address that is relative, or shares a value with the playlist's query, is left out with a warning. To resolve it would publish the feed's path, which can be a secret too, so such an advert still does not play.

**Test.** `TestAnInterstitialKeepsOnlyAnAddressThatIsPublic`.
