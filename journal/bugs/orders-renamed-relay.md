# orders-renamed-relay: a renamed channel kept a relay's dead address

**Found** by an independent test of the operator's tools. The link named the relay under the old channel's path, and no command could retire it.

**Cause.** The log has each address with its channel's path, and a command looks only for the present one.

**Fix.** The roster gives every address that it reads the channel's present path, and decisions go by the server's own address.

**Cost.** The relay's secrets change once, as for any change of address.

**Test:** `TestARenamedChannelsRelayHasItsNewAddressAndCanBeRetired`.
