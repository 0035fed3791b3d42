.PHONY: test-delay

test-delay: build video-tools browser-tools ## Stage a scenario with 60 real viewers and 4 tabs behind shaped, distant links, against its simulation; see STAGE=-h (Linux, as root; 24 cores; 8 minutes)
	@{ command -v nft && command -v tc; } >/dev/null || $(call install,nftables iproute2)
	go mod download # while there is still a network
	go test -C internal/lab/e2e -tags netns -exec 'nice -n -10 unshare --net' -count=1 -timeout 0 -v -run AStagedAudience $(STAGE)
