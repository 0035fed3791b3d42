// Package tidy holds no code, only the house rules in the form of tests: the
// core stays deterministic, imports point down, each package says its job, and
// the documents point at things that exist.
package tidy
