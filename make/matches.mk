.PHONY: test-two-matches
test-two-matches: build browser-tools ## Play two matches at once from one origin, and from one group, and count what they send (Linux; 4 minutes)
	@command -v nft >/dev/null || $(call install,nftables)
	go test -tags browser,season -count=1 -v -run ^TestTwoMatches ./internal/programs/web/e2e
