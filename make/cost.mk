.PHONY: bench-cost test-channels

bench-cost: build browser-tools ## Measure the CPU of a viewer, a relay, a tab and an arrival, against the program OTHER and its checkout OTHER_SOURCE if given (Linux, as root; 4 cores; 5 minutes for each)
	go test -C internal/programs/web/e2e -tags browser,relay -run '^$$' -bench 'Cost$$' -benchtime 30x -timeout 0 -other '$(abspath $(OTHER))' $(COST)
	go mod download # while there is still a network
	go test -tags netns -exec 'unshare --net' -count=1 -v -run ArrivalCost ./internal/lab/e2e -old '$(abspath $(OTHER_SOURCE))' -rush 20s

test-channels: build browser-tools ## Hold the native data channels to Chromium's and Firefox's, and run them as on systems other than Linux (Linux; 1 minute)
	@command -v firefox-esr >/dev/null || $(call install,firefox-esr)
	go test -C internal/programs/web/e2e -tags browser -count=1 -run ABrowserEchoes
	go test -C internal/programs/web/e2e -tags browser -count=1 -run ABrowserEchoes -firefox firefox-esr
	go test -tags plainudp -count=1 -skip ANeighbour ./internal/network/udp ./internal/network/rtc
