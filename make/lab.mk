.PHONY: test-rates
test-seeds: test-rates

test-rates: ## Run each test of a failure rate on as many seeds as are on its record
	LAYERMESH_ALL_SEEDS=1 go test -count=1 -timeout 0 -v -run HowOften ./internal/core/... ./internal/lab/explore
