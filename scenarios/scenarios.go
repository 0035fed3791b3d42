// Package scenarios builds the standard audiences, and the targets that each
// is held to, into the program.
package scenarios

import "embed"

// Files holds NAME.toml for each scenario.
//
//go:embed *.toml
var Files embed.FS

// Targets has a line for each scenario: its name, then what it must show.
//
//go:embed targets.txt
var Targets string

// Causes holds causes/CAUSE/NAME.toml for each scenario on which two versions of the mesh are compared.
//
//go:embed causes/*/*.toml
var Causes embed.FS
