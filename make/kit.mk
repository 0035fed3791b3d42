.PHONY: test-kit
test-kit: ## Check that gomobile can bind package kit, and that it builds for phones, from another module
	scripts/check-kit
