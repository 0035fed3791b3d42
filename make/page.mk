.PHONY: lint-js lint-tools
lint-tools: .lint/node_modules/.package-lock.json

lint-js: lint-tools ## Check all JavaScript with ESLint, and its types with tsc
	.lint/node_modules/.bin/eslint --config .lint/eslint.config.js --max-warnings 0 .
	for project in .lint/tsconfig*.json; do .lint/node_modules/.bin/tsc --project $$project || exit 1; done

.lint/node_modules/.package-lock.json: .lint/package-lock.json | npm-tools
	npm ci --prefix .lint --ignore-scripts --no-audit --no-fund

.PHONY: test-firefox
test-firefox: build video-tools browser-tools player-tools ## Check in Firefox how the page starts, visits a tracker and changes quality (Linux; 3 minutes)
	@command -v firefox-esr >/dev/null || $(call install,firefox-esr)
	go test -tags browser -count=1 -v -run '^TestPrelude|^TestGroupsPlayWhole|^TestVisit|^TestTheLoaderCarriesFromOne' -parallel 2 ./internal/programs/web/e2e -firefox firefox-esr
