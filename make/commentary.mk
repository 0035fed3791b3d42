.PHONY: test-commentary
test-commentary: build video-tools browser-tools npm-tools ## Tell commentaries apart by tone in Chromium, hls.js, watch and an export (Linux; 3 minutes)
	npm ci --prefix internal/programs/web/e2e/testdata/hlsjs --ignore-scripts --no-audit --no-fund
	go test -tags browser,season -count=1 -v -run ^TestCommentary ./internal/programs/web/e2e
