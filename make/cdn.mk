.PHONY: test-cdn

test-cdn: build video-tools browser-tools ## Put nginx in front of a group, with 60 viewers and browsers that have no UDP, then stop it, corrupt it, kill the leader and cap it (Linux, as root; 8 cores; 12 minutes)
	@{ command -v nginx && command -v firefox && command -v nft; } >/dev/null || $(call install,nginx-light firefox-esr nftables)
	go mod download # while there is still a network
	go test -tags failover -exec 'unshare --net' -count=1 -timeout 0 -v -run CDN ./internal/lab/e2e $(FAILOVER)
