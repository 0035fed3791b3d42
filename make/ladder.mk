.PHONY: test-ladder

test-ladder: ## Have a ladder follow real viewers: one alone, some with a CDN, and some among liars (Linux, as root; 3 minutes)
	@command -v nft >/dev/null || $(call install,nftables iproute2)
	go mod download # while there is still a network
	go test -C internal/lab/e2e -tags netns -exec 'unshare --net' -count=1 -v -run TheLadderOfRealViewers
