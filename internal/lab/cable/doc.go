// Package cable joins network namespaces with a delay, as netem would if every kernel had it.
// It works only on Linux.
package cable
