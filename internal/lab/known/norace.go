//go:build !race

package known

// RaceDetector says whether the tests were built with it.
const RaceDetector = false
