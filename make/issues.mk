.PHONY: known-issues
known-issues: ## Make docs/known-issues.md from the comments that record each open bug
	go test ./internal/lab/tidy -run KnownIssues -rewrite
