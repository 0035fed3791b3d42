.PHONY: test-office
test-office: build video-tools browser-tools ## Run copies of watch and of Chromium behind one NAT, and count what crosses its line (Linux, as root; 4 cores; 7 minutes)
	@{ command -v nft && command -v tc; } >/dev/null || $(call install,nftables iproute2)
	go mod download # while there is still a network
	go test -C internal/lab/e2e -tags netns -exec 'unshare --net' -count=1 -v -run AnOfficeBehindOneNAT $(OFFICE)
	go test -C internal/lab/e2e -tags netns -exec 'unshare --net' -count=1 -v -run AnOfficeWithTooFew
