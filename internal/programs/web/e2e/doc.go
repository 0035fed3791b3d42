// Package e2e holds only tests, which put real video through the real programs
// into Chromium and ffmpeg. They need the build tag browser: run `make test-browser`.
//
// They run in a network namespace of their own, with one address and no way
// out, so that Chromium can keep its usual privacy settings and timer throttling.
package e2e
