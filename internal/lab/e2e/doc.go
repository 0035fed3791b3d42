// Package e2e holds no code, only tests of the built program: real processes,
// real WebRTC, and real kills. Those with the build tag netns put viewers in
// homes of their own: run `make test-netns` or `make compare`.
package e2e
