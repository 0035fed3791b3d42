# The checks of what operators are given besides the program. HELM may name any Helm 4. Otherwise conda-forge's is installed, once.
HELM_DIR ?= $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/layermesh/helm
HELM ?= $(or $(shell command -v helm),$(HELM_DIR)/bin/helm)

$(HELM_DIR)/bin/helm:
	@command -v micromamba >/dev/null || { echo "install Helm 4, or micromamba to get it from conda-forge"; exit 1; }
	micromamba create -y -q -p $(HELM_DIR) --override-channels -c conda-forge 'kubernetes-helm>=4'

.PHONY: lint-alerts lint-chart test-chart test-packages test-plan
test: lint-alerts

lint-alerts: ## Check and test the rules for Prometheus
	@command -v promtool >/dev/null || $(call install,prometheus)
	promtool check config --syntax-only packaging/monitoring/prometheus.yml
	promtool check rules packaging/monitoring/alerts.yml
	promtool test rules packaging/monitoring/alerts_test.yml

lint-chart: $(HELM) ## Check the Helm chart
	$(HELM) lint --quiet --strict packaging/helm/layermesh -f packaging/helm/example.yaml
	$(HELM) lint --quiet --strict packaging/helm/layermesh -f packaging/helm/example.yaml -f packaging/trial/testdata/everything.yaml

test-chart: build video-tools lint-alerts lint-chart ## Run the chart's pods as processes, and kill them under a real Prometheus (Linux, as root; 8 minutes)
	@for tool in prometheus pebble turnserver conntrack nft ip setcap sysctl openssl; do command -v $$tool >/dev/null || \
		$(call install,prometheus pebble coturn conntrack nftables iproute2 libcap2-bin procps openssl); done
	PATH="$(dir $(HELM)):$$PATH" go test -C packaging/trial -tags chart -exec 'unshare --net --mount --pid --fork --kill-child --mount-proc' -count=1 -timeout 30m -v

test-packages: dist browser-tools ## Run the demo from each package of `make dist`, and from `make install` in a fresh clone (Linux, as root; 5 minutes)
	@{ command -v curl && command -v unzip && command -v qemu-aarch64-static; } >/dev/null || $(call install,curl unzip qemu-user-static)
	packaging/test-packages

PLAN_VIEWERS ?= 3000
test-plan: ## Hold `layermesh plan` to simulations of whole audiences of PLAN_VIEWERS (2 hours of one core)
	go test -tags whole -count=1 -timeout 0 -v -run Whole ./internal/lab/plan -viewers $(PLAN_VIEWERS)
