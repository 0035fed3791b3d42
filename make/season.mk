.PHONY: test-season
test-season: build video-tools browser-tools player-tools ## Play two matches on one link, with a group, a failover, a relay, an embedded player and hls.js; timed data, commentaries and subtitles (Linux; 7 minutes)
	go test -tags browser,season -count=1 -timeout 20m -v -run ^TestSeason ./internal/programs/web/e2e
