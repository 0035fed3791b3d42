MODEL_SEEDS ?= 100000

.PHONY: test-model
test-model: ## Put MODEL_SEEDS runs of random faults to the ledger (80 ms of one core each)
	go test -count=1 -timeout 0 -run ^TestModel ./internal/ledger -seeds $(MODEL_SEEDS)
