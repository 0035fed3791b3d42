// Package version says which release the programs are.
package version

// release heads the newest section of CHANGELOG.md.
const release = "0.6.0"

// commit is set by the Makefile.
var commit = "unknown"

// String is what --version prints after the program's name.
func String() string { return release + " (commit " + commit + ")" }
