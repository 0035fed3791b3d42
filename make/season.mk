.PHONY: test-season
test-season: build video-tools browser-tools player-tools ## Play two matches on one link, with a group, a failover, a relay, an embedded player and hls.js; and timed data (Linux; 4 minutes)
	go test -tags browser,season -count=1 -v -run ^TestSeason ./internal/programs/web/e2e
