.PHONY: test-future
test-future: build browser-tools ## Upgrade a group, a tracker and a relay in turn to a made-up next version, under viewers of both (Linux; 3 minutes)
	go test -tags future -count=1 -v -run UpgradedInTurn ./internal/lab/e2e
	go test -tags browser,future -count=1 -v -run TodaysPage ./internal/programs/web/e2e

.PHONY: test-upgrades
test-upgrades: ## Upgrade groups of releases 0.4 and 0.5, built from the history, in random orders (Linux; 8 minutes)
	go test -tags future -count=1 -v -timeout 30m -parallel 4 -run 'InAnyOrder|BringsBackTheServers|Release0[45]' ./internal/lab/e2e
