PREFIX ?= /usr/local
# Not every shell expands the ~ in PREFIX=~/.local.
prefix = $(DESTDIR)$(patsubst ~/%,$(HOME)/%,$(PREFIX))

.PHONY: install uninstall test-install
# Under sudo it installs what `make` built, since root may have no Go, and should leave no files in the checkout.
install: $(if $(and $(SUDO_USER),$(wildcard bin/layermesh)),,build) ## Install the program and its manual under PREFIX, by default /usr/local, inside DESTDIR if given
	umask 022 && mkdir -p "$(prefix)/bin" "$(prefix)/share/doc/layermesh"
	install -m 755 bin/layermesh "$(prefix)/bin"
	rm -rf "$(prefix)/share/doc/layermesh/docs"
	cp -R LICENSE *.md docs "$(prefix)/share/doc/layermesh"
	chmod -R a+rX "$(prefix)/share/doc/layermesh"

uninstall: ## Remove what `make install` put there, and leave the data folders
	rm -rf "$(prefix)/bin/layermesh" "$(prefix)/share/doc/layermesh"

test-install: build video-tools browser-tools ## Play `make demo` from a fresh clone, and a broadcast by a program installed from one that is then deleted (Linux; 2 minutes)
	go test -tags browser,install -count=1 -v -run ^TestAFreshClone ./internal/programs/web/e2e
