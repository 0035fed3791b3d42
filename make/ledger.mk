MODEL_SEEDS ?= 100000

.PHONY: test-model
test-model: ## Put MODEL_SEEDS runs of random faults to the ledger (80 ms of one core each)
	go test -count=1 -timeout 0 -run ^TestModel ./internal/ledger -seeds $(MODEL_SEEDS)

.PHONY: test-failover
test-failover: build video-tools browser-tools ## Fail a real group in seven ways, ten times each, under 60 viewers and a Chromium (Linux, as root; 8 cores; 25 minutes)
	go mod download # while there is still a network
	go test -tags failover -exec 'unshare --net' -count=1 -timeout 0 -v -run 'TheLeader|TheMainEncoder|AllThree' ./internal/lab/e2e $(FAILOVER)
