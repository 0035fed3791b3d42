//go:build !linux

package main

import "os"

// arguments returns the command line.
func arguments() []string { return os.Args[1:] }
