.PHONY: stalls
stalls: player ## Stop an origin and its crowd for seconds at a time, in a rush (Linux, as root; 6 cores; 5 minutes)
	@{ command -v nft && command -v tc; } >/dev/null || $(call install,nftables iproute2)
	go mod download # while there is still a network
	go test -tags netns -exec 'unshare --net' -count=1 -v -run AfterAStall ./internal/lab/e2e -line 10 -offered 900
