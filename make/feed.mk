# A current ffmpeg differs from Debian's in its colours, its threads and its words, so the tests that decode or encode run with both.
# NEW_FFMPEG may name any other. Otherwise conda-forge's is installed, once. Remove its folder to get a newer one.
NEW_FFMPEG_DIR ?= $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/layermesh/ffmpeg
NEW_FFMPEG ?= $(NEW_FFMPEG_DIR)/bin/ffmpeg

$(NEW_FFMPEG_DIR)/bin/ffmpeg:
	@command -v micromamba >/dev/null || { echo "install micromamba, to get a current ffmpeg from conda-forge, or name one with NEW_FFMPEG=PATH"; exit 1; }
	micromamba create -y -q -p $(NEW_FFMPEG_DIR) --override-channels -c conda-forge ffmpeg

.PHONY: new-ffmpeg test-new-ffmpeg
new-ffmpeg: $(filter $(NEW_FFMPEG_DIR)/%,$(NEW_FFMPEG))
	@$(NEW_FFMPEG) -version >/dev/null && $(NEW_FFMPEG) -version | sed 1q

WITH_NEW_FFMPEG = -ffmpeg $(if $(findstring /,$(NEW_FFMPEG)),$(abspath $(NEW_FFMPEG)),$(NEW_FFMPEG))

test-new-ffmpeg: video-tools new-ffmpeg ## Run the encoder's tests with a current ffmpeg, or with NEW_FFMPEG (Linux; 1 minute)
	go run ./internal/lab/suite -packages ./internal/video/... -run ' new-ffmpeg ' $(WITH_NEW_FFMPEG) $(SUITE)

# `make test BOTH_FFMPEGS=1` runs them beside all the rest.
ifdef BOTH_FFMPEGS
test: new-ffmpeg
test: override SUITE += $(WITH_NEW_FFMPEG)
endif
