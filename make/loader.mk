.PHONY: player-tools
PLAYERS := internal/programs/web/e2e/testdata/players

player-tools: $(PLAYERS)/node_modules/.package-lock.json
	@command -v nginx >/dev/null || $(call install,nginx-light)

$(PLAYERS)/node_modules/.package-lock.json: $(PLAYERS)/package-lock.json | npm-tools
	npm ci --prefix $(PLAYERS) --ignore-scripts --no-audit --no-fund

.PHONY: example-loader
example-loader: build video-tools npm-tools ## Share a stream in hls.js, Shaka and video.js, on this computer
	npm ci --prefix examples/loader --ignore-scripts --no-audit --no-fund
	node examples/loader/run.mjs bin/layermesh

.PHONY: test-twins
test-twins: build video-tools browser-tools player-tools ## Race each player against a twin with no loader, through faults drawn from LAYERMESH_SEED (Linux; 4 idle cores; 3 minutes)
	go test -tags browser,twins -count=1 -v -run NoWorseThanATwin ./internal/programs/web/e2e

.PHONY: bench-loader
bench-loader: build video-tools browser-tools player-tools ## Measure the three players' start, stalls and choice of quality, with and without the loader (Linux; 10 minutes)
	go test -tags browser -run '^$$' -bench LoaderStart -benchtime 11x ./internal/programs/web/e2e
	go test -tags browser -run '^$$' -bench 'LoaderQuality|LoaderMishap' -benchtime 1x ./internal/programs/web/e2e
