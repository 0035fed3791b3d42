.PHONY: test-deep

test-deep: ## Simulate a deep mesh that stays overloaded, and check that it evicts nobody (1 minute on 3 cores)
	go test -count=1 -run DeepMesh ./internal/lab/sim -deep
