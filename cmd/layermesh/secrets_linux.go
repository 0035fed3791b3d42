package main

import (
	"os"
	"slices"
	"strings"
	"unsafe"
)

// arguments returns the command line, and blanks its secrets where ps reads them. On Linux
// the strings of os.Args are the kernel's own copy.
func arguments() []string {
	args := make([]string, len(os.Args)-1)
	for i, arg := range os.Args[1:] {
		args[i] = strings.Clone(arg)
	}
	for i, arg := range os.Args[1:] {
		public := publicLen(args, i)
		copy(unsafe.Slice(unsafe.StringData(arg), len(arg))[public:], strings.Repeat("*", len(arg)-public))
	}
	os.Args = append(os.Args[:1:1], args...)
	return args
}

// secretFlags take a value that other users of the machine must not see.
var secretFlags = []string{"--token", "--secret", "--hls-secret", "--ticket-url", "--ice", "--check", "--second", "--second-headers"}

// publicLen returns how much of the i'th argument anyone may read.
func publicLen(args []string, i int) int {
	// What follows goes to ffmpeg, which has too many options that take a secret to list them.
	if slices.Contains(args[:i], "--") {
		return 0
	}
	for _, flag := range secretFlags {
		if i > 0 && args[i-1] == flag {
			return 0
		} else if strings.HasPrefix(args[i], flag+"=") {
			return len(flag + "=")
		}
	}
	// A feed's address may hold a password, a passphrase or a stream key. ffmpeg lets its slashes be left out.
	if scheme, rest, isURL := strings.Cut(args[i], ":"); isURL && args[0] == "encode" && strings.ContainsAny(strings.TrimPrefix(rest, "//"), "@?&/") {
		return len(scheme + ":")
	}
	return len(args[i])
}
