# build and demo need only Go, which fetches and pins the rest (see go.mod).
# The tests also need system packages, and install any that are missing.

FUZZTIME ?= 20s
SEEDS ?= $(shell seq 100)
PLATFORMS := linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 windows/amd64
COMMIT := $(shell git describe --always --dirty --exclude '*' 2>/dev/null || echo unknown)
BUILD := go build -trimpath -ldflags '-X layermesh/internal/programs/version.commit=$(COMMIT)'

SUDO := $(shell test "$$(id -u)" = 0 || echo sudo)
install = { command -v apt-get >/dev/null || { echo "install these, or their equivalents: $(1)"; exit 1; }; \
	$(SUDO) apt-get update -qq && $(SUDO) env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends $(1); }

.PHONY: build install player video-tools race-tools demo test test-seeds test-browser bench-browser bench-video soak browser-tools test-netns kick-off floods compare audit lint fuzz bench cross dist test-deb clean help

.DEFAULT_GOAL := build
include $(wildcard make/*.mk)

build: player ## Build bin/layermesh, with the player page in it
	CGO_ENABLED=0 $(BUILD) -o bin/ ./cmd/layermesh

PREFIX ?= $(if $(SUDO),$(HOME)/.local,/usr/local)
install: build ## Put the program in PREFIX/bin: /usr/local for root, and otherwise ~/.local
	install -d '$(DESTDIR)$(PREFIX)/bin'
	install -m 755 bin/layermesh '$(DESTDIR)$(PREFIX)/bin/'
	@case ":$$PATH:" in *':$(PREFIX)/bin:'*) ;; *) echo 'Add $(PREFIX)/bin to your PATH, to run layermesh by its name.' ;; esac

player:
	go generate ./internal/programs/web

.PHONY: npm-package npm-tools test-embed
NPM_OUT ?= bin/npm
npm-package: player npm-tools ## Pack the <layermesh-player> element and the loader for npm, into NPM_OUT
	rm -rf bin/npm-package && mkdir -p bin/npm-package $(NPM_OUT) && rm -f $(NPM_OUT)/layermesh-player-*.tgz
	go run ./cmd/layermesh player bin/npm-package/page && rm bin/npm-package/page/built/layermesh-*-*.js
	mv bin/npm-package/page/built/* bin/npm-package && rm -r bin/npm-package/page
	cp internal/programs/web/player/package.json internal/programs/web/player/*.d.ts LICENSE bin/npm-package
	sed -E 's/\[([^]]*)\]\([^)]*\)/\1/g' docs/developers/embedding.md docs/developers/loader.md >bin/npm-package/README.md # its links lead nowhere from there
	cd bin/npm-package && npm pkg set version=$$(go run ../../cmd/layermesh version | cut -d' ' -f2) && npm pack --silent --pack-destination $(abspath $(NPM_OUT))
	rm -r bin/npm-package

npm-tools:
	@command -v npm >/dev/null || $(call install,npm)

video-tools:
	@command -v ffmpeg >/dev/null || $(call install,ffmpeg)

# The race detector needs a C compiler.
race-tools:
	@command -v cc >/dev/null || $(call install,gcc libc6-dev)

demo: build ## Run an origin and a small audience, and print the link to watch
	bin/layermesh demo

test: build video-tools race-tools browser-tools player-tools lint-tools ## Lint, and run the tests, the simulations and real browsers; see SUITE=-h (Linux; 25 minutes on 32 cores)
	go run ./internal/lab/suite -lint $(SUITE)

test-seeds: ## Run the core's tests on each of SEEDS, by default 1 to 100
	@failed=; for seed in $(SEEDS); do \
		out=$$(LAYERMESH_SEED=$$seed go test -count=1 ./internal/core/... 2>&1) && echo "seed $$seed: ok" || \
		{ echo "seed $$seed:"; echo "$$out" | grep -v '^ok\|^?'; failed="$$failed $$seed"; }; \
	done; test -z "$$failed" || { echo "failed on seeds$$failed"; exit 1; }

test-browser: build video-tools browser-tools player-tools ## Put real video through Chromium and ffmpeg (Linux)
	go run ./internal/lab/suite -packages ./internal/programs/web/e2e $(SUITE)

.PHONY: test-relay bench-relay
test-relay: build video-tools browser-tools player-tools ## Block UDP, kill relays, and play HLS through nginx (Linux; 20 minutes)
	@{ command -v nginx && command -v Xvfb && command -v xdotool; } >/dev/null || $(call install,nginx-light xvfb xdotool)
	go test -tags browser,relay -count=1 -timeout 30m -v -run ^TestRelay ./internal/network/objectserver ./internal/programs/relay ./internal/video/hls ./internal/programs/web/e2e

bench-relay: build video-tools browser-tools ## Measure a relay's Mbps and viewers for each core (Linux; 8 cores; 8 minutes)
	go test -tags browser,relay -run '^$$' -bench Relay -benchtime 1x -timeout 30m ./internal/programs/web/e2e

.PHONY: test-tickets
test-tickets: build video-tools browser-tools npm-tools ## Put the example paywall in front of Chromium, a relay and ffmpeg (Linux; 2 minutes)
	npm install --prefix examples/paywall --no-package-lock --ignore-scripts --no-audit --no-fund
	GOOS=js GOARCH=wasm go test -count=1 -exec "$$(go env GOROOT)/lib/wasm/go_js_wasm_exec" ./internal/network/ticket
	go test -tags browser,tickets -count=1 -v -run Ticket ./internal/programs/web/e2e

test-embed: build npm-package browser-tools ## Play the npm package in a fresh Vite project, under a strict policy, with axe-core (Linux; 1 minute)
	rm -rf bin/embed && cd bin && npm create --yes vite@9 embed -- --template vanilla-ts --no-interactive
	cp -r internal/programs/web/e2e/testdata/site/. bin/embed
	cd bin/embed && npm install --ignore-scripts --no-audit --no-fund $(abspath $(NPM_OUT))/layermesh-player-*.tgz axe-core@4 && npm run build
	cd bin/embed && node -e 'import("layermesh-player"); import("layermesh-player/loader")' # as a server that renders the site would
	go test -tags browser,embed -count=1 -v -run ^TestEmbedded ./internal/programs/web/e2e

bench-browser: build browser-tools ## Measure a browser's first picture, its CPU and its cost to the origin
	go test -tags browser -run '^$$' -bench 'Join|Tab|FirstPicture' -benchtime 11x -timeout 30m ./internal/programs/web/e2e

.PHONY: bench-consent
bench-consent: build browser-tools ## Have the kernel count what a tab sends without consent (Linux, as root; 7 minutes)
	go test -tags browser -run '^$$' -bench Upload -benchtime 1x ./internal/programs/web/e2e

bench-video: build video-tools browser-tools ## Measure the encoder's speed, the delay, a following ladder, and switching in three browsers (Linux; 40 minutes)
	@{ command -v Xvfb && command -v parec && command -v firefox-esr && command -v WebKitWebDriver; } >/dev/null || $(call install,xvfb pulseaudio pulseaudio-utils \
		firefox-esr webkit2gtk-driver dbus-x11 gstreamer1.0-gl gstreamer1.0-libav gstreamer1.0-plugins-good gstreamer1.0-plugins-bad)
	taskset -c 0-3 go test -run '^$$' -bench Live -benchtime 3x ./internal/video/encode
	go test -tags browser -run '^$$' -bench CameraToScreen -benchtime 20x ./internal/programs/web/e2e
	go test -tags browser -run '^$$' -bench Headphones -benchtime 1x ./internal/programs/web/e2e
	go test -tags browser -run '^$$' -bench Following -benchtime 1x -timeout 0 ./internal/programs/web/e2e
	go test -tags browser -run '^$$' -bench Switching -benchtime 1x -timeout 0 ./internal/programs/web/e2e

soak: build video-tools browser-tools ## Check that nothing grows in 105 minutes, and draw it in runs/soak (Linux; 4 cores)
	go test -tags browser -run '^$$' -bench Soak -benchtime 1x -timeout 0 ./internal/programs/web/e2e

browser-tools:
	@{ command -v chromium && command -v ip && command -v nft; } >/dev/null || $(call install,chromium iproute2 nftables)

test-netns: ## Run viewers behind shaped uplinks and NATs (Linux, as root; 4 minutes)
	@{ command -v nft && command -v tc; } >/dev/null || $(call install,nftables iproute2)
	go mod download # while there is still a network
	go test -tags netns -exec 'unshare --net' -count=1 -v -run BehindNATs ./internal/lab/e2e

kick-off: ## Bring 1,100 browsers a second to a real origin, then 3,333 through four trackers (Linux, as root; 8 cores, then 24)
	@{ command -v nft && command -v ip; } >/dev/null || $(call install,nftables iproute2)
	go mod download # while there is still a network
	go test -tags netns -exec 'unshare --net' -count=1 -v -run KickOff ./internal/lab/e2e $(KICKOFF)

.PHONY: rush
rush: player ## Bring 3,333 and then 10,000 browsers a second to one origin on a 60 Mbps line (Linux, as root; 24 cores; 4 minutes)
	@{ command -v nft && command -v tc && command -v chromium && command -v firefox-esr; } >/dev/null || $(call install,nftables iproute2 chromium firefox-esr)
	go mod download # while there is still a network
	go test -tags netns -exec 'unshare --net' -count=1 -v -run ARush ./internal/lab/e2e -browsers chromium,firefox-esr
	go test -tags netns -exec 'unshare --net' -count=1 -v -run ARush ./internal/lab/e2e -browsers chromium,firefox-esr -offered 10000 -admitted 3000

floods: player ## Flood a real origin in thirteen ways, from one address and from 100 (Linux, as root; 8 cores; 10 minutes)
	@{ command -v nft && command -v ip; } >/dev/null || $(call install,nftables iproute2)
	go mod download # while there is still a network
	go test -tags netns -exec 'unshare --net' -count=1 -v -run HeavyFloods ./internal/lab/e2e -rsa -sources 1
	go test -tags netns -exec 'unshare --net' -count=1 -v -run HeavyFloods ./internal/lab/e2e -rsa -sources 100

compare: build video-tools browser-tools ## Race p2p-media-loader for CDN bytes, in real browsers (Linux, as root, 32 cores; 30 minutes)
	@command -v npm >/dev/null || $(call install,npm)
	npm ci --prefix internal/lab/e2e/testdata/compare --ignore-scripts --no-audit --no-fund
	go mod download # while there is still a network
	go test -C internal/lab/e2e -tags netns -exec 'nice -n -10 unshare --net' -timeout 0 -run P2PMediaLoader $(COMPARE)

audit: player video-tools browser-tools player-tools ## Hold real processes to the promises while they fail, in all plans or PLANS (Linux, as root; about 10 minutes on 32 cores)
	CGO_ENABLED=0 $(BUILD) -o bin/audit/ ./cmd/layermesh ./internal/lab/audit/... ./internal/lab/e2e/stranger
	rm -rf bin/audit/run
	bin/audit/audit bin/audit/layermesh bin/audit/run $(PLANS)

lint: lint-js ## Check formatting, go.mod, go vet and staticcheck, and the JavaScript
	@unformatted=$$("$$(go env GOROOT)/bin/gofmt" -l $$(go list -f '{{.Dir}}' ./...) | sort -u); \
	test -z "$$unformatted" || { echo "run gofmt -w on:" $$unformatted; exit 1; }
	go mod tidy -diff
	go vet ./...
	GOOS=linux go vet -tags netns ./internal/lab/e2e
	GOOS=linux go vet -tags failover,future ./internal/lab/e2e
	GOOS=linux go vet -tags browser,tickets,relay,embed,season ./internal/programs/web/e2e ./internal/programs/relay ./internal/video/hls
	GOOS=js GOARCH=wasm go vet ./internal/programs/web/wasm
	GOOS=js GOARCH=wasm go vet -tags loader ./internal/programs/web/wasm
	go tool staticcheck ./...
	go tool staticcheck -tags browser,tickets,relay,embed,season,netns,failover,future,whole,twins ./...

fuzz: ## Run each fuzzer for FUZZTIME
	@go test -list '^Fuzz' ./... | awk '/^Fuzz/ { f[n++] = $$1 } /^ok/ { while (n) print $$2, f[--n] }' | \
	while read -r package fuzzer; do \
		echo "$$package $$fuzzer"; \
		go test -run '^$$' -fuzz "^$$fuzzer\$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 5x "$$package" || exit 1; \
	done

bench: video-tools ## Run the benchmarks
	go test -run '^$$' -bench . -benchmem ./...

cross: player ## Build for each of PLATFORMS, into bin/OS-ARCH/
	@for platform in $(PLATFORMS); do \
		os=$${platform%/*} arch=$${platform#*/}; echo "bin/$$os-$$arch/"; \
		CGO_ENABLED=0 GOOS=$$os GOARCH=$$arch $(BUILD) -o "bin/$$os-$$arch/" ./cmd/layermesh || exit 1; \
	done

dist: cross npm-package ## Pack archives, Debian packages, the npm tarball and their checksums into bin/dist/ (Linux)
	@command -v zip >/dev/null || $(call install,zip)
	rm -rf bin/dist && mkdir bin/dist && cp $(NPM_OUT)/layermesh-player-*.tgz bin/dist
	packaging/dist $(PLATFORMS)

test-deb: dist video-tools ## Follow the operating guide on clean Debian servers, under systemd (Linux, as root; 10 minutes)
	@{ command -v debootstrap && command -v systemd-nspawn && command -v pebble && command -v nft && command -v ip; } >/dev/null || \
		$(call install,debootstrap systemd-container pebble nftables iproute2 openssl curl)
	packaging/test-deb

clean: ## Remove what was built
	rm -rf bin

help: ## List these targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "%-14s %s\n", $$1, $$2 }' $(MAKEFILE_LIST)
