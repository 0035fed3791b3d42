// Package failover holds a real group of origins, with real video and a real audience, to its promises while it fails.
// It has only tests, which `make test-failover` runs in a network namespace of their own.
package failover
