//go:build !amd64

package footprint

func prefetch([]extent) {}
